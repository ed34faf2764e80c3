package observer

import (
	"bytes"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/external/externaltest"
	"github.com/pinchain/pinchain/internal/external/merkle"
)

// mineMutableBlock returns a valid block of three transactions, and a body with the same Merkle
// root that repeats the last one.
func mineMutableBlock(chain *externaltest.Chain, parent *externaltest.Block) (*externaltest.Block, *wire.MsgBlock) {
	first := chain.NewPayment(parent, externaltest.NewOutput(1000))
	second := externaltest.NewTransaction([]wire.OutPoint{externaltest.GetOutpoint(first, 0)}, externaltest.NewOutput(900))
	block := chain.MineBlock(parent, first, second)
	return block, &wire.MsgBlock{Header: block.Header, Transactions: append(slices.Clone(block.Transactions), second)}
}

func TestCheckCommitmentRejectsOtherBodies(t *testing.T) {
	chain := externaltest.NewChain(testSpentWindow)
	block, mutated := mineMutableBlock(chain, chain.MineEmptyBlocks(chain.Genesis, 100))
	require.NoError(t, merkle.CheckCommitment(btcutil.NewBlock(block.MsgBlock)))
	innerNodeSized := externaltest.NewTransaction([]wire.OutPoint{{Index: 1}}, &wire.TxOut{PkScript: make([]byte, 4)})
	for expectedError, transactions := range map[string][]*wire.MsgTx{
		"no transactions":          nil,
		"has Merkle root":          block.Transactions[:2],
		"repeats a Merkle subtree": mutated.Transactions,
		"64-byte transaction":      {innerNodeSized},
	} {
		err := merkle.CheckCommitment(btcutil.NewBlock(&wire.MsgBlock{Header: block.Header, Transactions: transactions}))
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
		if merkle.CheckCommitment(btcutil.NewBlockFromBlockAndBytes(decoded, raw)) == nil && decoded.BlockHash() == block.Ref.Hash {
			require.Equal(t, encodeBlock(block.MsgBlock), raw)
		}
	})
}

func encodeBlock(block *wire.MsgBlock) []byte {
	var encoded bytes.Buffer
	if err := block.SerializeNoWitness(&encoded); err != nil {
		panic(err)
	}
	return encoded.Bytes()
}
