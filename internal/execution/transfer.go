package execution

import (
	"context"
	"errors"
	"fmt"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/execution/chainstore"
	"github.com/pinchain/pinchain/internal/execution/state"
	"github.com/pinchain/pinchain/internal/protocol"
)

// ExportState returns the canonical records of the state after the block at height. Its errors are
// those of GetState; a block below the head at Open is ErrStatePruned. The caller must close the export.
func (c *Chain) ExportState(ctx context.Context, height protocol.Height) (*state.Export, error) {
	return c.stores.states.OpenExport(ctx, height)
}

// Importer creates the directory of a chain whose first block is not the genesis block. Open replaces
// an unfinished import with the genesis state, so import into a staging directory, and rename that.
type Importer struct {
	blocks *chainstore.Store
	states *state.Importer
}

// OpenImporter starts or resumes an import in config.Directory, which must hold no block.
func OpenImporter(config Config) (*Importer, error) {
	blocks, err := chainstore.Open(config.buildBlockStoreConfig())
	if err != nil {
		return nil, err
	}
	importer := &Importer{blocks: blocks}
	lastHeight, found, err := blocks.GetLastHeight()
	if found {
		err = fmt.Errorf("%s already holds block %d", config.Directory, lastHeight)
	} else if err == nil {
		importer.states, err = state.OpenImporter(config.buildStateConfig())
	}
	if err != nil {
		return nil, errors.Join(err, blocks.Close())
	}
	return importer, nil
}

// AddRecords durably stores one result of state.Export.ReadRecords. Calls may be concurrent, in any
// order, and repeated. Malformed records are errkind.ErrInvalid.
func (i *Importer) AddRecords(ctx context.Context, records []state.Record) error {
	return i.states.AddRecords(ctx, records)
}

// CommitBlock durably makes block, which the caller has verified, the first block of the chain. It
// returns errkind.ErrInvalid unless the stored records are exactly the state after block.
func (i *Importer) CommitBlock(block *Block) error {
	root, err := i.states.Commit(block.Height())
	if err != nil {
		return err
	}
	if root != block.Root() {
		return errkind.Invalidf("the imported state has root %s, but block %d has %s", root, block.Height(), block.Root())
	}
	if err := i.blocks.AppendBlock(block); err != nil {
		return err
	}
	return i.blocks.Sync()
}

// Close releases the directory. No other call may overlap or follow it.
func (i *Importer) Close() error { return errors.Join(i.states.Close(), i.blocks.Close()) }
