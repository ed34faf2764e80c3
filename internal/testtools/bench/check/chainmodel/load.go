package chainmodel

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"runtime"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
)

// loadBatchLength bounds the filtered blocks that wait to be applied.
const loadBatchLength = 256

// blockContent is the part of a block that passes the filter.
type blockContent struct {
	transactions map[common.Hash]*transaction
	spent        []pinapi.Outpoint
}

// Load reads the bodies of pins and their ancestors. The model answers at each of pins, for the
// keys in filter.
func Load(ctx context.Context, source Source, pins []*Block, filter *Filter, spentWindow uint32) (*Model, error) {
	model := &Model{spentWindow: spentWindow, transactions: make(map[common.Hash]*transaction)}
	for batch := range slices.Chunk(listAncestors(pins), loadBatchLength) {
		contents := make([]blockContent, len(batch))
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(runtime.GOMAXPROCS(0))
		for index, block := range batch {
			group.Go(func() error {
				body, err := source.GetBlock(ctx, bitcoin.FromDisplayOrder(block.Hash))
				if err != nil {
					return fmt.Errorf("body of external block %s: %w", block.Hash, err)
				}
				contents[index] = filterBlock(body, filter)
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		for index, block := range batch {
			model.applyBlock(block, contents[index])
		}
	}
	return model, nil
}

// listAncestors returns tips and their ancestors, each once and after its parent. It omits the
// genesis block, whose output is not indexed.
func listAncestors(tips []*Block) (blocks []*Block) {
	isListed := make(map[*Block]bool)
	for _, block := range tips {
		start := len(blocks)
		for ; block.Parent != nil && !isListed[block]; block = block.Parent {
			blocks, isListed[block] = append(blocks, block), true
		}
		slices.Reverse(blocks[start:])
	}
	return blocks
}

func filterBlock(body *wire.MsgBlock, filter *Filter) blockContent {
	content := blockContent{transactions: make(map[common.Hash]*transaction)}
	for index, message := range body.Transactions {
		for _, input := range message.TxIn {
			previous := input.PreviousOutPoint
			if outpoint := (pinapi.Outpoint{Txid: bitcoin.ToDisplayOrder(previous.Hash), Vout: previous.Index}); filter.hasOutpoint(outpoint) {
				content.spent = append(content.spent, outpoint)
			}
		}
		txid, kept := common.Hash(bitcoin.ToDisplayOrder(message.TxHash())), &transaction{isCoinbase: index == 0}
		kept.txidSuffix = [4]byte(txid[txidPrefixBytes:])
		for vout, output := range message.TxOut {
			if filter.hasOutpoint(pinapi.Outpoint{Txid: txid, Vout: uint32(vout)}) {
				kept.addOutput(uint32(vout), output)
				content.transactions[txid] = kept
			}
		}
	}
	return content
}

func (t *transaction) addOutput(vout uint32, output *wire.TxOut) {
	script := output.PkScript
	isUnspendable := len(script) > txscript.MaxScriptSize || bytes.HasPrefix(script, []byte{txscript.OP_RETURN})
	t.outputs = append(t.outputs, Output{
		transaction: t, vout: vout, isUnspendable: isUnspendable, value: uint64(output.Value), scriptHash: sha256.Sum256(script),
	})
}

func (m *Model) applyBlock(block *Block, content blockContent) {
	for txid, created := range content.transactions {
		if m.transactions[txid] == nil {
			m.transactions[txid] = created
		}
		known := m.transactions[txid]
		known.blocks = append(known.blocks, block)
	}
	for _, outpoint := range content.spent {
		if output := m.FindOutput(outpoint); output != nil {
			output.spendingBlocks = append(output.spendingBlocks, block)
		}
	}
}
