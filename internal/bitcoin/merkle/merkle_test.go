package merkle

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
)

func TestRootAndBranchesMatchBtcd(t *testing.T) {
	var transactions []*btcutil.Tx
	var txids []chainhash.Hash
	for version := range int32(70) {
		transactions = append(transactions, btcutil.NewTx(wire.NewMsgTx(version)))
		txids = append(txids, *transactions[version].Hash())
		root, mutated := ComputeRoot(slices.Clone(txids))
		require.Equal(t, blockchain.CalcMerkleRoot(transactions, false), root)
		require.False(t, mutated)
		for index := range uint32(len(transactions)) {
			txid, branch := *transactions[index].Hash(), BuildBranch(transactions, index)
			require.True(t, VerifyBranch(root, txid, index, branch))
			require.False(t, VerifyBranch(root, txid, index+1<<len(branch), branch))
			require.False(t, VerifyBranch(root, chainhash.Hash{}, index, branch))
		}
	}
	root, mutated := ComputeRoot(slices.Concat(txids[:6], txids[4:6]))
	require.Equal(t, blockchain.CalcMerkleRoot(transactions[:6], false), root)
	require.True(t, mutated)
}
