package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
)

// EpochSource is the part of *client.Client that supplies the ends of epochs. It is not trusted.
type EpochSource interface {
	GetEpochProofs(ctx context.Context, firstEpoch, count uint64) ([]hexutil.Bytes, error)
}

// getEpoch returns the epoch that follows the resolved end anchors.
func (v *Verifier) getEpoch() *protocol.Network { return v.epochs[len(v.epochs)-1] }

// EncodeCheckpoint returns the argument of client.Verifier.TrustCheckpoint for the resolved end anchors.
func (v *Verifier) EncodeCheckpoint() []byte { return protocol.EncodeTrustedCheckpoint(v.epochs) }

// checkCertificates removes the pending anchors of known epochs whose certificates are invalid.
func (v *Verifier) checkCertificates(firstIndex int) {
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	needsCheck := func(a Anchor) bool { return a.Unverified != nil && a.Epoch <= v.getEpoch().Epoch() }
	pending := v.Pending[firstIndex:]
	for index, a := range pending {
		if needsCheck(a) {
			checks.Go(func() error {
				certified := protocol.CertifiedCheckpoint{Checkpoint: a.Checkpoint, Certificate: *a.Unverified}
				if (anchorscript.Anchor{Epoch: a.Epoch, CertifiedCheckpoint: certified}).IsCertifiedBy(v.epochs[a.Epoch]) {
					pending[index].Unverified = nil
				}
				return nil
			})
		}
	}
	_ = checks.Wait()
	v.Pending = v.Pending[:firstIndex+len(slices.DeleteFunc(pending, needsCheck))]
}

// FollowEndAnchors verifies the pending anchors of later epochs without any header, for FindFirstAnchor. It takes the
// earliest end anchor of each epoch, and its proof from the first of sources that has a valid one. ResolveAnchors must not follow.
func (v *Verifier) FollowEndAnchors(ctx context.Context, sources ...EpochSource) error {
	for {
		index := slices.IndexFunc(v.Pending, func(a Anchor) bool { return a.isEnd() && a.Epoch == v.getEpoch().Epoch() })
		if index < 0 {
			return nil
		}
		if err := v.endEpochWithAnySource(ctx, sources, v.Pending[index]); err != nil {
			return err
		}
	}
}

func (v *Verifier) endEpochWithAnySource(ctx context.Context, sources []EpochSource, end Anchor) (failures error) {
	for _, source := range sources {
		err := v.endEpoch(ctx, source, end)
		if err == nil || errors.Is(err, ErrContradiction) {
			return err
		}
		failures = errors.Join(failures, err)
	}
	return cmp.Or(failures, errors.New("there is no source of epoch proofs"))
}

// endEpoch starts the epoch that follows end, with the proof from source.
func (v *Verifier) endEpoch(ctx context.Context, source EpochSource, end Anchor) error {
	proofs, err := source.GetEpochProofs(ctx, uint64(end.Epoch), 1)
	if err != nil {
		return err
	}
	if len(proofs) == 0 {
		return errkind.Unavailablef("the node does not supply the change that ends epoch %d: it is behind, or hides the change; see %s", end.Epoch, end)
	}
	anchored := AnchoredEnd{end, proofs[0]}
	if err := v.appendEpoch(anchored); err != nil {
		return err
	}
	v.EpochEnds = append(v.EpochEnds, anchored)
	v.checkCertificates(0)
	return nil
}

func (v *Verifier) appendEpoch(end AnchoredEnd) error {
	proof := new(protocol.EpochEnd)
	if err := rlp.DecodeBytes(end.Proof, proof); err != nil {
		return errkind.Invalidf("decode the end of epoch %d: %w", end.Epoch, err)
	}
	next, err := v.getEpoch().VerifyEnd(proof)
	if err != nil {
		return err
	}
	if proven := next.ParentCheckpoint.Checkpoint; proven != end.Checkpoint {
		return fmt.Errorf("%w: it ends epoch %d with block %d (%s); see %s", ErrContradiction, end.Epoch, proven.Height, proven.BlockHash, end.Anchor)
	}
	v.epochs = append(v.epochs, next)
	return nil
}

// checkSuccession refuses a head that the keys of the epoch that ends at end have continued. The first deep anchor
// of the next epoch makes this check unnecessary.
func (v *Verifier) checkSuccession(ctx context.Context, source HeaderSource, head protocol.Checkpoint, end Anchor) error {
	for _, conflict := range v.Conflicts {
		if conflict.Height <= end.Height || conflict.Height > head.Height {
			continue
		}
		hash, err := v.findAncestorHash(ctx, source, head, conflict.Height)
		if err != nil {
			return err
		}
		if hash == conflict.BlockHash {
			return fmt.Errorf("%w: retired keys certify its block %d", ErrContradiction, conflict.Height)
		}
	}
	return nil
}
