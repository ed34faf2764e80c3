// Code generated via abigen V2 - DO NOT EDIT.
// This file is a generated binding and any manual changes will be lost.

package queryprobe

import (
	"bytes"
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// Reference imports to suppress errors if they are not otherwise used.
var (
	_ = bytes.Equal
	_ = errors.New
	_ = big.NewInt
	_ = common.Big1
	_ = types.BloomLookup
	_ = abi.ConvertType
)

// PlainWatchlistMetaData contains all meta data concerning the PlainWatchlist contract.
var PlainWatchlistMetaData = bind.MetaData{
	ABI: "[{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"UnspentValueSummed\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"sumUnspentValue\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"watchOutput\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"}]",
	ID:  "PlainWatchlist",
	Bin: "0x608080604052346015576103c2908161001a8239f35b5f80fdfe60806040526004361015610011575f80fd5b5f3560e01c806318206d3a1461011557634d7966df1461002f575f80fd5b346101115760406003193601126101115760243563ffffffff811680910361011157335f525f60205260405f20604051906040820182811067ffffffffffffffff8211176100fd576040526004358252602082019283528054680100000000000000008110156100fd576100a891600182018155610377565b9190916100ea5763ffffffff91600191518155019151167fffffffffffffffffffffffffffffffffffffffffffffffffffffffff000000008254161790555f80f35b634e487b7160e01b5f525f60045260245ffd5b634e487b7160e01b5f52604160045260245ffd5b5f80fd5b346101115760206003193601126101115760043573ffffffffffffffffffffffffffffffffffffffff8116809103610111575f818152602081905260408120805490825b82811061018e57847f8767f6c9416a8f603f2237c44e679364e636b586734bc96cc6ea561716038256602086604051908152a2005b6101988183610377565b505463ffffffff60016101ab8486610377565b50015416604051917f204ab9280000000000000000000000000000000000000000000000000000000083526004830152602482015261010081604481610b7c5afa90811561036c575f91610265575b50602081015160048110156102515760011461021a575b50600101610159565b604067ffffffffffffffff91959295015116810180911161023d57926001610211565b634e487b7160e01b5f52601160045260245ffd5b634e487b7160e01b5f52602160045260245ffd5b90506101003d8111610365575b7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0601f820116820182811067ffffffffffffffff8211176100fd57610100918391604052810103126101115760405190610100820182811067ffffffffffffffff8211176100fd576040528051825260208101516004811015610111576020830152604081015167ffffffffffffffff8116810361011157604083015260608101516060830152610325608082016103a4565b608083015261033660a082016103a4565b60a083015260c081015180151581036101115760c083015261035a9060e0016103a4565b60e0820152866101fa565b503d610272565b6040513d5f823e3d90fd5b8054821015610390575f5260205f209060011b01905f90565b634e487b7160e01b5f52603260045260245ffd5b519063ffffffff821682036101115756fea164736f6c6343000825000a",
}

// PlainWatchlist is an auto generated Go binding around an Ethereum contract.
type PlainWatchlist struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *PlainWatchlist) GetABI() abi.ABI {
	return c.abi
}

// NewPlainWatchlist creates a new instance of PlainWatchlist.
func NewPlainWatchlist() *PlainWatchlist {
	parsed, err := PlainWatchlistMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &PlainWatchlist{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *PlainWatchlist) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackSumUnspentValue is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18206d3a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function sumUnspentValue(address account) returns()
func (plainWatchlist *PlainWatchlist) PackSumUnspentValue(account common.Address) []byte {
	enc, err := plainWatchlist.abi.Pack("sumUnspentValue", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSumUnspentValue is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18206d3a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function sumUnspentValue(address account) returns()
func (plainWatchlist *PlainWatchlist) TryPackSumUnspentValue(account common.Address) ([]byte, error) {
	return plainWatchlist.abi.Pack("sumUnspentValue", account)
}

// PackWatchOutput is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4d7966df.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function watchOutput(bytes32 txid, uint32 vout) returns()
func (plainWatchlist *PlainWatchlist) PackWatchOutput(txid [32]byte, vout uint32) []byte {
	enc, err := plainWatchlist.abi.Pack("watchOutput", txid, vout)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackWatchOutput is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4d7966df.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function watchOutput(bytes32 txid, uint32 vout) returns()
func (plainWatchlist *PlainWatchlist) TryPackWatchOutput(txid [32]byte, vout uint32) ([]byte, error) {
	return plainWatchlist.abi.Pack("watchOutput", txid, vout)
}

// PlainWatchlistUnspentValueSummed represents a UnspentValueSummed event raised by the PlainWatchlist contract.
type PlainWatchlistUnspentValueSummed struct {
	Account common.Address
	Value   *big.Int
	Raw     *types.Log // Blockchain specific contextual infos
}

const PlainWatchlistUnspentValueSummedEventName = "UnspentValueSummed"

// ContractEventName returns the user-defined event name.
func (PlainWatchlistUnspentValueSummed) ContractEventName() string {
	return PlainWatchlistUnspentValueSummedEventName
}

// UnpackUnspentValueSummedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event UnspentValueSummed(address indexed account, uint256 value)
func (plainWatchlist *PlainWatchlist) UnpackUnspentValueSummedEvent(log *types.Log) (*PlainWatchlistUnspentValueSummed, error) {
	event := "UnspentValueSummed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != plainWatchlist.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(PlainWatchlistUnspentValueSummed)
	if len(log.Data) > 0 {
		if err := plainWatchlist.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range plainWatchlist.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}
