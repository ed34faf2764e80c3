package observer

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/external/externaltest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// mineMutableBlock returns a valid block of three transactions, and a body with the same Merkle
// root that repeats the last one.
func mineMutableBlock(chain *externaltest.Chain, parent *externaltest.Block) (*externaltest.Block, *wire.MsgBlock) {
	first := chain.NewPayment(parent, externaltest.NewOutput(1000))
	second := externaltest.NewTransaction([]wire.OutPoint{externaltest.GetOutpoint(first, 0)}, externaltest.NewOutput(900))
	block := chain.MineBlock(parent, first, second)
	return block, &wire.MsgBlock{Header: block.Header, Transactions: append(slices.Clone(block.Transactions), second)}
}

func TestVerifyRawBlockRejectsOtherBodies(t *testing.T) {
	chain := externaltest.NewChain(testSpentWindow)
	block, mutated := mineMutableBlock(chain, chain.MineEmptyBlocks(chain.Genesis, 100))
	require.NoError(t, VerifyRawBlock(block.Ref.Hash, externaltest.EncodeBlock(block.MsgBlock)))
	innerNodeSized := externaltest.NewTransaction([]wire.OutPoint{{Index: 1}}, &wire.TxOut{PkScript: make([]byte, 4)})
	for expectedError, transactions := range map[string][]*wire.MsgTx{
		"no transactions":          nil,
		"has Merkle root":          block.Transactions[:2],
		"repeats a Merkle subtree": mutated.Transactions,
		"64-byte transaction":      {innerNodeSized},
	} {
		err := VerifyRawBlock(block.Ref.Hash, externaltest.EncodeBlock(&wire.MsgBlock{Header: block.Header, Transactions: transactions}))
		require.ErrorIs(t, err, errkind.ErrInvalid)
		require.ErrorContains(t, err, expectedError)
	}
}

func FuzzVerifyRawBlock(f *testing.F) {
	chain := externaltest.NewChain(testSpentWindow)
	block, mutated := mineMutableBlock(chain, chain.MineEmptyBlocks(chain.Genesis, 100))
	f.Add(externaltest.EncodeBlock(block.MsgBlock))
	f.Add(append(externaltest.EncodeBlock(block.MsgBlock), 0))
	f.Add(externaltest.EncodeBlock(mutated))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if err := VerifyRawBlock(block.Ref.Hash, raw); err != nil {
			require.ErrorIs(t, err, errkind.ErrInvalid)
		} else {
			require.Equal(t, externaltest.EncodeBlock(block.MsgBlock), raw)
		}
	})
}
