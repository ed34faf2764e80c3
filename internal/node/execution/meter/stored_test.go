package meter_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// storedKeyCount slots and as many accounts take 400 MB of the state cache, far more than a processor's cache.
	storedKeyCount = 1 << 21
	// storedKeyShift keeps two keys from differing only in their last byte, which would give them adjacent buckets.
	storedKeyShift = 16
	// storedKeyStride is odd, so its multiples visit every key.
	storedKeyStride = 1_296_121
)

var storedTarget = common.Address{0xa3}

func getStoredKey(index uint64) *uint256.Int {
	return uint256.NewInt((storedKeyCount | index%storedKeyCount) << storedKeyShift)
}

// addStoredState stores a cycle of keys twice: in the slots of storedTarget, and in the balances of the accounts that have the keys as addresses.
func addStoredState(genesis *protocol.Genesis) {
	slots := make([]protocol.StorageSlot, storedKeyCount)
	for index := range uint64(storedKeyCount) {
		key, nextKey := getStoredKey(index), getStoredKey(index+storedKeyStride)
		slots[index] = protocol.StorageSlot{Key: key.Bytes32(), Value: nextKey.Bytes32()}
		genesis.Accounts = append(genesis.Accounts, protocol.Account{Address: key.Bytes20(), Balance: nextKey})
	}
	// The dispatcher runs the code at the address in the second word of its input, on its own storage.
	dispatcher := program.New().Op(vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0, vm.CALLDATACOPY, vm.PUSH0, vm.PUSH0, vm.CALLDATASIZE, vm.PUSH0).
		Push(common.HashLength).Op(vm.CALLDATALOAD, vm.GAS, vm.DELEGATECALL).Push(4).Op(vm.PC, vm.ADD, vm.JUMPI, vm.INVALID, vm.JUMPDEST)
	genesis.Accounts = append(genesis.Accounts, protocol.Account{Address: storedTarget, Code: dispatcher.Bytes(), Storage: slots})
}

// storedWorkload is a block of transactions that each repeat step, which replaces the key on the stack by the next one.
type storedWorkload struct {
	name                        string
	step                        *program.Program
	stepCount, transactionCount int
}

// measureStoredState times full blocks on 4 threads. Each access depends on the one before, and misses the processor's cache.
func measureStoredState(b *testing.B) {
	code, rates := program.New, protocol.GetCurrentRules().Rates
	accountCount := int(rates.DiscountedAccounts) - 1 // The dispatcher accesses one more.
	load, balance := code().Op(vm.SLOAD), code().Op(vm.BALANCE)
	// The new value differs in its low bits, which the mask removes from the next key.
	store := code().Op(vm.DUP1, vm.SLOAD).Push(1).Op(vm.XOR, vm.DUP1, vm.SWAP2, vm.SSTORE).Push(1).Op(vm.NOT, vm.AND)
	call := code().Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.DUP5, vm.GAS, vm.STATICCALL, vm.POP, vm.BALANCE)
	workloads := []storedWorkload{
		{"SLOAD", load, int(rates.DiscountedSlots), senderCount},
		{"SLOAD", load, 400, 500},
		{"SLOAD", load, 7000, 32},
		{"SSTORE", store, 100, 300},
		{"SSTORE", store, 1500, 20},
		{"BALANCE", balance, accountCount, senderCount},
		{"BALANCE", balance, 6000, 8},
		{"STATICCALL", call, accountCount, senderCount},
		{"STATICCALL", call, 2500, 16},
	}
	h := newHarnessWithSenders(b, 4, addStoredState, func(genesis *protocol.Genesis) {
		for index, w := range workloads {
			steps := code().Op(vm.PUSH0, vm.CALLDATALOAD).Append(bytes.Repeat(w.step.Bytes(), w.stepCount))
			genesis.Accounts = append(genesis.Accounts, protocol.Account{Address: getWorkloadAddress(index), Code: steps.Bytes()})
		}
	})
	h.Config.CacheBytes, h.Network.Accounts = 2<<30, nil
	h.Reopen()
	random := rand.New(rand.NewPCG(1, 1))
	for index, w := range workloads {
		b.Run(fmt.Sprintf("%s/%d", w.name, w.stepCount), func(b *testing.B) {
			codeAddress := common.BytesToHash(getWorkloadAddress(index).Bytes())
			measureBlocks(b, h, correctHints, func() (transactions [][]byte) {
				for senderIndex := range w.transactionCount {
					input := append(getStoredKey(random.Uint64()).PaddedBytes(common.HashLength), codeAddress[:]...)
					transactions = append(transactions, signCall(h, senderIndex, storedTarget, params.MaxTxGas, input))
				}
				return transactions
			})
		})
	}
}
