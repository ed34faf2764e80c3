package snapshot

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
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// A validator can open openBurst snapshots of each kind at once, and then one for each openInterval.
	openBurst    = 2
	openInterval = 10 * time.Minute
	// downloadQuota is how many times a validator can download one snapshot.
	downloadQuota = 2

	// leaseDuration is the time for which a snapshot is held after a peer last asked for it. It covers a reboot of that peer.
	leaseDuration = 10 * time.Minute
	// expiryInterval also separates two checks of the free disk space.
	expiryInterval = 250 * time.Millisecond
)

// heldSnapshot is a reference to the node's own data. It keeps what is replaced later, which is at most one copy of that data.
type heldSnapshot struct {
	// sourceMutex guards source, which is nil once the snapshot is dropped. Server.mutex guards the rest.
	sourceMutex sync.RWMutex
	source      *chunkSource

	// first is the manifest of the first part, without its sections. It is constant.
	first manifest
	// isBuildPending is set from the first request for the manifests until their build starts.
	isBuildPending, isBuildRequested bool
	// The next three cover the parts that are built.
	offers           map[part]offer
	encodedManifests map[common.Hash][]byte
	positions        map[common.Hash]chunkPosition
	servedCounts     map[quorum.ValidatorIndex]int
}

// lease is the one snapshot of a kind that a peer keeps held. Its zero value holds none.
type lease struct {
	snapshot   *heldSnapshot
	expiryTime time.Time
}

// Server holds, hashes and serves snapshots. It builds the manifests of one snapshot of each kind at a time, each on one core.
type Server struct {
	config Config
	// openLimiters and leases are indexed by peer.
	openLimiters [][kindCount]*rate.Limiter
	buildSignals [kindCount]chan struct{}
	getDiskUsage func(directory string) (vfs.DiskUsage, error)
	pacer        *pacer
	// stopped is closed when the context of Run ends.
	stopped chan struct{}

	mutex  sync.Mutex
	leases [][kindCount]lease
	// snapshots is in the order of opening.
	snapshots []*heldSnapshot
	isStopped bool
}

func newServer(config Config) *Server {
	s := &Server{
		config: config, buildSignals: [...]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)},
		getDiskUsage: vfs.Default.GetDiskUsage, leases: make([][kindCount]lease, config.countPeers()),
		pacer: newPacer(config.GetLoad, config.Network.ValidatorSet), stopped: make(chan struct{}),
	}
	for range s.leases {
		s.openLimiters = append(s.openLimiters, [...]*rate.Limiter{newOpenLimiter(), newOpenLimiter()})
	}
	return s
}

func newOpenLimiter() *rate.Limiter { return rate.NewLimiter(rate.Every(openInterval), openBurst) }

// Run builds manifests and drops unleased snapshots until ctx ends or a local failure occurs.
func (s *Server) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for kind := range kindCount {
		group.Go(func() error { return s.runBuilds(ctx, kind) })
	}
	group.Go(func() (err error) {
		for err == nil && concurrency.Sleep(ctx, expiryInterval) {
			err = s.expireSnapshots()
		}
		close(s.stopped)
		s.mutex.Lock()
		s.isStopped = true
		s.mutex.Unlock()
		return cmp.Or(errors.Join(err, s.dropSnapshots(matchAnySnapshot)), ctx.Err())
	})
	return group.Wait()
}

// runBuilds alternates between the highest and the earliest pending snapshot. Faulty validators can request more than
// one core builds: the first choice then keeps snapshots recent, and the second bounds the wait of each.
func (s *Server) runBuilds(ctx context.Context, kind Kind) error {
	return concurrency.ConsumeQueue(ctx, s.buildSignals[kind], func(ctx context.Context, _ struct{}) error {
		for selectsHighest := true; ; selectsHighest = !selectsHighest {
			held := s.takePendingBuild(kind, selectsHighest)
			if held == nil {
				return nil
			}
			if err := s.buildManifests(ctx, held); err != nil {
				return err
			}
		}
	})
}

// takePendingBuild returns nil if no build of kind is pending.
func (s *Server) takePendingBuild(kind Kind, selectsHighest bool) (next *heldSnapshot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, held := range s.snapshots {
		if held.isBuildPending && held.first.Part.getKind() == kind && (next == nil || selectsHighest && held.first.Height > next.first.Height) {
			next = held
		}
	}
	if next != nil {
		next.isBuildPending = false
	}
	return next
}

func matchAnySnapshot(*heldSnapshot) bool { return true }

// expireSnapshots drops the snapshots that no peer leases, or all if the disk is almost full.
func (s *Server) expireSnapshots() error {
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
	return s.dropSnapshots(s.isUnleased)
}

// isUnleased requires the mutex.
func (s *Server) isUnleased(held *heldSnapshot) bool {
	return !slices.ContainsFunc(s.leases, func(leases [kindCount]lease) bool {
		current := leases[held.first.Part.getKind()]
		return current.snapshot == held && time.Now().Before(current.expiryTime)
	})
}

func (s *Server) checkFreeSpace() error {
	directory := filepath.Dir(s.config.Directory)
	usage, err := s.getDiskUsage(directory)
	if err == nil && usage.AvailBytes < durablefs.ReservedBytes {
		return errkind.Unavailablef("the disk of %s has %d free bytes, expected at least %d", directory, usage.AvailBytes, durablefs.ReservedBytes)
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

func (s *Server) dropSnapshot(held *heldSnapshot) error {
	return s.dropSnapshots(func(other *heldSnapshot) bool { return other == held })
}

func (s *Server) dropSnapshots(shouldDrop func(*heldSnapshot) bool) (err error) {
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

// serveOffers answers a request on p2p.ChannelSnapshotOffer.
func (s *Server) serveOffers(from quorum.ValidatorIndex, encoding []byte) ([]byte, error) {
	request, err := peerpoll.DecodeMessage[offerRequest](encoding)
	if err != nil {
		return nil, err
	}
	if request.Part > statePart {
		return nil, errkind.Invalidf("part is %d, expected at most %d", request.Part, statePart)
	}
	kind := request.Part.getKind()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.Height > 0 {
		if err := s.grantLease(from, request); err != nil {
			s.config.Logger.Debug("refused to hold a snapshot", "peer", from, "kind", kind, "height", request.Height, "error", err)
		}
	}
	var offers []offer
	for _, held := range s.snapshots {
		// A download that has begun needs no block, but no other can begin without it.
		if held.first.Part.getKind() == kind && held.hasQuota(from) && (held.first.Height == request.Height || s.holdsBlock(held.first.Height)) {
			offers = append(offers, cmp.Or(held.offers[request.Part], offer{ID: snapshotID{Height: held.first.Height, Part: request.Part}}))
		}
	}
	return protocol.MustEncodeRLP(offers), nil
}

func (s *Server) holdsBlock(height protocol.Height) bool {
	return s.config.Payloads.ListGaps().CheckStored(height, height) == nil && s.config.Chain.ListGaps().CheckStored(height, height) == nil
}

// grantLease replaces the lease of peer from, unless it fails. The caller holds the mutex.
func (s *Server) grantLease(from quorum.ValidatorIndex, request offerRequest) error {
	kind := request.Part.getKind()
	index := slices.IndexFunc(s.snapshots, func(held *heldSnapshot) bool {
		return held.first.Height == request.Height && held.first.Part.getKind() == kind
	})
	if index < 0 {
		index = len(s.snapshots)
		if err := s.openSnapshot(from, kind, request.Height); err != nil {
			return err
		}
	}
	held := s.snapshots[index]
	s.leases[from][kind] = lease{held, time.Now().Add(leaseDuration)}
	if request.ShouldBuild && !held.isBuildRequested {
		held.isBuildRequested, held.isBuildPending = true, true
		s.config.Logger.Info("building a snapshot manifest", "kind", kind, "height", request.Height, "requested_by", from)
		select {
		case s.buildSignals[kind] <- struct{}{}:
		default:
		}
	}
	return nil
}

// openSnapshot appends the data at height to snapshots, without reading it. The caller holds the mutex.
func (s *Server) openSnapshot(from quorum.ValidatorIndex, kind Kind, height protocol.Height) error {
	if height%Interval != 0 {
		return errkind.Invalidf("height %d is not a multiple of %d", height, Interval)
	}
	if s.isStopped || s.openLimiters[from][kind].Tokens() < 1 {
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
		source: new(chunkSource), first: manifest{Height: height, BlockHash: header.Hash(), PayloadHash: header.MixDigest},
		offers: make(map[part]offer), encodedManifests: make(map[common.Hash][]byte), positions: make(map[common.Hash]chunkPosition),
		servedCounts: make(map[quorum.ValidatorIndex]int),
	}
	if kind == KindIndex {
		held.source.index, err = s.config.Observer.ExportIndex(header.Payload.Pin.Hash)
	} else {
		held.first.Part = statePart
		held.source.state, err = s.config.Chain.ExportState(context.Background(), height)
	}
	if err != nil {
		return err
	}
	s.openLimiters[from][kind].Allow()
	s.snapshots = append(s.snapshots, held)
	return nil
}

// buildManifests offers each part of held as soon as it is hashed.
func (s *Server) buildManifests(ctx context.Context, held *heldSnapshot) error {
	kind, startTime := held.first.Part.getKind(), time.Now()
	for next := held.first; next.Part <= statePart && next.Part.getKind() == kind; next.Part++ {
		// The installation of a snapshot on this node closes the exported state.
		if err := s.buildManifest(ctx, held, next); errors.Is(err, errkind.ErrUnavailable) || errors.Is(err, execution.ErrStatePruned) {
			return s.dropSnapshot(held)
		} else if err != nil {
			return fmt.Errorf("build the %s manifest of block %d: %w", kind, next.Height, err)
		}
	}
	s.config.Logger.Info("built a snapshot manifest", "kind", kind, "height", held.first.Height, "duration", time.Since(startTime).Round(time.Millisecond))
	return nil
}

// buildManifest adds the sections to built, and offers it.
func (s *Server) buildManifest(ctx context.Context, held *heldSnapshot, built manifest) error {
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
			position.byteCount = len(chunk)
			positions[hash], *section = position, append(*section, chunkRef{hash, uint64(len(chunk))})
		}
		s.pacer.waitForBudget(s.stopped, built.Part.getKind(), len(chunk))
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

// serveChunk answers a request on p2p.ChannelSnapshotChunk.
func (s *Server) serveChunk(from quorum.ValidatorIndex, request []byte) ([]byte, error) {
	readChunk, err := s.reserveChunk(from, common.BytesToHash(request))
	if err != nil {
		return nil, err
	}
	chunk, err := readChunk()
	waitForTokens(s.stopped, s.config.UploadLimiter, len(chunk))
	return chunk, err
}

// reserveChunk charges the chunk or manifest with hash to the quota of validator from, and renews its leases.
func (s *Server) reserveChunk(from quorum.ValidatorIndex, hash common.Hash) (readChunk func() ([]byte, error), err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, held := range slices.Backward(s.snapshots) {
		position, isChunk := held.positions[hash]
		encodedManifest, isManifest := held.encodedManifests[hash]
		if !isChunk && !isManifest || !held.hasQuota(from) {
			continue
		}
		held.servedCounts[from]++
		// On a slow link, the requests for chunks can occupy all slots, for which a renewal waits in vain.
		for kind := range kindCount {
			s.leases[from][kind].expiryTime = time.Now().Add(leaseDuration)
		}
		if isManifest {
			return func() ([]byte, error) { return encodedManifest, nil }, nil
		}
		return func() ([]byte, error) {
			s.pacer.waitForBudget(s.stopped, held.first.Part.getKind(), position.byteCount)
			chunk, _, err := held.readChunk(position, make([]byte, 0, targetChunkBytes+outputRecordBytes))
			if err != nil {
				// A download waits for the validators that offer its snapshot.
				return nil, errors.Join(err, s.dropSnapshot(held))
			}
			return chunk, nil
		}, nil
	}
	return nil, errkind.Unavailablef("chunk %s is not held, or the download quota of its snapshot is used", hash)
}
