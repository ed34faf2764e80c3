package contracts_test

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts/internal/testcontracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
)

type transactionProof = testcontracts.ExternalChainTransactionProof

func serializeTransaction(t testing.TB, transaction *wire.MsgTx) []byte {
	var encoding bytes.Buffer
	require.NoError(t, transaction.Serialize(&encoding))
	return encoding.Bytes()
}

func buildBranch(level []chainhash.Hash, index int) (branch [][32]byte) {
	for ; len(level) > 1; index /= 2 {
		lastIndex := len(level) - 1
		branch = append(branch, bitcoin.ToDisplayOrder(level[min(index^1, lastIndex)]))
		var parents []chainhash.Hash
		for left := 0; left <= lastIndex; left += 2 {
			parents = append(parents, blockchain.HashMerkleBranches(&level[left], &level[min(left+1, lastIndex)]))
		}
		level = parents
	}
	return branch
}

func buildProof(t *testing.T, block *bitcointest.Block, index int) transactionProof {
	txids, err := block.TxHashes()
	require.NoError(t, err)
	return transactionProof{
		Height: uint32(block.Ref.Height), TransactionIndex: uint32(index), Branch: buildBranch(txids, index),
		CoinbasePreimage: sha256.Sum256(serializeTransaction(t, block.Transactions[0])), CoinbaseBranch: buildBranch(txids, 0),
	}
}

// mineTransactions returns a block of transactionCount transactions that has 3 confirmations.
func (f *fixture) mineTransactions(transactionCount int) *bitcointest.Block {
	var transactions []*wire.MsgTx
	next := f.External.NewPayment(f.Pin, bitcointest.NewOutput(1))
	for range transactionCount - 1 {
		transactions = append(transactions, next)
		next = bitcointest.NewTransaction([]wire.OutPoint{bitcointest.GetOutpoint(next, 0)}, bitcointest.NewOutput(1))
	}
	f.MineBlocks(3, transactions...)
	return f.Pin.Parent.Parent
}

func TestMerkleProofVerifiesEveryTransaction(t *testing.T) {
	f := newFixture(t)
	for _, transactionCount := range []int{1, 2, 5, 8} {
		block := f.mineTransactions(transactionCount)
		for index, transaction := range block.Transactions {
			input := library.PackVerifyTransaction(serializeTransaction(t, transaction), buildProof(t, block, index))
			expected := testcontracts.VerifyTransactionOutput{Txid: bitcoin.ToDisplayOrder(transaction.TxHash()), Confirmations: 3}
			require.Equal(t, expected, readLibrary(t, f, input, library.UnpackVerifyTransaction))
		}
	}
}

func TestAlteredMerkleProofIsRefused(t *testing.T) {
	f := newFixture(t)
	block := f.mineTransactions(5)
	transaction := serializeTransaction(t, block.Transactions[4])
	for name, edit := range map[string]func(*transactionProof){
		"other block":           func(p *transactionProof) { p.Height++ },
		"index of the padding":  func(p *transactionProof) { p.TransactionIndex = 5 },
		"index beyond the tree": func(p *transactionProof) { p.TransactionIndex += 8 },
		"wrong sibling":         func(p *transactionProof) { p.Branch[2][0] ^= 1 },
		"wrong coinbase":        func(p *transactionProof) { p.CoinbasePreimage[0] ^= 1 },
		"inner node as coinbase": func(p *transactionProof) {
			p.CoinbasePreimage, p.CoinbaseBranch = sha256.Sum256(buildFirstInnerNode(block)), p.CoinbaseBranch[1:]
		},
	} {
		t.Run(name, func(t *testing.T) {
			proof := buildProof(t, block, 4)
			edit(&proof)
			f.requireRevert(t, "InvalidMerkleProof", library.PackVerifyTransaction(transaction, proof))
		})
	}
	f.MineBranch(block.Parent, 4)
	f.requireRevert(t, "InvalidMerkleProof", library.PackVerifyTransaction(transaction, buildProof(t, block, 4)))
}

// buildFirstInnerNode returns the preimage of the Merkle node above the first two transactions.
func buildFirstInnerNode(block *bitcointest.Block) []byte {
	left, right := block.Transactions[0].TxHash(), block.Transactions[1].TxHash()
	return slices.Concat(left[:], right[:])
}

func TestInnerMerkleNodeIsNotATransaction(t *testing.T) {
	f := newFixture(t)
	block := f.mineTransactions(2)
	innerNode := buildFirstInnerNode(block)
	proof := transactionProof{Height: uint32(block.Ref.Height), CoinbasePreimage: sha256.Sum256(innerNode)}
	f.requireRevert(t, "AmbiguousTransactionLength", library.PackVerifyTransaction(innerNode, proof))
}

// FuzzDecodeTransaction compares the Solidity decoder with btcd's.
func FuzzDecodeTransaction(f *testing.F) {
	transaction := bitcointest.NewTransaction(
		[]wire.OutPoint{{Hash: chainhash.Hash{1, 2}, Index: 3}, {Index: 1 << 31}}, wire.NewTxOut(1<<40, make([]byte, 300)), bitcointest.NewOutput(5),
	)
	transaction.LockTime, transaction.TxIn[0].SignatureScript = 7, []byte{8, 9}
	valid := serializeTransaction(f, transaction)
	transaction.TxIn[0].Witness = wire.TxWitness{{1}}
	nonCanonical := slices.Concat(valid[:4], []byte{0xfd, 2, 0}, valid[5:])
	for _, seed := range [][]byte{
		valid, valid[:len(valid)-1], slices.Concat(valid, []byte{0}), nonCanonical, serializeTransaction(f, transaction), bytes.Repeat([]byte{0xff}, 99), nil,
	} {
		f.Add(seed)
	}
	node := newFixture(f)
	state := node.GetHeadState()
	f.Fuzz(func(t *testing.T, data []byte) {
		data = data[:min(len(data), 4096)] // stays within the gas limit
		var expected wire.MsgTx
		reader := bytes.NewReader(data)
		isValid := expected.DeserializeNoWitness(reader) == nil && reader.Len() == 0 && len(expected.TxIn) != 0
		output, err := state.Call(t.Context(), ethereum.CallMsg{To: &node.address, Data: library.PackDecodeTransaction(data)})
		require.Equal(t, isValid, err == nil, err)
		if !isValid {
			return
		}
		decoded, err := library.UnpackDecodeTransaction(output)
		require.NoError(t, err)
		actual := &wire.MsgTx{Version: int32(decoded.Version), LockTime: decoded.LockTime}
		for _, input := range decoded.Inputs {
			outpoint := wire.OutPoint{Hash: bitcoin.FromDisplayOrder(input.Txid), Index: input.Vout}
			actual.AddTxIn(&wire.TxIn{PreviousOutPoint: outpoint, SignatureScript: input.Script, Sequence: input.Sequence})
		}
		for _, output := range decoded.Outputs {
			actual.AddTxOut(wire.NewTxOut(int64(output.Value), output.Script))
		}
		require.Equal(t, expected.TxHash(), actual.TxHash())
	})
}
