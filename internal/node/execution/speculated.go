package execution

import (
	"bytes"
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// PreviewBlockHash returns the hash of the block that Execute would store for payload, which is a child of the head.
// If ctx ends first, the execution continues, and a later call has its result.
func (c *Chain) PreviewBlockHash(ctx context.Context, payload *protocol.SealedPayload) (common.Hash, error) {
	c.Speculate(payload)
	speculation := c.speculator.findSpeculation(payload.Hash)
	if speculation == nil {
		return common.Hash{}, errkind.Unavailablef("payload %d cannot be executed speculatively now", payload.Height)
	}
	block, err := speculation.waitForBlock(ctx)
	if err != nil {
		return common.Hash{}, err
	}
	return block.Hash(), nil
}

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

func (s *speculator) findSpeculation(payloadHash common.Hash) *speculation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.byPayloadHash[payloadHash]
}

func (c *Chain) findSpeculationResult(payloadHash common.Hash) *derivedBlock {
	if speculation := c.speculator.findSpeculation(payloadHash); speculation != nil {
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
