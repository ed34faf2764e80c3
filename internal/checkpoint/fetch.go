package checkpoint

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

const (
	// maxCertificateDistance is the longest header chain from a block to its certificate for
	// which FindCertificate does not ask peers for a nearer one.
	maxCertificateDistance = 16
	fetchTimeout           = 3 * time.Second
)

// FindCertificate returns the lowest known certified checkpoint at or above height. A node has no
// certificates for the blocks that it caught up on, so it fetches those from peers on demand.
func (t *Tracker) FindCertificate(height protocol.Height) (protocol.CertifiedCheckpoint, error) {
	nearest, err := t.store.FindAtOrAbove(height)
	if err != nil || nearest.Height-height <= maxCertificateDistance {
		return nearest, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	var fetched protocol.CertifiedCheckpoint
	maxHeight := min(height+maxCertificateDistance, t.certified.Load().Height)
	verify := func(reply []byte) error { return t.decodeCertificate(reply, height, maxHeight, &fetched) }
	if _, err := t.certificateFetcher.FetchReply(ctx, protocol.MustEncodeRLP(height), verify); err != nil {
		t.config.Logger.Debug("certificate fetch failed", "height", height, "error", err)
		return nearest, nil
	}
	if err := checkOwnResult(fetched.Checkpoint, t.getBlockHash); err != nil {
		return nearest, err
	}
	return fetched, t.store.Put(fetched)
}

// decodeCertificate accepts only a valid certificate from minHeight to maxHeight.
func (t *Tracker) decodeCertificate(reply []byte, minHeight, maxHeight protocol.Height, fetched *protocol.CertifiedCheckpoint) error {
	if err := rlp.DecodeBytes(reply, fetched); err != nil {
		return errkind.Invalidf("decode certificate: %w", err)
	}
	if fetched.Height < minHeight || fetched.Height > maxHeight {
		return errkind.Unavailablef("certificate has height %d, expected %d..%d", fetched.Height, minHeight, maxHeight)
	}
	set := t.config.Network.ValidatorSet
	return set.VerifyCertificate(fetched.Statement(), fetched.Certificate, set.WeakQuorum())
}

func (t *Tracker) serveCertificate(_ quorum.ValidatorIndex, request []byte) ([]byte, error) {
	var height protocol.Height
	if err := rlp.DecodeBytes(request, &height); err != nil {
		return nil, errkind.Invalidf("decode height: %w", err)
	}
	certified, err := t.store.FindAtOrAbove(height)
	if err != nil {
		return nil, err
	}
	return protocol.MustEncodeRLP(&certified), nil
}
