package consensus

import (
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// input is one step of the environment of an honest validator.
type input struct {
	description string
	apply       func(*validator)
	// byzantineTerm is the term of a proposal of the Byzantine validator, or 0.
	byzantineTerm leadership.Term
	// needsVote excludes the input from the states in which it causes no new vote.
	needsVote bool
}

// validator runs one honest machine, whose disk and application answer at once.
type validator struct {
	search  *search
	self    quorum.ValidatorIndex
	machine *simplex.Machine
	now     time.Duration
	log     []simplex.Record
	// recoveryNonce is that of the latest RecoveryRequest.
	recoveryNonce uint64
	// builtViews lists the views of its payloads. A second payload for a view differs from the first.
	builtViews []simplex.View
	delivered  simplex.BlockRef
	// sentVotes has a bit for each index in search.ballots, and byzantineTerms for each term that the
	// machine has ever expected the Byzantine validator to lead.
	sentVotes      big.Int
	byzantineTerms uint64
}

// startMachine ends the recovery with replies that hold nothing, so that the machine has only its log.
func (v *validator) startMachine() {
	s := v.search
	v.machine = simplex.NewMachine(simplex.MachineConfig{
		Network: s.network, Signer: s.signers[v.self], Codec: s.codec, Settings: leadership.DefaultSettings(), MaxDirectBytes: 1 << 20,
		GetTopology: func() collectors.Topology { return collectors.Topology{} }, Records: v.log, DeliveredHeight: v.delivered.Height,
	}, v.now)
	v.stepMachine(simplex.Tick{})
	for _, peer := range listPeers(v.self) {
		v.stepMachine(simplex.Received{From: peer, Message: &simplex.RecoveryReply{Nonce: v.recoveryNonce, IsRecovering: true}})
	}
}

func (v *validator) receiveMessage(message simplex.Message) {
	v.stepMachine(simplex.Received{From: v.search.byzantine, Message: message})
}

func (v *validator) advanceClock(duration time.Duration) {
	v.now += duration
	// A message replaces the Tick, so that a later message which the machine ignores leaves its state unchanged.
	v.receiveMessage(&simplex.Update{})
}

func (v *validator) stepMachine(event simplex.Event) {
	for _, effect := range slices.Clone(v.machine.Step(v.now, event)) {
		switch effect := effect.(type) {
		case simplex.Send:
			v.recordMessage(effect.Message)
		case simplex.Multicast:
			v.recordMessage(effect.Message)
		case simplex.Broadcast:
			v.recordMessage(effect.Message)
		case simplex.WriteLog:
			v.log = slices.DeleteFunc(append(v.log, effect.Records...), func(r simplex.Record) bool { return r.View() < effect.PruneBelow })
			v.stepMachine(simplex.LogSynced{})
		case simplex.BuildPayload:
			if v.search.bound.containsView(effect.View) {
				payload := strconv.AppendBool(nil, slices.Contains(v.builtViews, effect.View))
				v.builtViews = append(v.builtViews, effect.View)
				v.stepMachine(simplex.PayloadBuilt{View: effect.View, Parent: effect.Parent, Payload: payload})
			}
		case simplex.VerifyPayload:
			v.stepMachine(simplex.PayloadVerified{Ref: effect.Ref})
		case simplex.Deliver:
			v.delivered = effect.Segment.Finalization.BlockRef
			v.stepMachine(simplex.Delivered{Height: effect.Segment.LastHeight()})
		case simplex.ReportLeaders:
			v.byzantineTerms |= 1 << (int(effect.Term) + slices.Index(effect.Leaders, v.search.byzantine))
		}
	}
}

func (v *validator) recordMessage(message simplex.Message) {
	switch message := message.(type) {
	case *simplex.RecoveryRequest:
		v.recoveryNonce = message.Nonce
	case *simplex.Proposal:
		v.recordVote(simplex.Ballot{Kind: simplex.Notarize, BlockRef: v.search.addProposal(message)})
	case *simplex.Update:
		for _, vote := range message.Votes {
			v.recordVote(vote.Ballot)
		}
	}
}

func (v *validator) recordVote(ballot simplex.Ballot) {
	if ballot.Kind != simplex.Complain {
		v.sentVotes.SetBit(&v.sentVotes, v.search.getBallotIndex(ballot), 1)
	}
}

func (v *validator) computeFingerprint() uint64 {
	hash := computeFingerprint(reflect.ValueOf([]any{v.machine, v.now, v.builtViews, v.delivered, v.sentVotes.Bits(), v.byzantineTerms}))
	for index := range v.log { // The store does not keep the order of records.
		hash += computeFingerprint(reflect.ValueOf(&v.log[index]))
	}
	return hash
}

// localState is a state of one validator. A machine cannot be copied, so each transition replays path.
type localState struct {
	self           quorum.ValidatorIndex
	path           []*input
	sentVotes      *big.Int
	byzantineTerms uint64
	successors     map[*input]*localState
}

// getLocalState returns the same pointer for all paths that lead to the state of s.running.
func (s *search) getLocalState(path []*input) *localState {
	v := s.running
	fingerprint := v.computeFingerprint()
	if s.localStates[fingerprint] == nil {
		s.localStates[fingerprint] = &localState{v.self, path, s.internVotes(&v.sentVotes), v.byzantineTerms, make(map[*input]*localState)}
	}
	s.runningState = s.localStates[fingerprint]
	return s.runningState
}

func (s *search) replayPath(self quorum.ValidatorIndex, path []*input) {
	s.running = &validator{search: s, self: self}
	s.running.startMachine()
	for _, step := range path {
		step.apply(s.running)
	}
}

func (s *search) getSuccessor(state *localState, step *input) *localState {
	if step.byzantineTerm > 0 && state.byzantineTerms&(1<<step.byzantineTerm) == 0 {
		return state
	}
	next := state.successors[step]
	if next == nil {
		if s.runningState != state {
			s.replayPath(state.self, state.path)
		}
		step.apply(s.running)
		if next = s.getLocalState(append(slices.Clip(state.path), step)); step.needsVote && next.sentVotes == state.sentVotes {
			next = state
		}
		state.successors[step] = next
	}
	return next
}

// voteGraph maps the votes that a validator has sent to one state for each set of votes that can follow.
type voteGraph map[*big.Int][]*localState

// buildVoteGraph applies every sequence of inputs within the bound to initial.
func (s *search) buildVoteGraph(initial *localState, inputs []*input) voteGraph {
	graph, isVisited := make(voteGraph), make(map[*localState]bool)
	queue := []*localState{initial}
	for range s.bound.silentInputCount + 1 {
		var afterSilentInput []*localState
		for ; len(queue) > 0; queue = queue[1:] {
			state := queue[0]
			if isVisited[state] {
				continue
			}
			isVisited[state] = true
			for _, step := range inputs {
				next := s.getSuccessor(state, step)
				if next.sentVotes == state.sentVotes {
					afterSilentInput = append(afterSilentInput, next)
					continue
				}
				queue = append(queue, next)
				if !slices.ContainsFunc(graph[state.sentVotes], func(other *localState) bool { return other.sentVotes == next.sentVotes }) {
					graph[state.sentVotes] = append(graph[state.sentVotes], next)
				}
			}
		}
		queue = afterSilentInput
	}
	return graph
}
