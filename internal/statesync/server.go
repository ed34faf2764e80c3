package statesync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/execution"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

const (
	// A validator can cause buildBurst manifests at once, and then one for each buildInterval.
	buildBurst    = 2
	buildInterval = 10 * time.Minute
	// downloadQuota is how many times a validator can download one snapshot.
	downloadQuota = 2

	// A snapshot keeps replaced data on disk and in memory. It is dropped after snapshotIdleTimeout
	// without a download, and in any case after maxSnapshotLifetime.
	snapshotIdleTimeout = 5 * time.Minute
	maxSnapshotLifetime = 15 * time.Minute
	// maxHeldSnapshots exceeds the snapshot heights in one lifetime at the default block interval.
	maxHeldSnapshots = 64

	// historyRateDivisor gives the part of the upload limit that backfill can take, and the part of that for one validator.
	historyRateDivisor = 4
)

// heldSnapshot is a reference to the node's own data, and no copy of it. server.mutex guards its fields.
type heldSnapshot struct {
	source                chunkSource
	manifest              manifest
	offer                 offer
	openTime, lastUseTime time.Time
	// encodedManifest and positions are nil until the manifest is built.
	encodedManifest []byte
	positions       map[common.Hash]chunkPosition
	servedCounts    map[quorum.ValidatorIndex]int
	// readers counts the requests that use source.
	readers sync.WaitGroup
}

// server answers the requests of validators that catch up. It builds one manifest at a time, on one core.
type server struct {
	config                        Config
	uploadLimiter, historyLimiter *rate.Limiter
	// These two are indexed by validator.
	buildLimiters, peerHistoryLimiters []*rate.Limiter
	buildQueue                         chan *heldSnapshot

	mutex     sync.Mutex
	snapshots []*heldSnapshot
	isStopped bool
}

func newServer(config Config) *server {
	bytesPerSecond := rate.Limit(config.ServeMiBPerSecond) * (1 << 20)
	s := &server{
		config:         config,
		uploadLimiter:  rate.NewLimiter(bytesPerSecond, targetChunkBytes),
		historyLimiter: rate.NewLimiter(bytesPerSecond/historyRateDivisor, targetChunkBytes),
		buildQueue:     make(chan *heldSnapshot, maxHeldSnapshots),
	}
	for range config.Network.ValidatorSet.Size() {
		s.buildLimiters = append(s.buildLimiters, rate.NewLimiter(rate.Every(buildInterval), buildBurst))
		s.peerHistoryLimiters = append(s.peerHistoryLimiters, rate.NewLimiter(s.historyLimiter.Limit()/historyRateDivisor, 2*targetChunkBytes))
	}
	return s
}

func (s *server) run(ctx context.Context) (err error) {
	defer func() {
		s.mutex.Lock()
		s.isStopped = true
		s.mutex.Unlock()
		if dropErr := s.dropSnapshots(func(*heldSnapshot) bool { return true }); dropErr != nil {
			err = errors.Join(err, dropErr)
		}
	}()
	for err == nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case held := <-s.buildQueue:
			if err = s.buildManifest(ctx, held); errors.Is(err, execution.ErrStatePruned) {
				// This node has installed a snapshot, which closed the exported state.
				err = s.dropSnapshots(func(other *heldSnapshot) bool { return other == held })
			}
		case <-time.After(pollInterval):
		}
		err = errors.Join(err, s.dropSnapshots((*heldSnapshot).isExpired))
	}
	return err
}

func (h *heldSnapshot) hasQuota(peer quorum.ValidatorIndex) bool {
	return h.servedCounts[peer] < downloadQuota*(len(h.positions)+1)
}

func (h *heldSnapshot) isExpired() bool {
	return h.positions != nil && (time.Since(h.lastUseTime) > snapshotIdleTimeout || time.Since(h.openTime) > maxSnapshotLifetime)
}

func (s *server) dropSnapshots(shouldDrop func(*heldSnapshot) bool) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.snapshots = slices.DeleteFunc(s.snapshots, func(held *heldSnapshot) bool {
		if !shouldDrop(held) {
			return false
		}
		held.readers.Wait()
		err = errors.Join(err, held.source.releaseExports())
		return true
	})
	return err
}

func (s *server) serveOffers(from quorum.ValidatorIndex, request []byte) ([]byte, error) {
	height, err := decodeMessage[protocol.Height](request)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if height > 0 && !slices.ContainsFunc(s.snapshots, func(held *heldSnapshot) bool { return held.offer.ID.Height == height }) {
		if err := s.openSnapshot(from, height); err != nil {
			s.config.Logger.Debug("refused to build a snapshot", "peer", from, "height", height, "error", err)
		}
	}
	var offers []offer
	for _, held := range s.snapshots {
		if held.hasQuota(from) {
			offers = append(offers, held.offer)
		}
	}
	return protocol.MustEncodeRLP(offers), nil
}

// openSnapshot retains the data at height, and queues the build of its manifest. The caller holds the mutex.
func (s *server) openSnapshot(from quorum.ValidatorIndex, height protocol.Height) error {
	if height%snapshotInterval != 0 {
		return errkind.Invalidf("height %d is not a multiple of %d", height, snapshotInterval)
	}
	if s.isStopped || len(s.snapshots) == maxHeldSnapshots || s.buildLimiters[from].Tokens() < 1 {
		return errkind.Unavailablef("the limit on snapshots is reached")
	}
	header, err := s.config.Chain.GetHeader(height)
	if err != nil {
		return err
	}
	var source chunkSource
	if source.index, err = s.config.Observer.ExportIndex(header.Payload.Pin.Hash); err != nil {
		return err
	}
	if source.state, err = s.config.Chain.ExportState(context.Background(), height); err != nil {
		source.index.Release()
		return err
	}
	s.buildLimiters[from].Allow()
	held := &heldSnapshot{
		source: source, manifest: manifest{Height: height, BlockHash: header.Hash(), PayloadHash: header.MixDigest},
		offer: offer{ID: snapshotID{Height: height}}, openTime: time.Now(), servedCounts: make(map[quorum.ValidatorIndex]int),
	}
	s.snapshots = append(s.snapshots, held)
	s.buildQueue <- held
	s.config.Logger.Info("building a snapshot manifest", "height", height, "requested_by", from)
	return nil
}

func (s *server) buildManifest(ctx context.Context, held *heldSnapshot) error {
	built, positions, startTime := held.manifest, make(map[common.Hash]chunkPosition), time.Now()
	buffer := make([]byte, 0, 2*targetChunkBytes)
	for position := (chunkPosition{}); position.section < len(built.Sections); {
		chunk, nextKey, err := held.source.readChunk(position, buffer)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return fmt.Errorf("build the manifest of block %d: %w", built.Height, err)
		}
		if len(chunk) > 0 {
			hash := hashChunk(chunk)
			positions[hash] = position
			built.Sections[position.section] = append(built.Sections[position.section], chunkRef{hash, uint64(len(chunk))})
		}
		if position.startKey = nextKey; nextKey == nil {
			position.section++
		}
	}
	encoding := protocol.MustEncodeRLP(&built)
	id := snapshotID{built.Height, hashChunk(encoding)}
	s.config.Logger.Info("built a snapshot manifest", "height", id.Height, "hash", id.ManifestHash,
		"bytes", countBytes(built.Sections[:]), "duration", time.Since(startTime).Round(time.Millisecond))

	s.mutex.Lock()
	defer s.mutex.Unlock()
	held.manifest, held.encodedManifest, held.positions, held.lastUseTime = built, encoding, positions, time.Now()
	held.offer = offer{id, s.config.Signer.Sign(id.Statement())}
	return nil
}

func (s *server) serveChunk(from quorum.ValidatorIndex, request []byte) ([]byte, error) {
	readChunk, err := s.reserveChunk(from, common.BytesToHash(request))
	if err != nil {
		return nil, err
	}
	chunk, err := readChunk()
	waitForBytes(s.uploadLimiter, len(chunk))
	return chunk, err
}

// reserveChunk charges the chunk or manifest with hash to the quota of validator from. The caller
// must call readChunk exactly once.
func (s *server) reserveChunk(from quorum.ValidatorIndex, hash common.Hash) (readChunk func() ([]byte, error), err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, held := range slices.Backward(s.snapshots) {
		position, isChunk := held.positions[hash]
		isManifest := held.positions != nil && hash == held.offer.ID.ManifestHash
		if !isChunk && !isManifest || !held.hasQuota(from) {
			continue
		}
		held.servedCounts[from]++
		held.lastUseTime = time.Now()
		if isManifest {
			return func() ([]byte, error) { return held.encodedManifest, nil }, nil
		}
		held.readers.Add(1)
		return func() ([]byte, error) {
			defer held.readers.Done()
			chunk, _, err := held.source.readChunk(position, make([]byte, 0, targetChunkBytes+outputRecordBytes))
			return chunk, err
		}, nil
	}
	return nil, errkind.Unavailablef("chunk %s is not held, or the download quota of its snapshot is used", hash)
}

// waitForBytes takes byteCount tokens, a burst at a time, so that concurrent callers alternate.
func waitForBytes(limiter *rate.Limiter, byteCount int) {
	for ; byteCount > 0; byteCount -= limiter.Burst() {
		time.Sleep(limiter.ReserveN(time.Now(), min(byteCount, limiter.Burst())).Delay())
	}
}
