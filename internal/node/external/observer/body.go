package observer

import (
	"errors"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// MaxRawBlockBytes bounds the results of GetRawBlock and Config.FetchFromValidators.
const MaxRawBlockBytes = rawblock.MaxBytes

// parseBlockWithHash parses a block whose header must have hash.
func parseBlockWithHash(hash chainhash.Hash, raw []byte) (*rawblock.Block, error) {
	block, err := rawblock.Parse(raw)
	if err == nil && block.Hash != hash {
		return nil, errkind.Invalidf("block has hash %s, expected %s", block.Hash, hash)
	}
	return block, err
}

// VerifyRawBlock checks that raw is the block of hash, with the transactions to which it commits.
func VerifyRawBlock(hash chainhash.Hash, raw []byte) error {
	block, err := parseBlockWithHash(hash, raw)
	if err != nil {
		return err
	}
	return block.CheckCommitment()
}

// GetRawBlock returns the block of hash, or errkind.ErrUnavailable if it is not held. A damaged body is not
// held, and is fetched again. Only scripts need witnesses, so the observer neither requests nor stores them.
func (o *Observer) GetRawBlock(hash chainhash.Hash) ([]byte, error) {
	raw, err := o.store.GetBody(hash)
	if errors.Is(err, errkind.ErrCorrupt) {
		o.config.Logger.Error("stored external body is damaged; fetching it again", "error", err)
		o.updateScheduler(func(s *scheduler) {
			s.addExpiringBranch(damaged, hash, time.Now())
			// That branch can expire or be evicted, so HoldsPinnedBodies must check the whole pinned chain again.
			o.pinned = pinnedBodies{}
		})
		return nil, errkind.Unavailablef("body %s was damaged", hash)
	}
	return raw, err
}

// FilterBlock is rawblock.Block.FilterTransactions for the block of hash. It fails as GetRawBlock does.
func (o *Observer) FilterBlock(hash chainhash.Hash, matchScript func([]byte) bool) (*wire.MsgBlock, error) {
	block, err := o.loadBlock(hash)
	if err != nil {
		return nil, err
	}
	return block.FilterTransactions(matchScript), nil
}

func (o *Observer) loadBlock(hash chainhash.Hash) (*rawblock.Block, error) {
	block, isCached := o.unindexedBlocks.Peek(hash)
	if !isCached {
		block, isCached = o.indexedBlocks.Peek(hash)
	}
	if isCached && o.store.HasBody(hash) {
		return block, nil
	}
	raw, err := o.GetRawBlock(hash)
	if err != nil {
		return nil, err
	}
	if block, err = parseBlockWithHash(hash, raw); err != nil {
		return nil, errkind.Corruptf("stored body %s has a valid checksum but holds other data", hash)
	}
	return block, nil
}
