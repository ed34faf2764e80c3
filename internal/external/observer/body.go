package observer

import (
	"bytes"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/external/merkle"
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
	return merkle.CheckCommitment(btcutil.NewBlockFromBlockAndBytes(block, raw))
}

// checkStructure applies the rules that need no other block. After merkle.CheckCommitment, a failure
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
