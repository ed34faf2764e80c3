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
	// IsOpen states that the sender has not finalized the epoch's last payload.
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

func (s *Service) serveEnd(quorum.ValidatorIndex, []byte) ([]byte, error) {
	return protocol.MustEncodeRLP(&endReply{s.isOpen(), s.findEnd()}), nil
}

// appendEnd verifies and stores the end of the latest epoch. A storage error also ends Run.
func (s *Service) appendEnd(end *protocol.EpochEnd) error {
	return s.config.Network.Epochs.Append(end, func(next *protocol.Network) error {
		own, last := s.config.Finalized.Load(), next.GetParentPayload()
		if own.Hash != last.Hash && (own.Height >= last.Height || (own.Change != nil && own.Epoch == last.Epoch)) {
			return errkind.Invalidf("the end of epoch %d at height %d contradicts this node's payload %d", last.Epoch, last.Height, own.Height)
		}
		err := StoreEnd(s.config.FS, s.config.Directory, next)
		if err != nil {
			s.reportFailure(fmt.Errorf("store the end of epoch %d: %w", last.Epoch, err))
		}
		return err
	})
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
		err = s.appendEnd(&protocol.EpochEnd{Payload: last.Encoding, Header: protocol.MustEncodeRLP(header), Certificate: certified.Certificate})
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
		err = s.appendEnd(reply.End)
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
		return s.isOpen()
	}
	encoding, err := s.endService.Request(ctx, validator, nil)
	if err != nil {
		return false
	}
	reply, err := decodeMessage[endReply](encoding)
	return err == nil && reply.IsOpen
}
