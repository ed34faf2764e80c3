package chainstore

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/platform/rlpencode"
)

// EncodeReceipts returns the RLP of receipts as a []*types.ReceiptForStorage.
func EncodeReceipts(receipts types.Receipts) rlp.RawValue {
	fieldBytes, contentBytes := make([]int, len(receipts)), 0
	for index, receipt := range receipts {
		fieldBytes[index] = len(AppendStatusAndGas(make([]byte, 0, 16), receipt)) + CountLogListBytes(receipt.Logs)
		contentBytes += countListBytes(fieldBytes[index])
	}
	encoding := rlpencode.AppendListHeader(make([]byte, 0, countListBytes(contentBytes)), contentBytes)
	for index, receipt := range receipts {
		encoding = AppendLogList(AppendStatusAndGas(rlpencode.AppendListHeader(encoding, fieldBytes[index]), receipt), receipt.Logs)
	}
	return encoding
}

// AppendStatusAndGas appends the first two fields of the RLP of receipt, which has a status and no PostState.
func AppendStatusAndGas(buffer []byte, receipt *types.Receipt) []byte {
	return rlp.AppendUint64(rlp.AppendUint64(buffer, receipt.Status), receipt.CumulativeGasUsed)
}

func countListBytes(contentBytes int) int { return int(rlp.ListSize(uint64(contentBytes))) }

func countTopicBytes(log *types.Log) int { return len(log.Topics) * (1 + common.HashLength) }

func countLogFieldBytes(log *types.Log) int {
	return 1 + common.AddressLength + countListBytes(countTopicBytes(log)) + int(rlp.BytesSize(log.Data))
}

func countLogBytes(logs []*types.Log) (byteCount int) {
	for _, log := range logs {
		byteCount += countListBytes(countLogFieldBytes(log))
	}
	return byteCount
}

// CountLogListBytes returns the length of the RLP of logs.
func CountLogListBytes(logs []*types.Log) int { return countListBytes(countLogBytes(logs)) }

// AppendLogList appends the RLP of logs.
func AppendLogList(buffer []byte, logs []*types.Log) []byte {
	buffer = rlpencode.AppendListHeader(buffer, countLogBytes(logs))
	for _, log := range logs {
		buffer = rlpencode.AppendString(rlpencode.AppendListHeader(buffer, countLogFieldBytes(log)), log.Address[:])
		buffer = rlpencode.AppendListHeader(buffer, countTopicBytes(log))
		for index := range log.Topics {
			buffer = rlpencode.AppendString(buffer, log.Topics[index][:])
		}
		buffer = rlpencode.AppendString(buffer, log.Data)
	}
	return buffer
}
