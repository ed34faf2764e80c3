package rpc

import (
	"crypto/sha256"
	"math"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
)

func (n *testNode) commitPin(pin *bitcointest.Block) *execution.Block {
	return n.certifyBlock(n.executePayload(n.NewPayload(n.GetHeadPayload(), pin)))
}

// describeBlock takes the display order from btcd, not from the code under test.
func describeBlock(block *bitcointest.Block) pinapi.ExternalBlock {
	return pinapi.ExternalBlock{Height: uint32(block.Ref.Height), Hash: common.HexToHash(block.Ref.Hash.String())}
}

func TestQueriesAnswerAtThePinOfTheSelectedBlock(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	base := node.External.MineEmptyBlocks(node.External.Genesis, 100)
	payment := node.External.NewPayment(base, bitcointest.NewOutput(1), bitcointest.NewOutput(5000))
	outpoint, txid := bitcointest.GetOutpoint(payment, 1), common.HexToHash(payment.TxHash().String())
	paid := node.External.MineEmptyBlocks(node.External.MineBlock(base, payment), 2)
	before := pinapi.AtHash(node.commitPin(paid).Hash())
	node.commitPin(node.External.MineBlock(paid, bitcointest.NewTransaction([]wire.OutPoint{outpoint}, bitcointest.NewOutput(1))))

	queries := []pinapi.Outpoint{{Txid: txid, Vout: 1}, {Txid: txid, Vout: 2}}
	expected := []pinapi.Output{{
		OutputID: common.Hash(bitcoin.NewOutputID(outpoint)), Status: pinapi.StatusUnspent, Value: 5000,
		ScriptHash: sha256.Sum256(payment.TxOut[1].PkScript), Height: 101, Confirmations: 3,
	}, {Status: pinapi.StatusAbsent}}
	pin := mustSucceed(node.client.GetPin(ctx, before))(t)
	require.Equal(t, describeBlock(paid), pin.ExternalBlock)
	require.Equal(t, pinapi.OutputsAtPin{LocalHeight: 2, Pin: pin, Outputs: expected}, mustSucceed(node.client.GetOutputs(ctx, queries, before))(t))
	expected[0].Status, expected[0].Confirmations, expected[0].SpentHeight = pinapi.StatusRecentlySpent, 4, 104
	require.Equal(t, expected, mustSucceed(node.client.GetOutputs(ctx, queries, pinapi.AtLatest()))(t).Outputs)
	require.Equal(t, []uint32{3, 0}, mustSucceed(node.client.GetConfirmations(ctx, []common.Hash{txid, {1}}, before))(t).Confirmations)
	require.Empty(t, mustSucceed(node.client.GetOutputs(ctx, nil, before))(t).Outputs)

	node.viewError.Store(errkind.Unavailablef("no view"))
	requireCode(t, pinapi.CodeSyncing, "has not restored", getError(node.client.GetOutputs(ctx, queries, before)))
	requireCode(t, pinapi.CodeSyncing, "no view", getError(node.client.GetOutputs(ctx, queries, pinapi.AtLatest())))

	node.viewError.Store(nil)
	for range 2 * execution.RecentStateCount {
		node.executeBlock()
	}
	node.commitBlock()
	node.viewError.Store(errkind.Unavailablef("no view"))
	requireCode(t, codeRefused, "no longer holds", getError(node.client.GetOutputs(ctx, queries, before)))
}

// commitAnchor mines an anchor of block 1 with blockHash on parent, and claims it at the
// confirmation depth. It returns the new pin and the expected record.
func (n *testNode) commitAnchor(parent *bitcointest.Block, blockHash common.Hash) (*bitcointest.Block, pinapi.Anchor) {
	script := anchorscript.NewCodec(n.Network).EncodeScript(n.signCheckpoint(1, blockHash, n.Network.ValidatorSet.Quorum()))
	transaction := n.External.NewPayment(parent, wire.NewTxOut(0, script))
	pin := n.External.MineEmptyBlocks(n.External.MineBlock(parent, transaction), 5)
	payload := n.NewPayload(n.GetHeadPayload(), pin)
	payload.AnchorClaim = &protocol.AnchorClaim{Outpoint: bitcointest.GetOutpoint(transaction, 0), Script: script}
	n.certifyBlock(n.executePayload(payload))
	return pin, pinapi.Anchor{
		LocalHeight: 1, BlockHash: blockHash, ExternalHeight: uint32(parent.Ref.Height) + 1, PinHeight: uint32(pin.Ref.Height),
		Outpoint: pinapi.Outpoint{Txid: common.HexToHash(transaction.TxHash().String())},
	}
}

func TestFinalityThroughAnAnchorAndADeepReorg(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	finality := pinapi.Finality{Height: 1, Hash: node.Chain.Head().Load().Hash(), Level: pinapi.LevelFinalized}
	require.Equal(t, finality, mustSucceed(node.client.GetFinality(ctx, pinapi.AtLatest()))(t))

	base := node.External.MineEmptyBlocks(node.External.Genesis, 100)
	pin, accepted := node.commitAnchor(base, finality.Hash)
	oldPin, conflict := node.commitAnchor(pin, common.Hash{0xff})
	finality.Level, finality.Anchored = pinapi.LevelSuperfinal, true
	require.Equal(t, finality, mustSucceed(node.client.GetFinality(ctx, pinapi.AtSuperfinal()))(t))
	require.Equal(t, pinapi.LevelFinalized, mustSucceed(node.client.GetFinality(ctx, pinapi.AtHeight(2)))(t).Level)
	require.Subset(t, mustSucceed(node.callMethod("eth_getBlockByNumber", "superfinal", false))(t), jsonObject{"number": "0x1"})
	require.Equal(t, []pinapi.Anchor{accepted}, mustSucceed(node.client.GetAnchors(ctx, 0, 10))(t))
	require.Equal(t, []pinapi.Anchor{conflict}, mustSucceed(node.client.GetAnchorConflicts(ctx, 0, 10))(t))
	require.Empty(t, mustSucceed(node.client.GetReorgs(ctx, 0, 10))(t))

	newPin := node.External.MineEmptyBlocks(base, 13)
	node.commitPin(newPin)
	finality.Anchored, accepted.Orphaned = false, true
	require.Equal(t, finality, mustSucceed(node.client.GetFinality(ctx, pinapi.AtHeight(1)))(t))
	require.Equal(t, []pinapi.Anchor{accepted}, mustSucceed(node.client.GetAnchors(ctx, 0, 10))(t))
	require.Equal(t, []pinapi.Reorg{{
		LocalHeight: 4, OldPin: describeBlock(oldPin), NewPin: describeBlock(newPin), ForkPoint: describeBlock(base), Depth: 12, Deep: true,
	}}, mustSucceed(node.client.GetReorgs(ctx, 0, 10))(t))
	require.Empty(t, mustSucceed(node.client.GetReorgs(ctx, math.MaxUint64, 10))(t))
	status := mustSucceed(node.client.GetStatus(ctx))(t)
	require.Equal(t, []uint64{1, 0, 1}, []uint64{status.SuperfinalHeight, status.AnchoredHeight, status.Pin.ReorgCount})
}

func TestBlockSummaries(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	block := node.commitBlock(node.signCall(0, &system.Address, contracts.NewIExternalChain().PackIsUnspentBatch(make([][32]byte, 3))), node.signTransfer(1))
	node.commitBlock()
	require.Equal(t, []pinapi.BlockSummary{{
		Height: 2, Hash: block.Hash(), TimestampMs: 1_700_000_002_000, Pin: convertPin(block.Payload.Pin),
		TransactionCount: 2, GasUsed: block.GasUsed(), QueryCount: 3,
	}}, mustSucceed(node.client.GetBlockSummaries(ctx, 2, 1))(t))
	require.Len(t, mustSucceed(node.client.GetBlockSummaries(ctx, 0, pinapi.MaxPageLength))(t), 4)
	require.Equal(t, mustSucceed(node.client.GetBlockSummaries(ctx, 2, 1))(t)[0].Hash, mustSucceed(node.client.GetHeaders(ctx, 1, 9))(t)[1].Hash())
	require.Empty(t, mustSucceed(node.client.GetBlockSummaries(ctx, math.MaxUint64, 2))(t))
}

func TestEquivocationsShowBothVotes(t *testing.T) {
	votes := [2]consensus.Vote{{Kind: "nullify", Signature: [96]byte{1}}, {Kind: "finalize", Height: 5, Digest: common.Hash{6}, Signature: [96]byte{2}}}
	node := startNode(t, func(config *Config) {
		config.ListEvidence = func() ([]consensus.Evidence, error) {
			return []consensus.Evidence{{Signer: 3, View: 9, Votes: votes}}, nil
		}
	})
	equivocations, err := node.client.GetEquivocations(t.Context())
	require.NoError(t, err)
	require.Equal(t, []pinapi.Equivocation{{ValidatorIndex: 3, View: 9, Votes: [2]pinapi.ConsensusVote{
		{Kind: "nullify", Signature: votes[0].Signature[:]},
		{Kind: "finalize", Height: 5, Digest: common.Hash{6}, Signature: votes[1].Signature[:]},
	}}}, equivocations)
}
