// Package bodyexchange lets validators fetch external block bodies from each other.
//
// It is the only source of a body that a validator's own external peers do not have: one from the
// other side of a split, or from a pinned branch that the external network has forgotten.
package bodyexchange

import (
	"context"
	"math/rand/v2"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/external/observer"
	"github.com/pinchain/pinchain/internal/p2p"
	"github.com/pinchain/pinchain/internal/quorum"
)

// Exchange is both ends of p2p.ChannelExternalBlock. A request is a block hash in wire order, and
// the reply is the serialized block.
type Exchange struct {
	mesh    *p2p.Mesh
	service *p2p.Service
}

// New serves getRawBlock on mesh, which must not run yet.
func New(mesh *p2p.Mesh, getRawBlock func(chainhash.Hash) ([]byte, error)) *Exchange {
	return &Exchange{mesh: mesh, service: mesh.OpenService(p2p.ServiceConfig{
		ID: p2p.ChannelExternalBlock, MaxRequestBytes: chainhash.HashSize, MaxReplyBytes: observer.MaxRawBlockBytes,
		Serve: func(_ quorum.ValidatorIndex, request []byte) ([]byte, error) {
			hash, err := chainhash.NewHash(request)
			if err != nil {
				return nil, errkind.Invalidf("%w", err)
			}
			return getRawBlock(*hash)
		},
	})}
}

// FetchBlock returns one random validator's unverified reply. More than a third of the validators
// hold the body of a certified block, so a caller that retries needs fewer than 3 calls on average.
func (e *Exchange) FetchBlock(ctx context.Context, hash chainhash.Hash) ([]byte, error) {
	peers := e.mesh.ListConnectedPeers()
	if len(peers) == 0 {
		return nil, errkind.Unavailablef("no validator is connected")
	}
	return e.service.Request(ctx, peers[rand.IntN(len(peers))], hash[:])
}
