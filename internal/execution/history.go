package execution

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxPrunedBlocks bounds the work of one PruneBlocks.
const maxPrunedBlocks = 128

// transferredBlock has only what the block hash commits to. The lists stay encoded until their lengths
// are checked, because a decoded item can take 100 times its encoded size.
type transferredBlock struct {
	Header       *types.Header
	Transactions rlp.RawList[*types.Transaction]
	Receipts     rlp.RawList[*types.ReceiptForStorage]
}

// EncodeBlock returns the input of Chain.DecodeBlock: the RLP of a transferredBlock.
func EncodeBlock(block *Block) []byte {
	receipts := make([]*types.ReceiptForStorage, len(block.Receipts))
	for index, receipt := range block.Receipts {
		receipts[index] = (*types.ReceiptForStorage)(receipt)
	}
	return protocol.MustEncodeRLP([]any{block.Header(), block.Transactions(), receipts})
}

func (b *transferredBlock) decodeLists(maxCount int) (types.Transactions, []*types.ReceiptForStorage, error) {
	if count := max(b.Transactions.Len(), b.Receipts.Len()); count > maxCount {
		return nil, nil, fmt.Errorf("it has %d transactions or receipts, expected at most %d", count, maxCount)
	}
	transactions, transactionsErr := b.Transactions.Items()
	receipts, receiptsErr := b.Receipts.Items()
	return transactions, receipts, errors.Join(transactionsErr, receiptsErr)
}

// DecodeBlock returns the block with expectedHash, which was derived from payload. It verifies or
// recomputes every field, without executing. Every error wraps errkind.ErrInvalid.
func (c *Chain) DecodeBlock(encoding []byte, expectedHash common.Hash, payload *protocol.SealedPayload) (*Block, error) {
	var transferred transferredBlock
	if err := rlp.DecodeBytes(encoding, &transferred); err != nil {
		return nil, errkind.Invalidf("decode block %d: %w", payload.Height, err)
	}
	header := transferred.Header
	transactions, receipts, err := transferred.decodeLists(len(payload.Transactions) + 1) // with the system transaction
	if err != nil {
		return nil, errkind.Invalidf("decode block %d: %w", payload.Height, err)
	}
	if header.Hash() != expectedHash || header.MixDigest != payload.Hash || types.DeriveSha(transactions, trie.NewStackTrie(nil)) != header.TxHash {
		return nil, errkind.Invalidf("the header or the transactions of block %d do not match hash %s", payload.Height, expectedHash)
	}
	block := &Block{
		Block:   types.NewBlockWithHeader(header).WithBody(types.Body{Transactions: transactions, Withdrawals: types.Withdrawals{}}),
		Payload: payload.PayloadHeader, QueryCount: header.Nonce.Uint64(),
	}
	for _, transaction := range transactions {
		sender, err := types.Sender(c.processor.transactions.signer, transaction)
		if err != nil {
			return nil, errkind.Invalidf("transaction %s of block %d: %w", transaction.Hash(), payload.Height, err)
		}
		block.Senders = append(block.Senders, sender)
	}
	for _, receipt := range receipts {
		block.Receipts = append(block.Receipts, (*types.Receipt)(receipt))
	}
	err = block.Receipts.DeriveFields(c.processor.chainConfig, expectedHash, block.NumberU64(), header.Time, header.BaseFee, nil, transactions)
	if err != nil || types.DeriveSha(block.Receipts, trie.NewStackTrie(nil)) != header.ReceiptHash {
		return nil, errkind.Invalidf("the receipts of block %d do not match root %s", payload.Height, header.ReceiptHash)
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
