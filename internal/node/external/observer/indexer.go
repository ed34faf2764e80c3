package observer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	// readAheadBlocks is the number of blocks that are checked and prepared in parallel.
	readAheadBlocks = 4
	// progressLogInterval is the time that the indexer must stay busy before it logs its progress.
	progressLogInterval = 10 * time.Second
)

// indexer is the one goroutine that writes to the output index and prunes the bodies of the pinned chain.
type indexer struct {
	*Observer
	// executedPin is the saved pin, or nil before the first one of this run.
	executedPin *headertree.Node
	// pruneHorizon is the highest ancestor of executedPin whose body is not retained.
	pruneHorizon *headertree.Node
}

type preparedBlock struct {
	block *outputindex.PreparedBlock
	err   error
}

func newIndexer(o *Observer) *indexer {
	return &indexer{Observer: o, pruneHorizon: o.Headers().Genesis()}
}

func (x *indexer) run(ctx context.Context) error {
	lastLogTime := time.Now()
	for ctx.Err() == nil {
		_, changed := x.events.Watch()
		x.mutex.Lock()
		batch, pinHash := x.scheduler.planIndexBatch(), x.scheduler.executedPinHash
		hasExecutionStarted := x.scheduler.requestedPinHash != chainhash.Hash{}
		x.mutex.Unlock()
		if err := x.applyExecutedPin(x.Headers().Get(pinHash)); err != nil {
			return err
		}
		if !hasExecutionStarted && x.executedPin != nil && x.executedPin.Height() > 0 && x.index.HasBlock(x.executedPin) {
			x.prepareScriptQueries(x.executedPin)
		}
		if len(batch) == 0 {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			lastLogTime = time.Now()
			continue
		}
		if time.Since(lastLogTime) >= progressLogInterval {
			x.config.Logger.Info("indexing external blocks", "height", batch[0].node.Height(), "header_height", x.headers.getHeight())
			lastLogTime = time.Now()
		}
		if err := x.connectBatch(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// connectBatch stops at the first block that it cannot connect. It returns only local failures.
func (x *indexer) connectBatch(ctx context.Context, batch []indexTask) error {
	if err := x.store.Sync(); err != nil {
		return err
	}
	if first := batch[0]; !x.index.HasBlock(first.node.Parent()) {
		if err := x.index.LowerFloor(ctx, first.target); err != nil && !errors.Is(err, errkind.ErrUnavailable) {
			return fmt.Errorf("restore the output index at external block %s: %w", first.node.Parent().Ref(), err)
		}
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	var results []chan preparedBlock
	for i, task := range batch {
		for _, ahead := range batch[len(results):min(i+readAheadBlocks, len(batch))] {
			result := make(chan preparedBlock, 1)
			results = append(results, result)
			readers.Go(func() { result <- x.prepareBlock(ahead) })
		}
		switch err := x.connectBlock(task, <-results[i]); {
		case errors.Is(err, errkind.ErrInvalid):
			x.config.Logger.Warn("rejected an invalid external block", "block", task.node.Ref(), "error", err)
			x.updateScheduler(func(s *scheduler) { s.recordInvalid(task.node) })
			return nil
		case errors.Is(err, errkind.ErrUnavailable):
			// The body or the connected parent is gone, which the next plan takes into account.
			return nil
		case err != nil:
			return fmt.Errorf("index external block %s: %w", task.node.Ref(), err)
		case ctx.Err() != nil:
			return nil
		}
	}
	return nil
}

// prepareBlock does all work on a block that does not depend on the index.
func (x *indexer) prepareBlock(task indexTask) preparedBlock {
	block, err := x.loadBlock(task.node.Hash())
	if err != nil {
		return preparedBlock{err: err}
	}
	x.indexedBlocks.Add(block.Hash, block)
	x.unindexedBlocks.Remove(block.Hash)
	if x.config.ReplayDirectory != "" {
		if err := block.CheckCommitment(); err != nil {
			return preparedBlock{err: errkind.Corruptf("the stored body does not match its header: %s", err.Error())}
		}
	}
	if task.mode == outputindex.Validate {
		if err := block.CheckStructure(); err != nil {
			return preparedBlock{err: err}
		}
	}
	return preparedBlock{block: outputindex.PrepareBlock(task.node, block)}
}

func (x *indexer) connectBlock(task indexTask, prepared preparedBlock) error {
	if prepared.err != nil {
		return prepared.err
	}
	if err := x.index.ConnectBlock(prepared.block, task.mode); err != nil {
		return err
	}
	x.updateScheduler(func(s *scheduler) { s.recordConnected(task.node) })
	// Initial sync and rebuilds download old bodies only to index them.
	if x.pruneHorizon.Contains(task.node) {
		return x.store.DeleteBody(task.node.Hash())
	}
	return nil
}

// applyExecutedPin saves pin, then lets the index and the block store prune relative to it.
// pin is nil while its header is unknown.
func (x *indexer) applyExecutedPin(pin *headertree.Node) error {
	if pin == nil {
		return nil
	}
	if x.index.RetainChanges(x.scripts.FindResumeHeight(pin)); pin == x.executedPin {
		return x.pruneBodies() // A reader may have advanced.
	}
	if genesisPin := x.config.GenesisPin; pin.Hash() == genesisPin.Hash && !pin.Ref().Equal(genesisPin) {
		return fmt.Errorf("genesis pin %s with work %s contradicts its header, which has height %d and work %s",
			genesisPin, genesisPin.Work, pin.Height(), pin.Ref().Work)
	}
	if err := x.store.SaveExecutedPin(pin.Hash()); err != nil {
		return err
	}
	if err := x.index.SetExecutedPin(pin); err != nil {
		return fmt.Errorf("set executed pin %s: %w", pin.Ref(), err)
	}
	x.executedPin = pin
	return x.pruneBodies()
}

// pruneBodies deletes old bodies of the executed pin's chain only. Any body off that chain may
// belong to an orphaned pin, and is left to PruneForkBodies.
func (x *indexer) pruneBodies() error {
	if x.config.Archive {
		return nil
	}
	horizon := x.findPruneHorizon(x.executedPin)
	for _, node := range headertree.ListPath(headertree.FindFork(x.pruneHorizon, horizon), horizon) {
		if err := x.store.DeleteBody(node.Hash()); err != nil {
			return err
		}
	}
	x.pruneHorizon = horizon
	return nil
}
