package observer

import (
	"cmp"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/peers"
)

const (
	// maxBranchesPerPeer bounds the incomplete branches that one peer has announced.
	maxBranchesPerPeer = 8
	// maxExpiringBranches is twice the number of headers that a validator attests at a time.
	maxExpiringBranches = 64
	// prefetchLifetime outlasts an attestation, which is valid for two 10-second slots.
	prefetchLifetime = time.Minute
	// maxInvalidBlocks bounds the remembered invalid blocks. A forgotten one is validated again.
	maxInvalidBlocks = 1024
)

// branchKind is the reason to fetch a branch. A lower value has priority.
type branchKind int

const (
	// certified: execution waits for the view at the tip of the branch.
	certified branchKind = iota
	// attested: f+1 validators hold the tip, so it may become the pin.
	attested
	// announced: an external peer announced the tip. Only this kind enters the fork choice.
	announced
	// damaged: the stored body of the tip failed its checksum, or execution needs a spender from it. Only that body is needed.
	damaged
	// orphaned: the tip was pinned, and calls at old local blocks need its chain in the index again.
	orphaned
	// backfilled: a replay needs bodies that the index does not.
	backfilled
)

// branch is a chain that the observer needs and has not finished.
type branch struct {
	kind    branchKind
	tipHash chainhash.Hash
	// expiry is zero if kind is certified or announced.
	expiry time.Time
	// ignoresDetachedLimit exempts the branch from maxDetachedHeaders.
	ignoresDetachedLimit bool
	// missing is nil unless kind is backfilled.
	missing *bodyQueue
	// awaited is zero unless kind is certified.
	awaited awaitedBody
	// pipelines has the announcing peer alone, or else every peer and then validatorSource.
	pipelines []*pipeline
}

type bodySet interface {
	HasBody(hash chainhash.Hash) bool
}

type connectedSet interface {
	FindConnectedAncestor(node *headertree.Node) *headertree.Node
	FindRestorableFork(node *headertree.Node) *headertree.Node
}

// scheduler decides which bodies to request, which blocks to index, and the tip. It has no I/O,
// clock or goroutine, and is not safe for concurrent use.
//
// It keeps no copy of what is stored or connected, and derives each plan from bodies and index.
// So a pruned or damaged body and a rebuilt index need no separate recovery path.
type scheduler struct {
	headers *headertree.Tree
	bodies  bodySet
	index   connectedSet
	// ignoresAnnouncedTips disables the fork choice: peers are only sources of bodies.
	ignoresAnnouncedTips bool
	// isSuspended stops downloads and indexing while a snapshot replaces the index.
	isSuspended bool
	// isExecutionCaughtUp disables maxLookaheadBlocks.
	isExecutionCaughtUp bool

	peers []peerState
	// branches is sorted by kind, then from the least recently requested.
	branches      []*branch
	invalidBlocks []*headertree.Node
	// arrivalCounts has the bodies from peers that are being checked and stored.
	arrivalCounts map[chainhash.Hash]int
	// detachedHeaders come from Prefetch or from bodies that were fetched by hash, and do not yet link to headers.
	detachedHeaders map[chainhash.Hash]wire.BlockHeader
	tip             *headertree.Node
	genesisPin      bitcoin.BlockRef
	executedPinHash chainhash.Hash
	// unservedBlock is a needed block that only pruned peers have announced, as of the last step, or nil.
	unservedBlock *headertree.Node
	// withheldBlocks has, as of the last step, a needed block for each peer that has announced it and keeps failing to deliver it.
	withheldBlocks map[sourceID]*headertree.Node
	// hedgeTime is when hedgeSlowPeers last sent a request, or validators last delivered a certified body slowly.
	hedgeTime time.Time
	backlog   backlogSample
	// requestedPinHash is the last pin whose view execution requested, or zero.
	requestedPinHash chainhash.Hash
}

type peerState struct {
	peerHistory
	connected bool
	status    peers.Status
	// confirmedTip is the end of the peer's best chain at the last poll of this connection, or nil.
	confirmedTip *headertree.Node
	// lastHeader is the last header that the peer sent on this connection, or nil.
	lastHeader *headertree.Node
	// hasMoreHeaders is set if the peer's last headers message was full.
	hasMoreHeaders bool
	queue          peerQueue
}

func (p *peerState) hasAnnounced(node *headertree.Node) bool {
	return node != nil && p.lastHeader != nil && p.lastHeader.Contains(node)
}

// servesBlock reports whether the peer's services cover node. A block without a header, for which
// node is nil, was recently attested.
func (p *peerState) servesBlock(node *headertree.Node) bool {
	return node == nil || p.status.ServesBlock(node.Height(), p.lastHeader)
}

func newScheduler(headers *headertree.Tree, bodies bodySet, index connectedSet, peerCount int, genesisPin bitcoin.BlockRef) *scheduler {
	return &scheduler{
		headers:         headers,
		bodies:          bodies,
		index:           index,
		peers:           make([]peerState, peerCount),
		arrivalCounts:   make(map[chainhash.Hash]int),
		detachedHeaders: make(map[chainhash.Hash]wire.BlockHeader),
		tip:             headers.Genesis(),
		genesisPin:      genesisPin,
		executedPinHash: genesisPin.Hash,
	}
}

func (s *scheduler) setExecutedPin(hash chainhash.Hash) { s.executedPinHash = hash }

// getExecutedPin falls back to the genesis pin, a lower bound, while the header is unknown.
func (s *scheduler) getExecutedPin() bitcoin.BlockRef {
	if node := s.headers.Get(s.executedPinHash); node != nil {
		return node.Ref()
	}
	return s.genesisPin
}

// isBelowExecutedPin reports whether execution can never again need the view at hash.
func (s *scheduler) isBelowExecutedPin(hash chainhash.Hash) bool {
	node := s.headers.Get(hash)
	return node != nil && node.Height() < s.getExecutedPin().Height
}

// setPeerConnected forgets the requests and failures of the peer's previous connection.
func (s *scheduler) setPeerConnected(peer sourceID, connected bool) {
	history := s.peers[peer].peerHistory
	history.previousLastHeader = cmp.Or(s.peers[peer].lastHeader, history.previousLastHeader)
	s.peers[peer] = peerState{peerHistory: history, connected: connected}
	for p := range s.iteratePipelines {
		if p.source == peer {
			*p = pipeline{source: peer}
		}
	}
}

// getLocatorStart returns the last header of peer, or the executed pin on a new connection.
func (s *scheduler) getLocatorStart(peer sourceID) *headertree.Node {
	return cmp.Or(s.peers[peer].lastHeader, s.headers.Get(s.executedPinHash), s.headers.Genesis())
}

// recordAnnouncement enters the valid prefix of the chain that ends at tip into the fork choice.
func (s *scheduler) recordAnnouncement(peer sourceID, tip *headertree.Node) {
	s.peers[peer].lastHeader = tip
	if s.ignoresAnnouncedTips {
		return
	}
	tip = s.findValidPrefix(tip)
	isFromPeer := func(b *branch) bool { return b.kind == announced && b.pipelines[0].source == peer }
	target := &branch{kind: announced, pipelines: []*pipeline{{source: peer}}}
	if i := slices.IndexFunc(s.branches, func(b *branch) bool { return isFromPeer(b) && tip.Contains(s.headers.Get(b.tipHash)) }); i >= 0 {
		target = s.branches[i]
		target.pipelines[0].retryTime = time.Time{}
		s.removeBranch(target)
	}
	target.tipHash = tip.Hash()
	s.evictBranch(isFromPeer, maxBranchesPerPeer)
	s.insertBranch(target)
}

// findValidPrefix returns the highest block on the chain of tip that has no known invalid ancestor, and is not invalid itself.
func (s *scheduler) findValidPrefix(tip *headertree.Node) *headertree.Node {
	for _, invalid := range s.invalidBlocks {
		if tip.Contains(invalid) {
			tip = invalid.Parent()
		}
	}
	return tip
}

// addCertifiedBranch requests the chain of hash until the caller removes the returned branch.
func (s *scheduler) addCertifiedBranch(hash chainhash.Hash) *branch {
	target := &branch{kind: certified, tipHash: hash, pipelines: s.newPipelines()}
	s.insertBranch(target)
	return target
}

// addExpiringBranch adds or renews a branch that is neither certified nor announced.
func (s *scheduler) addExpiringBranch(kind branchKind, hash chainhash.Hash, now time.Time) *branch {
	expiry := now.Add(prefetchLifetime)
	if i := slices.IndexFunc(s.branches, func(b *branch) bool { return b.kind == kind && b.tipHash == hash }); i >= 0 {
		s.branches[i].expiry = expiry
		return s.branches[i]
	}
	s.evictBranch(func(b *branch) bool { return b.kind == kind }, maxExpiringBranches)
	added := &branch{kind: kind, tipHash: hash, expiry: expiry, pipelines: s.newPipelines()}
	s.insertBranch(added)
	s.mergeAttestedBranches()
	return added
}

// mergeAttestedBranches joins those that are on one chain, so that a node that is catching up has one
// and not maxExpiringBranches. An attestation can precede its header, and that of an ancestor.
func (s *scheduler) mergeAttestedBranches() {
	var merged []*branch
	s.branches = slices.DeleteFunc(s.branches, func(b *branch) bool {
		tip := s.headers.Get(b.tipHash)
		if b.kind != attested || tip == nil {
			return false
		}
		for _, older := range merged {
			if olderTip := s.headers.Get(older.tipHash); tip.Contains(olderTip) {
				older.tipHash = b.tipHash
			} else if !olderTip.Contains(tip) {
				continue
			}
			if b.expiry.After(older.expiry) {
				older.expiry = b.expiry
			}
			return true
		}
		merged = append(merged, b)
		return false
	})
}

func (s *scheduler) newPipelines() []*pipeline {
	var pipelines []*pipeline
	for peer := range s.peers {
		pipelines = append(pipelines, &pipeline{source: sourceID(peer)})
	}
	return append(pipelines, &pipeline{source: validatorSource})
}

func (s *scheduler) insertBranch(target *branch) {
	s.branches = append(s.branches, target)
	slices.SortStableFunc(s.branches, func(a, b *branch) int { return cmp.Compare(a.kind, b.kind) })
}

func (s *scheduler) removeBranch(target *branch) {
	s.branches = slices.DeleteFunc(s.branches, func(b *branch) bool { return b == target })
}

// evictBranch removes the oldest branch that matches, if limit of them do.
func (s *scheduler) evictBranch(matches func(*branch) bool, limit int) {
	matchCount := 0
	for _, b := range s.branches {
		if matches(b) {
			matchCount++
		}
	}
	if matchCount >= limit {
		s.removeBranch(s.branches[slices.IndexFunc(s.branches, matches)])
	}
}

// recordInvalid excludes node and its descendants from all but certified branches.
func (s *scheduler) recordInvalid(node *headertree.Node) {
	if len(s.invalidBlocks) == maxInvalidBlocks {
		s.invalidBlocks = s.invalidBlocks[1:]
	}
	s.invalidBlocks = append(s.invalidBlocks, node)
	for _, b := range s.branches {
		tip := s.headers.Get(b.tipHash)
		if (b.kind == announced || b.kind == attested) && tip != nil && tip.Contains(node) {
			b.tipHash = node.Parent().Hash()
		}
	}
}

// recordConnected lets a certificate overrule this observer's verdict on node. Otherwise the
// observer could never again attest a descendant of the pin.
func (s *scheduler) recordConnected(node *headertree.Node) {
	s.invalidBlocks = slices.DeleteFunc(s.invalidBlocks, func(invalid *headertree.Node) bool { return invalid == node })
}

// updateTip applies the fork choice. The tip stays on a tie, so equal branches do not flap.
func (s *scheduler) updateTip() {
	for _, b := range s.branches {
		if b.kind != announced {
			continue
		}
		connected := s.index.FindConnectedAncestor(s.headers.Get(b.tipHash))
		if connected.HasMoreWork(s.tip) {
			s.tip = connected
		}
		if peer := &s.peers[b.pipelines[0].source]; peer.heaviestBlock == nil || connected.HasMoreWork(peer.heaviestBlock) {
			peer.heaviestBlock = connected
		}
	}
}

func (s *scheduler) removeFinishedBranches(now time.Time) {
	s.branches = slices.DeleteFunc(s.branches, func(b *branch) bool {
		tip := s.headers.Get(b.tipHash)
		switch b.kind {
		case announced:
			return !tip.HasMoreWork(s.tip)
		case attested, orphaned:
			return now.After(b.expiry) || (tip != nil && s.index.FindConnectedAncestor(tip) == tip)
		case damaged:
			return now.After(b.expiry) || s.bodies.HasBody(b.tipHash)
		case backfilled:
			return now.After(b.expiry)
		default:
			return false
		}
	})
}
