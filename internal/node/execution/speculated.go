package execution

import "github.com/ethereum/go-ethereum/common"

// FindSpeculatedBlock returns the result of Speculate for the payload with payloadHash, or nil if there is
// none yet. The block may never be finalized.
func (c *Chain) FindSpeculatedBlock(payloadHash common.Hash) *Block {
	c.speculator.mutex.Lock()
	speculation := c.speculator.byPayloadHash[payloadHash]
	c.speculator.mutex.Unlock()
	if speculation != nil {
		select {
		case <-speculation.done:
			if speculation.err == nil {
				return speculation.block.Block
			}
		default:
		}
	}
	return nil
}
