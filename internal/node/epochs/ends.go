package epochs

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// maxScalarBytes bounds a message without an end or a change.
	maxScalarBytes     = 256
	maxEndMessageBytes = protocol.MaxEpochEndBytes + maxScalarBytes
	// endPollInterval applies from the finalization of the last payload until the end is known.
	endPollInterval  = 20 * time.Millisecond
	openPollInterval = 500 * time.Millisecond
)

// endReply answers the empty request on p2p.ChannelEpochEnd, in RLP.
type endReply struct {
	// IsOpen states that the sender is current, and has not finalized the epoch's last payload.
	IsOpen bool
	End    *protocol.EpochEnd `rlp:"nil"`
}

// findEnd returns the end of the service's epoch, or nil.
func (s *Service) findEnd() *protocol.EpochEnd {
	if next, err := s.config.Network.Epochs.Get(s.config.Network.Epoch() + 1); err == nil {
		return next.PreviousEnd
	}
	return nil
}

// isOpen reads the log first, which passes the last payload only once the end is known.
func (s *Service) isOpen() bool {
	return !s.config.Network.IsEndedBy(s.config.Finalized.Load()) && s.findEnd() == nil
}

// claimsOpenEpoch requires a current node, because one that is catching up may have had the last payload on a lost disk.
func (s *Service) claimsOpenEpoch() bool {
	_, isCurrent := s.config.GetProgress()
	return isCurrent && s.isOpen()
}

func (s *Service) serveEnd(quorum.ValidatorIndex, []byte) ([]byte, error) {
	return protocol.MustEncodeRLP(&endReply{s.claimsOpenEpoch(), s.findEnd()}), nil
}

// appendEnds verifies and stores consecutive ends from a validator that takes part in any restore. One that is valid but cannot be written also ends Run.
func (s *Service) appendEnds(ends ...*protocol.EpochEnd) error { return s.appendEndsFrom(false, ends) }

// appendEndsFrom is appendEnds for any source. An outsider may have kept its disk through a restore.
func (s *Service) appendEndsFrom(isOutsider bool, ends []*protocol.EpochEnd) error {
	current := &offer{isUntrusted: isOutsider, claims: make(survey)}
	for index, end := range ends {
		if s.conflict.Load().containsEnds(ends[index:]) {
			return errConflictingEnd
		}
		if s.isRecentlyDenied(ends[index:]) {
			return errDiscardedEnd
		}
		if err := s.config.Network.Epochs.Append(end, func(next *protocol.Network) error { return s.storeEnd(current, next, ends[index+1:]) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) storeEnd(current *offer, next *protocol.Network, laterEnds []*protocol.EpochEnd) error {
	// A change after a restore can reuse the number and the keys of a discarded epoch, whose end then verifies too.
	if next.GetParentPayload().Timestamp < s.config.Network.Epochs.Latest().Load().GetParentPayload().Timestamp {
		return errForeignEnd
	}
	if err := CheckLog(next, s.config.Finalized.Load()); err != nil {
		s.conflict.Store(&conflict{current.listEpochs(next, laterEnds), err})
		return errConflictingEnd
	}
	if s.isDiscardedByRestore(current, next, laterEnds) || s.isDiscardedByDenial(current, next, laterEnds) {
		return errDiscardedEnd
	}
	err := s.config.Store.WriteEnd(next)
	if err != nil {
		s.reportFailure(fmt.Errorf("store the end of epoch %d: %w", next.Epoch()-1, err))
	}
	return err
}

// CheckLog checks that last, the last payload of a node's log, can be in a history whose latest epoch is that of network.
func CheckLog(network *protocol.Network, last *protocol.SealedPayload) error {
	if last.Epoch > network.Epoch() {
		return errkind.MarkIrreplaceable(errkind.Corruptf("the payload log is in epoch %d, but the end of epoch %d is not stored", last.Epoch, network.Epoch()))
	}
	if next, err := network.Epochs.Get(last.Epoch + 1); err == nil {
		network = next
	}
	// An ancestor of end has no later timestamp. That exposes a restored network that is still below the height of a discarded end.
	if end := network.GetParentPayload(); last.Epoch < network.Epoch() && last.Hash != end.Hash && (last.Height >= end.Height || last.Change != nil || last.Timestamp > end.Timestamp) {
		return errkind.MarkIrreplaceable(errkind.Corruptf("a quorum of epoch %d has signed two histories: it ended the epoch at height %d, but this node has another payload at height %d; "+
			"if a restore of the whole network has discarded that change, keep this node's data, stop the node that still has the change, move its data_directory, "+
			"derived_directory and key.json.epochs aside, and restart this node; continue only if this node's history is the wrong one",
			end.Epoch, end.Height, last.Height))
	}
	return nil
}

// assembleEnd waits for q checkpoint votes for the last block.
func (s *Service) assembleEnd(ctx context.Context) {
	last, err := s.config.Finalized.WaitUntil(ctx, s.config.Network.IsEndedBy)
	if err != nil {
		return
	}
	certified, err := s.config.QuorumCertified.WaitUntil(ctx, func(certified protocol.CertifiedCheckpoint) bool { return certified.Height == last.Height })
	if err != nil {
		return
	}
	header, err := s.config.GetHeader(last.Height)
	if err == nil {
		err = s.appendEnds(&protocol.EpochEnd{Payload: last.Encoding, Header: protocol.MustEncodeRLP(header), Certificate: certified.Certificate})
	}
	if err != nil {
		s.reportFailure(err)
	}
}

// fetchEnd covers a follower, and a validator whose peers leave the epoch before it has executed the last block.
func (s *Service) fetchEnd(ctx context.Context) {
	fetcher := peerfetch.New(s.config.Mesh, s.endService)
	for s.waitForEndHint(ctx) {
		if _, err := fetcher.FetchReply(ctx, nil, s.receiveEnd); err == nil {
			return
		}
	}
}

// waitForEndHint returns true once a peer may have the end, and false if ctx ends.
func (s *Service) waitForEndHint(ctx context.Context) bool {
	for {
		var timeout <-chan time.Time
		finalized, changed := s.config.Finalized.Watch()
		if s.config.Network.IsEndedBy(finalized) {
			timeout = time.After(endPollInterval)
		}
		select {
		case <-changed:
		case <-timeout:
			return true
		case <-s.notices:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

func (s *Service) receiveEnd(encoding []byte) error {
	reply, err := decodeMessage[endReply](encoding)
	if err == nil && reply.End != nil {
		err = s.appendEnds(reply.End)
	}
	if err == nil && s.findEnd() == nil {
		return errkind.Unavailablef("the peer lacks the end of epoch %d", s.config.Network.Epoch())
	}
	return err
}

// HasCompleteLog reports whether the epoch started after this process did, so that no vote in it can be on a lost disk.
func (s *Service) HasCompleteLog() bool {
	first := quorum.Epoch(s.firstUnstartedEpoch.Load())
	return first > 0 && first <= s.config.Network.Epoch()
}

// CanSkipRecovery reports whether HasCompleteLog will hold in the next epoch, unless the process restarts.
func (s *Service) CanSkipRecovery() bool { return s.firstUnstartedEpoch.Load() > 0 }

// confirmEpochIsOpen asks until q validators have not finalized the last payload. Then q cannot have voted for its
// checkpoint, so the next epoch had not started.
func (s *Service) confirmEpochIsOpen(ctx context.Context) {
	if s.HasCompleteLog() {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		polls     sync.WaitGroup
		openCount atomic.Int64
	)
	set := s.config.Network.ValidatorSet
	for peer := range quorum.ValidatorIndex(set.Size()) {
		polls.Go(func() {
			for !s.isOpenAt(ctx, peer) {
				if !concurrency.Sleep(ctx, openPollInterval) {
					return
				}
			}
			if int(openCount.Add(1)) == set.Quorum() {
				s.firstUnstartedEpoch.Store(uint32(set.Epoch() + 1))
				cancel()
			}
		})
	}
	polls.Wait()
}

func (s *Service) isOpenAt(ctx context.Context, validator quorum.ValidatorIndex) bool {
	if validator == s.config.Self {
		return s.claimsOpenEpoch()
	}
	encoding, err := s.endService.Request(ctx, validator, nil)
	if err != nil {
		return false
	}
	reply, err := decodeMessage[endReply](encoding)
	return err == nil && reply.IsOpen
}
