package simulation

import (
	"fmt"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
)

// externalBlockInterval is short, so that the pin moves often in a short run.
const externalBlockInterval = 700 * time.Millisecond

// externalChain stands in for all observers. They know every header, and follow one of two tips.
type externalChain struct {
	chain *bitcointest.Chain
	tree  *headertree.Tree
	// tips is indexed by host.branch. They are equal unless isSplit.
	tips    [2]*bitcointest.Block
	isSplit bool
}

func newExternalChain() *externalChain {
	chain := bitcointest.NewChain(0)
	return &externalChain{chain: chain, tree: headertree.New(chain.Params), tips: [2]*bitcointest.Block{chain.Genesis, chain.Genesis}}
}

func (c *externalChain) getTip(branch int) *headertree.Node {
	return c.tree.Get(c.tips[branch].Ref.Hash)
}

func (c *externalChain) extendBranch(branch int) {
	c.tips[branch] = c.chain.MineBlock(c.tips[branch])
	if _, err := c.tree.AddHeaders([]wire.BlockHeader{c.tips[branch].Header}); err != nil {
		panic(fmt.Sprintf("add a mined header: %v", err))
	}
}

// mineExternalBlocks runs once in every externalBlockInterval.
func (s *Simulation) mineExternalBlocks() {
	s.mineExternalBlock()
	s.scheduleAfter(externalBlockInterval, s.mineExternalBlocks)
}

// mineExternalBlock extends both branches. The end of a split orphans branch 1.
func (s *Simulation) mineExternalBlock() {
	c := s.external
	c.extendBranch(0)
	if c.isSplit {
		c.extendBranch(1)
	} else {
		c.tips[1] = c.tips[0]
	}
	for _, h := range s.hosts {
		if h.process != nil && h.process.isValidator() {
			h.process.runAfter(0, (*process).attestPins)
		}
	}
}
