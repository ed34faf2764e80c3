package chainstore

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
)

// ListGaps returns the heights below the last block that the store lacks.
func (s *Store) ListGaps() gaps.Set { return s.gapTracker.Gaps().Load() }

// GetImportedHeight returns the height of the last AppendImportedBlock, or 0.
func (s *Store) GetImportedHeight() (height protocol.Height, err error) {
	err = s.useDatabase(func(database *pebble.DB) error {
		_, err := readRecord(database, []byte{keyImportedHeight}, &height)
		return err
	})
	return height, err
}

// AppendImportedBlock durably makes block the last one, and leaves a gap down to lastHeight.
func (s *Store) AppendImportedBlock(lastHeight protocol.Height, block *Block) error {
	return s.writeBlocks([]*Block{block}, func(batch *pebble.Batch) error {
		if err := batch.Set([]byte{keyImportedHeight}, protocol.MustEncodeRLP(block.Height()), nil); err != nil {
			return err
		}
		return s.gapTracker.CommitGap(batch, gaps.Range{First: lastHeight + 1, Last: block.Height() - 1}, pebble.Sync)
	})
}

// BackfillBlocks stores the nearest ancestors of a stored block, in descending order.
func (s *Store) BackfillBlocks(blocks []*Block) error {
	return s.writeBlocks(blocks, func(batch *pebble.Batch) error {
		heights := gaps.Range{First: blocks[len(blocks)-1].Height(), Last: blocks[0].Height()}
		if err := s.gapTracker.CommitBackfill(batch, heights); err != nil {
			return err
		}
		s.cold.RecordBackfill(heights)
		return nil
	})
}

// PruneBlock deletes the stored block at height, which is neither the first nor the last.
func (s *Store) PruneBlock(height protocol.Height) error {
	return s.deleteBlock(height, func(batch *pebble.Batch) error {
		return s.gapTracker.CommitGap(batch, gaps.Range{First: height, Last: height}, pebble.NoSync)
	})
}
