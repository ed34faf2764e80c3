package outputindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/shardstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// undoLog describes the undo files, which hold every version of a generation that a compaction has deleted
// since its floor was at FirstFloorHeight. Only the sole generation of a catalog has one. It is immutable.
type undoLog struct {
	FirstFloorHeight bitcoin.Height `json:"first_floor_height"`
	FileCount        uint32         `json:"file_count"`
}

// floorHold keeps a lowered floor in place, so that both sides of the fork stay readable.
type floorHold struct {
	// target is the block for which the floor was lowered.
	target *headertree.Node
	// expiryHeight is the height of the oldest view above which the replaced chain is no longer needed.
	expiryHeight bitcoin.Height
}

// isNeeded also holds while target can still replace executedPin.
func (h *floorHold) isNeeded(executedPin *headertree.Node, oldestViewHeight bitcoin.Height) bool {
	return oldestViewHeight <= h.expiryHeight || h.target.HasMoreWork(executedPin) && !h.target.Contains(executedPin)
}

func (c catalog) getUndoLog() *undoLog {
	if len(c.generations) != 1 {
		return nil
	}
	return c.generations[0].undo
}

// SetMinUndoHeight lets the next flush delete the undo files that only a fork below height needs.
func (x *Index) SetMinUndoHeight(height bitcoin.Height) { x.minUndoHeight.Store(uint32(height)) }

// DeleteOldestUndoFiles frees at least byteCount bytes, if the undo files have that many, and returns the freed number.
// A fork that needs a deleted file is connected again from genesis.
func (x *Index) DeleteOldestUndoFiles(byteCount uint64) (uint64, error) {
	if x.undoStore == nil {
		return 0, nil
	}
	return x.undoStore.DeleteOldestUndoFiles(byteCount)
}

// advanceFloors returns previous with the floors that executedPin permits. It starts the undo log
// before a compaction can delete a version that a fork at Config.MinUndoHeight needs.
func (x *Index) advanceFloors(previous catalog, executedPin *headertree.Node, oldestViewHeight bitcoin.Height) catalog {
	next := previous.editGenerations(func(edited *generation) {
		if edited.hold != nil && !edited.hold.isNeeded(executedPin, oldestViewHeight) {
			edited.hold = nil
		}
	})
	if depth := bitcoin.Height(x.config.SpentWindow) + x.limits.viewMargin; oldestViewHeight > depth {
		next = next.raiseFloors(executedPin.Ancestor(oldestViewHeight - depth))
	}
	return next.editGenerations(func(edited *generation) {
		if x.undoStore == nil || x.config.MinUndoHeight == nil || len(next.generations) > 1 {
			edited.undo = nil
			return
		}
		minHeight, window := max(*x.config.MinUndoHeight, bitcoin.Height(x.minUndoHeight.Load())), bitcoin.Height(x.config.SpentWindow)
		switch isNeeded := !isWindowRetained(edited.floor.Height(), minHeight, x.config.SpentWindow); {
		case !isNeeded && edited.hold == nil:
			edited.undo = nil
		case isNeeded && edited.undo == nil:
			edited.undo = &undoLog{FirstFloorHeight: previous.generations[0].floor.Height()}
		case isNeeded && minHeight > edited.undo.FirstFloorHeight+window:
			edited.undo = &undoLog{FirstFloorHeight: minHeight - window, FileCount: edited.undo.FileCount}
		}
	})
}

// removeUnusedUndoFiles deletes the files of an earlier undo log, or those that precede the current one. committed is durable.
func (x *Index) removeUnusedUndoFiles(committed catalog) error {
	switch log := committed.getUndoLog(); {
	case x.undoStore == nil:
		return nil
	case log == nil || log.FileCount == 0:
		return x.undoStore.RemoveUndoFiles()
	case x.minUndoHeight.Load() > 0:
		return x.undoStore.TrimUndoFiles(log.FileCount, log.FirstFloorHeight)
	default:
		return nil
	}
}

// compactBase runs count compactions for previous, and returns the catalog that describes their result.
func (x *Index) compactBase(previous catalog, count int) (catalog, error) {
	rule, log := newRetentionRule(previous), previous.getUndoLog()
	if log == nil {
		return previous, x.store.Compact(count, rule.isObsolete)
	}
	header := shardstore.UndoHeader{Number: log.FileCount, FloorHeight: previous.generations[0].floor.Height()}
	next := previous.editGenerations(func(edited *generation) {
		edited.undo = &undoLog{FirstFloorHeight: log.FirstFloorHeight, FileCount: header.Number + 1}
	})
	metadata, err := encodeCatalog(next)
	if err != nil {
		return next, err
	}
	return next, x.undoStore.CompactWithUndo(count, rule.isObsolete, rule[0].all.includesVersion, header, metadata)
}

// FindRestorableFork returns the highest block on the chain of target that LowerFloor would connect. It
// returns nil if that chain does not fork below the floor, or the undo log lacks the spent window of the fork.
func (x *Index) FindRestorableFork(target *headertree.Node) *headertree.Node {
	current := x.state.Load()
	if current == nil || current.catalog.getUndoLog() == nil {
		return nil
	}
	holder := current.catalog.generations[0]
	fork := holder.findFork(target)
	if fork.Height() == 0 || holder.hasBlock(fork) || !isWindowRetained(holder.undo.FirstFloorHeight, fork.Height(), x.config.SpentWindow) {
		return nil
	}
	return fork
}

// LowerFloor connects the result of FindRestorableFork, if there is one, in a time proportional to its depth. It returns
// errkind.ErrUnavailable if an undo file is unreadable, after which only a rebuild connects target, or if ctx ends.
func (x *Index) LowerFloor(ctx context.Context, target *headertree.Node) error {
	x.mutex.Lock()
	x.waitForFlush()
	fork, failure, executedPin := x.FindRestorableFork(target), x.failure, x.executedPin
	if failure != nil || fork == nil || x.isImporting {
		x.mutex.Unlock()
		return failure
	}
	x.flushing, x.stopPacing = true, func() {}
	previous := x.state.Load().catalog
	x.mutex.Unlock()

	floor := fork.Ancestor(getExportFloorHeight(fork, x.config.SpentWindow))
	x.config.Logger.Info("restoring spent outputs for a deep reorg", "fork", fork.Ref(), "floor_height", previous.generations[0].floor.Height())
	err := x.restoreVersions(ctx, previous, floor.Height())
	if err == nil {
		err = x.commitCatalog(previous.editGenerations(func(edited *generation) {
			edited.floor = floor
			edited.hold = &floorHold{target: target, expiryHeight: max(edited.expiryHeight, executedPin.Height()+x.limits.viewMargin)}
		}))
	}
	if errors.Is(err, errkind.ErrUnavailable) {
		x.finishFlush(nil)
	} else {
		x.finishFlush(err)
	}
	return err
}

func (x *Index) commitCatalog(next catalog) error {
	metadata, err := encodeCatalog(next)
	if err == nil {
		err = x.store.Commit(0, nil, metadata)
	}
	if err == nil {
		x.publishBase(next)
	}
	return err
}

// restoreVersions writes the versions that were deleted above floorHeight to the base again. It reads the newest
// file first, so a version never returns before the one that supersedes it, and current is valid after every write.
func (x *Index) restoreVersions(ctx context.Context, current catalog, floorHeight bitcoin.Height) error {
	var batch []recordstore.Version
	for count := current.getUndoLog().FileCount; count > 0; count-- {
		if ctx.Err() != nil {
			return errkind.Unavailablef("restore spent outputs: %w", ctx.Err())
		}
		header, versions, err := x.undoStore.ReadUndoFile(count - 1)
		if err != nil {
			x.config.Logger.Warn("rebuilding the output index", "reason", err.Error())
			return cmp.Or(x.commitCatalog(current.editGenerations(func(edited *generation) { edited.undo = nil })),
				errkind.Unavailablef("undo file %d is unreadable", count-1))
		}
		if header.FloorHeight <= floorHeight {
			break // The base had every version of that floor, so only later deletions matter.
		}
		if batch = append(batch, versions...); len(batch) >= x.limits.restoreBatchVersions {
			if err := x.commitVersions(current, batch); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	return x.commitVersions(current, batch)
}

// commitVersions writes versions, which it sorts, from the highest branch to the lowest. The merges delete nothing.
func (x *Index) commitVersions(current catalog, versions []recordstore.Version) error {
	metadata, err := encodeCatalog(current)
	if err != nil {
		return err
	}
	slices.SortFunc(versions, func(a, b recordstore.Version) int {
		return cmp.Or(cmp.Compare(b.Branch, a.Branch), recordstore.CompareRecords(&a.Record, &b.Record))
	})
	// A version that was restored before is in several files.
	for versions = slices.Compact(versions); len(versions) > 0; {
		var records []*recordstore.Record
		branch := versions[0].Branch
		for ; len(versions) > 0 && versions[0].Branch == branch; versions = versions[1:] {
			records = append(records, &versions[0].Record)
		}
		if err := x.store.Commit(branch, records, metadata); err != nil {
			return fmt.Errorf("restore %d versions of branch %d: %w", len(records), branch, err)
		}
		for dueCount := x.store.ScheduleCompactions(true); dueCount > 0; dueCount -= maxCompactionsPerStep {
			if err := x.store.Compact(min(dueCount, maxCompactionsPerStep), func([]recordstore.Version, int) bool { return false }); err != nil {
				return err
			}
			x.publishBase(current)
		}
	}
	return nil
}
