// Package prooftest builds blocks and their receipt proofs for tests, without executing anything.
package prooftest

import (
	"math/big"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof"
)

const (
	blockHeight = 7
	blockTime   = 1_700_000_007
	baseFee     = 100
)

// Block is a block whose parts a test may edit before it calls Seal.
type Block struct {
	Header       *types.Header
	Transactions types.Transactions
	// Receipts have the values that a verifier must return.
	Receipts types.Receipts
}

// NewBlock returns a sealed block. Transaction i has i%3 logs, creates a contract if i%4 is 2,
// fails if i%5 is 4, and is a legacy transaction if i is odd.
func NewBlock(network *protocol.Network, transactionCount int) *Block {
	key := crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("prooftest")))
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(network.ChainID))
	block := &Block{Header: &types.Header{Number: big.NewInt(blockHeight), Time: blockTime, BaseFee: big.NewInt(baseFee)}}
	var cumulativeGas uint64
	for index := range uint64(transactionCount) {
		receipt := &types.Receipt{
			Status: types.ReceiptStatusSuccessful, GasUsed: 21_000 + index, EffectiveGasPrice: new(big.Int).SetUint64(baseFee + index),
			BlockNumber: big.NewInt(blockHeight), TransactionIndex: uint(index), Logs: []*types.Log{},
		}
		recipient := &common.Address{0xaa}
		if index%4 == 2 {
			recipient, receipt.ContractAddress = nil, crypto.CreateAddress(crypto.PubkeyToAddress(key.PublicKey), index)
		}
		if index%5 == 4 {
			receipt.Status = types.ReceiptStatusFailed
		}
		var fields types.TxData = &types.DynamicFeeTx{Nonce: index, To: recipient, GasTipCap: new(big.Int).SetUint64(index), GasFeeCap: big.NewInt(1e9)}
		if index%2 == 1 {
			fields = &types.LegacyTx{Nonce: index, To: recipient, GasPrice: receipt.EffectiveGasPrice}
		}
		transaction := types.MustSignNewTx(key, signer, fields)
		for position := range byte(index % 3) {
			receipt.Logs = append(receipt.Logs, &types.Log{
				Address: common.Address{position}, Topics: []common.Hash{{byte(index)}, {position}}, Data: []byte{1, position},
				BlockNumber: blockHeight, BlockTimestamp: blockTime, TxHash: transaction.Hash(), TxIndex: uint(index), Index: uint(index+1)<<32 + uint(position),
			})
		}
		cumulativeGas += receipt.GasUsed
		receipt.Type, receipt.TxHash, receipt.CumulativeGasUsed = transaction.Type(), transaction.Hash(), cumulativeGas
		receipt.Bloom = types.CreateBloom(receipt)
		block.Transactions, block.Receipts = append(block.Transactions, transaction), append(block.Receipts, receipt)
	}
	block.Seal()
	return block
}

// Seal recomputes the header's trie roots, and the block hash in the receipts.
func (b *Block) Seal() {
	b.Header.TxHash = types.DeriveSha(b.Transactions, trie.NewStackTrie(nil))
	b.Header.ReceiptHash = types.DeriveSha(b.Receipts, trie.NewStackTrie(nil))
	blockHash := b.Header.Hash()
	for _, receipt := range b.Receipts {
		receipt.BlockHash = blockHash
		for _, log := range receipt.Logs {
			log.BlockHash = blockHash
		}
	}
}

// BuildHeaders returns the header of b, followed by those of descendantCount empty blocks.
func (b *Block) BuildHeaders(descendantCount int) []*types.Header {
	headers := []*types.Header{b.Header}
	for position := range descendantCount {
		parent := headers[position]
		headers = append(headers, &types.Header{
			ParentHash: parent.Hash(), Number: new(big.Int).Add(parent.Number, common.Big1),
			TxHash: types.EmptyTxsHash, ReceiptHash: types.EmptyReceiptsHash,
		})
	}
	return headers
}

// NewProver returns the prover of b.
func (b *Block) NewProver(t testing.TB) *receiptproof.Prover {
	t.Helper()
	prover, err := receiptproof.NewProver(b.Header, b.Transactions, b.Receipts)
	require.NoError(t, err)
	return prover
}

// ProveBlock returns a proof of b with an f+1 certificate that is descendantCount blocks above it.
func (b *Block) ProveBlock(fixture *protocoltest.Fixture, descendantCount int) receiptproof.BlockProof {
	headers := b.BuildHeaders(descendantCount)
	proof := receiptproof.BlockProof{Epoch: fixture.Network.Epoch(), Certificate: SignHeader(fixture, headers[descendantCount], fixture.Network.ValidatorSet.WeakQuorum())}
	for _, header := range headers {
		proof.Headers = append(proof.Headers, protocol.MustEncodeRLP(header))
	}
	return proof
}

// SignHeader returns the checkpoint certificate of the first signerCount validators for header.
func SignHeader(fixture *protocoltest.Fixture, header *types.Header, signerCount int) quorum.Certificate {
	checkpoint := protocol.Checkpoint{Height: protocol.Height(header.Number.Uint64()), BlockHash: header.Hash()}
	return fixture.SignCertificate(checkpoint.Statement(), signerCount)
}

// WriteGenesis stores the genesis file of network in a temporary directory and returns its path.
func WriteGenesis(t testing.TB, network *protocol.Network) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "genesis.json")
	require.NoError(t, configfile.WriteJSON(path, &network.Genesis, 0o644))
	return path
}
