package observer

import (
	"bytes"
	"slices"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/errkind"
)

// MaxRawBlockBytes bounds the results of GetRawBlock and Config.FetchFromValidators.
const MaxRawBlockBytes = wire.MaxBlockPayload

// decodeBlock parses a block without witnesses. Only scripts need those, so the observer neither
// requests nor stores them.
func decodeBlock(raw []byte) (*wire.MsgBlock, error) {
	if len(raw) > MaxRawBlockBytes {
		return nil, errkind.Invalidf("block has %d bytes, limit %d", len(raw), MaxRawBlockBytes)
	}
	var block wire.MsgBlock
	reader := bytes.NewReader(raw)
	if err := block.DeserializeNoWitness(reader); err != nil {
		return nil, errkind.Invalidf("decode block: %w", err)
	}
	if reader.Len() > 0 {
		return nil, errkind.Invalidf("block has %d trailing bytes", reader.Len())
	}
	return &block, nil
}

// decodeBlockWithHash is decodeBlock for a block whose header must have hash.
func decodeBlockWithHash(hash chainhash.Hash, raw []byte) (*wire.MsgBlock, error) {
	block, err := decodeBlock(raw)
	if err == nil && block.BlockHash() != hash {
		return nil, errkind.Invalidf("block has hash %s, expected %s", block.BlockHash(), hash)
	}
	return block, err
}

// VerifyRawBlock checks that raw is the block of hash, with the transactions to which it commits.
func VerifyRawBlock(hash chainhash.Hash, raw []byte) error {
	block, err := decodeBlockWithHash(hash, raw)
	if err != nil {
		return err
	}
	return checkCommitment(btcutil.NewBlockFromBlockAndBytes(block, raw))
}

// checkCommitment verifies that block has the one transaction list to which its header commits.
// A failure is the sender's fault, and says nothing about the header.
func checkCommitment(block *btcutil.Block) error {
	transactions := block.Transactions()
	if len(transactions) == 0 {
		return errkind.Invalidf("body of %s has no transactions", block.Hash())
	}
	// An inner Merkle node has 64 bytes and can parse as a transaction. Making one parse as a
	// coinbase is infeasible.
	resemblesInnerNode := func(tx *btcutil.Tx) bool { return tx.MsgTx().SerializeSizeStripped() == 2*chainhash.HashSize }
	if !blockchain.IsCoinBase(transactions[0]) && slices.ContainsFunc(transactions, resemblesInnerNode) {
		return errkind.Invalidf("body of %s is mutated: it has a 64-byte transaction and no coinbase", block.Hash())
	}
	root, mutated := computeMerkleRoot(transactions)
	if expected := block.MsgBlock().Header.MerkleRoot; root != expected {
		return errkind.Invalidf("body of %s has Merkle root %s, expected %s", block.Hash(), root, expected)
	}
	if mutated {
		return errkind.Invalidf("body of %s is mutated: it repeats a Merkle subtree", block.Hash())
	}
	return nil
}

// computeMerkleRoot also reports equal siblings, with which a longer list has the root of a
// shorter one (CVE-2012-2459). btcd's CalcMerkleRoot does not detect them.
func computeMerkleRoot(transactions []*btcutil.Tx) (root chainhash.Hash, mutated bool) {
	level := make([]chainhash.Hash, len(transactions))
	for i, tx := range transactions {
		level[i] = *tx.Hash()
	}
	for ; len(level) > 1; level = level[:(len(level)+1)/2] {
		for left := 0; left < len(level); left += 2 {
			right := min(left+1, len(level)-1)
			mutated = mutated || (left != right && level[left] == level[right])
			level[left/2] = blockchain.HashMerkleBranches(&level[left], &level[right])
		}
	}
	return level[0], mutated
}

// checkStructure applies the rules that need no other block. After checkCommitment, a failure
// makes the block itself invalid.
func checkStructure(block *btcutil.Block, params *chaincfg.Params) error {
	if err := blockchain.CheckBlockSanity(block, params.PowLimit, fixedTime(block.MsgBlock().Header.Timestamp)); err != nil {
		return errkind.Invalidf("%w", err)
	}
	return nil
}

// fixedTime is a blockchain.MedianTimeSource. Set to the timestamp of a block, it disables the
// future-timestamp rule for that block.
type fixedTime time.Time

func (t fixedTime) AdjustedTime() time.Time { return time.Time(t) }

func (fixedTime) AddTimeSample(string, time.Time) {}

func (fixedTime) Offset() time.Duration { return 0 }
