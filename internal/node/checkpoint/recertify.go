package checkpoint

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// linkTimeout bounds the download of headers for one vote, which the requester awaits for fetchTimeout. The next request continues it.
const linkTimeout = fetchTimeout * 2 / 3

// One peer can cause this many signatures on old blocks. Each takes 0.25 ms.
const (
	signaturesPerSecond = 15
	signatureBurstCount = 384
)

// The caller of CertifyAncestor keeps to this rate, and so do all followers of a validator together. That leaves a third of this
// node's signatures at each peer to the backfill.
const (
	AncestorsPerSecond = signaturesPerSecond / 3
	AncestorBurstCount = signatureBurstCount / 3
)

// recertifyBlock builds a certificate from new votes of f+1 validators that hold the block at height.
// So a certificate that every node has lost can be replaced.
func (t *Tracker) recertifyBlock(ctx context.Context, height protocol.Height) (protocol.CertifiedCheckpoint, error) {
	if height < t.config.Network.GetFirstHeight() {
		return protocol.CertifiedCheckpoint{}, errkind.Unavailablef("no peer has a certificate near block %d, which is of an earlier epoch", height)
	}
	return t.obtainNewCertificate(ctx, height)
}

// CertifyAncestor returns f+1 new votes for a block of an earlier epoch, and the epoch of
// their signers. They are not stored. Every error wraps errkind.ErrUnavailable.
func (t *Tracker) CertifyAncestor(height protocol.Height) (certified protocol.CertifiedCheckpoint, epoch quorum.Epoch, err error) {
	if firstHeight := t.config.Network.GetFirstHeight(); height >= firstHeight {
		return certified, 0, errkind.Unavailablef("block %d is not below this node's epoch, which starts at height %d", height, firstHeight)
	}
	certified, err = t.obtainNewCertificate(context.Background(), height)
	return certified, t.config.Network.Epoch(), err
}

// obtainNewCertificate is collectVotes. A follower reaches only its upstreams, so if those are too few, one of them collects the votes.
func (t *Tracker) obtainNewCertificate(ctx context.Context, height protocol.Height) (protocol.CertifiedCheckpoint, error) {
	certified, err := t.collectVotes(ctx, height)
	if err == nil || t.config.Signer != nil {
		return certified, err
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	_, err = t.newCertificateFetcher.FetchReply(ctx, protocol.MustEncodeRLP(height), func(reply []byte) (err error) {
		if certified, err = peerpoll.DecodeMessage[protocol.CertifiedCheckpoint](reply); err != nil {
			return err
		}
		if certified.Height != height {
			return errkind.Invalidf("certificate has height %d, expected %d", certified.Height, height)
		}
		set := t.config.Network.ValidatorSet
		return set.VerifyCertificate(t.buildClaim(certified.Checkpoint).Statement(), certified.Certificate, set.WeakQuorum())
	})
	if err != nil {
		return protocol.CertifiedCheckpoint{}, fmt.Errorf("no upstream has a new certificate for block %d: %w", height, err)
	}
	return certified, nil
}

func (t *Tracker) serveNewCertificate(from quorum.ValidatorIndex, height protocol.Height) (any, error) {
	if from < p2p.GetFollowerSelf(t.config.Network) {
		return nil, errkind.Invalidf("only a follower may request a new certificate, because a validator can collect the votes itself")
	}
	if !t.newCertificateLimiter.Allow() {
		return nil, errkind.Unavailablef("the followers requested more than %d new certificates a second", AncestorsPerSecond)
	}
	certified, err := t.collectVotes(context.Background(), height)
	return &certified, err
}

// buildClaim returns what the validators of this epoch sign for checkpoint.
func (t *Tracker) buildClaim(checkpoint protocol.Checkpoint) protocol.BlockClaim {
	return protocol.BlockClaim{Checkpoint: checkpoint, IsAncestor: checkpoint.Height < t.config.Network.GetFirstHeight()}
}

func (t *Tracker) collectVotes(ctx context.Context, height protocol.Height) (protocol.CertifiedCheckpoint, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := peerpoll.PollPeersWithTimeout[Vote](ctx, fetchTimeout, t.config.Logger, t.signatureService, t.config.Mesh.ListConnectedPeers(),
		func(quorum.ValidatorIndex) any { return height })
	set := t.config.Network.ValidatorSet
	votes := quorum.NewPool[protocol.BlockClaim](set, 1)
	addVote := func(signer quorum.ValidatorIndex, vote Vote) (_ protocol.CertifiedCheckpoint, isCertified bool) {
		claim := t.buildClaim(vote.Checkpoint)
		if vote.Checkpoint.Height != height || !votes.AddVote(claim, signer, vote.Signature) {
			return protocol.CertifiedCheckpoint{}, false
		}
		certificate, isCertified := votes.Certify(claim, set.WeakQuorum())
		return protocol.CertifiedCheckpoint{Checkpoint: vote.Checkpoint, Certificate: certificate}, isCertified
	}
	if t.config.Signer != nil {
		if vote, err := t.signCertifiedBlock(height); err == nil {
			if certified, isCertified := addVote(t.config.Signer.Index(), vote); isCertified {
				return certified, nil
			}
		}
	}
	for peer, vote := range replies {
		if certified, isCertified := addVote(peer, vote); isCertified {
			return certified, nil
		}
	}
	return protocol.CertifiedCheckpoint{}, errkind.Unavailablef("no peer has a certificate near block %d, and fewer than %d validators signed it again", height, set.WeakQuorum())
}

func (t *Tracker) serveVote(from quorum.ValidatorIndex, height protocol.Height) (any, error) {
	if !t.signatureLimiters[from].Allow() {
		return nil, errkind.Unavailablef("peer %d requested more than %d signatures a second", from, signaturesPerSecond)
	}
	vote, err := t.signCertifiedBlock(height)
	return &vote, err
}

// signCertifiedBlock signs only an ancestor of a certified block, so the vote states nothing new.
func (t *Tracker) signCertifiedBlock(height protocol.Height) (Vote, error) {
	if certifiedHeight := t.certified.Load().Height; height == 0 || height > certifiedHeight {
		return Vote{}, errkind.Unavailablef("block %d is outside the certified heights 1..%d", height, certifiedHeight)
	}
	if height >= t.config.Network.GetFirstHeight() {
		if vote, err := t.signBlock(height); !errors.Is(err, gaps.ErrMissing) {
			return vote, err
		}
	}
	blockHash, err := t.findLinkedHash(height)
	if err != nil {
		return Vote{}, err
	}
	claim := t.buildClaim(protocol.Checkpoint{Height: height, BlockHash: blockHash})
	return Vote{Checkpoint: claim.Checkpoint, Signature: t.config.Signer.Sign(claim.Statement())}, nil
}

// findLinkedHash returns a hash that parent hashes link to the head, or to a block that the state records.
// The only evidence for a stored header below a gap may be a certificate of retired keys.
func (t *Tracker) findLinkedHash(height protocol.Height) (common.Hash, error) {
	if t.config.ListGaps().GetHighest().Last < height {
		return t.getBlockHash(height)
	}
	if t.config.FindRecordedBlock != nil {
		if recorded, err := t.config.FindRecordedBlock(height); err != nil || recorded.Height == height {
			return recorded.BlockHash, err
		}
	}
	if t.config.FetchAncestorHash == nil {
		return common.Hash{}, errkind.Unavailablef("neither the stored headers nor the state link block %d to the head", height)
	}
	ctx, cancel := context.WithTimeout(context.Background(), linkTimeout)
	defer cancel()
	return t.config.FetchAncestorHash(ctx, height)
}
