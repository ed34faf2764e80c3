package execution

import "github.com/pinchain/pinchain/internal/node/external"

// GetOldestStatePin returns the height of the lowest pin at which a result of GetState can query.
func (c *Chain) GetOldestStatePin() (external.Height, error) {
	height := c.getStates().GetOldestHeight()
	if gap := c.ListGaps().GetHighest(); !gap.IsEmpty() {
		height = max(height, gap.Last+1)
	}
	header, err := c.stores.blocks.GetHeader(height)
	if err != nil {
		return 0, err
	}
	return header.Payload.Pin.Height, nil
}
