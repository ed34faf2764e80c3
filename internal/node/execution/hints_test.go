package execution_test

import (
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/protocol"
)

// hintedEntries has transfers, then a transaction without replay protection, then a malformed entry.
type hintedEntries struct {
	leader  *executiontest.Harness
	entries [][]byte
	// hints has those of the leader, which are zero for the last two entries.
	hints [][]byte
}

func signHintedEntries(t *testing.T, transferCount int) *hintedEntries {
	leader := newHarness(t)
	var entries [][]byte
	for index := range transferCount {
		entries = append(entries, leader.SignCall(leader.Accounts[index%len(leader.Accounts)], &common.Address{0xee}, nil))
	}
	unprotected, err := types.MustSignNewTx(leader.Accounts[0].Key, types.HomesteadSigner{}, &types.LegacyTx{
		Nonce: leader.Accounts[0].Nonce, Gas: params.TxGas, GasPrice: big.NewInt(executiontest.GasFeeCap), To: &common.Address{0xee},
	}).MarshalBinary()
	require.NoError(t, err)
	entries = append(entries, unprotected, []byte{0xff})
	leader.Config.Transactions.DecodeBatch(entries, nil)
	return &hintedEntries{leader, entries, slices.Collect(slices.Chunk(leader.Chain.BuildHints(entries), protocol.SenderHintBytes))}
}

// executeWithHints uses a new node, whose cache has the first cachedCount entries.
func (e *hintedEntries) executeWithHints(t *testing.T, hints [][]byte, cachedCount int) *execution.Block {
	voter := newReplica(t, e.leader.Config.Views)
	voter.Config.Transactions = execution.NewTransactionCache(voter.Network)
	voter.Reopen()
	voter.Config.Transactions.DecodeBatch(e.entries[:cachedCount], nil)
	payload := e.leader.NewPayload(e.leader.GetHeadPayload(), nil, e.entries...)
	payload.SenderHints = slices.Concat(hints...)
	return voter.ExecutePayload(payload.Seal())
}

func requireDiscounts(t *testing.T, unhinted, hinted *execution.Block, discountCount int) {
	require.Equal(t, unhinted.ReceiptHash(), hinted.ReceiptHash())
	require.Equal(t, unhinted.Senders, hinted.Senders)
	discount := protocol.GetCurrentRules().Rates.HintDiscount
	require.Positive(t, discount)
	require.Equal(t, protocol.Work{Total: int64(discountCount) * discount}, unhinted.GetWorkReport().Paid.Subtract(hinted.GetWorkReport().Paid))
}

func TestDiscountDependsOnTheHintsAndNotOnTheCache(t *testing.T) {
	t.Parallel()
	const transferCount = 60
	signed := signHintedEntries(t, transferCount)
	hints, unhinted := signed.hints, signed.executeWithHints(t, nil, 0)
	require.Len(t, unhinted.Receipts, transferCount+1)
	replaceHint := func(index int, hint []byte) [][]byte {
		return slices.Replace(slices.Clone(hints), index, index+1, hint)
	}

	for name, test := range map[string]struct {
		hints                        [][]byte
		discountCount, verifiedCount int
	}{
		"correct":                   {hints, transferCount, transferCount},
		"one zero":                  {replaceHint(3, hints[transferCount]), transferCount - 1, transferCount - 1},
		"first wrong":               {replaceHint(0, hints[1]), 0, 0},
		"last wrong":                {replaceHint(transferCount-1, hints[1]), 0, 0},
		"without replay protection": {replaceHint(transferCount, hints[0]), 0, transferCount},
		"for a malformed entry":     {replaceHint(transferCount+1, hints[0]), 0, transferCount},
	} {
		t.Run(name, func(t *testing.T) {
			expected := signed.executeWithHints(t, test.hints, 0)
			requireDiscounts(t, unhinted, expected, test.discountCount)
			require.Equal(t, test.verifiedCount, expected.BatchVerifiedCount)
			// The uncached entries are verified together, are recovered, or are absent.
			for _, cachedCount := range []int{10, 50, len(signed.entries)} {
				require.Equal(t, expected.Hash(), signed.executeWithHints(t, test.hints, cachedCount).Hash(), fmt.Sprint(cachedCount, " cached entries"))
			}
		})
	}
}

func TestWrongHintDeniesTheDiscountOnlyToItsBatch(t *testing.T) {
	t.Parallel()
	const secondBatchLength = 5
	signed := signHintedEntries(t, protocol.HintBatchLength+secondBatchLength)
	unhinted := signed.executeWithHints(t, nil, len(signed.entries))
	for wrongIndex, discountCount := range map[int]int{protocol.HintBatchLength - 1: secondBatchLength, protocol.HintBatchLength: protocol.HintBatchLength} {
		hints := slices.Replace(slices.Clone(signed.hints), wrongIndex, wrongIndex+1, signed.hints[0])
		requireDiscounts(t, unhinted, signed.executeWithHints(t, hints, 0), discountCount)
	}
}
