package rpc

import (
	"bytes"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// A testNode has pruned the body of the external block at prunedHeight, and is fetching that at missingHeight.
const prunedHeight, missingHeight = 1, 2

func (*testNode) ExpectsPinnedBody(height bitcoin.Height) bool { return height > prunedHeight }

func (n *testNode) GetRawBlock(hash chainhash.Hash) ([]byte, error) {
	block := n.External.GetBlock(hash)
	if block.Ref.Height == prunedHeight || block.Ref.Height == missingHeight {
		return nil, errkind.Unavailablef("not held")
	}
	var body bytes.Buffer
	err := block.Serialize(&body)
	return body.Bytes(), err
}

func TestMerkleProofCoversOnlyPinnedTransactions(t *testing.T) {
	node := startNode(t)
	base := node.External.MineEmptyBlocks(node.External.Genesis, 100)
	payment := node.External.NewPayment(base, bitcointest.NewOutput(1))
	paid, txid := node.External.MineBlock(base, payment), common.HexToHash(payment.TxHash().String())
	getProof := func(height uint32) (pinapi.MerkleProof, error) {
		return node.client.GetMerkleProof(t.Context(), txid, height, pinapi.AtLatest())
	}
	node.commitPin(base)
	require.ErrorIs(t, getError(getProof(101)), ethereum.NotFound)
	node.commitPin(paid)
	require.ErrorIs(t, getError(getProof(100)), ethereum.NotFound)
	requireCode(t, codeRefused, "does not hold the body", getError(getProof(prunedHeight)))
	requireCode(t, pinapi.CodeSyncing, "not held", getError(getProof(missingHeight)))

	proof, coinbaseHash := mustSucceed(getProof(101))(t), paid.Transactions[0].TxHash()
	require.Equal(t, payment.TxHash(), chainhash.DoubleHashH(proof.Transaction))
	require.Equal(t, coinbaseHash, chainhash.HashH(proof.CoinbasePreimage[:]))
	require.EqualValues(t, 1, proof.TransactionIndex)
	require.Equal(t, []common.Hash{common.HexToHash(coinbaseHash.String())}, proof.Branch)
	require.Equal(t, []common.Hash{txid}, proof.CoinbaseBranch)
}
