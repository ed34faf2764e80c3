package rpc

import (
	"bytes"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/node/execution"
)

// jsonObject holds the members of a JSON object.
type jsonObject map[string]any

// mergeObject adds to o the members of base that are not null and that o does not have. Headers and
// transactions get their consensus fields from go-ethereum this way, for every fork and type.
func (o jsonObject) mergeObject(base json.Marshaler) (jsonObject, error) {
	encoding, err := base.MarshalJSON()
	if err != nil {
		return nil, err
	}
	var members map[string]json.RawMessage
	if err := json.Unmarshal(encoding, &members); err != nil {
		return nil, err
	}
	for name, value := range members {
		if _, exists := o[name]; !exists && string(value) != "null" {
			o[name] = value
		}
	}
	return o, nil
}

func newBlockJSON(block *execution.Block, hasFullTransactions bool) (jsonObject, error) {
	transactions := make([]any, len(block.Transactions()))
	for index, receipt := range block.Receipts {
		var err error
		if !hasFullTransactions {
			transactions[index] = receipt.TxHash
		} else if transactions[index], err = newTransactionJSON(block.ExtractTransaction(uint(index))); err != nil {
			return nil, err
		}
	}
	return jsonObject{
		"size":         hexutil.Uint64(block.Size()),
		"transactions": transactions,
		"uncles":       []common.Hash{},
		"withdrawals":  types.Withdrawals{},
	}.mergeObject(block.Header())
}

func newTransactionJSON(included *execution.IncludedTransaction) (jsonObject, error) {
	transaction, receipt := included.Transaction, included.Receipt
	return jsonObject{
		"blockHash":        receipt.BlockHash,
		"blockNumber":      hexutil.Uint64(receipt.BlockNumber.Uint64()),
		"blockTimestamp":   hexutil.Uint64(included.BlockTime),
		"transactionIndex": hexutil.Uint(receipt.TransactionIndex),
		"from":             included.Sender,
		"to":               transaction.To(),
		"gasPrice":         (*hexutil.Big)(receipt.EffectiveGasPrice),
	}.mergeObject(transaction)
}

func newPendingTransactionJSON(transaction *types.Transaction, sender common.Address) (jsonObject, error) {
	return jsonObject{
		"blockHash":        nil,
		"blockNumber":      nil,
		"transactionIndex": nil,
		"from":             sender,
		"to":               transaction.To(),
		"gasPrice":         (*hexutil.Big)(transaction.GasFeeCap()),
	}.mergeObject(transaction)
}

// receiptJSON is the result of eth_getTransactionReceipt. The JSON of types.Receipt lacks the sender
// and recipient, and has no null contract address.
type receiptJSON struct {
	Type              hexutil.Uint64  `json:"type"`
	TransactionHash   common.Hash     `json:"transactionHash"`
	TransactionIndex  hexutil.Uint    `json:"transactionIndex"`
	BlockHash         common.Hash     `json:"blockHash"`
	BlockNumber       hexutil.Uint64  `json:"blockNumber"`
	From              common.Address  `json:"from"`
	To                *common.Address `json:"to"`
	Status            hexutil.Uint64  `json:"status"`
	GasUsed           hexutil.Uint64  `json:"gasUsed"`
	CumulativeGasUsed hexutil.Uint64  `json:"cumulativeGasUsed"`
	EffectiveGasPrice *hexutil.Big    `json:"effectiveGasPrice"`
	ContractAddress   *common.Address `json:"contractAddress"`
	Logs              []*types.Log    `json:"logs"`
	LogsBloom         types.Bloom     `json:"logsBloom"`
}

func newReceiptJSON(included *execution.IncludedTransaction) *receiptJSON {
	receipt := included.Receipt
	result := &receiptJSON{
		Type:              hexutil.Uint64(receipt.Type),
		TransactionHash:   receipt.TxHash,
		TransactionIndex:  hexutil.Uint(receipt.TransactionIndex),
		BlockHash:         receipt.BlockHash,
		BlockNumber:       hexutil.Uint64(receipt.BlockNumber.Uint64()),
		From:              included.Sender,
		To:                included.Transaction.To(),
		Status:            hexutil.Uint64(receipt.Status),
		GasUsed:           hexutil.Uint64(receipt.GasUsed),
		CumulativeGasUsed: hexutil.Uint64(receipt.CumulativeGasUsed),
		EffectiveGasPrice: (*hexutil.Big)(receipt.EffectiveGasPrice),
		Logs:              ensureArray(receipt.Logs),
		LogsBloom:         receipt.Bloom,
	}
	if result.To == nil {
		result.ContractAddress = &receipt.ContractAddress
	}
	return result
}

// decodeKnownMembers is json.Unmarshal, except that an unknown member is an error.
func decodeKnownMembers(data []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(target)
}

// ensureArray makes a nil slice encode as [] instead of null.
func ensureArray(logs []*types.Log) []*types.Log {
	if logs == nil {
		return []*types.Log{}
	}
	return logs
}

// getOrZero returns the value of an optional parameter. The zero pinapi.BlockID is the latest block.
func getOrZero[Value any](parameter *Value) (value Value) {
	if parameter != nil {
		value = *parameter
	}
	return value
}
