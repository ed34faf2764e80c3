package execution

import "github.com/ethereum/go-ethereum/common"

// FindSpeculatedBlock returns the result of Speculate for the payload with payloadHash, or nil if there is
// none yet. The block may never be finalized.
func (c *Chain) FindSpeculatedBlock(payloadHash common.Hash) *Block {
	if block := c.findSpeculationResult(payloadHash); block != nil {
		return block.Block
	}
	return nil
}

// FindSpeculatedState returns the state after the result of FindSpeculatedBlock.
func (c *Chain) FindSpeculatedState(payloadHash common.Hash) (state *State, isFound bool) {
	if block := c.findSpeculationResult(payloadHash); block != nil {
		return &State{processor: c.processor, header: block.ExtractHeader(), snapshot: block.state}, true
	}
	return nil, false
}

func (c *Chain) findSpeculationResult(payloadHash common.Hash) *derivedBlock {
	c.speculator.mutex.Lock()
	speculation := c.speculator.byPayloadHash[payloadHash]
	c.speculator.mutex.Unlock()
	if speculation != nil {
		select {
		case <-speculation.done:
			if speculation.err == nil {
				return speculation.block
			}
		default:
		}
	}
	return nil
}
