package snapshot

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/node/statesync/statesynctest"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// harness connects the last validator to all others by function calls. Those share the current stores.
type harness struct {
	*statesynctest.Fixture
	t          testing.TB
	validators *protocoltest.Fixture
	servers    []*Server
	client     *Client
	directory  string

	// chunkLatency is the duration of each request for a chunk.
	chunkLatency time.Duration
	// connectTime is the time before which no validator is connected.
	connectTime time.Time
	// chunkCount counts the served chunks and manifests, and importedCount the imported index records.
	chunkCount, importedCount atomic.Int64
}

var initializeCodecs sync.Once

// runWithFakeClock calls test with a harness of 4 validators whose source has reached the first snapshot. Its index is empty.
func runWithFakeClock(t *testing.T, test func(*testing.T, *harness)) { runWithIndex(t, 0, test) }

// runWithIndex is runWithFakeClock with the arguments of statesynctest.NewFixture.
func runWithIndex(t *testing.T, recordsPerSection int, test func(*testing.T, *harness), edits ...func(*protocol.Genesis)) {
	t.Parallel()
	// The shared zstd encoder makes a channel at its first use, which must not belong to one synctest bubble.
	initializeCodecs.Do(func() { executiontest.NewHarness(t) })
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, recordsPerSection, edits...)
		h.ExtendSource(Interval)
		test(t, h)
	})
}

func newHarness(t testing.TB, recordsPerSection int, edits ...func(*protocol.Genesis)) *harness {
	h := &harness{Fixture: statesynctest.NewFixture(t, recordsPerSection, edits...), t: t, directory: t.TempDir()}
	h.setValidators(h.Source.Fixture)
	return h
}

func (h *harness) setValidators(validators *protocoltest.Fixture) {
	h.validators, h.servers = validators, nil
	for index := range len(validators.Signers) - 1 {
		h.servers = append(h.servers, h.newServer(index, h.Current))
	}
	h.client = h.newClient()
}

func (h *harness) buildConfig(index int, stores statesynctest.Stores) Config {
	return Config{
		Network: h.validators.Network, Signer: h.validators.Signers[index], Directory: h.directory, UploadLimiter: rate.NewLimiter(rate.Inf, targetChunkBytes),
		Payloads: stores.Payloads, Observer: stores.Observer, Chain: stores.Chain, Readiness: stores.Tracker, Logger: h.Logger,
		GetLoad:        func() Load { return Load{} },
		ObserveOutputs: func(records []recordstore.Record) { h.importedCount.Add(int64(len(records))) },
	}
}

func (h *harness) newServer(index int, stores statesynctest.Stores) *Server {
	s := newServer(h.buildConfig(index, stores))
	s.getDiskUsage = func(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{AvailBytes: durablefs.ReservedBytes}, nil }
	h.t.Cleanup(func() { require.NoError(h.t, s.dropSnapshots(matchAnySnapshot)) })
	return s
}

// serviceFunc implements peerfetch.Service.
type serviceFunc func(context.Context, quorum.ValidatorIndex, []byte) ([]byte, error)

func (f serviceFunc) Request(ctx context.Context, to quorum.ValidatorIndex, request []byte) ([]byte, error) {
	return f(ctx, to, request)
}

// newClient returns the client of a new process on the disk of the last validator.
func (h *harness) newClient() *Client {
	self := h.getClientIndex()
	return &Client{
		config: h.buildConfig(int(self), h.Empty), history: h, mesh: h,
		offerService: serviceFunc(func(_ context.Context, to quorum.ValidatorIndex, request []byte) ([]byte, error) {
			return h.servers[to].serveOffers(self, request)
		}),
		chunkService: serviceFunc(func(ctx context.Context, to quorum.ValidatorIndex, request []byte) ([]byte, error) {
			if !concurrency.Sleep(ctx, h.chunkLatency) {
				return nil, errkind.ErrUnavailable
			}
			chunk, err := h.servers[to].serveChunk(self, request)
			if err == nil {
				h.chunkCount.Add(1)
			}
			return chunk, err
		}),
	}
}

func (h *harness) getClientIndex() quorum.ValidatorIndex {
	return quorum.ValidatorIndex(len(h.servers))
}

func (h *harness) ListConnectedPeers() (peers []quorum.ValidatorIndex) {
	for index := range h.getClientIndex() {
		if !time.Now().Before(h.connectTime) {
			peers = append(peers, index)
		}
	}
	return peers
}

func (*harness) IsReceivingResponse(quorum.ValidatorIndex) bool { return false }

func (h *harness) FetchSkipTarget(_ context.Context, height protocol.Height, _ common.Hash) (*protocol.SealedPayload, error) {
	if err := h.Current.Payloads.ListGaps().CheckStored(height, height); err != nil {
		return nil, err
	}
	return h.Current.Payloads.GetPayload(height)
}

func (h *harness) FetchBlock(_ context.Context, _ common.Hash, payload *protocol.SealedPayload) (*execution.Block, error) {
	return h.Current.Chain.GetBlock(payload.Height)
}

// startServers runs servers after delay. Until then they hold snapshots and sign none, as during a long build.
func (h *harness) startServers(delay time.Duration, servers ...*Server) {
	var running sync.WaitGroup
	h.t.Cleanup(running.Wait)
	for _, s := range servers {
		running.Go(func() {
			concurrency.Sleep(h.t.Context(), delay)
			assert.ErrorIs(h.t, s.Run(h.t.Context()), context.Canceled)
		})
	}
}

func (h *harness) selectSnapshot(kind Kind) *Selected {
	selected, err := h.client.NewSearch(kind, 0).complete(h.t.Context())
	require.NoError(h.t, err)
	return selected
}

func (h *harness) installSnapshot(ctx context.Context, selected *Selected) error {
	return h.client.Install(ctx, selected, func(pinapi.SyncStage, uint64, uint64) {})
}

// listBuilders returns the servers that were asked to hash a snapshot of kind.
func (h *harness) listBuilders(kind Kind) (indexes []int) {
	for index, s := range h.servers {
		s.mutex.Lock()
		if slices.ContainsFunc(s.snapshots, func(held *heldSnapshot) bool { return held.isBuildRequested && held.first.Part.getKind() == kind }) {
			indexes = append(indexes, index)
		}
		s.mutex.Unlock()
	}
	return indexes
}

func requestOffers(t *testing.T, s *Server, from quorum.ValidatorIndex, request offerRequest) []offer {
	reply, err := s.serveOffers(from, protocol.MustEncodeRLP(request))
	require.NoError(t, err)
	offers, err := peerpoll.DecodeMessage[[]offer](reply)
	require.NoError(t, err)
	return offers
}

func requestBuild(t *testing.T, s *Server, from quorum.ValidatorIndex, kind Kind, height protocol.Height) {
	requestOffers(t, s, from, offerRequest{kind.getFirstPart(), height, true})
}

func listHeldHeights(t *testing.T, s *Server, kind Kind) (heights []protocol.Height) {
	for _, held := range requestOffers(t, s, 0, offerRequest{Part: kind.getFirstPart()}) {
		heights = append(heights, held.ID.Height)
	}
	return heights
}
