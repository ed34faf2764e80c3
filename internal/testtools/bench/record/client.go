package record

import (
	"crypto/sha256"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Submission is one attempt to send a transaction. A retry is another Submission.
type Submission struct {
	// Transaction is the signed transaction in the EIP-2718 encoding.
	Transaction []byte
	Sender      common.Address
	// Validator is the index of the entry node.
	Validator               uint
	ScheduledAt, AnsweredAt Time
	// Receipt is nil if the attempt ended with Error.
	Receipt *Receipt `rlp:"nil"`
	Error   string
}

// Receipt is an acknowledgement that the client has verified.
type Receipt struct {
	Height           uint64
	BlockHash        common.Hash
	TransactionIndex uint
	Succeeded        bool
	GasUsed          uint64
	// LogsHash is the SHA-256 of the RLP of the logs.
	LogsHash common.Hash
}

// NewReceipt converts a verified receipt. It returns nil for nil.
func NewReceipt(receipt *types.Receipt) *Receipt {
	if receipt == nil {
		return nil
	}
	return &Receipt{
		Height: receipt.BlockNumber.Uint64(), BlockHash: receipt.BlockHash, TransactionIndex: receipt.TransactionIndex,
		Succeeded: receipt.Status == types.ReceiptStatusSuccessful, GasUsed: receipt.GasUsed, LogsHash: hashLogs(convertLogs(receipt.Logs)),
	}
}

// Log is an event of a contract.
type Log struct {
	Address common.Address
	Topics  []common.Hash
	Data    []byte
}

// convertLogs returns logs without copying their topics and data.
func convertLogs(logs []*types.Log) []Log {
	converted := make([]Log, len(logs))
	for index, log := range logs {
		converted[index] = Log{log.Address, log.Topics, log.Data}
	}
	return converted
}

func hashLogs(logs []Log) common.Hash { return sha256.Sum256(protocol.MustEncodeRLP(logs)) }

// Read is one call of pin_getOutputs, with Outpoints and Outputs, or of pin_getConfirmations, with
// Txids and Confirmations.
type Read struct {
	Validator               uint
	ScheduledAt, AnsweredAt Time
	Outpoints               []pinapi.Outpoint
	Txids                   []common.Hash

	// The answer is zero if the call ended with Error.
	LocalHeight   uint64
	PinHash       common.Hash
	Outputs       []pinapi.Output
	Confirmations []uint32
	Error         string
}

// Probe is a node's `finalized` block, and then its answer to eth_getTransactionReceipt for a final transaction.
type Probe struct {
	Validator               uint
	RequestedAt, AnsweredAt Time
	FinalizedHeight         uint64
	FinalizedHash           common.Hash
	// DeniedHeight is the height of the transaction if its receipt was null, and otherwise 0.
	DeniedHeight uint64
}

// ReceiptProof is a node's answer, after the run, to a request for the proof of the last receipt of a block.
type ReceiptProof struct {
	Validator uint
	Height    uint64
	// Receipt is nil if the request ended with Error.
	Receipt *Receipt `rlp:"nil"`
	Error   string
}
