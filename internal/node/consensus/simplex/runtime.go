package simplex

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// maxDirectBytes takes 25 ms at 1 Gbit/s, which is about what the second hop of coding costs.
	maxDirectBytes = 3 << 20
	// segmentBytesPerSecond bounds the upload to all peers that catch up, to a third of 1 Gbit/s.
	segmentBytesPerSecond = 40 << 20
)

// runtime performs the effects of a machine. Each kind of blocking work has one goroutine, and a
// queue as long as the machine's bound on that work, so the machine's goroutine never blocks.
type runtime struct {
	*Engine
	logWrites        chan WriteLog
	applicationCalls chan Effect
	deliveries       chan *Segment
	evidence         chan Evidence
	completions      chan Event
}

func newRuntime(e *Engine) *runtime {
	return &runtime{
		Engine:           e,
		logWrites:        make(chan WriteLog, 1),
		applicationCalls: make(chan Effect, maxApplicationCalls),
		deliveries:       make(chan *Segment, maxDeliveries),
		evidence:         make(chan Evidence, e.config.Network.ValidatorSet.Size()),
		completions:      make(chan Event, 1+maxApplicationCalls+maxDeliveries),
	}
}

func (r *runtime) run(ctx context.Context) error {
	defer close(r.transport.stopped)
	records, err := r.store.loadRecords()
	if err != nil {
		return fmt.Errorf("read the write-ahead log: %w", err)
	}
	deliveredHeight, _ := r.config.Application.LastDelivered()
	lastDelivered, err := r.getArchive().ReadFinalizedBlock(deliveredHeight)
	if err == nil && lastDelivered == nil {
		err = r.checkSoleValidatorVotes(records, deliveredHeight)
	}
	if err != nil {
		return err
	}
	if r.logStatus == LogLost {
		r.reportLostVotes(r.continuity.GetLossCause())
	}
	machine := NewMachine(MachineConfig{
		Network: r.config.Network, Signer: r.config.Signer, Codec: r.transport.decoder.codec,
		Settings: r.config.Settings, GetTopology: r.config.GetTopology, MaxDirectBytes: maxDirectBytes,
		Seed: rand.Uint64(), Records: records, DeliveredHeight: deliveredHeight, LastDelivered: lastDelivered,
		LogStatus: r.logStatus, AbsentPeers: r.continuity.ListAbsentPeers(), HasLostData: r.hasLostData,
	}, 0)
	r.transport.isStarted.Store(true)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.runMachine(ctx, machine) })
	group.Go(func() error { return concurrency.ConsumeQueue(ctx, r.logWrites, r.writeLog) })
	group.Go(func() error { return concurrency.ConsumeQueue(ctx, r.applicationCalls, r.callApplication) })
	group.Go(func() error { return concurrency.ConsumeQueue(ctx, r.deliveries, r.deliverSegment) })
	group.Go(func() error { return concurrency.ConsumeQueue(ctx, r.evidence, r.recordEvidence) })
	group.Go(func() error { return concurrency.ConsumeQueue(ctx, r.transport.segmentRequests, r.serveSegment) })
	group.Go(func() error { return r.pollEnvironment(ctx) })
	return group.Wait()
}

// checkSoleValidatorVotes applies if the archive lacks the last block. It fails if the only validator has lost votes, which no peer can return. It has voted
// for every finalized block, and the log keeps the votes from the view of the last one.
func (r *runtime) checkSoleValidatorVotes(records []Record, finalizedHeight protocol.Height) error {
	if r.config.Network.ValidatorSet.Size() > 1 || finalizedHeight == 0 || slices.ContainsFunc(records, func(record Record) bool {
		return record.Vote != nil && record.Vote.Kind.isForBlock() && record.Vote.Height >= finalizedHeight
	}) {
		return nil
	}
	return errkind.MarkIrreplaceable(errkind.Corruptf("%s lacks this validator's vote for block %d, which is finalized; "+
		"if its disk is not mounted or data_directory is wrong, correct that and restart the node, which loses no block; continue only if the store is lost",
		r.config.Directory, r.config.Network.GetFirstHeight()-1+finalizedHeight))
}

// pollEnvironment reports the oldest duty and each change of a link. It has its own goroutine,
// because the application may hold a lock for long.
func (r *runtime) pollEnvironment(ctx context.Context) error {
	isDisconnected := make([]bool, r.config.Network.ValidatorSet.Size())
	for concurrency.Sleep(ctx, DutyPollInterval) {
		polled := DutyPolled{r.config.FindOldestDuty(), r.config.IsUnfitToLead(), r.config.IsCongested()}
		events, connected := []Event{polled}, r.config.Mesh.ListConnectedPeers()
		for peer := range quorum.ValidatorIndex(len(isDisconnected)) {
			_, isConnected := slices.BinarySearch(connected, peer)
			if isConnected && isDisconnected[peer] {
				events = append(events, Connected{peer})
			} else if !isConnected && !isDisconnected[peer] {
				events = append(events, Disconnected{peer})
			}
			isDisconnected[peer] = !isConnected
		}
		for _, event := range events {
			select {
			case r.transport.controlEvents <- event:
			case <-ctx.Done():
			}
		}
	}
	return nil
}

func (r *runtime) runMachine(ctx context.Context, machine *Machine) error {
	start, timer := time.Now(), time.NewTimer(0)
	defer timer.Stop()
	stepMachine := func(event Event) {
		effects := machine.Step(time.Since(start), event)
		r.publishVotedHeight(machine)
		for _, effect := range effects {
			r.performEffect(effect)
		}
	}
	for {
		var event Event
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-timer.C:
			event = Tick{}
		case event = <-r.completions:
		case event = <-r.transport.controlEvents:
		case event = <-r.transport.payloadEvents:
		}
		if height, _ := r.config.Application.LastDelivered(); height > machine.delivery.queuedHeight {
			stepMachine(Skipped{height})
		}
		stepMachine(event)
		timer.Reset(machine.GetDeadline() - time.Since(start))
	}
}

func (r *runtime) performEffect(effect Effect) {
	switch effect := effect.(type) {
	case Send:
		r.transport.sendMessage(effect.Message, effect.To)
	case Multicast:
		r.transport.sendMessage(effect.Message, effect.To...)
	case Broadcast:
		r.transport.broadcastMessage(effect.Message)
	case WriteLog:
		if !effect.HasLostVotes && r.voting.Load() == pinapi.VotingLostVotes {
			r.voting.Store(pinapi.VotingRecovering)
		}
		r.logWrites <- effect
	case BuildPayload, VerifyPayload:
		r.applicationCalls <- effect
	case Deliver:
		r.deliveries <- effect.Segment
	case ReportEvidence:
		r.evidence <- effect.Evidence
	case ReportLeaders:
		if effect.Term != r.leaders.Load().Term {
			r.config.Logger.Info("term started", "term", effect.Term, "leader", effect.Leaders[0], "cause", effect.EndCause)
		}
		r.leaders.Store(effect)
		r.config.ObserveLeaderChange()
	case ReportLostVotes:
		r.reportLostVotes(errors.New("a certificate has a vote that the consensus store lacks"))
		r.config.Recovery.RecordDataLoss()
	case ReportCensus:
		r.reportCensus(effect)
	case ReportRecoveredBlock:
		r.config.Recovery.RecordRecovery(r.getChainHeight(effect))
	case ReportRecovery:
		r.config.Logger.Info("consensus recovery finished", "view", effect.View, "network_stalled", effect.IsStalled)
		r.voting.Store(pinapi.VotingActive)
	}
}

// getChainHeight returns the height of the payload of block, counted from the genesis.
func (r *runtime) getChainHeight(block ReportRecoveredBlock) protocol.Height {
	parentHeight := r.config.Network.GetFirstHeight() - 1
	if payload, err := protocol.DecodePayload(block.Payload); err == nil {
		return min(parentHeight+block.Height, payload.Height)
	}
	deliveredHeight, _ := r.config.Application.LastDelivered()
	return parentHeight + min(block.Height, deliveredHeight)
}

func (r *runtime) writeLog(_ context.Context, write WriteLog) error {
	if err := r.commitWrite(write); err != nil {
		return fmt.Errorf("append to the write-ahead log: %w", err)
	}
	r.completions <- LogSynced{}
	return nil
}

func (r *runtime) callApplication(ctx context.Context, call Effect) error {
	switch call := call.(type) {
	case BuildPayload:
		payload, err := r.config.Application.BuildPayload(ctx, call.ParentPayload)
		if err != nil {
			return fmt.Errorf("build payload %d: %w", call.Parent.Height+1, err)
		}
		r.completions <- PayloadBuilt{View: call.View, Parent: call.Parent, Payload: payload}
	case VerifyPayload:
		err := r.config.Application.VerifyPayload(ctx, call.ParentPayload, call.Payload)
		if errors.Is(err, errkind.ErrInvalid) {
			r.config.Logger.Warn("rejected a proposal", "view", call.Ref.View, "height", call.Ref.Height, "error", err)
		} else if err != nil && !errors.Is(err, errkind.ErrUnavailable) {
			return fmt.Errorf("verify payload %d: %w", call.Ref.Height, err)
		}
		r.completions <- PayloadVerified{Ref: call.Ref, Err: err}
	}
	return nil
}

// deliverSegment also delivers the queued segments, so that the number of syncs does not grow with the backlog.
func (r *runtime) deliverSegment(ctx context.Context, first *Segment) error {
	r.config.ObserveFinalized(first.Payloads[0])
	segments, payloads := []*Segment{first}, slices.Clone(first.Payloads)
	for len(r.deliveries) > 0 {
		next := <-r.deliveries
		segments, payloads = append(segments, next), append(payloads, next.Payloads...)
	}
	if err := r.store.writeArchive(segments...); err != nil {
		return fmt.Errorf("store the finalization of block %d: %w", first.Finalization.Height, err)
	}
	if err := r.config.Application.DeliverPayload(ctx, payloads...); err != nil {
		return fmt.Errorf("deliver %d payloads from height %d: %w", len(payloads), first.FirstHeight(), err)
	}
	for _, segment := range segments {
		r.recordActivity(segment)
		r.deliveredHeight.Store(segment.LastHeight())
		r.completions <- Delivered{segment.LastHeight()}
	}
	return nil
}

func (r *runtime) recordEvidence(_ context.Context, evidence Evidence) error {
	r.config.Logger.Warn("validator signed conflicting votes", "validator", evidence.Signer, "view", evidence.First.View,
		"first_kind", evidence.First.Kind, "first_digest", evidence.First.Digest,
		"second_kind", evidence.Second.Kind, "second_digest", evidence.Second.Digest)
	return r.store.writeEvidence(evidence)
}

// serveSegment answers a SegmentRequest, and then waits for as long as segmentBytesPerSecond
// requires. Peers take turns, because each has at most one handler that waits on the queue.
func (r *runtime) serveSegment(ctx context.Context, event Event) error {
	received := event.(Received)
	segment, err := r.getArchive().ReadSegment(received.Message.(*SegmentRequest))
	if errors.Is(err, errkind.ErrUnavailable) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("serve finalized blocks: %w", err)
	}
	byteCount := r.transport.sendMessage(segment, received.From)
	concurrency.Sleep(ctx, time.Duration(byteCount)*time.Second/segmentBytesPerSecond)
	return nil
}
