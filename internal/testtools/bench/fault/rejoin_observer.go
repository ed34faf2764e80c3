package fault

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

// maxCurrentLagBlocks is a node's own limit of 32 blocks, plus a margin for the delay of a poll.
const maxCurrentLagBlocks = 48

const interruptPollInterval = pollInterval / 10

// Rejoin holds the figures of one validator's catch-up. Times count from the start of its process,
// and are 0 for an event that was not seen.
type Rejoin struct {
	Validator int `json:"validator"`
	// The blocks that were added while the validator was down.
	MissedExternalBlocks int `json:"missed_external_blocks"`
	MissedLocalBlocks    int `json:"missed_local_blocks"`
	// Another validator reported its vote in a finalization, and a finalized block that it proposed.
	VoteMs int64 `json:"vote_ms"`
	LeadMs int64 `json:"lead_ms"`
	// Its index reached the height that the pin had at the start.
	IndexMs  int64 `json:"index_ms"`
	AnswerMs int64 `json:"answer_ms"`
	// SnapshotHeight is 0 after a replay.
	SnapshotHeight uint64 `json:"snapshot_height"`
}

// networkView is a current validator's status, and what it has seen of the one that rejoins.
type networkView struct {
	pinapi.NodeStatus
	rejoining pinapi.ValidatorActivity
}

// rejoinObserver follows one validator from its start until it has voted and answered.
type rejoinObserver struct {
	*faultRun
	keys      *rejoin
	validator *supervisor.Validator
	// stopped is the validator's status before the kill, and started its first one after the start.
	stopped   pinapi.NodeStatus
	started   *pinapi.NodeStatus
	startTime time.Time
	// networkTip is the result of extendAbsence. The validator that the observer asks first may be behind it.
	networkTip uint32
	// endVoteLoss is the result of reserveVoteLoss.
	endVoteLoss func()

	initial, previous networkView
	// afterReorg is the first view with the latest reorg count.
	afterReorg       networkView
	superfinalHeight uint64
	checkpointHeight uint64
	cachedQueryCount uint64
	isInterrupted    bool
	// earlyTerm is the term of the validator's first block, from then until it has resigned. It is otherwise 0.
	earlyTerm uint64
	// lastSample is the view with the highest certified height, and unconfirmedNeededCount counts the blocks that
	// needed the validator since its last status.
	lastSample             networkView
	unconfirmedNeededCount int
	figures                Rejoin
}

func (o *rejoinObserver) observeCatchUp(ctx context.Context) (err error) {
	if o.initial, err = o.pollNetwork(ctx); err != nil {
		return err
	}
	o.previous, o.afterReorg = o.initial, o.initial
	// After a start, a validator repeats its vote for the last block that it had executed.
	o.checkpointHeight = o.stopped.OrderedHeight + maxCurrentLagBlocks
	o.figures = Rejoin{
		Validator:            o.validator.Index,
		MissedExternalBlocks: int(max(o.initial.ObserverTip.Height, o.networkTip)) - int(o.stopped.ObserverTip.Height),
		MissedLocalBlocks:    int(o.initial.OrderedHeight) - int(o.stopped.OrderedHeight),
	}
	o.addEvidence(missedBlockCount, o.figures.MissedExternalBlocks)
	defer o.updateObservation(func(observation *Observation) { observation.Rejoins = append(observation.Rejoins, o.figures) })
	for (o.figures.VoteMs == 0 || o.figures.AnswerMs == 0) && ctx.Err() == nil {
		if err := cmp.Or(o.waitForNextPoll(ctx), o.validator.CheckRunning(), o.pollOnce(ctx)); err != nil {
			return err
		}
	}
	o.countIf(snapshotCount, o.figures.SnapshotHeight > 0)
	o.addEvidence(cachedQueryCount, int(o.cachedQueryCount))
	o.addEvidence(superfinalAdvance, max(0, int(o.superfinalHeight)-int(o.afterReorg.SuperfinalHeight)))
	return errors.Join(
		o.queryNetwork(ctx, o.collectFinalEvidence),
		checkDelay("max_vote_delay", o.figures.VoteMs, o.keys.MaxVoteDelay),
		checkDelay("max_index_delay", o.figures.IndexMs, o.keys.MaxIndexDelay),
		checkDelay("max_answer_delay", o.figures.AnswerMs, o.keys.MaxAnswerDelay))
}

func checkDelay(key string, delayMs int64, limit scenario.Duration) error {
	if limit.Duration > 0 && delayMs > limit.Milliseconds() {
		return fmt.Errorf("%d ms exceed the %s of %s", delayMs, key, limit)
	}
	return nil
}

func (o *rejoinObserver) pollNetwork(ctx context.Context) (view networkView, err error) {
	err = o.queryNetwork(ctx, func(ctx context.Context, node *client.Client, status pinapi.NodeStatus) error {
		activities, err := node.GetValidators(ctx)
		if err == nil {
			view = networkView{status, activities[o.validator.Index]}
		}
		return err
	})
	return view, err
}

// pollOnce asks the network first. So if the validator is syncing, it also was when it did what the network saw.
func (o *rejoinObserver) pollOnce(ctx context.Context) error {
	network, err := o.pollNetwork(ctx)
	if err != nil {
		return err
	}
	o.countNeededBlocks(network)
	terms, err := o.readTerms(network)
	if err != nil {
		return err
	}
	own, err := o.getStatus(ctx, o.validator.Index)
	if err != nil {
		return ctx.Err() // It does not listen yet.
	}
	o.started, o.figures.SnapshotHeight = cmp.Or(o.started, &own), max(o.figures.SnapshotHeight, own.Sync.SnapshotHeight)
	o.cachedQueryCount = max(o.cachedQueryCount, own.Sync.CachedQueryCount)
	isIndexBehind := own.Syncing && own.ObserverTip.Height < network.Pin.Height
	if o.recordFirstTime(&o.figures.VoteMs, network.rejoining.VotedHeight > o.initial.OrderedHeight) {
		o.countIf(earlyVoterCount, isIndexBehind)
		o.endVoteLoss()
	}
	if o.recordFirstTime(&o.figures.LeadMs, network.rejoining.ProposedHeight > o.initial.OrderedHeight) {
		o.countIf(earlyLeaderCount, isIndexBehind)
		o.earlyTerm = terms.findLastTerm(own.ValidatorIndex)
	}
	if o.earlyTerm > 0 && terms.hasResigned(own.ValidatorIndex, o.earlyTerm) {
		o.countIf(resignedCount, isIndexBehind)
		o.earlyTerm = 0
	}
	if isIndexBehind {
		o.addEvidence(neededBlockCount, o.unconfirmedNeededCount)
	}
	o.unconfirmedNeededCount = 0
	o.recordFirstTime(&o.figures.IndexMs, own.ObserverTip.Height >= o.initial.Pin.Height)
	signedHeight := network.rejoining.CheckpointHeight
	o.countIf(earlyCheckpointCount, signedHeight > o.checkpointHeight && signedHeight+maxCurrentLagBlocks < o.previous.CertifiedHeight)
	o.checkpointHeight = max(o.checkpointHeight, signedHeight)
	if own.Syncing {
		o.observeNetworkProgress(network)
	}
	if network.CertifiedHeight > o.previous.CertifiedHeight {
		o.previous = network
	}
	// A download can end during the query.
	if o.keys.Interrupt && !o.isInterrupted && o.isInterruptDue(own) {
		return o.interruptCatchUp(ctx, own.Sync)
	}
	o.sendQuery(ctx, network)
	return nil
}

// recordFirstTime sets *delayMs, and returns true, the first time that condition holds.
func (o *rejoinObserver) recordFirstTime(delayMs *int64, condition bool) bool {
	isFirst := condition && *delayMs == 0
	if isFirst {
		*delayMs = time.Since(o.startTime).Milliseconds()
	}
	return isFirst
}

// readTerms returns the terms in the validator's log, which unlike its status misses no short one.
// It reads nothing before the validator has proposed a block, or after it has resigned.
func (o *rejoinObserver) readTerms(network networkView) (termLog, error) {
	if network.rejoining.ProposedHeight <= o.initial.OrderedHeight || o.figures.LeadMs > 0 && o.earlyTerm == 0 {
		return nil, nil
	}
	log, err := os.ReadFile(o.validator.Spec.LogPath)
	return parseTermLog(log), err
}

// countNeededBlocks needs no answer from the validator, which a replay may keep too busy for a short outage of the others.
func (o *rejoinObserver) countNeededBlocks(network networkView) {
	quorumSize := (network.ValidatorCount+o.Schedule.getFaultLimit())/2 + 1
	isNeeded := func(view networkView) bool {
		return view.rejoining.VotedHeight > o.initial.OrderedHeight && view.rejoining.Connected && view.ValidatorPeerCount+1 == quorumSize
	}
	if network.CertifiedHeight <= o.lastSample.CertifiedHeight {
		return
	}
	if isNeeded(o.lastSample) && isNeeded(network) {
		o.unconfirmedNeededCount += int(network.CertifiedHeight - o.lastSample.CertifiedHeight)
	}
	o.lastSample = network
}

// observeNetworkProgress counts what the network achieves during the catch-up.
func (o *rejoinObserver) observeNetworkProgress(network networkView) {
	if network.Pin.ReorgCount > o.afterReorg.Pin.ReorgCount {
		o.addEvidence(reorgEventCount, int(network.Pin.ReorgCount-o.afterReorg.Pin.ReorgCount))
		o.afterReorg = network
	}
	o.superfinalHeight = max(o.superfinalHeight, network.SuperfinalHeight)
}

func (o *rejoinObserver) sendQuery(ctx context.Context, network networkView) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	node, err := o.dialValidator(ctx, o.validator.Index)
	if err != nil {
		return
	}
	defer node.Close()
	answer, err := node.GetOutputs(ctx, []pinapi.Outpoint{{}}, pinapi.AtLatest())
	o.countIf(refusedQueryCount, client.IsSyncing(err))
	o.countIf(staleAnswerCount, err == nil && answer.LocalHeight+maxCurrentLagBlocks < network.CertifiedHeight)
	o.recordFirstTime(&o.figures.AnswerMs, err == nil)
}

// waitForNextPoll meanwhile watches for the time of an interruption, because a download may last only a few polls.
func (o *rejoinObserver) waitForNextPoll(ctx context.Context) error {
	for end := time.Now().Add(pollInterval); time.Now().Before(end) && concurrency.Sleep(ctx, interruptPollInterval); {
		if !o.keys.Interrupt || o.isInterrupted || o.started == nil {
			continue
		}
		if own, err := o.getStatus(ctx, o.validator.Index); err == nil && o.isInterruptDue(own) {
			return o.interruptCatchUp(ctx, own.Sync)
		}
	}
	return nil
}

func (o *rejoinObserver) isInterruptDue(own pinapi.NodeStatus) bool {
	if own.Sync.Stage == pinapi.StageSnapshotDownload {
		return own.Sync.Done > own.Sync.Total/4
	}
	return own.Syncing && own.ExecutedHeight > (o.started.ExecutedHeight+o.initial.OrderedHeight)/2
}

func (o *rejoinObserver) interruptCatchUp(ctx context.Context, interrupted pinapi.SyncStatus) error {
	o.isInterrupted, o.figures.SnapshotHeight = true, max(o.figures.SnapshotHeight, interrupted.SnapshotHeight)
	start := record.Now()
	o.validator.Process().Kill()
	previousLog, err := os.ReadFile(o.validator.Spec.LogPath)
	err = errors.Join(err, o.validator.Start())
	o.writeRecord(record.EffectUnavailable, start, o.validator.Index)
	if err != nil {
		return err
	}
	if interrupted.Stage == pinapi.StageSnapshotDownload {
		return o.waitForResumedDownload(ctx, len(previousLog))
	}
	resumed, err := o.waitForStatus(ctx, o.validator.Index, acceptAnyStatus)
	o.countIf(resumedCount, resumed.ExecutedHeight > o.started.ExecutedHeight)
	return err
}

// waitForResumedDownload reads the log from offset on. Progress cannot tell stored chunks from new ones.
func (o *rejoinObserver) waitForResumedDownload(ctx context.Context, offset int) error {
	return retryUntilSuccess(ctx, func() error {
		log, err := os.ReadFile(o.validator.Spec.LogPath)
		if err != nil || !bytes.Contains(log[offset:], []byte(" resumed=")) {
			return cmp.Or(err, errors.New("no snapshot download has started since the interruption"))
		}
		o.countIf(resumedCount, bytes.Contains(log[offset:], []byte(" resumed=true")))
		return nil
	})
}

func (o *rejoinObserver) collectFinalEvidence(ctx context.Context, node *client.Client, _ pinapi.NodeStatus) error {
	equivocations, equivocationErr := node.GetEquivocations(ctx)
	reorgs, reorgErr := node.GetReorgs(ctx, o.stopped.Pin.ReorgCount, listPageLength)
	if err := cmp.Or(equivocationErr, reorgErr); err != nil {
		return err
	}
	o.countIf(equivocationCount, slices.ContainsFunc(equivocations, func(e pinapi.Equivocation) bool { return e.ValidatorIndex == o.validator.Index }))
	o.countIf(orphanedPinCount, slices.ContainsFunc(reorgs, func(r pinapi.Reorg) bool { return r.ForkPoint.Height < o.stopped.Pin.Height }))
	return nil
}
