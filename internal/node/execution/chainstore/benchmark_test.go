package chainstore

import (
	"flag"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
)

var historyBlockCount = flag.Int("history.blocks", 3000, "blocks in BenchmarkHistory; the mission load adds 18,000 an hour")

const (
	transactionsPerBlock = 600
	borrowerCount        = 100_000
	// auditedPositionCount is the mean of the mission's audits.
	auditedPositionCount = 170
)

var lendAddress, tokenAddress = common.Address{1}, common.Address{2}

func encodeWord(value int) common.Hash { return common.BigToHash(big.NewInt(int64(value))) }

// blockGenerator imitates the sizes and events of the mission's blocks. The topic of a borrower is its Zipf rank.
type blockGenerator struct {
	*rand.Rand
	source *rand.ChaCha8
}

// drawWords returns ABI words with significantBytes random bytes each.
func (g blockGenerator) drawWords(count, significantBytes int) []byte {
	words := make([]byte, count*common.HashLength)
	for word := range slices.Chunk(words, common.HashLength) {
		_, _ = g.source.Read(word[common.HashLength-significantBytes:]) // It never fails.
	}
	return words
}

func (g blockGenerator) drawOperation() (input []byte, logs []*types.Log) {
	account := encodeWord(int(math.Pow(borrowerCount, g.Float64())))
	newLog := func(address common.Address, event byte, wordCount int, topics ...common.Hash) *types.Log {
		return &types.Log{Address: address, Topics: append([]common.Hash{{event, event}}, topics...), Data: g.drawWords(wordCount, 5)}
	}
	transfer, input := newLog(tokenAddress, 1, 1, account, common.BytesToHash(lendAddress[:])), g.drawWords(2, common.AddressLength)
	switch percent := g.IntN(100); {
	case percent < 30:
		return input, []*types.Log{newLog(lendAddress, 2, 2, account)}
	case percent < 76:
		return input, []*types.Log{newLog(lendAddress, 3, 3, account), transfer}
	case percent < 86:
		return input, []*types.Log{newLog(lendAddress, 4, 3, common.Hash(g.drawWords(1, 20)), common.Hash(g.drawWords(1, 32)))}
	case percent < 96:
		return input, []*types.Log{transfer}
	default:
		return g.drawWords(2*auditedPositionCount, 26), []*types.Log{newLog(lendAddress, 5, auditedPositionCount), newLog(common.Address{3}, 6, 1)}
	}
}

func (g blockGenerator) drawBlock(height protocol.Height, transactionCount uint64) *Block {
	block := &Block{Payload: protocol.PayloadHeader{Height: height}, Senders: make([]common.Address, transactionCount)}
	var transactions types.Transactions
	for index := range transactionCount {
		input, logs := g.drawOperation()
		transaction := types.NewTx(&types.DynamicFeeTx{
			To: &lendAddress, Data: input, R: new(big.Int).SetBytes(g.drawWords(1, 32)), S: new(big.Int).SetBytes(g.drawWords(1, 32)),
		})
		transactions = append(transactions, transaction)
		block.Receipts = append(block.Receipts, &types.Receipt{Status: 1, CumulativeGasUsed: 300_000 * index, TxHash: transaction.Hash(), Logs: logs})
	}
	header := &types.Header{Number: new(big.Int).SetUint64(uint64(height)), BaseFee: new(big.Int)}
	block.Block = types.NewBlockWithHeader(header).WithBody(types.Body{Transactions: transactions})
	return block
}

// BenchmarkHistory reads blocks that are in the page cache, and in no cache of the node.
func BenchmarkHistory(b *testing.B) {
	store := openTestStore(b)
	generator := store.generator
	var (
		hashes []common.Hash
		err    error
	)
	for range *historyBlockCount - 1 {
		block, _ := store.finalizeBlock(transactionsPerBlock)
		require.NoError(b, store.AppendBlock(block))
		hashes = append(hashes, block.Receipts[0].TxHash)
	}
	require.NoError(b, store.database.Flush())

	// The borrower of rank r has an event in about 40/r of the blocks.
	for _, query := range []struct {
		name string
		rank int
	}{{"Logs/Absent", 0}, {"Logs/Rare", 4000}, {"Logs/Frequent", 40}} {
		b.Run(query.name, func(b *testing.B) {
			filter := LogFilter{
				To: protocol.Height(*historyBlockCount - 1), Addresses: []common.Address{lendAddress},
				Topics: [][]common.Hash{nil, {encodeWord(query.rank)}}, MaxLogs: math.MaxInt,
			}
			var logs []*types.Log
			for b.Loop() {
				logs, err = store.FilterLogs(b.Context(), filter)
				require.NoError(b, err)
			}
			require.Equal(b, query.rank == 0, len(logs) == 0)
			b.ReportMetric(float64(len(logs)), "logs")
		})
	}
	b.Run("Transaction", func(b *testing.B) {
		for b.Loop() {
			_, err := store.GetTransaction(TransactionLocation{protocol.Height(1 + generator.IntN(len(hashes))), generator.UintN(transactionsPerBlock)})
			require.NoError(b, err)
		}
	})
	for name, getHash := range map[string]func() common.Hash{
		"Location/Present": func() common.Hash { return hashes[generator.IntN(len(hashes))] },
		"Location/Absent":  func() common.Hash { return common.Hash(generator.drawWords(1, common.HashLength)) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _, err := store.GetTransactionLocation(getHash(), getNoCachedBlock)
				require.NoError(b, err)
			}
		})
	}
	b.Run("Encode", func(b *testing.B) {
		block, payload := store.finalizeBlock(transactionsPerBlock)
		for b.Loop() {
			store.EncodeBlock(block, payload)
		}
	})
	b.Run("Append", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			encoded := store.EncodeBlock(store.finalizeBlock(transactionsPerBlock))
			b.StartTimer()
			require.NoError(b, store.AppendEncodedBlock(encoded))
		}
	})
	b.Run("Block", func(b *testing.B) {
		for b.Loop() {
			_, err := store.GetBlock(protocol.Height(generator.IntN(*historyBlockCount)))
			require.NoError(b, err)
		}
	})
}
