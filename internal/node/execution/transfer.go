package execution

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/pinchain/pinchain/internal/node/execution/state"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// ExportState returns the canonical records of the state after the block at height. Its errors are
// those of GetState; a block below the head at Open is ErrStatePruned. The caller must close the export.
func (c *Chain) ExportState(ctx context.Context, height protocol.Height) (*state.Export, error) {
	return c.getStates().OpenExport(ctx, height)
}

// Importer builds the state of a block above the head in a new database, while the chain stays readable.
type Importer struct {
	chain        *Chain
	block        *Block
	records      *state.Importer
	closeRecords func() error
	// verified is set from VerifyState until InstallBlock.
	verified *state.Database
}

// StartImport returns an empty Importer for block, which the caller has verified.
func (c *Chain) StartImport(block *Block) (*Importer, error) {
	if headHeight := c.head.Load().Height(); block.Height() <= headHeight {
		return nil, errkind.Unavailablef("block %d is not above the last executed block %d", block.Height(), headHeight)
	}
	records, err := state.OpenImporter(c.stores.config.buildStateConfig(block.Height()))
	if err != nil {
		return nil, err
	}
	return &Importer{chain: c, block: block, records: records, closeRecords: sync.OnceValue(records.Close)}, nil
}

// AddRecords stores one result of state.Export.ReadRecords. Calls may be concurrent, in any order,
// and repeated. Malformed records are errkind.ErrInvalid.
func (i *Importer) AddRecords(ctx context.Context, records []state.Record) error {
	return i.records.AddRecords(ctx, records)
}

// VerifyState follows the last AddRecords. It returns errkind.ErrInvalid unless the stored records
// are exactly the state after the block.
func (i *Importer) VerifyState() error {
	height := i.block.Height()
	root, err := i.records.Commit(height)
	if err := errors.Join(err, i.closeRecords()); err != nil {
		return err
	}
	if root != i.block.Root() {
		return errkind.Invalidf("the imported state has root %s, but block %d has %s", root, height, i.block.Root())
	}
	i.verified, err = state.Open(i.chain.stores.config.buildStateConfig(height), height)
	return err
}

// InstallBlock follows VerifyState. It atomically and durably makes the block the head, and leaves
// a gap below it. It must not overlap Chain.Execute.
func (i *Importer) InstallBlock() error {
	chain, stores := i.chain, i.chain.stores
	if err := stores.backgroundSync.Wait(); err != nil {
		return err
	}
	if err := stores.blocks.AppendImportedBlock(chain.head.Load().Height(), i.block); err != nil {
		return fmt.Errorf("store block %d: %w", i.block.Height(), err)
	}
	// Even a descendant of the block has a state in the replaced database.
	chain.speculator.stopAll()
	defer chain.speculator.resumeAbove(i.block.Height())
	replaced := stores.states
	chain.statesMutex.Lock()
	stores.states, i.verified = i.verified, nil
	chain.setHead(&derivedBlock{Block: i.block, state: stores.states.GetHead()})
	chain.statesMutex.Unlock()
	return errors.Join(replaced.Close(), stores.syncToDisk())
}

// Close deletes whichever of the old and the new state is not the chain's.
func (i *Importer) Close() error {
	err := i.closeRecords()
	if i.verified != nil {
		err = errors.Join(err, i.verified.Close())
	}
	return errors.Join(err, i.chain.stores.removeOtherStates())
}
