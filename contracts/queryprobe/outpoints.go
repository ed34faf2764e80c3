// Package queryprobe holds the binding of QueryProbe, the contract with which the benchmark issues
// queries from calldata. The node does not import it.
package queryprobe

import (
	"encoding/binary"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

// PackOutpoints returns the outpoints argument of runQueries.
func PackOutpoints(outpoints []wire.OutPoint) []byte {
	var packed []byte
	for _, outpoint := range outpoints {
		txid := bitcoin.ToDisplayOrder(outpoint.Hash)
		packed = binary.BigEndian.AppendUint32(append(packed, txid[:]...), outpoint.Index)
	}
	return packed
}
