package execution

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/protocol"
)

// FindSpeculatedBlock returns the result of Speculate for the payload with payloadHash, or nil if there is
// none yet. The block may never be finalized.
func (c *Chain) FindSpeculatedBlock(payloadHash common.Hash) *Block {
	if block := c.findSpeculationResult(payloadHash); block != nil {
		return block.Block
	}
	return nil
}

// FindSpeculatedPayload returns the argument of Speculate that has encoding, or nil. It hashes nothing.
func (c *Chain) FindSpeculatedPayload(encoding []byte) *protocol.SealedPayload {
	c.speculator.mutex.Lock()
	defer c.speculator.mutex.Unlock()
	for _, speculation := range c.speculator.byPayloadHash {
		if bytes.Equal(speculation.payload.Encoding, encoding) {
			return speculation.payload
		}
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
