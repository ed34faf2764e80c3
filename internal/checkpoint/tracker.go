// Package checkpoint certifies the results of execution.
//
// Each validator signs the height and hash of every block that it has finalized and executed.
// f+1 matching votes prove finality and result; a node shows a block only once it holds them and
// its own result matches. q matching votes make the certificate that an anchor carries.
//
// Every node stores a certificate for each span of its retained blocks. It fetches those that it
// missed, or asks the validators to sign again, so no receipt proof depends on one disk.
package checkpoint

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/gaps"
	"github.com/pinchain/pinchain/internal/kvstore"
	"github.com/pinchain/pinchain/internal/p2p"
	"github.com/pinchain/pinchain/internal/peerfetch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
	"github.com/pinchain/pinchain/internal/readiness"
	"github.com/pinchain/pinchain/internal/watch"
)

const (
	// voteQueueLength bounds the received votes that wait for Run. A full queue blocks the link.
	voteQueueLength = 4096
	// A validator votes for a block that is at most maxVoteLag, and maxVoteLagBlocks, behind the network.
	maxVoteLag       = 8 * time.Second
	maxVoteLagBlocks = 128
	// A validator's votes are dropped above voteRateFactor times the block rate, after a burst of votesPerValidator.
	voteRateFactor = 20
)

// Config holds the dependencies of a Tracker.
type Config struct {
	Network *protocol.Network
	// Signer is nil on a follower.
	Signer    *quorum.Signer
	Mesh      *p2p.Mesh
	Directory string
	// RetainedBlocks is how many certified blocks keep their certificate. 0 keeps all.
	RetainedBlocks uint64
	// Readiness receives the heights that the tracker learns.
	Readiness *readiness.Monitor
	// WatchExecuted returns the executed height, and a channel that is closed when it changes.
	WatchExecuted func() (protocol.Height, <-chan struct{})
	// GetHeader returns the header of an executed block.
	GetHeader func(protocol.Height) (*types.Header, error)
	Now       func() time.Time
	Logger    *slog.Logger
}

type receivedVote struct {
	signer quorum.ValidatorIndex
	vote   Vote
}

// Tracker exchanges checkpoint votes and publishes the certified heights.
type Tracker struct {
	config             Config
	store              Store
	voteChannel        *p2p.Channel
	certificateFetcher *peerfetch.Fetcher
	latestFetcher      *peerfetch.Fetcher
	signatureService   *p2p.Service
	prober             *prober
	receivedVotes      chan receivedVote
	stopped            chan struct{}

	voteLimiters, signatureLimiters peerLimiters

	// certifier and retention belong to the goroutine that publishes certificates.
	certifier *Certifier
	retention kvstore.Retention

	certified, quorumCertified watch.Value[protocol.CertifiedCheckpoint]
	latestOwnVote              atomic.Pointer[[]byte]
	// signedHeights has the height of each validator's latest vote, which need not be verified.
	signedHeights []atomic.Uint64

	coverage watch.Value[coverage]
}

// Open opens the certificate store and registers with config.Mesh, which must not run yet.
func Open(config Config) (*Tracker, error) {
	store, err := OpenStore(config.Directory, config.Network, &pebble.Options{}, config.Logger)
	if err != nil {
		return nil, err
	}
	t := &Tracker{config: config, store: store, receivedVotes: make(chan receivedVote, voteQueueLength), stopped: make(chan struct{})}
	t.prober = newProber(config)
	t.voteLimiters = newPeerLimiters(config.Network, voteRateFactor*int(config.Readiness.CountBlocks(time.Second)), votesPerValidator)
	t.signatureLimiters = newPeerLimiters(config.Network, signaturesPerSecond, signatureBurstCount)
	t.retention = kvstore.Retention{Prefix: keyPrefix, HeightCount: config.RetainedBlocks}
	t.signedHeights = make([]atomic.Uint64, config.Network.ValidatorSet.Size())
	t.certifier = NewCertifier(config.Network.ValidatorSet, t.getBlockHash)
	t.voteChannel = config.Mesh.OpenChannel(p2p.ChannelConfig{
		ID: p2p.ChannelCheckpointVote, MaxMessageBytes: maxMessageBytes, Handle: t.receiveVote,
	})
	t.certificateFetcher = peerfetch.New(config.Mesh, t.openService(p2p.ChannelCheckpointCertificate, t.serveCertificate))
	t.latestFetcher = peerfetch.New(config.Mesh, t.openService(p2p.ChannelLatestCertificate, t.serveLatestCertificate))
	t.signatureService = t.openService(p2p.ChannelCheckpointSignature, t.serveVote)
	config.Mesh.OnConnect(func(peer quorum.ValidatorIndex) {
		if message := t.latestOwnVote.Load(); message != nil {
			t.voteChannel.Send(peer, *message)
		}
	})
	return t, nil
}

// openService opens a service whose request is a height, and whose reply is the result of serve, both in RLP.
func (t *Tracker) openService(id p2p.ChannelID, serve func(quorum.ValidatorIndex, protocol.Height) (any, error)) *p2p.Service {
	return t.config.Mesh.OpenService(p2p.ServiceConfig{
		ID: id, MaxRequestBytes: maxMessageBytes, MaxReplyBytes: maxMessageBytes, IsOpenToFollowers: true,
		Serve: func(from quorum.ValidatorIndex, request []byte) ([]byte, error) {
			height, err := decodeMessage[protocol.Height](request)
			if err != nil {
				return nil, err
			}
			reply, err := serve(from, height)
			if err != nil {
				return nil, err
			}
			return protocol.MustEncodeRLP(reply), nil
		},
	})
}

// Close closes the store, after Run and all readers have finished.
func (t *Tracker) Close() error { return t.store.Close() }

// Certified returns the highest block with f+1 votes that match this node's result. Nothing above
// it may be shown. It is the zero value until the first certificate after a start.
func (t *Tracker) Certified() *watch.Value[protocol.CertifiedCheckpoint] { return &t.certified }

// QuorumCertified is like Certified, with q votes.
func (t *Tracker) QuorumCertified() *watch.Value[protocol.CertifiedCheckpoint] {
	return &t.quorumCertified
}

// GetVotedHeights returns the highest heights that f+1 validators, and a majority, claim to have executed.
func (t *Tracker) GetVotedHeights() (weakQuorumHeight, majorityHeight protocol.Height) {
	heights := make([]protocol.Height, len(t.signedHeights))
	for index := range heights {
		heights[index] = protocol.Height(t.signedHeights[index].Load())
	}
	slices.Sort(heights)
	return t.config.Readiness.GetHeights().Network, heights[(len(heights)-1)/2]
}

// GetSignedHeight returns the height of the latest vote that validator sent, or 0.
func (t *Tracker) GetSignedHeight(validator quorum.ValidatorIndex) protocol.Height {
	return protocol.Height(t.signedHeights[validator].Load())
}

// Run votes and counts votes until ctx ends. It returns an error that wraps errkind.ErrCorrupt
// if f+1 validators certify a block hash that differs from this node's.
func (t *Tracker) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return t.backfillCertificates(ctx) })
	group.Go(func() error {
		defer t.config.Readiness.RecordStop()
		if t.config.Signer == nil {
			return t.followCertificates(ctx)
		}
		group.Go(func() error { t.prober.sendProbes(ctx); return nil })
		return t.exchangeVotes(ctx)
	})
	return group.Wait()
}

func (t *Tracker) exchangeVotes(ctx context.Context) error {
	defer close(t.stopped)
	height, executed := t.config.WatchExecuted()
	err := t.voteForBlocks(max(height, 1), height)
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case received := <-t.receivedVotes:
			err = t.addVote(received.signer, received.vote)
		case <-executed:
			first := height + 1
			height, executed = t.config.WatchExecuted()
			err = t.voteForBlocks(first, height)
		}
	}
	return err
}

func (t *Tracker) receiveVote(signer quorum.ValidatorIndex, message []byte) {
	if !t.voteLimiters[signer].Allow() {
		return
	}
	vote, err := decodeMessage[Vote](message)
	if err != nil {
		t.config.Logger.Debug("dropped a malformed checkpoint vote", "peer", signer, "error", err)
		return
	}
	select {
	case t.receivedVotes <- receivedVote{signer, vote}:
	case <-t.stopped:
	}
}

// voteForBlocks handles the newly executed blocks from first to last.
func (t *Tracker) voteForBlocks(first, last protocol.Height) error {
	if err := t.certifier.SetExecutedHeight(last); err != nil {
		return err
	}
	lagBlocks := min(t.config.Readiness.CountBlocks(maxVoteLag), maxVoteLagBlocks)
	for height := max(first, max(t.getNetworkHeight(), last, lagBlocks)-lagBlocks); height <= last; height++ {
		vote, err := t.signBlock(height)
		if errors.Is(err, gaps.ErrMissing) {
			continue
		}
		if err != nil {
			return err
		}
		message := protocol.MustEncodeRLP(&vote)
		t.latestOwnVote.Store(&message)
		t.voteChannel.Broadcast(message)
		if err := t.addVote(t.config.Signer.Index(), vote); err != nil {
			return err
		}
	}
	return t.publishCertificates()
}

func (t *Tracker) signBlock(height protocol.Height) (Vote, error) {
	blockHash, err := t.getBlockHash(height)
	if err != nil {
		return Vote{}, err
	}
	checkpoint := protocol.Checkpoint{Height: height, BlockHash: blockHash}
	return Vote{Checkpoint: checkpoint, Signature: t.config.Signer.Sign(checkpoint.Statement())}, nil
}

func (t *Tracker) addVote(signer quorum.ValidatorIndex, vote Vote) error {
	t.signedHeights[signer].Store(uint64(vote.Checkpoint.Height))
	if err := t.certifier.AddVote(signer, vote); err != nil {
		return err
	}
	return t.publishCertificates()
}

// publishCertificates follows every change of the certifier.
func (t *Tracker) publishCertificates() error {
	t.config.Readiness.RecordNetworkHeight(t.getNetworkHeight())
	t.config.Readiness.RecordProgress(t.certifier.quorumHeight)
	if certified := t.certifier.certified; certified.Height > t.certified.Load().Height {
		if err := t.publishCertified(certified); err != nil {
			return err
		}
	}
	if certified := t.certifier.quorumCertified; certified.Height > t.quorumCertified.Load().Height {
		t.quorumCertified.Store(certified)
	}
	return nil
}

// publishCertified makes a block above the certified height visible.
func (t *Tracker) publishCertified(certified protocol.CertifiedCheckpoint) error {
	// A reader that sees the new height must find its certificate.
	if err := errors.Join(t.store.Put(certified), t.retention.DeleteExpired(t.store.db, uint64(certified.Height))); err != nil {
		return err
	}
	t.certified.Store(certified)
	t.config.Readiness.RecordCertified(certified.Height)
	return nil
}

// getNetworkHeight returns a height that an honest validator has executed, or 0.
func (t *Tracker) getNetworkHeight() protocol.Height {
	return max(t.certifier.getNetworkHeight(), protocol.Height(t.prober.networkHeight.Load()))
}

func (t *Tracker) getBlockHash(height protocol.Height) (common.Hash, error) {
	header, err := t.config.GetHeader(height)
	if err != nil {
		return common.Hash{}, err
	}
	return header.Hash(), nil
}
