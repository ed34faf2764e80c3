// Package bodyexchange lets validators fetch external block bodies from each other.
//
// It is the only source of a body that a validator's own external peers do not have: one from the
// other side of a split, or from a pinned branch that the external network has forgotten.
package bodyexchange

import (
	"context"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// The upload of bodies to all peers together. A burst holds the full blocks of a deep reorg.
const (
	uploadBytesPerSecond = 32 << 20
	uploadBurstBytes     = 16 << 20
)

// Exchange is both ends of p2p.ChannelExternalBlock. A request is a block hash in wire order, and
// the reply is the serialized block.
type Exchange struct {
	fetcher *peerfetch.Fetcher
}

// New serves getRawBlock on mesh, which must not run yet.
func New(mesh *p2p.Mesh, getRawBlock func(chainhash.Hash) ([]byte, error)) *Exchange {
	limiter := rate.NewLimiter(uploadBytesPerSecond, uploadBurstBytes)
	return &Exchange{fetcher: peerfetch.NewWithFallback(mesh, p2p.Followers{Mesh: mesh}, mesh.OpenService(p2p.ServiceConfig{
		ID: p2p.ChannelExternalBlock, MaxRequestBytes: chainhash.HashSize, MaxReplyBytes: observer.MaxRawBlockBytes, IsOpenToFollowers: true, IsServedByFollowers: true,
		Serve: func(_ quorum.ValidatorIndex, request []byte) ([]byte, error) {
			hash, err := chainhash.NewHash(request)
			if err != nil {
				return nil, errkind.Invalidf("%w", err)
			}
			raw, err := getRawBlock(*hash)
			time.Sleep(limiter.ReserveN(time.Now(), len(raw)).Delay())
			return raw, err
		},
	}))}
}

// FetchBlock returns the body of hash. The error wraps errkind.ErrUnavailable if the validators that
// it asked did not deliver it; a retry asks others.
func (e *Exchange) FetchBlock(ctx context.Context, hash chainhash.Hash) ([]byte, error) {
	return e.fetcher.FetchReply(ctx, hash[:], func(reply []byte) error { return observer.VerifyRawBlock(hash, reply) })
}
