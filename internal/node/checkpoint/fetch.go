package checkpoint

import (
	"context"
	"errors"
	"time"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// maxCertificateDistance is the longest header chain from a block to its certificate for
	// which FindCertificate does not ask peers for a nearer one.
	maxCertificateDistance = 16
	// maxProofDistance is the longest one that the backfill leaves. A receipt proof can hold twice that.
	maxProofDistance = 2*SpanBlocks - 1
	fetchTimeout     = 3 * time.Second
)

// FindCertificate returns the lowest known certified checkpoint at or above height. A node stores
// few certificates for the blocks that it caught up on, so it fetches nearer ones on demand.
func (t *Tracker) FindCertificate(height protocol.Height) (protocol.CertifiedCheckpoint, error) {
	nearest, err := t.store.FindAtOrAbove(height)
	for err == nil && t.isRetiredForgery(nearest.Checkpoint) { // It was stored before its block.
		nearest, err = t.store.FindAtOrAbove(nearest.Height + 1)
	}
	if err != nil || nearest.Height-height <= maxCertificateDistance {
		return nearest, err
	}
	ctx := context.Background()
	found, err := t.fetchCertificate(ctx, t.certificateFetcher, gaps.Range{First: height, Last: height + maxCertificateDistance})
	if err != nil && nearest.Height-height > maxProofDistance {
		found, err = t.ObtainCertificate(ctx, gaps.Range{First: height, Last: getSpan(height).Last + SpanBlocks})
	}
	if err != nil {
		t.config.Logger.Debug("certificate fetch failed", "height", height, "error", err)
		return nearest, nil
	}
	return found, t.storeOldCertificate(found)
}

// ObtainCertificate returns a verified certificate for one of heights: one that a peer stores, or else a
// new one for the last height. It does not store it. Every error wraps errkind.ErrUnavailable.
func (t *Tracker) ObtainCertificate(ctx context.Context, heights gaps.Range) (protocol.CertifiedCheckpoint, error) {
	if fetched, err := t.fetchCertificate(ctx, t.certificateFetcher, heights); err == nil {
		return fetched, nil
	}
	return t.recertifyBlock(ctx, heights.Last)
}

// FetchHighestCertificate returns the highest certificate for one of heights that a peer stores, after a binary search.
// It does not store it. Every error wraps errkind.ErrUnavailable.
func (t *Tracker) FetchHighestCertificate(ctx context.Context, heights gaps.Range) (protocol.CertifiedCheckpoint, error) {
	highest, err := t.fetchCertificate(ctx, t.certificateFetcher, heights)
	for err == nil && highest.Height < heights.Last {
		heights.First = highest.Height + (heights.Last-highest.Height+1)/2
		if higher, err := t.fetchCertificate(ctx, t.certificateFetcher, heights); err == nil {
			highest = higher
		} else {
			heights.Last = heights.First - 1
		}
	}
	return highest, err
}

// storeOldCertificate compares certified with this node's block, unless that is not backfilled or executed yet.
func (t *Tracker) storeOldCertificate(certified protocol.CertifiedCheckpoint) error {
	if err := checkOwnResult(certified.Checkpoint, t.getBlockHash); err != nil && !errors.Is(err, errkind.ErrUnavailable) {
		return err
	}
	return t.store.Put(certified)
}

func (t *Tracker) fetchCertificate(ctx context.Context, fetcher *peerfetch.Fetcher, heights gaps.Range) (fetched protocol.CertifiedCheckpoint, err error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	_, err = fetcher.FetchReply(ctx, protocol.MustEncodeRLP(heights.First), func(reply []byte) (err error) {
		if fetched, err = decodeCertificate(t.config.Network.Epochs, reply, heights); err != nil {
			return err
		}
		if t.isRetiredForgery(fetched.Checkpoint) {
			return errkind.Invalidf("the certificate of an earlier epoch does not match block %d", fetched.Height)
		}
		return nil
	})
	return fetched, err
}

// isRetiredForgery reports whether checkpoint is of an earlier epoch, and differs from this node's block.
// Retired keys may sign anything, so their certificate cannot prove this node's result wrong.
func (t *Tracker) isRetiredForgery(checkpoint protocol.Checkpoint) bool {
	return checkpoint.Height < t.config.Network.GetFirstHeight() && errors.Is(checkOwnResult(checkpoint, t.getBlockHash), errkind.ErrCorrupt)
}

// decodeCertificate accepts only a valid certificate for one of heights.
func decodeCertificate(epochs *protocol.Epochs, reply []byte, heights gaps.Range) (protocol.CertifiedCheckpoint, error) {
	decoded, err := peerpoll.DecodeMessage[protocol.CertifiedCheckpoint](reply)
	if err != nil {
		return decoded, err
	}
	if decoded.Height < heights.First || decoded.Height > heights.Last {
		return decoded, errkind.Unavailablef("certificate has height %d, expected %d..%d", decoded.Height, heights.First, heights.Last)
	}
	set := epochs.GetByHeight(decoded.Height).ValidatorSet
	return decoded, set.VerifyCertificate(decoded.Statement(), decoded.Certificate, set.WeakQuorum())
}

func (t *Tracker) serveCertificate(_ quorum.ValidatorIndex, height protocol.Height) (any, error) {
	certified, err := t.store.FindAtOrAbove(height)
	return &certified, err
}
