package checkpoint

import (
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// votesPerValidator keeps the votes for twice the blocks that a validator can vote behind the network.
	votesPerValidator = 2 * maxVoteLagBlocks
	// TickInterval is the time between two calls of Certifier.Tick.
	TickInterval = 100 * time.Millisecond
	// After collectorTimeout without a new certificate, a validator sends its latest vote to everyone.
	collectorTimeout = 300 * time.Millisecond
	// forgerBanDuration is how long the certificates of a peer are ignored after a forged one.
	forgerBanDuration = time.Minute
)

// Vote is a signed checkpoint. The link identifies the signer.
type Vote struct {
	Checkpoint protocol.Checkpoint
	Signature  quorum.Signature
}

// Message is the content of p2p.ChannelCheckpointVote, in RLP.
type Message struct {
	Vote        *Vote                         `rlp:"nil"`
	Certificate *protocol.CertifiedCheckpoint `rlp:"nil"`
	// IsWaiting asks for the certificates that cover Vote.
	IsWaiting bool
}

// CertifierConfig holds the dependencies of a Certifier.
type CertifierConfig struct {
	Set  *quorum.Set
	Self quorum.ValidatorIndex
	// GetBlockHash returns the hash of an executed block.
	GetBlockHash func(protocol.Height) (common.Hash, error)
	GetTopology  func() collectors.Topology
	// Send and Broadcast may lose a message, and skip Self.
	Send      func(Message, ...quorum.ValidatorIndex)
	Broadcast func(Message)
}

// certificateLevel tracks the certificates with at least threshold signers.
type certificateLevel struct {
	threshold int
	// highest is the highest verified certificate, and matched the highest for a block that this node has executed.
	highest, matched protocol.CertifiedCheckpoint
	// ahead holds the latest certificates above the executed height, in ascending order.
	ahead []protocol.CertifiedCheckpoint
	// waitingSince is the time of highest, or of the first own vote above it if that is later.
	waitingSince time.Duration
}

// Certifier is the deterministic state machine that exchanges votes through collectors, and compares
// the certificates with this node's results. Times are readings of one monotonic clock. An error that
// wraps errkind.ErrCorrupt means that f+1 validators contradict this node. It is not safe for concurrent use.
type Certifier struct {
	config         CertifierConfig
	votes          *quorum.Pool[protocol.Checkpoint]
	executedHeight protocol.Height
	// weak has the threshold f+1, and full has q.
	weak, full             certificateLevel
	ownVote                Vote
	now, votedAt, resendAt time.Duration
	bannedUntil            []time.Duration
}

// NewCertifier returns a certifier that holds no votes.
func NewCertifier(config CertifierConfig) *Certifier {
	return &Certifier{
		config: config, votes: quorum.NewPool[protocol.Checkpoint](config.Set, votesPerValidator), bannedUntil: make([]time.Duration, config.Set.Size()),
		weak: certificateLevel{threshold: config.Set.WeakQuorum()}, full: certificateLevel{threshold: config.Set.Quorum()},
	}
}

func (c *Certifier) listLevels() [2]*certificateLevel { return [2]*certificateLevel{&c.weak, &c.full} }

// Certified returns the highest checkpoint with f+1 votes that match this node's result.
func (c *Certifier) Certified() protocol.CertifiedCheckpoint { return c.weak.matched }

// QuorumCertified is Certified with q votes.
func (c *Certifier) QuorumCertified() protocol.CertifiedCheckpoint { return c.full.matched }

// NetworkCertified returns the highest checkpoint with f+1 votes, which this node need not have executed.
func (c *Certifier) NetworkCertified() protocol.CertifiedCheckpoint { return c.weak.highest }

// GetNetworkHeight returns the height of NetworkCertified.
func (c *Certifier) GetNetworkHeight() protocol.Height { return c.weak.highest.Height }

// CastVote sends and counts this validator's vote.
func (c *Certifier) CastVote(now time.Duration, vote Vote) error {
	c.now = now
	for _, level := range c.listLevels() {
		if c.ownVote.Checkpoint.Height <= level.highest.Height {
			level.waitingSince = now
		}
	}
	c.ownVote, c.votedAt = vote, now
	c.config.Send(Message{Vote: &vote}, c.config.GetTopology().ListCollectors(uint64(vote.Checkpoint.Height))...)
	return c.addVote(c.config.Self, vote)
}

// Tick covers faulty collectors. A late certificate of q usually waits for a slow validator, which more
// messages would slow further, so it counts only once no later block brings other collectors.
func (c *Certifier) Tick(now time.Duration) {
	if c.now = now; now >= c.resendAt && (c.isLate(&c.weak) || (c.isLate(&c.full) && now-c.votedAt >= 2*collectorTimeout)) {
		c.resendAt = now + 2*collectorTimeout
		c.config.Broadcast(Message{Vote: new(c.ownVote), IsWaiting: true})
	}
}

func (c *Certifier) isLate(level *certificateLevel) bool {
	return level.highest.Height < c.ownVote.Checkpoint.Height && c.now-level.waitingSince >= collectorTimeout
}

func (c *Certifier) isCollector(height protocol.Height) bool {
	return slices.Contains(c.config.GetTopology().ListCollectors(uint64(height)), c.config.Self)
}

// AddMessage takes a message whose sender the transport has authenticated.
func (c *Certifier) AddMessage(now time.Duration, from quorum.ValidatorIndex, message Message) error {
	if c.now = now; message.Certificate != nil {
		return c.receiveCertificate(from, *message.Certificate)
	}
	if message.Vote == nil {
		return nil
	}
	for _, level := range c.listLevels() {
		if message.IsWaiting && level.highest.Height >= max(message.Vote.Checkpoint.Height, 1) {
			c.config.Send(Message{Certificate: new(level.highest)}, from)
		}
	}
	if c.votes.IsSuspect(from) && (!c.isLate(&c.full) || !c.isCollector(message.Vote.Checkpoint.Height)) {
		return nil
	}
	return c.addVote(from, *message.Vote)
}

// addVote certifies also above the executed height, so that a slow collector delays no one.
func (c *Certifier) addVote(signer quorum.ValidatorIndex, vote Vote) error {
	if vote.Checkpoint.Height <= c.full.highest.Height || !c.votes.AddVote(vote.Checkpoint, signer, vote.Signature) {
		return nil
	}
	for _, level := range c.listLevels() {
		if vote.Checkpoint.Height <= level.highest.Height {
			continue
		}
		if certificate, isCertified := c.votes.Certify(vote.Checkpoint, level.threshold); isCertified {
			certified := protocol.CertifiedCheckpoint{Checkpoint: vote.Checkpoint, Certificate: certificate}
			c.sendCertificate(certified, true)
			if err := c.addCertificate(certified); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Certifier) listAdvancedLevels(certified protocol.CertifiedCheckpoint) (levels []*certificateLevel) {
	for _, level := range c.listLevels() {
		if certified.Height > level.highest.Height && len(certified.Certificate.ListSigners()) >= level.threshold {
			levels = append(levels, level)
		}
	}
	return levels
}

func (c *Certifier) receiveCertificate(from quorum.ValidatorIndex, certified protocol.CertifiedCheckpoint) error {
	if c.now < c.bannedUntil[from] || len(c.listAdvancedLevels(certified)) == 0 {
		return nil
	}
	if c.config.Set.VerifyCertificate(certified.Statement(), certified.Certificate, c.weak.threshold) != nil {
		c.bannedUntil[from] = c.now + forgerBanDuration
		return nil
	}
	c.sendCertificate(certified, false)
	return c.addCertificate(certified)
}

// sendCertificate does nothing unless this validator is a collector. isAggregated is false for a certificate of a peer.
func (c *Certifier) sendCertificate(certified protocol.CertifiedCheckpoint, isAggregated bool) {
	message, validatorCount := Message{Certificate: &certified}, c.config.Set.Size()
	if collectors.SelectsRecipients(validatorCount) {
		c.config.Send(message, c.config.GetTopology().ListCertificateRecipients(uint64(certified.Height), c.config.Self, validatorCount)...)
	} else if isAggregated && c.isCollector(certified.Height) {
		c.config.Broadcast(message)
	}
}

func (c *Certifier) addCertificate(certified protocol.CertifiedCheckpoint) error {
	for _, level := range c.listAdvancedLevels(certified) {
		level.highest, level.waitingSince = certified, c.now
		level.ahead = append(level.ahead[max(0, len(level.ahead)+1-votesPerValidator):], certified)
	}
	return c.SetExecutedHeight(c.executedHeight)
}

// SetExecutedHeight compares the certificates that waited for execution to reach height.
func (c *Certifier) SetExecutedHeight(height protocol.Height) error {
	c.executedHeight = height
	for _, level := range c.listLevels() {
		for ; len(level.ahead) > 0 && level.ahead[0].Height <= height; level.ahead = level.ahead[1:] {
			// A later certificate covers a block that a snapshot skipped.
			if err := checkOwnResult(level.ahead[0].Checkpoint, c.config.GetBlockHash); err == nil {
				level.matched = level.ahead[0]
			} else if !errors.Is(err, gaps.ErrMissing) {
				return err
			}
		}
	}
	return nil
}

// checkOwnResult compares a certified checkpoint with this node's block. One of the signers is
// honest, so a mismatch means that this node's index or state is wrong.
func checkOwnResult(certified protocol.Checkpoint, getBlockHash func(protocol.Height) (common.Hash, error)) error {
	ownHash, err := getBlockHash(certified.Height)
	if err != nil {
		return err
	}
	if ownHash != certified.BlockHash {
		return errkind.Corruptf("this node computed hash %s for block %d, but the validators certified %s",
			ownHash, certified.Height, certified.BlockHash)
	}
	return nil
}
