package mempooltest

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Chain is one node's view of a Ledger. It implements mempool.Chain.
type Chain struct {
	ledger *Ledger
	head   watch.Value[*execution.Block]
	// blocks is indexed by height.
	blocks       []*execution.Block
	isSpeculated map[common.Hash]bool
}

// NewChain returns a chain at the genesis.
func (l *Ledger) NewChain() *Chain {
	c := &Chain{ledger: l, blocks: []*execution.Block{l.finalized[0].Block}, isSpeculated: make(map[common.Hash]bool)}
	c.head.Store(c.blocks[0])
	return c
}

// Speculate makes the block of payload known to FindSpeculatedBlock.
func (c *Chain) Speculate(payload *protocol.SealedPayload) {
	c.isSpeculated[payload.Hash] = c.ledger.DeriveBlock(payload) != nil
}

// Execute makes the block of payload, which must be the finalized child of the head, the new head.
func (c *Chain) Execute(payload *protocol.SealedPayload, executionTime time.Duration) *execution.Block {
	block := *c.ledger.DeriveBlock(payload)
	block.ExecutionTime = executionTime
	c.ledger.finalizeBlock(c.ledger.blocks[payload.Hash])
	c.blocks = append(c.blocks, &block)
	c.head.Store(&block)
	return &block
}

// Head implements mempool.Chain.
func (c *Chain) Head() *watch.Value[*execution.Block] { return &c.head }

// GetBlock implements mempool.Chain.
func (c *Chain) GetBlock(height protocol.Height) (*execution.Block, error) {
	return c.blocks[height], nil
}

// FindSpeculatedBlock implements mempool.Chain.
func (c *Chain) FindSpeculatedBlock(payloadHash common.Hash) *execution.Block {
	if !c.isSpeculated[payloadHash] {
		return nil
	}
	return c.ledger.blocks[payloadHash].Block
}

// GetTransactionLocation implements mempool.Chain.
func (c *Chain) GetTransactionLocation(hash common.Hash) (execution.TransactionLocation, bool, error) {
	location, isFound := c.ledger.locations[hash]
	return location, isFound && int(location.Height) < len(c.blocks), nil
}

// State implements mempool.State.
type State struct {
	ledger *Ledger
	block  *derivedBlock
}

// GetState returns the state after the block at height.
func (c *Chain) GetState(height protocol.Height) State {
	return State{c.ledger, c.ledger.finalized[height]}
}

// GetNonce returns the next nonce of address.
func (s State) GetNonce(address common.Address) (uint64, error) {
	return s.ledger.getNonce(s.block, address), nil
}

// GetSender implements mempool.State. No sender is delegated.
func (s State) GetSender(address common.Address) (sender execution.SenderState, err error) {
	if sender.Nonce = s.ledger.getNonce(s.block, address); !s.ledger.IsUnfunded[address] {
		sender.Balance.Lsh(uint256.NewInt(1), balanceBits)
	}
	return sender, nil
}
