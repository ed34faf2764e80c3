package observer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin/peers"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// problemCheckInterval is the period at which new problems of peers are logged.
const problemCheckInterval = time.Second

// listPeerProblems returns the conditions of the external peers that need an operator.
func (o *Observer) listPeerProblems() []pinapi.PeerProblem {
	o.mutex.Lock()
	o.refreshPeerStatuses()
	states, unservedBlock, withheldBlocks := slices.Clone(o.scheduler.peers), o.scheduler.unservedBlock, o.scheduler.withheldBlocks
	o.mutex.Unlock()
	hasRelay := slices.ContainsFunc(states, func(state peerState) bool { return state.status.RelaysTransactions })
	problems := []pinapi.PeerProblem{}
	for index, state := range states {
		addProblem := func(kind pinapi.PeerProblemKind, detail string) {
			problems = append(problems, pinapi.PeerProblem{Peer: index, Kind: kind, Detail: detail})
		}
		if err := state.status.ConnectionError; err != nil {
			if !errors.Is(err, peers.ErrConnecting) {
				addProblem(pinapi.PeerUnreachable, "it has no connection; the log names the cause")
			}
			continue
		}
		if err := o.peers.CheckSynced(sourceID(index), state.confirmedTip); err != nil {
			addProblem(pinapi.PeerSyncing, err.Error())
		} else if state.abandonedTip != nil {
			addProblem(pinapi.PeerRolledBack, fmt.Sprintf("it has left block %s for a chain without more work, as after invalidateblock", state.abandonedTip.Ref()))
		}
		if unservedBlock != nil && !state.servesBlock(unservedBlock) {
			addProblem(pinapi.PeerPruned, peers.DescribePruning(unservedBlock))
		} else if block := withheldBlocks[sourceID(index)]; block != nil {
			addProblem(pinapi.PeerMissingBlock, fmt.Sprintf("it has announced block %s, but does not deliver it; add a peer that stores the whole chain", block.Ref()))
		}
		if !hasRelay {
			addProblem(pinapi.PeerNoRelay, "it accepts no transactions, as with -blocksonly, so this node cannot publish anchors")
		}
	}
	return problems
}

// refreshPeerStatuses copies them into the scheduler. The caller holds o.mutex.
func (o *Observer) refreshPeerStatuses() {
	for index := range o.scheduler.peers {
		o.scheduler.peers[index].status = o.peers.GetStatus(sourceID(index))
	}
}

// logPeerProblems logs each problem when it appears, until ctx ends. Package peers logs lost connections.
// It also has the services of a peer checked again while their lack is a problem.
func (o *Observer) logPeerProblems(ctx context.Context) error {
	var logged []pinapi.PeerProblem
	for concurrency.Sleep(ctx, problemCheckInterval) {
		problems := o.listPeerProblems()
		for _, problem := range problems {
			if problem.Kind == pinapi.PeerPruned {
				o.peers.RecheckServices(sourceID(problem.Peer))
			}
			isLogged := slices.ContainsFunc(logged, func(other pinapi.PeerProblem) bool { return other.Peer == problem.Peer && other.Kind == problem.Kind })
			if !isLogged && problem.Kind != pinapi.PeerUnreachable {
				o.config.Logger.Warn("external peer has a problem", "peer", o.config.Peers[problem.Peer], "kind", problem.Kind, "detail", problem.Detail)
			}
		}
		logged = problems
	}
	return nil
}
