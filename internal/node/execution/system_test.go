package execution_test

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
)

func TestPinMoveRecordsTimeWithoutSystemTransaction(t *testing.T) {
	h := newHarness(t)
	h.ExecuteBlock(nil)
	moved := h.ExecuteBlock(h.External.MineEmptyBlocks(h.External.Genesis, 5))
	h.ExecuteBlock(nil)
	require.Empty(t, moved.Transactions())

	before := callPrecompile(t, h.Chain, 1, binding.PackGetPin(), binding.UnpackGetPin)
	require.Zero(t, before.Height)
	require.Equal(t, h.Network.Timestamp.Seconds(), before.MovedAt)
	after := callPrecompile(t, h.Chain, 3, binding.PackGetPin(), binding.UnpackGetPin)
	require.EqualValues(t, 5, after.Height)
	require.Equal(t, moved.Time(), after.MovedAt)
}

func TestReorgIsRecordedBeforeUserTransactions(t *testing.T) {
	h := newHarness(t)
	oldPin := h.External.MineEmptyBlocks(h.External.Genesis, 10)
	h.ExecuteBlock(oldPin)
	for index, depth := range []int{1, 5, 6, 13} {
		fork := oldPin.Ancestor(oldPin.Ref.Height - bitcoin.Height(depth))
		newPin := h.External.MineEmptyBlocks(fork, depth+1)
		block := h.ExecuteBlock(newPin, h.SignCall(h.Accounts[0], &queryLogger, binding.PackGetReorg(uint64(index))))

		expected := contracts.IExternalChainReorg{
			LocalHeight: block.NumberU64(), Depth: uint32(depth), Deep: depth >= 6,
			OldPinHash: bitcoin.ToDisplayOrder(oldPin.Ref.Hash), OldPinHeight: uint32(oldPin.Ref.Height),
			NewPinHash: bitcoin.ToDisplayOrder(newPin.Ref.Hash), NewPinHeight: uint32(newPin.Ref.Height),
			ForkHash: bitcoin.ToDisplayOrder(fork.Ref.Hash), ForkHeight: uint32(fork.Ref.Height),
		}
		systemLog, userLog := block.Receipts[0].Logs[0], block.Receipts[1].Logs[0]
		event, err := binding.UnpackExternalReorgEvent(systemLog)
		require.NoError(t, err)
		require.Equal(t, &contracts.IExternalChainExternalReorg{Index: uint64(index), Reorg: expected, Raw: systemLog}, event)
		require.Equal(t, system.Address, systemLog.Address)
		require.Equal(t, systemLog.Data, userLog.Data)
		require.EqualValues(t, 1, userLog.Index)
		require.True(t, types.BloomLookup(block.Bloom(), system.Address))
		require.Zero(t, block.Receipts[0].GasUsed)
		oldPin = newPin
	}
}

func TestSystemTransactionIsValidlySignedAndCannotBeReplayed(t *testing.T) {
	h := newHarness(t)
	h.ExecuteBlock(h.External.MineBlock(h.External.Genesis))
	transaction := h.ExecuteBlock(h.External.MineEmptyBlocks(h.External.Genesis, 2)).Transactions()[0]
	sender, err := types.LatestSignerForChainID(transaction.ChainId()).Sender(transaction)
	require.NoError(t, err)
	require.Equal(t, system.Sender, sender)

	raw, err := transaction.MarshalBinary()
	require.NoError(t, err)
	require.Empty(t, h.ExecuteBlock(nil, raw).Transactions())
	location, _, err := h.Chain.GetTransactionLocation(transaction.Hash())
	require.NoError(t, err)
	require.Equal(t, execution.TransactionLocation{Height: 2}, location)
}

// mineAnchor mines a child of parent that anchors checkpoint, and returns it with the claim.
func mineAnchor(h *executiontest.Harness, parent *bitcointest.Block, checkpoint protocol.Checkpoint) (*bitcointest.Block, *protocol.AnchorClaim) {
	certificate := h.SignCertificate(checkpoint.Statement(), h.Network.ValidatorSet.Quorum())
	script := anchorscript.NewCodec(h.Network).EncodeScript(protocol.CertifiedCheckpoint{Checkpoint: checkpoint, Certificate: certificate})
	transaction := h.External.NewPayment(parent, wire.NewTxOut(0, script))
	return h.External.MineBlock(parent, transaction), &protocol.AnchorClaim{Outpoint: bitcointest.GetOutpoint(transaction, 0), Script: script}
}

func executeClaim(h *executiontest.Harness, pin *bitcointest.Block, claim *protocol.AnchorClaim) *execution.Block {
	payload := h.NewPayload(h.GetHeadPayload(), pin)
	payload.AnchorClaim = claim
	return h.ExecutePayload(payload.Seal())
}

func TestSuperfinalHeightSurvivesOrphanedAnchor(t *testing.T) {
	h := newHarness(t)
	fork := h.External.MineEmptyBlocks(h.External.Genesis, 100)
	anchored := h.ExecuteBlock(fork)
	anchorBlock, claim := mineAnchor(h, fork, protocol.Checkpoint{Height: 1, BlockHash: anchored.Hash()})

	pin := h.External.MineEmptyBlocks(anchorBlock, 4)
	require.Empty(t, executeClaim(h, pin, claim).Receipts, "the anchor has 5 confirmations")
	log := executeClaim(h, h.External.MineBlock(pin), claim).Receipts[0].Logs[0]
	accepted, err := binding.UnpackAnchorAcceptedEvent(log)
	require.NoError(t, err)
	require.Equal(t, &contracts.IExternalChainAnchorAccepted{
		LocalHeight: 1, BlockHash: anchored.Hash(), Txid: bitcoin.ToDisplayOrder(claim.Outpoint.Hash), ExternalHeight: 101, Raw: log,
	}, accepted)

	logs := h.ExecuteBlock(h.External.MineEmptyBlocks(fork, 7)).Receipts[0].Logs
	require.Len(t, logs, 2)
	orphaned, err := binding.UnpackAnchorOrphanedEvent(logs[1])
	require.NoError(t, err)
	require.Equal(t, accepted.Txid, orphaned.Txid)
	for height, expected := range []uint64{0, 0, 0, 1, 1} {
		require.Equal(t, expected, callPrecompile(t, h.Chain, protocol.Height(height), binding.PackGetSuperfinalHeight(), binding.UnpackGetSuperfinalHeight))
	}
	require.NoError(t, h.GetHeadState().ReadRecords(func(records system.Records) {
		require.Zero(t, anchor.GetAnchoredHeight(records))
		require.True(t, records.GetReorg(0).Deep)
	}))
}

func TestAnchorOfAnotherHistoryIsRecordedAsConflict(t *testing.T) {
	h := newHarness(t)
	h.ExecuteBlock(nil)
	anchorBlock, claim := mineAnchor(h, h.External.MineEmptyBlocks(h.External.Genesis, 100), protocol.Checkpoint{Height: 1, BlockHash: [32]byte{1}})
	block := executeClaim(h, h.External.MineEmptyBlocks(anchorBlock, 5), claim)
	_, err := binding.UnpackAnchorConflictEvent(block.Receipts[0].Logs[0])
	require.NoError(t, err)
	require.Zero(t, callPrecompile(t, h.Chain, 2, binding.PackGetSuperfinalHeight(), binding.UnpackGetSuperfinalHeight))
}
