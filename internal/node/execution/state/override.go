package state

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/holiman/uint256"
)

// AccountOverride replaces parts of an account during a simulation. A nil field replaces nothing.
// Its JSON is that of eth_call.
type AccountOverride struct {
	Nonce   *hexutil.Uint64 `json:"nonce"`
	Balance *hexutil.U256   `json:"balance"`
	Code    *hexutil.Bytes  `json:"code"`
	// Storage replaces all slots, and StorageChanges only those that it lists.
	Storage        map[common.Hash]common.Hash `json:"state"`
	StorageChanges map[common.Hash]common.Hash `json:"stateDiff"`
}

// OverrideAccount makes a transaction that has not started see override as committed state. The
// effects of that transaction must never be applied.
func (o *Overlay) OverrideAccount(address common.Address, override AccountOverride) {
	if override.Nonce != nil {
		o.SetNonce(address, uint64(*override.Nonce), tracing.NonceChangeUnspecified)
	}
	if override.Balance != nil {
		o.loadField(kindBalance, &address).current = (*uint256.Int)(override.Balance).Bytes32()
	}
	if override.Code != nil {
		o.SetCode(address, *override.Code, tracing.CodeChangeUnspecified)
	}
	if override.Storage != nil {
		if o.isStorageReplaced == nil {
			o.isStorageReplaced = make(map[common.Address]bool)
		}
		o.isStorageReplaced[address] = true
	}
	for _, valueBySlot := range []map[common.Hash]common.Hash{override.Storage, override.StorageChanges} {
		for slot, value := range valueBySlot {
			word := o.loadWord(kindStorage, &address, &slot)
			word.original, word.current, o.hasSlotChange = value, value, true
		}
	}
}
