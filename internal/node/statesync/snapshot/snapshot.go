// Package snapshot serves and installs snapshots: the output index or the state after one block, in chunks
// that a manifest lists. The state comes from a later block than the index, because external blocks are
// cheaper to apply than local ones.
//
// Invariants:
//   - No chunk is used unless it matches a manifest that f+1 validators signed.
//   - No snapshot is held or hashed unless a peer asks for it.
//   - A validator that leads or is busy hashes and serves at a low rate, whoever asks. That rate is never 0.
//   - A snapshot is held while some peer renews a lease on it. A peer has one lease of each kind, so it
//     keeps at most one replaced index and one replaced state on the disk of a validator.
//   - A build or a download has no time limit while an honest validator is sure to be working on it.
package snapshot

import (
	"context"
	"iter"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Readiness is the part of readiness.Monitor that a Client needs.
type Readiness interface {
	GetHeights() readiness.Heights
	CheckCurrent() error
	CountBlocks(time.Duration) protocol.Height
}

// History fetches what belongs to the block of a snapshot, and verifies it against hash.
type History interface {
	FetchSkipTarget(ctx context.Context, height protocol.Height, hash common.Hash) (*protocol.SealedPayload, error)
	FetchBlock(ctx context.Context, hash common.Hash, payload *protocol.SealedPayload) (*execution.Block, error)
}

// Config holds the dependencies of a Server and of a Client.
type Config struct {
	Network *protocol.Network
	Signer  *quorum.Signer
	// Directory holds the downloaded chunks until their snapshot is installed. Its parent holds index and state.
	Directory string
	// UploadLimiter counts bytes.
	UploadLimiter *rate.Limiter
	// GetLoad is called concurrently, once for each chunk that a Server hashes or serves.
	GetLoad func() Load

	Payloads  *payloadlog.Log
	Observer  *observer.Observer
	Chain     *execution.Chain
	Readiness Readiness
	// ObserveOutputs receives the records of an imported index, concurrently. It must not retain them.
	ObserveOutputs func([]recordstore.Record)
	Logger         *slog.Logger
}

// countPeers also bounds the leased snapshots of one kind.
func (c Config) countPeers() int { return c.Network.ValidatorSet.Size() + p2p.MaxFollowers }

// Client finds, downloads and installs snapshots, one at a time.
type Client struct {
	config                     Config
	history                    History
	mesh                       peerfetch.Mesh
	offerService, chunkService peerfetch.Service

	installedHeight atomic.Uint64
	// leasedHeights has the height of each kind that this node last requested, or 0.
	leasedHeights [kindCount]atomic.Uint64
	// failureCount counts the searches since the last installation whose builders were late.
	failureCount atomic.Uint32
}

// Open registers a Server with mesh, which must not run yet, and returns it with a Client of its services.
func Open(config Config, mesh *p2p.Mesh, history History) (*Server, *Client) {
	server := newServer(config)
	openService := func(id p2p.ChannelID, maxReplyBytes int, serve func(quorum.ValidatorIndex, []byte) ([]byte, error)) *p2p.Service {
		return mesh.OpenService(p2p.ServiceConfig{ID: id, MaxRequestBytes: common.HashLength, MaxReplyBytes: maxReplyBytes, Serve: serve, IsOpenToFollowers: true})
	}
	return server, &Client{
		config: config, history: history, mesh: mesh,
		// Until the next expiry, a peer may also leave the snapshots that it has just opened.
		offerService: openService(p2p.ChannelSnapshotOffer, maxOfferBytes*(1+openBurst)*config.countPeers(), server.serveOffers),
		chunkService: openService(p2p.ChannelSnapshotChunk, maxChunkBytes, server.serveChunk),
	}
}

// GetInstalledHeight returns the height of the last state that c installed, or 0.
func (c *Client) GetInstalledHeight() uint64 { return c.installedHeight.Load() }

func (c *Client) getExecutedHeight() protocol.Height { return c.config.Chain.Head().Load().Height() }

func (c *Client) newChunkFetcher() *peerfetch.Fetcher { return peerfetch.New(c.mesh, c.chunkService) }

// pollValidators yields nil for a connected validator without a valid reply.
func (c *Client) pollValidators(ctx context.Context, getRequest func(quorum.ValidatorIndex) any) iter.Seq2[quorum.ValidatorIndex, []offer] {
	return peerpoll.PollPeers[[]offer](ctx, c.config.Logger, c.offerService, c.mesh.ListConnectedPeers(), getRequest)
}

// Selected is a certified manifest. That of a first part has its payload, and that of the state also its block.
type Selected struct {
	manifest
	payload *protocol.SealedPayload
	block   *execution.Block
	// search is the one that found it.
	search Search
}

// GetKind returns the content of the snapshot.
func (s *Selected) GetKind() Kind { return s.Part.getKind() }
