package execution

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/execution/chainstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/listtrie"
)

const (
	// maxPrunedBlocks bounds the work of one PruneBlocks.
	maxPrunedBlocks = 128
	// maxHeaderBytes exceeds the encoding of every header that execution produces.
	maxHeaderBytes = 1024
	// maxSystemBytes exceeds the system transaction, and its receipt after the deepest reorg. Neither uses gas.
	maxSystemBytes = 256 * protocol.MaxProofHeaders
	// minGasPerReceiptByte is below the price of log data after the highest refund.
	minGasPerReceiptByte = params.LogDataGas * (params.RefundQuotientEIP3529 - 1) / params.RefundQuotientEIP3529
)

// transferredBlock has only what the block hash commits to. Each part stays encoded until it matches
// its hash, because a decoded item can take 100 times its encoded size.
type transferredBlock struct {
	Header rlp.RawValue
	// Transactions are in the EIP-2718 encoding.
	Transactions rlp.RawList[[]byte]
	Receipts     rlp.RawList[*types.ReceiptForStorage]
}

// EncodeBlock returns the input of Chain.DecodeBlock: the RLP of a transferredBlock.
func EncodeBlock(block *Block) []byte {
	return EncodeBlockParts(block.Header(), chainstore.EncodeTransactions(block.Transactions()), chainstore.EncodeReceipts(block.Receipts))
}

// GetEncodedBlock is EncodeBlock for the result of GetBlock, without decoding a stored block.
func (c *Chain) GetEncodedBlock(height protocol.Height) ([]byte, error) {
	if err := c.checkExecuted(height); err != nil {
		return nil, err
	}
	if block, found := c.recentBlocks.getValue(height); found {
		return EncodeBlock(block), nil
	}
	header, transactions, receipts, err := c.stores.blocks.GetBlockParts(height)
	if err != nil {
		return nil, err
	}
	return EncodeBlockParts(header, transactions, receipts), nil
}

// EncodeBlockParts is EncodeBlock for the results of FindColdContent.
func EncodeBlockParts(header *types.Header, transactions [][]byte, receipts rlp.RawValue) []byte {
	return protocol.MustEncodeRLP([]any{header, transactions, receipts})
}

// DecodeHeader returns the header with expectedHash. Every error wraps errkind.ErrInvalid.
func DecodeHeader(encoding []byte, expectedHash common.Hash) (*types.Header, error) {
	header := new(types.Header)
	if len(encoding) > maxHeaderBytes || crypto.Keccak256Hash(encoding) != expectedHash || rlp.DecodeBytes(encoding, header) != nil {
		return nil, errkind.Invalidf("the header does not match hash %s", expectedHash)
	}
	return header, nil
}

// decodeBlock costs time in proportion to the real block of header, and memory in proportion to b.
func (b *transferredBlock) decodeBlock(header *types.Header, payload *protocol.SealedPayload, signer types.Signer) (*Block, error) {
	// The system transaction is not in the payload.
	if count, maxCount := b.Transactions.Len(), len(payload.Transactions)+1; count > maxCount || b.Receipts.Len() != count {
		return nil, fmt.Errorf("it has %d transactions and %d receipts, expected equal counts of at most %d", count, b.Receipts.Len(), maxCount)
	}
	maxBytes := uint64(len(payload.Encoding)) + header.GasUsed/minGasPerReceiptByte + maxSystemBytes
	if byteCount := b.Transactions.Size() + b.Receipts.Size(); byteCount > maxBytes {
		return nil, fmt.Errorf("it has %d bytes, expected at most %d for its payload and gas", byteCount, maxBytes)
	}
	block := &Block{Payload: payload.PayloadHeader, QueryCount: header.Nonce.Uint64()}
	encodings, err := b.Transactions.Items()
	if block.TransactionTrie = listtrie.BuildTrie(encodedTransactions(encodings)); err != nil || block.TransactionTrie.Root != header.TxHash {
		return nil, fmt.Errorf("its transactions do not match root %s", header.TxHash)
	}
	encoded := encodedReceipts{}
	for iterator := b.Receipts.ContentIterator(); iterator.Next(); {
		transaction := new(types.Transaction)
		if err := transaction.UnmarshalBinary(encodings[len(encoded.receipts)]); err != nil {
			return nil, err
		}
		encoded.transactions, encoded.receipts = append(encoded.transactions, transaction), append(encoded.receipts, iterator.Value())
	}
	if block.ReceiptTrie = listtrie.BuildTrie(&encoded); block.ReceiptTrie.Root != header.ReceiptHash || encoded.err != nil {
		return nil, fmt.Errorf("its receipts do not match root %s", header.ReceiptHash)
	}
	receipts, err := b.Receipts.Items()
	if err != nil {
		return nil, err
	}
	block.RestoreContent(header, chainstore.DecodedBody{Transactions: encoded.transactions, Encodings: encodings, Receipts: receipts}, signer)
	return block, nil
}

// DecodeBlock returns the block with expectedHash, which was derived from payload. It verifies or
// recomputes every field, without executing. Every error wraps errkind.ErrInvalid.
func (c *Chain) DecodeBlock(encoding []byte, expectedHash common.Hash, payload *protocol.SealedPayload) (*Block, error) {
	block, err := c.DecodeBlockWithoutSenders(encoding, expectedHash, payload)
	if err != nil {
		return nil, err
	}
	for _, transaction := range block.Transactions() {
		sender, err := types.Sender(c.processor.transactions.signer, transaction)
		if err != nil {
			return nil, errkind.Invalidf("transaction %s of block %d: %w", transaction.Hash(), payload.Height, err)
		}
		block.Senders = append(block.Senders, sender)
	}
	return block, nil
}

// DecodeBlockWithoutSenders is DecodeBlock, but leaves Block.Senders empty.
func (c *Chain) DecodeBlockWithoutSenders(encoding []byte, expectedHash common.Hash, payload *protocol.SealedPayload) (*Block, error) {
	var transferred transferredBlock
	if err := rlp.DecodeBytes(encoding, &transferred); err != nil {
		return nil, errkind.Invalidf("decode block %d: %w", payload.Height, err)
	}
	header, err := DecodeHeader(transferred.Header, expectedHash)
	if err != nil || header.MixDigest != payload.Hash {
		return nil, errkind.Invalidf("the header of block %d does not match hash %s and its payload", payload.Height, expectedHash)
	}
	block, err := transferred.decodeBlock(header, payload, c.processor.transactions.signer)
	if err != nil {
		return nil, errkind.Invalidf("decode block %d: %w", payload.Height, err)
	}
	return block, nil
}

// ListGaps returns the heights below the head whose blocks the chain lacks.
func (c *Chain) ListGaps() gaps.Set { return c.stores.blocks.ListGaps() }

// BackfillBlocks stores results of DecodeBlock: the nearest ancestors of a stored block, in descending order.
func (c *Chain) BackfillBlocks(blocks []*Block) error { return c.stores.blocks.BackfillBlocks(blocks) }

// PruneBlocks deletes some of the lowest blocks from 1 to limit, which is at least RecentStateCount below the head.
func (c *Chain) PruneBlocks(limit protocol.Height) error {
	pruned := c.ListGaps().FindLowestStored(limit)
	for height := pruned.First; height <= pruned.Last && height < pruned.First+maxPrunedBlocks; height++ {
		if err := c.stores.blocks.PruneBlock(height); err != nil {
			return err
		}
	}
	return nil
}

// MoveReceipts moves receipts up to limit, which is at least RecentStateCount below the head, to Config.ColdDirectory.
func (c *Chain) MoveReceipts(ctx context.Context, limit protocol.Height) error {
	return c.stores.blocks.MoveReceipts(ctx, limit)
}

// CheckColdFiles is coldstore.Store.CheckFiles for the receipts.
func (c *Chain) CheckColdFiles() error { return c.stores.blocks.CheckColdFiles() }

// ScrubColdFiles is coldstore.Store.ScrubFiles for the receipts.
func (c *Chain) ScrubColdFiles(ctx context.Context, limiter *rate.Limiter) error {
	return c.stores.blocks.ScrubColdFiles(ctx, limiter)
}

// GetColdLoss returns the blocks whose receipts are in missing or damaged cold files.
func (c *Chain) GetColdLoss() coldstore.Loss { return c.stores.blocks.GetColdLoss() }

// FindColdContent is chainstore.Store.FindColdContent.
func (c *Chain) FindColdContent(heights gaps.Range) (_ protocol.Height, transactions [][]byte, receipts rlp.RawValue) {
	return c.stores.blocks.FindColdContent(heights)
}
