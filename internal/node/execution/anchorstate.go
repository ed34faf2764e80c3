package execution

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// GetBlockHash returns false if the chain does not hold the block at height.
func (c *Chain) GetBlockHash(height protocol.Height) (common.Hash, bool, error) {
	header, err := c.GetHeader(height)
	if errors.Is(err, errkind.ErrUnavailable) {
		return common.Hash{}, false, nil
	}
	if err != nil {
		return common.Hash{}, false, err
	}
	return header.Hash(), true, nil
}

// ReadHead calls read with the last executed block and its system storage.
func (c *Chain) ReadHead(read func(protocol.PayloadHeader, anchor.Reader) error) error {
	for {
		head := c.Head().Load()
		var readErr error
		state, err := c.GetState(head.Height())
		if err == nil {
			err = state.ReadRecords(func(records system.Records) { readErr = read(head.Payload, records) })
		}
		// During a replay, execution can prune the state of head before it is read.
		if !errors.Is(err, ErrStatePruned) || head == c.Head().Load() {
			return errors.Join(err, readErr)
		}
	}
}

// WatchHead returns a channel that is closed at the next change of Head.
func (c *Chain) WatchHead() <-chan struct{} {
	_, changed := c.Head().Watch()
	return changed
}
