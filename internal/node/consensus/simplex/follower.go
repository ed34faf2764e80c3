package simplex

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// openFollowerService opens the service whose request is a height in RLP, and whose reply is the
// Segment that starts there.
func openFollowerService(config Config, serve func(quorum.ValidatorIndex, []byte) ([]byte, error)) *p2p.Service {
	return config.Mesh.OpenService(p2p.ServiceConfig{
		ID: p2p.ChannelConsensusFollow, MaxRequestBytes: maxItemBytes, MaxReplyBytes: getMaxSegmentBytes(config.Network),
		IsOpenToFollowers: true, Serve: serve,
	})
}

func (e *Engine) serveFollower(from quorum.ValidatorIndex, request []byte) ([]byte, error) {
	if from < p2p.GetFollowerSelf(e.config.Network) {
		return nil, errkind.Invalidf("a validator must send a SegmentRequest, to which its own rate limit applies")
	}
	var height protocol.Height
	if err := rlp.DecodeBytes(request, &height); err != nil {
		return nil, errkind.Invalidf("decode height: %w", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), peerfetch.MaxPollWait)
	defer cancel()
	if last, _ := e.config.Application.LastDelivered(); last < height {
		if _, err := e.deliveredHeight.WaitUntil(ctx, func(delivered protocol.Height) bool { return delivered >= height }); err != nil {
			return nil, errkind.Unavailablef("block %d is not finalized", height)
		}
	}
	segment, err := e.getArchive().ReadSegment(&SegmentRequest{FirstHeight: height, BlockCount: maxSegmentBlocks})
	if err != nil {
		return nil, err
	}
	return EncodeMessage(segment), nil
}

// Follower is the consensus.Engine of a node that is not a validator. It delivers the blocks that it
// downloads, after checking their finalization and verifying each as a voter does. It archives their
// finalizations as a validator does, without which no network could resume from its backup.
type Follower struct {
	config  Config
	store   *store
	decoder *Decoder
	fetcher *peerfetch.Fetcher
}

// OpenFollower opens the store and registers with config.Mesh, which must not run yet. It needs no Signer.
func OpenFollower(config Config) (*Follower, error) {
	store, err := openStore(config.FS, config.Directory, config.Network, config.Logger)
	if err != nil {
		return nil, err
	}
	store.archiveRetention.HeightCount = config.RetainedBlocks
	return &Follower{config, store, NewDecoder(config.Network), peerfetch.NewPoller(config.Mesh, openFollowerService(config, nil))}, nil
}

// Run implements consensus.Engine.
func (f *Follower) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		// The height is read for each request, because the application may skip payloads that no peer serves here.
		height, parent := f.config.Application.LastDelivered()
		var segment *Segment
		if _, err := f.fetcher.FetchReply(ctx, protocol.MustEncodeRLP(height+1), func(reply []byte) (err error) {
			segment, err = f.decodeSegment(reply, height+1)
			return err
		}); err != nil {
			concurrency.Sleep(ctx, peerPollInterval)
			continue
		}
		if err := f.store.writeArchive(segment); err != nil {
			return fmt.Errorf("store the finalization of block %d: %w", segment.Finalization.Height, err)
		}
		if err := f.deliverPayloads(ctx, parent, segment.Payloads); err != nil && ctx.Err() == nil {
			return fmt.Errorf("finalized payloads from height %d: %w", height+1, err)
		}
	}
	return nil
}

func (f *Follower) decodeSegment(reply []byte, firstHeight protocol.Height) (*Segment, error) {
	if len(reply) == 0 || messageType(reply[0]) != typeSegment {
		return nil, errkind.Invalidf("the reply is not a segment")
	}
	message, err := f.decoder.DecodeMessage(reply)
	if err != nil {
		return nil, err
	}
	segment, isSegment := message.(*Segment)
	if !isSegment || segment.FirstHeight() != firstHeight {
		return nil, errkind.Invalidf("the reply is not a segment from height %d", firstHeight)
	}
	return segment, segment.Finalization.Verify(f.config.Network.ValidatorSet)
}

// deliverPayloads delivers each run of payloads that it can verify in one call, and waits while it can verify none.
func (f *Follower) deliverPayloads(ctx context.Context, parent []byte, payloads [][]byte) error {
	for len(payloads) > 0 && ctx.Err() == nil {
		switch verifiedCount, err := f.verifyPayloads(ctx, parent, payloads); {
		case verifiedCount > 0:
			if err := f.config.Application.DeliverPayload(ctx, payloads[:verifiedCount]...); err != nil {
				return err
			}
			parent, payloads = payloads[verifiedCount-1], payloads[verifiedCount:]
		case errors.Is(err, errkind.ErrUnavailable):
			concurrency.Sleep(ctx, peerPollInterval)
		default:
			return err
		}
	}
	return nil
}

// verifyPayloads stops at the first error. No clock check applies, because payloads are finalized.
func (f *Follower) verifyPayloads(ctx context.Context, parent []byte, payloads [][]byte) (verifiedCount int, err error) {
	for index, payload := range payloads {
		err := f.config.Application.VerifyPayload(ctx, parent, payload)
		if _, isClockError := errors.AsType[*consensus.ClockError](err); err != nil && !isClockError {
			return index, err
		}
		parent = payload
	}
	return len(payloads), nil
}

// NextLeaders returns connected validators, which relay the follower's transactions.
func (f *Follower) NextLeaders(count int) []quorum.ValidatorIndex {
	peers := f.config.Mesh.ListConnectedPeers()
	return peers[:min(count, len(peers))]
}

// GetLeadership implements consensus.Engine. A follower takes no part in terms.
func (*Follower) GetLeadership() consensus.Leadership { return consensus.Leadership{} }

// ListEvidence implements consensus.Engine. A follower sees no single votes.
func (*Follower) ListEvidence() ([]consensus.Evidence, error) { return nil, nil }

// ListActivity implements consensus.Engine, and reports none.
func (f *Follower) ListActivity() []consensus.Activity {
	return make([]consensus.Activity, f.config.Network.ValidatorSet.Size())
}

// WatchVotedHeight implements consensus.Engine. A follower casts no votes.
func (*Follower) WatchVotedHeight() (consensus.VotedHeight, <-chan struct{}) {
	return consensus.VotedHeight{}, nil
}

// Close implements consensus.Engine.
func (f *Follower) Close() error { return f.store.Close() }
