package outputindex

import (
	"sync"
	"sync/atomic"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/external/headertree"
	"github.com/pinchain/pinchain/internal/external/outputindex/recordstore"
)

// maxCachedTransactions bounds view.visibleRecords, which is emptied when it is full.
const maxCachedTransactions = 1 << 16

// view implements external.View. It applies the spent window to the records of reader.
type view struct {
	reader      *reader
	pin         *headertree.Node
	spentWindow uint32
	headers     *headertree.Tree

	// visibleRecords caches findVisibleRecord. It may scan thousands of expired outputs that are
	// still on disk, and repeating a query must not repeat that scan.
	visibleRecords   sync.Map
	cacheInsertCount atomic.Int64
}

func (v *view) Pin() external.BlockRef { return v.pin.Ref() }

func (v *view) GetOutput(outpoint wire.OutPoint) (external.Output, error) {
	var records [1]recordstore.Record
	if err := v.reader.readRecords([]external.OutputID{external.NewOutputID(outpoint)}, records[:]); err != nil {
		return external.Output{}, err
	}
	if _, suffix := splitTxid(outpoint.Hash); records[0].TxidSuffix != suffix {
		return external.Output{}, nil
	}
	return v.newOutput(records[0]), nil
}

func (v *view) GetOutputsByID(ids []external.OutputID, outputs []external.Output) error {
	records := make([]recordstore.Record, len(ids))
	if err := v.reader.readRecords(ids, records); err != nil {
		return err
	}
	for index, record := range records {
		outputs[index] = v.newOutput(record)
	}
	return nil
}

func (v *view) GetConfirmations(txid chainhash.Hash) (uint32, error) {
	prefix, suffix := splitTxid(txid)
	record, err := v.findVisibleRecord(prefix)
	if err != nil || record.TxidSuffix != suffix {
		return 0, err
	}
	return v.newOutput(record).Confirmations, nil
}

// findVisibleRecord returns any record of a transaction that is not absent, or the zero Record.
func (v *view) findVisibleRecord(prefix recordstore.TxidPrefix) (recordstore.Record, error) {
	if cached, found := v.visibleRecords.Load(prefix); found {
		return cached.(recordstore.Record), nil
	}
	record, err := v.reader.findTransactionRecord(prefix, func(candidate recordstore.Record) bool {
		return v.getStatus(candidate) != external.StatusAbsent
	})
	if err != nil {
		return recordstore.Record{}, err
	}
	if v.cacheInsertCount.Add(1)%maxCachedTransactions == 0 {
		v.visibleRecords.Clear()
	}
	v.visibleRecords.Store(prefix, record)
	return record, nil
}

func (v *view) GetHeader(height external.Height) (wire.BlockHeader, bool) {
	node := v.pin.Ancestor(height)
	if node == nil {
		return wire.BlockHeader{}, false
	}
	return node.Header(), true
}

func (v *view) ContainsBlock(blockHash chainhash.Hash) bool {
	node := v.headers.Get(blockHash)
	return node != nil && v.pin.Contains(node)
}

func (v *view) Release() { v.reader.release() }

func (v *view) getStatus(record recordstore.Record) external.Status {
	switch {
	case isSpendable(&record):
		return external.StatusUnspent
	case record.Unspendable && v.isInWindow(record.Height):
		return external.StatusUnspendable
	case record.SpentHeight > 0 && v.isInWindow(record.SpentHeight):
		return external.StatusRecentlySpent
	default:
		return external.StatusAbsent
	}
}

func (v *view) isInWindow(height external.Height) bool {
	return uint32(v.pin.Height()-height) < v.spentWindow
}

func (v *view) newOutput(record recordstore.Record) external.Output {
	status := v.getStatus(record)
	if status == external.StatusAbsent {
		return external.Output{}
	}
	return external.Output{
		ID:            record.ID,
		Status:        status,
		Value:         record.Value,
		ScriptHash:    record.ScriptHash,
		Height:        record.Height,
		Confirmations: v.pin.Ref().CountConfirmations(record.Height),
		Coinbase:      record.Coinbase,
		SpentHeight:   record.SpentHeight,
	}
}
