package anchoring

import (
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/anchor/anchortest"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
	"github.com/pinchain/pinchain/internal/node/execution/system/systemtest"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// The simulation's timing model.
const (
	meanExternalInterval = 2 * time.Second
	// A local block is executed and certified one localInterval after it is finalized.
	localInterval = 100 * time.Millisecond
	// pinDelay runs from the mining of a block until the leader can pin pin_lag below it.
	pinDelay = 300 * time.Millisecond
	// A block becomes a validator's tip after a uniform delay.
	minTipDelay, maxTipDelay   = 50 * time.Millisecond, 200 * time.Millisecond
	minLinkDelay, maxLinkDelay = 5 * time.Millisecond, 80 * time.Millisecond
	transactionDelay           = 20 * time.Millisecond
)

const fundingValue = 10_000_000

// fixtureByValidatorCount lets all simulations of one size share their certificates.
var fixtureByValidatorCount sync.Map

func getSharedFixture(t testing.TB, validatorCount int) *anchortest.Fixture {
	fixture, _ := fixtureByValidatorCount.LoadOrStore(validatorCount, anchortest.NewFixture(t, validatorCount))
	return fixture.(*anchortest.Fixture)
}

type scenario struct {
	validatorCount int
	seed           uint64
	settings       publisher.Settings
	// dropsAnnouncements loses every announcement.
	dropsAnnouncements bool
	// tipLag makes validators see the block this far below the tip as their tip.
	tipLag bitcoin.Height
	// extraTipDelay widens the spread of block arrival times.
	extraTipDelay time.Duration
}

type event struct {
	time time.Time
	run  func()
}

// simulation runs production drivers and the superfinality rule under a fake clock, network and
// disk. It checks the safety of superfinality in every local block.
type simulation struct {
	scenario
	*anchortest.Chain
	t      require.TestingT
	random *rand.Rand
	// miningRandom is separate, so that scenarios with one seed have the same block times.
	miningRandom *rand.Rand
	now          time.Time
	events       []event // by time
	validators   []*validator

	mempool      fakeMempool
	minedByBlock map[chainhash.Hash][]mempoolEntry
	prunedHeight bitcoin.Height
	views        lru.BasicLRU[chainhash.Hash, bitcoin.View]

	nextPin             bitcoin.BlockRef
	finalized, executed *protocol.SealedPayload
	storage             systemtest.MemoryStorage
	checkpoints         watch.Value[protocol.CertifiedCheckpoint]

	claimCount  int
	eventCounts map[anchor.EventKind]int
	// finalizedAt and latencies hold, by local height - 1, the external tip's height at finalization
	// and the number of external blocks from then until superfinality.
	finalizedAt []bitcoin.Height
	latencies   []int
}

func newSimulation(t require.TestingT, fixture *anchortest.Fixture, scenario scenario) *simulation {
	network := fixture.Network
	s := &simulation{
		scenario: scenario, Chain: anchortest.NewChain(fixture), t: t, now: time.Unix(1_700_000_000, 0),
		random: rand.New(rand.NewPCG(scenario.seed, 0)), miningRandom: rand.New(rand.NewPCG(scenario.seed, 1)),
		minedByBlock: make(map[chainhash.Hash][]mempoolEntry), views: lru.NewBasicLRU[chainhash.Hash, bitcoin.View](16),
		nextPin: network.External.Pin(), finalized: network.GenesisPayload(), executed: network.GenesisPayload(),
		storage: systemtest.MemoryStorage{}, eventCounts: make(map[anchor.EventKind]int),
	}
	for index := range scenario.validatorCount {
		v := &validator{simulation: s, index: quorum.ValidatorIndex(index)}
		v.tip.Store(s.Headers.Genesis())
		v.restartFrom(vfs.NewCrashableMem())
		s.validators = append(s.validators, v)
	}
	s.MineEmptyBlocks(int(network.ExternalParams.CoinbaseMaturity))
	s.scheduleEvent(localInterval, s.produceLocalBlock)
	return s
}

func (s *simulation) scheduleEvent(delay time.Duration, run func()) {
	due := s.now.Add(delay)
	index := sort.Search(len(s.events), func(index int) bool { return s.events[index].time.After(due) })
	s.events = slices.Insert(s.events, index, event{due, run})
}

func (s *simulation) drawDelay(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)))
}

func (s *simulation) advanceClock(duration time.Duration) {
	end := s.now.Add(duration)
	for !s.events[0].time.After(end) {
		next := s.events[0]
		s.now, s.events = next.time, s.events[1:]
		next.run()
	}
	s.now = end
}

func (s *simulation) getView(hash chainhash.Hash) bitcoin.View {
	view, isCached := s.views.Get(hash)
	if !isCached {
		view = s.External.NewView(s.External.GetBlock(hash))
		s.views.Add(hash, view)
	}
	return view
}

// fundWallets puts a payment to each of validators into the mempool.
func (s *simulation) fundWallets(validators ...*validator) {
	var outputs []*wire.TxOut
	for _, v := range validators {
		outputs = append(outputs, wire.NewTxOut(fundingValue, publisher.WalletScript(s.Keys[v.index].Anchor.PubKey())))
	}
	require.NoError(s.t, s.mempool.addEntry(mempoolEntry{s.External.NewPayment(s.Tip, outputs...), fundingValue}))
}

// appendBlock mines extraTransactions and then the mempool into a block that validators do not see yet.
func (s *simulation) appendBlock(extraTransactions ...*wire.MsgTx) {
	var entries []mempoolEntry
	if len(s.mempool.entries) > 0 {
		entries = s.mempool.takeEntries(s.getView(s.Tip.Ref.Hash))
	}
	for _, entry := range entries {
		extraTransactions = append(extraTransactions, entry.MsgTx)
	}
	s.MineBlock(extraTransactions...)
	s.minedByBlock[s.Tip.Ref.Hash] = entries
}

func (s *simulation) announceTip() {
	tip := s.GetTipNode()
	observed := tip.Ancestor(tip.Height() - s.tipLag)
	for _, v := range s.validators {
		s.scheduleEvent(s.drawDelay(minTipDelay, maxTipDelay+s.extraTipDelay), func() {
			if observed.HasMoreWork(v.tip.Load()) {
				v.tip.Store(observed)
				v.runStep()
			}
		})
	}
	s.scheduleEvent(pinDelay, func() { s.nextPin = tip.Ancestor(tip.Height() - bitcoin.Height(s.Network.External.PinLag)).Ref() })
}

// mineBlocks mines blockCount blocks, and waits one second after each.
func (s *simulation) mineBlocks(blockCount int) {
	for range blockCount {
		s.appendBlock()
		s.announceTip()
		s.advanceClock(time.Second)
	}
}

func (s *simulation) minePoissonBlocks(blockCount int) {
	for range blockCount {
		s.appendBlock()
		s.announceTip()
		s.advanceClock(time.Duration(s.miningRandom.ExpFloat64() * float64(meanExternalInterval)))
	}
}

// reorganizeChain replaces depth blocks with depth+1 empty ones. Their transactions return to the
// mempool, unless dropsTransactions, which also empties it.
func (s *simulation) reorganizeChain(depth int, dropsTransactions bool) {
	forkHeight := s.Tip.Ref.Height - bitcoin.Height(depth)
	s.mempool.entries = append(s.listMinedAbove(forkHeight), s.mempool.entries...)
	if dropsTransactions {
		s.mempool.entries = nil
	}
	s.ReplaceBlocks(depth)
	s.announceTip()
	s.advanceClock(time.Second)
}

// listMinedAbove returns the mempool entries in the live chain's blocks above height.
func (s *simulation) listMinedAbove(height bitcoin.Height) []mempoolEntry {
	var entries []mempoolEntry
	for _, block := range s.Tip.ListBlocksAbove(height) {
		entries = append(entries, s.minedByBlock[block.Ref.Hash]...)
	}
	return entries
}

// produceLocalBlock finalizes a payload, which its leader builds before the parent is executed.
func (s *simulation) produceLocalBlock() {
	parent := s.finalized
	payload := parent.NewChild(parent.Timestamp + 1)
	payload.Pin.BlockRef = s.nextPin
	leaders := slices.DeleteFunc(slices.Clone(s.validators), func(v *validator) bool { return !v.isRunning() })
	if len(leaders) > 0 {
		if leader := leaders[s.random.IntN(len(leaders))]; leader.fault == faultNone {
			payload.AnchorClaim = leader.driver.claims.Load().SelectClaim(parent, s.Headers.Get(s.nextPin.Hash))
		}
	}
	s.finalized, s.finalizedAt = payload.Seal(), append(s.finalizedAt, s.Tip.Ref.Height)
	if parent.Height > 0 {
		s.executePayload(parent)
	}
	for _, v := range s.validators {
		v.runStep()
	}
	s.scheduleEvent(localInterval, s.produceLocalBlock)
}

func (s *simulation) executePayload(payload *protocol.SealedPayload) {
	oldPin, pin := s.Headers.Get(s.executed.Pin.Hash), s.Headers.Get(payload.Pin.Hash)
	if !pin.Contains(oldPin) {
		s.eventCounts[anchor.EventOrphaned] += len(anchor.ApplyReorg(s.storage, headertree.FindFork(oldPin, pin).Height()))
	}
	if payload.AnchorClaim != nil {
		s.claimCount++
		events, err := anchor.ApplyClaim(anchor.BlockContext{
			Network: s.Network, Height: payload.Height, Storage: s.storage, View: s.getView(pin.Hash()),
			GetBlockHash: func(height protocol.Height) (common.Hash, bool) { return anchortest.ComputeBlockHash(height), true },
		}, payload.AnchorClaim)
		require.NoError(s.t, err)
		for _, event := range events {
			s.eventCounts[event.Kind]++
			require.GreaterOrEqual(s.t, payload.Pin.CountConfirmations(event.ExternalHeight), s.Network.External.ConfirmationDepth)
		}
	}
	require.GreaterOrEqual(s.t, int(s.getSuperfinalHeight()), len(s.latencies), "the superfinal height fell")
	for _, finalizedAt := range s.finalizedAt[len(s.latencies):s.getSuperfinalHeight()] {
		s.latencies = append(s.latencies, int(s.Tip.Ref.Height-finalizedAt))
	}
	s.executed = payload
	s.checkpoints.Store(s.CertifyHeight(payload.Height))
}

func (s *simulation) getSuperfinalHeight() protocol.Height {
	return anchor.GetSuperfinalHeight(s.storage)
}

func (s *simulation) GetBlockHash(height protocol.Height) (common.Hash, bool, error) {
	return anchortest.ComputeBlockHash(height), true, nil
}

func (s *simulation) ReadHead(read func(protocol.PayloadHeader, anchor.Reader) error) error {
	return read(s.executed.PayloadHeader, s.storage)
}
