package contracts_test

import (
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts/internal/testcontracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/node/execution/system"
)

var mock = testcontracts.NewMockExternalChain()

// listQueries returns each kind of query whose answer contains no block hash.
func listQueries(outpoints []wire.OutPoint) (queries [][]byte) {
	var (
		ids, txids [][32]byte
		packed     []byte
	)
	for _, outpoint := range outpoints {
		id, txid := bitcoin.NewOutputID(outpoint), bitcoin.ToDisplayOrder(outpoint.Hash)
		ids, txids = append(ids, id), append(txids, txid)
		packed = binary.BigEndian.AppendUint32(append(packed, txid[:]...), outpoint.Index)
		queries = append(queries, mock.PackGetOutput(txid, outpoint.Index), mock.PackGetOutputById(id), mock.PackIsUnspent(id), mock.PackGetConfirmations(txid), mock.PackGetSpender(id))
	}
	return append(queries, mock.PackGetOutputBatch(packed), mock.PackGetOutputBatch(packed[1:]), mock.PackGetOutputByIdBatch(ids),
		mock.PackIsUnspentBatch(ids), mock.PackGetConfirmationsBatch(txids), mock.PackIsOnPinnedChain([32]byte{}),
		mock.PackGetHeader(1000), mock.PackGetReorg(1000), mock.PackGetSuperfinalHeight())
}

// listScriptQueries takes scripts that no coinbase pays, because the mock lacks most of those.
func listScriptQueries(height bitcoin.Height, outputs []*wire.TxOut) (queries [][]byte) {
	for _, output := range outputs {
		scriptHash := sha256.Sum256(output.PkScript)
		for _, number := range []uint8{0, 1, 3, 100, 101} {
			queries = append(queries, mock.PackGetBalance(scriptHash, uint32(number)), mock.PackListOutputs(scriptHash, [32]byte{}, number),
				mock.PackListOutputs(scriptHash, bitcoin.NewOutputCursor(height+bitcoin.Height(number), bitcoin.OutputID{}), 1))
		}
	}
	return queries
}

func TestMockAnswersAsThePrecompileDoes(t *testing.T) {
	f := newFixture(t)
	address := f.ExecuteCalls(0, nil, common.FromHex(testcontracts.MockExternalChainMetaData.Bin))[0].ContractAddress
	base := f.Pin
	outpoints := f.mineOutputs()
	payment, coinbase := f.Pin.Ancestor(base.Ref.Height + 1).Transactions[1], f.Pin.Transactions[0]
	beforeSpend, alias := f.Pin.Parent, outpoints[0]
	alias.Hash[0]++ // the last displayed byte, which the output id omits

	compareAfterCalls := func(inputs ...[]byte) {
		t.Helper()
		for _, receipt := range f.ExecuteCalls(0, &address, inputs...) {
			require.Equal(t, types.ReceiptStatusSuccessful, receipt.Status)
		}
		for _, query := range append(listQueries(append(outpoints, alias)), listScriptQueries(base.Ref.Height, payment.TxOut[1:])...) {
			expected, expectedErr := f.CallContract(t.Context(), ethereum.CallMsg{To: &system.Address, Data: query}, nil)
			actual, err := f.CallContract(t.Context(), ethereum.CallMsg{To: &address, Data: query}, nil)
			require.Equal(t, expectedErr, err, "query %x", query)
			require.Equal(t, expected, actual, "query %x", query)
		}
	}
	packMine := func(blockCount bitcoin.Height) []byte { return mock.PackMineBlocks(big.NewInt(int64(blockCount))) }
	packAdd := func(vout uint32) []byte {
		return mock.PackAddOutput(bitcoin.ToDisplayOrder(payment.TxHash()), vout, uint64(payment.TxOut[vout].Value), payment.TxOut[vout].PkScript)
	}
	compareAfterReorg := func(forkPoint *bitcointest.Block) {
		t.Helper()
		depth := f.Pin.Ref.Height - forkPoint.Ref.Height
		f.MineBranch(forkPoint, int(depth)+1)
		compareAfterCalls(mock.PackReorganizeChain(uint32(depth)))
	}

	f.ExecuteCalls(0, &address, slices.Repeat([][]byte{packMine(1)}, int(base.Ref.Height)+1)...)
	compareAfterCalls(mock.PackSetSpentWindow(lendtest.SpentWindow), packMine(1), packAdd(0), packAdd(1), packAdd(2),
		packMine(2), mock.PackSpendOutputBy(bitcoin.NewOutputID(outpoints[1]), bitcoin.ToDisplayOrder(f.Pin.Transactions[1].TxHash()), 0),
		mock.PackAddCoinbaseOutput(bitcoin.ToDisplayOrder(coinbase.TxHash()), 0, uint64(coinbase.TxOut[0].Value), coinbase.TxOut[0].PkScript))
	for range lendtest.SpentWindow {
		f.MineBlocks(1)
		compareAfterCalls(packMine(1))
	}
	compareAfterReorg(beforeSpend)
	compareAfterReorg(base)
	f.MineBlocks(1, payment)
	compareAfterCalls(packMine(1), packAdd(0), packAdd(1), packAdd(2))
}
