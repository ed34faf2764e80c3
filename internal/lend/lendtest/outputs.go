package lendtest

import (
	"context"
	"crypto/sha256"
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
)

// ListOutputs is client.Client.ListOutputs at the head, for a script hash. It sets only the outpoints and the heights,
// and its cursor is an index.
func (n *Node) ListOutputs(_ context.Context, scriptHash string, cursor *common.Hash, count uint64, _ pinapi.BlockID) (page pinapi.OutputPage, _ error) {
	view := n.External.NewView(n.Pin)
	for _, block := range n.Pin.ListBlocksAbove(0) {
		for _, transaction := range block.Transactions {
			for vout, output := range transaction.TxOut {
				if sha256.Sum256(output.PkScript) != common.HexToHash(scriptHash) {
					continue
				}
				if current, err := view.GetOutput(bitcointest.GetOutpoint(transaction, vout)); err != nil {
					return page, err
				} else if current.Status == bitcoin.StatusUnspent {
					outpoint := pinapi.Outpoint{Txid: bitcoin.ToDisplayOrder(transaction.TxHash()), Vout: uint32(vout)}
					page.Outputs = append(page.Outputs, pinapi.ListedOutput{Outpoint: outpoint, Output: pinapi.Output{Height: uint32(block.Ref.Height)}})
				}
			}
		}
	}
	var startIndex uint64
	if cursor != nil {
		startIndex = cursor.Big().Uint64()
	}
	if page.Outputs = page.Outputs[startIndex:]; uint64(len(page.Outputs)) > count {
		page.Outputs, page.NextCursor = page.Outputs[:count], new(common.BigToHash(new(big.Int).SetUint64(startIndex+count)))
	}
	return page, nil
}
