package anchoring

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

// ImportedCoins buffers the wallet's outputs in a snapshot, whose blocks the driver cannot scan. It
// outlasts an epoch, and is safe for concurrent use.
type ImportedCoins struct {
	// Key is the public half of Config.Key.
	Key *btcec.PublicKey

	mutex     sync.Mutex
	outpoints []wire.OutPoint
	maxHeight bitcoin.Height
}

// ObserveOutputs gives the wallet its unspent outputs among the records of a snapshot.
func (c *ImportedCoins) ObserveOutputs(records []recordstore.Record) {
	scriptHash := sha256.Sum256(publisher.WalletScript(c.Key))
	for index := range records {
		if record := &records[index]; record.ScriptHash == scriptHash && record.SpentHeight == 0 {
			c.addRecord(record)
		}
	}
}

func getOutpoint(record *recordstore.Record) wire.OutPoint {
	txid := record.ID
	copy(txid[bitcoin.OutputIDPrefixBytes:], record.TxidSuffix[:])
	return wire.OutPoint{Hash: bitcoin.FromDisplayOrder(txid), Index: binary.BigEndian.Uint32(record.ID[bitcoin.OutputIDPrefixBytes:])}
}

func (c *ImportedCoins) addRecord(record *recordstore.Record) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.outpoints, c.maxHeight = append(c.outpoints, getOutpoint(record)), max(c.maxHeight, record.Height)
}

// takeOutpoints empties the buffer once the index has reached all of its outputs.
func (c *ImportedCoins) takeOutpoints(tipHeight bitcoin.Height) (outpoints []wire.OutPoint) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if tipHeight >= c.maxHeight {
		outpoints, c.outpoints = c.outpoints, nil
	}
	return outpoints
}
