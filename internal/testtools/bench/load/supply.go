package load

import (
	"math/rand/v2"
	"sync"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/testtools/bench/dataset"
)

// maxRecentClaimants bounds the latest live claims whose positions collateral checks revisit.
const maxRecentClaimants = 1024

// supply is one generator's source of deposits and recent keys. It is safe for concurrent use.
type supply struct {
	feed *Feed
	// isOwn reports whether this generator claims the live deposits of an account.
	isOwn func(accountIndex int) bool

	mutex         sync.Mutex
	pinHeight     bitcoin.Height
	consumedCount int
	blockByHeight map[bitcoin.Height]FeedBlock
	// unclaimed holds the live deposits in the order in which they were mined.
	unclaimed       []minedDeposit
	prebuilt        []dataset.Deposit
	lastClaimed     dataset.Deposit
	recentClaimants []int
}

type minedDeposit struct {
	dataset.Deposit
	height bitcoin.Height
}

func newSupply(data *dataset.Dataset, feed *Feed, isOwn func(int) bool) *supply {
	s := &supply{feed: feed, isOwn: isOwn, blockByHeight: make(map[bitcoin.Height]FeedBlock), lastClaimed: data.Claimable[0]}
	for _, deposit := range data.Claimable {
		if isOwn(deposit.AccountIndex) {
			s.prebuilt = append(s.prebuilt, deposit)
		}
	}
	return s
}

// updatePin records the network's pin, and consumes the feed's new blocks.
func (s *supply) updatePin(pinHeight bitcoin.Height) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pinHeight = pinHeight
	for _, block := range s.feed.ListBlocks(s.consumedCount) {
		s.consumedCount++
		s.blockByHeight[block.Height] = block
		for _, deposit := range block.Deposits {
			if s.isOwn(deposit.AccountIndex) {
				s.unclaimed = append(s.unclaimed, minedDeposit{deposit, block.Height})
			}
		}
	}
}

// takeDeposit returns a live deposit that has enough confirmations, or else a prebuilt one. Once
// those are used up, it repeats the previous deposit, whose claim reverts.
func (s *supply) takeDeposit() dataset.Deposit {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case len(s.unclaimed) > 0 && s.unclaimed[0].height+lend.MinConfirmations-1 <= s.pinHeight:
		s.lastClaimed, s.unclaimed = s.unclaimed[0].Deposit, s.unclaimed[1:]
		s.recentClaimants = append(s.recentClaimants[max(0, len(s.recentClaimants)+1-maxRecentClaimants):], s.lastClaimed.AccountIndex)
	case len(s.prebuilt) > 0:
		s.lastClaimed, s.prebuilt = s.prebuilt[0], s.prebuilt[1:]
	}
	return s.lastClaimed
}

// getClaimedDeposit returns the last result of takeDeposit.
func (s *supply) getClaimedDeposit() dataset.Deposit {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastClaimed
}

// drawUnconfirmedDeposit returns a live deposit that still waits for takeDeposit, if there is one.
func (s *supply) drawUnconfirmedDeposit(random *rand.Rand) (dataset.Deposit, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	deposit, exists := drawElement(s.unclaimed, random)
	return deposit.Deposit, exists
}

// drawRecentClaimant returns the account of a recent live claim, if there is one.
func (s *supply) drawRecentClaimant(random *rand.Rand) (int, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return drawElement(s.recentClaimants, random)
}

// getBlock returns the latest block that was mined age blocks below the pin, or an empty one.
func (s *supply) getBlock(age int) FeedBlock {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.blockByHeight[bitcoin.Height(int(s.pinHeight)-age)]
}

func drawElement[Element any](elements []Element, random *rand.Rand) (element Element, exists bool) {
	if len(elements) == 0 {
		return element, false
	}
	return elements[random.IntN(len(elements))], true
}
