package dataset

import (
	"crypto/sha256"
	"fmt"
	"math/big"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/precompile"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/protocol"
)

// slotID names a storage word of a contract.
type slotID struct {
	address common.Address
	key     common.Hash
}

// recordingState remembers the last value written to each slot. No call may revert.
type recordingState struct {
	*state.StateDB
	writes map[slotID]common.Hash
}

func (s recordingState) SetState(address common.Address, key, value common.Hash) common.Hash {
	s.writes[slotID{address, key}] = value
	return s.StateDB.SetState(address, key, value)
}

// machine is an EVM at the genesis block that runs calls without transactions.
type machine struct {
	evm   *vm.EVM
	state recordingState
	// err is the first failure. Later calls do nothing.
	err error
}

func newMachine(genesis *protocol.Genesis, stateDB *state.StateDB, view bitcoin.View) *machine {
	seconds := uint64(genesisTime.Unix())
	recorder := recordingState{stateDB, make(map[slotID]common.Hash)}
	evm := vm.NewEVM(vm.BlockContext{
		CanTransfer: core.CanTransfer, Transfer: core.Transfer, BlockNumber: new(big.Int), Time: seconds, Random: &common.Hash{},
	}, recorder, execution.NewChainConfig(&protocol.Network{Genesis: *genesis}), vm.Config{})
	records := system.NewRecords(stateDB)
	records.SetPinMovedAt(seconds)
	precompile.Install(evm, view, records)
	return &machine{evm: evm, state: recorder}
}

func (m *machine) runCall(sender common.Address, call lend.Call) {
	if m.err != nil {
		return
	}
	var output []byte
	if gas := vm.NewGasBudget(params.MaxTxGas, 0); call.To == nil {
		output, _, _, m.err = m.evm.Create(sender, call.Data, gas, new(uint256.Int))
	} else {
		m.state.AddAddressToAccessList(*call.To)
		output, _, m.err = m.evm.Call(sender, *call.To, call.Data, gas, new(uint256.Int))
	}
	if m.err != nil {
		m.err = fmt.Errorf("genesis call with selector %.4x from %s: %w (output %x)", call.Data, sender, m.err, output)
	}
}

// paymentView answers the output queries of claims and loans, for the payments of a history.
type paymentView struct {
	// View is nil: the calls that build the loan book make no other query.
	bitcoin.View
	pin       bitcoin.BlockRef
	payments  []wire.TxOut
	locations []powsim.PaymentOutpoint
	indexByID map[bitcoin.OutputID]int
}

func newPaymentView(pin bitcoin.BlockRef, payments []wire.TxOut, history *powsim.History) *paymentView {
	view := &paymentView{pin: pin, payments: payments, locations: history.PaymentOutpoints, indexByID: make(map[bitcoin.OutputID]int, len(payments))}
	for index := range payments {
		view.indexByID[bitcoin.NewOutputID(view.locations[index].Outpoint)] = index
	}
	return view
}

func (v *paymentView) Pin() bitcoin.BlockRef { return v.pin }

func (v *paymentView) GetOutput(outpoint wire.OutPoint) (bitcoin.Output, error) {
	return v.findOutput(bitcoin.NewOutputID(outpoint)), nil
}

func (v *paymentView) GetOutputsByID(ids []bitcoin.OutputID, outputs []bitcoin.Output) error {
	for index, id := range ids {
		outputs[index] = v.findOutput(id)
	}
	return nil
}

func (v *paymentView) findOutput(id bitcoin.OutputID) bitcoin.Output {
	index, exists := v.indexByID[id]
	if !exists {
		return bitcoin.Output{}
	}
	payment, height := v.payments[index], v.locations[index].Height
	return bitcoin.Output{
		ID: id, Status: bitcoin.StatusUnspent, Value: uint64(payment.Value), ScriptHash: sha256.Sum256(payment.PkScript),
		Height: height, Confirmations: v.pin.CountConfirmations(height),
	}
}
