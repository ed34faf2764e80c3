package execution

import (
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

// GetOldestStatePin returns the lowest pin at which a result of GetState can query.
func (c *Chain) GetOldestStatePin() (protocol.Pin, error) {
	height := c.getStates().GetOldestHeight()
	if gap := c.ListGaps().GetHighest(); !gap.IsEmpty() {
		height = max(height, gap.Last+1)
	}
	header, err := c.stores.blocks.GetHeader(height)
	if err != nil {
		return protocol.Pin{}, err
	}
	return header.Payload.Pin, nil
}

// ListReorgs returns the reorgs from firstIndex on that the state of head records.
func (c *Chain) ListReorgs(head *Block, firstIndex uint64) (reorgs []system.Reorg, err error) {
	state, err := c.GetState(head.Height())
	if err != nil {
		return nil, err
	}
	err = state.ReadRecords(func(records system.Records) {
		for index := firstIndex; index < head.Payload.Pin.ReorgCount; index++ {
			reorgs = append(reorgs, records.GetReorg(index))
		}
	})
	return reorgs, err
}
