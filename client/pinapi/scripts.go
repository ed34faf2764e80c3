package pinapi

import "github.com/ethereum/go-ethereum/common"

// MaxListedOutputs bounds the count parameter of pin_listOutputs.
const MaxListedOutputs = 100

// BalanceAtPin is the result of pin_getBalance. It covers unspent outputs only.
type BalanceAtPin struct {
	// LocalHeight is the block whose pin answered.
	LocalHeight uint64      `json:"localHeight"`
	Pin         Pin         `json:"pin"`
	ScriptHash  common.Hash `json:"scriptHash"`
	// Value is in satoshis.
	Value       uint64 `json:"value"`
	OutputCount uint64 `json:"outputCount"`
}

// ListedOutput is an unspent output with its whole txid.
type ListedOutput struct {
	Outpoint
	Output
}

// OutputPage is the result of pin_listOutputs.
type OutputPage struct {
	// LocalHeight is the block whose pin answered.
	LocalHeight uint64      `json:"localHeight"`
	Pin         Pin         `json:"pin"`
	ScriptHash  common.Hash `json:"scriptHash"`
	// Outputs are in ascending order of height, txid and vout.
	Outputs []ListedOutput `json:"outputs"`
	// NextCursor starts the next page. It is nil after the last output.
	NextCursor *common.Hash `json:"nextCursor"`
}

// Spender is the input that spent an output.
type Spender struct {
	Txid          common.Hash `json:"txid"`
	InputIndex    uint32      `json:"inputIndex"`
	Height        uint32      `json:"height"`
	Confirmations uint32      `json:"confirmations"`
}

// SpenderAtPin is the result of pin_getSpender.
type SpenderAtPin struct {
	// LocalHeight is the block whose pin answered.
	LocalHeight uint64 `json:"localHeight"`
	Pin         Pin    `json:"pin"`
	// Status is that of the output. Spender is nil unless it is StatusRecentlySpent.
	Status  OutputStatus `json:"status"`
	Spender *Spender     `json:"spender"`
}
