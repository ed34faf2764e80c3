// Package queryprobe holds the binding of QueryProbe, the contract with which the benchmark issues
// queries from calldata. The node does not import it.
package queryprobe

import (
	"encoding/binary"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/internal/external"
)

// PackOutpoints returns the outpoints argument of runQueries.
func PackOutpoints(outpoints []wire.OutPoint) []byte {
	var packed []byte
	for _, outpoint := range outpoints {
		txid := external.ToDisplayOrder(outpoint.Hash)
		packed = binary.BigEndian.AppendUint32(append(packed, txid[:]...), outpoint.Index)
	}
	return packed
}

// ComputeDigest returns the digest in the QueriesAnswered event of a runQueries call whose outpoints
// and txids have these answers. It ignores Output.ID, which the contract checks itself. It shares no
// code with the precompile, whose encoding it checks.
func ComputeDigest(outputs []external.Output, confirmations []uint32) common.Hash {
	var words [][]byte
	for _, output := range outputs {
		summary := make([]byte, common.HashLength)
		if output.Coinbase {
			summary[10] = 1
		}
		summary[11] = byte(output.Status)
		binary.BigEndian.PutUint32(summary[12:], uint32(output.SpentHeight))
		binary.BigEndian.PutUint32(summary[16:], output.Confirmations)
		binary.BigEndian.PutUint32(summary[20:], uint32(output.Height))
		binary.BigEndian.PutUint64(summary[24:], output.Value)
		words = append(words, summary, output.ScriptHash[:])
	}
	for _, count := range confirmations {
		words = append(words, common.LeftPadBytes(binary.BigEndian.AppendUint32(nil, count), common.HashLength))
	}
	return crypto.Keccak256Hash(words...)
}
