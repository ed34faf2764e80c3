package observer

import (
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// simulation drives a scheduler with a fake clock, block store and index.
type simulation struct {
	*scheduler
	t                          require.TestingT
	chain                      *bitcointest.Chain
	now                        time.Time
	stored, connected, invalid map[chainhash.Hash]bool
}

func newSimulation(t require.TestingT, network bitcoin.Network, peerCount int) *simulation {
	params, err := network.Params()
	require.NoError(t, err)
	s := &simulation{
		t:         t,
		chain:     bitcointest.NewChain(testSpentWindow),
		now:       time.Unix(1e9, 0),
		stored:    make(map[chainhash.Hash]bool),
		connected: map[chainhash.Hash]bool{*params.GenesisHash: true},
		invalid:   make(map[chainhash.Hash]bool),
	}
	s.scheduler = newScheduler(headertree.New(params), s, s, peerCount, s.chain.Genesis.Ref)
	for peer := range peerCount {
		s.setPeerConnected(sourceID(peer), true)
	}
	s.recordAnnouncement(0, s.mineHeaders(s.tip, 1))
	s.runUntilIdle(serveAll)
	return s
}

func (s *simulation) HasBody(hash chainhash.Hash) bool { return s.stored[hash] }

func (s *simulation) FindConnectedAncestor(node *headertree.Node) *headertree.Node {
	for !s.connected[node.Hash()] {
		node = node.Parent()
	}
	return node
}

func (s *simulation) FindRestorableFork(*headertree.Node) *headertree.Node { return nil }

func (s *simulation) addHeaders(tip *bitcointest.Block) *headertree.Node {
	nodes, err := s.headers.AddHeaders(tip.ListHeadersAbove(0))
	require.NoError(s.t, err)
	return nodes[len(nodes)-1]
}

func (s *simulation) mineHeaders(parent *headertree.Node, count int) *headertree.Node {
	return s.addHeaders(s.chain.MineEmptyBlocks(s.chain.GetBlock(parent.Hash()), count))
}

func serveAll(request) bool { return true }

// advanceClock returns the requests of one step after delay.
func (s *simulation) advanceClock(delay time.Duration) []request {
	s.now = s.now.Add(delay)
	return s.planStep(s.now).requests
}

func (s *simulation) deliverBody(served request) {
	if served.source != validatorSource {
		s.recordArrival(served.source, served.hash, s.now)
		defer s.finishArrival(served.hash)
	}
	s.stored[served.hash] = true
	s.recordBody(served.source, s.chain.GetBlock(served.hash).Header, s.now)
}

// runUntilIdle answers the requests that isServed selects and indexes blocks, at a constant time.
// It returns all requests.
func (s *simulation) runUntilIdle(isServed func(request) bool) (all []request) {
	for {
		requests := s.advanceClock(0)
		for _, next := range requests {
			if isServed(next) {
				s.deliverBody(next)
			}
		}
		batch := s.planIndexBatch()
		for _, task := range batch {
			if s.invalid[task.node.Hash()] {
				s.recordInvalid(task.node)
				break
			}
			s.connected[task.node.Hash()] = true
		}
		if len(requests)+len(batch) == 0 {
			return all
		}
		all = append(all, requests...)
	}
}

func countBySource(requests []request) map[sourceID]int {
	counts := make(map[sourceID]int)
	for _, next := range requests {
		counts[next.source]++
	}
	return counts
}

func TestRequestsAreSpreadOverPeersWithinWindow(t *testing.T) {
	s := newSimulation(t, bitcoin.Regtest, 3)
	tip := s.mineHeaders(s.tip, 2*downloadWindow)
	s.recordAnnouncement(0, tip)
	s.recordAnnouncement(2, tip)
	requests := s.advanceClock(0)
	require.Equal(t, map[sourceID]int{0: maxRequestsPerPipeline, 2: maxRequestsPerPipeline}, countBySource(requests))

	requestCount := 0
	for ; len(requests) > 0; requests = s.advanceClock(0) {
		for _, next := range requests {
			require.False(t, s.stored[next.hash], "duplicate request")
			s.deliverBody(next)
			requestCount++
		}
	}
	require.Equal(t, downloadWindow, requestCount)
}

func TestStalledRequestGoesToNextPeerThenToValidators(t *testing.T) {
	s := newSimulation(t, bitcoin.Regtest, 2)
	pin := s.mineHeaders(s.tip, 1)
	s.recordAnnouncement(0, pin)
	s.recordAnnouncement(1, pin)
	s.addCertifiedBranch(pin.Hash())
	require.Equal(t, []request{{0, pin.Hash()}}, s.advanceClock(0))
	require.Empty(t, s.advanceClock(stallTimeout-1))
	require.Equal(t, []request{{1, pin.Hash()}}, s.advanceClock(1))
	require.Equal(t, []request{{validatorSource, pin.Hash()}}, s.advanceClock(stallTimeout))
}

func TestUnannouncedPinIsRequestedFromValidatorsAtOnce(t *testing.T) {
	s := newSimulation(t, bitcoin.Regtest, 2)
	s.addCertifiedBranch(s.mineHeaders(s.tip, 5).Hash())
	require.Equal(t, map[sourceID]int{0: 1, 1: 1, validatorSource: 5}, countBySource(s.advanceClock(0)))
}

func TestDisconnectReassignsRequestsAtOnce(t *testing.T) {
	s := newSimulation(t, bitcoin.Regtest, 2)
	tip := s.mineHeaders(s.tip, 3)
	s.recordAnnouncement(0, tip)
	s.recordAnnouncement(1, tip)
	require.Equal(t, map[sourceID]int{0: 3}, countBySource(s.advanceClock(0)))
	s.setPeerConnected(0, false)
	require.Equal(t, map[sourceID]int{1: 3}, countBySource(s.advanceClock(0)))
}

func TestBranchesWithoutBodiesTakeNoDownloadSlotsDuringCatchUp(t *testing.T) {
	s := newSimulation(t, bitcoin.Regtest, 1)
	served := s.mineHeaders(s.tip, 300)
	for forkHeight := range bitcoin.Height(maxBranchesPerPeer + 2) {
		s.recordAnnouncement(0, s.mineHeaders(served.Ancestor(30*forkHeight), 400))
	}
	s.recordAnnouncement(0, served)
	s.runUntilIdle(func(next request) bool { return served.Contains(s.headers.Get(next.hash)) })
	require.Same(t, served, s.tip, "the tip must not wait for any timeout")
}

func TestFailedBranchIsProbedWithOneRequestAfterBackoff(t *testing.T) {
	s := newSimulation(t, bitcoin.Regtest, 1)
	s.recordAnnouncement(0, s.mineHeaders(s.tip, 100))
	first := s.advanceClock(0)[0]
	for _, backoff := range []time.Duration{minRequestBackoff, 2 * minRequestBackoff} {
		require.Empty(t, s.advanceClock(requestTimeout))
		require.True(t, s.acceptsBody(first.hash), "a late body is still needed")
		require.Empty(t, s.advanceClock(backoff-1))
		require.Equal(t, []request{first}, s.advanceClock(1))
	}
	s.deliverBody(first)
	require.Len(t, s.advanceClock(0), maxRequestsPerPipeline)
}

func TestBranchesOfEqualWorkDoNotFlap(t *testing.T) {
	s := newSimulation(t, bitcoin.Regtest, 2)
	first, second := s.mineHeaders(s.tip, 4), s.mineHeaders(s.tip, 4)
	s.addExpiringBranch(attested, second.Hash(), s.now)
	for peer, tip := range []*headertree.Node{first, second} {
		s.recordAnnouncement(sourceID(peer), tip)
		s.runUntilIdle(serveAll)
		require.Same(t, first, s.tip)
	}
}

func TestShorterBranchWithMoreWorkIsFollowed(t *testing.T) {
	s := newSimulation(t, bitcoin.Retarget, 2)
	// mineBranch ends the first retarget period after 7 blocks of the given interval.
	mineBranch := func(interval time.Duration, length int) *headertree.Node {
		target := blockchain.CompactToBig(s.chain.Params.PowLimitBits)
		target.Div(target.Mul(target, big.NewInt(min(16, 7*int64(interval/time.Second)))), big.NewInt(16))
		tip := s.chain.Genesis
		for range length {
			tip = s.chain.MineCustomBlock(tip, func(block *wire.MsgBlock) {
				block.Header.Timestamp = tip.Header.Timestamp.Add(interval)
				if tip.Ref.Height >= 7 {
					block.Header.Bits = blockchain.BigToCompact(target)
				}
			})
		}
		return s.addHeaders(tip)
	}
	for peer, tip := range []*headertree.Node{mineBranch(3*time.Second, 15), mineBranch(time.Second, 13)} {
		s.recordAnnouncement(sourceID(peer), tip)
		s.runUntilIdle(serveAll)
		require.Same(t, tip, s.tip)
	}
}

func TestDeepForkStartsRebuildOnlyWithWorkAndBodies(t *testing.T) {
	s := newSimulation(t, bitcoin.Regtest, 2)
	pin := s.mineHeaders(s.tip, 50)
	// The state after a restart: only the executed pin is connected, and older bodies are pruned.
	s.tip, s.stored = s.headers.Genesis(), make(map[chainhash.Hash]bool)
	s.connected = map[chainhash.Hash]bool{s.tip.Hash(): true, pin.Hash(): true}
	s.setExecutedPin(pin.Hash())
	s.recordAnnouncement(1, pin.Ancestor(20))
	require.Empty(t, s.runUntilIdle(serveAll), "a lagging peer")

	s.recordAnnouncement(0, pin)
	replacement := s.mineHeaders(pin.Ancestor(20), 40)
	s.recordAnnouncement(1, replacement)
	for _, next := range s.advanceClock(0) {
		require.False(t, pin.Contains(s.headers.Get(next.hash)), "a pruned body is requested before those of the fork")
		s.deliverBody(next)
	}
	require.Empty(t, s.planIndexBatch())
	s.runUntilIdle(serveAll)
	require.Same(t, replacement, s.tip)
}

func TestPrefetchIsBoundedAndExpires(t *testing.T) {
	s := newSimulation(t, bitcoin.Regtest, 1)
	for i := range 2 * maxExpiringBranches {
		s.addExpiringBranch(attested, chainhash.Hash{byte(i)}, s.now)
	}
	require.Len(t, s.branches, maxExpiringBranches)
	require.Empty(t, s.advanceClock(prefetchLifetime+1))
	require.Empty(t, s.branches)
}

// After any history of forks, invalid blocks, withheld bodies, lost replies and reconnects, the
// tip is valid, never loses work, and ends with at least the work of each peer's usable chain.
func TestTipConvergesToBestUsableChain(t *testing.T) {
	const peerCount = 3
	propertytest.Check(t, func(t *rapid.T) {
		s := newSimulation(t, bitcoin.Regtest, peerCount)
		nodes, peerTips := []*headertree.Node{s.tip}, slices.Repeat([]*headertree.Node{s.tip}, peerCount)
		withheld := make(map[chainhash.Hash]bool)
		findUsableAncestor := func(tip *headertree.Node) *headertree.Node {
			for _, node := range headertree.ListPath(s.headers.Genesis(), tip) {
				if withheld[node.Hash()] || s.invalid[node.Hash()] {
					return node.Parent()
				}
			}
			return tip
		}
		drawPeer := func() sourceID { return sourceID(rapid.IntRange(0, peerCount-1).Draw(t, "peer")) }
		drawNode := func() *headertree.Node { return nodes[len(nodes)-rapid.IntRange(1, len(nodes)).Draw(t, "node")] }

		for range rapid.IntRange(1, 20).Draw(t, "step count") {
			previousTip, parent, peer := s.tip, drawNode(), drawPeer()
			added := headertree.ListPath(parent, s.mineHeaders(parent, rapid.IntRange(1, 20).Draw(t, "length")))
			faulty, fault := added[len(added)/2].Hash(), rapid.SampledFrom([]string{"none", "withheld", "invalid"}).Draw(t, "fault")
			withheld[faulty], s.invalid[faulty] = fault == "withheld", fault == "invalid"
			nodes, peerTips[peer] = append(nodes, added...), added[len(added)-1]
			s.recordAnnouncement(peer, peerTips[peer])
			s.addExpiringBranch(attested, drawNode().Hash(), s.now)
			silentPeer := drawPeer()
			s.runUntilIdle(func(next request) bool { return next.source != silentPeer && !withheld[next.hash] })
			if rapid.Bool().Draw(t, "reconnect") {
				s.setPeerConnected(drawPeer(), true)
			}
			s.now = s.now.Add(time.Duration(rapid.IntRange(0, 6000).Draw(t, "delay")) * time.Millisecond)
			require.False(t, previousTip.HasMoreWork(s.tip))
			require.Same(t, s.tip, findUsableAncestor(s.tip))
		}
		for _, delay := range []time.Duration{requestTimeout, maxRequestBackoff} {
			s.now = s.now.Add(delay)
			s.runUntilIdle(func(next request) bool { return !withheld[next.hash] })
		}
		for _, tip := range peerTips {
			require.False(t, findUsableAncestor(tip).HasMoreWork(s.tip))
		}
	})
}

func TestIndexWaitsForExecutionAtLookaheadLimit(t *testing.T) {
	s := newSimulation(t, bitcoin.Regtest, 1)
	tip := s.mineHeaders(s.tip, maxLookaheadBlocks+100)
	s.recordAnnouncement(0, tip)
	s.addExpiringBranch(attested, tip.Parent().Hash(), s.now)
	s.addExpiringBranch(attested, tip.Hash(), s.now)
	require.Len(t, s.branches, 2)
	s.runUntilIdle(serveAll)
	require.EqualValues(t, maxLookaheadBlocks, s.tip.Height())
	require.Len(t, s.stored, maxLookaheadBlocks)

	s.requestedPinHash = tip.Ancestor(10).Hash()
	s.runUntilIdle(serveAll)
	require.EqualValues(t, maxLookaheadBlocks+10, s.tip.Height())

	s.addCertifiedBranch(tip.Hash())
	s.runUntilIdle(serveAll)
	require.Same(t, tip, s.tip)
}

func TestOnlyHeavierBranchReplacesTipAtLookaheadLimit(t *testing.T) {
	s := newSimulation(t, bitcoin.Regtest, 2)
	lighter, heavier := s.mineHeaders(s.tip, maxLookaheadBlocks+100), s.mineHeaders(s.tip, maxLookaheadBlocks+101)
	s.recordAnnouncement(0, lighter)
	s.runUntilIdle(serveAll)
	s.recordAnnouncement(1, heavier)
	s.runUntilIdle(serveAll)
	require.True(t, heavier.Contains(s.tip))
	require.LessOrEqual(t, s.tip.Height(), bitcoin.Height(maxLookaheadBlocks+maxIndexBatch))
}

func TestPeerWithMoreHeadersGetsOneBodyRequestAtATime(t *testing.T) {
	s := newSimulation(t, bitcoin.Regtest, 1)
	s.recordAnnouncement(0, s.mineHeaders(s.tip, maxRequestsPerPipeline))
	s.peers[0].hasMoreHeaders = true
	require.Len(t, s.advanceClock(0), 1)
	s.peers[0].hasMoreHeaders = false
	require.Len(t, s.advanceClock(0), maxRequestsPerPipeline-1)
}

func TestBranchQueuedBehindAnotherOnASlowLinkRequestsNoBodyTwice(t *testing.T) {
	s := newSimulation(t, bitcoin.Regtest, 1)
	tip := s.mineHeaders(s.tip, 100)
	s.recordAnnouncement(0, tip)
	s.addCertifiedBranch(tip.Hash())
	requests := s.advanceClock(0)
	for index := range 100 {
		s.deliverBody(requests[index])
		requests = append(requests, s.advanceClock(stallTimeout/4)...)
	}
	require.Equal(t, map[sourceID]int{0: 100}, countBySource(requests))
}

// restoringIndex connects fork between the scheduler's two reads of the index.
type restoringIndex struct {
	*simulation
	fork *headertree.Node
}

func (x restoringIndex) FindRestorableFork(*headertree.Node) *headertree.Node {
	x.connected[x.fork.Hash()] = true
	return nil
}

func TestForkThatIsRestoredDuringAPlanNeedsNoEarlierBody(t *testing.T) {
	s := newSimulation(t, bitcoin.Regtest, 1)
	s.recordAnnouncement(0, s.mineHeaders(s.tip, 4))
	s.runUntilIdle(serveAll)
	first, fork := s.tip.Ancestor(1), s.tip.Ancestor(2)
	for _, node := range []*headertree.Node{first, fork} {
		delete(s.stored, node.Hash())
		delete(s.connected, node.Hash())
	}
	tip := s.mineHeaders(fork, 5)
	for _, node := range headertree.ListPath(fork, tip) {
		s.stored[node.Hash()] = true
	}
	s.recordAnnouncement(0, tip)
	s.index = restoringIndex{s, fork}
	require.Empty(t, s.advanceClock(0))
	s.runUntilIdle(serveAll)
	require.Equal(t, tip, s.tip)
}
