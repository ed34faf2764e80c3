package observer

import (
	"context"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/durablefs"
)

const (
	diskCheckInterval = 250 * time.Millisecond
	// minFreeBytesWithUndoFiles exceeds durablefs.ReservedBytes, so that undo files go before any work is abandoned.
	minFreeBytesWithUndoFiles = 2 * durablefs.ReservedBytes
	// reclaimLogInterval is the least time between two warnings about deleted undo files.
	reclaimLogInterval = time.Minute
)

// measureFreeBytes returns the free space on the disk of the indexes.
func (o *Observer) measureFreeBytes() (uint64, error) {
	usage, err := o.config.GetDiskUsage(o.config.IndexDirectory)
	return usage.AvailBytes, err
}

// isDiskFull leaves a failed measurement to reclaimDiskSpace.
func (o *Observer) isDiskFull() bool {
	freeBytes, err := o.measureFreeBytes()
	return err == nil && freeBytes < durablefs.ReservedBytes
}

// reclaimDiskSpace deletes the oldest undo files while the disk is nearly full. Without them a deep reorg takes longer,
// but a failed write would stop the node.
func (o *Observer) reclaimDiskSpace(ctx context.Context) error {
	var lastLogTime time.Time
	for concurrency.Sleep(ctx, diskCheckInterval) {
		freeBytes, err := o.measureFreeBytes()
		if err != nil {
			return err
		}
		if freeBytes >= minFreeBytesWithUndoFiles {
			continue
		}
		deletedBytes, err := o.index.DeleteOldestUndoFiles(minFreeBytesWithUndoFiles - freeBytes)
		if err != nil {
			return err
		}
		if deletedBytes > 0 && time.Since(lastLogTime) >= reclaimLogInterval {
			o.config.Logger.Warn("the disk is nearly full; deleting the oldest undo files, so a very deep reorg would rebuild the output index", "free_bytes", freeBytes)
			lastLogTime = time.Now()
		}
	}
	return nil
}
