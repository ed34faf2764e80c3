// Code generated via abigen V2 - DO NOT EDIT.
// This file is a generated binding and any manual changes will be lost.

package contracts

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

// IExternalChainListedOutput is an auto generated low-level Go binding around an user-defined struct.
type IExternalChainListedOutput struct {
	OutputId      [32]byte
	Txid          [32]byte
	Vout          uint32
	Value         uint64
	Height        uint32
	Confirmations uint32
	Coinbase      bool
}

// IExternalChainOutput is an auto generated low-level Go binding around an user-defined struct.
type IExternalChainOutput struct {
	OutputId      [32]byte
	Status        uint8
	Value         uint64
	ScriptHash    [32]byte
	Height        uint32
	Confirmations uint32
	Coinbase      bool
	SpentHeight   uint32
}

// IExternalChainPin is an auto generated low-level Go binding around an user-defined struct.
type IExternalChainPin struct {
	Height     uint32
	BlockHash  [32]byte
	Work       *big.Int
	MovedAt    uint64
	ReorgCount uint64
}

// IExternalChainReorg is an auto generated low-level Go binding around an user-defined struct.
type IExternalChainReorg struct {
	LocalHeight  uint64
	OldPinHash   [32]byte
	OldPinHeight uint32
	NewPinHash   [32]byte
	NewPinHeight uint32
	ForkHash     [32]byte
	ForkHeight   uint32
	Depth        uint32
	Deep         bool
}

// IExternalChainSpender is an auto generated low-level Go binding around an user-defined struct.
type IExternalChainSpender struct {
	Status        uint8
	Txid          [32]byte
	InputIndex    uint32
	Height        uint32
	Confirmations uint32
}

// IExternalChainMetaData contains all meta data concerning the IExternalChain contract.
var IExternalChainMetaData = bind.MetaData{
	ABI: "[{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"externalHeight\",\"type\":\"uint32\"}],\"name\":\"AnchorAccepted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"externalHeight\",\"type\":\"uint32\"}],\"name\":\"AnchorConflict\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"externalHeight\",\"type\":\"uint32\"}],\"name\":\"AnchorOrphaned\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"oldPinHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"oldPinHeight\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"newPinHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"newPinHeight\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"forkHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"forkHeight\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"depth\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"deep\",\"type\":\"bool\"}],\"indexed\":false,\"internalType\":\"structIExternalChain.Reorg\",\"name\":\"reorg\",\"type\":\"tuple\"}],\"name\":\"ExternalReorg\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"scriptHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"minConfirmations\",\"type\":\"uint32\"}],\"name\":\"getBalance\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"outputCount\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"}],\"name\":\"getConfirmations\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"found\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"txids\",\"type\":\"bytes32[]\"}],\"name\":\"getConfirmationsBatch\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"confirmations\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"}],\"name\":\"getHeader\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"header\",\"type\":\"bytes\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"getOutput\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"scriptHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"coinbase\",\"type\":\"bool\"},{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"internalType\":\"structIExternalChain.Output\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"outpoints\",\"type\":\"bytes\"}],\"name\":\"getOutputBatch\",\"outputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"packed\",\"type\":\"bytes32[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getOutputById\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"scriptHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"coinbase\",\"type\":\"bool\"},{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"internalType\":\"structIExternalChain.Output\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"}],\"name\":\"getOutputByIdBatch\",\"outputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"packed\",\"type\":\"bytes32[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPin\",\"outputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint256\",\"name\":\"work\",\"type\":\"uint256\"},{\"internalType\":\"uint64\",\"name\":\"movedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"reorgCount\",\"type\":\"uint64\"}],\"internalType\":\"structIExternalChain.Pin\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"maxAge\",\"type\":\"uint64\"}],\"name\":\"getPinCaughtUpAt\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"}],\"name\":\"getReorg\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"oldPinHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"oldPinHeight\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"newPinHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"newPinHeight\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"forkHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"forkHeight\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"depth\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"deep\",\"type\":\"bool\"}],\"internalType\":\"structIExternalChain.Reorg\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getSpender\",\"outputs\":[{\"components\":[{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"inputIndex\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"}],\"internalType\":\"structIExternalChain.Spender\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getSpentWindow\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getSuperfinalHeight\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"}],\"name\":\"isOnPinnedChain\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"isUnspent\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"}],\"name\":\"isUnspentBatch\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"bitmap\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"scriptHash\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"cursor\",\"type\":\"bytes32\"},{\"internalType\":\"uint8\",\"name\":\"count\",\"type\":\"uint8\"}],\"name\":\"listOutputs\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"coinbase\",\"type\":\"bool\"}],\"internalType\":\"structIExternalChain.ListedOutput[]\",\"name\":\"outputs\",\"type\":\"tuple[]\"},{\"internalType\":\"bytes32\",\"name\":\"nextCursor\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"firstSlot\",\"type\":\"bytes32\"},{\"internalType\":\"uint8\",\"name\":\"count\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"minConfirmations\",\"type\":\"uint256\"}],\"name\":\"sumStoredSpendable\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"excludedMask\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"}]",
	ID:  "IExternalChain",
}

// IExternalChain is an auto generated Go binding around an Ethereum contract.
type IExternalChain struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *IExternalChain) GetABI() abi.ABI {
	return c.abi
}

// NewIExternalChain creates a new instance of IExternalChain.
func NewIExternalChain() *IExternalChain {
	parsed, err := IExternalChainMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &IExternalChain{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *IExternalChain) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackGetBalance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xcc3daac6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getBalance(bytes32 scriptHash, uint32 minConfirmations) view returns(uint64 value, uint64 outputCount)
func (iExternalChain *IExternalChain) PackGetBalance(scriptHash [32]byte, minConfirmations uint32) []byte {
	enc, err := iExternalChain.abi.Pack("getBalance", scriptHash, minConfirmations)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetBalance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xcc3daac6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getBalance(bytes32 scriptHash, uint32 minConfirmations) view returns(uint64 value, uint64 outputCount)
func (iExternalChain *IExternalChain) TryPackGetBalance(scriptHash [32]byte, minConfirmations uint32) ([]byte, error) {
	return iExternalChain.abi.Pack("getBalance", scriptHash, minConfirmations)
}

// GetBalanceOutput serves as a container for the return parameters of contract
// method GetBalance.
type GetBalanceOutput struct {
	Value       uint64
	OutputCount uint64
}

// UnpackGetBalance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xcc3daac6.
//
// Solidity: function getBalance(bytes32 scriptHash, uint32 minConfirmations) view returns(uint64 value, uint64 outputCount)
func (iExternalChain *IExternalChain) UnpackGetBalance(data []byte) (GetBalanceOutput, error) {
	out, err := iExternalChain.abi.Unpack("getBalance", data)
	outstruct := new(GetBalanceOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.Value = *abi.ConvertType(out[0], new(uint64)).(*uint64)
	outstruct.OutputCount = *abi.ConvertType(out[1], new(uint64)).(*uint64)
	return *outstruct, nil
}

// PackGetConfirmations is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x969f8a83.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getConfirmations(bytes32 txid) view returns(uint32 confirmations, bool found)
func (iExternalChain *IExternalChain) PackGetConfirmations(txid [32]byte) []byte {
	enc, err := iExternalChain.abi.Pack("getConfirmations", txid)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetConfirmations is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x969f8a83.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getConfirmations(bytes32 txid) view returns(uint32 confirmations, bool found)
func (iExternalChain *IExternalChain) TryPackGetConfirmations(txid [32]byte) ([]byte, error) {
	return iExternalChain.abi.Pack("getConfirmations", txid)
}

// GetConfirmationsOutput serves as a container for the return parameters of contract
// method GetConfirmations.
type GetConfirmationsOutput struct {
	Confirmations uint32
	Found         bool
}

// UnpackGetConfirmations is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x969f8a83.
//
// Solidity: function getConfirmations(bytes32 txid) view returns(uint32 confirmations, bool found)
func (iExternalChain *IExternalChain) UnpackGetConfirmations(data []byte) (GetConfirmationsOutput, error) {
	out, err := iExternalChain.abi.Unpack("getConfirmations", data)
	outstruct := new(GetConfirmationsOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.Confirmations = *abi.ConvertType(out[0], new(uint32)).(*uint32)
	outstruct.Found = *abi.ConvertType(out[1], new(bool)).(*bool)
	return *outstruct, nil
}

// PackGetConfirmationsBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8a1e34ed.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getConfirmationsBatch(bytes32[] txids) view returns(uint256[] confirmations)
func (iExternalChain *IExternalChain) PackGetConfirmationsBatch(txids [][32]byte) []byte {
	enc, err := iExternalChain.abi.Pack("getConfirmationsBatch", txids)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetConfirmationsBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8a1e34ed.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getConfirmationsBatch(bytes32[] txids) view returns(uint256[] confirmations)
func (iExternalChain *IExternalChain) TryPackGetConfirmationsBatch(txids [][32]byte) ([]byte, error) {
	return iExternalChain.abi.Pack("getConfirmationsBatch", txids)
}

// UnpackGetConfirmationsBatch is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x8a1e34ed.
//
// Solidity: function getConfirmationsBatch(bytes32[] txids) view returns(uint256[] confirmations)
func (iExternalChain *IExternalChain) UnpackGetConfirmationsBatch(data []byte) ([]*big.Int, error) {
	out, err := iExternalChain.abi.Unpack("getConfirmationsBatch", data)
	if err != nil {
		return *new([]*big.Int), err
	}
	out0 := *abi.ConvertType(out[0], new([]*big.Int)).(*[]*big.Int)
	return out0, nil
}

// PackGetHeader is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x19009873.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getHeader(uint32 height) view returns(bytes32 blockHash, bytes header)
func (iExternalChain *IExternalChain) PackGetHeader(height uint32) []byte {
	enc, err := iExternalChain.abi.Pack("getHeader", height)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetHeader is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x19009873.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getHeader(uint32 height) view returns(bytes32 blockHash, bytes header)
func (iExternalChain *IExternalChain) TryPackGetHeader(height uint32) ([]byte, error) {
	return iExternalChain.abi.Pack("getHeader", height)
}

// GetHeaderOutput serves as a container for the return parameters of contract
// method GetHeader.
type GetHeaderOutput struct {
	BlockHash [32]byte
	Header    []byte
}

// UnpackGetHeader is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x19009873.
//
// Solidity: function getHeader(uint32 height) view returns(bytes32 blockHash, bytes header)
func (iExternalChain *IExternalChain) UnpackGetHeader(data []byte) (GetHeaderOutput, error) {
	out, err := iExternalChain.abi.Unpack("getHeader", data)
	outstruct := new(GetHeaderOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.BlockHash = *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	outstruct.Header = *abi.ConvertType(out[1], new([]byte)).(*[]byte)
	return *outstruct, nil
}

// PackGetOutput is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x204ab928.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getOutput(bytes32 txid, uint32 vout) view returns((bytes32,uint8,uint64,bytes32,uint32,uint32,bool,uint32))
func (iExternalChain *IExternalChain) PackGetOutput(txid [32]byte, vout uint32) []byte {
	enc, err := iExternalChain.abi.Pack("getOutput", txid, vout)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetOutput is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x204ab928.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getOutput(bytes32 txid, uint32 vout) view returns((bytes32,uint8,uint64,bytes32,uint32,uint32,bool,uint32))
func (iExternalChain *IExternalChain) TryPackGetOutput(txid [32]byte, vout uint32) ([]byte, error) {
	return iExternalChain.abi.Pack("getOutput", txid, vout)
}

// UnpackGetOutput is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x204ab928.
//
// Solidity: function getOutput(bytes32 txid, uint32 vout) view returns((bytes32,uint8,uint64,bytes32,uint32,uint32,bool,uint32))
func (iExternalChain *IExternalChain) UnpackGetOutput(data []byte) (IExternalChainOutput, error) {
	out, err := iExternalChain.abi.Unpack("getOutput", data)
	if err != nil {
		return *new(IExternalChainOutput), err
	}
	out0 := *abi.ConvertType(out[0], new(IExternalChainOutput)).(*IExternalChainOutput)
	return out0, nil
}

// PackGetOutputBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4cc2439f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getOutputBatch(bytes outpoints) view returns(bytes32[] packed)
func (iExternalChain *IExternalChain) PackGetOutputBatch(outpoints []byte) []byte {
	enc, err := iExternalChain.abi.Pack("getOutputBatch", outpoints)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetOutputBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4cc2439f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getOutputBatch(bytes outpoints) view returns(bytes32[] packed)
func (iExternalChain *IExternalChain) TryPackGetOutputBatch(outpoints []byte) ([]byte, error) {
	return iExternalChain.abi.Pack("getOutputBatch", outpoints)
}

// UnpackGetOutputBatch is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x4cc2439f.
//
// Solidity: function getOutputBatch(bytes outpoints) view returns(bytes32[] packed)
func (iExternalChain *IExternalChain) UnpackGetOutputBatch(data []byte) ([][32]byte, error) {
	out, err := iExternalChain.abi.Unpack("getOutputBatch", data)
	if err != nil {
		return *new([][32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([][32]byte)).(*[][32]byte)
	return out0, nil
}

// PackGetOutputById is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf0efc398.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getOutputById(bytes32 outputId) view returns((bytes32,uint8,uint64,bytes32,uint32,uint32,bool,uint32))
func (iExternalChain *IExternalChain) PackGetOutputById(outputId [32]byte) []byte {
	enc, err := iExternalChain.abi.Pack("getOutputById", outputId)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetOutputById is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf0efc398.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getOutputById(bytes32 outputId) view returns((bytes32,uint8,uint64,bytes32,uint32,uint32,bool,uint32))
func (iExternalChain *IExternalChain) TryPackGetOutputById(outputId [32]byte) ([]byte, error) {
	return iExternalChain.abi.Pack("getOutputById", outputId)
}

// UnpackGetOutputById is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf0efc398.
//
// Solidity: function getOutputById(bytes32 outputId) view returns((bytes32,uint8,uint64,bytes32,uint32,uint32,bool,uint32))
func (iExternalChain *IExternalChain) UnpackGetOutputById(data []byte) (IExternalChainOutput, error) {
	out, err := iExternalChain.abi.Unpack("getOutputById", data)
	if err != nil {
		return *new(IExternalChainOutput), err
	}
	out0 := *abi.ConvertType(out[0], new(IExternalChainOutput)).(*IExternalChainOutput)
	return out0, nil
}

// PackGetOutputByIdBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4178e3bb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getOutputByIdBatch(bytes32[] outputIds) view returns(bytes32[] packed)
func (iExternalChain *IExternalChain) PackGetOutputByIdBatch(outputIds [][32]byte) []byte {
	enc, err := iExternalChain.abi.Pack("getOutputByIdBatch", outputIds)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetOutputByIdBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4178e3bb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getOutputByIdBatch(bytes32[] outputIds) view returns(bytes32[] packed)
func (iExternalChain *IExternalChain) TryPackGetOutputByIdBatch(outputIds [][32]byte) ([]byte, error) {
	return iExternalChain.abi.Pack("getOutputByIdBatch", outputIds)
}

// UnpackGetOutputByIdBatch is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x4178e3bb.
//
// Solidity: function getOutputByIdBatch(bytes32[] outputIds) view returns(bytes32[] packed)
func (iExternalChain *IExternalChain) UnpackGetOutputByIdBatch(data []byte) ([][32]byte, error) {
	out, err := iExternalChain.abi.Unpack("getOutputByIdBatch", data)
	if err != nil {
		return *new([][32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([][32]byte)).(*[][32]byte)
	return out0, nil
}

// PackGetPin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc8c4b43d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getPin() view returns((uint32,bytes32,uint256,uint64,uint64))
func (iExternalChain *IExternalChain) PackGetPin() []byte {
	enc, err := iExternalChain.abi.Pack("getPin")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetPin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc8c4b43d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getPin() view returns((uint32,bytes32,uint256,uint64,uint64))
func (iExternalChain *IExternalChain) TryPackGetPin() ([]byte, error) {
	return iExternalChain.abi.Pack("getPin")
}

// UnpackGetPin is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xc8c4b43d.
//
// Solidity: function getPin() view returns((uint32,bytes32,uint256,uint64,uint64))
func (iExternalChain *IExternalChain) UnpackGetPin(data []byte) (IExternalChainPin, error) {
	out, err := iExternalChain.abi.Unpack("getPin", data)
	if err != nil {
		return *new(IExternalChainPin), err
	}
	out0 := *abi.ConvertType(out[0], new(IExternalChainPin)).(*IExternalChainPin)
	return out0, nil
}

// PackGetPinCaughtUpAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb4fff645.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getPinCaughtUpAt(uint64 maxAge) view returns(uint64)
func (iExternalChain *IExternalChain) PackGetPinCaughtUpAt(maxAge uint64) []byte {
	enc, err := iExternalChain.abi.Pack("getPinCaughtUpAt", maxAge)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetPinCaughtUpAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb4fff645.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getPinCaughtUpAt(uint64 maxAge) view returns(uint64)
func (iExternalChain *IExternalChain) TryPackGetPinCaughtUpAt(maxAge uint64) ([]byte, error) {
	return iExternalChain.abi.Pack("getPinCaughtUpAt", maxAge)
}

// UnpackGetPinCaughtUpAt is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb4fff645.
//
// Solidity: function getPinCaughtUpAt(uint64 maxAge) view returns(uint64)
func (iExternalChain *IExternalChain) UnpackGetPinCaughtUpAt(data []byte) (uint64, error) {
	out, err := iExternalChain.abi.Unpack("getPinCaughtUpAt", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackGetReorg is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbcb80698.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getReorg(uint64 index) view returns((uint64,bytes32,uint32,bytes32,uint32,bytes32,uint32,uint32,bool))
func (iExternalChain *IExternalChain) PackGetReorg(index uint64) []byte {
	enc, err := iExternalChain.abi.Pack("getReorg", index)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetReorg is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbcb80698.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getReorg(uint64 index) view returns((uint64,bytes32,uint32,bytes32,uint32,bytes32,uint32,uint32,bool))
func (iExternalChain *IExternalChain) TryPackGetReorg(index uint64) ([]byte, error) {
	return iExternalChain.abi.Pack("getReorg", index)
}

// UnpackGetReorg is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xbcb80698.
//
// Solidity: function getReorg(uint64 index) view returns((uint64,bytes32,uint32,bytes32,uint32,bytes32,uint32,uint32,bool))
func (iExternalChain *IExternalChain) UnpackGetReorg(data []byte) (IExternalChainReorg, error) {
	out, err := iExternalChain.abi.Unpack("getReorg", data)
	if err != nil {
		return *new(IExternalChainReorg), err
	}
	out0 := *abi.ConvertType(out[0], new(IExternalChainReorg)).(*IExternalChainReorg)
	return out0, nil
}

// PackGetSpender is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0eaa527d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getSpender(bytes32 outputId) view returns((uint8,bytes32,uint32,uint32,uint32))
func (iExternalChain *IExternalChain) PackGetSpender(outputId [32]byte) []byte {
	enc, err := iExternalChain.abi.Pack("getSpender", outputId)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetSpender is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0eaa527d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getSpender(bytes32 outputId) view returns((uint8,bytes32,uint32,uint32,uint32))
func (iExternalChain *IExternalChain) TryPackGetSpender(outputId [32]byte) ([]byte, error) {
	return iExternalChain.abi.Pack("getSpender", outputId)
}

// UnpackGetSpender is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x0eaa527d.
//
// Solidity: function getSpender(bytes32 outputId) view returns((uint8,bytes32,uint32,uint32,uint32))
func (iExternalChain *IExternalChain) UnpackGetSpender(data []byte) (IExternalChainSpender, error) {
	out, err := iExternalChain.abi.Unpack("getSpender", data)
	if err != nil {
		return *new(IExternalChainSpender), err
	}
	out0 := *abi.ConvertType(out[0], new(IExternalChainSpender)).(*IExternalChainSpender)
	return out0, nil
}

// PackGetSpentWindow is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x45ec914a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getSpentWindow() view returns(uint32)
func (iExternalChain *IExternalChain) PackGetSpentWindow() []byte {
	enc, err := iExternalChain.abi.Pack("getSpentWindow")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetSpentWindow is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x45ec914a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getSpentWindow() view returns(uint32)
func (iExternalChain *IExternalChain) TryPackGetSpentWindow() ([]byte, error) {
	return iExternalChain.abi.Pack("getSpentWindow")
}

// UnpackGetSpentWindow is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x45ec914a.
//
// Solidity: function getSpentWindow() view returns(uint32)
func (iExternalChain *IExternalChain) UnpackGetSpentWindow(data []byte) (uint32, error) {
	out, err := iExternalChain.abi.Unpack("getSpentWindow", data)
	if err != nil {
		return *new(uint32), err
	}
	out0 := *abi.ConvertType(out[0], new(uint32)).(*uint32)
	return out0, nil
}

// PackGetSuperfinalHeight is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x785994c5.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getSuperfinalHeight() view returns(uint64)
func (iExternalChain *IExternalChain) PackGetSuperfinalHeight() []byte {
	enc, err := iExternalChain.abi.Pack("getSuperfinalHeight")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetSuperfinalHeight is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x785994c5.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getSuperfinalHeight() view returns(uint64)
func (iExternalChain *IExternalChain) TryPackGetSuperfinalHeight() ([]byte, error) {
	return iExternalChain.abi.Pack("getSuperfinalHeight")
}

// UnpackGetSuperfinalHeight is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x785994c5.
//
// Solidity: function getSuperfinalHeight() view returns(uint64)
func (iExternalChain *IExternalChain) UnpackGetSuperfinalHeight(data []byte) (uint64, error) {
	out, err := iExternalChain.abi.Unpack("getSuperfinalHeight", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackIsOnPinnedChain is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x52f0eb97.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isOnPinnedChain(bytes32 blockHash) view returns(bool)
func (iExternalChain *IExternalChain) PackIsOnPinnedChain(blockHash [32]byte) []byte {
	enc, err := iExternalChain.abi.Pack("isOnPinnedChain", blockHash)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsOnPinnedChain is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x52f0eb97.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isOnPinnedChain(bytes32 blockHash) view returns(bool)
func (iExternalChain *IExternalChain) TryPackIsOnPinnedChain(blockHash [32]byte) ([]byte, error) {
	return iExternalChain.abi.Pack("isOnPinnedChain", blockHash)
}

// UnpackIsOnPinnedChain is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x52f0eb97.
//
// Solidity: function isOnPinnedChain(bytes32 blockHash) view returns(bool)
func (iExternalChain *IExternalChain) UnpackIsOnPinnedChain(data []byte) (bool, error) {
	out, err := iExternalChain.abi.Unpack("isOnPinnedChain", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackIsUnspent is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5f20994d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isUnspent(bytes32 outputId) view returns(bool)
func (iExternalChain *IExternalChain) PackIsUnspent(outputId [32]byte) []byte {
	enc, err := iExternalChain.abi.Pack("isUnspent", outputId)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsUnspent is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5f20994d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isUnspent(bytes32 outputId) view returns(bool)
func (iExternalChain *IExternalChain) TryPackIsUnspent(outputId [32]byte) ([]byte, error) {
	return iExternalChain.abi.Pack("isUnspent", outputId)
}

// UnpackIsUnspent is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5f20994d.
//
// Solidity: function isUnspent(bytes32 outputId) view returns(bool)
func (iExternalChain *IExternalChain) UnpackIsUnspent(data []byte) (bool, error) {
	out, err := iExternalChain.abi.Unpack("isUnspent", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackIsUnspentBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1d9526c8.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isUnspentBatch(bytes32[] outputIds) view returns(uint256[] bitmap)
func (iExternalChain *IExternalChain) PackIsUnspentBatch(outputIds [][32]byte) []byte {
	enc, err := iExternalChain.abi.Pack("isUnspentBatch", outputIds)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsUnspentBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1d9526c8.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isUnspentBatch(bytes32[] outputIds) view returns(uint256[] bitmap)
func (iExternalChain *IExternalChain) TryPackIsUnspentBatch(outputIds [][32]byte) ([]byte, error) {
	return iExternalChain.abi.Pack("isUnspentBatch", outputIds)
}

// UnpackIsUnspentBatch is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x1d9526c8.
//
// Solidity: function isUnspentBatch(bytes32[] outputIds) view returns(uint256[] bitmap)
func (iExternalChain *IExternalChain) UnpackIsUnspentBatch(data []byte) ([]*big.Int, error) {
	out, err := iExternalChain.abi.Unpack("isUnspentBatch", data)
	if err != nil {
		return *new([]*big.Int), err
	}
	out0 := *abi.ConvertType(out[0], new([]*big.Int)).(*[]*big.Int)
	return out0, nil
}

// PackListOutputs is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdd0a49d1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function listOutputs(bytes32 scriptHash, bytes32 cursor, uint8 count) view returns((bytes32,bytes32,uint32,uint64,uint32,uint32,bool)[] outputs, bytes32 nextCursor)
func (iExternalChain *IExternalChain) PackListOutputs(scriptHash [32]byte, cursor [32]byte, count uint8) []byte {
	enc, err := iExternalChain.abi.Pack("listOutputs", scriptHash, cursor, count)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackListOutputs is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdd0a49d1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function listOutputs(bytes32 scriptHash, bytes32 cursor, uint8 count) view returns((bytes32,bytes32,uint32,uint64,uint32,uint32,bool)[] outputs, bytes32 nextCursor)
func (iExternalChain *IExternalChain) TryPackListOutputs(scriptHash [32]byte, cursor [32]byte, count uint8) ([]byte, error) {
	return iExternalChain.abi.Pack("listOutputs", scriptHash, cursor, count)
}

// ListOutputsOutput serves as a container for the return parameters of contract
// method ListOutputs.
type ListOutputsOutput struct {
	Outputs    []IExternalChainListedOutput
	NextCursor [32]byte
}

// UnpackListOutputs is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xdd0a49d1.
//
// Solidity: function listOutputs(bytes32 scriptHash, bytes32 cursor, uint8 count) view returns((bytes32,bytes32,uint32,uint64,uint32,uint32,bool)[] outputs, bytes32 nextCursor)
func (iExternalChain *IExternalChain) UnpackListOutputs(data []byte) (ListOutputsOutput, error) {
	out, err := iExternalChain.abi.Unpack("listOutputs", data)
	outstruct := new(ListOutputsOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.Outputs = *abi.ConvertType(out[0], new([]IExternalChainListedOutput)).(*[]IExternalChainListedOutput)
	outstruct.NextCursor = *abi.ConvertType(out[1], new([32]byte)).(*[32]byte)
	return *outstruct, nil
}

// PackSumStoredSpendable is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x74adb5e0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function sumStoredSpendable(address account, bytes32 firstSlot, uint8 count, uint256 minConfirmations) view returns(uint256 value, uint256 excludedMask)
func (iExternalChain *IExternalChain) PackSumStoredSpendable(account common.Address, firstSlot [32]byte, count uint8, minConfirmations *big.Int) []byte {
	enc, err := iExternalChain.abi.Pack("sumStoredSpendable", account, firstSlot, count, minConfirmations)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSumStoredSpendable is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x74adb5e0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function sumStoredSpendable(address account, bytes32 firstSlot, uint8 count, uint256 minConfirmations) view returns(uint256 value, uint256 excludedMask)
func (iExternalChain *IExternalChain) TryPackSumStoredSpendable(account common.Address, firstSlot [32]byte, count uint8, minConfirmations *big.Int) ([]byte, error) {
	return iExternalChain.abi.Pack("sumStoredSpendable", account, firstSlot, count, minConfirmations)
}

// SumStoredSpendableOutput serves as a container for the return parameters of contract
// method SumStoredSpendable.
type SumStoredSpendableOutput struct {
	Value        *big.Int
	ExcludedMask *big.Int
}

// UnpackSumStoredSpendable is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x74adb5e0.
//
// Solidity: function sumStoredSpendable(address account, bytes32 firstSlot, uint8 count, uint256 minConfirmations) view returns(uint256 value, uint256 excludedMask)
func (iExternalChain *IExternalChain) UnpackSumStoredSpendable(data []byte) (SumStoredSpendableOutput, error) {
	out, err := iExternalChain.abi.Unpack("sumStoredSpendable", data)
	outstruct := new(SumStoredSpendableOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.Value = abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	outstruct.ExcludedMask = abi.ConvertType(out[1], new(big.Int)).(*big.Int)
	return *outstruct, nil
}

// IExternalChainAnchorAccepted represents a AnchorAccepted event raised by the IExternalChain contract.
type IExternalChainAnchorAccepted struct {
	LocalHeight    uint64
	BlockHash      [32]byte
	Txid           [32]byte
	Vout           uint32
	ExternalHeight uint32
	Raw            *types.Log // Blockchain specific contextual infos
}

const IExternalChainAnchorAcceptedEventName = "AnchorAccepted"

// ContractEventName returns the user-defined event name.
func (IExternalChainAnchorAccepted) ContractEventName() string {
	return IExternalChainAnchorAcceptedEventName
}

// UnpackAnchorAcceptedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AnchorAccepted(uint64 indexed localHeight, bytes32 blockHash, bytes32 txid, uint32 vout, uint32 externalHeight)
func (iExternalChain *IExternalChain) UnpackAnchorAcceptedEvent(log *types.Log) (*IExternalChainAnchorAccepted, error) {
	event := "AnchorAccepted"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != iExternalChain.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(IExternalChainAnchorAccepted)
	if len(log.Data) > 0 {
		if err := iExternalChain.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range iExternalChain.abi.Events[event].Inputs {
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

// IExternalChainAnchorConflict represents a AnchorConflict event raised by the IExternalChain contract.
type IExternalChainAnchorConflict struct {
	LocalHeight    uint64
	BlockHash      [32]byte
	Txid           [32]byte
	Vout           uint32
	ExternalHeight uint32
	Raw            *types.Log // Blockchain specific contextual infos
}

const IExternalChainAnchorConflictEventName = "AnchorConflict"

// ContractEventName returns the user-defined event name.
func (IExternalChainAnchorConflict) ContractEventName() string {
	return IExternalChainAnchorConflictEventName
}

// UnpackAnchorConflictEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AnchorConflict(uint64 indexed localHeight, bytes32 blockHash, bytes32 txid, uint32 vout, uint32 externalHeight)
func (iExternalChain *IExternalChain) UnpackAnchorConflictEvent(log *types.Log) (*IExternalChainAnchorConflict, error) {
	event := "AnchorConflict"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != iExternalChain.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(IExternalChainAnchorConflict)
	if len(log.Data) > 0 {
		if err := iExternalChain.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range iExternalChain.abi.Events[event].Inputs {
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

// IExternalChainAnchorOrphaned represents a AnchorOrphaned event raised by the IExternalChain contract.
type IExternalChainAnchorOrphaned struct {
	LocalHeight    uint64
	BlockHash      [32]byte
	Txid           [32]byte
	Vout           uint32
	ExternalHeight uint32
	Raw            *types.Log // Blockchain specific contextual infos
}

const IExternalChainAnchorOrphanedEventName = "AnchorOrphaned"

// ContractEventName returns the user-defined event name.
func (IExternalChainAnchorOrphaned) ContractEventName() string {
	return IExternalChainAnchorOrphanedEventName
}

// UnpackAnchorOrphanedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AnchorOrphaned(uint64 indexed localHeight, bytes32 blockHash, bytes32 txid, uint32 vout, uint32 externalHeight)
func (iExternalChain *IExternalChain) UnpackAnchorOrphanedEvent(log *types.Log) (*IExternalChainAnchorOrphaned, error) {
	event := "AnchorOrphaned"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != iExternalChain.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(IExternalChainAnchorOrphaned)
	if len(log.Data) > 0 {
		if err := iExternalChain.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range iExternalChain.abi.Events[event].Inputs {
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

// IExternalChainExternalReorg represents a ExternalReorg event raised by the IExternalChain contract.
type IExternalChainExternalReorg struct {
	Index uint64
	Reorg IExternalChainReorg
	Raw   *types.Log // Blockchain specific contextual infos
}

const IExternalChainExternalReorgEventName = "ExternalReorg"

// ContractEventName returns the user-defined event name.
func (IExternalChainExternalReorg) ContractEventName() string {
	return IExternalChainExternalReorgEventName
}

// UnpackExternalReorgEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event ExternalReorg(uint64 indexed index, (uint64,bytes32,uint32,bytes32,uint32,bytes32,uint32,uint32,bool) reorg)
func (iExternalChain *IExternalChain) UnpackExternalReorgEvent(log *types.Log) (*IExternalChainExternalReorg, error) {
	event := "ExternalReorg"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != iExternalChain.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(IExternalChainExternalReorg)
	if len(log.Data) > 0 {
		if err := iExternalChain.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range iExternalChain.abi.Events[event].Inputs {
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
