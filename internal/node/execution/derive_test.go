package execution_test

import (
	"encoding/json"
	"errors"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/consensus/misc/eip1559"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

func TestBlockIsStandardEthereumBlock(t *testing.T) {
	h := newHarness(t)
	genesis, pin, sender := h.Chain.Head().Load(), h.External.MineBlock(h.External.Genesis), h.Accounts[0]
	payload := h.NewPayload(h.GetHeadPayload(), pin,
		h.SignCall(sender, nil, program.New().ReturnViaCodeCopy([]byte{0}).Bytes()),
		h.SignCall(sender, &queryLogger, packCoinbaseQuery(pin)),
		h.SignCall(sender, &queryReverter, packCoinbaseQuery(pin)),
	).Seal()
	block := h.ExecutePayload(payload)

	var decoded struct {
		Header       *types.Header
		Transactions types.Transactions
		Receipts     types.Receipts
	}
	encoding, err := json.Marshal(map[string]any{"Header": block.Header(), "Transactions": block.Transactions(), "Receipts": block.Receipts})
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoding, &decoded))
	require.Equal(t, block.Hash(), decoded.Header.Hash())
	require.Equal(t, block.TxHash(), types.DeriveSha(decoded.Transactions, trie.NewStackTrie(nil)))
	require.Equal(t, block.ReceiptHash(), types.DeriveSha(decoded.Receipts, trie.NewStackTrie(nil)))
	require.Len(t, block.Extra(), int(params.MaximumExtraDataSize))

	require.Equal(t, genesis.Hash(), block.ParentHash())
	require.Equal(t, payload.Hash, block.MixDigest())
	require.Equal(t, common.HexToHash(pin.Ref.Hash.String()), *block.BeaconRoot())
	require.Equal(t, crypto.CreateAddress(sender.Address, 0), block.Receipts[0].ContractAddress)
	require.Equal(t, types.ReceiptStatusFailed, block.Receipts[2].Status)
	require.Equal(t, block.GasUsed(), block.Receipts[2].CumulativeGasUsed)
	require.EqualValues(t, 2, block.QueryCount)
	output, err := binding.UnpackGetOutputById(block.Receipts[1].Logs[0].Data)
	require.NoError(t, err)
	require.True(t, output.Coinbase)
}

func TestRejectedTransactionHasNoEffect(t *testing.T) {
	h := newHarness(t)
	sender := h.Accounts[1]
	signQuery := func(edit func(*types.DynamicFeeTx)) []byte {
		return h.SignTransaction(sender, newTransfer(func(tx *types.DynamicFeeTx) {
			tx.To, tx.Gas, tx.Data = &system.Address, 100_000, binding.PackIsUnspent(common.MaxHash)
			edit(tx)
		}))
	}
	otherChain, err := types.MustSignNewTx(sender.Key, types.LatestSignerForChainID(big.NewInt(5)), &types.LegacyTx{Gas: 60_000}).MarshalBinary()
	require.NoError(t, err)
	unsigned, err := types.NewTx(&types.LegacyTx{Gas: 60_000}).MarshalBinary()
	require.NoError(t, err)
	systemAccount := &executiontest.Account{Key: crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("pinchain/system-sender")))}
	first := h.SignTransaction(h.Accounts[0], newTransfer(func(tx *types.DynamicFeeTx) { tx.To, tx.Value = &system.Sender, big.NewInt(params.Ether) }))
	last := h.SignCall(h.Accounts[2], &queryLogger, binding.PackGetPin())

	reasonsByHash, transactions := make(map[common.Hash]error), [][]byte{first}
	for _, rejected := range []struct {
		raw    []byte
		reason error
	}{
		{nil, errkind.ErrInvalid},
		{[]byte("not a transaction"), types.ErrTxTypeNotSupported},
		{unsigned, txpool.ErrInvalidSender},
		{otherChain, types.ErrInvalidChainId},
		{h.SignCall(systemAccount, &counter, nil), txpool.ErrInvalidSender},
		{h.SignTransaction(sender, &types.BlobTx{Gas: 21_000}), types.ErrTxTypeNotSupported},
		{first, core.ErrNonceTooLow},
		{signQuery(func(tx *types.DynamicFeeTx) { tx.Nonce = 1 }), core.ErrNonceTooHigh},
		{signQuery(func(tx *types.DynamicFeeTx) { tx.GasFeeCap = big.NewInt(1) }), core.ErrFeeCapTooLow},
		{signQuery(func(tx *types.DynamicFeeTx) { tx.GasFeeCap.Lsh(tx.GasFeeCap, 256) }), core.ErrFeeCapVeryHigh},
		{signQuery(func(tx *types.DynamicFeeTx) { tx.Value.Lsh(tx.Value, 200) }), core.ErrInsufficientFunds},
		{signQuery(func(tx *types.DynamicFeeTx) { tx.Gas = params.MaxTxGas + 1 }), core.ErrGasLimitTooHigh},
		// ApplyMessage rejects these two after it has charged the sender and the gas pool.
		{signQuery(func(tx *types.DynamicFeeTx) { tx.Gas = 21_000 }), core.ErrIntrinsicGas},
		{signQuery(func(tx *types.DynamicFeeTx) { tx.Gas = 22_000 }), core.ErrFloorDataGas},
	} {
		reasonsByHash[crypto.Keccak256Hash(rejected.raw)], transactions = rejected.reason, append(transactions, rejected.raw)
	}
	block := h.ExecuteBlock(nil, append(transactions, last)...)

	require.Len(t, block.Skipped, len(reasonsByHash))
	for _, skipped := range block.Skipped {
		require.ErrorIs(t, skipped.Reason, reasonsByHash[skipped.Hash])
	}
	withoutRejected := newHarness(t).ExecuteBlock(nil, first, last)
	expected, expectedReport := withoutRejected.Header(), withoutRejected.GetWorkReport()
	expectedReport.Remaining = block.GetWorkReport().Remaining
	expected.MixDigest, expected.RequestsHash = block.PayloadHash(), new(expectedReport.Encode())
	require.Equal(t, expected.Hash(), block.Hash())
	require.Len(t, block.Receipts, 2)
}

func TestVersion1HasASkipLimitAndTheBaseFeeOfEthereum(t *testing.T) {
	const maxExcessSkips = 1024
	h := newHarness(t)
	transactions := append(make([][]byte, maxExcessSkips-1), h.SignCall(h.Accounts[0], &counter, nil), nil, nil, h.SignCall(h.Accounts[1], &counter, nil))
	genesis, payload := h.Chain.Head().Load(), h.NewPayload(h.GetHeadPayload(), nil, transactions...)
	payload.RulesVersion = 1
	block := h.ExecutePayload(payload.Seal())
	require.NoError(t, eip1559.VerifyEIP1559Header(execution.NewChainConfig(h.Network), genesis.Header(), block.Header()))
	require.Equal(t, []common.Address{h.Accounts[0].Address}, block.Senders)
	require.Len(t, block.Skipped, maxExcessSkips+2)
	require.ErrorIs(t, block.Skipped[maxExcessSkips].Reason, errkind.ErrInvalid)
	require.ErrorIs(t, block.Skipped[maxExcessSkips+1].Reason, execution.ErrSkipLimitReached)
	require.Len(t, h.ExecuteBlock(nil, transactions[len(transactions)-1]).Receipts, 1)
}

func TestDifferingAnswerInRevertedCallChangesOnlyTheDigest(t *testing.T) {
	h := newHarness(t)
	pin := h.External.MineBlock(h.External.Genesis)
	payload := h.NewPayload(h.GetHeadPayload(), pin, h.SignCall(h.Accounts[0], &queryReverter, packCoinbaseQuery(pin))).Seal()
	expected := h.ExecutePayload(payload)

	header := newReplica(t, newAbsentViews(h.External, nil)).ExecutePayload(payload).Header()
	require.NotEqual(t, expected.Hash(), header.Hash())
	header.Extra = expected.Extra()
	require.Equal(t, expected.Hash(), header.Hash())
}

func TestFailedDiskReadDuringQueryAbortsBlock(t *testing.T) {
	h, errDiskRead := newHarness(t), errors.New("input/output error")
	replica := newReplica(t, newAbsentViews(h.External, errDiskRead))
	query := binding.PackIsUnspent([32]byte{})
	payload := h.NewPayload(h.GetHeadPayload(), nil, h.SignCall(h.Accounts[0], &queryLogger, query)).Seal()

	replica.Chain.Speculate(payload)
	_, err := replica.Chain.Execute(t.Context(), payload)
	require.ErrorIs(t, err, errDiskRead)
	require.Zero(t, replica.Chain.Head().Load().Height())
	_, err = replica.GetHeadState().Call(t.Context(), ethereum.CallMsg{To: &queryLogger, Data: query})
	require.ErrorIs(t, err, errDiskRead)
	require.NotErrorAs(t, err, new(*execution.CallError))

	replica.Config.Views = h.External
	replica.Reopen()
	requireEqualBlocks(t, h.ExecutePayload(payload), replica.ExecutePayload(payload))
}

func TestPrecompileIsWarm(t *testing.T) {
	h := newHarness(t)
	block := h.ExecuteBlock(nil, h.SignCall(h.Accounts[0], &queryReverter, binding.PackGetPin()))
	require.Less(t, block.GasUsed(), params.TxGas+params.ColdAccountAccessCostEIP2929)
}

func TestExecuteRefusesPayloadThatDoesNotFollowHead(t *testing.T) {
	h := newHarness(t)
	competitor := h.NewPayload(h.GetHeadPayload(), nil, []byte{1}).Seal()
	h.ExecuteBlock(nil)
	_, err := h.Chain.Execute(t.Context(), competitor)
	require.ErrorContains(t, err, "does not follow")
	_, err = h.Chain.Execute(t.Context(), h.NewPayload(competitor, nil).Seal())
	require.ErrorContains(t, err, "does not follow")
}
