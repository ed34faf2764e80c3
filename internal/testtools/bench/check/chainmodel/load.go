package chainmodel

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"runtime"
	"slices"
	"sync"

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
	txids        []common.Hash
	// inputs has all of the block's, until the outputs that the batch pays to the scripts of the filter are known.
	inputs []input
}

type input struct {
	spent                        pinapi.Outpoint
	transactionIndex, inputIndex uint32
}

// Load reads the bodies of pins and their ancestors. The model answers at each of pins, for the
// keys in filter, to which it adds the outputs of its scripts.
func Load(ctx context.Context, source Source, pins []*Block, filter *Filter, spentWindow uint32) (*Model, error) {
	model := &Model{spentWindow: spentWindow, transactions: make(map[common.Hash]*transaction), outputsByScript: make(map[common.Hash][]ScriptOutput)}
	outpointsByScript := make(map[common.Hash][]pinapi.Outpoint)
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
				contents[index] = filterBlock(block, body, filter)
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		for index, block := range batch {
			model.addTransactions(block, contents[index].transactions, filter, outpointsByScript)
		}
		var filtering sync.WaitGroup
		for index := range contents {
			filtering.Go(func() {
				contents[index].inputs = slices.DeleteFunc(contents[index].inputs, func(candidate input) bool { return !filter.hasOutpoint(candidate.spent) })
			})
		}
		filtering.Wait()
		for index, block := range batch {
			model.addSpends(block, contents[index])
		}
	}
	for scriptHash, outpoints := range outpointsByScript {
		model.indexScript(scriptHash, outpoints)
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

func filterBlock(block *Block, body *wire.MsgBlock, filter *Filter) blockContent {
	content := blockContent{transactions: make(map[common.Hash]*transaction)}
	for index, message := range body.Transactions {
		for inputIndex, source := range message.TxIn {
			spent := pinapi.Outpoint{Txid: bitcoin.ToDisplayOrder(source.PreviousOutPoint.Hash), Vout: source.PreviousOutPoint.Index}
			content.inputs = append(content.inputs, input{spent, uint32(index), uint32(inputIndex)})
		}
		txid, kept := common.Hash(bitcoin.ToDisplayOrder(message.TxHash())), &transaction{}
		content.txids, kept.txidSuffix = append(content.txids, txid), [4]byte(txid[txidPrefixBytes:])
		for vout, output := range message.TxOut {
			if scriptHash := sha256.Sum256(output.PkScript); filter.scriptHashes[scriptHash] || filter.hasOutpoint(pinapi.Outpoint{Txid: txid, Vout: uint32(vout)}) {
				kept.outputs = append(kept.outputs, Output{
					transaction: kept, firstCreator: block, vout: uint32(vout), isCoinbase: index == 0, isUnspendable: isUnspendable(output.PkScript),
					value: uint64(output.Value), scriptHash: scriptHash,
				})
				content.transactions[txid] = kept
			}
		}
	}
	return content
}

func isUnspendable(script []byte) bool {
	return len(script) > txscript.MaxScriptSize || bytes.HasPrefix(script, []byte{txscript.OP_RETURN})
}

func (m *Model) addTransactions(block *Block, transactions map[common.Hash]*transaction, filter *Filter, outpointsByScript map[common.Hash][]pinapi.Outpoint) {
	for txid, created := range transactions {
		if m.transactions[txid] == nil {
			m.transactions[txid] = created
			for _, output := range created.outputs {
				if outpoint := (pinapi.Outpoint{Txid: txid, Vout: output.vout}); filter.scriptHashes[output.scriptHash] {
					outpointsByScript[output.scriptHash] = append(outpointsByScript[output.scriptHash], outpoint)
					filter.AddOutpoint(outpoint)
				}
			}
		}
		known := m.transactions[txid]
		known.blocks = append(known.blocks, block)
	}
}

func (m *Model) addSpends(block *Block, content blockContent) {
	for _, source := range content.inputs {
		if output := m.FindOutput(source.spent); output != nil {
			output.spends = append(output.spends, spend{block, content.txids[source.transactionIndex], source.inputIndex})
		}
	}
}
