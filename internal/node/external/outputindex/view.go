package outputindex

import (
	"encoding/binary"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

// maxIDsPerRead keeps the buffers of a large batch in the L2 cache.
const maxIDsPerRead = 512

// View is a view of the output index, with what the script index needs of it.
type View interface {
	bitcoin.DiskView
	// GetOutputsWithTxids is GetOutputsByID with the outpoint of each output that is not absent.
	GetOutputsWithTxids(ids []bitcoin.OutputID) ([]bitcoin.ListedOutput, error)
	// NewExporter returns an Exporter at the pin, which the caller must release. It may outlast the view.
	NewExporter() *Exporter
}

// view implements View. It applies the spent window to the records of reader.
type view struct {
	reader  *reader
	cache   *unspentCache
	pin     *headertree.Node
	window  spentWindow
	headers *headertree.Tree
	// fillsCache is false for queries that pay no fee, which must evict no record.
	fillsCache bool
	// filler is nil, except in an execution view whose pin is below the tip of cache.
	filler *cacheFiller
}

func (v *view) Pin() bitcoin.BlockRef { return v.window.pin }

func (v *view) GetOutput(outpoint wire.OutPoint) (bitcoin.Output, error) {
	var outputs [1]bitcoin.Output
	err := v.GetOutputs([]wire.OutPoint{outpoint}, outputs[:])
	return outputs[0], err
}

func (v *view) GetOutputs(outpoints []wire.OutPoint, outputs []bitcoin.Output) error {
	query := v.reader.acquireLookup()
	defer query.release()
	for start := 0; start < len(outpoints); start += maxIDsPerRead {
		chunk := outpoints[start:min(start+maxIDsPerRead, len(outpoints))]
		query.outpointIDs = query.outpointIDs[:0]
		for _, outpoint := range chunk {
			query.outpointIDs = append(query.outpointIDs, bitcoin.NewOutputID(outpoint))
		}
		probes, err := query.readThroughCache(v, query.outpointIDs)
		if err != nil {
			return err
		}
		for index := range probes {
			// An id omits the last bytes of the txid.
			if record := probes[index].record; record.TxidSuffix == getTxidSuffix(&chunk[index].Hash) {
				v.convertRecord(record, &outputs[start+index])
			} else {
				outputs[start+index] = bitcoin.Output{}
			}
		}
	}
	return nil
}

func (v *view) GetOutputsByID(ids []bitcoin.OutputID, outputs []bitcoin.Output) error {
	query := v.reader.acquireLookup()
	defer query.release()
	for start := 0; start < len(ids); start += maxIDsPerRead {
		probes, err := query.readThroughCache(v, ids[start:min(start+maxIDsPerRead, len(ids))])
		if err != nil {
			return err
		}
		for index := range probes {
			v.convertRecord(probes[index].record, &outputs[start+index])
		}
	}
	return nil
}

func (v *view) GetOutputsWithTxids(ids []bitcoin.OutputID) ([]bitcoin.ListedOutput, error) {
	query := v.reader.acquireLookup()
	defer query.release()
	records, err := query.readRecords(ids)
	if err != nil {
		return nil, err
	}
	outputs := make([]bitcoin.ListedOutput, len(ids))
	for index := range records {
		if v.convertRecord(&records[index], &outputs[index].Output); outputs[index].Status != bitcoin.StatusAbsent {
			txid := ids[index]
			copy(txid[bitcoin.OutputIDPrefixBytes:], records[index].TxidSuffix[:])
			outputs[index].Outpoint = wire.OutPoint{Hash: bitcoin.FromDisplayOrder(txid), Index: binary.BigEndian.Uint32(ids[index][bitcoin.OutputIDPrefixBytes:])}
		}
	}
	return outputs, nil
}

func (v *view) NewExporter() *Exporter {
	v.reader.base.referenceCount.Add(1)
	return &Exporter{reader: new(*v.reader), floorHeight: getExportFloorHeight(v.pin, v.window.blockCount)}
}

func (v *view) GetConfirmations(txid chainhash.Hash) (uint32, error) {
	var counts [1]uint32
	err := v.GetConfirmationsBatch([]chainhash.Hash{txid}, counts[:])
	return counts[0], err
}

func (v *view) GetConfirmationsBatch(txids []chainhash.Hash, counts []uint32) error {
	query := v.reader.acquireLookup()
	defer query.release()
	clear(counts)
	for start := 0; start < len(txids); start += maxIDsPerRead {
		chunk := txids[start:min(start+maxIDsPerRead, len(txids))]
		query.outpointIDs = appendSummaryIDs(query.outpointIDs[:0], chunk)
		// A summary is adjacent to the outputs of its transaction, so this batch also prefetches them.
		summaries, err := query.readRecords(query.outpointIDs)
		if err != nil {
			return err
		}
		for index := range chunk {
			record, err := query.findTransaction(recordstore.TxidPrefix(query.outpointIDs[index][:]), &summaries[index], &v.window)
			if err != nil {
				return err
			}
			if record.TxidSuffix == getTxidSuffix(&chunk[index]) && v.window.getStatus(record) != bitcoin.StatusAbsent {
				counts[start+index] = v.window.pin.CountConfirmations(record.Height)
			}
		}
	}
	return nil
}

func (v *view) GetHeader(height bitcoin.Height) (wire.BlockHeader, bool) {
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

func (v *view) Release() {
	v.reader.release()
	if v.filler != nil {
		v.filler.reader.release()
	}
}

// spentWindow is the blockCount blocks up to pin.
type spentWindow struct {
	pin        bitcoin.BlockRef
	blockCount uint32
}

func (w *spentWindow) getStatus(record *recordstore.Record) bitcoin.Status {
	switch {
	case isSpendable(record):
		return bitcoin.StatusUnspent
	case record.Unspendable && w.containsHeight(record.Height):
		return bitcoin.StatusUnspendable
	case record.SpentHeight > 0 && w.containsHeight(record.SpentHeight):
		return bitcoin.StatusRecentlySpent
	default:
		return bitcoin.StatusAbsent
	}
}

func (w *spentWindow) containsHeight(height bitcoin.Height) bool {
	return uint32(w.pin.Height-height) < w.blockCount
}

// convertRecord stores the answer for record in output.
func (v *view) convertRecord(record *recordstore.Record, output *bitcoin.Output) {
	if output.Status = v.window.getStatus(record); output.Status == bitcoin.StatusAbsent || isSummary(record) {
		*output = bitcoin.Output{}
		return
	}
	output.ID = record.ID
	output.ScriptHash = record.ScriptHash
	output.Value, output.Coinbase = record.Value, record.Coinbase
	output.Height, output.SpentHeight = record.Height, record.SpentHeight
	output.Confirmations = v.window.pin.CountConfirmations(record.Height)
}
