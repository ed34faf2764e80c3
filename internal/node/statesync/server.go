package statesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// A validator can cause buildBurst snapshots of each kind at once, and then one for each buildInterval.
	buildBurst    = 2
	buildInterval = 10 * time.Minute
	// downloadQuota is how many times a validator can download one snapshot.
	downloadQuota = 2

	// A snapshot keeps replaced data on disk and in memory. It is dropped after snapshotIdleTimeout
	// without a download, and in any case after maxSnapshotLifetime.
	snapshotIdleTimeout = 5 * time.Minute
	maxSnapshotLifetime = 15 * time.Minute
	// maxHeldSnapshots exceeds the snapshots of both kinds in one lifetime at a block interval of 100 ms.
	maxHeldSnapshots = 192
	// No snapshot is held while the disk has less than minFreeBytes. That exceeds what a disk of 2 GB/s
	// takes in one expiryInterval, plus the index merges in progress.
	minFreeBytes   = 1 << 30
	expiryInterval = 250 * time.Millisecond

	// historyRateDivisor gives the part of the upload limit that backfill can take, and the part of that for one validator.
	historyRateDivisor = 4
)

// heldSnapshot is a reference to the node's own data, and no copy of it.
type heldSnapshot struct {
	// sourceMutex guards source, which is nil once the snapshot is dropped. server.mutex guards the rest.
	sourceMutex sync.RWMutex
	source      *chunkSource

	// first is the manifest of the first part, without its sections. It is constant.
	first                 manifest
	openTime, lastUseTime time.Time
	// The next three cover the parts that are built.
	offers           map[part]offer
	encodedManifests map[common.Hash][]byte
	positions        map[common.Hash]chunkPosition
	isBuilt          bool
	servedCounts     map[quorum.ValidatorIndex]int
}

// server answers the requests of validators that catch up. It builds one snapshot of each kind at a time, each on one core.
type server struct {
	config                        Config
	uploadLimiter, historyLimiter *rate.Limiter
	// These two are indexed by peer.
	buildLimiters       [][dataKindCount]*rate.Limiter
	peerHistoryLimiters []*rate.Limiter
	buildQueues         [dataKindCount]chan *heldSnapshot
	getDiskUsage        func(directory string) (vfs.DiskUsage, error)
	// historyMutex makes one reply of history at a time wait for the shared limiters, and be read.
	historyMutex sync.Mutex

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
		buildQueues:    [...]chan *heldSnapshot{make(chan *heldSnapshot, maxHeldSnapshots), make(chan *heldSnapshot, maxHeldSnapshots)},
		getDiskUsage:   vfs.Default.GetDiskUsage,
	}
	for range config.Network.ValidatorSet.Size() + p2p.MaxFollowers {
		s.buildLimiters = append(s.buildLimiters, [...]*rate.Limiter{newBuildLimiter(), newBuildLimiter()})
		s.peerHistoryLimiters = append(s.peerHistoryLimiters, rate.NewLimiter(s.historyLimiter.Limit()/historyRateDivisor, 2*targetChunkBytes))
	}
	return s
}

func newBuildLimiter() *rate.Limiter { return rate.NewLimiter(rate.Every(buildInterval), buildBurst) }

func (s *server) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, queue := range s.buildQueues {
		group.Go(func() error { return runBuilds(ctx, queue, s.buildManifests) })
	}
	group.Go(func() (err error) {
		for err == nil && concurrency.Sleep(ctx, expiryInterval) {
			err = s.expireSnapshots()
		}
		s.mutex.Lock()
		s.isStopped = true
		s.mutex.Unlock()
		return cmp.Or(errors.Join(err, s.dropSnapshots(matchAnySnapshot)), ctx.Err())
	})
	return group.Wait()
}

// runBuilds calls build for the queued snapshots, the highest first. Faulty validators can request more than
// one core builds, and in the order of arrival each snapshot would then be too old when it is built.
func runBuilds(ctx context.Context, queue <-chan *heldSnapshot, build func(context.Context, *heldSnapshot) error) error {
	var waiting []*heldSnapshot
	return concurrency.ConsumeQueue(ctx, queue, func(ctx context.Context, first *heldSnapshot) error {
		for waiting = append(waiting, first); len(waiting) > 0; waiting = slices.DeleteFunc(waiting[1:], (*heldSnapshot).hasExceededLifetime) {
			for len(queue) > 0 {
				waiting = append(waiting, <-queue)
			}
			slices.SortFunc(waiting, func(a, b *heldSnapshot) int { return cmp.Compare(b.first.Height, a.first.Height) })
			if err := build(ctx, waiting[0]); err != nil {
				return err
			}
		}
		return nil
	})
}

func matchAnySnapshot(*heldSnapshot) bool { return true }

// expireSnapshots drops the snapshots that have timed out, or all if the disk is almost full.
func (s *server) expireSnapshots() error {
	s.mutex.Lock()
	heldCount := len(s.snapshots)
	s.mutex.Unlock()
	if heldCount == 0 {
		return nil
	}
	if err := s.checkFreeSpace(); err != nil {
		s.config.Logger.Warn("dropping all snapshots", "count", heldCount, "reason", err)
		return s.dropSnapshots(matchAnySnapshot)
	}
	return s.dropSnapshots((*heldSnapshot).isExpired)
}

func (s *server) checkFreeSpace() error {
	directory := filepath.Dir(s.config.Directory)
	usage, err := s.getDiskUsage(directory)
	if err == nil && usage.AvailBytes < minFreeBytes {
		return errkind.Unavailablef("the disk of %s has %d free bytes, expected at least %d", directory, usage.AvailBytes, minFreeBytes)
	}
	return err
}

// readChunk is chunkSource.readChunk, or errkind.ErrUnavailable after releaseSource.
func (h *heldSnapshot) readChunk(position chunkPosition, buffer []byte) (chunk, nextKey []byte, err error) {
	h.sourceMutex.RLock()
	defer h.sourceMutex.RUnlock()
	if h.source == nil {
		return nil, nil, errkind.Unavailablef("the snapshot was dropped")
	}
	return h.source.readChunk(position, buffer)
}

func (h *heldSnapshot) releaseSource() error {
	h.sourceMutex.Lock()
	defer h.sourceMutex.Unlock()
	source := h.source
	h.source = nil
	return source.releaseExports()
}

func (h *heldSnapshot) hasQuota(peer quorum.ValidatorIndex) bool {
	return h.servedCounts[peer] < downloadQuota*(len(h.positions)+indexPartCount)
}

func (h *heldSnapshot) isExpired() bool {
	return h.hasExceededLifetime() || (h.isBuilt && time.Since(h.lastUseTime) > snapshotIdleTimeout)
}

func (h *heldSnapshot) hasExceededLifetime() bool {
	return time.Since(h.openTime) > maxSnapshotLifetime
}

func (s *server) dropSnapshots(shouldDrop func(*heldSnapshot) bool) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.snapshots = slices.DeleteFunc(s.snapshots, func(held *heldSnapshot) bool {
		if !shouldDrop(held) {
			return false
		}
		err = errors.Join(err, held.releaseSource())
		return true
	})
	return err
}

func (s *server) serveOffers(from quorum.ValidatorIndex, encoding []byte) ([]byte, error) {
	request, err := decodeMessage[offerRequest](encoding)
	if err != nil {
		return nil, err
	}
	if request.Part > statePart {
		return nil, errkind.Invalidf("part is %d, expected at most %d", request.Part, statePart)
	}
	kind, height := request.Part.getKind(), request.BuildHeight
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if height > 0 && !slices.ContainsFunc(s.snapshots, func(held *heldSnapshot) bool { return held.first.Height == height && held.first.Part.getKind() == kind }) {
		if err := s.openSnapshot(from, kind, height); err != nil {
			s.config.Logger.Debug("refused to build a snapshot", "peer", from, "kind", kind, "height", height, "error", err)
		}
	}
	var offers []offer
	for _, held := range s.snapshots {
		if held.first.Part.getKind() == kind && held.hasQuota(from) {
			offers = append(offers, cmp.Or(held.offers[request.Part], offer{ID: snapshotID{Height: held.first.Height, Part: request.Part}}))
		}
	}
	return protocol.MustEncodeRLP(offers), nil
}

// openSnapshot retains the data at height, and queues the build of its manifests. The caller holds the mutex.
func (s *server) openSnapshot(from quorum.ValidatorIndex, kind dataKind, height protocol.Height) error {
	if height%snapshotInterval != 0 {
		return errkind.Invalidf("height %d is not a multiple of %d", height, snapshotInterval)
	}
	if s.isStopped || max(len(s.snapshots), len(s.buildQueues[kind])) == maxHeldSnapshots || s.buildLimiters[from][kind].Tokens() < 1 {
		return errkind.Unavailablef("the limit on snapshots is reached")
	}
	if err := s.checkFreeSpace(); err != nil {
		return err
	}
	header, err := s.config.Chain.GetHeader(height)
	if err != nil {
		return err
	}
	held := &heldSnapshot{
		source: new(chunkSource), first: manifest{Height: height, BlockHash: header.Hash(), PayloadHash: header.MixDigest}, openTime: time.Now(),
		offers: make(map[part]offer), encodedManifests: make(map[common.Hash][]byte), positions: make(map[common.Hash]chunkPosition),
		servedCounts: make(map[quorum.ValidatorIndex]int),
	}
	if kind == indexData {
		held.source.index, err = s.config.Observer.ExportIndex(header.Payload.Pin.Hash)
	} else {
		held.first.Part = statePart
		held.source.state, err = s.config.Chain.ExportState(context.Background(), height)
	}
	if err != nil {
		return err
	}
	s.buildLimiters[from][kind].Allow()
	s.snapshots = append(s.snapshots, held)
	s.buildQueues[kind] <- held
	s.config.Logger.Info("building a snapshot manifest", "kind", kind, "height", height, "requested_by", from)
	return nil
}

// buildManifests offers each part of held as soon as it is hashed.
func (s *server) buildManifests(ctx context.Context, held *heldSnapshot) error {
	kind, startTime := held.first.Part.getKind(), time.Now()
	for next := held.first; next.Part <= statePart && next.Part.getKind() == kind; next.Part++ {
		// The installation of a snapshot on this node closes the exported state.
		if err := s.buildManifest(ctx, held, next); errors.Is(err, errkind.ErrUnavailable) || errors.Is(err, execution.ErrStatePruned) {
			return s.dropSnapshots(func(other *heldSnapshot) bool { return other == held })
		} else if err != nil {
			return fmt.Errorf("build the %s manifest of block %d: %w", kind, next.Height, err)
		}
	}
	s.config.Logger.Info("built a snapshot manifest", "kind", kind, "height", held.first.Height, "duration", time.Since(startTime).Round(time.Millisecond))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held.isBuilt, held.lastUseTime = true, time.Now()
	return nil
}

// buildManifest adds the sections to built, and offers it.
func (s *server) buildManifest(ctx context.Context, held *heldSnapshot, built manifest) error {
	start, end := built.Part.getSectionRange()
	built.Sections = make([][]chunkRef, end-start)
	positions, buffer := make(map[common.Hash]chunkPosition), make([]byte, 0, 2*targetChunkBytes)
	for position := (chunkPosition{section: start}); position.section < end; {
		chunk, nextKey, err := held.readChunk(position, buffer)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if len(chunk) > 0 {
			hash, section := hashChunk(chunk), &built.Sections[position.section-start]
			positions[hash], *section = position, append(*section, chunkRef{hash, uint64(len(chunk))})
		}
		if position.startKey = nextKey; nextKey == nil {
			position.section++
		}
	}
	encoding := protocol.MustEncodeRLP(&built)
	id := snapshotID{built.Height, built.Part, hashChunk(encoding)}
	signature := s.config.Signer.Sign(id.Statement())

	s.mutex.Lock()
	defer s.mutex.Unlock()
	held.offers[id.Part], held.encodedManifests[id.ManifestHash] = offer{id, signature}, encoding
	maps.Copy(held.positions, positions)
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

// reserveChunk charges the chunk or manifest with hash to the quota of validator from.
func (s *server) reserveChunk(from quorum.ValidatorIndex, hash common.Hash) (readChunk func() ([]byte, error), err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, held := range slices.Backward(s.snapshots) {
		position, isChunk := held.positions[hash]
		encodedManifest, isManifest := held.encodedManifests[hash]
		if !isChunk && !isManifest || !held.hasQuota(from) {
			continue
		}
		held.servedCounts[from]++
		held.lastUseTime = time.Now()
		if isManifest {
			return func() ([]byte, error) { return encodedManifest, nil }, nil
		}
		return func() ([]byte, error) {
			chunk, _, err := held.readChunk(position, make([]byte, 0, targetChunkBytes+outputRecordBytes))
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
