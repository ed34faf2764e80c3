package record

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
)

// ScriptRead is a node's answers to pin_getBalance, pin_listOutputs and pin_getSpender at one block.
type ScriptRead struct {
	Validator               uint
	RequestedAt, AnsweredAt Time
	LocalHeight             uint64
	PinHash                 common.Hash

	ScriptHash         common.Hash
	MinConfirmations   uint32
	Value, OutputCount uint64

	// A zero cursor stands for none.
	Cursor, NextCursor common.Hash
	PageLength         uint64
	Outputs            []pinapi.ListedOutput

	Outpoint pinapi.Outpoint
	Status   pinapi.OutputStatus
	// Spender is zero if the node named none.
	Spender pinapi.Spender
}
