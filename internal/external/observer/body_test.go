package observer

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/external/externaltest"
)

// mineMutableBlock returns a valid block of three transactions, and a body with the same Merkle
// root that repeats the last one.
func mineMutableBlock(chain *externaltest.Chain, parent *externaltest.Block) (*externaltest.Block, *wire.MsgBlock) {
	first := chain.NewPayment(parent, externaltest.NewOutput(1000))
	second := externaltest.NewTransaction([]wire.OutPoint{externaltest.GetOutpoint(first, 0)}, externaltest.NewOutput(900))
	block := chain.MineBlock(parent, first, second)
	return block, &wire.MsgBlock{Header: block.Header, Transactions: append(slices.Clone(block.Transactions), second)}
}

func TestMerkleRootMatchesBtcd(t *testing.T) {
	var transactions []*btcutil.Tx
	for version := range int32(70) {
		transactions = append(transactions, btcutil.NewTx(wire.NewMsgTx(version)))
		root, mutated := computeMerkleRoot(transactions)
		require.Equal(t, blockchain.CalcMerkleRoot(transactions, false), root)
		require.False(t, mutated)
	}
	root, mutated := computeMerkleRoot(slices.Concat(transactions[:6], transactions[4:6]))
	require.Equal(t, blockchain.CalcMerkleRoot(transactions[:6], false), root)
	require.True(t, mutated)
}

func TestCheckCommitmentRejectsOtherBodies(t *testing.T) {
	chain := externaltest.NewChain(testSpentWindow)
	block, mutated := mineMutableBlock(chain, chain.MineEmptyBlocks(chain.Genesis, 100))
	require.NoError(t, checkCommitment(btcutil.NewBlock(block.MsgBlock)))
	innerNodeSized := externaltest.NewTransaction([]wire.OutPoint{{Index: 1}}, &wire.TxOut{PkScript: make([]byte, 4)})
	for expectedError, transactions := range map[string][]*wire.MsgTx{
		"no transactions":          nil,
		"has Merkle root":          block.Transactions[:2],
		"repeats a Merkle subtree": mutated.Transactions,
		"64-byte transaction":      {innerNodeSized},
	} {
		err := checkCommitment(btcutil.NewBlock(&wire.MsgBlock{Header: block.Header, Transactions: transactions}))
		require.ErrorContains(t, err, expectedError)
	}
}

func FuzzDecodeBlock(f *testing.F) {
	chain := externaltest.NewChain(testSpentWindow)
	block, mutated := mineMutableBlock(chain, chain.MineEmptyBlocks(chain.Genesis, 100))
	f.Add(encodeBlock(block.MsgBlock))
	f.Add(append(encodeBlock(block.MsgBlock), 0))
	f.Add(encodeBlock(mutated))
	f.Fuzz(func(t *testing.T, raw []byte) {
		decoded, err := decodeBlock(raw)
		if err != nil {
			require.ErrorIs(t, err, errkind.ErrInvalid)
			return
		}
		require.Equal(t, raw, encodeBlock(decoded))
		if checkCommitment(btcutil.NewBlockFromBlockAndBytes(decoded, raw)) == nil && decoded.BlockHash() == block.Ref.Hash {
			require.Equal(t, encodeBlock(block.MsgBlock), raw)
		}
	})
}
