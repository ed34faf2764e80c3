package checkpoint

import (
	"context"
	"math/rand/v2"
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
	maxFetchAttempts       = 3
	fetchTimeout           = time.Second
)

// FindCertificate returns the lowest known certified checkpoint at or above height. A node has no
// certificates for the blocks that it caught up on, so it fetches those from peers on demand.
func (t *Tracker) FindCertificate(height protocol.Height) (protocol.CertifiedCheckpoint, error) {
	nearest, err := t.store.FindAtOrAbove(height)
	if err != nil || nearest.Height-height <= maxCertificateDistance {
		return nearest, err
	}
	peers := t.config.Mesh.ListConnectedPeers()
	for _, position := range rand.Perm(len(peers))[:min(len(peers), maxFetchAttempts)] {
		fetched, err := t.fetchCertificate(peers[position], height)
		if err == nil {
			return fetched, t.store.Put(fetched)
		}
		t.config.Logger.Debug("certificate fetch failed", "peer", peers[position], "height", height, "error", err)
	}
	return nearest, nil
}

func (t *Tracker) fetchCertificate(peer quorum.ValidatorIndex, height protocol.Height) (fetched protocol.CertifiedCheckpoint, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	reply, err := t.certificateService.Request(ctx, peer, protocol.MustEncodeRLP(height))
	if err != nil {
		return fetched, err
	}
	if err := rlp.DecodeBytes(reply, &fetched); err != nil {
		return fetched, errkind.Invalidf("decode certificate: %w", err)
	}
	if limit := min(height+maxCertificateDistance, t.certified.Load().Height); fetched.Height < height || fetched.Height > limit {
		return fetched, errkind.Unavailablef("certificate has height %d, expected %d..%d", fetched.Height, height, limit)
	}
	set := t.config.Network.ValidatorSet
	if err := set.VerifyCertificate(fetched.Statement(), fetched.Certificate, set.WeakQuorum()); err != nil {
		return fetched, err
	}
	return fetched, checkOwnResult(fetched.Checkpoint, t.getBlockHash)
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
