package checkpoint

import (
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

// votesPerValidator keeps the votes for twice the blocks that a validator can vote behind the network.
const votesPerValidator = 2 * maxVoteLagBlocks

// Vote is the message on p2p.ChannelCheckpointVote, in RLP. The link identifies the signer.
type Vote struct {
	Checkpoint protocol.Checkpoint
	Signature  quorum.Signature
}

// Certifier is the deterministic state machine that compares votes with this node's results.
// It is not safe for concurrent use.
type Certifier struct {
	set          *quorum.Set
	getBlockHash func(protocol.Height) (common.Hash, error)
	votes        *quorum.Pool[protocol.Checkpoint]

	executedHeight protocol.Height
	// votedHeights holds the height of each validator's latest vote. With the highest one, the false
	// heights of validators that lied at different times would add up to f+1.
	votedHeights []protocol.Height
	// quorumHeight is the highest height for which q validators sent the same vote, verified or not.
	quorumHeight protocol.Height
	// ahead holds the latest checkpoints above executedHeight that have f+1 votes.
	ahead []protocol.Checkpoint

	// certified and quorumCertified are the highest matching checkpoints with f+1 and q votes.
	certified, quorumCertified protocol.CertifiedCheckpoint
}

// NewCertifier returns a certifier that reads the hashes of executed blocks from getBlockHash.
func NewCertifier(set *quorum.Set, getBlockHash func(protocol.Height) (common.Hash, error)) *Certifier {
	return &Certifier{
		set:          set,
		getBlockHash: getBlockHash,
		votes:        quorum.NewPool[protocol.Checkpoint](set, votesPerValidator),
		votedHeights: make([]protocol.Height, set.Size()),
	}
}

// getNetworkHeight returns a height that at least one honest validator has executed.
func (c *Certifier) getNetworkHeight() protocol.Height {
	heights := slices.Clone(c.votedHeights)
	slices.Sort(heights)
	return heights[len(heights)-c.set.WeakQuorum()]
}

// Certified returns the highest checkpoint with f+1 votes that match this node's result.
func (c *Certifier) Certified() protocol.CertifiedCheckpoint { return c.certified }

// AddVote counts a vote. The error wraps errkind.ErrCorrupt if f+1 validators contradict this node.
func (c *Certifier) AddVote(signer quorum.ValidatorIndex, vote Vote) error {
	checkpoint := vote.Checkpoint
	c.votedHeights[signer] = checkpoint.Height
	if checkpoint.Height <= c.quorumCertified.Height || !c.votes.AddVote(checkpoint, signer, vote.Signature) ||
		c.votes.VoteCount(checkpoint) < c.set.WeakQuorum() {
		return nil
	}
	if c.votes.VoteCount(checkpoint) >= c.set.Quorum() {
		c.quorumHeight = max(c.quorumHeight, checkpoint.Height)
	}
	if checkpoint.Height <= c.executedHeight {
		return c.certifyCheckpoint(checkpoint)
	}
	if !slices.Contains(c.ahead, checkpoint) {
		c.ahead = append(c.ahead, checkpoint)
		c.ahead = c.ahead[max(0, len(c.ahead)-votesPerValidator):]
	}
	return nil
}

// SetExecutedHeight counts the votes that waited for execution to reach height. It fails as AddVote does.
func (c *Certifier) SetExecutedHeight(height protocol.Height) error {
	c.executedHeight = height
	isExecuted := func(checkpoint protocol.Checkpoint) bool { return checkpoint.Height <= height }
	for _, checkpoint := range c.ahead {
		if !isExecuted(checkpoint) {
			continue
		}
		if err := c.certifyCheckpoint(checkpoint); err != nil {
			return err
		}
	}
	c.ahead = slices.DeleteFunc(c.ahead, isExecuted)
	return nil
}

// certifyCheckpoint advances both certified checkpoints to an executed height, as far as the votes allow.
func (c *Certifier) certifyCheckpoint(checkpoint protocol.Checkpoint) error {
	if err := c.advanceCertified(&c.certified, checkpoint, c.set.WeakQuorum()); err != nil {
		return err
	}
	return c.advanceCertified(&c.quorumCertified, checkpoint, c.set.Quorum())
}

func (c *Certifier) advanceCertified(highest *protocol.CertifiedCheckpoint, checkpoint protocol.Checkpoint, threshold int) error {
	if checkpoint.Height <= highest.Height {
		return nil
	}
	certificate, isCertified := c.votes.Certify(checkpoint, threshold)
	if !isCertified {
		return nil
	}
	if err := checkOwnResult(checkpoint, c.getBlockHash); errors.Is(err, gaps.ErrMissing) {
		return nil // a later certificate covers a block that a snapshot skipped
	} else if err != nil {
		return err
	}
	*highest = protocol.CertifiedCheckpoint{Checkpoint: checkpoint, Certificate: certificate}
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
