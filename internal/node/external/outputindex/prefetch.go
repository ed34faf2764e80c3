package outputindex

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

func (v *view) ExceedsMemory() bool {
	base, isOnDisk := v.reader.base.Snapshot.(recordstore.DiskSnapshot)
	return isOnDisk && base.ExceedsMemory()
}

func (v *view) EnableCacheFill() { v.fillsCache = true }

func (v *view) StartOutputReads(ids []bitcoin.OutputID) (wait func()) {
	base, isOnDisk := v.reader.base.Snapshot.(recordstore.DiskSnapshot)
	if !isOnDisk {
		return nil
	}
	query := v.reader.acquireLookup()
	defer query.release()
	query.probeCache(v, ids)
	return base.StartReads(slices.DeleteFunc(query.uncachedIDs, func(id bitcoin.OutputID) bool { return v.reader.findInDeltas(&id) != nil }))
}

func (v *view) StartConfirmationReads(txids []chainhash.Hash) (wait func()) {
	return v.StartOutputReads(appendSummaryIDs(nil, txids))
}

func appendSummaryIDs(ids []bitcoin.OutputID, txids []chainhash.Hash) []bitcoin.OutputID {
	for _, txid := range txids {
		ids = append(ids, bitcoin.NewOutputID(wire.OutPoint{Hash: txid, Index: summaryVout}))
	}
	return ids
}
