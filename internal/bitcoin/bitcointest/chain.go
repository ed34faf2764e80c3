// Package bitcointest builds regtest blocks and forks for tests, and answers queries about them
// with a naive bitcoin.View that shares no code with the output index.
//
// Equal call sequences build equal blocks. Misuse is a bug in the test, and panics.
package bitcointest

import (
	"encoding/binary"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

const (
	blockVersion  = 4
	blockInterval = 2 * time.Second
)

// Block is an immutable block and its position in the block tree.
type Block struct {
	*wire.MsgBlock
	Ref bitcoin.BlockRef
	// Parent is nil for the genesis block.
	Parent *Block
}

// Ancestor returns the block at height on the chain that ends at b.
func (b *Block) Ancestor(height bitcoin.Height) *Block {
	for b.Ref.Height != height {
		b = b.Parent
	}
	return b
}

// ListBlocksAbove returns the blocks from height+1 to b, in ascending order.
func (b *Block) ListBlocksAbove(height bitcoin.Height) []*Block {
	var blocks []*Block
	for ; b.Ref.Height > height; b = b.Parent {
		blocks = append(blocks, b)
	}
	slices.Reverse(blocks)
	return blocks
}

// ListHeadersAbove returns the headers from height+1 to b, in ascending order.
func (b *Block) ListHeadersAbove(height bitcoin.Height) []wire.BlockHeader {
	var headers []wire.BlockHeader
	for _, block := range b.ListBlocksAbove(height) {
		headers = append(headers, block.Header)
	}
	return headers
}

// Chain is a tree of blocks. It is safe for concurrent use.
type Chain struct {
	Params  *chaincfg.Params
	Genesis *Block

	spentWindow uint32
	mutex       sync.Mutex
	blocks      map[chainhash.Hash]*Block
}

// NewChain returns a Chain that holds the regtest genesis block, and whose views use spentWindow.
func NewChain(spentWindow uint32) *Chain {
	return NewChainWithParams(&chaincfg.RegressionNetParams, spentWindow)
}

// NewChainWithParams is NewChain for another network. Its blocks have that network's lowest difficulty.
func NewChainWithParams(params *chaincfg.Params, spentWindow uint32) *Chain {
	genesis := &Block{
		MsgBlock: params.GenesisBlock,
		Ref:      bitcoin.BlockRef{Hash: *params.GenesisHash, Work: blockchain.CalcWork(params.GenesisBlock.Header.Bits)},
	}
	return &Chain{
		Params:      params,
		Genesis:     genesis,
		spentWindow: spentWindow,
		blocks:      map[chainhash.Hash]*Block{genesis.Ref.Hash: genesis},
	}
}

// GetBlock returns the block with hash on any branch, or nil.
func (c *Chain) GetBlock(hash chainhash.Hash) *Block {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.blocks[hash]
}

// MineBlock returns a new child of parent: a unique coinbase that pays the subsidy to
// NewOutput's script, then transactions. The block is valid if transactions are.
func (c *Chain) MineBlock(parent *Block, transactions ...*wire.MsgTx) *Block {
	return c.MineCustomBlock(parent, func(block *wire.MsgBlock) {
		block.Transactions = append(block.Transactions, transactions...)
	})
}

// MineEmptyBlocks mines count blocks on parent and returns the last.
func (c *Chain) MineEmptyBlocks(parent *Block, count int) *Block {
	for range count {
		parent = c.MineBlock(parent)
	}
	return parent
}

// MineCustomBlock returns a new child of parent. customize may change the header and the
// transactions, initially one coinbase, before the Merkle root and the nonce are computed.
// It must not call GetBlock, GetView or a Mine method.
func (c *Chain) MineCustomBlock(parent *Block, customize func(*wire.MsgBlock)) *Block {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	height := parent.Ref.Height + 1
	message := &wire.MsgBlock{
		Header: wire.BlockHeader{
			Version:   blockVersion,
			PrevBlock: parent.Ref.Hash,
			Timestamp: parent.Header.Timestamp.Add(blockInterval),
			Bits:      c.Params.PowLimitBits,
		},
		Transactions: []*wire.MsgTx{newCoinbase(c.Params, height, len(c.blocks))},
	}
	customize(message)
	solveBlock(message)
	work := new(big.Int).Add(parent.Ref.Work, blockchain.CalcWork(message.Header.Bits))
	block := &Block{
		MsgBlock: message,
		Ref:      bitcoin.BlockRef{Hash: message.BlockHash(), Height: height, Work: work},
		Parent:   parent,
	}
	c.blocks[block.Ref.Hash] = block
	return block
}

// solveBlock sets the Merkle root, and increments the header's nonce until it meets the target.
func solveBlock(block *wire.MsgBlock) {
	const nonceOffset = wire.MaxBlockHeaderPayload - 4
	block.Header.MerkleRoot = blockchain.CalcMerkleRoot(btcutil.NewBlock(block).Transactions(), false)
	header, target := EncodeBlock(wire.NewMsgBlock(&block.Header))[:wire.MaxBlockHeaderPayload], blockchain.CompactToBig(block.Header.Bits)
	for value := new(big.Int); ; block.Header.Nonce++ {
		binary.LittleEndian.PutUint32(header[nonceOffset:], block.Header.Nonce)
		hash := chainhash.DoubleHashH(header)
		slices.Reverse(hash[:])
		if value.SetBytes(hash[:]).Cmp(target) <= 0 {
			return
		}
	}
}
