package chainstore

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/internal/platform/keccak"
)

// ReceiptDeriver fills the fields of one block's receipts that are not stored. It replaces Receipts.DeriveFields, which
// would hash each transaction and each key of the logs by itself.
type ReceiptDeriver struct {
	header *types.Header
	signer types.Signer
	blooms BloomHasher
	// These describe the receipts that are complete.
	receiptCount, logCount uint
	gasUsed                uint64
}

// NewReceiptDeriver returns a deriver that reads the number, the time and the base fee of header.
func NewReceiptDeriver(header *types.Header, signer types.Signer) *ReceiptDeriver {
	return &ReceiptDeriver{header: header, signer: signer}
}

// DeriveFields completes the receipts that no earlier call has, apart from the block hash. They must have their TxHash.
func (d *ReceiptDeriver) DeriveFields(transactions types.Transactions, receipts types.Receipts) {
	for ; d.receiptCount < uint(len(receipts)); d.receiptCount++ {
		d.completeReceipt(transactions[d.receiptCount], receipts[d.receiptCount])
	}
	d.blooms.Flush()
}

func (d *ReceiptDeriver) completeReceipt(transaction *types.Transaction, receipt *types.Receipt) {
	receipt.Type, receipt.TransactionIndex, receipt.BlockNumber = transaction.Type(), d.receiptCount, new(big.Int).Set(d.header.Number)
	receipt.GasUsed, d.gasUsed = receipt.CumulativeGasUsed-d.gasUsed, receipt.CumulativeGasUsed
	price := transaction.GasTipCap()
	if price.Add(price, d.header.BaseFee); transaction.GasFeeCapIntCmp(price) < 0 {
		price = transaction.GasFeeCap()
	}
	receipt.EffectiveGasPrice = price
	if transaction.To() == nil {
		sender, _ := types.Sender(d.signer, transaction) // An included transaction has one.
		receipt.ContractAddress = crypto.CreateAddress(sender, transaction.Nonce())
	}
	for _, log := range receipt.Logs {
		log.BlockNumber, log.BlockTimestamp = d.header.Number.Uint64(), d.header.Time
		log.TxHash, log.TxIndex, log.Index = receipt.TxHash, d.receiptCount, d.logCount
		d.blooms.AddLog(&receipt.Bloom, log)
		d.logCount++
	}
}

// Seal sets b.Block from the final header, and the block hash of each receipt and log.
func (b *Block) Seal(header *types.Header, transactions types.Transactions) {
	b.Block = types.NewBlockWithHeader(header).WithBody(types.Body{Transactions: transactions, Withdrawals: types.Withdrawals{}})
	hash := b.Hash()
	for _, receipt := range b.Receipts {
		receipt.BlockHash = hash
		for _, log := range receipt.Logs {
			log.BlockHash = hash
		}
	}
}

// DecodedBody has one element of each list for each transaction of a block.
type DecodedBody struct {
	Transactions types.Transactions
	// Encodings are those of EIP-2718.
	Encodings [][]byte
	Receipts  []*types.ReceiptForStorage
}

// RestoreContent sets b.Block and b.Receipts. It modifies the receipts of body.
func (b *Block) RestoreContent(header *types.Header, body DecodedBody, signer types.Signer) {
	hashes := make([]common.Hash, len(body.Encodings))
	keccak.ComputeHashes(body.Encodings, hashes)
	for index, receipt := range body.Receipts {
		receipt.TxHash = hashes[index]
		b.Receipts = append(b.Receipts, (*types.Receipt)(receipt))
	}
	NewReceiptDeriver(header, signer).DeriveFields(body.Transactions, b.Receipts)
	b.Seal(header, body.Transactions)
}
