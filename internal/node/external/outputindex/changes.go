package outputindex

import (
	"context"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/longwork"
)

// ListChanges returns the outputs that are unspent at node but not at its parent, and the reverse. The caller must not
// modify them. It calls loadBlock for the blocks that have left memory, and fails as GetHistoricalView does for the parent.
func (x *Index) ListChanges(
	ctx context.Context, node *headertree.Node, loadBlock func(chainhash.Hash) (*rawblock.Block, error),
) (added, removed []*recordstore.Record, _ error) {
	parent, err := x.openHistoricalReader(ctx, node.Parent(), loadBlock)
	if err != nil {
		return nil, nil, err
	}
	defer parent.release()
	changes, err := x.loadDelta(ctx, parent, node, loadBlock)
	if err != nil {
		return nil, nil, err
	}
	// A repeated txid replaces outputs without a record of them in the delta.
	var createdIDs []bitcoin.OutputID
	for index := range changes.records {
		switch record := &changes.records[index]; {
		case isSummary(record):
		case record.Height < node.Height():
			removed = append(removed, record)
		default:
			if isSpendable(record) {
				added = append(added, record)
			}
			if index == 0 || changes.records[index-1].ID != record.ID {
				createdIDs = append(createdIDs, record.ID)
			}
		}
	}
	query := parent.acquireLookup()
	defer query.release()
	replaced, err := query.readRecords(createdIDs)
	for index := range replaced {
		if isSpendable(&replaced[index]) {
			removed = append(removed, new(replaced[index]))
		}
	}
	return added, removed, err
}

// loadDelta returns the delta of node from memory, or else computes it on parent.
func (x *Index) loadDelta(ctx context.Context, parent *reader, node *headertree.Node, loadBlock func(chainhash.Hash) (*rawblock.Block, error)) (*delta, error) {
	if current := x.state.Load(); current != nil {
		if chain := current.listDeltas(node); len(chain) > 0 {
			return chain[0], nil
		}
	}
	return x.computeDelta(ctx, parent, node, loadBlock)
}

func (x *Index) computeDelta(ctx context.Context, parent *reader, node *headertree.Node, loadBlock func(chainhash.Hash) (*rawblock.Block, error)) (*delta, error) {
	if err := longwork.Declare(ctx); err != nil {
		return nil, err
	}
	block, err := loadBlock(node.Hash())
	if err != nil {
		return nil, err
	}
	return PrepareBlock(node, block).completeDelta(parent, Certified, x.config.Params)
}

// ScanUnspent calls visit for each output that is unspent at the pin, until visit returns an error. visit must not retain its argument.
func (e *Exporter) ScanUnspent(visit func(*recordstore.Record) error) error {
	// Only the last record of an id counts.
	var latest recordstore.Record
	visitLatest := func() error {
		if isSpendable(&latest) && !isSummary(&latest) {
			return visit(&latest)
		}
		return nil
	}
	for firstByte := range RangeCount {
		if err := e.ScanRange(recordstore.NewPrefixRange([]byte{byte(firstByte)}), func(record *recordstore.Record) (err error) {
			if record.ID != latest.ID {
				err = visitLatest()
			}
			latest = *record
			return err
		}); err != nil {
			return err
		}
	}
	return visitLatest()
}
