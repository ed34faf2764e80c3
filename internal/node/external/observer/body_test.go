package observer

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// mineMutableBlock returns a valid block of three transactions, and a body with the same Merkle
// root that repeats the last one.
func mineMutableBlock(chain *bitcointest.Chain, parent *bitcointest.Block) (*bitcointest.Block, *wire.MsgBlock) {
	first := chain.NewPayment(parent, bitcointest.NewOutput(1000))
	second := bitcointest.NewTransaction([]wire.OutPoint{bitcointest.GetOutpoint(first, 0)}, bitcointest.NewOutput(900))
	block := chain.MineBlock(parent, first, second)
	return block, &wire.MsgBlock{Header: block.Header, Transactions: append(slices.Clone(block.Transactions), second)}
}

func TestVerifyRawBlockRejectsOtherBodies(t *testing.T) {
	chain := bitcointest.NewChain(testSpentWindow)
	block, mutated := mineMutableBlock(chain, chain.MineEmptyBlocks(chain.Genesis, 100))
	require.NoError(t, VerifyRawBlock(block.Ref.Hash, bitcointest.EncodeBlock(block.MsgBlock)))
	innerNodeSized := bitcointest.NewTransaction([]wire.OutPoint{{Index: 1}}, &wire.TxOut{PkScript: make([]byte, 4)})
	for expectedError, transactions := range map[string][]*wire.MsgTx{
		"no transactions":          nil,
		"has Merkle root":          block.Transactions[:2],
		"repeats a Merkle subtree": mutated.Transactions,
		"64-byte transaction":      {innerNodeSized},
	} {
		err := VerifyRawBlock(block.Ref.Hash, bitcointest.EncodeBlock(&wire.MsgBlock{Header: block.Header, Transactions: transactions}))
		require.ErrorIs(t, err, errkind.ErrInvalid)
		require.ErrorContains(t, err, expectedError)
	}
}

func FuzzVerifyRawBlock(f *testing.F) {
	chain := bitcointest.NewChain(testSpentWindow)
	block, mutated := mineMutableBlock(chain, chain.MineEmptyBlocks(chain.Genesis, 100))
	f.Add(bitcointest.EncodeBlock(block.MsgBlock))
	f.Add(append(bitcointest.EncodeBlock(block.MsgBlock), 0))
	f.Add(bitcointest.EncodeBlock(mutated))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if err := VerifyRawBlock(block.Ref.Hash, raw); err != nil {
			require.ErrorIs(t, err, errkind.ErrInvalid)
		} else {
			require.Equal(t, bitcointest.EncodeBlock(block.MsgBlock), raw)
		}
	})
}
