package powsim

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/powsim/blockfile"
	"github.com/pinchain/pinchain/internal/powsim/ledger"
	"github.com/pinchain/pinchain/internal/powsim/mining"
	"github.com/pinchain/pinchain/internal/powsim/traffic"
)

// outputCacheBlocks is the number of blocks whose parsed background outputs a node keeps.
const outputCacheBlocks = 32

// outputLoader returns the background outputs of one block, which it reads once. It is safe for concurrent use.
type outputLoader func() (*traffic.Outputs, error)

// chain is a node's active branch and its ledger. It is not safe for concurrent use.
type chain struct {
	*archive
	tip         *headertree.Node
	ledger      *ledger.Ledger
	random      *rand.Rand
	outputCache lru.BasicLRU[*headertree.Node, outputLoader]
	// excludedAnchorCount is NodeStatus.ExcludedAnchorCount.
	excludedAnchorCount int
}

// openChain resumes at the first stored block with the most work.
func openChain(manifest clusterManifest, directory, backgroundDirectory string, seed uint64) (*chain, error) {
	history, err := openHistory(manifest.HistoryDirectory)
	if err != nil {
		return nil, err
	}
	if err := checkRange("omitted block count", manifest.OmittedBlockCount, 0, int(history.tip.Height())); err != nil {
		return nil, errors.Join(err, history.blocks.Close())
	}
	historyTip := history.tip.Ancestor(history.tip.Height() - bitcoin.Height(manifest.OmittedBlockCount))
	live, best, err := loadBlockFile(blockfile.Open, filepath.Join(directory, blockFileName), history.tree, historyTip)
	if err != nil {
		return nil, errors.Join(err, history.blocks.Close())
	}
	opened := &chain{
		archive:     &archive{history.params, history.tree, history.blocks, live, backgroundDirectory},
		tip:         history.tree.Genesis(),
		ledger:      ledger.New(history.params),
		random:      rand.New(rand.NewPCG(seed, uint64(live.CountBlocks()))),
		outputCache: lru.NewBasicLRU[*headertree.Node, outputLoader](outputCacheBlocks),
	}
	if err := opened.switchTip(best); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return opened, nil
}

// switchTip makes target the tip, whatever its work, and updates the mempool.
func (c *chain) switchTip(target *headertree.Node) error {
	orphaned, err := c.moveLedger(target)
	if err == nil {
		c.rebuildMempool(orphaned)
	}
	return err
}

// moveLedger is switchTip without the mempool. It returns the orphaned submitted transactions,
// except those that the first block of the new branch drops.
func (c *chain) moveLedger(target *headertree.Node) ([]*btcutil.Tx, error) {
	fork := headertree.FindFork(c.tip, target)
	oldBranch := headertree.ListPath(fork, c.tip)
	orphaned := make([][]*btcutil.Tx, len(oldBranch))
	for index, node := range slices.Backward(oldBranch) {
		prefix, err := c.readPrefix(node)
		if err != nil {
			return nil, err
		}
		c.ledger.DisconnectBlock(prefix.Transactions)
		orphaned[index] = prefix.Transactions[1:]
	}
	var dropped ledger.Class
	for index, node := range headertree.ListPath(fork, target) {
		prefix, err := c.readPrefix(node)
		if err != nil {
			return nil, err
		}
		if err := c.ledger.ConnectBlock(node.Height(), prefix.Transactions); err != nil {
			return nil, err
		}
		if index == 0 {
			dropped = prefix.DropOrphaned
		}
	}
	c.tip = target
	return slices.DeleteFunc(slices.Concat(orphaned...), dropped.Contains), nil
}

func (c *chain) rebuildMempool(orphaned []*btcutil.Tx) (evicted []*btcutil.Tx) {
	return c.ledger.SetTip(c.tip.Height(), mining.NewSchedule(c.params, c.tip).GetMedianTime(), orphaned)
}

// acceptBlock stores a new block of another node, and follows it if it has more work than the tip.
func (c *chain) acceptBlock(header wire.BlockHeader, record blockfile.Record) error {
	node, err := c.storePrefix(header, record)
	if err != nil || !node.HasMoreWork(c.tip) {
		return err
	}
	return c.switchTip(node)
}

// extendTip mines one block on the tip.
func (c *chain) extendTip(settings Settings) error {
	_, err := c.mineBranch(ReorgRequest{}, settings)
	return err
}

// mineBranch replaces the last request.Depth blocks, which may be 0, by a branch with more work.
func (c *chain) mineBranch(request ReorgRequest, settings Settings) (ReorgResult, error) {
	if err := checkRange("depth", request.Depth, 0, int(c.tip.Height())); err != nil {
		return ReorgResult{}, err
	}
	return c.mineBranchOn(c.tip.Ancestor(c.tip.Height()-bitcoin.Height(request.Depth)), request, settings)
}

// prepareReorg mines the blocks without which the replacement of request has too little work, and
// returns their count.
func (c *chain) prepareReorg(request ReorgRequest, settings Settings) (int, error) {
	if err := checkRange("depth", request.Depth, 1, int(c.tip.Height())); err != nil {
		return 0, err
	}
	slots := mining.PlanExtension(c.params, c.tip, request.Depth, request.ReplacementLength, time.Now())
	for _, slot := range slots {
		if err := c.mineBlock(slot, settings, 0); err != nil {
			return 0, err
		}
	}
	return len(slots), nil
}

// restoreBranch extends the orphaned block hash until its branch has the most work.
func (c *chain) restoreBranch(hash chainhash.Hash, settings Settings) (ReorgResult, error) {
	parent := c.tree.Get(hash)
	if parent == nil || c.tip.Contains(parent) {
		return ReorgResult{}, errkind.Invalidf("block %s is unknown or not orphaned", hash)
	}
	return c.mineBranchOn(parent, ReorgRequest{}, settings)
}

// mineBranchOn is mineBranch from any stored block. It ignores request.Depth.
func (c *chain) mineBranchOn(parent *headertree.Node, request ReorgRequest, settings Settings) (ReorgResult, error) {
	oldTip := c.tip
	slots, err := mining.PlanBranch(c.params, parent, oldTip, request.ReplacementLength, time.Now())
	if err != nil {
		return ReorgResult{}, err
	}
	var evicted []*btcutil.Tx
	if parent != oldTip {
		orphaned, err := c.moveLedger(parent)
		if err != nil {
			return ReorgResult{}, err
		}
		evicted = c.rebuildMempool(slices.DeleteFunc(orphaned, request.DropOrphaned.Contains))
	}
	dropOrphaned := request.DropOrphaned
	for _, slot := range slots {
		if err := c.mineBlock(slot, settings, dropOrphaned); err != nil {
			return ReorgResult{}, err
		}
		dropOrphaned = 0
		// A lock time or a coinbase's maturity that is not reached at the fork is reached later.
		if len(evicted) > 0 {
			evicted = c.rebuildMempool(evicted)
		}
	}
	return ReorgResult{OldTip: oldTip.Ref(), NewTip: c.tip.Ref(), ForkPoint: headertree.FindFork(oldTip, parent).Ref()}, nil
}

func (c *chain) mineBlock(slot mining.Slot, settings Settings, dropOrphaned ledger.Class) error {
	var excluded ledger.Class
	if settings.AnchorPolicy != MineAnchors {
		excluded = ledger.Anchors
	}
	submitted := c.ledger.SelectTransactions(mining.MaxTransactionWeight, excluded)
	c.excludedAnchorCount += submitted.ExcludedCount
	background, err := c.generateTraffic(settings, mining.MaxTransactionWeight-submitted.Weight)
	if err != nil {
		return err
	}
	template := newTemplate(c.tip.Height()+1, submitted, background)
	template.Nonce, template.DropOrphaned = c.random.Uint64(), dropOrphaned
	header, record := mining.Assemble(c.params, template).Solve(c.tip.Hash(), slot)
	if err := c.storeBackground(header.BlockHash(), background.Encoding); err != nil {
		return err
	}
	node, err := c.storePrefix(header, record)
	if err != nil {
		return err
	}
	created := background.Created
	c.outputCache.Add(node, func() (*traffic.Outputs, error) { return &created, nil })
	return c.switchTip(node)
}

// generateTraffic returns the background transactions of the next block.
func (c *chain) generateTraffic(settings Settings, maxWeight int64) (traffic.Batch, error) {
	parent, err := c.readPrefix(c.tip)
	if err != nil {
		return traffic.Batch{}, err
	}
	// A full block reaches the next ancestor of each queue. The one after it is read meanwhile.
	for _, cursor := range parent.Cursors {
		if height := cursor.Height + 2; height <= c.tip.Height() && !c.outputCache.Contains(c.tip.Ancestor(height)) {
			load := c.getOutputLoader(height)
			go func() { _, _ = load() }() // The block that needs the outputs reports a failure.
		}
	}
	return traffic.Generate(traffic.Request{
		Profile:          settings.Traffic,
		Height:           c.tip.Height() + 1,
		ParentCursors:    parent.Cursors,
		TransactionCount: settings.TransactionsPerBlock,
		MaxWeight:        maxWeight,
		Random:           c.random,
		LoadOutputs:      c.loadBackgroundOutputs,
	})
}

func newTemplate(height bitcoin.Height, submitted ledger.Selection, background traffic.Batch) mining.Template {
	return mining.Template{
		Metadata:     mining.Metadata{Cursors: background.Cursors},
		Height:       height,
		RewardScript: ledger.FaucetTag.BuildOutputScript(),
		Fees:         submitted.Fees,
		Submitted:    submitted.Transactions,
		Background:   background,
	}
}

func (c *chain) loadBackgroundOutputs(height bitcoin.Height) (*traffic.Outputs, error) {
	if height == 0 {
		return &traffic.Outputs{}, nil
	}
	return c.getOutputLoader(height)()
}

func (c *chain) getOutputLoader(height bitcoin.Height) outputLoader {
	node := c.tip.Ancestor(height)
	load, isCached := c.outputCache.Get(node)
	if !isCached {
		load = sync.OnceValues(func() (*traffic.Outputs, error) {
			record, err := c.readBlock(node.Hash())
			if err != nil {
				return nil, err
			}
			return traffic.Encoding(record.Raw[record.PrefixLength:]).ListOutputs(), nil
		})
		c.outputCache.Add(node, load)
	}
	return load
}
