// Package checkpoint certifies the results of execution.
//
// Each validator signs the height and hash of every block that it has finalized and executed.
// f+1 matching votes prove finality and result; a node shows a block only once it holds them and
// its own result matches. q matching votes make the certificate that an anchor carries.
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
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/gaps"
	"github.com/pinchain/pinchain/internal/kvstore"
	"github.com/pinchain/pinchain/internal/p2p"
	"github.com/pinchain/pinchain/internal/peerfetch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
	"github.com/pinchain/pinchain/internal/watch"
)

const (
	// maxMessageBytes bounds a vote, a certificate and a certificate request.
	maxMessageBytes = 512
	// voteQueueLength bounds the received votes that wait for Run. A full queue blocks the link.
	voteQueueLength = 4096
	// A node is cut off after maxCertificateAge without a new certificate, or after
	// maxCertificateAgeIntervals block intervals if that is longer. Three failed leaders in a row take less.
	maxCertificateAge          = 5 * time.Second
	maxCertificateAgeIntervals = 8
	// maxBlockAge catches a node that receives old votes late. It compares clocks of different
	// machines, so it is far above the tolerated skew.
	maxBlockAge = time.Minute
	// A node becomes current within caughtUpLagBlocks of the network height, and stays current within
	// maxCurrentLagBlocks. So clients neither return to a node that is still catching up, nor leave
	// one that is briefly slow.
	caughtUpLagBlocks   = 2
	maxCurrentLagBlocks = 16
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
	BlockInterval  time.Duration
	// Finalized is the last ordered payload.
	Finalized *watch.Value[*protocol.SealedPayload]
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
	receivedVotes      chan receivedVote
	stopped            chan struct{}

	// startHeight is the finalized height at Open. The node may have shown every block up to it
	// before a restart, and its peers may vote for lower ones again after theirs.
	startHeight protocol.Height

	// certifier, lateness and retention belong to the goroutine of Run. A follower has no lateness.
	certifier *Certifier
	lateness  *latenessDetector
	retention kvstore.Retention

	certified, quorumCertified watch.Value[protocol.CertifiedCheckpoint]
	latestOwnVote              atomic.Pointer[[]byte]
	networkHeight              atomic.Uint64
	isLate                     atomic.Bool
	// signedHeights has the height of each validator's latest vote, which need not be verified.
	signedHeights []atomic.Uint64
	// currentUntil is when the certified block stops counting as the latest; nil if it does not.
	currentUntil atomic.Pointer[time.Time]
}

// Open opens the certificate store and registers with config.Mesh, which must not run yet.
func Open(config Config) (*Tracker, error) {
	store, err := OpenStore(config.Directory, config.Network, &pebble.Options{}, config.Logger)
	if err != nil {
		return nil, err
	}
	t := &Tracker{config: config, store: store, receivedVotes: make(chan receivedVote, voteQueueLength), stopped: make(chan struct{})}
	t.startHeight = config.Finalized.Load().Height
	t.retention = kvstore.Retention{Prefix: keyPrefix, HeightCount: config.RetainedBlocks}
	t.signedHeights = make([]atomic.Uint64, config.Network.ValidatorSet.Size())
	t.certifier = NewCertifier(config.Network.ValidatorSet, t.getBlockHash)
	t.voteChannel = config.Mesh.OpenChannel(p2p.ChannelConfig{
		ID: p2p.ChannelCheckpointVote, MaxMessageBytes: maxMessageBytes, Handle: t.receiveVote,
	})
	openService := func(id p2p.ChannelID, serve func(quorum.ValidatorIndex, []byte) ([]byte, error)) *peerfetch.Fetcher {
		return peerfetch.New(config.Mesh, config.Mesh.OpenService(p2p.ServiceConfig{
			ID: id, MaxRequestBytes: maxMessageBytes, MaxReplyBytes: maxMessageBytes, IsOpenToFollowers: true, Serve: serve,
		}))
	}
	t.certificateFetcher = openService(p2p.ChannelCheckpointCertificate, t.serveCertificate)
	t.latestFetcher = openService(p2p.ChannelLatestCertificate, t.serveLatestCertificate)
	config.Mesh.OnConnect(func(peer quorum.ValidatorIndex) {
		if message := t.latestOwnVote.Load(); message != nil {
			t.voteChannel.Send(peer, *message)
		}
	})
	return t, nil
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

// GetNetworkHeight returns a height that an honest validator has executed, or 0 before f+1 have voted.
func (t *Tracker) GetNetworkHeight() protocol.Height { return protocol.Height(t.networkHeight.Load()) }

// GetVotedHeights returns the highest heights that f+1 validators, and a majority, claim to have executed.
func (t *Tracker) GetVotedHeights() (weakQuorumHeight, majorityHeight protocol.Height) {
	heights := make([]protocol.Height, len(t.signedHeights))
	for index := range heights {
		heights[index] = protocol.Height(t.signedHeights[index].Load())
	}
	slices.Sort(heights)
	return t.GetNetworkHeight(), heights[(len(heights)-1)/2]
}

// CheckCurrent returns an error that wraps errkind.ErrUnavailable while this node is catching up
// or cut off, and so must not present its certified block as the latest.
func (t *Tracker) CheckCurrent() error {
	if t.isCurrent() {
		return nil
	}
	return errkind.Unavailablef("this node is catching up or cut off: its certified height is %d and its finalized height is %d",
		t.certified.Load().Height, t.config.Finalized.Load().Height)
}

func (t *Tracker) isCurrent() bool {
	deadline := t.currentUntil.Load()
	return deadline != nil && t.config.Now().Before(*deadline)
}

// IsLate reports whether this node is current, but persistently executes blocks after most validators.
func (t *Tracker) IsLate() bool { return t.isLate.Load() }

// GetSignedHeight returns the height of the latest vote that validator sent, or 0.
func (t *Tracker) GetSignedHeight(validator quorum.ValidatorIndex) protocol.Height {
	return protocol.Height(t.signedHeights[validator].Load())
}

// Run votes and counts votes until ctx ends. It returns an error that wraps errkind.ErrCorrupt
// if f+1 validators certify a block hash that differs from this node's.
func (t *Tracker) Run(ctx context.Context) error {
	defer close(t.stopped)
	defer t.currentUntil.Store(nil)
	if t.config.Signer == nil {
		return t.followCertificates(ctx)
	}
	t.lateness = newLatenessDetector(t.config.Signer.Index(), t.config.Network.ValidatorSet.Size())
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
	var vote Vote
	if err := rlp.DecodeBytes(message, &vote); err != nil {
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
	for height := max(first, t.getLowestCurrentHeight()); height <= last; height++ {
		blockHash, err := t.getBlockHash(height)
		if errors.Is(err, gaps.ErrMissing) {
			continue
		}
		if err != nil {
			return err
		}
		checkpoint := protocol.Checkpoint{Height: height, BlockHash: blockHash}
		vote := Vote{Checkpoint: checkpoint, Signature: t.config.Signer.Sign(checkpoint.Statement())}
		message := protocol.MustEncodeRLP(&vote)
		t.latestOwnVote.Store(&message)
		t.voteChannel.Broadcast(message)
		if err := t.addVote(t.config.Signer.Index(), vote); err != nil {
			return err
		}
	}
	return t.publishCertificates()
}

func (t *Tracker) addVote(signer quorum.ValidatorIndex, vote Vote) error {
	t.signedHeights[signer].Store(uint64(vote.Checkpoint.Height))
	if err := t.certifier.AddVote(signer, vote); err != nil {
		return err
	}
	if uint64(vote.Checkpoint.Height) != t.networkHeight.Load() {
		t.networkHeight.Store(uint64(t.certifier.getNetworkHeight()))
	}
	if !t.isWithinLag(maxCurrentLagBlocks) {
		t.currentUntil.Store(nil)
	}
	if !t.isCurrent() {
		t.lateness.discardSamples() // The lag during catch-up does not predict the lag after it.
	}
	t.lateness.recordVote(signer, vote.Checkpoint.Height, t.config.Now())
	t.isLate.Store(t.lateness.isLate)
	return t.publishCertificates()
}

func (t *Tracker) publishCertificates() error {
	if certified := t.certifier.certified; certified.Height > t.certified.Load().Height {
		header, err := t.config.GetHeader(certified.Height)
		if err != nil {
			return err
		}
		// A reader that sees the new height must find its certificate.
		if err := errors.Join(t.store.Put(certified), t.retention.DeleteExpired(t.store.db, uint64(certified.Height))); err != nil {
			return err
		}
		t.certified.Store(certified)
		isRecent := certified.Height > t.startHeight && certified.Height >= t.getLowestCurrentHeight()
		isCaughtUp := t.isCurrent() || t.isWithinLag(caughtUpLagBlocks)
		if isRecent && isCaughtUp && t.config.Now().Sub(time.Unix(int64(header.Time), 0)) < maxBlockAge {
			t.currentUntil.Store(new(t.config.Now().Add(max(maxCertificateAge, maxCertificateAgeIntervals*t.config.BlockInterval))))
		}
	}
	if certified := t.certifier.quorumCertified; certified.Height > t.quorumCertified.Load().Height {
		t.quorumCertified.Store(certified)
	}
	return nil
}

// isWithinLag reports whether the certified height is at most blockCount below the network height.
func (t *Tracker) isWithinLag(blockCount protocol.Height) bool {
	return t.certifier.certified.Height+blockCount >= t.GetNetworkHeight()
}

// getLowestCurrentHeight returns the lowest height within maxLagBlocks of the network.
func (t *Tracker) getLowestCurrentHeight() protocol.Height {
	return max(t.certifier.getNetworkHeight(), t.config.Finalized.Load().Height, maxLagBlocks) - maxLagBlocks
}

func (t *Tracker) getBlockHash(height protocol.Height) (common.Hash, error) {
	header, err := t.config.GetHeader(height)
	if err != nil {
		return common.Hash{}, err
	}
	return header.Hash(), nil
}
