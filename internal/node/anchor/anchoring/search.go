package anchoring

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// maxSearchedRecords is the number of index records after which one step starts no further range.
const maxSearchedRecords = 1 << 16

// startCoinSearch schedules a pass over the output index, for coins that the scanned blocks do not show.
func (d *driver) startCoinSearch() { d.unsearchedRangeCount = outputindex.RangeCount }

// searchCoins continues that pass at the scanned block. It also adds recently spent coins, which a reorg can restore.
func (d *driver) searchCoins() error {
	scriptHash := sha256.Sum256(publisher.WalletScript(d.config.Key.PubKey()))
	for recordCount := 0; d.unsearchedRangeCount > 0 && recordCount < maxSearchedRecords; d.unsearchedRangeCount-- {
		err := d.config.Observer.ScanOutputs(d.scanned.Hash(), byte(d.unsearchedRangeCount-1), func(record *recordstore.Record) {
			if recordCount++; record.ScriptHash == scriptHash && int64(record.Value) >= d.status.Load().MinCoinValue {
				d.publisher.AddCoin(getOutpoint(record), max(record.Height, record.SpentHeight))
			}
		})
		if errors.Is(err, errkind.ErrUnavailable) {
			return nil // the next step retries
		}
		if err != nil {
			return fmt.Errorf("search the output index for the anchor wallet's coins: %w", err)
		}
	}
	return nil
}
