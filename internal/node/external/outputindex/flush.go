package outputindex

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// maxCompactionsPerStep bounds the disk space that an unpaced flush needs beside the base.
const maxCompactionsPerStep = 16

// startFlushIfDue starts a flush of the chain that ends at tip, unless one is running or the chain
// has too few deltas. It ends the pacing of a flush that is falling behind. The caller holds the mutex.
func (x *Index) startFlushIfDue(tip *headertree.Node) {
	if x.flushing {
		if x.blocksSinceFlushStart >= x.limits.minFlushBlocks || x.isCatchingUp() {
			x.stopPacing()
		}
		return
	}
	current := x.state.Load()
	deltas := current.listDeltas(tip)
	if len(deltas) < x.limits.retainedBlocks+x.limits.minFlushBlocks {
		return
	}
	var pacing context.Context
	pacing, x.stopPacing = context.WithCancel(context.Background())
	if x.isCatchingUp() {
		x.stopPacing()
	}
	x.flushing, x.flushStartTime, x.blocksSinceFlushStart = true, time.Now(), 0
	go x.runFlush(pacing, current.catalog, deltas[x.limits.retainedBlocks:], x.executedPin)
}

// isCatchingUp reports whether blocks arrive in a burst that is longer than an ordinary reorg.
func (x *Index) isCatchingUp() bool {
	return x.blocksSinceFlushStart >= x.limits.retainedBlocks && time.Since(x.flushStartTime) < x.limits.maxFlushPause
}

// WaitForFlush completes a running flush without pacing.
func (x *Index) WaitForFlush() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.waitForFlush()
}

// waitForFlush is WaitForFlush for a caller that holds the mutex.
func (x *Index) waitForFlush() {
	for x.flushing {
		x.stopPacing()
		x.flushProgressed.Wait()
	}
}

func (x *Index) runFlush(pacing context.Context, previous catalog, deltas []*delta, executedPin *headertree.Node) {
	err := x.flushDeltas(pacing, previous, deltas, executedPin)
	if err != nil {
		err = fmt.Errorf("flush output index at block %s: %w", deltas[0].node.Ref(), err)
	}
	x.finishFlush(err)
}

// finishFlush admits the next writer of the store. A failure, unless nil, fails every later write.
func (x *Index) finishFlush(failure error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.flushing = false
	x.flushProgressed.Broadcast()
	x.failure = cmp.Or(x.failure, failure)
}

// flushDeltas moves deltas, which are consecutive and newest first, into the base, and then runs the
// compactions that this makes due. Until pacing ends, it runs them singly and pauses before each write.
func (x *Index) flushDeltas(pacing context.Context, previous catalog, deltas []*delta, executedPin *headertree.Node) error {
	tip, parent := deltas[0].node, deltas[len(deltas)-1].node.Parent()
	next := previous.addBlocks(parent, tip, x.limits.getExpiryHeight(tip, executedPin))
	height := x.getOldestViewHeight(executedPin)
	next = next.dropGenerations(func(candidate generation) bool { return candidate.expiryHeight < height })
	next = x.advanceFloors(next, executedPin, height)
	metadata, err := encodeCatalog(next)
	if err != nil {
		return err
	}
	x.pauseFlush(pacing)
	if err := x.store.Commit(previous.selectBranch(parent), mergeAllRecords(deltas), metadata); err != nil {
		return err
	}
	x.cache.advanceTip(x.state.Load(), tip)
	x.publishBase(next)

	if err := x.removeUnusedUndoFiles(next); err != nil {
		return err
	}
	for dueCount := x.store.ScheduleCompactions(pacing.Err() != nil); dueCount > 0; {
		count := 1
		if x.pauseFlush(pacing); pacing.Err() != nil {
			count = min(dueCount, maxCompactionsPerStep)
		}
		dueCount -= count
		if next, err = x.compactBase(next, count); err != nil {
			return err
		}
		x.publishBase(next)
	}
	return nil
}

// pauseFlush waits for a random time, so that validators, which all receive a block at once, do not
// all write at once.
func (x *Index) pauseFlush(pacing context.Context) {
	concurrency.Sleep(pacing, rand.N(x.limits.maxFlushPause+1))
}

// publishBase publishes the current content of the store, with its catalog.
func (x *Index) publishBase(next catalog) {
	base := newSharedSnapshot(x.store.NewSnapshot())
	x.mutex.Lock()
	defer x.mutex.Unlock()
	replaced := x.state.Load()
	x.state.Store(replaced.replaceBase(next, base))
	replaced.base.Release()
	x.flushProgressed.Broadcast()
}
