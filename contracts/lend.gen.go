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

// DepositClaim is an auto generated low-level Go binding around an user-defined struct.
type DepositClaim struct {
	Account    common.Address
	KeyVersion uint8
	Txid       [32]byte
	Vout       uint32
}

// DepositView is an auto generated low-level Go binding around an user-defined struct.
type DepositView struct {
	OutputId   [32]byte
	Txid       [32]byte
	Vout       uint32
	Account    common.Address
	Value      uint64
	KeyVersion uint8
	State      uint8
	Spendable  bool
}

// Operation is an auto generated low-level Go binding around an user-defined struct.
type Operation struct {
	Sender    common.Address
	ReadyAt   *big.Int
	ExpiresAt *big.Int
	Input     []byte
}

// PaymentView is an auto generated low-level Go binding around an user-defined struct.
type PaymentView struct {
	Txid              [32]byte
	Transaction       []byte
	FeeRate           uint16
	SurplusKeyVersion uint8
}

// PayoutView is an auto generated low-level Go binding around an user-defined struct.
type PayoutView struct {
	Deposit       DepositView
	Status        uint8
	LocalHeight   uint64
	PayeeScript   []byte
	PayeeValue    uint64
	SurplusScript []byte
	SurplusValue  uint64
}

// PositionView is an auto generated low-level Go binding around an user-defined struct.
type PositionView struct {
	Collateral   uint64
	Debt         *big.Int
	DebtLimit    *big.Int
	BadDebt      *big.Int
	Liquidatable bool
	Deposits     []DepositView
}

// RiskParameters is an auto generated low-level Go binding around an user-defined struct.
type RiskParameters struct {
	LoanToValueBps          uint16
	LiquidationThresholdBps uint16
	LiquidationBonusBps     uint16
	InterestRateBps         uint16
	MaxPinAge               uint32
	MaxPriceAge             uint32
	MinDepositValue         uint64
}

// Seizure is an auto generated low-level Go binding around an user-defined struct.
type Seizure struct {
	OutputId     [32]byte
	MaxRepayment *big.Int
}

// CallRecorderMetaData contains all meta data concerning the CallRecorder contract.
var CallRecorderMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"input\",\"type\":\"bytes\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"CallFailed\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"output\",\"type\":\"bytes\"}],\"name\":\"CallRecorded\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"output\",\"type\":\"bytes\"}],\"name\":\"RevertRecorded\",\"type\":\"event\"}]",
	ID:  "CallRecorder",
	Bin: "0x60806040523461016b576101ee803803806100198161016f565b92833981019060408183031261016b578051906001600160a01b038216820361016b576020810151906001600160401b03821161016b570182601f8201121561016b5780519161007061006b846101a8565b61016f565b9383855260208501906020858501011161016b575f602085829682849701855e870101525a9451915afa3d15610163573d916100ae61006b846101a8565b9283523d5f602085013e5b81908215610158575b811561014a575b501561013b571561010a576101057fd334d44b037c3adf078d69a895e3a7a1ddbe1ef3cd372d54b8e01c4192a4ff2691604051918291826101c3565b0390a1005b6101057f6798579a18472c11d1f8414cfc27ce3072eaf92a6068e9f01748f3dcadee3d8d91604051918291826101c3565b633204506f60e01b5f5260045ffd5b90505a9060011c105f6100c9565b8351151591506100c2565b6060916100b9565b5f80fd5b6040519190601f01601f191682016001600160401b0381118382101761019457604052565b634e487b7160e01b5f52604160045260245ffd5b6001600160401b03811161019457601f01601f191660200190565b602060409281835280519182918282860152018484015e5f828201840152601f01601f191601019056fe",
}

// CallRecorder is an auto generated Go binding around an Ethereum contract.
type CallRecorder struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *CallRecorder) GetABI() abi.ABI {
	return c.abi
}

// NewCallRecorder creates a new instance of CallRecorder.
func NewCallRecorder() *CallRecorder {
	parsed, err := CallRecorderMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &CallRecorder{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *CallRecorder) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(address target, bytes input) returns()
func (callRecorder *CallRecorder) PackConstructor(target common.Address, input []byte) []byte {
	enc, err := callRecorder.abi.Pack("", target, input)
	if err != nil {
		panic(err)
	}
	return enc
}

// CallRecorderCallRecorded represents a CallRecorded event raised by the CallRecorder contract.
type CallRecorderCallRecorded struct {
	Output []byte
	Raw    *types.Log // Blockchain specific contextual infos
}

const CallRecorderCallRecordedEventName = "CallRecorded"

// ContractEventName returns the user-defined event name.
func (CallRecorderCallRecorded) ContractEventName() string {
	return CallRecorderCallRecordedEventName
}

// UnpackCallRecordedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event CallRecorded(bytes output)
func (callRecorder *CallRecorder) UnpackCallRecordedEvent(log *types.Log) (*CallRecorderCallRecorded, error) {
	event := "CallRecorded"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != callRecorder.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(CallRecorderCallRecorded)
	if len(log.Data) > 0 {
		if err := callRecorder.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range callRecorder.abi.Events[event].Inputs {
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

// CallRecorderRevertRecorded represents a RevertRecorded event raised by the CallRecorder contract.
type CallRecorderRevertRecorded struct {
	Output []byte
	Raw    *types.Log // Blockchain specific contextual infos
}

const CallRecorderRevertRecordedEventName = "RevertRecorded"

// ContractEventName returns the user-defined event name.
func (CallRecorderRevertRecorded) ContractEventName() string {
	return CallRecorderRevertRecordedEventName
}

// UnpackRevertRecordedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event RevertRecorded(bytes output)
func (callRecorder *CallRecorder) UnpackRevertRecordedEvent(log *types.Log) (*CallRecorderRevertRecorded, error) {
	event := "RevertRecorded"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != callRecorder.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(CallRecorderRevertRecorded)
	if len(log.Data) > 0 {
		if err := callRecorder.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range callRecorder.abi.Events[event].Inputs {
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

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (callRecorder *CallRecorder) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], callRecorder.abi.Errors["CallFailed"].ID.Bytes()[:4]) {
		return callRecorder.UnpackCallFailedError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// CallRecorderCallFailed represents a CallFailed error raised by the CallRecorder contract.
type CallRecorderCallFailed struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error CallFailed()
func CallRecorderCallFailedErrorID() common.Hash {
	return common.HexToHash("0x3204506f6a813959cffc5fd04d7ea98039e9c7444048856baf6c10ae312eb843")
}

// UnpackCallFailedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error CallFailed()
func (callRecorder *CallRecorder) UnpackCallFailedError(raw []byte) (*CallRecorderCallFailed, error) {
	out := new(CallRecorderCallFailed)
	if err := callRecorder.abi.UnpackIntoInterface(out, "CallFailed", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendMetaData contains all meta data concerning the DolmenLend contract.
var DolmenLendMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"address\",\"name\":\"custody\",\"type\":\"address\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"}],\"name\":\"AddressEmptyCode\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"AlreadyCredited\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"BatchTooLargeForMask\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"debtLimit\",\"type\":\"uint256\"}],\"name\":\"DebtLimitExceeded\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositNotSpendable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"minValue\",\"type\":\"uint64\"}],\"name\":\"DepositTooSmall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"implementation\",\"type\":\"address\"}],\"name\":\"ERC1967InvalidImplementation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ERC1967NonPayable\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"EnforcedPause\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ExpectedPause\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"confirmations\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"required\",\"type\":\"uint256\"}],\"name\":\"InsufficientConfirmations\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"poolBalance\",\"type\":\"uint256\"}],\"name\":\"InsufficientLiquidity\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidInitialization\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"module\",\"type\":\"address\"}],\"name\":\"InvalidModule\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"string\",\"name\":\"name\",\"type\":\"string\"}],\"name\":\"InvalidParameter\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"InvalidPayeeScript\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"KeyRetired\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"remainingSeconds\",\"type\":\"uint256\"}],\"name\":\"LiquidationGracePeriod\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"NoDebt\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"NotDepositOwner\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NotInitializing\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"OutputNotFound\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"}],\"name\":\"OutputNotObservable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"name\":\"OutputSpent\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"PinCatchingUp\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"PositionFull\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"liquidationThreshold\",\"type\":\"uint256\"}],\"name\":\"PositionHealthy\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"repayment\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxRepayment\",\"type\":\"uint256\"}],\"name\":\"RepaymentAboveMaximum\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"token\",\"type\":\"address\"}],\"name\":\"SafeERC20FailedOperation\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"ScriptMismatch\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"age\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxAge\",\"type\":\"uint256\"}],\"name\":\"StalePin\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"age\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxAge\",\"type\":\"uint256\"}],\"name\":\"StalePrice\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"UUPSUnauthorizedCallContext\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"slot\",\"type\":\"bytes32\"}],\"name\":\"UUPSUnsupportedProxiableUUID\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"}],\"name\":\"UnexpectedDepositState\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"UnknownDeposit\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"UnknownKeyVersion\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroAccount\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroAmount\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"BadDebtDetected\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"Borrowed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"CollateralChecked\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"}],\"name\":\"DepositCredited\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositEvicted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositImpaired\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositReinstated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"DepositReleased\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositRestored\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"liquidator\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"repayment\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"DepositSeized\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"version\",\"type\":\"uint64\"}],\"name\":\"Initialized\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Paused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"index\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"payeeValue\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"surplusValue\",\"type\":\"uint64\"}],\"name\":\"PayoutCreated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint64[]\",\"name\":\"collaterals\",\"type\":\"uint64[]\"}],\"name\":\"PositionsAudited\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"payer\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"Repaid\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Unpaused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"implementation\",\"type\":\"address\"}],\"name\":\"Upgraded\",\"type\":\"event\"},{\"stateMutability\":\"nonpayable\",\"type\":\"fallback\"},{\"inputs\":[],\"name\":\"UPGRADE_INTERFACE_VERSION\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"}],\"name\":\"auditPositions\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"borrow\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"checkCollateral\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"claimDeposit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getDeposit\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"getDepositScript\",\"outputs\":[{\"internalType\":\"bytes\",\"name\":\"\",\"type\":\"bytes\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"getPosition\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"debtLimit\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"badDebt\",\"type\":\"uint256\"},{\"internalType\":\"bool\",\"name\":\"liquidatable\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView[]\",\"name\":\"deposits\",\"type\":\"tuple[]\"}],\"internalType\":\"structPositionView\",\"name\":\"result\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"uint256\",\"name\":\"maxRepayment\",\"type\":\"uint256\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"}],\"name\":\"liquidate\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"listPositions\",\"outputs\":[{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"debtLimit\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"badDebt\",\"type\":\"uint256\"},{\"internalType\":\"bool\",\"name\":\"liquidatable\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView[]\",\"name\":\"deposits\",\"type\":\"tuple[]\"}],\"internalType\":\"structPositionView[]\",\"name\":\"positions\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"paused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"proxiableUUID\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"reinstateDeposit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"}],\"name\":\"releaseSmallOutput\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"maxAmount\",\"type\":\"uint256\"}],\"name\":\"repay\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"}],\"name\":\"requestRelease\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newImplementation\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"data\",\"type\":\"bytes\"}],\"name\":\"upgradeToAndCall\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"neededRole\",\"type\":\"bytes32\"}],\"name\":\"AccessControlUnauthorizedAccount\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"AlreadyMigrated\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidMerkleProof\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"feeValue\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"maxValue\",\"type\":\"uint64\"}],\"name\":\"InvalidMigrationFee\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"PayoutNotReissuable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"PayoutNotSettled\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"PositionLiquidatable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"UnknownPayout\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"index\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"revertData\",\"type\":\"bytes\"}],\"name\":\"BatchItemRefused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"successorTxid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"feeValue\",\"type\":\"uint64\"}],\"name\":\"DepositMigrated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"index\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"transaction\",\"type\":\"bytes\"}],\"name\":\"PaymentAnnounced\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"externalBlockHash\",\"type\":\"bytes32\"}],\"name\":\"PayoutRefreshed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"PayoutReissued\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"enumPayoutStatus\",\"name\":\"status\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"externalBlockHash\",\"type\":\"bytes32\"}],\"name\":\"PayoutSettled\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"announcePayments\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"internalType\":\"structDepositClaim[]\",\"name\":\"claims\",\"type\":\"tuple[]\"}],\"name\":\"claimDeposits\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getPayment\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"transaction\",\"type\":\"bytes\"},{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint8\",\"name\":\"surplusKeyVersion\",\"type\":\"uint8\"}],\"internalType\":\"structPaymentView\",\"name\":\"payment\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getPayout\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView\",\"name\":\"deposit\",\"type\":\"tuple\"},{\"internalType\":\"enumPayoutStatus\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"payeeValue\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"surplusScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"surplusValue\",\"type\":\"uint64\"}],\"internalType\":\"structPayoutView\",\"name\":\"result\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPayoutCount\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"uint256\",\"name\":\"maxRepayment\",\"type\":\"uint256\"}],\"internalType\":\"structSeizure[]\",\"name\":\"seizures\",\"type\":\"tuple[]\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"}],\"name\":\"liquidateDeposits\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"listPayments\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"transaction\",\"type\":\"bytes\"},{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint8\",\"name\":\"surplusKeyVersion\",\"type\":\"uint8\"}],\"internalType\":\"structPaymentView[]\",\"name\":\"payments\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"listPayouts\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView\",\"name\":\"deposit\",\"type\":\"tuple\"},{\"internalType\":\"enumPayoutStatus\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"payeeValue\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"surplusScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"surplusValue\",\"type\":\"uint64\"}],\"internalType\":\"structPayoutView[]\",\"name\":\"payouts\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"uint56\",\"name\":\"feeValue\",\"type\":\"uint56\"}],\"name\":\"migrateDeposit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"transactionIndex\",\"type\":\"uint32\"},{\"internalType\":\"bytes32[]\",\"name\":\"branch\",\"type\":\"bytes32[]\"}],\"name\":\"provePayout\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"}],\"name\":\"recordPayouts\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"refreshPayout\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"reissuePayout\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"AccessControlBadConfirmation\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"minFeeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxFeeRate\",\"type\":\"uint16\"}],\"name\":\"FeeRateOutOfBounds\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"ForcedPriceNotApproved\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidCustodianKey\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"OperationAlreadyScheduled\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"},{\"internalType\":\"uint256\",\"name\":\"remainingSeconds\",\"type\":\"uint256\"}],\"name\":\"OperationNotReady\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"OperationNotScheduled\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ParametersChanged\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"referencePrice\",\"type\":\"uint256\"}],\"name\":\"PriceChangeTooLarge\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"TooManyFeeders\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"TooManyOperations\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"publicKey\",\"type\":\"bytes\"}],\"name\":\"CustodianKeyAdded\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"minFeeRate\",\"type\":\"uint16\"},{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"maxFeeRate\",\"type\":\"uint16\"}],\"name\":\"FeeRateUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"feeder\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"ForcedPriceApproved\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"bool\",\"name\":\"retired\",\"type\":\"bool\"}],\"name\":\"KeyRetirementUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"maxChangeBps\",\"type\":\"uint16\"}],\"name\":\"MaxPriceChangeUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"OperationCanceled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"OperationExecuted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint48\",\"name\":\"readyAt\",\"type\":\"uint48\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"input\",\"type\":\"bytes\"}],\"name\":\"OperationScheduled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"indexed\":false,\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"ParametersUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"funder\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"PoolFunded\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"PoolWithdrawn\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint8\",\"name\":\"quorum\",\"type\":\"uint8\"}],\"name\":\"PriceQuorumUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"feeder\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"PriceReported\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"PriceUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"previousAdminRole\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"newAdminRole\",\"type\":\"bytes32\"}],\"name\":\"RoleAdminChanged\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"RoleGranted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"RoleRevoked\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"delay\",\"type\":\"uint32\"}],\"name\":\"TimelockUpdated\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"DEFAULT_ADMIN_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"GUARDIAN_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"PAUSER_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"PRICE_FEED_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"TREASURER_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"UPGRADER_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"}],\"name\":\"addAccounts\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"publicKey\",\"type\":\"bytes\"}],\"name\":\"addCustodianKey\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"approveForcedPrice\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"inputHash\",\"type\":\"bytes32\"}],\"name\":\"authorizeUpgrade\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"cancelOperation\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"completeUpgrade\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"forcePrice\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"fundPool\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"getCustodianKey\",\"outputs\":[{\"internalType\":\"bytes\",\"name\":\"\",\"type\":\"bytes\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getFeeRate\",\"outputs\":[{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"minFeeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxFeeRate\",\"type\":\"uint16\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getKeyVersion\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getMaxPriceChange\",\"outputs\":[{\"internalType\":\"uint16\",\"name\":\"maxChangeBps\",\"type\":\"uint16\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getParameters\",\"outputs\":[{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPrice\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"},{\"internalType\":\"uint64\",\"name\":\"age\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPriceQuorum\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"}],\"name\":\"getRoleAdmin\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getTimelock\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"delay\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getToken\",\"outputs\":[{\"internalType\":\"contractIERC20\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getVersion\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"grantRole\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"hasRole\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"operator\",\"type\":\"address\"},{\"internalType\":\"contractIERC20\",\"name\":\"token\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"custodianKey\",\"type\":\"bytes\"},{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"initialize\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"isKeyRetired\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"listOperations\",\"outputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"uint48\",\"name\":\"readyAt\",\"type\":\"uint48\"},{\"internalType\":\"uint48\",\"name\":\"expiresAt\",\"type\":\"uint48\"},{\"internalType\":\"bytes\",\"name\":\"input\",\"type\":\"bytes\"}],\"internalType\":\"structOperation[]\",\"name\":\"operations\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"callerConfirmation\",\"type\":\"address\"}],\"name\":\"renounceRole\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"expectedHash\",\"type\":\"bytes32\"},{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"replaceParameters\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"revokeRole\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"input\",\"type\":\"bytes\"}],\"name\":\"scheduleOperation\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"}],\"name\":\"setFeeRate\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint16\",\"name\":\"minFeeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxFeeRate\",\"type\":\"uint16\"}],\"name\":\"setFeeRateBounds\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"retired\",\"type\":\"bool\"}],\"name\":\"setKeyRetired\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint16\",\"name\":\"maxChangeBps\",\"type\":\"uint16\"}],\"name\":\"setMaxPriceChange\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"setParameters\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"setPrice\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"quorum\",\"type\":\"uint8\"}],\"name\":\"setPriceQuorum\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"delay\",\"type\":\"uint32\"}],\"name\":\"setTimelock\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes4\",\"name\":\"interfaceId\",\"type\":\"bytes4\"}],\"name\":\"supportsInterface\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"unpause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"withdrawPool\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"}]",
	ID:  "DolmenLend",
	Bin: "0x60c03461013257601f613d5438819003918201601f19168301916001600160401b038311848410176101365780849260209460405283398101031261013257516001600160a01b038116808203610132575f516020613d345f395f51905f525460ff8160401c16610123576002600160401b03196001600160401b038216016100cd575b50813b156100bb57506080523060a052604051613be9908161014b823960805181613502015260a0518181816113e201526114850152f35b635c93ff2f60e11b5f5260045260245ffd5b6001600160401b0319166001600160401b039081175f516020613d345f395f51905f52556040519081527fc7f505b2f371ae2175ee4913f4499e1f2633a7b5936321eed1cdaeb6115181d290602090a15f610083565b63f92ee8a960e01b5f5260045ffd5b5f80fd5b634e487b7160e01b5f52604160045260245ffdfe6080604052600436101561004f575b3461004b5761004361001f36611f6b565b61002c6040519182611f4a565b368152365f60208301375f602036830101526134f7565b602081519101f35b5f80fd5b5f5f3560e01c806316c1973914611d3b5780631d48359914611cfa57806322867d7814611c1f578063383a185214611b0457806347f3985e146116fe5780634b82529b146116655780634f1ef2861461143657806352d1902d146113cf5780635c975abb1461138d578063613f3b5614610bef5780637a86983f14610bb75780638606c38314610a805780638b6521d0146108af578063ad3cb1cc14610863578063bdbc2893146104c3578063c2ae8c18146102f05763c5ebeaec14610115575061000e565b346102ed5760203660031901126102ed576004356101316131ac565b6101396127be565b3382526004602052604082207f936d0a8691c1e40bde3fc1ebca6e8daf841f80768bba037dc679b60ef96c010e6101d161017233612863565b926101ab61017f826123ed565b8681019081101590815f19910218025f191880926101a66001600160401b03881683612cc1565b61268a565b604080518681526001600160401b03909516602086015284015233929081906060820190565b0390a280156102de5781546040516370a0823160e01b81523060048201526001600160a01b039091169190602081602481865afa9081156102d357849161029d575b5080821161028557506040519063a9059cbb60e01b84523360045260245260208360448180865af1906001845114821615610265575b5015610253575080f35b635274afe760e01b8252600452602490fd5b600182151661027d5750813b15153d1516165f610249565b3d84823e3d90fd5b63a17e11d560e01b8452600491909152602452604482fd5b90506020813d6020116102cb575b816102b860209383611f4a565b810103126102c757515f610213565b8380fd5b3d91506102ab565b6040513d86823e3d90fd5b631f2a200560e01b8252600482fd5b80fd5b50346102ed5760203660031901126102ed5760043561030d6131ac565b6103156133ee565b61031e816129b3565b5060078110156104af5780600361033592146121e0565b6103478161034281612a41565b612203565b808252600560205260408220805460018060a01b038116905f90825f52600460205260405f209260ff845460201c16156104a1575b602060ff8554821c1614610430575b5050836103bb6103a560ff855460201c166001860161204f565b819391549060031b91821b915f19901b19161790565b905560ff825460201c169060ff821461041c5750815464ff000000001916600190910160201b64ff0000000016179055546001600160a01b03167fc3e8e74c266ef36c2f0b83e1e05dfce30489bbf7508716b82c652ad9ead650608380a380f35b634e487b7160e01b81526011600452602490fd5b61049a91925061044e66ffffffffffffff5f9460c01c16858361387f565b90805f52600460205260405f2090610469836001840161204f565b90549060031b1c907f7e98e62ba0b7edfd0ef8ff958b69bb043fe3aa7aa5936703bc8beba1618fc5715f80a3612c21565b5f8061038b565b6104aa81613808565b61037c565b634e487b7160e01b83526021600452602483fd5b50346102ed5760803660031901126102ed576004359060ff82169182810361004b57602435926044359163ffffffff83169081840361004b576064356001600160401b03811161085f5761051b903690600401611eb0565b949093610526612780565b61052e6133ee565b610536612013565b90630409572560e31b825288600483015284602483015261010082604481610b7c5afa6101003d141615610853576020820194855160048110156107c8571561083d575081519460408301918251956001600160401b0387169666ffffffffffffff8811610825575f898152600560205260409020546001600160a01b03168061080f5750604051906105c882611edd565b3382528d602083019063ffffffff60e01b9060e01b16815266ffffffffffffff604084019216825260608301908582528b5f52600560205260405f209360018060a01b039060018060a01b03905116166001600160601b0360a01b855416178455519183549066ffffffffffffff60c01b905160c01b169160ff60f81b905160f81b169263ffffffff60a01b9063ffffffff60a01b9060401c16169060018060a01b0316171717905560205f816106846060890151943361252e565b604051918183925191829101835e8101838152039060025afa15610804575f51036107ee57805f52600b60205260ff60405f2054166107dc57505160048110156107c857600163ffffffff60e08501511691036107b657505060c0810151156107a75763ffffffff60a06064925b015116818110610792575050957fcaf2883a9db2991eb3e44c80db13bcefa37d6aa79d37c6a6a70edb5bb8dc3751839261078f9798610741856001600160401b0360015460801c168410612298565b6040805194855263ffffffff9190911660208501526001600160401b0391909116908301523391606090a361077533612863565b3386526004602052610789604087206123ed565b91612d31565b80f35b6322c53f1f60e01b5f5260045260245260445ffd5b63ffffffff60a06006926106f2565b63b6b4226360e01b5f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffd5b6346dd0e5b60e01b5f5260045260245ffd5b633c2d404560e21b5f523360045260245260445ffd5b6040513d5f823e3d90fd5b89633850f4f760e11b5f5260045260245260445ffd5b876306dfcc6560e41b5f52603860045260245260445ffd5b8963d8e9295160e01b5f5260045260245260445ffd5b3d5f6040513e3d604051fd5b8580fd5b50346102ed57806003193601126102ed576108ab604051610885604082611f4a565b60058152640352e302e360dc1b6020820152604051918291602083526020830190611e8c565b0390f35b50346102ed5760403660031901126102ed57600435906024356009548381039081111502908180821091180218916108e683611ffc565b916108f46040519384611f4a565b83835261090084611ffc565b602084019490601f190136863761091681611ffc565b926109246040519485611f4a565b818452601f1961093383611ffc565b01835b818110610a5f575050825b8281106109f15750505060405193849360408501906040865251809152606085019190835b8181106109cf575050508381036020850152825190818152602081016020808460051b840101950193915b83831061099e5786860387f35b9193955091936020806109bd600193601f198682030187528951611df9565b97019301930190928695949293610991565b82516001600160a01b0316845287965060209384019390920191600101610966565b80610a0b610a06600193859a9798999a61225b565b612268565b838060a01b0391549060031b1c16610a23828a61206c565b52610a3e828060a01b03610a37838b61206c565b5116612080565b610a48828961206c565b52610a53818861206c565b50019594939295610941565b602090610a6f9895969798611fbc565b82828a010152019695949396610936565b50346102ed5760203660031901126102ed57600435906001600160401b0382116102ed57366023830112156102ed578160040135906001600160401b0382116102ed573660248360051b850101116102ed5781600201908160021161041c57610b01610aeb83611ffc565b92610af96040519485611f4a565b808452611ffc565b6020830190601f1901368237825160011015610ba3578360408401526020610b288461205f565b52815b84811015610b7657600581901b868101602401356001600160a01b0381168103610b72579060606001600160401b03610b6660019594612863565b16918701015201610b2b565b8480fd5b507fc1ff4e0ce2c8d512d385009fa946100422d20cc93afd706c30e4a7357b190ea491925160051b90a180f35b634e487b7160e01b5f52603260045260245ffd5b50346102ed5760203660031901126102ed57610bd1612013565b50610100610be060043561248d565b610bed6040518092611d89565bf35b50346102ed5760603660031901126102ed576024356004356044356001600160401b0381116102c757610c26903690600401611eb0565b929091610c316131ac565b610c3961320e565b600563ffffffff60015460401c1604610c506133ee565b6001546040805163b4fff64560e01b815291901c63ffffffff166004820152602081602481610b7c5afa5f9181611351575b506112ee575b50508085526005602052604085209260405193610ca485611edd565b5490610ce860018060a01b03831680875263ffffffff60e01b8460401b166020880152604087019366ffffffffffffff8160c01c16855260f81c6060880152612863565b95610cf2846129b3565b979060078110156112da57806001610d0a92146121e0565b86516001600160a01b0316895260046020526040892097610d2a896123ed565b98610d4761ffff60015460101c166001600160401b0385166135cb565b808b11156112c35750610d7c92610d6966ffffffffffffff93610d7393612c21565b828751169061221d565b9451168861327a565b9790958087116112ac57509085856040610dba8c610d9e85610e1399986121d3565b8c516001600160a01b031682526004602052929020829061268a565b8951604080519485526001600160401b038916602086015284019190915233926001600160a01b03909116907f50578bcd0c2b88b6a3d9e760dc96f42379104e6dae84a2f3f0ad560405871e9490606090a43691611f86565b94610e1d8661397d565b8651901561129a5750825f52600660205260405f20906003545f198101908111611286575f5460a01c61ffff168061128057506005905b835460889190911b60ff60881b16604884901b70ffffffffffffffff000000000000000000164360081b68ffffffffffffffff001671ffffffffffffffffffffffffffffffffffff199093169290921760051761ffff60d01b1916919091171760d09190911b61ffff60d01b161782559295869390610ed1612013565b60015b15610eeb575b505f610ee58961371b565b90610ed4565b602081015160048110156107c8571580611269575b610eda578998505f6020604051610f1681611f2f565b828152015260208101805160048110156107c857600114908115611253575b519060048210156107c85715611241575063ffffffff6080820151169060405191631900987360e01b835260048301525f82602481610b7c5afa918215610804575f926111c0575b50602082915160405190610f9082611f2f565b815201526001840155805191600284016001600160401b0384116110cb578693610fba8254613345565b601f8111611161575b506020601f82116001146110ea57918161106494925f516020613bbd5f395f51905f5296945f916110df575b508160011b915f199060031b1c19161790555b6001600160401b0361104860075497875f52600560205266ffffffffffffff61103d8160405f205460c01c16925492858460481c169061221d565b9160901c169061221d565b91816040519586958a8752608060208801526080870190611e8c565b931660408501521660608301520390a2600160401b8110156110cb5761078f946110b7936110a36103a58460016001600160401b039601600755612280565b9055519116906001600160a01b031661337d565b8254309033906001600160a01b03166126ee565b634e487b7160e01b5f52604160045260245ffd5b90508401518e610fef565b601f19821690835f52805f20915f5b8181106111465750925f516020613bbd5f395f51905f529694926001928261106498961061112e575b5050811b019055611002565b8601515f1960f88460031b161c191690558e80611122565b8288015184558b9850600190930192602092830192016110f9565b81811115610fc357909180939495505f5260205f20601f830160051c90602084106111b8575b899695949392601f0160051c82900391015f5b8281106111a8575050610fc3565b5f818301558a975060010161119a565b5f9150611187565b91503d805f843e6111d18184611f4a565b82019160408184031261004b578051906020810151906001600160401b03821161004b57019280601f8501121561004b5783519361120e85611f6b565b9161121c6040519384611f4a565b8583526020868301011161004b57845f92602096878094018483015e01015291610f7d565b635e75247960e01b5f5260045260245ffd5b8091505160048110156107c85760021490610f35565b50975f52600c60205260405f205497881515610f00565b90610e54565b634e487b7160e01b5f52601160045260245ffd5b633e95cb7560e01b5f5260045260245ffd5b631f317fa160e21b8a526004879052602452604489fd5b6301f7d11160e21b8c5260048b905260245260448bfd5b634e487b7160e01b8a52602160045260248afd5b6001600160401b03169042821161134257611309908261225b565b90151580611339575b61131c5780610c88565b6113279042906121d3565b63b7e92b5560e01b5f5260045260245ffd5b50428111611312565b633987887560e21b5f5260045ffd5b9091506020813d602011611385575b8161136d60209383611f4a565b8101031261004b5761137e906127aa565b905f610c82565b3d9150611360565b50346102ed57806003193601126102ed57602060ff7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f0330054166040519015158152f35b50346102ed57806003193601126102ed577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031630036114275760206040515f516020613b9d5f395f51905f528152f35b63703e46dd60e11b8152600490fd5b604036600319011261004b5761144a611d73565b6024356001600160401b03811161004b573660238201121561004b5761147a903690602481600401359101611f86565b906001600160a01b037f000000000000000000000000000000000000000000000000000000000000000016308114908115611643575b506116345761150f6114c136611f6b565b6114ce6040519182611f4a565b3681526020810190365f83375f602036830101525190206040519063e805072560e01b602083015260248201526024815261150a604482611f4a565b6134f7565b506040516352d1902d60e01b81526001600160a01b0382169290602081600481875afa5f9181611600575b506115525783634c9c8ce360e01b5f5260045260245ffd5b805f516020613b9d5f395f51905f528592036115ee5750823b156115dc575f516020613b9d5f395f51905f5280546001600160a01b031916821790557fbc7cd75a20ee27fd9adebab32041f755214dbc6bffa90cc0225b39da2e5c2d3b5f80a28051156115c4576115c291613b10565b005b5050346115cd57005b63b398979f60e01b5f5260045ffd5b634c9c8ce360e01b5f5260045260245ffd5b632a87526960e21b5f5260045260245ffd5b9091506020813d60201161162c575b8161161c60209383611f4a565b8101031261004b5751908561153a565b3d915061160f565b63703e46dd60e11b5f5260045ffd5b5f516020613b9d5f395f51905f52546001600160a01b031614159050836114b0565b3461004b57602036600319011261004b576020611680611d73565b61168981612863565b9060018060a01b0316805f52600483527f07a83e864616c7519d975eef539d942e8fc54565c83ed9957e5139fad56aaad66116ea6116c960405f206123ed565b604080516001600160401b0387168152602081019290925290918291820190565b0390a26001600160401b0360405191168152f35b3461004b57608036600319011261004b57611717611d73565b61171f611e7c565b906044359160643563ffffffff81169384820361004b5761173e6131ac565b6001600160a01b038416938415611af5576001600160401b0360015460801c166117666133ee565b61176e612013565b90630409572560e31b825283600483015287602483015261010082604481610b7c5afa6101003d141615610853576020820197885160048110156107c85715611adf575081519760408301908151976001600160401b0389169866ffffffffffffff8a11611ac7575f8c8152600560205260409020546001600160a01b031680611ab157506040518c929161180282611edd565b8c825260e08a901b6001600160e01b031916602080840191825266ffffffffffffff92909216604080850191825260ff861660608087018281525f998a5260058752838a2097519551945190519490931c63ffffffff60a01b166001600160a01b03959095169490941760c09290921b66ffffffffffffff60c01b169190911760f89290921b6001600160f81b031916919091179093558801519193919290919082906118af908b61252e565b604051918183925191829101835e8101838152039060025afa15610804575f5103611a9b57805f52600b60205260ff60405f2054166107dc57505160048110156107c857600163ffffffff60e08601511691036107b65750906001600160401b0361191f92511681811015612d06565b60c081015115611a8c5763ffffffff60a06064925b015116818110610792575050845f52600460205260405f20809160ff825460201c1615611a7e575b85602060ff8454821c1614611a13575b50506119866103a560ff89935460201c166001850161204f565b905560ff815460201c169360ff8514611286576119e0611a0e9260017fcaf2883a9db2991eb3e44c80db13bcefa37d6aa79d37c6a6a70edb5bb8dc3751970164ff0000000082549160201b169064ff000000001916179055565b6040519384938491604091949363ffffffff6001600160401b03926060860197865216602085015216910152565b0390a3005b611a769282611a27611a2c948b33146131e6565b61387f565b865f52600460205260405f20611a45826001830161204f565b90549060031b1c887f7e98e62ba0b7edfd0ef8ff958b69bb043fe3aa7aa5936703bc8beba1618fc5715f80a3612c21565b80878561196c565b611a8781613808565b61195c565b63ffffffff60a0600692611934565b89633c2d404560e21b5f5260045260245260445ffd5b8c633850f4f760e11b5f5260045260245260445ffd5b896306dfcc6560e41b5f52603860045260245260445ffd5b8463d8e9295160e01b5f5260045260245260445ffd5b63bfcf3c0b60e01b5f5260045ffd5b3461004b57604036600319011261004b576004356024356001600160401b03811161004b57611b37903690600401611eb0565b90611b40612780565b611b486127be565b611b5133612863565b92611b5b816129b3565b5f8381526005602052604090208054929691926001600160a01b0316338103611c0d5750335f52600460205260405f209260078810156107c8576115c29760018103611be657509166ffffffffffffff611bc792611bbc611bcd9587612c21565b5460c01c169061221d565b916123ed565b91611be16001600160401b03831684612cc1565b612d31565b611bcd93949250611bfb9150600381146121e0565b611c088461034281612a41565b6123ed565b6376f35bdf60e11b5f5260045260245ffd5b3461004b57604036600319011261004b57611c38611d73565b602435908115611ceb576001600160a01b03165f818152600460205260409020909190611c64816123ed565b918215611cd85760606115c29492611cb1611caa8487807fe62a777dbd48d3912f68a1b9445813ee02bc3ac18b97dc129ca462cc77bb641b9710911802871880976121d3565b809261268a565b604051903382528560208301526040820152a25f54309033906001600160a01b03166126ee565b8363079a95db60e11b5f5260045260245ffd5b631f2a200560e01b5f5260045ffd5b3461004b57604036600319011261004b576108ab611d27611d19611d73565b611d21611e7c565b9061252e565b604051918291602083526020830190611e8c565b3461004b57602036600319011261004b576108ab611d5f611d5a611d73565b612080565b604051918291602083526020830190611df9565b600435906001600160a01b038216820361004b57565b805182526020810151602083015263ffffffff604082015116604083015260018060a01b0360608201511660608301526001600160401b03608082015116608083015260ff60a08201511660a083015260c081015160078110156107c85760c083015260e0908101511515910152565b602060e060a060c08501936001600160401b0381511686528381015184870152604081015160408701526060810151606087015260808101511515608087015201519360c060a08201528451809452019201905f5b818110611e5b5750505090565b909192602061010082611e716001948851611d89565b019401929101611e4e565b6024359060ff8216820361004b57565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b9181601f8401121561004b578235916001600160401b03831161004b576020838186019501011161004b57565b608081019081106001600160401b038211176110cb57604052565b61010081019081106001600160401b038211176110cb57604052565b602081019081106001600160401b038211176110cb57604052565b604081019081106001600160401b038211176110cb57604052565b90601f801991011681019081106001600160401b038211176110cb57604052565b6001600160401b0381116110cb57601f01601f191660200190565b929192611f9282611f6b565b91611fa06040519384611f4a565b82948184528183011161004b578281602093845f960137010152565b6040519060c082018281106001600160401b038211176110cb57604052606060a0835f81525f60208201525f60408201525f838201525f60808201520152565b6001600160401b0381116110cb5760051b60200190565b6040519061202082611ef8565b5f60e0838281528260208201528260408201528260608201528260808201528260a08201528260c08201520152565b610100821015610ba35701905f90565b805115610ba35760200190565b8051821015610ba35760209160051b010190565b90612089611fbc565b9160018060a01b03165f52600460205260405f2060ff815460201c16926001600160401b036120b885846122b2565b501681526120c5826123ed565b602082019081526120e76001600160401b0383511661ffff60015416906135cb565b604083015261210281516001600160401b0384511690612450565b6060830152516121266001600160401b0383511661ffff60015460101c16906135cb565b10608082015261213584611ffc565b936121436040519586611f4a565b808552612152601f1991611ffc565b015f5b8181106121b657505060a0810193845260015f9201915b8451518110156121b057806121a98161219661218a6001958861204f565b90549060031b1c61248d565b8851906121a3838361206c565b5261206c565b500161216c565b50925050565b6020906121c4959495612013565b82828901015201939293612155565b9190820391821161128657565b156121e85750565b6329d78b3b60e21b5f5260078110156107c85760045260245ffd5b1561220b5750565b630128276f60e31b5f5260045260245ffd5b906001600160401b03809116911603906001600160401b03821161128657565b8115612247570490565b634e487b7160e01b5f52601260045260245ffd5b9190820180921161128657565b600954811015610ba35760095f5260205f2001905f90565b600754811015610ba35760075f5260205f2001905f90565b156122a05750565b631909581760e21b5f5260045260245ffd5b919060ff169182156123d25760018101926040516303a56daf60e51b81523060048201528460248201528160448201526006606482015260405f608483610b7c5afa60403d1416156123ca57505f5193602051949285151590816123bb575b50612326575b50506001600160401b03169190565b905f915b8183106123375750612317565b90919492600184871c1615801561239b575b6123915761238260019161235d888561204f565b90549060031b1c5f52600560205266ffffffffffffff60405f205460c01c169061225b565b9381871b18955b01919061232a565b9294600190612389565b506123b56123a9878461204f565b90549060031b1c612a41565b15612349565b60ff91505460281c165f612311565b3d5f823e3d90fd5b505f91508190565b8181029291811591840414171561128657565b61010101546001600160801b038116801561244a5761242f6001600160401b03612428612447948261241d613562565b9160801c169061221d565b16826123da565b600164496cebb8005f1983010401901515029061225b565b90565b50505f90565b90612467906001600160601b0360025416906123da565b612710908181029181830414901517156112865764e8d4a5100090048103908111150290565b612495612013565b5061249f816129b3565b505f8281526005602052604090205463ffffffff60a082901c811663ffffffff19851617939291906124d084612a41565b93604051956124de87611ef8565b81875260208701521660408501526001600160a01b038116606085015260c081901c66ffffffffffffff16608085015260f81c60a084015260078110156107c85760c0830152151560e082015290565b9060405191602083019046825230604085015260018060a01b0316606084015260ff8216928360808201526080815261256860a082611f4a565b519020916003548110156126785750600354811015610ba35760035f5260205f2001604051905f9080549061259c82613345565b80855291600181169081156126525750600114612612575b50506125d0602093836125cb5f9587950382611f4a565b6135f4565b604051918183925191829101835e8101838152039060025afa15610804575f5160405190600160f51b6020830152602282015260228152612447604282611f4a565b5f908152602081209092505b81831061263857505081016020908101906125d0906125b4565b60018160209294939454838588010152019101919061261e565b60ff191660208681019190915292151560051b8501830193506125d09291506125b49050565b630682b14f60e41b5f5260045260245ffd5b6001600160801b0382116126d6576101016126a3613562565b9101916001600160801b0383549116916001600160401b0360801b9060801b16906001600160401b0360c01b1617179055565b506306dfcc6560e41b5f52608060045260245260445ffd5b6040516323b872dd60e01b5f9081526001600160a01b039384166004529290931660245260449390935260209060648180865af19060015f511482161561275f575b6040525f6060521561273f5750565b635274afe760e01b5f9081526001600160a01b0391909116600452602490fd5b90600181151661277757823b15153d15161690612730565b503d5f823e3d90fd5b335f5260046020526001600160801b0361010160405f200154166127a057565b6127a86131ac565b565b51906001600160401b038216820361004b57565b6127c66133ee565b6001546040805163b4fff64560e01b815291901c63ffffffff166004820152602081602481610b7c5afa5f9181612827575b506128005750565b6001600160401b03164281116113425780151580612820575b61131c5750565b505f612819565b9091506020813d60201161285b575b8161284360209383611f4a565b8101031261004b57612854906127aa565b905f6127f8565b3d9150612836565b63ffffffff60018060a01b038216805f52600460205260405f209261289184549460ff8660201c16906122b2565b9390941683036128a2575b50505090565b90929193835f52600460205260405f209263ffffffff84541686189263ffffffff8088161663ffffffff198654161785555f5b84811c8015612985576001161561298057855463ffffffff16811c6001161561294257612905816001880161204f565b90549060031b1c877f8e9e9ec9a9955ad2d73436bf98dae0a111631b78c00029b9f4973d4c9073cdd45f80a35b5f198114611286576001016128d5565b61294f816001880161204f565b90549060031b1c877faa83d2ae73881a41861f0a604955dcd924aa035814217fa96b67ea157d20883a5f80a3612932565b612932565b5050935093509316612999575b808061289c565b6129ad906001600160401b0383169061337d565b5f612992565b5f818152600560205260409020546001600160a01b03166129d682821515612298565b5f52600460205260405f20906129ec81836136ce565b928391612a1c5750505f52600660205260ff60405f2054169160078310156107c8578215612a1657565b60039250565b549093925063ffffffff16831c6001161515905015612a3b5760029190565b60019190565b905f915b805f52600c60205260405f205490811590818092612c19575b612ae157612a6b9061371b565b938015612aca575b8094602081015160048110156107c85715908115612ab3575b5081612aab575b50612aa35715612a4557505f9150565b506001925050565b90505f612a93565b6006915060a063ffffffff9101511610155f612a8c565b50602084015160048110156107c857600114612a73565b92935050506040805191612af58284611f4a565b60018352601f198201366020850137612b0d8361205f565b5260608151612b1b81611f14565b525f80835160051b835194634178e3bb60e01b8652602060048701526020820190602487015e8160448287010152601f801991011660440184610b7c5afa15612777573d601f1981016020843e8201601f1901808252612b7a81611f14565b8281525f905f93610200815111612c03575051906020825160051b8301019160208101915b838310612baf5750505050501590565b825163ffffffff8160601c1660646006821091108260a81c16600183600b1a181717612bea576001600160401b0316019184905b0191612b9f565b50919484906001601f198489030160061c1b1795612be3565b5160011c63bb27a8e960e01b5f5260045260245ffd5b508415612a5e565b60ff815460201c1691821561128657600160ff612cb1945f1901612c5c81869064ff0000000082549160201b169064ff000000001916179055565b169263ffffffff80825484871b199082808216891c881b9187891b1916161716161663ffffffff198254161781550190612caa6103a5612c9c858561204f565b90549060031b1c928461204f565b905561204f565b8154905f199060031b1b19169055565b908115612d0257612ce190612cd461320e565b61ffff60015416906135cb565b90818111612ced575050565b630cf6a8cf60e11b5f5260045260245260445ffd5b5050565b15612d0f575050565b906001600160401b0380926364799a9d60e11b5f52166004521660245260445ffd5b9391845f52600560205266ffffffffffffff60405f205460c01c166103e881106131945750604080516001600160401b039390931683526020830191909152612da5939291859133917fbe2ad30f6e024facb295fd3e4fa0b97f9ec47a3a460321cd31d7f2927e24e8419190a33691611f86565b91612daf8361397d565b8351901561129a5750815f52600660205260405f20916003545f198101908111611286575f5460a01c61ffff168061318f575060055b84544360081b68ffffffffffffffff00167fffffffff0000ffffffffffffffff0000000000000000000000000000000000009091161760889290921b60ff60881b169190911760d09190911b61ffff60d01b16176004178355918290612e49612013565b60015b15612e63575b505f612e5d8561371b565b90612e4c565b602081015160048110156107c8571580613178575b612e525790919293505f6020604051612e9081611f2f565b828152015260208101805160048110156107c857600114908115613162575b519060048210156107c85715611241575063ffffffff6080820151169060405191631900987360e01b835260048301525f82602481610b7c5afa918215610804575f926130e1575b50602082915160405190612f0a82611f2f565b815201526001820155835193600282016001600160401b0386116110cb57612f328154613345565b95601f8711613092575b849596505f949394506020601f821160011461301c5791815f516020613bbd5f395f51905f529492612fde945f91613011575b508160011b915f199060031b1c19161790555b612fbc60075495855f52600560205266ffffffffffffff61103d8160405f205460c01c169254926001600160401b038460481c169061221d565b6001600160401b03604051938493888552608060208601526080850190611e8c565b911660408301525f60608301520390a2600160401b8110156110cb576103a581600161300d9301600755612280565b9055565b90508301515f612f6f565b601f19821690835f52805f20915f5b818110613077575092612fde9492600192825f516020613bbd5f395f51905f5298961061305f575b5050811b019055612f82565b8501515f1960f88460031b161c191690555f80613053565b8287015184558997506001909301926020928301920161302b565b80871115612f3c57815f5260205f20601f820160051c90602083106130d9575b810197601f0160051c035f5b8181106130cc575050612f3c565b5f898201556001016130be565b5f91506130b2565b91503d805f843e6130f28184611f4a565b82019160408184031261004b578051906020810151906001600160401b03821161004b57019280601f8501121561004b5783519361312f85611f6b565b9161313d6040519384611f4a565b8583526020868301011161004b57845f92602096878094018483015e01015291612ef7565b8091505160048110156107c85760021490612eaf565b50935f52600c60205260405f205493841515612e78565b612de5565b6364799a9d60e11b5f526004526103e860245260445ffd5b60ff7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f0330054166131d757565b63d93c066560e01b5f5260045ffd5b156131ee5750565b631524eaa160e21b5f9081526001600160a01b0391909116600452602490fd5b6002546001600160601b0361322e65ffffffffffff8360601c16426121d3565b911615159081613264575b63ffffffff60015460601c16911561324f575050565b6304e61d6960e31b5f5260045260245260445ffd5b60015460601c63ffffffff168111159150613239565b90915f916001600160601b03600254169361271085029480860461271014901517156112865761ffff60015460201c166127100194856127101161128657856305f5e10002956305f5e100870403611286576132df816001600160401b0384166123da565b86156133335760016132f4885f19840161223d565b0190151502958684106133075750505050565b8396506124479495509061332761332c926001600160401b0394956123da565b61223d565b169061221d565b634e487b715f5260126020526024601cfd5b90600182811c92168015613373575b602083101461335f57565b634e487b7160e01b5f52602260045260245ffd5b91607f1691613354565b6001600160a01b03165f81815260046020526040902090916133a7916133a2906123ed565b612450565b806133b0575050565b60207f5b10f3e7864ee186745f5a6d22683eae47b2b416f3dbe9859ccfd7249fac749f91604051908152a2565b519063ffffffff8216820361004b57565b60405163c8c4b43d60e01b815260a081600481610b7c5afa908115610804575f91613459575b506001600160401b03606061342c92015116426121d3565b63ffffffff60015460401c1690818111613444575050565b63a489d7f160e01b5f5260045260245260445ffd5b905060a0813d60a0116134ef575b8161347460a09383611f4a565b8101031261004b576040519060a082018281106001600160401b038211176110cb5761342c926134e260806001600160401b03946060946040526134b7816133dd565b845260208101516020850152604081015160408501526134d88582016127aa565b85850152016127aa565b6080820152925050613414565b3d9150613467565b5f80916020815191017f00000000000000000000000000000000000000000000000000000000000000005af4903d1561355a573d9161353583611f6b565b926135436040519485611f4a565b83523d5f602085013e5b6127a85750602081519101fd5b60609161354d565b61359a6002546001600160401b0361359061ffff60015460301c1661358a8460d01c426121d3565b906123da565b9160901c1661225b565b6001600160401b0381116135b4576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b64e8d4a51000916135eb6135f0926001600160601b0360025416906123da565b6123da565b0490565b906021825114613680575f602091604051838101918252838152613619604082611f4a565b604051918291518091835e8101838152039060025afa156108045761244760475f5160206040519485926504100904454160d51b838501526026840152601160fb1b60468401528051918291018484015e81015f838201520301601f198101835282611f4a565b60016043612447926020604051958692600160fd1b83850152602184015261752160f01b60418401528051918291018484015e8101602b60fa1b838201520301601e19810184520182611f4a565b915f925f92600160ff835460201c1692015b8285106136ec57505050565b909193826136fa828461204f565b90549060031b1c14613711576001019391906136e0565b6001955093505050565b613723612013565b5060405190631e1df87360e31b8252600482015261010081602481610b7c5afa908115610804575f91613754575090565b9050610100813d8211613800575b816137706101009383611f4a565b8101031261004b576040519061378582611ef8565b805182526020810151600481101561004b5760208301526137a8604082016127aa565b6040830152606081015160608301526137c3608082016133dd565b60808301526137d460a082016133dd565b60a083015260c0810151801515810361004b5760c08301526137f89060e0016133dd565b60e082015290565b3d9150613762565b6001600160a01b03165f818152600a602052604090205460ff1661387c57805f52600a60205260405f20600160ff19825416179055600954600160401b8110156110cb5780600161385c9201600955612268565b81546001600160a01b0360039290921b91821b191692901b919091179055565b50565b9092919260018060a01b038216805f5260046020526138a060405f206123ed565b6138c56001600160401b036138b486612863565b1661ffff60015460101c16906135cb565b109160209586935f9360018401945b6020811061390457505050505050602084146138fa575b506127a89060208414156131e6565b92506127a86138eb565b845463ffffffff16811c60011661395d575b613920818761204f565b90549060031b1c5f52600560205266ffffffffffffff60405f205460c01c16848110613950575b506001016138d4565b9099509250886001613947565b81331461397257821561391657955085613916565b985050505050505050565b8051906020810191825161ffff60f01b81169060028310613af0575b5060168214613ad95760228214613aad5760178214613a6e5750508051601981149283613a1c575b50826139f5575b50816139d2575090565b8091505160181015610ba357603801516001600160f81b031916602b60fa1b1490565b90915060171015610ba35760378101516001600160f81b031916601160fb1b14905f6139c8565b519092506001600160e81b031981169060038410613a4f575b506001600160e81b031916621daa4560ea1b14915f6139c1565b6001600160e81b03196003858103901b81901b9091161690505f613a35565b6001600160f01b031916612a4560f21b14925082613a8b57505090565b90915060161015610ba357603601516001600160f81b031916608760f81b1490565b6001600160f01b031916600160f51b811493509150508115613acd575090565b61028960f51b14919050565b6001600160f01b031916600560f21b149392505050565b6001600160f01b0319600284900360031b81901b9091161690505f613999565b905f8091602081519101845af48080613b89575b15613b445750506040513d81523d5f602083013e60203d82010160405290565b15613b6957639996b31560e01b5f9081526001600160a01b0391909116600452602490fd5b3d15613b7a576040513d5f823e3d90fd5b63d6bda27560e01b5f5260045ffd5b503d151580613b245750813b1515613b2456fe360894a13ba1a3210667c828492db98dca3e2076cc3735a920a3ca505d382bbc4e9dabaad8870e263e40fc5b17527edd67442d64cf66a69de35e61696936b76aa164736f6c6343000825000af0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00",
}

// DolmenLend is an auto generated Go binding around an Ethereum contract.
type DolmenLend struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *DolmenLend) GetABI() abi.ABI {
	return c.abi
}

// NewDolmenLend creates a new instance of DolmenLend.
func NewDolmenLend() *DolmenLend {
	parsed, err := DolmenLendMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &DolmenLend{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *DolmenLend) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(address custody) returns()
func (dolmenLend *DolmenLend) PackConstructor(custody common.Address) []byte {
	enc, err := dolmenLend.abi.Pack("", custody)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackDEFAULTADMINROLE is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa217fddf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function DEFAULT_ADMIN_ROLE() view returns(bytes32)
func (dolmenLend *DolmenLend) PackDEFAULTADMINROLE() []byte {
	enc, err := dolmenLend.abi.Pack("DEFAULT_ADMIN_ROLE")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDEFAULTADMINROLE is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa217fddf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function DEFAULT_ADMIN_ROLE() view returns(bytes32)
func (dolmenLend *DolmenLend) TryPackDEFAULTADMINROLE() ([]byte, error) {
	return dolmenLend.abi.Pack("DEFAULT_ADMIN_ROLE")
}

// UnpackDEFAULTADMINROLE is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xa217fddf.
//
// Solidity: function DEFAULT_ADMIN_ROLE() view returns(bytes32)
func (dolmenLend *DolmenLend) UnpackDEFAULTADMINROLE(data []byte) ([32]byte, error) {
	out, err := dolmenLend.abi.Unpack("DEFAULT_ADMIN_ROLE", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackGUARDIANROLE is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x24ea54f4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function GUARDIAN_ROLE() view returns(bytes32)
func (dolmenLend *DolmenLend) PackGUARDIANROLE() []byte {
	enc, err := dolmenLend.abi.Pack("GUARDIAN_ROLE")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGUARDIANROLE is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x24ea54f4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function GUARDIAN_ROLE() view returns(bytes32)
func (dolmenLend *DolmenLend) TryPackGUARDIANROLE() ([]byte, error) {
	return dolmenLend.abi.Pack("GUARDIAN_ROLE")
}

// UnpackGUARDIANROLE is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x24ea54f4.
//
// Solidity: function GUARDIAN_ROLE() view returns(bytes32)
func (dolmenLend *DolmenLend) UnpackGUARDIANROLE(data []byte) ([32]byte, error) {
	out, err := dolmenLend.abi.Unpack("GUARDIAN_ROLE", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackPAUSERROLE is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe63ab1e9.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function PAUSER_ROLE() view returns(bytes32)
func (dolmenLend *DolmenLend) PackPAUSERROLE() []byte {
	enc, err := dolmenLend.abi.Pack("PAUSER_ROLE")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPAUSERROLE is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe63ab1e9.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function PAUSER_ROLE() view returns(bytes32)
func (dolmenLend *DolmenLend) TryPackPAUSERROLE() ([]byte, error) {
	return dolmenLend.abi.Pack("PAUSER_ROLE")
}

// UnpackPAUSERROLE is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe63ab1e9.
//
// Solidity: function PAUSER_ROLE() view returns(bytes32)
func (dolmenLend *DolmenLend) UnpackPAUSERROLE(data []byte) ([32]byte, error) {
	out, err := dolmenLend.abi.Unpack("PAUSER_ROLE", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackPRICEFEEDROLE is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x143b2deb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function PRICE_FEED_ROLE() view returns(bytes32)
func (dolmenLend *DolmenLend) PackPRICEFEEDROLE() []byte {
	enc, err := dolmenLend.abi.Pack("PRICE_FEED_ROLE")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPRICEFEEDROLE is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x143b2deb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function PRICE_FEED_ROLE() view returns(bytes32)
func (dolmenLend *DolmenLend) TryPackPRICEFEEDROLE() ([]byte, error) {
	return dolmenLend.abi.Pack("PRICE_FEED_ROLE")
}

// UnpackPRICEFEEDROLE is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x143b2deb.
//
// Solidity: function PRICE_FEED_ROLE() view returns(bytes32)
func (dolmenLend *DolmenLend) UnpackPRICEFEEDROLE(data []byte) ([32]byte, error) {
	out, err := dolmenLend.abi.Unpack("PRICE_FEED_ROLE", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackTREASURERROLE is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf0a3a97c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function TREASURER_ROLE() view returns(bytes32)
func (dolmenLend *DolmenLend) PackTREASURERROLE() []byte {
	enc, err := dolmenLend.abi.Pack("TREASURER_ROLE")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTREASURERROLE is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf0a3a97c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function TREASURER_ROLE() view returns(bytes32)
func (dolmenLend *DolmenLend) TryPackTREASURERROLE() ([]byte, error) {
	return dolmenLend.abi.Pack("TREASURER_ROLE")
}

// UnpackTREASURERROLE is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf0a3a97c.
//
// Solidity: function TREASURER_ROLE() view returns(bytes32)
func (dolmenLend *DolmenLend) UnpackTREASURERROLE(data []byte) ([32]byte, error) {
	out, err := dolmenLend.abi.Unpack("TREASURER_ROLE", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackUPGRADERROLE is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf72c0d8b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function UPGRADER_ROLE() view returns(bytes32)
func (dolmenLend *DolmenLend) PackUPGRADERROLE() []byte {
	enc, err := dolmenLend.abi.Pack("UPGRADER_ROLE")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUPGRADERROLE is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf72c0d8b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function UPGRADER_ROLE() view returns(bytes32)
func (dolmenLend *DolmenLend) TryPackUPGRADERROLE() ([]byte, error) {
	return dolmenLend.abi.Pack("UPGRADER_ROLE")
}

// UnpackUPGRADERROLE is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf72c0d8b.
//
// Solidity: function UPGRADER_ROLE() view returns(bytes32)
func (dolmenLend *DolmenLend) UnpackUPGRADERROLE(data []byte) ([32]byte, error) {
	out, err := dolmenLend.abi.Unpack("UPGRADER_ROLE", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackUPGRADEINTERFACEVERSION is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xad3cb1cc.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function UPGRADE_INTERFACE_VERSION() view returns(string)
func (dolmenLend *DolmenLend) PackUPGRADEINTERFACEVERSION() []byte {
	enc, err := dolmenLend.abi.Pack("UPGRADE_INTERFACE_VERSION")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUPGRADEINTERFACEVERSION is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xad3cb1cc.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function UPGRADE_INTERFACE_VERSION() view returns(string)
func (dolmenLend *DolmenLend) TryPackUPGRADEINTERFACEVERSION() ([]byte, error) {
	return dolmenLend.abi.Pack("UPGRADE_INTERFACE_VERSION")
}

// UnpackUPGRADEINTERFACEVERSION is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xad3cb1cc.
//
// Solidity: function UPGRADE_INTERFACE_VERSION() view returns(string)
func (dolmenLend *DolmenLend) UnpackUPGRADEINTERFACEVERSION(data []byte) (string, error) {
	out, err := dolmenLend.abi.Unpack("UPGRADE_INTERFACE_VERSION", data)
	if err != nil {
		return *new(string), err
	}
	out0 := *abi.ConvertType(out[0], new(string)).(*string)
	return out0, nil
}

// PackAddAccounts is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xac71abde.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function addAccounts(address[] accounts) returns()
func (dolmenLend *DolmenLend) PackAddAccounts(accounts []common.Address) []byte {
	enc, err := dolmenLend.abi.Pack("addAccounts", accounts)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAddAccounts is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xac71abde.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function addAccounts(address[] accounts) returns()
func (dolmenLend *DolmenLend) TryPackAddAccounts(accounts []common.Address) ([]byte, error) {
	return dolmenLend.abi.Pack("addAccounts", accounts)
}

// PackAddCustodianKey is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x526f3436.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function addCustodianKey(bytes publicKey) returns()
func (dolmenLend *DolmenLend) PackAddCustodianKey(publicKey []byte) []byte {
	enc, err := dolmenLend.abi.Pack("addCustodianKey", publicKey)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAddCustodianKey is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x526f3436.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function addCustodianKey(bytes publicKey) returns()
func (dolmenLend *DolmenLend) TryPackAddCustodianKey(publicKey []byte) ([]byte, error) {
	return dolmenLend.abi.Pack("addCustodianKey", publicKey)
}

// PackAnnouncePayments is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8825ad3b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function announcePayments(uint256 startIndex, uint256 maxCount) returns()
func (dolmenLend *DolmenLend) PackAnnouncePayments(startIndex *big.Int, maxCount *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("announcePayments", startIndex, maxCount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAnnouncePayments is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8825ad3b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function announcePayments(uint256 startIndex, uint256 maxCount) returns()
func (dolmenLend *DolmenLend) TryPackAnnouncePayments(startIndex *big.Int, maxCount *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("announcePayments", startIndex, maxCount)
}

// PackApproveForcedPrice is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf9777a50.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function approveForcedPrice(uint256 price) returns()
func (dolmenLend *DolmenLend) PackApproveForcedPrice(price *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("approveForcedPrice", price)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackApproveForcedPrice is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf9777a50.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function approveForcedPrice(uint256 price) returns()
func (dolmenLend *DolmenLend) TryPackApproveForcedPrice(price *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("approveForcedPrice", price)
}

// PackAuditPositions is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8606c383.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function auditPositions(address[] accounts) returns()
func (dolmenLend *DolmenLend) PackAuditPositions(accounts []common.Address) []byte {
	enc, err := dolmenLend.abi.Pack("auditPositions", accounts)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAuditPositions is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8606c383.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function auditPositions(address[] accounts) returns()
func (dolmenLend *DolmenLend) TryPackAuditPositions(accounts []common.Address) ([]byte, error) {
	return dolmenLend.abi.Pack("auditPositions", accounts)
}

// PackAuthorizeUpgrade is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe8050725.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function authorizeUpgrade(bytes32 inputHash) returns()
func (dolmenLend *DolmenLend) PackAuthorizeUpgrade(inputHash [32]byte) []byte {
	enc, err := dolmenLend.abi.Pack("authorizeUpgrade", inputHash)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAuthorizeUpgrade is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe8050725.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function authorizeUpgrade(bytes32 inputHash) returns()
func (dolmenLend *DolmenLend) TryPackAuthorizeUpgrade(inputHash [32]byte) ([]byte, error) {
	return dolmenLend.abi.Pack("authorizeUpgrade", inputHash)
}

// PackBorrow is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc5ebeaec.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function borrow(uint256 amount) returns()
func (dolmenLend *DolmenLend) PackBorrow(amount *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("borrow", amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBorrow is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc5ebeaec.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function borrow(uint256 amount) returns()
func (dolmenLend *DolmenLend) TryPackBorrow(amount *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("borrow", amount)
}

// PackCancelOperation is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbeadf957.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function cancelOperation(bytes32 operationId) returns()
func (dolmenLend *DolmenLend) PackCancelOperation(operationId [32]byte) []byte {
	enc, err := dolmenLend.abi.Pack("cancelOperation", operationId)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCancelOperation is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbeadf957.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function cancelOperation(bytes32 operationId) returns()
func (dolmenLend *DolmenLend) TryPackCancelOperation(operationId [32]byte) ([]byte, error) {
	return dolmenLend.abi.Pack("cancelOperation", operationId)
}

// PackCheckCollateral is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4b82529b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function checkCollateral(address account) returns(uint64 collateral)
func (dolmenLend *DolmenLend) PackCheckCollateral(account common.Address) []byte {
	enc, err := dolmenLend.abi.Pack("checkCollateral", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCheckCollateral is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4b82529b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function checkCollateral(address account) returns(uint64 collateral)
func (dolmenLend *DolmenLend) TryPackCheckCollateral(account common.Address) ([]byte, error) {
	return dolmenLend.abi.Pack("checkCollateral", account)
}

// UnpackCheckCollateral is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x4b82529b.
//
// Solidity: function checkCollateral(address account) returns(uint64 collateral)
func (dolmenLend *DolmenLend) UnpackCheckCollateral(data []byte) (uint64, error) {
	out, err := dolmenLend.abi.Unpack("checkCollateral", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackClaimDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x47f3985e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function claimDeposit(address account, uint8 keyVersion, bytes32 txid, uint32 vout) returns()
func (dolmenLend *DolmenLend) PackClaimDeposit(account common.Address, keyVersion uint8, txid [32]byte, vout uint32) []byte {
	enc, err := dolmenLend.abi.Pack("claimDeposit", account, keyVersion, txid, vout)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackClaimDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x47f3985e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function claimDeposit(address account, uint8 keyVersion, bytes32 txid, uint32 vout) returns()
func (dolmenLend *DolmenLend) TryPackClaimDeposit(account common.Address, keyVersion uint8, txid [32]byte, vout uint32) ([]byte, error) {
	return dolmenLend.abi.Pack("claimDeposit", account, keyVersion, txid, vout)
}

// PackClaimDeposits is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x66f73da0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function claimDeposits((address,uint8,bytes32,uint32)[] claims) returns()
func (dolmenLend *DolmenLend) PackClaimDeposits(claims []DepositClaim) []byte {
	enc, err := dolmenLend.abi.Pack("claimDeposits", claims)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackClaimDeposits is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x66f73da0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function claimDeposits((address,uint8,bytes32,uint32)[] claims) returns()
func (dolmenLend *DolmenLend) TryPackClaimDeposits(claims []DepositClaim) ([]byte, error) {
	return dolmenLend.abi.Pack("claimDeposits", claims)
}

// PackCompleteUpgrade is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4d055667.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function completeUpgrade() returns()
func (dolmenLend *DolmenLend) PackCompleteUpgrade() []byte {
	enc, err := dolmenLend.abi.Pack("completeUpgrade")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCompleteUpgrade is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4d055667.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function completeUpgrade() returns()
func (dolmenLend *DolmenLend) TryPackCompleteUpgrade() ([]byte, error) {
	return dolmenLend.abi.Pack("completeUpgrade")
}

// PackForcePrice is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4ccd4cbf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function forcePrice(uint256 price) returns()
func (dolmenLend *DolmenLend) PackForcePrice(price *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("forcePrice", price)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackForcePrice is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4ccd4cbf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function forcePrice(uint256 price) returns()
func (dolmenLend *DolmenLend) TryPackForcePrice(price *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("forcePrice", price)
}

// PackFundPool is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xda3a5f72.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function fundPool(uint256 amount) returns()
func (dolmenLend *DolmenLend) PackFundPool(amount *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("fundPool", amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackFundPool is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xda3a5f72.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function fundPool(uint256 amount) returns()
func (dolmenLend *DolmenLend) TryPackFundPool(amount *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("fundPool", amount)
}

// PackGetCustodianKey is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3ca7a3fe.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getCustodianKey(uint8 keyVersion) view returns(bytes)
func (dolmenLend *DolmenLend) PackGetCustodianKey(keyVersion uint8) []byte {
	enc, err := dolmenLend.abi.Pack("getCustodianKey", keyVersion)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetCustodianKey is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3ca7a3fe.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getCustodianKey(uint8 keyVersion) view returns(bytes)
func (dolmenLend *DolmenLend) TryPackGetCustodianKey(keyVersion uint8) ([]byte, error) {
	return dolmenLend.abi.Pack("getCustodianKey", keyVersion)
}

// UnpackGetCustodianKey is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x3ca7a3fe.
//
// Solidity: function getCustodianKey(uint8 keyVersion) view returns(bytes)
func (dolmenLend *DolmenLend) UnpackGetCustodianKey(data []byte) ([]byte, error) {
	out, err := dolmenLend.abi.Unpack("getCustodianKey", data)
	if err != nil {
		return *new([]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([]byte)).(*[]byte)
	return out0, nil
}

// PackGetDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7a86983f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getDeposit(bytes32 outputId) view returns((bytes32,bytes32,uint32,address,uint64,uint8,uint8,bool))
func (dolmenLend *DolmenLend) PackGetDeposit(outputId [32]byte) []byte {
	enc, err := dolmenLend.abi.Pack("getDeposit", outputId)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7a86983f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getDeposit(bytes32 outputId) view returns((bytes32,bytes32,uint32,address,uint64,uint8,uint8,bool))
func (dolmenLend *DolmenLend) TryPackGetDeposit(outputId [32]byte) ([]byte, error) {
	return dolmenLend.abi.Pack("getDeposit", outputId)
}

// UnpackGetDeposit is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x7a86983f.
//
// Solidity: function getDeposit(bytes32 outputId) view returns((bytes32,bytes32,uint32,address,uint64,uint8,uint8,bool))
func (dolmenLend *DolmenLend) UnpackGetDeposit(data []byte) (DepositView, error) {
	out, err := dolmenLend.abi.Unpack("getDeposit", data)
	if err != nil {
		return *new(DepositView), err
	}
	out0 := *abi.ConvertType(out[0], new(DepositView)).(*DepositView)
	return out0, nil
}

// PackGetDepositScript is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1d483599.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getDepositScript(address account, uint8 keyVersion) view returns(bytes)
func (dolmenLend *DolmenLend) PackGetDepositScript(account common.Address, keyVersion uint8) []byte {
	enc, err := dolmenLend.abi.Pack("getDepositScript", account, keyVersion)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetDepositScript is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1d483599.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getDepositScript(address account, uint8 keyVersion) view returns(bytes)
func (dolmenLend *DolmenLend) TryPackGetDepositScript(account common.Address, keyVersion uint8) ([]byte, error) {
	return dolmenLend.abi.Pack("getDepositScript", account, keyVersion)
}

// UnpackGetDepositScript is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x1d483599.
//
// Solidity: function getDepositScript(address account, uint8 keyVersion) view returns(bytes)
func (dolmenLend *DolmenLend) UnpackGetDepositScript(data []byte) ([]byte, error) {
	out, err := dolmenLend.abi.Unpack("getDepositScript", data)
	if err != nil {
		return *new([]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([]byte)).(*[]byte)
	return out0, nil
}

// PackGetFeeRate is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x84e5eed0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getFeeRate() view returns(uint16 feeRate, uint16 minFeeRate, uint16 maxFeeRate)
func (dolmenLend *DolmenLend) PackGetFeeRate() []byte {
	enc, err := dolmenLend.abi.Pack("getFeeRate")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetFeeRate is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x84e5eed0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getFeeRate() view returns(uint16 feeRate, uint16 minFeeRate, uint16 maxFeeRate)
func (dolmenLend *DolmenLend) TryPackGetFeeRate() ([]byte, error) {
	return dolmenLend.abi.Pack("getFeeRate")
}

// GetFeeRateOutput serves as a container for the return parameters of contract
// method GetFeeRate.
type GetFeeRateOutput struct {
	FeeRate    uint16
	MinFeeRate uint16
	MaxFeeRate uint16
}

// UnpackGetFeeRate is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x84e5eed0.
//
// Solidity: function getFeeRate() view returns(uint16 feeRate, uint16 minFeeRate, uint16 maxFeeRate)
func (dolmenLend *DolmenLend) UnpackGetFeeRate(data []byte) (GetFeeRateOutput, error) {
	out, err := dolmenLend.abi.Unpack("getFeeRate", data)
	outstruct := new(GetFeeRateOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.FeeRate = *abi.ConvertType(out[0], new(uint16)).(*uint16)
	outstruct.MinFeeRate = *abi.ConvertType(out[1], new(uint16)).(*uint16)
	outstruct.MaxFeeRate = *abi.ConvertType(out[2], new(uint16)).(*uint16)
	return *outstruct, nil
}

// PackGetKeyVersion is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc77aad34.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getKeyVersion() view returns(uint8)
func (dolmenLend *DolmenLend) PackGetKeyVersion() []byte {
	enc, err := dolmenLend.abi.Pack("getKeyVersion")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetKeyVersion is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc77aad34.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getKeyVersion() view returns(uint8)
func (dolmenLend *DolmenLend) TryPackGetKeyVersion() ([]byte, error) {
	return dolmenLend.abi.Pack("getKeyVersion")
}

// UnpackGetKeyVersion is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xc77aad34.
//
// Solidity: function getKeyVersion() view returns(uint8)
func (dolmenLend *DolmenLend) UnpackGetKeyVersion(data []byte) (uint8, error) {
	out, err := dolmenLend.abi.Unpack("getKeyVersion", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackGetMaxPriceChange is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xca0ffb7c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getMaxPriceChange() view returns(uint16 maxChangeBps)
func (dolmenLend *DolmenLend) PackGetMaxPriceChange() []byte {
	enc, err := dolmenLend.abi.Pack("getMaxPriceChange")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetMaxPriceChange is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xca0ffb7c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getMaxPriceChange() view returns(uint16 maxChangeBps)
func (dolmenLend *DolmenLend) TryPackGetMaxPriceChange() ([]byte, error) {
	return dolmenLend.abi.Pack("getMaxPriceChange")
}

// UnpackGetMaxPriceChange is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xca0ffb7c.
//
// Solidity: function getMaxPriceChange() view returns(uint16 maxChangeBps)
func (dolmenLend *DolmenLend) UnpackGetMaxPriceChange(data []byte) (uint16, error) {
	out, err := dolmenLend.abi.Unpack("getMaxPriceChange", data)
	if err != nil {
		return *new(uint16), err
	}
	out0 := *abi.ConvertType(out[0], new(uint16)).(*uint16)
	return out0, nil
}

// PackGetParameters is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa5ea11da.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getParameters() view returns((uint16,uint16,uint16,uint16,uint32,uint32,uint64))
func (dolmenLend *DolmenLend) PackGetParameters() []byte {
	enc, err := dolmenLend.abi.Pack("getParameters")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetParameters is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa5ea11da.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getParameters() view returns((uint16,uint16,uint16,uint16,uint32,uint32,uint64))
func (dolmenLend *DolmenLend) TryPackGetParameters() ([]byte, error) {
	return dolmenLend.abi.Pack("getParameters")
}

// UnpackGetParameters is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xa5ea11da.
//
// Solidity: function getParameters() view returns((uint16,uint16,uint16,uint16,uint32,uint32,uint64))
func (dolmenLend *DolmenLend) UnpackGetParameters(data []byte) (RiskParameters, error) {
	out, err := dolmenLend.abi.Unpack("getParameters", data)
	if err != nil {
		return *new(RiskParameters), err
	}
	out0 := *abi.ConvertType(out[0], new(RiskParameters)).(*RiskParameters)
	return out0, nil
}

// PackGetPayment is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe66eefc8.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getPayment(bytes32 outputId) view returns((bytes32,bytes,uint16,uint8) payment)
func (dolmenLend *DolmenLend) PackGetPayment(outputId [32]byte) []byte {
	enc, err := dolmenLend.abi.Pack("getPayment", outputId)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetPayment is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe66eefc8.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getPayment(bytes32 outputId) view returns((bytes32,bytes,uint16,uint8) payment)
func (dolmenLend *DolmenLend) TryPackGetPayment(outputId [32]byte) ([]byte, error) {
	return dolmenLend.abi.Pack("getPayment", outputId)
}

// UnpackGetPayment is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe66eefc8.
//
// Solidity: function getPayment(bytes32 outputId) view returns((bytes32,bytes,uint16,uint8) payment)
func (dolmenLend *DolmenLend) UnpackGetPayment(data []byte) (PaymentView, error) {
	out, err := dolmenLend.abi.Unpack("getPayment", data)
	if err != nil {
		return *new(PaymentView), err
	}
	out0 := *abi.ConvertType(out[0], new(PaymentView)).(*PaymentView)
	return out0, nil
}

// PackGetPayout is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xce4e07d9.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getPayout(bytes32 outputId) view returns(((bytes32,bytes32,uint32,address,uint64,uint8,uint8,bool),uint8,uint64,bytes,uint64,bytes,uint64) result)
func (dolmenLend *DolmenLend) PackGetPayout(outputId [32]byte) []byte {
	enc, err := dolmenLend.abi.Pack("getPayout", outputId)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetPayout is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xce4e07d9.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getPayout(bytes32 outputId) view returns(((bytes32,bytes32,uint32,address,uint64,uint8,uint8,bool),uint8,uint64,bytes,uint64,bytes,uint64) result)
func (dolmenLend *DolmenLend) TryPackGetPayout(outputId [32]byte) ([]byte, error) {
	return dolmenLend.abi.Pack("getPayout", outputId)
}

// UnpackGetPayout is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xce4e07d9.
//
// Solidity: function getPayout(bytes32 outputId) view returns(((bytes32,bytes32,uint32,address,uint64,uint8,uint8,bool),uint8,uint64,bytes,uint64,bytes,uint64) result)
func (dolmenLend *DolmenLend) UnpackGetPayout(data []byte) (PayoutView, error) {
	out, err := dolmenLend.abi.Unpack("getPayout", data)
	if err != nil {
		return *new(PayoutView), err
	}
	out0 := *abi.ConvertType(out[0], new(PayoutView)).(*PayoutView)
	return out0, nil
}

// PackGetPayoutCount is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4083c32a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getPayoutCount() view returns(uint256)
func (dolmenLend *DolmenLend) PackGetPayoutCount() []byte {
	enc, err := dolmenLend.abi.Pack("getPayoutCount")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetPayoutCount is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4083c32a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getPayoutCount() view returns(uint256)
func (dolmenLend *DolmenLend) TryPackGetPayoutCount() ([]byte, error) {
	return dolmenLend.abi.Pack("getPayoutCount")
}

// UnpackGetPayoutCount is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x4083c32a.
//
// Solidity: function getPayoutCount() view returns(uint256)
func (dolmenLend *DolmenLend) UnpackGetPayoutCount(data []byte) (*big.Int, error) {
	out, err := dolmenLend.abi.Unpack("getPayoutCount", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackGetPosition is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x16c19739.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getPosition(address account) view returns((uint64,uint256,uint256,uint256,bool,(bytes32,bytes32,uint32,address,uint64,uint8,uint8,bool)[]) result)
func (dolmenLend *DolmenLend) PackGetPosition(account common.Address) []byte {
	enc, err := dolmenLend.abi.Pack("getPosition", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetPosition is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x16c19739.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getPosition(address account) view returns((uint64,uint256,uint256,uint256,bool,(bytes32,bytes32,uint32,address,uint64,uint8,uint8,bool)[]) result)
func (dolmenLend *DolmenLend) TryPackGetPosition(account common.Address) ([]byte, error) {
	return dolmenLend.abi.Pack("getPosition", account)
}

// UnpackGetPosition is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x16c19739.
//
// Solidity: function getPosition(address account) view returns((uint64,uint256,uint256,uint256,bool,(bytes32,bytes32,uint32,address,uint64,uint8,uint8,bool)[]) result)
func (dolmenLend *DolmenLend) UnpackGetPosition(data []byte) (PositionView, error) {
	out, err := dolmenLend.abi.Unpack("getPosition", data)
	if err != nil {
		return *new(PositionView), err
	}
	out0 := *abi.ConvertType(out[0], new(PositionView)).(*PositionView)
	return out0, nil
}

// PackGetPrice is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x98d5fdca.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getPrice() view returns(uint256 price, uint64 age)
func (dolmenLend *DolmenLend) PackGetPrice() []byte {
	enc, err := dolmenLend.abi.Pack("getPrice")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetPrice is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x98d5fdca.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getPrice() view returns(uint256 price, uint64 age)
func (dolmenLend *DolmenLend) TryPackGetPrice() ([]byte, error) {
	return dolmenLend.abi.Pack("getPrice")
}

// GetPriceOutput serves as a container for the return parameters of contract
// method GetPrice.
type GetPriceOutput struct {
	Price *big.Int
	Age   uint64
}

// UnpackGetPrice is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x98d5fdca.
//
// Solidity: function getPrice() view returns(uint256 price, uint64 age)
func (dolmenLend *DolmenLend) UnpackGetPrice(data []byte) (GetPriceOutput, error) {
	out, err := dolmenLend.abi.Unpack("getPrice", data)
	outstruct := new(GetPriceOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.Price = abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	outstruct.Age = *abi.ConvertType(out[1], new(uint64)).(*uint64)
	return *outstruct, nil
}

// PackGetPriceQuorum is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x2cd5c20a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getPriceQuorum() view returns(uint8)
func (dolmenLend *DolmenLend) PackGetPriceQuorum() []byte {
	enc, err := dolmenLend.abi.Pack("getPriceQuorum")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetPriceQuorum is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x2cd5c20a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getPriceQuorum() view returns(uint8)
func (dolmenLend *DolmenLend) TryPackGetPriceQuorum() ([]byte, error) {
	return dolmenLend.abi.Pack("getPriceQuorum")
}

// UnpackGetPriceQuorum is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x2cd5c20a.
//
// Solidity: function getPriceQuorum() view returns(uint8)
func (dolmenLend *DolmenLend) UnpackGetPriceQuorum(data []byte) (uint8, error) {
	out, err := dolmenLend.abi.Unpack("getPriceQuorum", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackGetRoleAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x248a9ca3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getRoleAdmin(bytes32 role) view returns(bytes32)
func (dolmenLend *DolmenLend) PackGetRoleAdmin(role [32]byte) []byte {
	enc, err := dolmenLend.abi.Pack("getRoleAdmin", role)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetRoleAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x248a9ca3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getRoleAdmin(bytes32 role) view returns(bytes32)
func (dolmenLend *DolmenLend) TryPackGetRoleAdmin(role [32]byte) ([]byte, error) {
	return dolmenLend.abi.Pack("getRoleAdmin", role)
}

// UnpackGetRoleAdmin is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x248a9ca3.
//
// Solidity: function getRoleAdmin(bytes32 role) view returns(bytes32)
func (dolmenLend *DolmenLend) UnpackGetRoleAdmin(data []byte) ([32]byte, error) {
	out, err := dolmenLend.abi.Unpack("getRoleAdmin", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackGetTimelock is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6221a54b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getTimelock() view returns(uint32 delay)
func (dolmenLend *DolmenLend) PackGetTimelock() []byte {
	enc, err := dolmenLend.abi.Pack("getTimelock")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetTimelock is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6221a54b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getTimelock() view returns(uint32 delay)
func (dolmenLend *DolmenLend) TryPackGetTimelock() ([]byte, error) {
	return dolmenLend.abi.Pack("getTimelock")
}

// UnpackGetTimelock is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x6221a54b.
//
// Solidity: function getTimelock() view returns(uint32 delay)
func (dolmenLend *DolmenLend) UnpackGetTimelock(data []byte) (uint32, error) {
	out, err := dolmenLend.abi.Unpack("getTimelock", data)
	if err != nil {
		return *new(uint32), err
	}
	out0 := *abi.ConvertType(out[0], new(uint32)).(*uint32)
	return out0, nil
}

// PackGetToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x21df0da7.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getToken() view returns(address)
func (dolmenLend *DolmenLend) PackGetToken() []byte {
	enc, err := dolmenLend.abi.Pack("getToken")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x21df0da7.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getToken() view returns(address)
func (dolmenLend *DolmenLend) TryPackGetToken() ([]byte, error) {
	return dolmenLend.abi.Pack("getToken")
}

// UnpackGetToken is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x21df0da7.
//
// Solidity: function getToken() view returns(address)
func (dolmenLend *DolmenLend) UnpackGetToken(data []byte) (common.Address, error) {
	out, err := dolmenLend.abi.Unpack("getToken", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackGetVersion is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0d8e6e2c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getVersion() view returns(uint8)
func (dolmenLend *DolmenLend) PackGetVersion() []byte {
	enc, err := dolmenLend.abi.Pack("getVersion")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetVersion is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0d8e6e2c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getVersion() view returns(uint8)
func (dolmenLend *DolmenLend) TryPackGetVersion() ([]byte, error) {
	return dolmenLend.abi.Pack("getVersion")
}

// UnpackGetVersion is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x0d8e6e2c.
//
// Solidity: function getVersion() view returns(uint8)
func (dolmenLend *DolmenLend) UnpackGetVersion(data []byte) (uint8, error) {
	out, err := dolmenLend.abi.Unpack("getVersion", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackGrantRole is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x2f2ff15d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function grantRole(bytes32 role, address account) returns()
func (dolmenLend *DolmenLend) PackGrantRole(role [32]byte, account common.Address) []byte {
	enc, err := dolmenLend.abi.Pack("grantRole", role, account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGrantRole is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x2f2ff15d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function grantRole(bytes32 role, address account) returns()
func (dolmenLend *DolmenLend) TryPackGrantRole(role [32]byte, account common.Address) ([]byte, error) {
	return dolmenLend.abi.Pack("grantRole", role, account)
}

// PackHasRole is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x91d14854.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function hasRole(bytes32 role, address account) view returns(bool)
func (dolmenLend *DolmenLend) PackHasRole(role [32]byte, account common.Address) []byte {
	enc, err := dolmenLend.abi.Pack("hasRole", role, account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackHasRole is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x91d14854.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function hasRole(bytes32 role, address account) view returns(bool)
func (dolmenLend *DolmenLend) TryPackHasRole(role [32]byte, account common.Address) ([]byte, error) {
	return dolmenLend.abi.Pack("hasRole", role, account)
}

// UnpackHasRole is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x91d14854.
//
// Solidity: function hasRole(bytes32 role, address account) view returns(bool)
func (dolmenLend *DolmenLend) UnpackHasRole(data []byte) (bool, error) {
	out, err := dolmenLend.abi.Unpack("hasRole", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackInitialize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7c297212.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function initialize(address operator, address token, bytes custodianKey, (uint16,uint16,uint16,uint16,uint32,uint32,uint64) parameters) returns()
func (dolmenLend *DolmenLend) PackInitialize(operator common.Address, token common.Address, custodianKey []byte, parameters RiskParameters) []byte {
	enc, err := dolmenLend.abi.Pack("initialize", operator, token, custodianKey, parameters)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackInitialize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7c297212.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function initialize(address operator, address token, bytes custodianKey, (uint16,uint16,uint16,uint16,uint32,uint32,uint64) parameters) returns()
func (dolmenLend *DolmenLend) TryPackInitialize(operator common.Address, token common.Address, custodianKey []byte, parameters RiskParameters) ([]byte, error) {
	return dolmenLend.abi.Pack("initialize", operator, token, custodianKey, parameters)
}

// PackIsKeyRetired is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc50f31da.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isKeyRetired(uint8 keyVersion) view returns(bool)
func (dolmenLend *DolmenLend) PackIsKeyRetired(keyVersion uint8) []byte {
	enc, err := dolmenLend.abi.Pack("isKeyRetired", keyVersion)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsKeyRetired is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc50f31da.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isKeyRetired(uint8 keyVersion) view returns(bool)
func (dolmenLend *DolmenLend) TryPackIsKeyRetired(keyVersion uint8) ([]byte, error) {
	return dolmenLend.abi.Pack("isKeyRetired", keyVersion)
}

// UnpackIsKeyRetired is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xc50f31da.
//
// Solidity: function isKeyRetired(uint8 keyVersion) view returns(bool)
func (dolmenLend *DolmenLend) UnpackIsKeyRetired(data []byte) (bool, error) {
	out, err := dolmenLend.abi.Unpack("isKeyRetired", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackLiquidate is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x613f3b56.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function liquidate(bytes32 outputId, uint256 maxRepayment, bytes payeeScript) returns()
func (dolmenLend *DolmenLend) PackLiquidate(outputId [32]byte, maxRepayment *big.Int, payeeScript []byte) []byte {
	enc, err := dolmenLend.abi.Pack("liquidate", outputId, maxRepayment, payeeScript)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackLiquidate is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x613f3b56.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function liquidate(bytes32 outputId, uint256 maxRepayment, bytes payeeScript) returns()
func (dolmenLend *DolmenLend) TryPackLiquidate(outputId [32]byte, maxRepayment *big.Int, payeeScript []byte) ([]byte, error) {
	return dolmenLend.abi.Pack("liquidate", outputId, maxRepayment, payeeScript)
}

// PackLiquidateDeposits is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x297251bd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function liquidateDeposits((bytes32,uint256)[] seizures, bytes payeeScript) returns()
func (dolmenLend *DolmenLend) PackLiquidateDeposits(seizures []Seizure, payeeScript []byte) []byte {
	enc, err := dolmenLend.abi.Pack("liquidateDeposits", seizures, payeeScript)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackLiquidateDeposits is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x297251bd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function liquidateDeposits((bytes32,uint256)[] seizures, bytes payeeScript) returns()
func (dolmenLend *DolmenLend) TryPackLiquidateDeposits(seizures []Seizure, payeeScript []byte) ([]byte, error) {
	return dolmenLend.abi.Pack("liquidateDeposits", seizures, payeeScript)
}

// PackListOperations is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0f841d14.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function listOperations() view returns((address,uint48,uint48,bytes)[] operations)
func (dolmenLend *DolmenLend) PackListOperations() []byte {
	enc, err := dolmenLend.abi.Pack("listOperations")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackListOperations is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0f841d14.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function listOperations() view returns((address,uint48,uint48,bytes)[] operations)
func (dolmenLend *DolmenLend) TryPackListOperations() ([]byte, error) {
	return dolmenLend.abi.Pack("listOperations")
}

// UnpackListOperations is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x0f841d14.
//
// Solidity: function listOperations() view returns((address,uint48,uint48,bytes)[] operations)
func (dolmenLend *DolmenLend) UnpackListOperations(data []byte) ([]Operation, error) {
	out, err := dolmenLend.abi.Unpack("listOperations", data)
	if err != nil {
		return *new([]Operation), err
	}
	out0 := *abi.ConvertType(out[0], new([]Operation)).(*[]Operation)
	return out0, nil
}

// PackListPayments is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb105d274.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function listPayments(uint256 startIndex, uint256 maxCount) view returns((bytes32,bytes,uint16,uint8)[] payments)
func (dolmenLend *DolmenLend) PackListPayments(startIndex *big.Int, maxCount *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("listPayments", startIndex, maxCount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackListPayments is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb105d274.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function listPayments(uint256 startIndex, uint256 maxCount) view returns((bytes32,bytes,uint16,uint8)[] payments)
func (dolmenLend *DolmenLend) TryPackListPayments(startIndex *big.Int, maxCount *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("listPayments", startIndex, maxCount)
}

// UnpackListPayments is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb105d274.
//
// Solidity: function listPayments(uint256 startIndex, uint256 maxCount) view returns((bytes32,bytes,uint16,uint8)[] payments)
func (dolmenLend *DolmenLend) UnpackListPayments(data []byte) ([]PaymentView, error) {
	out, err := dolmenLend.abi.Unpack("listPayments", data)
	if err != nil {
		return *new([]PaymentView), err
	}
	out0 := *abi.ConvertType(out[0], new([]PaymentView)).(*[]PaymentView)
	return out0, nil
}

// PackListPayouts is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfc386368.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function listPayouts(uint256 startIndex, uint256 maxCount) view returns(((bytes32,bytes32,uint32,address,uint64,uint8,uint8,bool),uint8,uint64,bytes,uint64,bytes,uint64)[] payouts)
func (dolmenLend *DolmenLend) PackListPayouts(startIndex *big.Int, maxCount *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("listPayouts", startIndex, maxCount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackListPayouts is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfc386368.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function listPayouts(uint256 startIndex, uint256 maxCount) view returns(((bytes32,bytes32,uint32,address,uint64,uint8,uint8,bool),uint8,uint64,bytes,uint64,bytes,uint64)[] payouts)
func (dolmenLend *DolmenLend) TryPackListPayouts(startIndex *big.Int, maxCount *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("listPayouts", startIndex, maxCount)
}

// UnpackListPayouts is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xfc386368.
//
// Solidity: function listPayouts(uint256 startIndex, uint256 maxCount) view returns(((bytes32,bytes32,uint32,address,uint64,uint8,uint8,bool),uint8,uint64,bytes,uint64,bytes,uint64)[] payouts)
func (dolmenLend *DolmenLend) UnpackListPayouts(data []byte) ([]PayoutView, error) {
	out, err := dolmenLend.abi.Unpack("listPayouts", data)
	if err != nil {
		return *new([]PayoutView), err
	}
	out0 := *abi.ConvertType(out[0], new([]PayoutView)).(*[]PayoutView)
	return out0, nil
}

// PackListPositions is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8b6521d0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function listPositions(uint256 startIndex, uint256 maxCount) view returns(address[] accounts, (uint64,uint256,uint256,uint256,bool,(bytes32,bytes32,uint32,address,uint64,uint8,uint8,bool)[])[] positions)
func (dolmenLend *DolmenLend) PackListPositions(startIndex *big.Int, maxCount *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("listPositions", startIndex, maxCount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackListPositions is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8b6521d0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function listPositions(uint256 startIndex, uint256 maxCount) view returns(address[] accounts, (uint64,uint256,uint256,uint256,bool,(bytes32,bytes32,uint32,address,uint64,uint8,uint8,bool)[])[] positions)
func (dolmenLend *DolmenLend) TryPackListPositions(startIndex *big.Int, maxCount *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("listPositions", startIndex, maxCount)
}

// ListPositionsOutput serves as a container for the return parameters of contract
// method ListPositions.
type ListPositionsOutput struct {
	Accounts  []common.Address
	Positions []PositionView
}

// UnpackListPositions is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x8b6521d0.
//
// Solidity: function listPositions(uint256 startIndex, uint256 maxCount) view returns(address[] accounts, (uint64,uint256,uint256,uint256,bool,(bytes32,bytes32,uint32,address,uint64,uint8,uint8,bool)[])[] positions)
func (dolmenLend *DolmenLend) UnpackListPositions(data []byte) (ListPositionsOutput, error) {
	out, err := dolmenLend.abi.Unpack("listPositions", data)
	outstruct := new(ListPositionsOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.Accounts = *abi.ConvertType(out[0], new([]common.Address)).(*[]common.Address)
	outstruct.Positions = *abi.ConvertType(out[1], new([]PositionView)).(*[]PositionView)
	return *outstruct, nil
}

// PackMigrateDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x72059277.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function migrateDeposit(bytes32 outputId, uint56 feeValue) returns()
func (dolmenLend *DolmenLend) PackMigrateDeposit(outputId [32]byte, feeValue *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("migrateDeposit", outputId, feeValue)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMigrateDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x72059277.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function migrateDeposit(bytes32 outputId, uint56 feeValue) returns()
func (dolmenLend *DolmenLend) TryPackMigrateDeposit(outputId [32]byte, feeValue *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("migrateDeposit", outputId, feeValue)
}

// PackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pause() returns()
func (dolmenLend *DolmenLend) PackPause() []byte {
	enc, err := dolmenLend.abi.Pack("pause")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pause() returns()
func (dolmenLend *DolmenLend) TryPackPause() ([]byte, error) {
	return dolmenLend.abi.Pack("pause")
}

// PackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function paused() view returns(bool)
func (dolmenLend *DolmenLend) PackPaused() []byte {
	enc, err := dolmenLend.abi.Pack("paused")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function paused() view returns(bool)
func (dolmenLend *DolmenLend) TryPackPaused() ([]byte, error) {
	return dolmenLend.abi.Pack("paused")
}

// UnpackPaused is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5c975abb.
//
// Solidity: function paused() view returns(bool)
func (dolmenLend *DolmenLend) UnpackPaused(data []byte) (bool, error) {
	out, err := dolmenLend.abi.Unpack("paused", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackProvePayout is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x21d4709c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function provePayout(bytes32 outputId, uint32 height, uint32 transactionIndex, bytes32[] branch) returns()
func (dolmenLend *DolmenLend) PackProvePayout(outputId [32]byte, height uint32, transactionIndex uint32, branch [][32]byte) []byte {
	enc, err := dolmenLend.abi.Pack("provePayout", outputId, height, transactionIndex, branch)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackProvePayout is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x21d4709c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function provePayout(bytes32 outputId, uint32 height, uint32 transactionIndex, bytes32[] branch) returns()
func (dolmenLend *DolmenLend) TryPackProvePayout(outputId [32]byte, height uint32, transactionIndex uint32, branch [][32]byte) ([]byte, error) {
	return dolmenLend.abi.Pack("provePayout", outputId, height, transactionIndex, branch)
}

// PackProxiableUUID is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x52d1902d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function proxiableUUID() view returns(bytes32)
func (dolmenLend *DolmenLend) PackProxiableUUID() []byte {
	enc, err := dolmenLend.abi.Pack("proxiableUUID")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackProxiableUUID is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x52d1902d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function proxiableUUID() view returns(bytes32)
func (dolmenLend *DolmenLend) TryPackProxiableUUID() ([]byte, error) {
	return dolmenLend.abi.Pack("proxiableUUID")
}

// UnpackProxiableUUID is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x52d1902d.
//
// Solidity: function proxiableUUID() view returns(bytes32)
func (dolmenLend *DolmenLend) UnpackProxiableUUID(data []byte) ([32]byte, error) {
	out, err := dolmenLend.abi.Unpack("proxiableUUID", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackRecordPayouts is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x597b4b0d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function recordPayouts(bytes32[] outputIds) returns()
func (dolmenLend *DolmenLend) PackRecordPayouts(outputIds [][32]byte) []byte {
	enc, err := dolmenLend.abi.Pack("recordPayouts", outputIds)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRecordPayouts is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x597b4b0d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function recordPayouts(bytes32[] outputIds) returns()
func (dolmenLend *DolmenLend) TryPackRecordPayouts(outputIds [][32]byte) ([]byte, error) {
	return dolmenLend.abi.Pack("recordPayouts", outputIds)
}

// PackRefreshPayout is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x71085bee.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function refreshPayout(bytes32 outputId) returns()
func (dolmenLend *DolmenLend) PackRefreshPayout(outputId [32]byte) []byte {
	enc, err := dolmenLend.abi.Pack("refreshPayout", outputId)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRefreshPayout is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x71085bee.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function refreshPayout(bytes32 outputId) returns()
func (dolmenLend *DolmenLend) TryPackRefreshPayout(outputId [32]byte) ([]byte, error) {
	return dolmenLend.abi.Pack("refreshPayout", outputId)
}

// PackReinstateDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc2ae8c18.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function reinstateDeposit(bytes32 outputId) returns()
func (dolmenLend *DolmenLend) PackReinstateDeposit(outputId [32]byte) []byte {
	enc, err := dolmenLend.abi.Pack("reinstateDeposit", outputId)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReinstateDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc2ae8c18.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function reinstateDeposit(bytes32 outputId) returns()
func (dolmenLend *DolmenLend) TryPackReinstateDeposit(outputId [32]byte) ([]byte, error) {
	return dolmenLend.abi.Pack("reinstateDeposit", outputId)
}

// PackReissuePayout is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x46c43c75.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function reissuePayout(bytes32 outputId) returns()
func (dolmenLend *DolmenLend) PackReissuePayout(outputId [32]byte) []byte {
	enc, err := dolmenLend.abi.Pack("reissuePayout", outputId)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReissuePayout is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x46c43c75.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function reissuePayout(bytes32 outputId) returns()
func (dolmenLend *DolmenLend) TryPackReissuePayout(outputId [32]byte) ([]byte, error) {
	return dolmenLend.abi.Pack("reissuePayout", outputId)
}

// PackReleaseSmallOutput is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbdbc2893.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function releaseSmallOutput(uint8 keyVersion, bytes32 txid, uint32 vout, bytes payeeScript) returns()
func (dolmenLend *DolmenLend) PackReleaseSmallOutput(keyVersion uint8, txid [32]byte, vout uint32, payeeScript []byte) []byte {
	enc, err := dolmenLend.abi.Pack("releaseSmallOutput", keyVersion, txid, vout, payeeScript)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReleaseSmallOutput is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbdbc2893.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function releaseSmallOutput(uint8 keyVersion, bytes32 txid, uint32 vout, bytes payeeScript) returns()
func (dolmenLend *DolmenLend) TryPackReleaseSmallOutput(keyVersion uint8, txid [32]byte, vout uint32, payeeScript []byte) ([]byte, error) {
	return dolmenLend.abi.Pack("releaseSmallOutput", keyVersion, txid, vout, payeeScript)
}

// PackRenounceRole is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x36568abe.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function renounceRole(bytes32 role, address callerConfirmation) returns()
func (dolmenLend *DolmenLend) PackRenounceRole(role [32]byte, callerConfirmation common.Address) []byte {
	enc, err := dolmenLend.abi.Pack("renounceRole", role, callerConfirmation)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRenounceRole is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x36568abe.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function renounceRole(bytes32 role, address callerConfirmation) returns()
func (dolmenLend *DolmenLend) TryPackRenounceRole(role [32]byte, callerConfirmation common.Address) ([]byte, error) {
	return dolmenLend.abi.Pack("renounceRole", role, callerConfirmation)
}

// PackRepay is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x22867d78.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function repay(address account, uint256 maxAmount) returns()
func (dolmenLend *DolmenLend) PackRepay(account common.Address, maxAmount *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("repay", account, maxAmount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRepay is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x22867d78.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function repay(address account, uint256 maxAmount) returns()
func (dolmenLend *DolmenLend) TryPackRepay(account common.Address, maxAmount *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("repay", account, maxAmount)
}

// PackReplaceParameters is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf922ac1d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function replaceParameters(bytes32 expectedHash, (uint16,uint16,uint16,uint16,uint32,uint32,uint64) parameters) returns()
func (dolmenLend *DolmenLend) PackReplaceParameters(expectedHash [32]byte, parameters RiskParameters) []byte {
	enc, err := dolmenLend.abi.Pack("replaceParameters", expectedHash, parameters)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReplaceParameters is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf922ac1d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function replaceParameters(bytes32 expectedHash, (uint16,uint16,uint16,uint16,uint32,uint32,uint64) parameters) returns()
func (dolmenLend *DolmenLend) TryPackReplaceParameters(expectedHash [32]byte, parameters RiskParameters) ([]byte, error) {
	return dolmenLend.abi.Pack("replaceParameters", expectedHash, parameters)
}

// PackRequestRelease is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x383a1852.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function requestRelease(bytes32 outputId, bytes payeeScript) returns()
func (dolmenLend *DolmenLend) PackRequestRelease(outputId [32]byte, payeeScript []byte) []byte {
	enc, err := dolmenLend.abi.Pack("requestRelease", outputId, payeeScript)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRequestRelease is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x383a1852.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function requestRelease(bytes32 outputId, bytes payeeScript) returns()
func (dolmenLend *DolmenLend) TryPackRequestRelease(outputId [32]byte, payeeScript []byte) ([]byte, error) {
	return dolmenLend.abi.Pack("requestRelease", outputId, payeeScript)
}

// PackRevokeRole is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd547741f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function revokeRole(bytes32 role, address account) returns()
func (dolmenLend *DolmenLend) PackRevokeRole(role [32]byte, account common.Address) []byte {
	enc, err := dolmenLend.abi.Pack("revokeRole", role, account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRevokeRole is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd547741f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function revokeRole(bytes32 role, address account) returns()
func (dolmenLend *DolmenLend) TryPackRevokeRole(role [32]byte, account common.Address) ([]byte, error) {
	return dolmenLend.abi.Pack("revokeRole", role, account)
}

// PackScheduleOperation is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa282276e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function scheduleOperation(bytes input) returns(bytes32 operationId)
func (dolmenLend *DolmenLend) PackScheduleOperation(input []byte) []byte {
	enc, err := dolmenLend.abi.Pack("scheduleOperation", input)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackScheduleOperation is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa282276e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function scheduleOperation(bytes input) returns(bytes32 operationId)
func (dolmenLend *DolmenLend) TryPackScheduleOperation(input []byte) ([]byte, error) {
	return dolmenLend.abi.Pack("scheduleOperation", input)
}

// UnpackScheduleOperation is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xa282276e.
//
// Solidity: function scheduleOperation(bytes input) returns(bytes32 operationId)
func (dolmenLend *DolmenLend) UnpackScheduleOperation(data []byte) ([32]byte, error) {
	out, err := dolmenLend.abi.Unpack("scheduleOperation", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackSetFeeRate is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x29ff0773.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setFeeRate(uint16 feeRate) returns()
func (dolmenLend *DolmenLend) PackSetFeeRate(feeRate uint16) []byte {
	enc, err := dolmenLend.abi.Pack("setFeeRate", feeRate)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetFeeRate is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x29ff0773.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setFeeRate(uint16 feeRate) returns()
func (dolmenLend *DolmenLend) TryPackSetFeeRate(feeRate uint16) ([]byte, error) {
	return dolmenLend.abi.Pack("setFeeRate", feeRate)
}

// PackSetFeeRateBounds is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc5358761.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setFeeRateBounds(uint16 minFeeRate, uint16 maxFeeRate) returns()
func (dolmenLend *DolmenLend) PackSetFeeRateBounds(minFeeRate uint16, maxFeeRate uint16) []byte {
	enc, err := dolmenLend.abi.Pack("setFeeRateBounds", minFeeRate, maxFeeRate)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetFeeRateBounds is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc5358761.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setFeeRateBounds(uint16 minFeeRate, uint16 maxFeeRate) returns()
func (dolmenLend *DolmenLend) TryPackSetFeeRateBounds(minFeeRate uint16, maxFeeRate uint16) ([]byte, error) {
	return dolmenLend.abi.Pack("setFeeRateBounds", minFeeRate, maxFeeRate)
}

// PackSetKeyRetired is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x67dffbb7.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setKeyRetired(uint8 keyVersion, bool retired) returns()
func (dolmenLend *DolmenLend) PackSetKeyRetired(keyVersion uint8, retired bool) []byte {
	enc, err := dolmenLend.abi.Pack("setKeyRetired", keyVersion, retired)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetKeyRetired is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x67dffbb7.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setKeyRetired(uint8 keyVersion, bool retired) returns()
func (dolmenLend *DolmenLend) TryPackSetKeyRetired(keyVersion uint8, retired bool) ([]byte, error) {
	return dolmenLend.abi.Pack("setKeyRetired", keyVersion, retired)
}

// PackSetMaxPriceChange is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5229a600.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setMaxPriceChange(uint16 maxChangeBps) returns()
func (dolmenLend *DolmenLend) PackSetMaxPriceChange(maxChangeBps uint16) []byte {
	enc, err := dolmenLend.abi.Pack("setMaxPriceChange", maxChangeBps)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetMaxPriceChange is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5229a600.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setMaxPriceChange(uint16 maxChangeBps) returns()
func (dolmenLend *DolmenLend) TryPackSetMaxPriceChange(maxChangeBps uint16) ([]byte, error) {
	return dolmenLend.abi.Pack("setMaxPriceChange", maxChangeBps)
}

// PackSetParameters is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xca2c0cad.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setParameters((uint16,uint16,uint16,uint16,uint32,uint32,uint64) parameters) returns()
func (dolmenLend *DolmenLend) PackSetParameters(parameters RiskParameters) []byte {
	enc, err := dolmenLend.abi.Pack("setParameters", parameters)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetParameters is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xca2c0cad.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setParameters((uint16,uint16,uint16,uint16,uint32,uint32,uint64) parameters) returns()
func (dolmenLend *DolmenLend) TryPackSetParameters(parameters RiskParameters) ([]byte, error) {
	return dolmenLend.abi.Pack("setParameters", parameters)
}

// PackSetPrice is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x91b7f5ed.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setPrice(uint256 price) returns()
func (dolmenLend *DolmenLend) PackSetPrice(price *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("setPrice", price)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetPrice is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x91b7f5ed.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setPrice(uint256 price) returns()
func (dolmenLend *DolmenLend) TryPackSetPrice(price *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("setPrice", price)
}

// PackSetPriceQuorum is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x2acd9c38.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setPriceQuorum(uint8 quorum) returns()
func (dolmenLend *DolmenLend) PackSetPriceQuorum(quorum uint8) []byte {
	enc, err := dolmenLend.abi.Pack("setPriceQuorum", quorum)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetPriceQuorum is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x2acd9c38.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setPriceQuorum(uint8 quorum) returns()
func (dolmenLend *DolmenLend) TryPackSetPriceQuorum(quorum uint8) ([]byte, error) {
	return dolmenLend.abi.Pack("setPriceQuorum", quorum)
}

// PackSetTimelock is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbbabb1fe.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setTimelock(uint32 delay) returns()
func (dolmenLend *DolmenLend) PackSetTimelock(delay uint32) []byte {
	enc, err := dolmenLend.abi.Pack("setTimelock", delay)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetTimelock is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbbabb1fe.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setTimelock(uint32 delay) returns()
func (dolmenLend *DolmenLend) TryPackSetTimelock(delay uint32) ([]byte, error) {
	return dolmenLend.abi.Pack("setTimelock", delay)
}

// PackSupportsInterface is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x01ffc9a7.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function supportsInterface(bytes4 interfaceId) view returns(bool)
func (dolmenLend *DolmenLend) PackSupportsInterface(interfaceId [4]byte) []byte {
	enc, err := dolmenLend.abi.Pack("supportsInterface", interfaceId)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSupportsInterface is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x01ffc9a7.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function supportsInterface(bytes4 interfaceId) view returns(bool)
func (dolmenLend *DolmenLend) TryPackSupportsInterface(interfaceId [4]byte) ([]byte, error) {
	return dolmenLend.abi.Pack("supportsInterface", interfaceId)
}

// UnpackSupportsInterface is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x01ffc9a7.
//
// Solidity: function supportsInterface(bytes4 interfaceId) view returns(bool)
func (dolmenLend *DolmenLend) UnpackSupportsInterface(data []byte) (bool, error) {
	out, err := dolmenLend.abi.Unpack("supportsInterface", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackUnpause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3f4ba83a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function unpause() returns()
func (dolmenLend *DolmenLend) PackUnpause() []byte {
	enc, err := dolmenLend.abi.Pack("unpause")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUnpause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3f4ba83a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function unpause() returns()
func (dolmenLend *DolmenLend) TryPackUnpause() ([]byte, error) {
	return dolmenLend.abi.Pack("unpause")
}

// PackUpgradeToAndCall is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4f1ef286.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function upgradeToAndCall(address newImplementation, bytes data) payable returns()
func (dolmenLend *DolmenLend) PackUpgradeToAndCall(newImplementation common.Address, data []byte) []byte {
	enc, err := dolmenLend.abi.Pack("upgradeToAndCall", newImplementation, data)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUpgradeToAndCall is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4f1ef286.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function upgradeToAndCall(address newImplementation, bytes data) payable returns()
func (dolmenLend *DolmenLend) TryPackUpgradeToAndCall(newImplementation common.Address, data []byte) ([]byte, error) {
	return dolmenLend.abi.Pack("upgradeToAndCall", newImplementation, data)
}

// PackWithdrawPool is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7c4304ff.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function withdrawPool(address recipient, uint256 amount) returns()
func (dolmenLend *DolmenLend) PackWithdrawPool(recipient common.Address, amount *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("withdrawPool", recipient, amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackWithdrawPool is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7c4304ff.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function withdrawPool(address recipient, uint256 amount) returns()
func (dolmenLend *DolmenLend) TryPackWithdrawPool(recipient common.Address, amount *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("withdrawPool", recipient, amount)
}

// DolmenLendBadDebtDetected represents a BadDebtDetected event raised by the DolmenLend contract.
type DolmenLendBadDebtDetected struct {
	Account common.Address
	Amount  *big.Int
	Raw     *types.Log // Blockchain specific contextual infos
}

const DolmenLendBadDebtDetectedEventName = "BadDebtDetected"

// ContractEventName returns the user-defined event name.
func (DolmenLendBadDebtDetected) ContractEventName() string {
	return DolmenLendBadDebtDetectedEventName
}

// UnpackBadDebtDetectedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event BadDebtDetected(address indexed account, uint256 amount)
func (dolmenLend *DolmenLend) UnpackBadDebtDetectedEvent(log *types.Log) (*DolmenLendBadDebtDetected, error) {
	event := "BadDebtDetected"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendBadDebtDetected)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendBatchItemRefused represents a BatchItemRefused event raised by the DolmenLend contract.
type DolmenLendBatchItemRefused struct {
	Index      *big.Int
	RevertData []byte
	Raw        *types.Log // Blockchain specific contextual infos
}

const DolmenLendBatchItemRefusedEventName = "BatchItemRefused"

// ContractEventName returns the user-defined event name.
func (DolmenLendBatchItemRefused) ContractEventName() string {
	return DolmenLendBatchItemRefusedEventName
}

// UnpackBatchItemRefusedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event BatchItemRefused(uint256 index, bytes revertData)
func (dolmenLend *DolmenLend) UnpackBatchItemRefusedEvent(log *types.Log) (*DolmenLendBatchItemRefused, error) {
	event := "BatchItemRefused"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendBatchItemRefused)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendBorrowed represents a Borrowed event raised by the DolmenLend contract.
type DolmenLendBorrowed struct {
	Account    common.Address
	Amount     *big.Int
	Collateral uint64
	Debt       *big.Int
	Raw        *types.Log // Blockchain specific contextual infos
}

const DolmenLendBorrowedEventName = "Borrowed"

// ContractEventName returns the user-defined event name.
func (DolmenLendBorrowed) ContractEventName() string {
	return DolmenLendBorrowedEventName
}

// UnpackBorrowedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Borrowed(address indexed account, uint256 amount, uint64 collateral, uint256 debt)
func (dolmenLend *DolmenLend) UnpackBorrowedEvent(log *types.Log) (*DolmenLendBorrowed, error) {
	event := "Borrowed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendBorrowed)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendCollateralChecked represents a CollateralChecked event raised by the DolmenLend contract.
type DolmenLendCollateralChecked struct {
	Account    common.Address
	Collateral uint64
	Debt       *big.Int
	Raw        *types.Log // Blockchain specific contextual infos
}

const DolmenLendCollateralCheckedEventName = "CollateralChecked"

// ContractEventName returns the user-defined event name.
func (DolmenLendCollateralChecked) ContractEventName() string {
	return DolmenLendCollateralCheckedEventName
}

// UnpackCollateralCheckedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event CollateralChecked(address indexed account, uint64 collateral, uint256 debt)
func (dolmenLend *DolmenLend) UnpackCollateralCheckedEvent(log *types.Log) (*DolmenLendCollateralChecked, error) {
	event := "CollateralChecked"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendCollateralChecked)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendCustodianKeyAdded represents a CustodianKeyAdded event raised by the DolmenLend contract.
type DolmenLendCustodianKeyAdded struct {
	KeyVersion uint8
	PublicKey  []byte
	Raw        *types.Log // Blockchain specific contextual infos
}

const DolmenLendCustodianKeyAddedEventName = "CustodianKeyAdded"

// ContractEventName returns the user-defined event name.
func (DolmenLendCustodianKeyAdded) ContractEventName() string {
	return DolmenLendCustodianKeyAddedEventName
}

// UnpackCustodianKeyAddedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event CustodianKeyAdded(uint8 indexed keyVersion, bytes publicKey)
func (dolmenLend *DolmenLend) UnpackCustodianKeyAddedEvent(log *types.Log) (*DolmenLendCustodianKeyAdded, error) {
	event := "CustodianKeyAdded"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendCustodianKeyAdded)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendDepositCredited represents a DepositCredited event raised by the DolmenLend contract.
type DolmenLendDepositCredited struct {
	Account  common.Address
	OutputId [32]byte
	Txid     [32]byte
	Vout     uint32
	Value    uint64
	Raw      *types.Log // Blockchain specific contextual infos
}

const DolmenLendDepositCreditedEventName = "DepositCredited"

// ContractEventName returns the user-defined event name.
func (DolmenLendDepositCredited) ContractEventName() string {
	return DolmenLendDepositCreditedEventName
}

// UnpackDepositCreditedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event DepositCredited(address indexed account, bytes32 indexed outputId, bytes32 txid, uint32 vout, uint64 value)
func (dolmenLend *DolmenLend) UnpackDepositCreditedEvent(log *types.Log) (*DolmenLendDepositCredited, error) {
	event := "DepositCredited"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendDepositCredited)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendDepositEvicted represents a DepositEvicted event raised by the DolmenLend contract.
type DolmenLendDepositEvicted struct {
	Account  common.Address
	OutputId [32]byte
	Raw      *types.Log // Blockchain specific contextual infos
}

const DolmenLendDepositEvictedEventName = "DepositEvicted"

// ContractEventName returns the user-defined event name.
func (DolmenLendDepositEvicted) ContractEventName() string {
	return DolmenLendDepositEvictedEventName
}

// UnpackDepositEvictedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event DepositEvicted(address indexed account, bytes32 indexed outputId)
func (dolmenLend *DolmenLend) UnpackDepositEvictedEvent(log *types.Log) (*DolmenLendDepositEvicted, error) {
	event := "DepositEvicted"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendDepositEvicted)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendDepositImpaired represents a DepositImpaired event raised by the DolmenLend contract.
type DolmenLendDepositImpaired struct {
	Account  common.Address
	OutputId [32]byte
	Raw      *types.Log // Blockchain specific contextual infos
}

const DolmenLendDepositImpairedEventName = "DepositImpaired"

// ContractEventName returns the user-defined event name.
func (DolmenLendDepositImpaired) ContractEventName() string {
	return DolmenLendDepositImpairedEventName
}

// UnpackDepositImpairedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event DepositImpaired(address indexed account, bytes32 indexed outputId)
func (dolmenLend *DolmenLend) UnpackDepositImpairedEvent(log *types.Log) (*DolmenLendDepositImpaired, error) {
	event := "DepositImpaired"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendDepositImpaired)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendDepositMigrated represents a DepositMigrated event raised by the DolmenLend contract.
type DolmenLendDepositMigrated struct {
	Account       common.Address
	OutputId      [32]byte
	SuccessorTxid [32]byte
	FeeValue      uint64
	Raw           *types.Log // Blockchain specific contextual infos
}

const DolmenLendDepositMigratedEventName = "DepositMigrated"

// ContractEventName returns the user-defined event name.
func (DolmenLendDepositMigrated) ContractEventName() string {
	return DolmenLendDepositMigratedEventName
}

// UnpackDepositMigratedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event DepositMigrated(address indexed account, bytes32 indexed outputId, bytes32 successorTxid, uint64 feeValue)
func (dolmenLend *DolmenLend) UnpackDepositMigratedEvent(log *types.Log) (*DolmenLendDepositMigrated, error) {
	event := "DepositMigrated"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendDepositMigrated)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendDepositReinstated represents a DepositReinstated event raised by the DolmenLend contract.
type DolmenLendDepositReinstated struct {
	Account  common.Address
	OutputId [32]byte
	Raw      *types.Log // Blockchain specific contextual infos
}

const DolmenLendDepositReinstatedEventName = "DepositReinstated"

// ContractEventName returns the user-defined event name.
func (DolmenLendDepositReinstated) ContractEventName() string {
	return DolmenLendDepositReinstatedEventName
}

// UnpackDepositReinstatedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event DepositReinstated(address indexed account, bytes32 indexed outputId)
func (dolmenLend *DolmenLend) UnpackDepositReinstatedEvent(log *types.Log) (*DolmenLendDepositReinstated, error) {
	event := "DepositReinstated"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendDepositReinstated)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendDepositReleased represents a DepositReleased event raised by the DolmenLend contract.
type DolmenLendDepositReleased struct {
	Account    common.Address
	OutputId   [32]byte
	Collateral uint64
	Debt       *big.Int
	Raw        *types.Log // Blockchain specific contextual infos
}

const DolmenLendDepositReleasedEventName = "DepositReleased"

// ContractEventName returns the user-defined event name.
func (DolmenLendDepositReleased) ContractEventName() string {
	return DolmenLendDepositReleasedEventName
}

// UnpackDepositReleasedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event DepositReleased(address indexed account, bytes32 indexed outputId, uint64 collateral, uint256 debt)
func (dolmenLend *DolmenLend) UnpackDepositReleasedEvent(log *types.Log) (*DolmenLendDepositReleased, error) {
	event := "DepositReleased"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendDepositReleased)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendDepositRestored represents a DepositRestored event raised by the DolmenLend contract.
type DolmenLendDepositRestored struct {
	Account  common.Address
	OutputId [32]byte
	Raw      *types.Log // Blockchain specific contextual infos
}

const DolmenLendDepositRestoredEventName = "DepositRestored"

// ContractEventName returns the user-defined event name.
func (DolmenLendDepositRestored) ContractEventName() string {
	return DolmenLendDepositRestoredEventName
}

// UnpackDepositRestoredEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event DepositRestored(address indexed account, bytes32 indexed outputId)
func (dolmenLend *DolmenLend) UnpackDepositRestoredEvent(log *types.Log) (*DolmenLendDepositRestored, error) {
	event := "DepositRestored"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendDepositRestored)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendDepositSeized represents a DepositSeized event raised by the DolmenLend contract.
type DolmenLendDepositSeized struct {
	Account    common.Address
	OutputId   [32]byte
	Liquidator common.Address
	Repayment  *big.Int
	Collateral uint64
	Debt       *big.Int
	Raw        *types.Log // Blockchain specific contextual infos
}

const DolmenLendDepositSeizedEventName = "DepositSeized"

// ContractEventName returns the user-defined event name.
func (DolmenLendDepositSeized) ContractEventName() string {
	return DolmenLendDepositSeizedEventName
}

// UnpackDepositSeizedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event DepositSeized(address indexed account, bytes32 indexed outputId, address indexed liquidator, uint256 repayment, uint64 collateral, uint256 debt)
func (dolmenLend *DolmenLend) UnpackDepositSeizedEvent(log *types.Log) (*DolmenLendDepositSeized, error) {
	event := "DepositSeized"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendDepositSeized)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendFeeRateUpdated represents a FeeRateUpdated event raised by the DolmenLend contract.
type DolmenLendFeeRateUpdated struct {
	FeeRate    uint16
	MinFeeRate uint16
	MaxFeeRate uint16
	Raw        *types.Log // Blockchain specific contextual infos
}

const DolmenLendFeeRateUpdatedEventName = "FeeRateUpdated"

// ContractEventName returns the user-defined event name.
func (DolmenLendFeeRateUpdated) ContractEventName() string {
	return DolmenLendFeeRateUpdatedEventName
}

// UnpackFeeRateUpdatedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event FeeRateUpdated(uint16 feeRate, uint16 minFeeRate, uint16 maxFeeRate)
func (dolmenLend *DolmenLend) UnpackFeeRateUpdatedEvent(log *types.Log) (*DolmenLendFeeRateUpdated, error) {
	event := "FeeRateUpdated"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendFeeRateUpdated)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendForcedPriceApproved represents a ForcedPriceApproved event raised by the DolmenLend contract.
type DolmenLendForcedPriceApproved struct {
	Feeder common.Address
	Price  *big.Int
	Raw    *types.Log // Blockchain specific contextual infos
}

const DolmenLendForcedPriceApprovedEventName = "ForcedPriceApproved"

// ContractEventName returns the user-defined event name.
func (DolmenLendForcedPriceApproved) ContractEventName() string {
	return DolmenLendForcedPriceApprovedEventName
}

// UnpackForcedPriceApprovedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event ForcedPriceApproved(address indexed feeder, uint256 price)
func (dolmenLend *DolmenLend) UnpackForcedPriceApprovedEvent(log *types.Log) (*DolmenLendForcedPriceApproved, error) {
	event := "ForcedPriceApproved"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendForcedPriceApproved)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendInitialized represents a Initialized event raised by the DolmenLend contract.
type DolmenLendInitialized struct {
	Version uint64
	Raw     *types.Log // Blockchain specific contextual infos
}

const DolmenLendInitializedEventName = "Initialized"

// ContractEventName returns the user-defined event name.
func (DolmenLendInitialized) ContractEventName() string {
	return DolmenLendInitializedEventName
}

// UnpackInitializedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Initialized(uint64 version)
func (dolmenLend *DolmenLend) UnpackInitializedEvent(log *types.Log) (*DolmenLendInitialized, error) {
	event := "Initialized"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendInitialized)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendKeyRetirementUpdated represents a KeyRetirementUpdated event raised by the DolmenLend contract.
type DolmenLendKeyRetirementUpdated struct {
	KeyVersion uint8
	Retired    bool
	Raw        *types.Log // Blockchain specific contextual infos
}

const DolmenLendKeyRetirementUpdatedEventName = "KeyRetirementUpdated"

// ContractEventName returns the user-defined event name.
func (DolmenLendKeyRetirementUpdated) ContractEventName() string {
	return DolmenLendKeyRetirementUpdatedEventName
}

// UnpackKeyRetirementUpdatedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event KeyRetirementUpdated(uint8 indexed keyVersion, bool retired)
func (dolmenLend *DolmenLend) UnpackKeyRetirementUpdatedEvent(log *types.Log) (*DolmenLendKeyRetirementUpdated, error) {
	event := "KeyRetirementUpdated"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendKeyRetirementUpdated)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendMaxPriceChangeUpdated represents a MaxPriceChangeUpdated event raised by the DolmenLend contract.
type DolmenLendMaxPriceChangeUpdated struct {
	MaxChangeBps uint16
	Raw          *types.Log // Blockchain specific contextual infos
}

const DolmenLendMaxPriceChangeUpdatedEventName = "MaxPriceChangeUpdated"

// ContractEventName returns the user-defined event name.
func (DolmenLendMaxPriceChangeUpdated) ContractEventName() string {
	return DolmenLendMaxPriceChangeUpdatedEventName
}

// UnpackMaxPriceChangeUpdatedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event MaxPriceChangeUpdated(uint16 maxChangeBps)
func (dolmenLend *DolmenLend) UnpackMaxPriceChangeUpdatedEvent(log *types.Log) (*DolmenLendMaxPriceChangeUpdated, error) {
	event := "MaxPriceChangeUpdated"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendMaxPriceChangeUpdated)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendOperationCanceled represents a OperationCanceled event raised by the DolmenLend contract.
type DolmenLendOperationCanceled struct {
	OperationId [32]byte
	Raw         *types.Log // Blockchain specific contextual infos
}

const DolmenLendOperationCanceledEventName = "OperationCanceled"

// ContractEventName returns the user-defined event name.
func (DolmenLendOperationCanceled) ContractEventName() string {
	return DolmenLendOperationCanceledEventName
}

// UnpackOperationCanceledEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event OperationCanceled(bytes32 indexed operationId)
func (dolmenLend *DolmenLend) UnpackOperationCanceledEvent(log *types.Log) (*DolmenLendOperationCanceled, error) {
	event := "OperationCanceled"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendOperationCanceled)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendOperationExecuted represents a OperationExecuted event raised by the DolmenLend contract.
type DolmenLendOperationExecuted struct {
	OperationId [32]byte
	Raw         *types.Log // Blockchain specific contextual infos
}

const DolmenLendOperationExecutedEventName = "OperationExecuted"

// ContractEventName returns the user-defined event name.
func (DolmenLendOperationExecuted) ContractEventName() string {
	return DolmenLendOperationExecutedEventName
}

// UnpackOperationExecutedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event OperationExecuted(bytes32 indexed operationId)
func (dolmenLend *DolmenLend) UnpackOperationExecutedEvent(log *types.Log) (*DolmenLendOperationExecuted, error) {
	event := "OperationExecuted"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendOperationExecuted)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendOperationScheduled represents a OperationScheduled event raised by the DolmenLend contract.
type DolmenLendOperationScheduled struct {
	OperationId [32]byte
	Sender      common.Address
	ReadyAt     *big.Int
	Input       []byte
	Raw         *types.Log // Blockchain specific contextual infos
}

const DolmenLendOperationScheduledEventName = "OperationScheduled"

// ContractEventName returns the user-defined event name.
func (DolmenLendOperationScheduled) ContractEventName() string {
	return DolmenLendOperationScheduledEventName
}

// UnpackOperationScheduledEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event OperationScheduled(bytes32 indexed operationId, address indexed sender, uint48 readyAt, bytes input)
func (dolmenLend *DolmenLend) UnpackOperationScheduledEvent(log *types.Log) (*DolmenLendOperationScheduled, error) {
	event := "OperationScheduled"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendOperationScheduled)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendParametersUpdated represents a ParametersUpdated event raised by the DolmenLend contract.
type DolmenLendParametersUpdated struct {
	Parameters RiskParameters
	Raw        *types.Log // Blockchain specific contextual infos
}

const DolmenLendParametersUpdatedEventName = "ParametersUpdated"

// ContractEventName returns the user-defined event name.
func (DolmenLendParametersUpdated) ContractEventName() string {
	return DolmenLendParametersUpdatedEventName
}

// UnpackParametersUpdatedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event ParametersUpdated((uint16,uint16,uint16,uint16,uint32,uint32,uint64) parameters)
func (dolmenLend *DolmenLend) UnpackParametersUpdatedEvent(log *types.Log) (*DolmenLendParametersUpdated, error) {
	event := "ParametersUpdated"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendParametersUpdated)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendPaused represents a Paused event raised by the DolmenLend contract.
type DolmenLendPaused struct {
	Account common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const DolmenLendPausedEventName = "Paused"

// ContractEventName returns the user-defined event name.
func (DolmenLendPaused) ContractEventName() string {
	return DolmenLendPausedEventName
}

// UnpackPausedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Paused(address account)
func (dolmenLend *DolmenLend) UnpackPausedEvent(log *types.Log) (*DolmenLendPaused, error) {
	event := "Paused"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendPaused)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendPaymentAnnounced represents a PaymentAnnounced event raised by the DolmenLend contract.
type DolmenLendPaymentAnnounced struct {
	OutputId    [32]byte
	Index       *big.Int
	Account     common.Address
	KeyVersion  uint8
	Value       uint64
	LocalHeight uint64
	Txid        [32]byte
	Transaction []byte
	Raw         *types.Log // Blockchain specific contextual infos
}

const DolmenLendPaymentAnnouncedEventName = "PaymentAnnounced"

// ContractEventName returns the user-defined event name.
func (DolmenLendPaymentAnnounced) ContractEventName() string {
	return DolmenLendPaymentAnnouncedEventName
}

// UnpackPaymentAnnouncedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event PaymentAnnounced(bytes32 indexed outputId, uint256 index, address account, uint8 keyVersion, uint64 value, uint64 localHeight, bytes32 txid, bytes transaction)
func (dolmenLend *DolmenLend) UnpackPaymentAnnouncedEvent(log *types.Log) (*DolmenLendPaymentAnnounced, error) {
	event := "PaymentAnnounced"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendPaymentAnnounced)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendPayoutCreated represents a PayoutCreated event raised by the DolmenLend contract.
type DolmenLendPayoutCreated struct {
	OutputId     [32]byte
	Index        *big.Int
	PayeeScript  []byte
	PayeeValue   uint64
	SurplusValue uint64
	Raw          *types.Log // Blockchain specific contextual infos
}

const DolmenLendPayoutCreatedEventName = "PayoutCreated"

// ContractEventName returns the user-defined event name.
func (DolmenLendPayoutCreated) ContractEventName() string {
	return DolmenLendPayoutCreatedEventName
}

// UnpackPayoutCreatedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event PayoutCreated(bytes32 indexed outputId, uint256 index, bytes payeeScript, uint64 payeeValue, uint64 surplusValue)
func (dolmenLend *DolmenLend) UnpackPayoutCreatedEvent(log *types.Log) (*DolmenLendPayoutCreated, error) {
	event := "PayoutCreated"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendPayoutCreated)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendPayoutRefreshed represents a PayoutRefreshed event raised by the DolmenLend contract.
type DolmenLendPayoutRefreshed struct {
	OutputId          [32]byte
	ExternalBlockHash [32]byte
	Raw               *types.Log // Blockchain specific contextual infos
}

const DolmenLendPayoutRefreshedEventName = "PayoutRefreshed"

// ContractEventName returns the user-defined event name.
func (DolmenLendPayoutRefreshed) ContractEventName() string {
	return DolmenLendPayoutRefreshedEventName
}

// UnpackPayoutRefreshedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event PayoutRefreshed(bytes32 indexed outputId, bytes32 externalBlockHash)
func (dolmenLend *DolmenLend) UnpackPayoutRefreshedEvent(log *types.Log) (*DolmenLendPayoutRefreshed, error) {
	event := "PayoutRefreshed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendPayoutRefreshed)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendPayoutReissued represents a PayoutReissued event raised by the DolmenLend contract.
type DolmenLendPayoutReissued struct {
	OutputId [32]byte
	Raw      *types.Log // Blockchain specific contextual infos
}

const DolmenLendPayoutReissuedEventName = "PayoutReissued"

// ContractEventName returns the user-defined event name.
func (DolmenLendPayoutReissued) ContractEventName() string {
	return DolmenLendPayoutReissuedEventName
}

// UnpackPayoutReissuedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event PayoutReissued(bytes32 indexed outputId)
func (dolmenLend *DolmenLend) UnpackPayoutReissuedEvent(log *types.Log) (*DolmenLendPayoutReissued, error) {
	event := "PayoutReissued"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendPayoutReissued)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendPayoutSettled represents a PayoutSettled event raised by the DolmenLend contract.
type DolmenLendPayoutSettled struct {
	OutputId          [32]byte
	Status            uint8
	ExternalBlockHash [32]byte
	Raw               *types.Log // Blockchain specific contextual infos
}

const DolmenLendPayoutSettledEventName = "PayoutSettled"

// ContractEventName returns the user-defined event name.
func (DolmenLendPayoutSettled) ContractEventName() string {
	return DolmenLendPayoutSettledEventName
}

// UnpackPayoutSettledEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event PayoutSettled(bytes32 indexed outputId, uint8 status, bytes32 externalBlockHash)
func (dolmenLend *DolmenLend) UnpackPayoutSettledEvent(log *types.Log) (*DolmenLendPayoutSettled, error) {
	event := "PayoutSettled"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendPayoutSettled)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendPoolFunded represents a PoolFunded event raised by the DolmenLend contract.
type DolmenLendPoolFunded struct {
	Funder common.Address
	Amount *big.Int
	Raw    *types.Log // Blockchain specific contextual infos
}

const DolmenLendPoolFundedEventName = "PoolFunded"

// ContractEventName returns the user-defined event name.
func (DolmenLendPoolFunded) ContractEventName() string {
	return DolmenLendPoolFundedEventName
}

// UnpackPoolFundedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event PoolFunded(address indexed funder, uint256 amount)
func (dolmenLend *DolmenLend) UnpackPoolFundedEvent(log *types.Log) (*DolmenLendPoolFunded, error) {
	event := "PoolFunded"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendPoolFunded)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendPoolWithdrawn represents a PoolWithdrawn event raised by the DolmenLend contract.
type DolmenLendPoolWithdrawn struct {
	Recipient common.Address
	Amount    *big.Int
	Raw       *types.Log // Blockchain specific contextual infos
}

const DolmenLendPoolWithdrawnEventName = "PoolWithdrawn"

// ContractEventName returns the user-defined event name.
func (DolmenLendPoolWithdrawn) ContractEventName() string {
	return DolmenLendPoolWithdrawnEventName
}

// UnpackPoolWithdrawnEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event PoolWithdrawn(address indexed recipient, uint256 amount)
func (dolmenLend *DolmenLend) UnpackPoolWithdrawnEvent(log *types.Log) (*DolmenLendPoolWithdrawn, error) {
	event := "PoolWithdrawn"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendPoolWithdrawn)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendPositionsAudited represents a PositionsAudited event raised by the DolmenLend contract.
type DolmenLendPositionsAudited struct {
	Collaterals []uint64
	Raw         *types.Log // Blockchain specific contextual infos
}

const DolmenLendPositionsAuditedEventName = "PositionsAudited"

// ContractEventName returns the user-defined event name.
func (DolmenLendPositionsAudited) ContractEventName() string {
	return DolmenLendPositionsAuditedEventName
}

// UnpackPositionsAuditedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event PositionsAudited(uint64[] collaterals)
func (dolmenLend *DolmenLend) UnpackPositionsAuditedEvent(log *types.Log) (*DolmenLendPositionsAudited, error) {
	event := "PositionsAudited"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendPositionsAudited)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendPriceQuorumUpdated represents a PriceQuorumUpdated event raised by the DolmenLend contract.
type DolmenLendPriceQuorumUpdated struct {
	Quorum uint8
	Raw    *types.Log // Blockchain specific contextual infos
}

const DolmenLendPriceQuorumUpdatedEventName = "PriceQuorumUpdated"

// ContractEventName returns the user-defined event name.
func (DolmenLendPriceQuorumUpdated) ContractEventName() string {
	return DolmenLendPriceQuorumUpdatedEventName
}

// UnpackPriceQuorumUpdatedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event PriceQuorumUpdated(uint8 quorum)
func (dolmenLend *DolmenLend) UnpackPriceQuorumUpdatedEvent(log *types.Log) (*DolmenLendPriceQuorumUpdated, error) {
	event := "PriceQuorumUpdated"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendPriceQuorumUpdated)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendPriceReported represents a PriceReported event raised by the DolmenLend contract.
type DolmenLendPriceReported struct {
	Feeder common.Address
	Price  *big.Int
	Raw    *types.Log // Blockchain specific contextual infos
}

const DolmenLendPriceReportedEventName = "PriceReported"

// ContractEventName returns the user-defined event name.
func (DolmenLendPriceReported) ContractEventName() string {
	return DolmenLendPriceReportedEventName
}

// UnpackPriceReportedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event PriceReported(address indexed feeder, uint256 price)
func (dolmenLend *DolmenLend) UnpackPriceReportedEvent(log *types.Log) (*DolmenLendPriceReported, error) {
	event := "PriceReported"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendPriceReported)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendPriceUpdated represents a PriceUpdated event raised by the DolmenLend contract.
type DolmenLendPriceUpdated struct {
	Price *big.Int
	Raw   *types.Log // Blockchain specific contextual infos
}

const DolmenLendPriceUpdatedEventName = "PriceUpdated"

// ContractEventName returns the user-defined event name.
func (DolmenLendPriceUpdated) ContractEventName() string {
	return DolmenLendPriceUpdatedEventName
}

// UnpackPriceUpdatedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event PriceUpdated(uint256 price)
func (dolmenLend *DolmenLend) UnpackPriceUpdatedEvent(log *types.Log) (*DolmenLendPriceUpdated, error) {
	event := "PriceUpdated"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendPriceUpdated)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendRepaid represents a Repaid event raised by the DolmenLend contract.
type DolmenLendRepaid struct {
	Account common.Address
	Payer   common.Address
	Amount  *big.Int
	Debt    *big.Int
	Raw     *types.Log // Blockchain specific contextual infos
}

const DolmenLendRepaidEventName = "Repaid"

// ContractEventName returns the user-defined event name.
func (DolmenLendRepaid) ContractEventName() string {
	return DolmenLendRepaidEventName
}

// UnpackRepaidEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Repaid(address indexed account, address payer, uint256 amount, uint256 debt)
func (dolmenLend *DolmenLend) UnpackRepaidEvent(log *types.Log) (*DolmenLendRepaid, error) {
	event := "Repaid"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendRepaid)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendRoleAdminChanged represents a RoleAdminChanged event raised by the DolmenLend contract.
type DolmenLendRoleAdminChanged struct {
	Role              [32]byte
	PreviousAdminRole [32]byte
	NewAdminRole      [32]byte
	Raw               *types.Log // Blockchain specific contextual infos
}

const DolmenLendRoleAdminChangedEventName = "RoleAdminChanged"

// ContractEventName returns the user-defined event name.
func (DolmenLendRoleAdminChanged) ContractEventName() string {
	return DolmenLendRoleAdminChangedEventName
}

// UnpackRoleAdminChangedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event RoleAdminChanged(bytes32 indexed role, bytes32 indexed previousAdminRole, bytes32 indexed newAdminRole)
func (dolmenLend *DolmenLend) UnpackRoleAdminChangedEvent(log *types.Log) (*DolmenLendRoleAdminChanged, error) {
	event := "RoleAdminChanged"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendRoleAdminChanged)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendRoleGranted represents a RoleGranted event raised by the DolmenLend contract.
type DolmenLendRoleGranted struct {
	Role    [32]byte
	Account common.Address
	Sender  common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const DolmenLendRoleGrantedEventName = "RoleGranted"

// ContractEventName returns the user-defined event name.
func (DolmenLendRoleGranted) ContractEventName() string {
	return DolmenLendRoleGrantedEventName
}

// UnpackRoleGrantedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event RoleGranted(bytes32 indexed role, address indexed account, address indexed sender)
func (dolmenLend *DolmenLend) UnpackRoleGrantedEvent(log *types.Log) (*DolmenLendRoleGranted, error) {
	event := "RoleGranted"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendRoleGranted)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendRoleRevoked represents a RoleRevoked event raised by the DolmenLend contract.
type DolmenLendRoleRevoked struct {
	Role    [32]byte
	Account common.Address
	Sender  common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const DolmenLendRoleRevokedEventName = "RoleRevoked"

// ContractEventName returns the user-defined event name.
func (DolmenLendRoleRevoked) ContractEventName() string {
	return DolmenLendRoleRevokedEventName
}

// UnpackRoleRevokedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event RoleRevoked(bytes32 indexed role, address indexed account, address indexed sender)
func (dolmenLend *DolmenLend) UnpackRoleRevokedEvent(log *types.Log) (*DolmenLendRoleRevoked, error) {
	event := "RoleRevoked"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendRoleRevoked)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendTimelockUpdated represents a TimelockUpdated event raised by the DolmenLend contract.
type DolmenLendTimelockUpdated struct {
	Delay uint32
	Raw   *types.Log // Blockchain specific contextual infos
}

const DolmenLendTimelockUpdatedEventName = "TimelockUpdated"

// ContractEventName returns the user-defined event name.
func (DolmenLendTimelockUpdated) ContractEventName() string {
	return DolmenLendTimelockUpdatedEventName
}

// UnpackTimelockUpdatedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event TimelockUpdated(uint32 delay)
func (dolmenLend *DolmenLend) UnpackTimelockUpdatedEvent(log *types.Log) (*DolmenLendTimelockUpdated, error) {
	event := "TimelockUpdated"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendTimelockUpdated)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendUnpaused represents a Unpaused event raised by the DolmenLend contract.
type DolmenLendUnpaused struct {
	Account common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const DolmenLendUnpausedEventName = "Unpaused"

// ContractEventName returns the user-defined event name.
func (DolmenLendUnpaused) ContractEventName() string {
	return DolmenLendUnpausedEventName
}

// UnpackUnpausedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Unpaused(address account)
func (dolmenLend *DolmenLend) UnpackUnpausedEvent(log *types.Log) (*DolmenLendUnpaused, error) {
	event := "Unpaused"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendUnpaused)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// DolmenLendUpgraded represents a Upgraded event raised by the DolmenLend contract.
type DolmenLendUpgraded struct {
	Implementation common.Address
	Raw            *types.Log // Blockchain specific contextual infos
}

const DolmenLendUpgradedEventName = "Upgraded"

// ContractEventName returns the user-defined event name.
func (DolmenLendUpgraded) ContractEventName() string {
	return DolmenLendUpgradedEventName
}

// UnpackUpgradedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Upgraded(address indexed implementation)
func (dolmenLend *DolmenLend) UnpackUpgradedEvent(log *types.Log) (*DolmenLendUpgraded, error) {
	event := "Upgraded"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendUpgraded)
	if len(log.Data) > 0 {
		if err := dolmenLend.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dolmenLend.abi.Events[event].Inputs {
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

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (dolmenLend *DolmenLend) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["AccessControlBadConfirmation"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackAccessControlBadConfirmationError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["AccessControlUnauthorizedAccount"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackAccessControlUnauthorizedAccountError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["AddressEmptyCode"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackAddressEmptyCodeError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["AlreadyCredited"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackAlreadyCreditedError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["AlreadyMigrated"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackAlreadyMigratedError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["BatchTooLargeForMask"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackBatchTooLargeForMaskError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["DebtLimitExceeded"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackDebtLimitExceededError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["DepositNotSpendable"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackDepositNotSpendableError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["DepositTooSmall"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackDepositTooSmallError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["ERC1967InvalidImplementation"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackERC1967InvalidImplementationError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["ERC1967NonPayable"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackERC1967NonPayableError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["EnforcedPause"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackEnforcedPauseError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["ExpectedPause"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackExpectedPauseError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["FailedCall"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackFailedCallError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["FeeRateOutOfBounds"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackFeeRateOutOfBoundsError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["ForcedPriceNotApproved"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackForcedPriceNotApprovedError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["InsufficientConfirmations"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackInsufficientConfirmationsError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["InsufficientLiquidity"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackInsufficientLiquidityError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["InvalidCustodianKey"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackInvalidCustodianKeyError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["InvalidInitialization"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackInvalidInitializationError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["InvalidMerkleProof"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackInvalidMerkleProofError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["InvalidMigrationFee"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackInvalidMigrationFeeError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["InvalidModule"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackInvalidModuleError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["InvalidParameter"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackInvalidParameterError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["InvalidPayeeScript"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackInvalidPayeeScriptError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["KeyRetired"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackKeyRetiredError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["LiquidationGracePeriod"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackLiquidationGracePeriodError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["NoDebt"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackNoDebtError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["NotDepositOwner"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackNotDepositOwnerError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["NotInitializing"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackNotInitializingError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["OperationAlreadyScheduled"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackOperationAlreadyScheduledError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["OperationNotReady"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackOperationNotReadyError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["OperationNotScheduled"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackOperationNotScheduledError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["OutputNotFound"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackOutputNotFoundError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["OutputNotObservable"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackOutputNotObservableError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["OutputSpent"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackOutputSpentError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["ParametersChanged"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackParametersChangedError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["PayoutNotReissuable"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackPayoutNotReissuableError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["PayoutNotSettled"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackPayoutNotSettledError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["PinCatchingUp"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackPinCatchingUpError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["PositionFull"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackPositionFullError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["PositionHealthy"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackPositionHealthyError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["PositionLiquidatable"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackPositionLiquidatableError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["PriceChangeTooLarge"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackPriceChangeTooLargeError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["RepaymentAboveMaximum"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackRepaymentAboveMaximumError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["SafeCastOverflowedUintDowncast"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackSafeCastOverflowedUintDowncastError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["SafeERC20FailedOperation"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackSafeERC20FailedOperationError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["ScriptMismatch"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackScriptMismatchError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["StalePin"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackStalePinError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["StalePrice"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackStalePriceError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["TooManyFeeders"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackTooManyFeedersError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["TooManyOperations"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackTooManyOperationsError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["UUPSUnauthorizedCallContext"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackUUPSUnauthorizedCallContextError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["UUPSUnsupportedProxiableUUID"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackUUPSUnsupportedProxiableUUIDError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["UnexpectedDepositState"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackUnexpectedDepositStateError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["UnknownDeposit"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackUnknownDepositError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["UnknownKeyVersion"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackUnknownKeyVersionError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["UnknownPayout"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackUnknownPayoutError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["ZeroAccount"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackZeroAccountError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["ZeroAmount"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackZeroAmountError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// DolmenLendAccessControlBadConfirmation represents a AccessControlBadConfirmation error raised by the DolmenLend contract.
type DolmenLendAccessControlBadConfirmation struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AccessControlBadConfirmation()
func DolmenLendAccessControlBadConfirmationErrorID() common.Hash {
	return common.HexToHash("0x6697b23232a647058342c0724fe7c415cab25915b54e5dbc03f233173d37b41c")
}

// UnpackAccessControlBadConfirmationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AccessControlBadConfirmation()
func (dolmenLend *DolmenLend) UnpackAccessControlBadConfirmationError(raw []byte) (*DolmenLendAccessControlBadConfirmation, error) {
	out := new(DolmenLendAccessControlBadConfirmation)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "AccessControlBadConfirmation", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendAccessControlUnauthorizedAccount represents a AccessControlUnauthorizedAccount error raised by the DolmenLend contract.
type DolmenLendAccessControlUnauthorizedAccount struct {
	Account    common.Address
	NeededRole [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AccessControlUnauthorizedAccount(address account, bytes32 neededRole)
func DolmenLendAccessControlUnauthorizedAccountErrorID() common.Hash {
	return common.HexToHash("0xe2517d3fbfae6f8515ef5ff1ccedc3933ab0cbbda0b492c06eb54ad10ef03b3e")
}

// UnpackAccessControlUnauthorizedAccountError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AccessControlUnauthorizedAccount(address account, bytes32 neededRole)
func (dolmenLend *DolmenLend) UnpackAccessControlUnauthorizedAccountError(raw []byte) (*DolmenLendAccessControlUnauthorizedAccount, error) {
	out := new(DolmenLendAccessControlUnauthorizedAccount)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "AccessControlUnauthorizedAccount", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendAddressEmptyCode represents a AddressEmptyCode error raised by the DolmenLend contract.
type DolmenLendAddressEmptyCode struct {
	Target common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AddressEmptyCode(address target)
func DolmenLendAddressEmptyCodeErrorID() common.Hash {
	return common.HexToHash("0x9996b315c842ff135b8fc4a08ad5df1c344efbc03d2687aecc0678050d2aac89")
}

// UnpackAddressEmptyCodeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AddressEmptyCode(address target)
func (dolmenLend *DolmenLend) UnpackAddressEmptyCodeError(raw []byte) (*DolmenLendAddressEmptyCode, error) {
	out := new(DolmenLendAddressEmptyCode)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "AddressEmptyCode", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendAlreadyCredited represents a AlreadyCredited error raised by the DolmenLend contract.
type DolmenLendAlreadyCredited struct {
	OutputId [32]byte
	Account  common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AlreadyCredited(bytes32 outputId, address account)
func DolmenLendAlreadyCreditedErrorID() common.Hash {
	return common.HexToHash("0x70a1e9eee842322ae7f3d6e8d1994fee8b56eb707cd851abad1405c7a548529a")
}

// UnpackAlreadyCreditedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AlreadyCredited(bytes32 outputId, address account)
func (dolmenLend *DolmenLend) UnpackAlreadyCreditedError(raw []byte) (*DolmenLendAlreadyCredited, error) {
	out := new(DolmenLendAlreadyCredited)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "AlreadyCredited", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendAlreadyMigrated represents a AlreadyMigrated error raised by the DolmenLend contract.
type DolmenLendAlreadyMigrated struct {
	KeyVersion uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AlreadyMigrated(uint8 keyVersion)
func DolmenLendAlreadyMigratedErrorID() common.Hash {
	return common.HexToHash("0xd0f8462f43063730b0d27eeb88e5fe3d3d8eba83a8488746095c6cd7b727843d")
}

// UnpackAlreadyMigratedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AlreadyMigrated(uint8 keyVersion)
func (dolmenLend *DolmenLend) UnpackAlreadyMigratedError(raw []byte) (*DolmenLendAlreadyMigrated, error) {
	out := new(DolmenLendAlreadyMigrated)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "AlreadyMigrated", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendBatchTooLargeForMask represents a BatchTooLargeForMask error raised by the DolmenLend contract.
type DolmenLendBatchTooLargeForMask struct {
	Count *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BatchTooLargeForMask(uint256 count)
func DolmenLendBatchTooLargeForMaskErrorID() common.Hash {
	return common.HexToHash("0xbb27a8e9d9abbff36af2ccedb29a4cab3e4f599a86a41664ed2d5c974fbdadc2")
}

// UnpackBatchTooLargeForMaskError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BatchTooLargeForMask(uint256 count)
func (dolmenLend *DolmenLend) UnpackBatchTooLargeForMaskError(raw []byte) (*DolmenLendBatchTooLargeForMask, error) {
	out := new(DolmenLendBatchTooLargeForMask)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "BatchTooLargeForMask", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendDebtLimitExceeded represents a DebtLimitExceeded error raised by the DolmenLend contract.
type DolmenLendDebtLimitExceeded struct {
	Debt      *big.Int
	DebtLimit *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error DebtLimitExceeded(uint256 debt, uint256 debtLimit)
func DolmenLendDebtLimitExceededErrorID() common.Hash {
	return common.HexToHash("0x19ed519ea834c6d5cb312b1246b7b1ff412a0a216b4ff20ace88fd1cf37cbae4")
}

// UnpackDebtLimitExceededError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error DebtLimitExceeded(uint256 debt, uint256 debtLimit)
func (dolmenLend *DolmenLend) UnpackDebtLimitExceededError(raw []byte) (*DolmenLendDebtLimitExceeded, error) {
	out := new(DolmenLendDebtLimitExceeded)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "DebtLimitExceeded", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendDepositNotSpendable represents a DepositNotSpendable error raised by the DolmenLend contract.
type DolmenLendDepositNotSpendable struct {
	OutputId [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error DepositNotSpendable(bytes32 outputId)
func DolmenLendDepositNotSpendableErrorID() common.Hash {
	return common.HexToHash("0x09413b78e63081cdeae8a20e2a63dceb0a54dc95ada4eb4a830412272c1fea7d")
}

// UnpackDepositNotSpendableError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error DepositNotSpendable(bytes32 outputId)
func (dolmenLend *DolmenLend) UnpackDepositNotSpendableError(raw []byte) (*DolmenLendDepositNotSpendable, error) {
	out := new(DolmenLendDepositNotSpendable)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "DepositNotSpendable", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendDepositTooSmall represents a DepositTooSmall error raised by the DolmenLend contract.
type DolmenLendDepositTooSmall struct {
	Value    uint64
	MinValue uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error DepositTooSmall(uint64 value, uint64 minValue)
func DolmenLendDepositTooSmallErrorID() common.Hash {
	return common.HexToHash("0xc8f3353aef797af255d4d0f8c10e26f388c04e56287e257e6c8f9f9948afb859")
}

// UnpackDepositTooSmallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error DepositTooSmall(uint64 value, uint64 minValue)
func (dolmenLend *DolmenLend) UnpackDepositTooSmallError(raw []byte) (*DolmenLendDepositTooSmall, error) {
	out := new(DolmenLendDepositTooSmall)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "DepositTooSmall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendERC1967InvalidImplementation represents a ERC1967InvalidImplementation error raised by the DolmenLend contract.
type DolmenLendERC1967InvalidImplementation struct {
	Implementation common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC1967InvalidImplementation(address implementation)
func DolmenLendERC1967InvalidImplementationErrorID() common.Hash {
	return common.HexToHash("0x4c9c8ce3ceb3130f17f7cdba48d89b5b0129f266a8bac114e6e315a41879b617")
}

// UnpackERC1967InvalidImplementationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC1967InvalidImplementation(address implementation)
func (dolmenLend *DolmenLend) UnpackERC1967InvalidImplementationError(raw []byte) (*DolmenLendERC1967InvalidImplementation, error) {
	out := new(DolmenLendERC1967InvalidImplementation)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "ERC1967InvalidImplementation", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendERC1967NonPayable represents a ERC1967NonPayable error raised by the DolmenLend contract.
type DolmenLendERC1967NonPayable struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC1967NonPayable()
func DolmenLendERC1967NonPayableErrorID() common.Hash {
	return common.HexToHash("0xb398979fa84f543c8e222f17890372c487baf85e062276c127fef521eea7224b")
}

// UnpackERC1967NonPayableError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC1967NonPayable()
func (dolmenLend *DolmenLend) UnpackERC1967NonPayableError(raw []byte) (*DolmenLendERC1967NonPayable, error) {
	out := new(DolmenLendERC1967NonPayable)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "ERC1967NonPayable", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendEnforcedPause represents a EnforcedPause error raised by the DolmenLend contract.
type DolmenLendEnforcedPause struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error EnforcedPause()
func DolmenLendEnforcedPauseErrorID() common.Hash {
	return common.HexToHash("0xd93c0665d6c96d04a8f174024fc4ddd66c250604aff22bbec808de86dd3637e3")
}

// UnpackEnforcedPauseError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error EnforcedPause()
func (dolmenLend *DolmenLend) UnpackEnforcedPauseError(raw []byte) (*DolmenLendEnforcedPause, error) {
	out := new(DolmenLendEnforcedPause)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "EnforcedPause", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendExpectedPause represents a ExpectedPause error raised by the DolmenLend contract.
type DolmenLendExpectedPause struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ExpectedPause()
func DolmenLendExpectedPauseErrorID() common.Hash {
	return common.HexToHash("0x8dfc202bcfe9a735b559bee70674422512bc5c30f687046ae8778315fb81da44")
}

// UnpackExpectedPauseError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ExpectedPause()
func (dolmenLend *DolmenLend) UnpackExpectedPauseError(raw []byte) (*DolmenLendExpectedPause, error) {
	out := new(DolmenLendExpectedPause)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "ExpectedPause", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendFailedCall represents a FailedCall error raised by the DolmenLend contract.
type DolmenLendFailedCall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error FailedCall()
func DolmenLendFailedCallErrorID() common.Hash {
	return common.HexToHash("0xd6bda27508c0fb6d8a39b4b122878dab26f731a7d4e4abe711dd3731899052a4")
}

// UnpackFailedCallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error FailedCall()
func (dolmenLend *DolmenLend) UnpackFailedCallError(raw []byte) (*DolmenLendFailedCall, error) {
	out := new(DolmenLendFailedCall)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "FailedCall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendFeeRateOutOfBounds represents a FeeRateOutOfBounds error raised by the DolmenLend contract.
type DolmenLendFeeRateOutOfBounds struct {
	FeeRate    uint16
	MinFeeRate uint16
	MaxFeeRate uint16
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error FeeRateOutOfBounds(uint16 feeRate, uint16 minFeeRate, uint16 maxFeeRate)
func DolmenLendFeeRateOutOfBoundsErrorID() common.Hash {
	return common.HexToHash("0x56ccb196e53e196fdcae9f7e2ab87eb125909ee7049a9cc6c3a16d8bbd65b3fc")
}

// UnpackFeeRateOutOfBoundsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error FeeRateOutOfBounds(uint16 feeRate, uint16 minFeeRate, uint16 maxFeeRate)
func (dolmenLend *DolmenLend) UnpackFeeRateOutOfBoundsError(raw []byte) (*DolmenLendFeeRateOutOfBounds, error) {
	out := new(DolmenLendFeeRateOutOfBounds)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "FeeRateOutOfBounds", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendForcedPriceNotApproved represents a ForcedPriceNotApproved error raised by the DolmenLend contract.
type DolmenLendForcedPriceNotApproved struct {
	Price *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ForcedPriceNotApproved(uint256 price)
func DolmenLendForcedPriceNotApprovedErrorID() common.Hash {
	return common.HexToHash("0xc0363392f89d936aa1b4320205c04da03a2fd271e9485da31d08126698a5cb09")
}

// UnpackForcedPriceNotApprovedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ForcedPriceNotApproved(uint256 price)
func (dolmenLend *DolmenLend) UnpackForcedPriceNotApprovedError(raw []byte) (*DolmenLendForcedPriceNotApproved, error) {
	out := new(DolmenLendForcedPriceNotApproved)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "ForcedPriceNotApproved", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendInsufficientConfirmations represents a InsufficientConfirmations error raised by the DolmenLend contract.
type DolmenLendInsufficientConfirmations struct {
	Confirmations *big.Int
	Required      *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InsufficientConfirmations(uint256 confirmations, uint256 required)
func DolmenLendInsufficientConfirmationsErrorID() common.Hash {
	return common.HexToHash("0x22c53f1f9da074136409181cd7a7bfae7388312a843098ca3ab118f5de3d1890")
}

// UnpackInsufficientConfirmationsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InsufficientConfirmations(uint256 confirmations, uint256 required)
func (dolmenLend *DolmenLend) UnpackInsufficientConfirmationsError(raw []byte) (*DolmenLendInsufficientConfirmations, error) {
	out := new(DolmenLendInsufficientConfirmations)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "InsufficientConfirmations", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendInsufficientLiquidity represents a InsufficientLiquidity error raised by the DolmenLend contract.
type DolmenLendInsufficientLiquidity struct {
	Amount      *big.Int
	PoolBalance *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InsufficientLiquidity(uint256 amount, uint256 poolBalance)
func DolmenLendInsufficientLiquidityErrorID() common.Hash {
	return common.HexToHash("0xa17e11d5aed9d2c4240142d28db52e7da7283f43ac33766dd68e8f3dc6613c0d")
}

// UnpackInsufficientLiquidityError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InsufficientLiquidity(uint256 amount, uint256 poolBalance)
func (dolmenLend *DolmenLend) UnpackInsufficientLiquidityError(raw []byte) (*DolmenLendInsufficientLiquidity, error) {
	out := new(DolmenLendInsufficientLiquidity)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "InsufficientLiquidity", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendInvalidCustodianKey represents a InvalidCustodianKey error raised by the DolmenLend contract.
type DolmenLendInvalidCustodianKey struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidCustodianKey()
func DolmenLendInvalidCustodianKeyErrorID() common.Hash {
	return common.HexToHash("0xfa62e1792f869dbbcfd1207c76c990096b76c5fa924c09afb7d7d80b1d544802")
}

// UnpackInvalidCustodianKeyError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidCustodianKey()
func (dolmenLend *DolmenLend) UnpackInvalidCustodianKeyError(raw []byte) (*DolmenLendInvalidCustodianKey, error) {
	out := new(DolmenLendInvalidCustodianKey)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "InvalidCustodianKey", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendInvalidInitialization represents a InvalidInitialization error raised by the DolmenLend contract.
type DolmenLendInvalidInitialization struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidInitialization()
func DolmenLendInvalidInitializationErrorID() common.Hash {
	return common.HexToHash("0xf92ee8a957075833165f68c320933b1a1294aafc84ee6e0dd3fb178008f9aaf5")
}

// UnpackInvalidInitializationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidInitialization()
func (dolmenLend *DolmenLend) UnpackInvalidInitializationError(raw []byte) (*DolmenLendInvalidInitialization, error) {
	out := new(DolmenLendInvalidInitialization)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "InvalidInitialization", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendInvalidMerkleProof represents a InvalidMerkleProof error raised by the DolmenLend contract.
type DolmenLendInvalidMerkleProof struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidMerkleProof()
func DolmenLendInvalidMerkleProofErrorID() common.Hash {
	return common.HexToHash("0xb05e92facfa0fd6ba9338977017107202232768a12b21141a91a36a56212ad1e")
}

// UnpackInvalidMerkleProofError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidMerkleProof()
func (dolmenLend *DolmenLend) UnpackInvalidMerkleProofError(raw []byte) (*DolmenLendInvalidMerkleProof, error) {
	out := new(DolmenLendInvalidMerkleProof)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "InvalidMerkleProof", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendInvalidMigrationFee represents a InvalidMigrationFee error raised by the DolmenLend contract.
type DolmenLendInvalidMigrationFee struct {
	FeeValue uint64
	MaxValue uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidMigrationFee(uint64 feeValue, uint64 maxValue)
func DolmenLendInvalidMigrationFeeErrorID() common.Hash {
	return common.HexToHash("0x43dbf336383b5c30af768dbb23325272241a0a94e06f2567f53fe27a0b0537bc")
}

// UnpackInvalidMigrationFeeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidMigrationFee(uint64 feeValue, uint64 maxValue)
func (dolmenLend *DolmenLend) UnpackInvalidMigrationFeeError(raw []byte) (*DolmenLendInvalidMigrationFee, error) {
	out := new(DolmenLendInvalidMigrationFee)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "InvalidMigrationFee", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendInvalidModule represents a InvalidModule error raised by the DolmenLend contract.
type DolmenLendInvalidModule struct {
	Module common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidModule(address module)
func DolmenLendInvalidModuleErrorID() common.Hash {
	return common.HexToHash("0xb927fe5e990c797da9892624df656bf21fa3bec073ac8151a2c5f10e668f9618")
}

// UnpackInvalidModuleError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidModule(address module)
func (dolmenLend *DolmenLend) UnpackInvalidModuleError(raw []byte) (*DolmenLendInvalidModule, error) {
	out := new(DolmenLendInvalidModule)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "InvalidModule", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendInvalidParameter represents a InvalidParameter error raised by the DolmenLend contract.
type DolmenLendInvalidParameter struct {
	Name string
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidParameter(string name)
func DolmenLendInvalidParameterErrorID() common.Hash {
	return common.HexToHash("0xaa33ade0aeb9f98ab34de64dc8528f518998966a7f9fcee11b746b769d506aa5")
}

// UnpackInvalidParameterError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidParameter(string name)
func (dolmenLend *DolmenLend) UnpackInvalidParameterError(raw []byte) (*DolmenLendInvalidParameter, error) {
	out := new(DolmenLendInvalidParameter)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "InvalidParameter", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendInvalidPayeeScript represents a InvalidPayeeScript error raised by the DolmenLend contract.
type DolmenLendInvalidPayeeScript struct {
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidPayeeScript(uint256 length)
func DolmenLendInvalidPayeeScriptErrorID() common.Hash {
	return common.HexToHash("0x3e95cb7514a12950e5801e4e014e9f4ca29be989f70b98fd3f31c3dddff070e9")
}

// UnpackInvalidPayeeScriptError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidPayeeScript(uint256 length)
func (dolmenLend *DolmenLend) UnpackInvalidPayeeScriptError(raw []byte) (*DolmenLendInvalidPayeeScript, error) {
	out := new(DolmenLendInvalidPayeeScript)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "InvalidPayeeScript", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendKeyRetired represents a KeyRetired error raised by the DolmenLend contract.
type DolmenLendKeyRetired struct {
	KeyVersion uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error KeyRetired(uint8 keyVersion)
func DolmenLendKeyRetiredErrorID() common.Hash {
	return common.HexToHash("0x46dd0e5b3405e5056537a3b79cec2bcfcbc467a89028d761553dcb8fc8f8fd07")
}

// UnpackKeyRetiredError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error KeyRetired(uint8 keyVersion)
func (dolmenLend *DolmenLend) UnpackKeyRetiredError(raw []byte) (*DolmenLendKeyRetired, error) {
	out := new(DolmenLendKeyRetired)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "KeyRetired", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendLiquidationGracePeriod represents a LiquidationGracePeriod error raised by the DolmenLend contract.
type DolmenLendLiquidationGracePeriod struct {
	RemainingSeconds *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error LiquidationGracePeriod(uint256 remainingSeconds)
func DolmenLendLiquidationGracePeriodErrorID() common.Hash {
	return common.HexToHash("0xb7e92b5595838b6813d941aec35f1be547071090e97df958b9f2c00b11e4c477")
}

// UnpackLiquidationGracePeriodError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error LiquidationGracePeriod(uint256 remainingSeconds)
func (dolmenLend *DolmenLend) UnpackLiquidationGracePeriodError(raw []byte) (*DolmenLendLiquidationGracePeriod, error) {
	out := new(DolmenLendLiquidationGracePeriod)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "LiquidationGracePeriod", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendNoDebt represents a NoDebt error raised by the DolmenLend contract.
type DolmenLendNoDebt struct {
	Account common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NoDebt(address account)
func DolmenLendNoDebtErrorID() common.Hash {
	return common.HexToHash("0x0f352bb6ffb50173796ae6acf7ce5ef59f5f6aeb5f095de38d4cae8098a5a422")
}

// UnpackNoDebtError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NoDebt(address account)
func (dolmenLend *DolmenLend) UnpackNoDebtError(raw []byte) (*DolmenLendNoDebt, error) {
	out := new(DolmenLendNoDebt)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "NoDebt", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendNotDepositOwner represents a NotDepositOwner error raised by the DolmenLend contract.
type DolmenLendNotDepositOwner struct {
	Owner common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotDepositOwner(address owner)
func DolmenLendNotDepositOwnerErrorID() common.Hash {
	return common.HexToHash("0xede6b7be84a3e4698a41b061b305aa729853f82c50a26cb30dafcc3a5bcfce65")
}

// UnpackNotDepositOwnerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotDepositOwner(address owner)
func (dolmenLend *DolmenLend) UnpackNotDepositOwnerError(raw []byte) (*DolmenLendNotDepositOwner, error) {
	out := new(DolmenLendNotDepositOwner)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "NotDepositOwner", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendNotInitializing represents a NotInitializing error raised by the DolmenLend contract.
type DolmenLendNotInitializing struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotInitializing()
func DolmenLendNotInitializingErrorID() common.Hash {
	return common.HexToHash("0xd7e6bcf8597daa127dc9f0048d2f08d5ef140a2cb659feabd700beff1f7a8302")
}

// UnpackNotInitializingError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotInitializing()
func (dolmenLend *DolmenLend) UnpackNotInitializingError(raw []byte) (*DolmenLendNotInitializing, error) {
	out := new(DolmenLendNotInitializing)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "NotInitializing", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendOperationAlreadyScheduled represents a OperationAlreadyScheduled error raised by the DolmenLend contract.
type DolmenLendOperationAlreadyScheduled struct {
	OperationId [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OperationAlreadyScheduled(bytes32 operationId)
func DolmenLendOperationAlreadyScheduledErrorID() common.Hash {
	return common.HexToHash("0x65f1e4fcc8610171101da5921608e1d880d2da817f61d505e347750cac402602")
}

// UnpackOperationAlreadyScheduledError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OperationAlreadyScheduled(bytes32 operationId)
func (dolmenLend *DolmenLend) UnpackOperationAlreadyScheduledError(raw []byte) (*DolmenLendOperationAlreadyScheduled, error) {
	out := new(DolmenLendOperationAlreadyScheduled)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "OperationAlreadyScheduled", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendOperationNotReady represents a OperationNotReady error raised by the DolmenLend contract.
type DolmenLendOperationNotReady struct {
	OperationId      [32]byte
	RemainingSeconds *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OperationNotReady(bytes32 operationId, uint256 remainingSeconds)
func DolmenLendOperationNotReadyErrorID() common.Hash {
	return common.HexToHash("0x7d3daf7b2035dacc3bf1c0339a355eee1413492adfce122b11412376eb389f2f")
}

// UnpackOperationNotReadyError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OperationNotReady(bytes32 operationId, uint256 remainingSeconds)
func (dolmenLend *DolmenLend) UnpackOperationNotReadyError(raw []byte) (*DolmenLendOperationNotReady, error) {
	out := new(DolmenLendOperationNotReady)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "OperationNotReady", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendOperationNotScheduled represents a OperationNotScheduled error raised by the DolmenLend contract.
type DolmenLendOperationNotScheduled struct {
	OperationId [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OperationNotScheduled(bytes32 operationId)
func DolmenLendOperationNotScheduledErrorID() common.Hash {
	return common.HexToHash("0x003d0d47aa77b398f3f20504f42ddc1fb7154e3aa2e34794ac39006eebb4b716")
}

// UnpackOperationNotScheduledError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OperationNotScheduled(bytes32 operationId)
func (dolmenLend *DolmenLend) UnpackOperationNotScheduledError(raw []byte) (*DolmenLendOperationNotScheduled, error) {
	out := new(DolmenLendOperationNotScheduled)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "OperationNotScheduled", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendOutputNotFound represents a OutputNotFound error raised by the DolmenLend contract.
type DolmenLendOutputNotFound struct {
	Txid [32]byte
	Vout uint32
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OutputNotFound(bytes32 txid, uint32 vout)
func DolmenLendOutputNotFoundErrorID() common.Hash {
	return common.HexToHash("0xd8e929513ab3f0afb2c896961f0614ea91dee0adad97493a6b9149a54f25f9a2")
}

// UnpackOutputNotFoundError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OutputNotFound(bytes32 txid, uint32 vout)
func (dolmenLend *DolmenLend) UnpackOutputNotFoundError(raw []byte) (*DolmenLendOutputNotFound, error) {
	out := new(DolmenLendOutputNotFound)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "OutputNotFound", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendOutputNotObservable represents a OutputNotObservable error raised by the DolmenLend contract.
type DolmenLendOutputNotObservable struct {
	Status uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OutputNotObservable(uint8 status)
func DolmenLendOutputNotObservableErrorID() common.Hash {
	return common.HexToHash("0x5e752479a9512557ebe5edae48583deaac21f415a1e586b115ea41d5c270a612")
}

// UnpackOutputNotObservableError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OutputNotObservable(uint8 status)
func (dolmenLend *DolmenLend) UnpackOutputNotObservableError(raw []byte) (*DolmenLendOutputNotObservable, error) {
	out := new(DolmenLendOutputNotObservable)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "OutputNotObservable", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendOutputSpent represents a OutputSpent error raised by the DolmenLend contract.
type DolmenLendOutputSpent struct {
	SpentHeight uint32
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OutputSpent(uint32 spentHeight)
func DolmenLendOutputSpentErrorID() common.Hash {
	return common.HexToHash("0xb6b4226356f910aafbdaac2ec07eb5b6475a65aab89d2fa32bc7d5c03a3178ea")
}

// UnpackOutputSpentError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OutputSpent(uint32 spentHeight)
func (dolmenLend *DolmenLend) UnpackOutputSpentError(raw []byte) (*DolmenLendOutputSpent, error) {
	out := new(DolmenLendOutputSpent)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "OutputSpent", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendParametersChanged represents a ParametersChanged error raised by the DolmenLend contract.
type DolmenLendParametersChanged struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ParametersChanged()
func DolmenLendParametersChangedErrorID() common.Hash {
	return common.HexToHash("0xfd3af382071f4cb787d4d245bfe51266e40f514a545168e3063d1cf1226b9e4f")
}

// UnpackParametersChangedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ParametersChanged()
func (dolmenLend *DolmenLend) UnpackParametersChangedError(raw []byte) (*DolmenLendParametersChanged, error) {
	out := new(DolmenLendParametersChanged)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "ParametersChanged", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendPayoutNotReissuable represents a PayoutNotReissuable error raised by the DolmenLend contract.
type DolmenLendPayoutNotReissuable struct {
	OutputId [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error PayoutNotReissuable(bytes32 outputId)
func DolmenLendPayoutNotReissuableErrorID() common.Hash {
	return common.HexToHash("0x6d995df6492ac7d6091933c83dcaa89ba27f69d59cebe5e1519532c7d2c8ae1c")
}

// UnpackPayoutNotReissuableError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error PayoutNotReissuable(bytes32 outputId)
func (dolmenLend *DolmenLend) UnpackPayoutNotReissuableError(raw []byte) (*DolmenLendPayoutNotReissuable, error) {
	out := new(DolmenLendPayoutNotReissuable)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "PayoutNotReissuable", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendPayoutNotSettled represents a PayoutNotSettled error raised by the DolmenLend contract.
type DolmenLendPayoutNotSettled struct {
	OutputId [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error PayoutNotSettled(bytes32 outputId)
func DolmenLendPayoutNotSettledErrorID() common.Hash {
	return common.HexToHash("0x3044abbcd45c3d4f3668a5cba4be270e835521dc53023362f0b8dc479175b90c")
}

// UnpackPayoutNotSettledError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error PayoutNotSettled(bytes32 outputId)
func (dolmenLend *DolmenLend) UnpackPayoutNotSettledError(raw []byte) (*DolmenLendPayoutNotSettled, error) {
	out := new(DolmenLendPayoutNotSettled)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "PayoutNotSettled", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendPinCatchingUp represents a PinCatchingUp error raised by the DolmenLend contract.
type DolmenLendPinCatchingUp struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error PinCatchingUp()
func DolmenLendPinCatchingUpErrorID() common.Hash {
	return common.HexToHash("0xe61e21d4294c807304bdeb974a7fe898b994b4047680e489de74dd28b48b605f")
}

// UnpackPinCatchingUpError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error PinCatchingUp()
func (dolmenLend *DolmenLend) UnpackPinCatchingUpError(raw []byte) (*DolmenLendPinCatchingUp, error) {
	out := new(DolmenLendPinCatchingUp)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "PinCatchingUp", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendPositionFull represents a PositionFull error raised by the DolmenLend contract.
type DolmenLendPositionFull struct {
	Account common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error PositionFull(address account)
func DolmenLendPositionFullErrorID() common.Hash {
	return common.HexToHash("0x5493aa8447c72c02857d3baa7a3109ddd0a7bfdbb4c0bd56adae2b4ff9636401")
}

// UnpackPositionFullError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error PositionFull(address account)
func (dolmenLend *DolmenLend) UnpackPositionFullError(raw []byte) (*DolmenLendPositionFull, error) {
	out := new(DolmenLendPositionFull)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "PositionFull", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendPositionHealthy represents a PositionHealthy error raised by the DolmenLend contract.
type DolmenLendPositionHealthy struct {
	Debt                 *big.Int
	LiquidationThreshold *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error PositionHealthy(uint256 debt, uint256 liquidationThreshold)
func DolmenLendPositionHealthyErrorID() common.Hash {
	return common.HexToHash("0x07df4444e0fe4225a2c0e1e3c334ebd0776a6a66ffd666240cf9a28a0814e99a")
}

// UnpackPositionHealthyError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error PositionHealthy(uint256 debt, uint256 liquidationThreshold)
func (dolmenLend *DolmenLend) UnpackPositionHealthyError(raw []byte) (*DolmenLendPositionHealthy, error) {
	out := new(DolmenLendPositionHealthy)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "PositionHealthy", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendPositionLiquidatable represents a PositionLiquidatable error raised by the DolmenLend contract.
type DolmenLendPositionLiquidatable struct {
	Account common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error PositionLiquidatable(address account)
func DolmenLendPositionLiquidatableErrorID() common.Hash {
	return common.HexToHash("0xbff469f7b2352344424b6b98ed309d6e9efefcb5c829be8c9ca1328d06cf6e39")
}

// UnpackPositionLiquidatableError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error PositionLiquidatable(address account)
func (dolmenLend *DolmenLend) UnpackPositionLiquidatableError(raw []byte) (*DolmenLendPositionLiquidatable, error) {
	out := new(DolmenLendPositionLiquidatable)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "PositionLiquidatable", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendPriceChangeTooLarge represents a PriceChangeTooLarge error raised by the DolmenLend contract.
type DolmenLendPriceChangeTooLarge struct {
	Price          *big.Int
	ReferencePrice *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error PriceChangeTooLarge(uint256 price, uint256 referencePrice)
func DolmenLendPriceChangeTooLargeErrorID() common.Hash {
	return common.HexToHash("0x089e191b8a54d91e92c962e584404f96ee0ebd09a23020ee617cbeb73a116565")
}

// UnpackPriceChangeTooLargeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error PriceChangeTooLarge(uint256 price, uint256 referencePrice)
func (dolmenLend *DolmenLend) UnpackPriceChangeTooLargeError(raw []byte) (*DolmenLendPriceChangeTooLarge, error) {
	out := new(DolmenLendPriceChangeTooLarge)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "PriceChangeTooLarge", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendRepaymentAboveMaximum represents a RepaymentAboveMaximum error raised by the DolmenLend contract.
type DolmenLendRepaymentAboveMaximum struct {
	Repayment    *big.Int
	MaxRepayment *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error RepaymentAboveMaximum(uint256 repayment, uint256 maxRepayment)
func DolmenLendRepaymentAboveMaximumErrorID() common.Hash {
	return common.HexToHash("0x7cc5fe8447f0b0b9e988a659ced48d63f6af11b02c1abac50041ea458e67bc1c")
}

// UnpackRepaymentAboveMaximumError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error RepaymentAboveMaximum(uint256 repayment, uint256 maxRepayment)
func (dolmenLend *DolmenLend) UnpackRepaymentAboveMaximumError(raw []byte) (*DolmenLendRepaymentAboveMaximum, error) {
	out := new(DolmenLendRepaymentAboveMaximum)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "RepaymentAboveMaximum", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendSafeCastOverflowedUintDowncast represents a SafeCastOverflowedUintDowncast error raised by the DolmenLend contract.
type DolmenLendSafeCastOverflowedUintDowncast struct {
	Bits  uint8
	Value *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func DolmenLendSafeCastOverflowedUintDowncastErrorID() common.Hash {
	return common.HexToHash("0x6dfcc6503a32754ce7a89698e18201fc5294fd4aad43edefee786f88423b1a12")
}

// UnpackSafeCastOverflowedUintDowncastError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func (dolmenLend *DolmenLend) UnpackSafeCastOverflowedUintDowncastError(raw []byte) (*DolmenLendSafeCastOverflowedUintDowncast, error) {
	out := new(DolmenLendSafeCastOverflowedUintDowncast)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "SafeCastOverflowedUintDowncast", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendSafeERC20FailedOperation represents a SafeERC20FailedOperation error raised by the DolmenLend contract.
type DolmenLendSafeERC20FailedOperation struct {
	Token common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeERC20FailedOperation(address token)
func DolmenLendSafeERC20FailedOperationErrorID() common.Hash {
	return common.HexToHash("0x5274afe73c98b4749fc91ffae6b7b574e7842cb2144a159e9377a5f20b32edf9")
}

// UnpackSafeERC20FailedOperationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeERC20FailedOperation(address token)
func (dolmenLend *DolmenLend) UnpackSafeERC20FailedOperationError(raw []byte) (*DolmenLendSafeERC20FailedOperation, error) {
	out := new(DolmenLendSafeERC20FailedOperation)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "SafeERC20FailedOperation", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendScriptMismatch represents a ScriptMismatch error raised by the DolmenLend contract.
type DolmenLendScriptMismatch struct {
	Account    common.Address
	KeyVersion uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ScriptMismatch(address account, uint8 keyVersion)
func DolmenLendScriptMismatchErrorID() common.Hash {
	return common.HexToHash("0xf0b50114fe1d6078bbff9ea52d26e4a460817213ac6cf6f56c0720d0f7a61352")
}

// UnpackScriptMismatchError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ScriptMismatch(address account, uint8 keyVersion)
func (dolmenLend *DolmenLend) UnpackScriptMismatchError(raw []byte) (*DolmenLendScriptMismatch, error) {
	out := new(DolmenLendScriptMismatch)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "ScriptMismatch", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendStalePin represents a StalePin error raised by the DolmenLend contract.
type DolmenLendStalePin struct {
	Age    *big.Int
	MaxAge *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error StalePin(uint256 age, uint256 maxAge)
func DolmenLendStalePinErrorID() common.Hash {
	return common.HexToHash("0xa489d7f1990533d9b3e1593700de19fba605528d47b4d15b61d1f8d8e45217d4")
}

// UnpackStalePinError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error StalePin(uint256 age, uint256 maxAge)
func (dolmenLend *DolmenLend) UnpackStalePinError(raw []byte) (*DolmenLendStalePin, error) {
	out := new(DolmenLendStalePin)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "StalePin", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendStalePrice represents a StalePrice error raised by the DolmenLend contract.
type DolmenLendStalePrice struct {
	Age    *big.Int
	MaxAge *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error StalePrice(uint256 age, uint256 maxAge)
func DolmenLendStalePriceErrorID() common.Hash {
	return common.HexToHash("0x2730eb48b74ddb54b6d7350f70a148844609908c35a2ee52be7881b788079269")
}

// UnpackStalePriceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error StalePrice(uint256 age, uint256 maxAge)
func (dolmenLend *DolmenLend) UnpackStalePriceError(raw []byte) (*DolmenLendStalePrice, error) {
	out := new(DolmenLendStalePrice)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "StalePrice", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendTooManyFeeders represents a TooManyFeeders error raised by the DolmenLend contract.
type DolmenLendTooManyFeeders struct {
	MaxCount *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error TooManyFeeders(uint256 maxCount)
func DolmenLendTooManyFeedersErrorID() common.Hash {
	return common.HexToHash("0x6f2f4311b610c741b282da5dcc11b2cdc07cdf7fe1855df0eeb273865192b1b1")
}

// UnpackTooManyFeedersError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error TooManyFeeders(uint256 maxCount)
func (dolmenLend *DolmenLend) UnpackTooManyFeedersError(raw []byte) (*DolmenLendTooManyFeeders, error) {
	out := new(DolmenLendTooManyFeeders)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "TooManyFeeders", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendTooManyOperations represents a TooManyOperations error raised by the DolmenLend contract.
type DolmenLendTooManyOperations struct {
	MaxCount *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error TooManyOperations(uint256 maxCount)
func DolmenLendTooManyOperationsErrorID() common.Hash {
	return common.HexToHash("0x646ed64b0f639db74bb26f5b1eaefe42f36e8b3b2d76d4cd261aa9befebec299")
}

// UnpackTooManyOperationsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error TooManyOperations(uint256 maxCount)
func (dolmenLend *DolmenLend) UnpackTooManyOperationsError(raw []byte) (*DolmenLendTooManyOperations, error) {
	out := new(DolmenLendTooManyOperations)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "TooManyOperations", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendUUPSUnauthorizedCallContext represents a UUPSUnauthorizedCallContext error raised by the DolmenLend contract.
type DolmenLendUUPSUnauthorizedCallContext struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error UUPSUnauthorizedCallContext()
func DolmenLendUUPSUnauthorizedCallContextErrorID() common.Hash {
	return common.HexToHash("0xe07c8dba242a06571ac65fe4bbe20522c9fb111cb33599b799ff8039c1ed18f4")
}

// UnpackUUPSUnauthorizedCallContextError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error UUPSUnauthorizedCallContext()
func (dolmenLend *DolmenLend) UnpackUUPSUnauthorizedCallContextError(raw []byte) (*DolmenLendUUPSUnauthorizedCallContext, error) {
	out := new(DolmenLendUUPSUnauthorizedCallContext)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "UUPSUnauthorizedCallContext", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendUUPSUnsupportedProxiableUUID represents a UUPSUnsupportedProxiableUUID error raised by the DolmenLend contract.
type DolmenLendUUPSUnsupportedProxiableUUID struct {
	Slot [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error UUPSUnsupportedProxiableUUID(bytes32 slot)
func DolmenLendUUPSUnsupportedProxiableUUIDErrorID() common.Hash {
	return common.HexToHash("0xaa1d49a4c084bfa9aeeee2a0be65267a7f19ba7e1476b114dac513d2c14cb563")
}

// UnpackUUPSUnsupportedProxiableUUIDError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error UUPSUnsupportedProxiableUUID(bytes32 slot)
func (dolmenLend *DolmenLend) UnpackUUPSUnsupportedProxiableUUIDError(raw []byte) (*DolmenLendUUPSUnsupportedProxiableUUID, error) {
	out := new(DolmenLendUUPSUnsupportedProxiableUUID)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "UUPSUnsupportedProxiableUUID", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendUnexpectedDepositState represents a UnexpectedDepositState error raised by the DolmenLend contract.
type DolmenLendUnexpectedDepositState struct {
	State uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error UnexpectedDepositState(uint8 state)
func DolmenLendUnexpectedDepositStateErrorID() common.Hash {
	return common.HexToHash("0xa75e2ceca1d165b7ffdda4c54c8a1b709596adaf67cd8e6d576a0ca6b3c0c99b")
}

// UnpackUnexpectedDepositStateError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error UnexpectedDepositState(uint8 state)
func (dolmenLend *DolmenLend) UnpackUnexpectedDepositStateError(raw []byte) (*DolmenLendUnexpectedDepositState, error) {
	out := new(DolmenLendUnexpectedDepositState)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "UnexpectedDepositState", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendUnknownDeposit represents a UnknownDeposit error raised by the DolmenLend contract.
type DolmenLendUnknownDeposit struct {
	OutputId [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error UnknownDeposit(bytes32 outputId)
func DolmenLendUnknownDepositErrorID() common.Hash {
	return common.HexToHash("0x6425605c24c74cef4d6d62754dfbf45272d048935bc22c0e51b069588aec3a3f")
}

// UnpackUnknownDepositError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error UnknownDeposit(bytes32 outputId)
func (dolmenLend *DolmenLend) UnpackUnknownDepositError(raw []byte) (*DolmenLendUnknownDeposit, error) {
	out := new(DolmenLendUnknownDeposit)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "UnknownDeposit", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendUnknownKeyVersion represents a UnknownKeyVersion error raised by the DolmenLend contract.
type DolmenLendUnknownKeyVersion struct {
	KeyVersion uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error UnknownKeyVersion(uint8 keyVersion)
func DolmenLendUnknownKeyVersionErrorID() common.Hash {
	return common.HexToHash("0x682b14f090df77bbd8dae3ef61418c38df386ed96c516fe7a1d70e41490b95ed")
}

// UnpackUnknownKeyVersionError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error UnknownKeyVersion(uint8 keyVersion)
func (dolmenLend *DolmenLend) UnpackUnknownKeyVersionError(raw []byte) (*DolmenLendUnknownKeyVersion, error) {
	out := new(DolmenLendUnknownKeyVersion)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "UnknownKeyVersion", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendUnknownPayout represents a UnknownPayout error raised by the DolmenLend contract.
type DolmenLendUnknownPayout struct {
	OutputId [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error UnknownPayout(bytes32 outputId)
func DolmenLendUnknownPayoutErrorID() common.Hash {
	return common.HexToHash("0xa644bd0c5b51c1776dd06e7ea33da0996a05d831fe5137b9293d60d5060849dc")
}

// UnpackUnknownPayoutError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error UnknownPayout(bytes32 outputId)
func (dolmenLend *DolmenLend) UnpackUnknownPayoutError(raw []byte) (*DolmenLendUnknownPayout, error) {
	out := new(DolmenLendUnknownPayout)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "UnknownPayout", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendZeroAccount represents a ZeroAccount error raised by the DolmenLend contract.
type DolmenLendZeroAccount struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroAccount()
func DolmenLendZeroAccountErrorID() common.Hash {
	return common.HexToHash("0xbfcf3c0bb32fe792f677ae14b5f44b9695700b5b4a64cfda8a7f506371f2d39f")
}

// UnpackZeroAccountError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroAccount()
func (dolmenLend *DolmenLend) UnpackZeroAccountError(raw []byte) (*DolmenLendZeroAccount, error) {
	out := new(DolmenLendZeroAccount)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "ZeroAccount", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendZeroAmount represents a ZeroAmount error raised by the DolmenLend contract.
type DolmenLendZeroAmount struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroAmount()
func DolmenLendZeroAmountErrorID() common.Hash {
	return common.HexToHash("0x1f2a2005cb66a8e145327e8814e243a0996aec9bfe1e15a495778b1236dbd485")
}

// UnpackZeroAmountError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroAmount()
func (dolmenLend *DolmenLend) UnpackZeroAmountError(raw []byte) (*DolmenLendZeroAmount, error) {
	out := new(DolmenLendZeroAmount)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "ZeroAmount", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LendAdministrationMetaData contains all meta data concerning the LendAdministration contract.
var LendAdministrationMetaData = bind.MetaData{
	ABI: "[]",
	ID:  "LendAdministration",
	Bin: "0x6080806040523460aa575f5160206142d95f395f51905f525460ff8160401c16609b576002600160401b03196001600160401b038216016049575b60405161422a90816100af8239f35b6001600160401b0319166001600160401b039081175f5160206142d95f395f51905f525581527fc7f505b2f371ae2175ee4913f4499e1f2633a7b5936321eed1cdaeb6115181d290602090a15f80603a565b63f92ee8a960e01b5f5260045ffd5b5f80fdfe60806040526004361015610011575f80fd5b5f3560e01c806301ffc9a7146103045780630d8e6e2c146102ff5780630f841d14146102fa578063143b2deb146102f557806321df0da7146102f0578063248a9ca3146102eb57806324ea54f4146102e657806329ff0773146102e15780632acd9c38146102dc5780632cd5c20a146102d75780632f2ff15d146102d257806336568abe146102cd5780633ca7a3fe146102c85780633f4ba83a146102c35780634ccd4cbf146102be5780634d055667146102b95780635229a600146102b4578063526f3436146102af5780635c975abb146102aa5780636221a54b146102a557806367dffbb7146102a05780637c2972121461029b5780637c4304ff146102965780638456cb591461029157806384e5eed01461028c57806391b7f5ed1461028757806391d148541461028257806398d5fdca1461027d578063a217fddf14610278578063a282276e14610273578063a5ea11da1461026e578063ac71abde14610269578063bbabb1fe14610264578063beadf9571461025f578063c50f31da1461025a578063c535876114610255578063c77aad3414610250578063ca0ffb7c1461024b578063ca2c0cad14610246578063d547741f14610241578063da3a5f721461023c578063e63ab1e914610237578063e805072514610232578063f0a3a97c1461022d578063f72c0d8b14610228578063f922ac1d146102235763f9777a501461021e575f80fd5b611c7c565b611bb3565b611b8c565b611b52565b611b36565b611afc565b611a1e565b6119a5565b61197d565b611947565b61192d565b6117dd565b6117a6565b61166c565b6115ba565b611546565b611467565b611226565b61120c565b6111c2565b611164565b611140565b6110fe565b61107d565b610f81565b610dcf565b610cb7565b610c94565b610c66565b610c42565b610b00565b610ac8565b61097f565b610901565b610874565b61082c565b6107f5565b6107b1565b6106da565b6105ed565b6105ad565b61056e565b610547565b610520565b61044f565b61035e565b3461035a57602036600319011261035a5760043563ffffffff60e01b811680910361035a57602090637965db0b60e01b8114908115610349575b506040519015158152f35b6301ffc9a760e01b1490505f61033e565b5f80fd5b3461035a575f36600319011261035a5760085460ff166103875760205f5b60ff60405191168152f35b6020600461037c565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b602081016020825282518091526040820191602060408360051b8301019401925f915b8383106103e657505050505090565b9091929394602080610440600193603f19868203018752608060608b51878060a01b03815116845265ffffffffffff86820151168685015265ffffffffffff60408201511660408501520151918160608201520190610390565b970193019301919392906103d7565b3461035a575f36600319011261035a57601d5461046b81611dc9565b906104796040519283611d7c565b808252610488601f1991611dc9565b015f5b8181106104f157825f5b81518110156104df57806104c36104be6104b0600194613c95565b5f52601f60205260405f2090565b611ede565b6104cd8285611df4565b526104d88184611df4565b5001610495565b604051806104ed84826103b4565b0390f35b60209060405161050081611d41565b5f81525f838201525f60408201526060808201528282860101520161048b565b3461035a575f36600319011261035a5760206040515f51602061415e5f395f51905f528152f35b3461035a575f36600319011261035a575f546040516001600160a01b039091168152602090f35b3461035a57602036600319011261035a5760206105a56004355f525f51602061419e5f395f51905f52602052600160405f20015490565b604051908152f35b3461035a575f36600319011261035a5760206040515f5160206141fe5f395f51905f528152f35b61ffff81160361035a57565b35906105eb826105d4565b565b3461035a57602036600319011261035a5760043561060a816105d4565b610612612732565b61061a612249565b9290915061ffff81168061ffff84161115806106bc575b1561069b57505f805461ffff60a01b191660a083901b61ffff60a01b161790556040805161ffff928316815292821660208401529216918101919091527f0cc41d0f59d9a0337abbc3a136965fe2517990530285aaff7d2952ec6564a1bc9080606081015b0390a1005b8361ffff848193632b6658cb60e11b5f52600452166024521660445260645ffd5b5061ffff8416811115610631565b6004359060ff8216820361035a57565b3461035a57602036600319011261035a576106f36106ca565b61070c6107003636611f24565b6020815191012061295d565b60ff811680151590816107a5575b5015610776576106967fa67e771ce07610c11a5a89177092c0ba254291d5f8ec8dcdb90f636bdbacdcdd91601c5464ff000000008260201b169064ff00000000191617601c556040519182918291909160ff6020820193169052565b6040516305519d6f60e51b815260206004820152600660248201526571756f72756d60d01b6044820152606490fd5b600f915011155f61071a565b3461035a575f36600319011261035a57601c5460201c60ff16806107dc575060405160018152602090f35b60209061037c565b6001600160a01b0381160361035a57565b3461035a57604036600319011261035a5761082a602435600435610818826107e4565b6108256107003636611f24565b612a92565b005b3461035a57604036600319011261035a5760043560243561084c816107e4565b336001600160a01b038216036108655761082a91612b3a565b63334bd91960e11b5f5260045ffd5b3461035a57602036600319011261035a5761088d6106ca565b60035460ff8216818110156108ef57508110156108ea576108d66104ed9160035f527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b01611e40565b604051918291602083526020830190610390565b611de0565b630682b14f60e41b5f5260045260245ffd5b3461035a575f36600319011261035a5761091961278e565b5f5160206141be5f395f51905f525460ff8116156109705760ff19165f5160206141be5f395f51905f52557f5db9ee0a495bf2e6ff9c91a7834c1ba4fdd244a5e8aa4e537bd38aeae4b073aa6020604051338152a1005b638dfc202b60e01b5f5260045ffd5b3461035a57602036600319011261035a5760043561099b6127fd565b6109a481612bc0565b602454826001600160601b038216149081610aa0575b5061082a926109d49180610a5e575b80156109f257612024565b6109dd5f602455565b6109e5612064565b6109ed6138f7565b612c43565b505f51602061415e5f395f51905f525f525f51602061419e5f395f51905f52602052610a59610a52337f3ea854beb2150dc1b37dfd157cd9761ca9839801f8a9e6a9f5768b344526e1205b9060018060a01b03165f5260205260405f2090565b5460ff1690565b612024565b506023546001600160a01b03165f9081527f3ea854beb2150dc1b37dfd157cd9761ca9839801f8a9e6a9f5768b344526e120602052604090205460ff166109c9565b65ffffffffffff915060601c16610e108101809111610ac357421061082a6109ba565b611fac565b3461035a575f36600319011261035a57610ae061284c565b60ff6008541615610aed57005b6008805462ffffff191662138802179055005b3461035a57602036600319011261035a57600435610b1d816105d4565b610b2a6107003636611f24565b61ffff811680151580610bdb575b15610ba6577f967be5cd63952328b68c5c146422a132a3c2441c7b0ea761b7cfec3240beaa2b91610b91610b78610b716106969461207f565b61ffff1690565b62ffff006008549160081b169062ffff00191617600855565b60405161ffff90911681529081906020820190565b6040516305519d6f60e51b815260206004820152600c60248201526b6d61784368616e676542707360a01b6044820152606490fd5b50612710811115610b38565b9181601f8401121561035a578235916001600160401b03831161035a576020838186019501011161035a57565b602060031982011261035a57600435906001600160401b03821161035a57610c3e91600401610be7565b9091565b3461035a5761082a610c5336610c14565b90610c616107003636611f24565b612cab565b3461035a575f36600319011261035a57602060ff5f5160206141be5f395f51905f5254166040519015158152f35b3461035a575f36600319011261035a57602063ffffffff601c5416604051908152f35b3461035a57604036600319011261035a57610cd06106ca565b60243580158015820361035a57610ce56127fd565b610d9b575b60ff610cf4612e12565b169160ff811692831015610d685781610d517f849a4add75dd2da9e6576cd34ebd9fafa24f5f1de85639a0c2af7fc2ae7e4a0593610d40610d639460ff165f52600b60205260405f2090565b9060ff801983541691151516179055565b60405190151581529081906020820190565b0390a2005b6040516305519d6f60e51b815260206004820152600a60248201526935b2bcab32b939b4b7b760b11b6044820152606490fd5b610da86107003636611f24565b610cea565b60e090606319011261035a57606490565b60e090602319011261035a57602490565b3461035a5761014036600319011261035a57600435610ded816107e4565b60243590610dfa826107e4565b6044356001600160401b03811161035a57610e19903690600401610be7565b610e2236610dad565b915f5160206141de5f395f51905f5254946001600160401b03610e60610e53610e4f8960ff9060401c1690565b1590565b976001600160401b031690565b1680159081610f79575b6001149081610f6f575b159081610f66575b50610f5757610ebf9486610eb660016001600160401b03195f5160206141de5f395f51905f525416175f5160206141de5f395f51905f5255565b610f2257612128565b610ec557005b610eef60ff60401b195f5160206141de5f395f51905f5254165f5160206141de5f395f51905f5255565b604051600181527fc7f505b2f371ae2175ee4913f4499e1f2633a7b5936321eed1cdaeb6115181d2908060208101610696565b610f52600160401b60ff60401b195f5160206141de5f395f51905f525416175f5160206141de5f395f51905f5255565b612128565b63f92ee8a960e01b5f5260045ffd5b9050155f610e7c565b303b159150610e74565b879150610e6a565b3461035a57604036600319011261035a57600435610f9e816107e4565b602435610fa96128a8565b6040518181526001600160a01b038316907f6f07e6169c1653554eb707b6f6cd8f7ccf9cc29e54a0d8a71d9d5867d2057ac290602090a2610feb811515612706565b5f546040516370a0823160e01b815230600482015292906020846024816001600160a01b0385165afa908115611078576110386110449261082a965f91611049575b5085818111156132fd565b6001600160a01b031690565b613b4c565b61106b915060203d602011611071575b6110638183611d7c565b8101906132e3565b5f61102d565b503d611059565b6132f2565b3461035a575f36600319011261035a5761109561278e565b5f5160206141be5f395f51905f525460ff81166110ef5760019060ff1916175f5160206141be5f395f51905f52557f62e78cea01bee320cd4e420270b5ea74000d11b0c9f74754ebdbfc544b05a2586020604051338152a1005b63d93c066560e01b5f5260045ffd5b3461035a575f36600319011261035a576104ed611119612249565b6040805161ffff948516815292841660208401529216918101919091529081906060820190565b3461035a57602036600319011261035a5761082a60043561115f612732565b6122ac565b3461035a57604036600319011261035a57602060ff6111b660243560043561118b826107e4565b5f525f51602061419e5f395f51905f52845260405f209060018060a01b03165f5260205260405f2090565b54166040519015158152f35b3461035a575f36600319011261035a5760025465ffffffffffff8160601c16420390428211610ac3576001600160401b036040926001600160601b03845193168352166020820152f35b3461035a575f36600319011261035a5760206040515f8152f35b3461035a576104ed7f369218bfcde6ec42d1b5ea78248cf95b505e00d279063b66ca5d57e8ea85cc7361125836610c14565b5f51602061417e5f395f51905f525f525f51602061419e5f395f51905f526020526112a9610e4f610a52337fab71e3f32666744d246edff3f96e4bdafee2e9867098cdd118a979a7464786a8610a3d565b6113e2575b6004811015806113d6575b6112c290612457565b6112dc6112d0368385611f67565b602081519101206136b8565b928391611307836113026112f8825f52601f60205260405f2090565b5460d01c42101590565b61248c565b61131083613ba4565b506113206020601d5411156124a6565b611352611347611341611338601c5463ffffffff1690565b63ffffffff1690565b42612017565b65ffffffffffff1690565b936113b261135f866124c1565b61138b61136a611d9d565b3381529165ffffffffffff8916602084015265ffffffffffff166040830152565b611396368585611f67565b60608201526113ad865f52601f60205260405f2090565b612564565b6113c3604051928392339784612691565b0390a36040519081529081906020820190565b506108008111156112b9565b6113ea6127fd565b6112ae565b6105eb9092919260c08060e083019561ffff815116845261ffff602082015116602085015261ffff604082015116604085015261ffff606082015116606085015263ffffffff608082015116608085015261145760a082015160a086019063ffffffff169052565b01516001600160401b0316910152565b3461035a575f36600319011261035a575f60c060405161148681611d61565b8281528260208201528260408201528260608201528260808201528260a082015201526104ed6040516114b881611d61565b61153a61152a60015461ffff8116845261ffff8160101c1660208501526114ed61ffff8260201c16604086019061ffff169052565b61ffff603082901c16606085015263ffffffff604082901c16608085015263ffffffff606082901c1660a085015260801c6001600160401b031690565b6001600160401b031660c0830152565b604051918291826113ef565b3461035a57602036600319011261035a576004356001600160401b03811161035a573660238201121561035a5780600401356001600160401b03811161035a573660248260051b8401011161035a57602461082a92016126b3565b63ffffffff81160361035a57565b35906105eb826115a1565b3461035a57602036600319011261035a576004356115d7816115a1565b6115e46107003636611f24565b63ffffffff811662278d00811161163e57601c805463ffffffff1916909117905560405163ffffffff90911681527f98c16bc82d0966a125683b44a0de98dbf89dec4b77b9110ff6a3c79ac6a78ae4908060208101610696565b6040516305519d6f60e51b815260206004820152600560248201526464656c617960d81b6044820152606490fd5b3461035a57602036600319011261035a5760043561169e81611699815f52601e60205260405f2054151590565b6126ed565b5f818152601f6020526040902080546116bf906001600160a01b0316611038565b3314908115611790575b8115611713575b5015611706575b6116e0816137dc565b7f7a168f30d6a7a3b7aa2e211c067c04bde31169a0f3171a98084508204bc560945f80a2005b61170e6127fd565b6116d7565b5f5160206141fe5f395f51905f525f525f51602061419e5f395f51905f526020529050611763610a52337f18476f5b3d6d00091ddd56161ac5e9ba807d29b59f48f8df98938ee352a7cf23610a3d565b9081611771575b505f6116d0565b61178a91506117856001610e4f9201611e40565b613751565b5f61176a565b90506117a0815460d01c42101590565b906116c9565b3461035a57602036600319011261035a5760ff6117c16106ca565b165f52600b602052602060ff60405f2054166040519015158152f35b3461035a57604036600319011261035a576004356117fa816105d4565b60243590611807826105d4565b6118146107003636611f24565b61ffff8116918215158061191f575b156118ec576118c161187e610b717f0cc41d0f59d9a0337abbc3a136965fe2517990530285aaff7d2952ec6564a1bc95611873611861610b7161331b565b9161ffff871692818082119118021890565b818082109118021890565b5f805461ffff60a01b60a09390931b9290921665ffffffffffff60a01b1990921661ffff60c01b60c086901b161761ffff60b01b60b087901b1617919091179055565b5f546040805161ffff60a09390931c8316815293821660208501529116908201528060608101610696565b6040516305519d6f60e51b815260206004820152600a6024820152696d696e4665655261746560b01b6044820152606490fd5b5061ffff8116831115611823565b3461035a575f36600319011261035a57602061037c612e12565b3461035a575f36600319011261035a5761ffff60085460081c16612710036127108111610ac35760209061ffff60405191168152f35b3461035a5760e036600319011261035a5761199b6107003636611f24565b61082a6004613191565b3461035a57604036600319011261035a5761082a6024356004356119c8826107e4565b5f5160206141fe5f395f51905f528114611a0c575b611a07611a02825f525f51602061419e5f395f51905f52602052600160405f20015490565b612917565b612b3a565b611a196107003636611f24565b6119dd565b3461035a57602036600319011261035a57600435611a3a6128a8565b611a45811515612706565b6040518181527f32173d8e51cec3a6fe484b7a1c3febe760cdf96e03d4cca36a43563a4333e83860203392a25f80546040516323b872dd60e01b835233600452306024526044939093526001600160a01b0316919060209060648180865af160015f5114811615611add575b6040919091525f60605215611ac257005b635274afe760e01b5f526001600160a01b031660045260245ffd5b6001811516611af3573d15833b15151616611ab1565b503d5f823e3d90fd5b3461035a575f36600319011261035a5760206040517f65d7a28e3265b37a6474929f336521b332c1681b933f6cb9f3376673440d862a8152f35b3461035a57602036600319011261035a5761082a600435612a06565b3461035a575f36600319011261035a5760206040517f3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d078152f35b3461035a575f36600319011261035a5760206040515f51602061417e5f395f51905f528152f35b3461035a5761010036600319011261035a5761082a600435611c77611bd736610dbe565b91611be56107003636611f24565b6040516020810190611c5e60015461ffff8116845261ffff8160101c16604084015261ffff8160201c166060840152611c2b6080840161ffff8360301c1661ffff169052565b604081901c63ffffffff1660a0840152606081901c63ffffffff1660c084015260801c6001600160401b031660e0830152565b60e08152611c6e61010082611d7c565b5190201461271c565b613191565b3461035a57602036600319011261035a57600435611c98612732565b611ceb65ffffffffffff6020611cad84612bc0565b80516024805493909201516001600160901b03199093166001600160601b0391909116179290911660601b65ffffffffffff60601b16919091179055565b336001600160601b0360a01b60235416176023556040519081527f7c89db857f7b68bc38f2472be538be4eba685bc669fd331b1ec2b11eec9c2f1860203392a2005b634e487b7160e01b5f52604160045260245ffd5b608081019081106001600160401b03821117611d5c57604052565b611d2d565b60e081019081106001600160401b03821117611d5c57604052565b90601f801991011681019081106001600160401b03821117611d5c57604052565b604051906105eb608083611d7c565b604051906105eb604083611d7c565b906105eb6040519283611d7c565b6001600160401b038111611d5c5760051b60200190565b634e487b7160e01b5f52603260045260245ffd5b80518210156108ea5760209160051b010190565b90600182811c92168015611e36575b6020831014611e2257565b634e487b7160e01b5f52602260045260245ffd5b91607f1691611e17565b9060405191825f825492611e5384611e08565b8084529360018116908115611ebc5750600114611e78575b506105eb92500383611d7c565b90505f9291925260205f20905f915b818310611ea05750509060206105eb928201015f611e6b565b6020919350806001915483858901015201910190918492611e87565b9050602092506105eb94915060ff191682840152151560051b8201015f611e6b565b90604051611eeb81611d41565b6060611f1f600183958054828060a01b038116865265ffffffffffff8160a01c16602087015260d01c604086015201611e40565b910152565b9190916001600160401b038111611d5c57604051611f4c601f8301601f191660200182611d7c565b8093828252821161035a5781815f9384602080950137010152565b9291926001600160401b038211611d5c5760405191611f90601f8201601f191660200184611d7c565b82948184528183011161035a578281602093845f960137010152565b634e487b7160e01b5f52601160045260245ffd5b61271001908161271011610ac357565b90610e108201809211610ac357565b9060218201809211610ac357565b9060018201809211610ac357565b9060028201809211610ac357565b6050019081605011610ac357565b91908201809211610ac357565b1561202c5750565b63601b19c960e11b5f5260045260245ffd5b634e487b7160e01b5f525f60045260245ffd5b81810292918115918404141715610ac357565b5f5b600781106120715750565b5f600d820155600101612066565b61271003906127108211610ac357565b5f19810191908211610ac357565b91908203918211610ac357565b156120b157565b6040516305519d6f60e51b815260206004820152600860248201526737b832b930ba37b960c11b6044820152606490fd5b156120e957565b6040516305519d6f60e51b81526020600482015260056024820152643a37b5b2b760d91b6044820152606490fd5b9060058110156108ea5760051b0190565b9361217b939092611c7792610c619061214b6001600160a01b03891615156120aa565b6121606001600160a01b0382163b15156120e2565b60018060a01b03166001600160601b0360a01b5f5416175f55565b612183613b21565b61218b613b21565b61219560a0611dbb565b905f82525f51602061415e5f395f51905f5260208301527f3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d0760408301527f65d7a28e3265b37a6474929f336521b332c1681b933f6cb9f3376673440d862a60608301525f51602061417e5f395f51905f5260808301525f5b6005811061222b5750506008805462ffffff19166213880217905550565b806122428361223c60019487612117565b51612a92565b500161220d565b5f5461ffff8160b01c1691821561226c5761ffff808360a01c16939260c01c1690565b91505061227761331b565b9060019060c890565b1561228757565b636f2f431160e01b5f52600f60045260245ffd5b60078110156108ea57600d01905f90565b6122b581612bc0565b90600160ff6122ca601c5460ff9060201c1690565b161161238a575b506002546001600160601b03168061237b575b505f5b600781106122f957506105eb90612c43565b8061230560019261229b565b50805460c01c4210156123755761236f9061234261232a86516001600160601b031690565b9154916001600160601b03808085165b16911661365f565b6001600160601b038061233a61235f88516001600160601b031690565b9360601c6001600160601b031690565b016122e7565b5061236f565b61238490613554565b5f6122e4565b906123f9906123a061239b33611038565b613c0d565b506123b0600f6020541115612280565b335f9081526022602052604090208151815460209093015165ffffffffffff60601b60609190911b166001600160901b03199093166001600160601b0390911617919091179055565b60405190815233907f4dfb055d584a4dcf9fd45b85487bb5e9b8663c0e2ca05846e88f4fbbd4dd450e90602090a261242f61336f565b6001600160601b0361244882516001600160601b031690565b1615612454575f6122d1565b50565b1561245e57565b6040516305519d6f60e51b81526020600482015260056024820152641a5b9c1d5d60da1b6044820152606490fd5b156124945750565b63197c793f60e21b5f5260045260245ffd5b156124ad57565b63646ed64b60e01b5f52602060045260245ffd5b65ffffffffffff621275009116019065ffffffffffff8211610ac357565b916124f89183549060031b91821b915f19901b19161790565b9055565b5f5b82811061250a57505050565b5f828201556001016124fe565b91601f821161252557505050565b80821161253157505050565b6105eb925f5260205f20916020601f830160051c921061255c575b601f82910160051c0391016124fc565b5f915061254c565b8151602083015160408401516001600160a01b0390921660a09190911b65ffffffffffff60a01b161760d09190911b6001600160d01b0319161781556060909101518051909291600101906001600160401b038111611d5c576125d1816125cb8454611e08565b84612517565b6020601f821160011461260c5781906124f89394955f92612601575b50508160011b915f199060031b1c19161790565b015190505f806125ed565b601f1982169061261f845f5260205f2090565b915f5b81811061265957509583600195969710612641575b505050811b019055565b01515f1960f88460031b161c191690555f8080612637565b9192602060018192868b015181550194019201612622565b908060209392818452848401375f828201840152601f01601f1916010190565b60409065ffffffffffff6126b095931681528160208201520191612671565b90565b916126bc61284c565b5f5b828110156126e7576001906126e18160051b8601356126dc816107e4565b6136dd565b016126be565b50915050565b156126f55750565b623d0d4760e01b5f5260045260245ffd5b1561270d57565b631f2a200560e01b5f5260045ffd5b1561272357565b637e9d79c160e11b5f5260045ffd5b335f9081527f3ea854beb2150dc1b37dfd157cd9761ca9839801f8a9e6a9f5768b344526e120602052604090205460ff161561276a57565b63e2517d3f60e01b5f52336004525f51602061415e5f395f51905f5260245260445ffd5b335f9081527f75442b0a96088b5456bc4ed01394c96a4feec0f883c9494257d76b96ab1c9b6b602052604090205460ff16156127c657565b63e2517d3f60e01b5f52336004527f65d7a28e3265b37a6474929f336521b332c1681b933f6cb9f3376673440d862a60245260445ffd5b335f9081527fb7db2dd08fcb62d0c9e08c51941cae53c267786a0b75803fb7960902fc8ef97d602052604090205460ff161561283557565b63e2517d3f60e01b5f52336004525f60245260445ffd5b335f9081527fab71e3f32666744d246edff3f96e4bdafee2e9867098cdd118a979a7464786a8602052604090205460ff161561288457565b63e2517d3f60e01b5f52336004525f51602061417e5f395f51905f5260245260445ffd5b335f9081527f1e8c4920ddc559c39a77379e501bd8d5349fc1b24d14b05de3e54d9cec19adb7602052604090205460ff16156128e057565b63e2517d3f60e01b5f52336004527f3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d0760245260445ffd5b5f8181525f51602061419e5f395f51905f526020908152604080832033845290915290205460ff16156129475750565b63e2517d3f60e01b5f523360045260245260445ffd5b6129665f612917565b63ffffffff601c5416156124545761297d906136b8565b805f52601f60205265ffffffffffff8060405f206129a9846129a3835460d01c42101590565b156126ed565b5460a01c16168042106129e657506129c0816137dc565b7f1277662f4b42b8a4069e99fb5e41ce8919d3c621156090ac08fb11adbcec66f95f80a2565b90428203918211610ac357637d3daf7b60e01b5f5260045260245260445ffd5b612a1c5f51602061417e5f395f51905f52612917565b63ffffffff601c54161561245457612a33906136b8565b805f52601f60205265ffffffffffff8060405f20612a59846129a3835460d01c42101590565b5460a01c1616804210612a7057506129c0816137dc565b428103908111610ac357637d3daf7b60e01b5f5260049190915260245260445ffd5b5f8181525f51602061419e5f395f51905f52602090815260408083206001600160a01b038616845290915290205460ff16612b34575f8181525f51602061419e5f395f51905f52602090815260408083206001600160a01b03861684529091529020805460ff1916600117905533916001600160a01b0316907f2f8788117e7eff1d82e926ec794901d17c78024a50270940304540a733656f0d5f80a4600190565b50505f90565b906126b0915f51602061415e5f395f51905f52810361385757612b656001600160a01b038316613d04565b50613857565b6009548110156108ea5760095f5260205f2001905f90565b80548210156108ea575f5260205f2001905f90565b60405190604082018281106001600160401b03821117611d5c576040525f6020838281520152565b612bc8612b98565b5080151580612c32575b15612c04576001600160601b038060405192612bef604085611d7c565b161681524265ffffffffffff16602082015290565b6040516305519d6f60e51b8152602060048201526005602482015264707269636560d81b6044820152606490fd5b506001600160601b03811115612bd2565b8051602091820151600280546001600160901b03191660609290921b65ffffffffffff60601b16919091176001600160601b039290921691821790556040519081527f66cbca4f3c64fecf1dcb9ce094abcf7f68c3450a1d4e3a8e917dd621edb4ebe09190a1565b9190612cb781846139eb565b15612e035760035460ff8111612dec577fc4ec0383c068381e3a7149b02f10df4dd7a94a9aec7754a3835c25c3593ea51660ff6040519260208452169180612d03602082018689612671565b0390a2600354600160401b811015611d5c57806001612d2792016003556003612b83565b919091612de7576001600160401b038111611d5c57612d4a816125cb8454611e08565b5f601f8211600114612d835781906124f89394955f92612d785750508160011b915f199060031b1c19161790565b013590505f806125ed565b601f19821694612d96845f5260205f2090565b915f5b878110612dcf575083600195969710612db657505050811b019055565b01355f19600384901b60f8161c191690555f8080612637565b90926020600181928686013581550194019101612d99565b61203e565b6306dfcc6560e41b5f52600860045260245260445ffd5b63fa62e17960e01b5f5260045ffd5b6003545f198101908111610ac35760ff1690565b356126b0816105d4565b15612e3757565b6040516305519d6f60e51b815260206004820152600e60248201526d6c6f616e546f56616c756542707360901b6044820152606490fd5b15612e7557565b6040516305519d6f60e51b815260206004820152601760248201527f6c69717569646174696f6e5468726573686f6c644270730000000000000000006044820152606490fd5b356126b0816115a1565b15612ecc57565b6040516305519d6f60e51b81526020600482015260096024820152686d617850696e41676560b81b6044820152606490fd5b15612f0557565b6040516305519d6f60e51b815260206004820152600b60248201526a6d6178507269636541676560a81b6044820152606490fd5b6001600160401b0381160361035a57565b356126b081612f39565b15612f5b57565b6040516305519d6f60e51b815260206004820152600f60248201526e6d696e4465706f73697456616c756560881b6044820152606490fd5b6130a260c06105eb928035612fa7816105d4565b60015461ffff63ffff00006020850135612fc0816105d4565b60101b1692169063ffffffff191617176001556130046040820135612fe4816105d4565b60019065ffff0000000082549160201b169065ffff000000001916179055565b61303761301360608301612e26565b60019067ffff00000000000082549160301b169067ffff0000000000001916179055565b61306861304660808301612ebb565b60019063ffffffff60401b82549160401b169063ffffffff60401b1916179055565b61309c61307760a08301612ebb565b6001805463ffffffff60601b191660609290921b63ffffffff60601b16919091179055565b01612f4a565b6001805467ffffffffffffffff60801b191660809290921b67ffffffffffffffff60801b16919091179055565b35906105eb82612f39565b6105eb9092919260c06131838160e084019661ffff81356130fa816105d4565b16855261ffff602082013561310e816105d4565b16602086015261ffff6040820135613125816105d4565b16604086015261314561313a606083016105e0565b61ffff166060870152565b613161613154608083016115af565b63ffffffff166080870152565b61317d61317060a083016115af565b63ffffffff1660a0870152565b016130cf565b6001600160401b0316910152565b6132af7f6ee310a0ed7faeada349ebd4874afa8a95eac0e6ca08611c16ba5e5fb4fb9865916131f06131c8610b7160208401612e26565b6131e08161ffff6131d886612e26565b161115612e30565b80151590816132b4575b50612e6e565b61320c63ffffffff61320460808401612ebb565b161515612ec5565b61322561321e61133860a08401612ebb565b1515612efe565b6132446001600160401b0361323c60c08401612f4a565b161515612f54565b61327c61324f613ab6565b6002805467ffffffffffffffff60901b191660909290921b67ffffffffffffffff60901b16919091179055565b600280546001600160d01b03164260d01b6001600160d01b0319161790556132a381612f93565b604051918291826130da565b0390a1565b6132d691506132d06132cb610b7160408701612e26565b611fc0565b90612051565b6305f5e10010155f6131ea565b9081602091031261035a575190565b6040513d5f823e3d90fd5b15613306575050565b63a17e11d560e01b5f5260045260245260445ffd5b5f5460a01c61ffff16806126b05750600590565b9061333982611dc9565b6133466040519182611d7c565b8281528092613357601f1991611dc9565b0190602036910137565b5f198114610ac35760010190565b613377612b98565b602054906133848261332f565b9061338e8361332f565b915f5f6133a761133860015463ffffffff9060601c1690565b8682106134b6575050601c5460201c60ff16928382106134ad575092613436613484936134726134538861343c876134366126b09b6133e86134789b613c7d565b506133f28a613c7d565b5061341c61342f8261342861342261340a838b61209d565b61341c6134168561208f565b60011c90565b90612017565b87611df4565b519761209d565b9160011c90565b90611df4565b519061345f6134536002546001600160601b031690565b6001600160601b031690565b8180821191180218818082109118021890565b9661209d565b5165ffffffffffff1690565b61349e61348f611dac565b6001600160601b039094168452565b65ffffffffffff166020830152565b94505050505090565b90916134dd6134c484614017565b6001600160a01b03165f90815260226020526040902090565b546134f3606082901c65ffffffffffff16611347565b90836134ff834261209d565b1161354957916001600160601b03613540926135236001956001600160601b031690565b9061352e888c611df4565b521661353a8688611df4565b52613361565b925b01906133a7565b505091600190613542565b6105eb90613568600761025842040661229b565b5090613578825460c01c42101590565b8081159182613643575b613620575b906135ff575b6135cb575b506135ab61359f42611fd0565b6001600160401b031690565b81546001600160c01b031660c09190911b6001600160c01b031916179055565b81546bffffffffffffffffffffffff60601b191660609190911b6bffffffffffffffffffffffff60601b161781555f613592565b506001600160601b0380835460601c16166001600160601b0382161161358d565b83546bffffffffffffffffffffffff19166001600160601b038416178455613587565b506001600160601b038454166001600160601b03841610613582565b818110156136b15780825b6127108202918083046127101490151715610ac3576136939061ffff60085460081c1690612051565b1161369c575050565b63089e191b60e01b5f5260045260245260445ffd5b818161366a565b60405160208101913383526040820152604081526136d7606082611d7c565b51902090565b6001600160a01b03165f818152600a602052604090205460ff1661245457805f52600a60205260405f20600160ff19825416179055600954600160401b811015611d5c578060016137319201600955612b6b565b81546001600160a01b0360039290921b91821b191692901b919091179055565b6024810151815160248110159283613783575b50508161376f575090565b5f5160206141fe5f395f51905f5291501490565b602001519192506001600160e01b0319821691600482106137bc575b50506001600160e01b03191663d547741f60e01b14905f80613764565b6001600160e01b031960049290920360031b82901b161690505f8061379f565b6137e581613d9f565b505f52601f602052600160405f205f8155016138018154611e08565b908161380b575050565b81601f5f931160011461381c575055565b8183526020832061383991601f0160051c841901906001016124fc565b808252602082209081548360011b9084198560031b1c191617905555565b5f8181525f51602061419e5f395f51905f52602090815260408083206001600160a01b038616845290915290205460ff1615612b34575f8181525f51602061419e5f395f51905f52602090815260408083206001600160a01b03861684529091529020805460ff1916905533916001600160a01b0316907ff6391f5c32d9c69d2a47ea670b442974b53935d1edc7fd64eb21e047a839171b5f80a4600190565b6020545f5b81811061390b5750505f602055565b6020548110156108ea577fc97bfaf2f8ee708c303a06d134f5ecd8389ae0432af62dc132a24118292866bb8101545f908152602160205260408120556001016138fc565b356001600160f01b031981169291906002821061396a575050565b6001600160f01b031960029290920360031b82901b16169150565b909291928360021161035a57831161035a57600201916001190190565b909291928360011161035a57831161035a57600101915f190190565b9093929384831161035a57841161035a578101920390565b90156108ea5790565b908210156108ea570190565b9060218114613aad57613a1391613a3091613a06601e611dc9565b9160405194859384611d7c565b601e8352601f19613a24601e611dc9565b01366020850137613e6f565b9190611cd960f21b6001600160f01b0319613a4b858461394f565b1603613aa65782613a6593613a5f92613985565b90613e6f565b600181149182613a7457505090565b600d60fb1b92506001600160f81b031991613aa191613a9391906139d6565b356001600160f81b03191690565b161490565b5050505f90565b6126b091613e24565b6002546001600160401b038160901c169061ffff60015460301c169060d01c4203428111610ac357613ae791612051565b8101809111610ac3576001600160401b038111613b0a576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b60ff5f5160206141de5f395f51905f525460401c1615613b3d57565b631afcd79f60e31b5f5260045ffd5b916040519163a9059cbb60e01b5f5260018060a01b031660045260245260205f60448180865af160015f5114811615613b8e575b60409190915215611ac25750565b6001811516611af3573d15833b15151616613b80565b5f818152601e6020526040902054613c0857601d54600160401b811015611d5c57613bf1613bdb826001859401601d55601d612b83565b819391549060031b91821b915f19901b19161790565b9055601d54905f52601e60205260405f2055600190565b505f90565b5f81815260216020526040902054613c0857602054600160401b811015611d5c57600181016020556020548110156108ea5760205f527fc97bfaf2f8ee708c303a06d134f5ecd8389ae0432af62dc132a24118292866bb01819055602054905f52602160205260405f2055600190565b6126b060016020835160051b840101602084016140b4565b601d548110156108ea57601d5f527f6d4407e7be21f808e6509aa9fa9143369579dd7d760fe20a2c09680fc146134f015490565b80548015613cf0575f190190613cdf8282612b83565b8154905f199060031b1b1916905555565b634e487b7160e01b5f52603160045260245ffd5b5f81815260216020526040902054908115612b34575f19820190828211610ac3576020545f19810193908411610ac35783835f95613d5e9503613d64575b505050613d4f6020613cc9565b6021905f5260205260405f2090565b55600190565b613d4f613d9091613d86613d7c613d96956020612b83565b90549060031b1c90565b9283916020612b83565b906124df565b555f8080613d42565b5f818152601e6020526040902054908115612b34575f19820190828211610ac357601d545f19810193908411610ac35783835f95613d5e9503613df9575b505050613dea601d613cc9565b601e905f5260205260405f2090565b613dea613d9091613e11613d7c613e1b95601d612b83565b928391601d612b83565b555f8080613ddd565b90156108ea576001600160f81b0319903516600160f91b8114908115613e48575090565b600360f81b14919050565b359060208110613e61575090565b5f199060200360031b1b1690565b6022925f60015b84613e8082611fdf565b1080613ffa575b15613f2a57613ebc613eb4613e9b83611fed565b613eac613ea785611fed565b611fdf565b9088886139be565b919093613361565b92600f84118015613f17575b613f0a57613ee6613ee083613eec94610e4f946139a2565b90613e53565b85614054565b613eff5785613efa91612017565b613e76565b505050915050905f90565b5050505050915050905f90565b50613f25610e4f8383613e24565b613ec8565b929450905082613f3983611ffb565b11613ff257613f54613f4e613a9385876139d6565b60f81c90565b9060ff80613f69613f4e613a9387898b6139df565b9316921690826050109283613fe7575b5082613fd4575b505080613fa8575b15613fa1579181613f9b610c3e94611ffb565b916139be565b5050905f90565b50605760f91b6001600160f81b0319613fcd613a93613fc685611fed565b86886139df565b1614613f88565b613fdf919250612009565b145f80613f80565b82101592505f613f79565b505050905f90565b50602160ff614010613f4e613a93858a8a6139df565b1614613e87565b6020548110156108ea5760205f527fc97bfaf2f8ee708c303a06d134f5ecd8389ae0432af62dc132a24118292866bb01546001600160a01b031690565b905f5b6140618184611df4565b511515806140a0575b1561407d5761407890613361565b614057565b9190918261408b8284611df4565b5114613aa65761409a91611df4565b52600190565b50816140ac8285611df4565b51141561406a565b9190915b6020818403116140c757505050565b80518190602083015b85811061411c57505081518151835281526020810191818503601f19018183031015614109576141019184916140b4565b905b906140b8565b92809461411692936140b4565b91614103565b80518560011461413a57634e487b7160e01b5f52605160045260245ffd5b8211614149575b6020016140d0565b60209283018051825182528252925061414156feda2b0f370bd2974923a71e73c465a6368d3708f6b738cc46b9a1ac650e1de010189ab7a9244df0848122154315af71fe140f3db0fe014031783b0946b8c9d2e302dd7bc7dec4dceedda775e58dd541e08a116c6c53815c0bd028192f7b626800cd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f03300f0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a0055435dd261a4b9b3364963f7738a7a662ad9c84396d64be3365284bb7f0a5041a164736f6c6343000825000af0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00",
}

// LendAdministration is an auto generated Go binding around an Ethereum contract.
type LendAdministration struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *LendAdministration) GetABI() abi.ABI {
	return c.abi
}

// NewLendAdministration creates a new instance of LendAdministration.
func NewLendAdministration() *LendAdministration {
	parsed, err := LendAdministrationMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &LendAdministration{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *LendAdministration) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// LendCustodyMetaData contains all meta data concerning the LendCustody contract.
var LendCustodyMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"address\",\"name\":\"administration\",\"type\":\"address\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"}]",
	ID:  "LendCustody",
	Bin: "0x60a03461011e57601f613a0438819003918201601f19168301916001600160401b038311848410176101225780849260209460405283398101031261011e57516001600160a01b03811680820361011e575f5160206139e45f395f51905f525460ff8160401c1661010f576002600160401b03196001600160401b038216016100b9575b50813b156100a757506080526040516138ad9081610137823960805181612af40152f35b635c93ff2f60e11b5f5260045260245ffd5b6001600160401b0319166001600160401b039081175f5160206139e45f395f51905f52556040519081527fc7f505b2f371ae2175ee4913f4499e1f2633a7b5936321eed1cdaeb6115181d290602090a15f610083565b63f92ee8a960e01b5f5260045ffd5b5f80fd5b634e487b7160e01b5f52604160045260245ffdfe6080604052600436101561004f575b3461004b5761004361001f36611d65565b61002c60405191826119d6565b368152365f60208301375f60203683010152612ae9565b602081519101f35b5f80fd5b5f3560e01c806321d4709c14611553578063297251bd146114455780634083c32a1461142857806346c43c75146112af578063597b4b0d146112305780635c975abb146111ef57806366f73da01461110657806371085bee146110a657806372059277146107815780638825ad3b1461066d578063b105d27414610554578063ce4e07d9146103bc578063e66eefc8146103855763fc3863680361000e573461004b576100fb366117dc565b600754828103908111150290818082109118021890610119826119f7565b9161012760405193846119d6565b808352610136601f19916119f7565b015f5b81811061036e5750505f915f925b81518410156103075761016261015d8585611a6f565b611a7c565b90549060031b1c9381610173611b20565b9561017d81611ebf565b90610186611ae4565b50610190816121b0565b505f828152600560205260409020549163ffffffff60a084901c1663ffffffff198216176101bd8261224b565b93604051916101cb83611984565b838352602083015263ffffffff831660408301526001600160a01b038116606083015260c081901c66ffffffffffffff16608083015260f81c60a082015260078310156102f3576040936001600160401b039360c0830152151560e08201528a526102816102398583612d58565b509461024960208d019687612710565b8054928c858560081c1696879101528c606061026760028501611ba6565b9101528c608086610278858561273c565b1691015261277e565b60a08b015260481c1660c089015281519460068610156102f3576003600196146102bc575b505050946102b48285611ad0565b520192610147565b156102da575b82116102d0575b80806102a6565b600490525f6102c9565b91506001600160401b036102ec613486565b16916102c2565b634e487b7160e01b5f52602160045260245ffd5b506040518091602082016020835281518091526040830190602060408260051b8601019301915f905b82821061033f57505050500390f35b9193600191939550602061035e8192603f198a8203018652885161185e565b9601920192018594939192610330565b602090610379611b20565b82828701015201610139565b3461004b57602036600319011261004b576103b86103a4600435611c46565b604051918291602083526020830190611816565b0390f35b3461004b57602036600319011261004b576004356103d8611b20565b505f6103e2611b20565b906103ec83611ebf565b926103f5611ae4565b506103ff816121b0565b505f8281526005602052604090205463ffffffff60a082901c1663ffffffff198416179161042c8461224b565b916040519361043a85611984565b858552602085015263ffffffff851660408501526001600160a01b038116606085015260c081901c66ffffffffffffff16608085015260f81c60a084015260078110156102f35760c0830152151560e082015283526001600160401b036104a18583612d58565b50946104b1602086019687612710565b6104eb815491838360081c16948560408901526104d060028301611ba6565b6060890152846104e0838361273c565b16608089015261277e565b60a086015260481c1660c084015283519360068510156102f35760036103b89514610528575b50505060405191829160208352602083019061185e565b9091506001600160401b0361053b613486565b1680921061054a575b80610511565b6004905283610544565b3461004b57610562366117dc565b600754828103908111150290818082109118021890610580826119f7565b9161058e60405193846119d6565b80835261059d601f19916119f7565b015f5b8181106106565750505f5b82518110156105ef57806105d36105c761015d60019486611a6f565b90549060031b1c611c46565b6105dd8286611ad0565b526105e88185611ad0565b50016105ab565b826040518091602082016020835281518091526040830190602060408260051b8601019301915f905b82821061062757505050500390f35b919360019193955060206106468192603f198a82030186528851611816565b9601920192018594939192610618565b602090610661611aac565b828287010152016105a0565b3461004b5761069b61067e366117dc565b600792919254838103908111150290818082109118021882611a6f565b905b8181106106a657005b806106b2600192611a7c565b90549060031b1c6106c281611c46565b61ffff6040820151161561077a5766ffffffffffffff7f643ca3737d2a6cddead796d5b84cb2760daf9205932a6de580331f6deae5ab1791835f52600560205261077060405f205491855f5260066020526001600160401b0360405f205460081c169060208151910151916040519586958a87528b8060a01b03811660208801528060f81c604088015260c01c166060860152608085015260a084015260e060c084015260e08301906117f2565b0390a25b0161069d565b5050610774565b3461004b57604036600319011261004b576004356024359066ffffffffffffff82169182810361004b57604051632474521560e21b81525f6004820152336024820152602081604481305afa90811561109b575f91611061575b501561104a57815f52600560205260405f2092604051936107fb8561194e565b546001600160a01b0381168552604081811b6001600160e01b031916602087015260c082901c66ffffffffffffff1690860190815260f89190911c6060860190815294610847856121b0565b600782989210156102f35760038811611037576108638761224b565b156110245760ff610872612441565b9251169160ff8116809310156110115760f0861180610ff8575b600a66ffffffffffffff875116049015610fd8575083516108b691906001600160a01b0316612455565b976109036108fe6108c68a612511565b6108da8a66ffffffffffffff8a5116611a3f565b9066ffffffffffffff604051926108f084611969565b1682528c6020830152612591565b6126ac565b9463ffffffff1986169361092b8966ffffffffffffff60018060a01b03895116945116611a3f565b5f868152600560205260409020549091906001600160a01b031680610fc25750604051926109588461194e565b835260e088901b6001600160e01b031916602080850191825266ffffffffffffff9093166040808601918252606086019384525f89815260058652818120965193519251945192821c63ffffffff60a01b166001600160a01b039485161760c09590951b66ffffffffffffff60c01b169490941760f89290921b6001600160f81b03191691909117909455600c83528382208c90558751168152600490915220805465ff00000000001916650100000000001781559060021901610fa8575b50505060018060a01b03815116805f526004602052610a3860405f20613235565b90805f52600460205263ffffffff60405f2091610a5e83549360ff8560201c1690613778565b929093168203610ded575b5050610aa864e8d4a5100091610aa361ffff60015460101c16916001600160401b036bffffffffffffffffffffffff6002541691166127c1565b6127c1565b83516001600160a01b03169291900410610ddb575060408593927f933caf9684ca7cdaea750718fe08d0fe8bd22c2dd3d83be56e852c52fbe22ae39260018060a01b039051169382519182526020820152a35f828152600660205260409020805466ffffffffffffff60901b191660909290921b66ffffffffffffff60901b16919091179055610b37826132f3565b82519015610dc95750805f52600660205260405f20610bc6610b57612441565b610b5f612006565b835468ffffffffffffffffff19164360081b68ffffffffffffffff00161760061784559083547fffffffff0000ffffffffffffffff000000000000000000ffffffffffffffffff1660889190911b60ff60881b161760d09190911b61ffff60d01b16178255565b610bcf8261201d565b6001820155825192600282016001600160401b038511610cd257610bf38154611b6e565b94601f8611610d7a575b8495505f949394506020601f8211600114610cf15791817f4e9dabaad8870e263e40fc5b17527edd67442d64cf66a69de35e61696936b76a9492610c84945f91610ce6575b508160011b915f199060031b1c19161790555b610c62600754958561273c565b6001600160401b036040519384938885526080602086015260808501906117f2565b911660408301525f60608301520390a268010000000000000000811015610cd257610cb8816001610cce9301600755611a7c565b819391549060031b91821b915f19901b19161790565b9055005b634e487b7160e01b5f52604160045260245ffd5b905083015189610c42565b601f19821690835f52805f20915f5b818110610d5f575092610c849492600192827f4e9dabaad8870e263e40fc5b17527edd67442d64cf66a69de35e61696936b76a989610610d47575b5050811b019055610c55565b8501515f1960f88460031b161c191690558980610d3b565b82870151845589975060019093019260209283019201610d00565b80861115610bfd57815f5260205f20601f820160051c9060208310610dc1575b810196601f0160051c035f5b818110610db4575050610bfd565b5f88820155600101610da6565b5f9150610d9a565b633e95cb7560e01b5f5260045260245ffd5b63bff469f760e01b5f5260045260245ffd5b9793885f9a96929a98949897939752600460205260405f209788549763ffffffff89168c189863ffffffff8d169063ffffffff1916178a555f5b89811c8015610eeb5760011615610ee6578a5463ffffffff16811c60011615610ea857610e578160018d01611a5f565b90549060031b1c8c7f8e9e9ec9a9955ad2d73436bf98dae0a111631b78c00029b9f4973d4c9073cdd45f80a35b5f198114610e9457600101610e27565b634e487b7160e01b5f52601160045260245ffd5b610eb58160018d01611a5f565b90549060031b1c8c7faa83d2ae73881a41861f0a604955dcd924aa035814217fa96b67ea157d20883a5f80a3610e84565b610e84565b50509397909498509990949891959916610f06575b80610a69565b805f526004602052610f1a60405f20613235565b91610f3e6bffffffffffffffffffffffff600254166001600160401b0383166127c1565b9161271092838102938185041490151715610e945764e8d4a510009384610aa894048103908111150280610f76575b50509150610f00565b60207f5b10f3e7864ee186745f5a6d22683eae47b2b416f3dbe9859ccfd7249fac749f91604051908152a28a80610f6d565b610fb8916001610cb89201611a5f565b9055868080610a17565b86633850f4f760e11b5f5260045260245260445ffd5b66ffffffffffffff90876321edf99b60e11b5f526004521660245260445ffd5b5066ffffffffffffff600a81875116041686111561088c565b8263d0f8462f60e01b5f5260045260245ffd5b86630128276f60e31b5f5260045260245ffd5b876329d78b3b60e21b5f5260045260245ffd5b63e2517d3f60e01b5f52336004525f60245260445ffd5b90506020813d602011611093575b8161107c602093836119d6565b8101031261004b5761108d90611a0e565b846107db565b3d915061106f565b6040513d5f823e3d90fd5b3461004b57602036600319011261004b5760043561ffff6110c682611ebf565b5460d01c166110e457806110dc6110e29261201d565b90611dea565b005b6110ed816120fc565b156110f457005b630c112aef60e21b5f5260045260245ffd5b3461004b57602036600319011261004b576004356001600160401b03811161004b573660238201121561004b578060040135906001600160401b03821161004b573660248360071b8301011161004b575f5b828110156110e257600781901b820160248101356001600160a01b03811692919083900361004b5760448101359260ff841680940361004b57608482013563ffffffff811680910361004b5760646111e993600196604051946323f9cc2f60e11b602087015260248601526044850152013560648301526084820152608481526111e360a4826119d6565b82611e57565b01611158565b3461004b575f36600319011261004b57602060ff7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f0330054166040519015158152f35b3461004b57602036600319011261004b576004356001600160401b03811161004b576112609036906004016117ac565b5f5b81811061126b57005b8061ffff61128561127f6001948688611a1b565b35611ebf565b5460d01c16611295575b01611262565b6112a96112a3828587611a1b565b356120fc565b5061128f565b3461004b57602036600319011261004b57600435604051632474521560e21b81525f6004820152336024820152602081604481305afa90811561109b575f916113ee575b501561104a5761130281611ebf565b602061130d83611f1a565b015160048110156102f357600114806113de575b806113c6575b156113b35761137f611337612006565b82544360081b68ffffffffffffffff00167fffffffff0000ffffffffffffffffffffffffffffffffff0000000000000000ff9091161760d09190911b61ffff60d01b16178255565b600161138a8361201d565b9101557fa7ed727cc80f8618bb2739be7b4759ffeeef6ee136845c7b6eb19a3b33a115195f80a2005b506336ccaefb60e11b5f5260045260245ffd5b5060ff81541660078110156102f35760061415611327565b5061ffff815460d01c1615611321565b90506020813d602011611420575b81611409602093836119d6565b8101031261004b5761141a90611a0e565b826112f3565b3d91506113fc565b3461004b575f36600319011261004b576020600754604051908152f35b3461004b57604036600319011261004b576004356001600160401b03811161004b573660238201121561004b5780600401356001600160401b03811161004b573660248260061b8401011161004b576024356001600160401b03811161004b573660238201121561004b578060040135916001600160401b03831161004b576024820191602484369201011161004b5791601f8101601f1916905f5b848110156110e25760019061154d8160061b880160446040519163309f9dab60e11b6020840152602481013560248401520135604482015260606064820152846084820152848760a48301375f60a486830101526111e360a4828881010301601f1981018352826119d6565b016114e1565b3461004b57608036600319011261004b576004356024359063ffffffff821680920361004b576044359163ffffffff831680930361004b576064356001600160401b03811161004b576115aa9036906004016117ac565b90926115b581611c46565b518015939084156117a657505f8281526005602052604090205463ffffffff19831660a09190911c63ffffffff1617945b6115ef846119f7565b936115fd60405195866119d6565b808552602085019060051b82019136831161004b57905b8282106117965750505060405190631900987360e01b825260048201525f81602481610b7c5afa94851561109b575f915f9661176c575b5061165590612b2c565b938684511c6116eb575f945b84518610156116fa5761167d6116778787611ad0565b51612b2c565b9088871c6001166116ba576116b1906001926040519160208301526040820152604081526116ac6060826119d6565b6136cd565b955b0194611661565b8181146116eb576001916116e5916040519160208301526040820152604081526116ac6060826119d6565b956116b3565b63582f497d60e11b5f5260045ffd5b6044870151036116eb5715611712576110e291611dea565b5f828152600660205260409081902060018101839055805460ff60e01b1916600160e11b17905551908160409160027f82d486380f85c10e9a806d3943d37771fdac34854490f0363e52678d5f541d8894526020820152a2005b61178e91965061165592503d805f833e61178681836119d6565b810190611d80565b95909161164b565b8135815260209182019101611614565b946115e6565b9181601f8401121561004b578235916001600160401b03831161004b576020808501948460051b01011161004b57565b604090600319011261004b576004359060243590565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b9081518152606060ff8161183960208601516080602087015260808601906117f2565b9461ffff604082015116604086015201511691015290565b9060068210156102f35752565b908151805182526020810151602083015263ffffffff604082015116604083015260018060a01b0360608201511660608301526001600160401b03608082015116608083015260ff60a08201511660a083015260c08101519060078210156102f35760e09160c08401520151151560e08201526118e46020830151610100830190611851565b6001600160401b036040830151166101208201526101a06001600160401b0360c061194461192460608701516101c06101408801526101c08701906117f2565b8360808801511661016087015260a08701518682036101808801526117f2565b9401511691015290565b608081019081106001600160401b03821117610cd257604052565b604081019081106001600160401b03821117610cd257604052565b61010081019081106001600160401b03821117610cd257604052565b602081019081106001600160401b03821117610cd257604052565b606081019081106001600160401b03821117610cd257604052565b90601f801991011681019081106001600160401b03821117610cd257604052565b6001600160401b038111610cd25760051b60200190565b5190811515820361004b57565b9190811015611a2b5760051b0190565b634e487b7160e01b5f52603260045260245ffd5b9066ffffffffffffff8091169116039066ffffffffffffff8211610e9457565b610100821015611a2b5701905f90565b91908201809211610e9457565b600754811015611a2b5760075f5260205f2001905f90565b600354811015611a2b5760035f5260205f2001905f90565b60405190611ab98261194e565b5f6060838281528160208201528260408201520152565b8051821015611a2b5760209160051b010190565b60405190611af182611984565b5f60e0838281528260208201528260408201528260608201528260808201528260a08201528260c08201520152565b6040519060e082018281106001600160401b03821117610cd2576040525f60c083611b49611ae4565b8152826020820152826040820152606080820152826080820152606060a08201520152565b90600182811c92168015611b9c575b6020831014611b8857565b634e487b7160e01b5f52602260045260245ffd5b91607f1691611b7d565b9060405191825f825492611bb984611b6e565b8084529360018116908115611c245750600114611be0575b50611bde925003836119d6565b565b90505f9291925260205f20905f915b818310611c08575050906020611bde928201015f611bd1565b6020919350806001915483858901015201910190918492611bef565b905060209250611bde94915060ff191682840152151560051b8201015f611bd1565b90611c4f611aac565b91611c5981611ebf565b80549061ffff8260d01c1660ff8360881c16606087015280604087015215611d6057611c85818461273c565b916001600160401b0360405193611c9b85611969565b168352611caa60028301611ba6565b602084015260ff811660078110156102f357600603611ced575050611cd1611cd692612511565b612591565b60208301525b611ce960208301516126ac565b8252565b839192611d06611cff611d5696612511565b948461277e565b6001600160401b0360405193611d1b85611969565b60481c168352602083015261ffff604088015116925f526005602052611d50611d4a60405f205460f81c611a94565b506127d4565b93612880565b6020830152611cdc565b505050565b6001600160401b038111610cd257601f01601f191660200190565b919060408382031261004b578251926020810151906001600160401b03821161004b570181601f8201121561004b57805190611dbb82611d65565b92611dc960405194856119d6565b8284526020838301011161004b57815f9260208093018386015e8301015290565b9060207f236005010046b3b6a672e5af1e8a0f072b8c0650a26ebb51e9b2e879f3112aa191835f526006825280600160405f200155604051908152a2565b3d15611e52573d90611e3982611d65565b91611e4760405193846119d6565b82523d5f602084013e565b606090565b905f8091602081519101305af4611e6c611e28565b90611ebb5780511561004b577fbb74ac933b3dbd32f6e13b85f32f3b51f4ed5ab2aa2eb60bf634aa5edde8a9d491611eb660405192839283526040602084015260408301906117f2565b0390a1565b5050565b90815f52600660205260405f209160ff83541660078110156102f35715611ee35750565b6329912f4360e21b5f5260045260245ffd5b51906001600160401b038216820361004b57565b519063ffffffff8216820361004b57565b611f22611ae4565b5060405190631e1df87360e31b8252600482015261010081602481610b7c5afa90811561109b575f91611f53575090565b9050610100813d8211611ffe575b81611f6f61010093836119d6565b8101031261004b5760405190611f8482611984565b805182526020810151600481101561004b57611ff69160e0916020850152611fae60408201611ef5565b604085015260608101516060850152611fc960808201611f09565b6080850152611fda60a08201611f09565b60a0850152611feb60c08201611a0e565b60c085015201611f09565b60e082015290565b3d9150611f61565b5f5460a01c61ffff168061201a5750600590565b90565b61202690612c92565b5f602060405161203581611969565b828152015260208101805160048110156102f3576001149081156120e6575b519060048210156102f357156120d4575063ffffffff6080820151169060405191631900987360e01b835260048301525f82602481610b7c5afa91821561109b575f926120b6575b506020829151604051906120af82611969565b8152015290565b602092506120cd903d805f833e61178681836119d6565b509161209c565b635e75247960e01b5f5260045260245ffd5b8091505160048110156102f35760021490612054565b90815f52600660205261211260405f2083612d58565b60068294921080156102f357600285149485156121a5575b85612136575b50505050565b835f52600660205260405f2091836001840155156102f3577f82d486380f85c10e9a806d3943d37771fdac34854490f0363e52678d5f541d8892826040935460ff60e01b8460e01b169060ff60e01b191617905561219683518093611851565b6020820152a25f808080612130565b60058114955061212a565b5f818152600560205260409020546001600160a01b03168015612238575f52600460205260405f20906121e381836130af565b9283916122135750505f52600660205260ff60405f2054169160078310156102f357821561220d57565b60039250565b549093925063ffffffff16831c60011615159050156122325760029190565b60019190565b50631909581760e21b5f5260045260245ffd5b905f915b805f52600c60205260405f20549081159081809261242c575b6122ec5761227590611f1a565b9380156122d5575b8094602081015160048110156102f357159081156122be575b50816122b6575b506122ae571561224f575b505f9150565b506001925050565b90505f61229d565b6006915060a063ffffffff9101511610155f612296565b50602084015160048110156102f35760011461227d565b9293505050604080519161230082846119d6565b6001835260208301601f198301368237835115611a2b575260608151612325816119a0565b525f80835160051b835194634178e3bb60e01b8652602060048701526020820190602487015e8160448287010152601f801991011660440184610b7c5afa15612423573d601f1981016020843e8201601f1901808252612384816119a0565b8281525f905f9361020081511161240d575051906020825160051b8301019160208101915b8383106123b95750505050501590565b825163ffffffff8160601c1660646006821091108260a81c16600183600b1a1817176123f4576001600160401b0316019184905b01916123a9565b50919484906001601f198489030160061c1b17956123ed565b5160011c63bb27a8e960e01b5f5260045260245ffd5b503d5f823e3d90fd5b508415612268565b91908203918211610e9457565b6003545f198101908111610e945760ff1690565b9060405191602083019046825230604085015260018060a01b0316606084015260ff8216928360808201526080815261248f60a0826119d6565b519020916003548110156124ff575060206124bd81936124b86124b25f95611a94565b50611ba6565b6130fc565b604051918183925191829101835e8101838152039060025afa1561109b575f5160405190600160f51b602083015260228201526022815261201a6042826119d6565b630682b14f60e41b5f5260045260245ffd5b5f6040805161251f816119bb565b828152826020820152015261255481805f52600560205263ffffffff808060405f205460a01c1616169063ffffffff19161790565b90805f52600560205263ffffffff66ffffffffffffff60405f205460c01c169160405193612581856119bb565b8452166020830152604082015290565b600461201a91604f60206125b56125a7876131d6565b966040850151905190612434565b958161262c816125c58751612b2c565b9601516040805160d883901b62ff00ff60e01b1660e89390931b600161ff0160e81b031916929092179a91906125fb90826119d6565b8881526351024e7360e01b848201526040519161261783611969565b8060f0108160f01802188252838201526131d6565b9160405198899664030000000160d81b84890152602588015263ffffffff60e01b8160101b169063ffffffff60e01b9060101c1617604587015263fdffffff60d81b6049870152600160f91b604e8701528051918291018587015e8401908382015f8152815193849201905e01015f815203601b198101845201826119d6565b5f60208092604051918183925191829101835e8101838152039060025afa1561109b5760205f80516040518381019182528381526126eb6040826119d6565b604051918291518091835e8101838152039060025afa1561109b5761201a5f51612b2c565b60068210156102f35752565b906001600160401b03809116911603906001600160401b038211610e9457565b9061201a915f52600560205266ffffffffffffff6127738160405f205460c01c169254926001600160401b038460481c169061271c565b9160901c169061271c565b905460609291604882901c6001600160401b031661279a575050565b61201a9293505f52600560205260ff60018060a01b0360405f2054169160881c1690612455565b81810292918115918404141715610e9457565b80549060216127e283611b6e565b14612879576127f082611b6e565b8015611a2b57602011156128695760ff90601f905b549060031b1c16604f198101908111610e9457604981029080820460491490151715610e94578060010180600111610e94576022820110610e94576025019081600311610e945761285590611b6e565b602a0180602a11610e945761201a91611a6f565b5f5260ff60205f20601f90612805565b5050609290565b91906102228251109384159560208301918251516049019182604911610e945788926128ba9160015f19820160021c019015150290611a6f565b91612ac3575b906128ca916127c1565b948560f0018060f011610e94578351610312880190818311610e9457101561294a5750505061201a945f1461294357505b602081519360408401519060ef19908203019081111502806102221181610222180218910151906040519361292f85611969565b818082109118021883526020830152612591565b90506128fb565b9194955092955061295b9151612434565b91516040519261296a84611969565b83526020830152612ab85761201a91604f6020806129ce61299561298f6004976131d6565b986131d6565b82604051938492818085019c8d815192839201905e8401908282015f8152815193849201905e01015f815203601f1981018352826119d6565b816129d98551612b2c565b9401516040805160d883901b62ff00ff60e01b1660e89390931b600161ff0160e81b031916929092179891612a3b91612a1290826119d6565b8781526351024e7360e01b8582015260405190612a2e82611969565b60f08252858201526131d6565b9160405198899664030000000160d81b86890152602588015263ffffffff60e01b8160101b169063ffffffff60e01b9060101c1617604587015263fdffffff60d81b6049870152600360f81b604e8701525180918587015e8401908382015f8152815193849201905e01015f815203601b198101845201826119d6565b9061201a9250612591565b6020850151516009019182600911610e94576128ca92612ae291611a6f565b91506128c0565b5f80916020815191017f00000000000000000000000000000000000000000000000000000000000000005af490612b1e611e28565b91611bde5750602081519101fd5b77ffffffffffffffff0000000000000000ffffffffffffffff8160081c9160081b917cff000000ff000000ff000000ff000000ff000000ff000000ff000000ff7dff000000ff000000ff000000ff000000ff000000ff000000ff000000ff007fff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff0085167eff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff84161760101c941691161760101b9179ffff000000000000ffff000000000000ffff000000000000ffff7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff847dffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff84161760201c941691161760201b7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff82821673ffffffff000000000000000000000000ffffffff85161760401b93161760401c16178060801b9060801c1790565b612c9a611ae4565b60015b15612cb6575b505f91612caf82611f1a565b9092612c9d565b602081015160048110156102f3571580612cd4575b612ca357919050565b50905f52600c60205260405f205490811515612ccb565b908160a091031261004b576040519060a082018281106001600160401b03821117610cd257612d5091608091604052612d2381611f09565b84526020810151602085015260408101516040850152612d4560608201611ef5565b606085015201611ef5565b608082015290565b90805460ff8160e01c1660068110156102f3578015158061303d575b6130325750612d8283612c92565b6020810191825160048110156102f357600114612f9e5760d01c61ffff1615938415612e51575b50505160048110156102f357159081612ddd575b50612dd55715612dce576002905f90565b6004905f90565b506003905f90565b600191500154604051906352f0eb9760e01b82526004820152602081602481610b7c5afa90811561109b575f91612e17575b50155f612dbd565b90506020813d602011612e49575b81612e32602093836119d6565b8101031261004b57612e4390611a0e565b5f612e0f565b3d9150612e25565b612e5a90611c46565b516040519063969f8a8360e01b82526004820152604081602481610b7c5afa801561109b575f915f91612f57575b50612ec05750815160048110156102f357612ea35780612da9565b612ebb935063ffffffff925060e0915001511661372c565b600591565b935050505060405163c8c4b43d60e01b815260a081600481610b7c5afa90811561109b5760019163ffffffff915f91612f28575b505116019063ffffffff8211610e945763ffffffff80911691160363ffffffff8111610e9457612f239061372c565b600291565b612f4a915060a03d60a011612f50575b612f4281836119d6565b810190612ceb565b5f612ef4565b503d612f38565b9150506040813d604011612f96575b81612f73604093836119d6565b8101031261004b57612f906020612f8983611f09565b9201611a0e565b5f612e88565b3d9150612f66565b935050505060405163785994c560e01b8152602081600481610b7c5afa90811561109b575f91612fee575b506001600160401b0390811660089290921c1611612fe8576001905f90565b5f905f90565b90506020813d60201161302a575b81613009602093836119d6565b8101031261004b576001600160401b036130238192611ef5565b9150612fc9565b3d9150612ffc565b939250506001015490565b506001830154604051906352f0eb9760e01b82526004820152602081602481610b7c5afa90811561109b575f91613075575b50612d74565b90506020813d6020116130a7575b81613090602093836119d6565b8101031261004b576130a190611a0e565b5f61306f565b3d9150613083565b915f925f92600160ff835460201c1692015b8285106130cd57505050565b909193826130db8284611a5f565b90549060031b1c146130f2576001019391906130c1565b6001955093505050565b906021825114613188575f6020916040518381019182528381526131216040826119d6565b604051918291518091835e8101838152039060025afa1561109b5761201a60475f5160206040519485926504100904454160d51b838501526026840152601160fb1b60468401528051918291018484015e81015f838201520301601f1981018352826119d6565b6001604361201a926020604051958692600160fd1b83850152602184015261752160f01b60418401528051918291018484015e8101602b60fa1b838201520301601e198101845201826119d6565b61201a602960206001600160401b0360c01b6131f28551612b2c565b169301519260208451946040519586938385015260ff60f81b9060f81b1660288401528051918291018484015e81015f838201520301601f1981018352826119d6565b6101010154906fffffffffffffffffffffffffffffffff821680156122a85761328c6002546001600160401b0361328261ffff60015460301c1661327c8460d01c42612434565b906127c1565b9160901c16611a6f565b926001600160401b0384116132db576001600160401b036132bc61201a949582806132c39560801c16911661271c565b16826127c1565b600164496cebb8005f19830104019015150290611a6f565b836306dfcc6560e41b5f52604060045260245260445ffd5b8051906020810191825161ffff60f01b81169060028310613466575b506016821461344f576022821461342357601782146133e45750508051601981149283613392575b508261336b575b5081613348575090565b8091505160181015611a2b57603801516001600160f81b031916602b60fa1b1490565b90915060171015611a2b5760378101516001600160f81b031916601160fb1b14905f61333e565b519092506001600160e81b0319811690600384106133c5575b506001600160e81b031916621daa4560ea1b14915f613337565b6001600160e81b03196003858103901b81901b9091161690505f6133ab565b6001600160f01b031916612a4560f21b1492508261340157505090565b90915060161015611a2b57603601516001600160f81b031916608760f81b1490565b6001600160f01b031916600160f51b811493509150508115613443575090565b61028960f51b14919050565b6001600160f01b031916600560f21b149392505050565b6001600160f01b0319600284900360031b81901b9091161690505f61330f565b6040516322f648a560e11b81525f90602081600481610b7c5afa5f9181613691575b50613683575b5060405163c8c4b43d60e01b81529060a082600481610b7c5afa91821561109b575f92613662575b506001600160401b036080830151165b6001600160401b0381168015613659575f19016001600160401b038111610e94576001600160401b036040519163179700d360e31b835216600482015261012081602481610b7c5afa90811561109b575f91613588575b506135528363ffffffff60c084015116611a6f565b63ffffffff8551161161357757506001600160401b03168015610e94575f19016134e6565b516001600160401b03169392505050565b9050610120813d8211613651575b816135a461012093836119d6565b8101031261004b576040519061012082018281106001600160401b03821117610cd25761364591610100916040526135db81611ef5565b8452602081015160208501526135f360408201611f09565b60408501526060810151606085015261360e60808201611f09565b608085015260a081015160a085015261362960c08201611f09565b60c085015261363a60e08201611f09565b60e085015201611a0e565b6101008201525f61353d565b3d9150613596565b50505050600190565b61367c91925060a03d60a011612f5057612f4281836119d6565b905f6134d6565b63ffffffff9150165f6134ae565b9091506020813d6020116136c5575b816136ad602093836119d6565b8101031261004b576136be90611f09565b905f6134a8565b3d91506136a0565b5f60208092604051918183925191829101835e8101838152039060025afa1561109b5760205f805160405183810191825283815261370c6040826119d6565b604051918291518091835e8101838152039060025afa1561109b575f5190565b63ffffffff60405191631900987360e01b83521660048201525f81602481610b7c5afa90811561109b575f91613760575090565b61377491503d805f833e61178681836119d6565b5090565b919060ff169182156138985760018101926040516303a56daf60e51b81523060048201528460248201528160448201526006606482015260405f608483610b7c5afa60403d14161561389057505f519360205194928515159081613881575b506137ec575b50506001600160401b03169190565b905f915b8183106137fd57506137dd565b90919492600184871c16158015613861575b613857576138486001916138238885611a5f565b90549060031b1c5f52600560205266ffffffffffffff60405f205460c01c1690611a6f565b9381871b18955b0191906137f0565b929460019061384f565b5061387b61386f8784611a5f565b90549060031b1c61224b565b1561380f565b60ff91505460281c165f6137d7565b3d5f823e3d90fd5b505f9150819056fea164736f6c6343000825000af0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00",
}

// LendCustody is an auto generated Go binding around an Ethereum contract.
type LendCustody struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *LendCustody) GetABI() abi.ABI {
	return c.abi
}

// NewLendCustody creates a new instance of LendCustody.
func NewLendCustody() *LendCustody {
	parsed, err := LendCustodyMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &LendCustody{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *LendCustody) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(address administration) returns()
func (lendCustody *LendCustody) PackConstructor(administration common.Address) []byte {
	enc, err := lendCustody.abi.Pack("", administration)
	if err != nil {
		panic(err)
	}
	return enc
}

// LendProxyMetaData contains all meta data concerning the LendProxy contract.
var LendProxyMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"address\",\"name\":\"implementation\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"initializerCall\",\"type\":\"bytes\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"}],\"name\":\"AddressEmptyCode\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"implementation\",\"type\":\"address\"}],\"name\":\"ERC1967InvalidImplementation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ERC1967NonPayable\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ERC1967ProxyUninitialized\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"implementation\",\"type\":\"address\"}],\"name\":\"Upgraded\",\"type\":\"event\"},{\"stateMutability\":\"payable\",\"type\":\"fallback\"}]",
	ID:  "LendProxy",
	Bin: "0x60806040523461014b5761026e8038038061001981610163565b928339810160408282031261014b578151916001600160a01b0383169081840361014b576020810151906001600160401b03821161014b570182601f8201121561014b578051906001600160401b03821161014f57610081601f8301601f1916602001610163565b938285526020838301011161014b57815f9260208093018387015e8401015281511561013c57823b1561012a577f360894a13ba1a3210667c828492db98dca3e2076cc3735a920a3ca505d382bbc80546001600160a01b031916821790557fbc7cd75a20ee27fd9adebab32041f755214dbc6bffa90cc0225b39da2e5c2d3b5f80a28051156101235761011391610188565b505b604051605990816102158239f35b5050610115565b634c9c8ce360e01b5f5260045260245ffd5b6330a289cf60e21b5f5260045ffd5b5f80fd5b634e487b7160e01b5f52604160045260245ffd5b6040519190601f01601f191682016001600160401b0381118382101761014f57604052565b905f8091602081519101845af48080610201575b156101bc5750506040513d81523d5f602083013e60203d82010160405290565b156101e157639996b31560e01b5f9081526001600160a01b0391909116600452602490fd5b3d156101f2576040513d5f823e3d90fd5b63d6bda27560e01b5f5260045ffd5b503d15158061019c5750813b151561019c56fe60806040527f360894a13ba1a3210667c828492db98dca3e2076cc3735a920a3ca505d382bbc545f9081906001600160a01b0316368280378136915af43d5f803e156048573d5ff35b3d5ffdfea164736f6c6343000825000a",
}

// LendProxy is an auto generated Go binding around an Ethereum contract.
type LendProxy struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *LendProxy) GetABI() abi.ABI {
	return c.abi
}

// NewLendProxy creates a new instance of LendProxy.
func NewLendProxy() *LendProxy {
	parsed, err := LendProxyMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &LendProxy{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *LendProxy) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(address implementation, bytes initializerCall) returns()
func (lendProxy *LendProxy) PackConstructor(implementation common.Address, initializerCall []byte) []byte {
	enc, err := lendProxy.abi.Pack("", implementation, initializerCall)
	if err != nil {
		panic(err)
	}
	return enc
}

// LendProxyUpgraded represents a Upgraded event raised by the LendProxy contract.
type LendProxyUpgraded struct {
	Implementation common.Address
	Raw            *types.Log // Blockchain specific contextual infos
}

const LendProxyUpgradedEventName = "Upgraded"

// ContractEventName returns the user-defined event name.
func (LendProxyUpgraded) ContractEventName() string {
	return LendProxyUpgradedEventName
}

// UnpackUpgradedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Upgraded(address indexed implementation)
func (lendProxy *LendProxy) UnpackUpgradedEvent(log *types.Log) (*LendProxyUpgraded, error) {
	event := "Upgraded"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != lendProxy.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(LendProxyUpgraded)
	if len(log.Data) > 0 {
		if err := lendProxy.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range lendProxy.abi.Events[event].Inputs {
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

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (lendProxy *LendProxy) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], lendProxy.abi.Errors["AddressEmptyCode"].ID.Bytes()[:4]) {
		return lendProxy.UnpackAddressEmptyCodeError(raw[4:])
	}
	if bytes.Equal(raw[:4], lendProxy.abi.Errors["ERC1967InvalidImplementation"].ID.Bytes()[:4]) {
		return lendProxy.UnpackERC1967InvalidImplementationError(raw[4:])
	}
	if bytes.Equal(raw[:4], lendProxy.abi.Errors["ERC1967NonPayable"].ID.Bytes()[:4]) {
		return lendProxy.UnpackERC1967NonPayableError(raw[4:])
	}
	if bytes.Equal(raw[:4], lendProxy.abi.Errors["ERC1967ProxyUninitialized"].ID.Bytes()[:4]) {
		return lendProxy.UnpackERC1967ProxyUninitializedError(raw[4:])
	}
	if bytes.Equal(raw[:4], lendProxy.abi.Errors["FailedCall"].ID.Bytes()[:4]) {
		return lendProxy.UnpackFailedCallError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// LendProxyAddressEmptyCode represents a AddressEmptyCode error raised by the LendProxy contract.
type LendProxyAddressEmptyCode struct {
	Target common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AddressEmptyCode(address target)
func LendProxyAddressEmptyCodeErrorID() common.Hash {
	return common.HexToHash("0x9996b315c842ff135b8fc4a08ad5df1c344efbc03d2687aecc0678050d2aac89")
}

// UnpackAddressEmptyCodeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AddressEmptyCode(address target)
func (lendProxy *LendProxy) UnpackAddressEmptyCodeError(raw []byte) (*LendProxyAddressEmptyCode, error) {
	out := new(LendProxyAddressEmptyCode)
	if err := lendProxy.abi.UnpackIntoInterface(out, "AddressEmptyCode", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LendProxyERC1967InvalidImplementation represents a ERC1967InvalidImplementation error raised by the LendProxy contract.
type LendProxyERC1967InvalidImplementation struct {
	Implementation common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC1967InvalidImplementation(address implementation)
func LendProxyERC1967InvalidImplementationErrorID() common.Hash {
	return common.HexToHash("0x4c9c8ce3ceb3130f17f7cdba48d89b5b0129f266a8bac114e6e315a41879b617")
}

// UnpackERC1967InvalidImplementationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC1967InvalidImplementation(address implementation)
func (lendProxy *LendProxy) UnpackERC1967InvalidImplementationError(raw []byte) (*LendProxyERC1967InvalidImplementation, error) {
	out := new(LendProxyERC1967InvalidImplementation)
	if err := lendProxy.abi.UnpackIntoInterface(out, "ERC1967InvalidImplementation", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LendProxyERC1967NonPayable represents a ERC1967NonPayable error raised by the LendProxy contract.
type LendProxyERC1967NonPayable struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC1967NonPayable()
func LendProxyERC1967NonPayableErrorID() common.Hash {
	return common.HexToHash("0xb398979fa84f543c8e222f17890372c487baf85e062276c127fef521eea7224b")
}

// UnpackERC1967NonPayableError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC1967NonPayable()
func (lendProxy *LendProxy) UnpackERC1967NonPayableError(raw []byte) (*LendProxyERC1967NonPayable, error) {
	out := new(LendProxyERC1967NonPayable)
	if err := lendProxy.abi.UnpackIntoInterface(out, "ERC1967NonPayable", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LendProxyERC1967ProxyUninitialized represents a ERC1967ProxyUninitialized error raised by the LendProxy contract.
type LendProxyERC1967ProxyUninitialized struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC1967ProxyUninitialized()
func LendProxyERC1967ProxyUninitializedErrorID() common.Hash {
	return common.HexToHash("0xc28a273c3fe16468cad2234091c09b146f46a93b2ad4069739c7beddfa5b3529")
}

// UnpackERC1967ProxyUninitializedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC1967ProxyUninitialized()
func (lendProxy *LendProxy) UnpackERC1967ProxyUninitializedError(raw []byte) (*LendProxyERC1967ProxyUninitialized, error) {
	out := new(LendProxyERC1967ProxyUninitialized)
	if err := lendProxy.abi.UnpackIntoInterface(out, "ERC1967ProxyUninitialized", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LendProxyFailedCall represents a FailedCall error raised by the LendProxy contract.
type LendProxyFailedCall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error FailedCall()
func LendProxyFailedCallErrorID() common.Hash {
	return common.HexToHash("0xd6bda27508c0fb6d8a39b4b122878dab26f731a7d4e4abe711dd3731899052a4")
}

// UnpackFailedCallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error FailedCall()
func (lendProxy *LendProxy) UnpackFailedCallError(raw []byte) (*LendProxyFailedCall, error) {
	out := new(LendProxyFailedCall)
	if err := lendProxy.abi.UnpackIntoInterface(out, "FailedCall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LoanTokenMetaData contains all meta data concerning the LoanToken contract.
var LoanTokenMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"address\",\"name\":\"issuer\",\"type\":\"address\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"allowance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"ERC20InsufficientAllowance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"ERC20InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"approver\",\"type\":\"address\"}],\"name\":\"ERC20InvalidApprover\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"receiver\",\"type\":\"address\"}],\"name\":\"ERC20InvalidReceiver\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"ERC20InvalidSender\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"}],\"name\":\"ERC20InvalidSpender\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"OwnableInvalidOwner\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"OwnableUnauthorizedAccount\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"Approval\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"previousOwner\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"newOwner\",\"type\":\"address\"}],\"name\":\"OwnershipTransferred\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"Transfer\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"}],\"name\":\"allowance\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"approve\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"balanceOf\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"decimals\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"pure\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"mint\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"name\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"owner\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"renounceOwnership\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"symbol\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"totalSupply\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"transfer\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"transferFrom\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newOwner\",\"type\":\"address\"}],\"name\":\"transferOwnership\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"}]",
	ID:  "LoanToken",
	Bin: "0x60806040523461039f57610b9c6020813803918261001c816103a3565b93849283398101031261039f57516001600160a01b0381169081900361039f5761004660406103a3565b90600d82526c2237b636b2b7102237b63630b960991b602083015261006b60406103a3565b6004815263111554d160e21b602082015282519091906001600160401b0381116102a557600354600181811c91168015610395575b602082101461028757601f8111610327575b506020601f82116001146102c457819293945f926102b9575b50508160011b915f199060031b1c1916176003555b81516001600160401b0381116102a557600454600181811c9116801561029b575b602082101461028757601f8111610219575b50602092601f82116001146101b857928192935f926101ad575b50508160011b915f199060031b1c1916176004555b801561019a57600580546001600160a01b03198116831790915560405191906001600160a01b03167f8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e05f80a36107d390816103c98239f35b631e4fbdf760e01b5f525f60045260245ffd5b015190505f8061012d565b601f1982169360045f52805f20915f5b86811061020157508360019596106101e9575b505050811b01600455610142565b01515f1960f88460031b161c191690555f80806101db565b919260206001819286850151815501940192016101c8565b818111156101135760045f52601f820160051c7f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b6020841061027f575b81601f9101920160051c03905f5b828110610272575050610113565b5f82820155600101610264565b5f9150610256565b634e487b7160e01b5f52602260045260245ffd5b90607f1690610101565b634e487b7160e01b5f52604160045260245ffd5b015190505f806100cb565b601f1982169060035f52805f20915f5b81811061030f575095836001959697106102f7575b505050811b016003556100e0565b01515f1960f88460031b161c191690555f80806102e9565b9192602060018192868b0151815501940192016102d4565b818111156100b25760035f52601f820160051c7fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b6020841061038d575b81601f9101920160051c03905f5b8281106103805750506100b2565b5f82820155600101610372565b5f9150610364565b90607f16906100a0565b5f80fd5b6040519190601f01601f191682016001600160401b038111838210176102a55760405256fe6080806040526004361015610012575f80fd5b5f3560e01c90816306fdde03146105d057508063095ea7b31461054e57806318160ddd1461053157806323b872dd14610452578063313ce5671461043757806340c10f191461038b57806370a0823114610354578063715018a6146102f95780638da5cb5b146102d157806395d89b41146101b6578063a9059cbb14610185578063dd62ed3e146101355763f2fde38b146100ab575f80fd5b34610131576020366003190112610131576100c46106c9565b6100cc61079f565b6001600160a01b0316801561011e57600580546001600160a01b0319811683179091556001600160a01b03167f8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e05f80a3005b631e4fbdf760e01b5f525f60045260245ffd5b5f80fd5b346101315760403660031901126101315761014e6106c9565b6101566106df565b6001600160a01b039182165f908152600160209081526040808320949093168252928352819020549051908152f35b34610131576040366003190112610131576101ab6101a16106c9565b60243590336106f5565b602060405160018152f35b34610131575f366003190112610131576040515f6004548060011c906001811680156102c7575b6020831081146102b3578285529081156102975750600114610242575b50819003601f01601f191681019067ffffffffffffffff82118183101761022e5761022a8291826040528261069f565b0390f35b634e487b7160e01b5f52604160045260245ffd5b905060045f527f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b5f905b828210610281575060209150820101826101fa565b600181602092548385880101520191019061026c565b90506020925060ff191682840152151560051b820101826101fa565b634e487b7160e01b5f52602260045260245ffd5b91607f16916101dd565b34610131575f366003190112610131576005546040516001600160a01b039091168152602090f35b34610131575f3660031901126101315761031161079f565b600580546001600160a01b031981169091555f906001600160a01b03167f8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e08280a3005b34610131576020366003190112610131576001600160a01b036103756106c9565b165f525f602052602060405f2054604051908152f35b34610131576040366003190112610131576103a46106c9565b602435906103b061079f565b6001600160a01b031690811561042457600254908082018092116104105760207fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef915f9360025584845283825260408420818154019055604051908152a3005b634e487b7160e01b5f52601160045260245ffd5b63ec442f0560e01b5f525f60045260245ffd5b34610131575f36600319011261013157602060405160068152f35b346101315760603660031901126101315761046b6106c9565b6104736106df565b6001600160a01b0382165f818152600160209081526040808320338452909152902054909260443592915f1981106104b1575b506101ab93506106f5565b8381106105165784156105035733156104f0576101ab945f52600160205260405f2060018060a01b0333165f526020528360405f2091039055846104a6565b634a1406b160e11b5f525f60045260245ffd5b63e602df0560e01b5f525f60045260245ffd5b8390637dc7a0d960e11b5f523360045260245260445260645ffd5b34610131575f366003190112610131576020600254604051908152f35b34610131576040366003190112610131576105676106c9565b602435903315610503576001600160a01b03169081156104f057335f52600160205260405f20825f526020528060405f20556040519081527f8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b92560203392a3602060405160018152f35b34610131575f366003190112610131575f6003548060011c90600181168015610695575b6020831081146102b35782855290811561029757506001146106405750819003601f01601f191681019067ffffffffffffffff82118183101761022e5761022a8291826040528261069f565b905060035f527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b5f905b82821061067f575060209150820101826101fa565b600181602092548385880101520191019061066a565b91607f16916105f4565b602060409281835280519182918282860152018484015e5f828201840152601f01601f1916010190565b600435906001600160a01b038216820361013157565b602435906001600160a01b038216820361013157565b6001600160a01b031690811561078c576001600160a01b031691821561042457815f525f60205260405f205481811061077357817fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef92602092855f525f84520360405f2055845f525f825260405f20818154019055604051908152a3565b8263391434e360e21b5f5260045260245260445260645ffd5b634b637e8f60e11b5f525f60045260245ffd5b6005546001600160a01b031633036107b357565b63118cdaa760e01b5f523360045260245ffdfea164736f6c6343000825000a",
}

// LoanToken is an auto generated Go binding around an Ethereum contract.
type LoanToken struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *LoanToken) GetABI() abi.ABI {
	return c.abi
}

// NewLoanToken creates a new instance of LoanToken.
func NewLoanToken() *LoanToken {
	parsed, err := LoanTokenMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &LoanToken{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *LoanToken) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(address issuer) returns()
func (loanToken *LoanToken) PackConstructor(issuer common.Address) []byte {
	enc, err := loanToken.abi.Pack("", issuer)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdd62ed3e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (loanToken *LoanToken) PackAllowance(owner common.Address, spender common.Address) []byte {
	enc, err := loanToken.abi.Pack("allowance", owner, spender)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdd62ed3e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (loanToken *LoanToken) TryPackAllowance(owner common.Address, spender common.Address) ([]byte, error) {
	return loanToken.abi.Pack("allowance", owner, spender)
}

// UnpackAllowance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xdd62ed3e.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (loanToken *LoanToken) UnpackAllowance(data []byte) (*big.Int, error) {
	out, err := loanToken.abi.Unpack("allowance", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackApprove is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x095ea7b3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (loanToken *LoanToken) PackApprove(spender common.Address, value *big.Int) []byte {
	enc, err := loanToken.abi.Pack("approve", spender, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackApprove is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x095ea7b3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (loanToken *LoanToken) TryPackApprove(spender common.Address, value *big.Int) ([]byte, error) {
	return loanToken.abi.Pack("approve", spender, value)
}

// UnpackApprove is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x095ea7b3.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (loanToken *LoanToken) UnpackApprove(data []byte) (bool, error) {
	out, err := loanToken.abi.Unpack("approve", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackBalanceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x70a08231.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (loanToken *LoanToken) PackBalanceOf(account common.Address) []byte {
	enc, err := loanToken.abi.Pack("balanceOf", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBalanceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x70a08231.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (loanToken *LoanToken) TryPackBalanceOf(account common.Address) ([]byte, error) {
	return loanToken.abi.Pack("balanceOf", account)
}

// UnpackBalanceOf is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x70a08231.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (loanToken *LoanToken) UnpackBalanceOf(data []byte) (*big.Int, error) {
	out, err := loanToken.abi.Unpack("balanceOf", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackDecimals is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313ce567.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function decimals() pure returns(uint8)
func (loanToken *LoanToken) PackDecimals() []byte {
	enc, err := loanToken.abi.Pack("decimals")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDecimals is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313ce567.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function decimals() pure returns(uint8)
func (loanToken *LoanToken) TryPackDecimals() ([]byte, error) {
	return loanToken.abi.Pack("decimals")
}

// UnpackDecimals is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x313ce567.
//
// Solidity: function decimals() pure returns(uint8)
func (loanToken *LoanToken) UnpackDecimals(data []byte) (uint8, error) {
	out, err := loanToken.abi.Unpack("decimals", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x40c10f19.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function mint(address recipient, uint256 amount) returns()
func (loanToken *LoanToken) PackMint(recipient common.Address, amount *big.Int) []byte {
	enc, err := loanToken.abi.Pack("mint", recipient, amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x40c10f19.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function mint(address recipient, uint256 amount) returns()
func (loanToken *LoanToken) TryPackMint(recipient common.Address, amount *big.Int) ([]byte, error) {
	return loanToken.abi.Pack("mint", recipient, amount)
}

// PackName is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x06fdde03.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function name() view returns(string)
func (loanToken *LoanToken) PackName() []byte {
	enc, err := loanToken.abi.Pack("name")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackName is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x06fdde03.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function name() view returns(string)
func (loanToken *LoanToken) TryPackName() ([]byte, error) {
	return loanToken.abi.Pack("name")
}

// UnpackName is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x06fdde03.
//
// Solidity: function name() view returns(string)
func (loanToken *LoanToken) UnpackName(data []byte) (string, error) {
	out, err := loanToken.abi.Unpack("name", data)
	if err != nil {
		return *new(string), err
	}
	out0 := *abi.ConvertType(out[0], new(string)).(*string)
	return out0, nil
}

// PackOwner is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8da5cb5b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function owner() view returns(address)
func (loanToken *LoanToken) PackOwner() []byte {
	enc, err := loanToken.abi.Pack("owner")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackOwner is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8da5cb5b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function owner() view returns(address)
func (loanToken *LoanToken) TryPackOwner() ([]byte, error) {
	return loanToken.abi.Pack("owner")
}

// UnpackOwner is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x8da5cb5b.
//
// Solidity: function owner() view returns(address)
func (loanToken *LoanToken) UnpackOwner(data []byte) (common.Address, error) {
	out, err := loanToken.abi.Unpack("owner", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRenounceOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x715018a6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function renounceOwnership() returns()
func (loanToken *LoanToken) PackRenounceOwnership() []byte {
	enc, err := loanToken.abi.Pack("renounceOwnership")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRenounceOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x715018a6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function renounceOwnership() returns()
func (loanToken *LoanToken) TryPackRenounceOwnership() ([]byte, error) {
	return loanToken.abi.Pack("renounceOwnership")
}

// PackSymbol is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x95d89b41.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function symbol() view returns(string)
func (loanToken *LoanToken) PackSymbol() []byte {
	enc, err := loanToken.abi.Pack("symbol")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSymbol is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x95d89b41.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function symbol() view returns(string)
func (loanToken *LoanToken) TryPackSymbol() ([]byte, error) {
	return loanToken.abi.Pack("symbol")
}

// UnpackSymbol is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x95d89b41.
//
// Solidity: function symbol() view returns(string)
func (loanToken *LoanToken) UnpackSymbol(data []byte) (string, error) {
	out, err := loanToken.abi.Unpack("symbol", data)
	if err != nil {
		return *new(string), err
	}
	out0 := *abi.ConvertType(out[0], new(string)).(*string)
	return out0, nil
}

// PackTotalSupply is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18160ddd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function totalSupply() view returns(uint256)
func (loanToken *LoanToken) PackTotalSupply() []byte {
	enc, err := loanToken.abi.Pack("totalSupply")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTotalSupply is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18160ddd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function totalSupply() view returns(uint256)
func (loanToken *LoanToken) TryPackTotalSupply() ([]byte, error) {
	return loanToken.abi.Pack("totalSupply")
}

// UnpackTotalSupply is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x18160ddd.
//
// Solidity: function totalSupply() view returns(uint256)
func (loanToken *LoanToken) UnpackTotalSupply(data []byte) (*big.Int, error) {
	out, err := loanToken.abi.Unpack("totalSupply", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackTransfer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa9059cbb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (loanToken *LoanToken) PackTransfer(to common.Address, value *big.Int) []byte {
	enc, err := loanToken.abi.Pack("transfer", to, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransfer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa9059cbb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (loanToken *LoanToken) TryPackTransfer(to common.Address, value *big.Int) ([]byte, error) {
	return loanToken.abi.Pack("transfer", to, value)
}

// UnpackTransfer is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xa9059cbb.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (loanToken *LoanToken) UnpackTransfer(data []byte) (bool, error) {
	out, err := loanToken.abi.Unpack("transfer", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackTransferFrom is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x23b872dd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (loanToken *LoanToken) PackTransferFrom(from common.Address, to common.Address, value *big.Int) []byte {
	enc, err := loanToken.abi.Pack("transferFrom", from, to, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransferFrom is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x23b872dd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (loanToken *LoanToken) TryPackTransferFrom(from common.Address, to common.Address, value *big.Int) ([]byte, error) {
	return loanToken.abi.Pack("transferFrom", from, to, value)
}

// UnpackTransferFrom is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x23b872dd.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (loanToken *LoanToken) UnpackTransferFrom(data []byte) (bool, error) {
	out, err := loanToken.abi.Unpack("transferFrom", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackTransferOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf2fde38b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transferOwnership(address newOwner) returns()
func (loanToken *LoanToken) PackTransferOwnership(newOwner common.Address) []byte {
	enc, err := loanToken.abi.Pack("transferOwnership", newOwner)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransferOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf2fde38b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transferOwnership(address newOwner) returns()
func (loanToken *LoanToken) TryPackTransferOwnership(newOwner common.Address) ([]byte, error) {
	return loanToken.abi.Pack("transferOwnership", newOwner)
}

// LoanTokenApproval represents a Approval event raised by the LoanToken contract.
type LoanTokenApproval struct {
	Owner   common.Address
	Spender common.Address
	Value   *big.Int
	Raw     *types.Log // Blockchain specific contextual infos
}

const LoanTokenApprovalEventName = "Approval"

// ContractEventName returns the user-defined event name.
func (LoanTokenApproval) ContractEventName() string {
	return LoanTokenApprovalEventName
}

// UnpackApprovalEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Approval(address indexed owner, address indexed spender, uint256 value)
func (loanToken *LoanToken) UnpackApprovalEvent(log *types.Log) (*LoanTokenApproval, error) {
	event := "Approval"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != loanToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(LoanTokenApproval)
	if len(log.Data) > 0 {
		if err := loanToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range loanToken.abi.Events[event].Inputs {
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

// LoanTokenOwnershipTransferred represents a OwnershipTransferred event raised by the LoanToken contract.
type LoanTokenOwnershipTransferred struct {
	PreviousOwner common.Address
	NewOwner      common.Address
	Raw           *types.Log // Blockchain specific contextual infos
}

const LoanTokenOwnershipTransferredEventName = "OwnershipTransferred"

// ContractEventName returns the user-defined event name.
func (LoanTokenOwnershipTransferred) ContractEventName() string {
	return LoanTokenOwnershipTransferredEventName
}

// UnpackOwnershipTransferredEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event OwnershipTransferred(address indexed previousOwner, address indexed newOwner)
func (loanToken *LoanToken) UnpackOwnershipTransferredEvent(log *types.Log) (*LoanTokenOwnershipTransferred, error) {
	event := "OwnershipTransferred"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != loanToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(LoanTokenOwnershipTransferred)
	if len(log.Data) > 0 {
		if err := loanToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range loanToken.abi.Events[event].Inputs {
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

// LoanTokenTransfer represents a Transfer event raised by the LoanToken contract.
type LoanTokenTransfer struct {
	From  common.Address
	To    common.Address
	Value *big.Int
	Raw   *types.Log // Blockchain specific contextual infos
}

const LoanTokenTransferEventName = "Transfer"

// ContractEventName returns the user-defined event name.
func (LoanTokenTransfer) ContractEventName() string {
	return LoanTokenTransferEventName
}

// UnpackTransferEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Transfer(address indexed from, address indexed to, uint256 value)
func (loanToken *LoanToken) UnpackTransferEvent(log *types.Log) (*LoanTokenTransfer, error) {
	event := "Transfer"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != loanToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(LoanTokenTransfer)
	if len(log.Data) > 0 {
		if err := loanToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range loanToken.abi.Events[event].Inputs {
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

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (loanToken *LoanToken) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], loanToken.abi.Errors["ERC20InsufficientAllowance"].ID.Bytes()[:4]) {
		return loanToken.UnpackERC20InsufficientAllowanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], loanToken.abi.Errors["ERC20InsufficientBalance"].ID.Bytes()[:4]) {
		return loanToken.UnpackERC20InsufficientBalanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], loanToken.abi.Errors["ERC20InvalidApprover"].ID.Bytes()[:4]) {
		return loanToken.UnpackERC20InvalidApproverError(raw[4:])
	}
	if bytes.Equal(raw[:4], loanToken.abi.Errors["ERC20InvalidReceiver"].ID.Bytes()[:4]) {
		return loanToken.UnpackERC20InvalidReceiverError(raw[4:])
	}
	if bytes.Equal(raw[:4], loanToken.abi.Errors["ERC20InvalidSender"].ID.Bytes()[:4]) {
		return loanToken.UnpackERC20InvalidSenderError(raw[4:])
	}
	if bytes.Equal(raw[:4], loanToken.abi.Errors["ERC20InvalidSpender"].ID.Bytes()[:4]) {
		return loanToken.UnpackERC20InvalidSpenderError(raw[4:])
	}
	if bytes.Equal(raw[:4], loanToken.abi.Errors["OwnableInvalidOwner"].ID.Bytes()[:4]) {
		return loanToken.UnpackOwnableInvalidOwnerError(raw[4:])
	}
	if bytes.Equal(raw[:4], loanToken.abi.Errors["OwnableUnauthorizedAccount"].ID.Bytes()[:4]) {
		return loanToken.UnpackOwnableUnauthorizedAccountError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// LoanTokenERC20InsufficientAllowance represents a ERC20InsufficientAllowance error raised by the LoanToken contract.
type LoanTokenERC20InsufficientAllowance struct {
	Spender   common.Address
	Allowance *big.Int
	Needed    *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InsufficientAllowance(address spender, uint256 allowance, uint256 needed)
func LoanTokenERC20InsufficientAllowanceErrorID() common.Hash {
	return common.HexToHash("0xfb8f41b23e99d2101d86da76cdfa87dd51c82ed07d3cb62cbc473e469dbc75c3")
}

// UnpackERC20InsufficientAllowanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InsufficientAllowance(address spender, uint256 allowance, uint256 needed)
func (loanToken *LoanToken) UnpackERC20InsufficientAllowanceError(raw []byte) (*LoanTokenERC20InsufficientAllowance, error) {
	out := new(LoanTokenERC20InsufficientAllowance)
	if err := loanToken.abi.UnpackIntoInterface(out, "ERC20InsufficientAllowance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LoanTokenERC20InsufficientBalance represents a ERC20InsufficientBalance error raised by the LoanToken contract.
type LoanTokenERC20InsufficientBalance struct {
	Sender  common.Address
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed)
func LoanTokenERC20InsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xe450d38cd8d9f7d95077d567d60ed49c7254716e6ad08fc9872816c97e0ffec6")
}

// UnpackERC20InsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed)
func (loanToken *LoanToken) UnpackERC20InsufficientBalanceError(raw []byte) (*LoanTokenERC20InsufficientBalance, error) {
	out := new(LoanTokenERC20InsufficientBalance)
	if err := loanToken.abi.UnpackIntoInterface(out, "ERC20InsufficientBalance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LoanTokenERC20InvalidApprover represents a ERC20InvalidApprover error raised by the LoanToken contract.
type LoanTokenERC20InvalidApprover struct {
	Approver common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidApprover(address approver)
func LoanTokenERC20InvalidApproverErrorID() common.Hash {
	return common.HexToHash("0xe602df05cc75712490294c6c104ab7c17f4030363910a7a2626411c6d3118847")
}

// UnpackERC20InvalidApproverError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidApprover(address approver)
func (loanToken *LoanToken) UnpackERC20InvalidApproverError(raw []byte) (*LoanTokenERC20InvalidApprover, error) {
	out := new(LoanTokenERC20InvalidApprover)
	if err := loanToken.abi.UnpackIntoInterface(out, "ERC20InvalidApprover", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LoanTokenERC20InvalidReceiver represents a ERC20InvalidReceiver error raised by the LoanToken contract.
type LoanTokenERC20InvalidReceiver struct {
	Receiver common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidReceiver(address receiver)
func LoanTokenERC20InvalidReceiverErrorID() common.Hash {
	return common.HexToHash("0xec442f055133b72f3b2f9f0bb351c406b178527de2040a7d1feb4e058771f613")
}

// UnpackERC20InvalidReceiverError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidReceiver(address receiver)
func (loanToken *LoanToken) UnpackERC20InvalidReceiverError(raw []byte) (*LoanTokenERC20InvalidReceiver, error) {
	out := new(LoanTokenERC20InvalidReceiver)
	if err := loanToken.abi.UnpackIntoInterface(out, "ERC20InvalidReceiver", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LoanTokenERC20InvalidSender represents a ERC20InvalidSender error raised by the LoanToken contract.
type LoanTokenERC20InvalidSender struct {
	Sender common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidSender(address sender)
func LoanTokenERC20InvalidSenderErrorID() common.Hash {
	return common.HexToHash("0x96c6fd1edd0cd6ef7ff0ecc0facdf53148dc0048b57fe58af65755250a7a96bd")
}

// UnpackERC20InvalidSenderError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidSender(address sender)
func (loanToken *LoanToken) UnpackERC20InvalidSenderError(raw []byte) (*LoanTokenERC20InvalidSender, error) {
	out := new(LoanTokenERC20InvalidSender)
	if err := loanToken.abi.UnpackIntoInterface(out, "ERC20InvalidSender", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LoanTokenERC20InvalidSpender represents a ERC20InvalidSpender error raised by the LoanToken contract.
type LoanTokenERC20InvalidSpender struct {
	Spender common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidSpender(address spender)
func LoanTokenERC20InvalidSpenderErrorID() common.Hash {
	return common.HexToHash("0x94280d62c347d8d9f4d59a76ea321452406db88df38e0c9da304f58b57b373a2")
}

// UnpackERC20InvalidSpenderError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidSpender(address spender)
func (loanToken *LoanToken) UnpackERC20InvalidSpenderError(raw []byte) (*LoanTokenERC20InvalidSpender, error) {
	out := new(LoanTokenERC20InvalidSpender)
	if err := loanToken.abi.UnpackIntoInterface(out, "ERC20InvalidSpender", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LoanTokenOwnableInvalidOwner represents a OwnableInvalidOwner error raised by the LoanToken contract.
type LoanTokenOwnableInvalidOwner struct {
	Owner common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OwnableInvalidOwner(address owner)
func LoanTokenOwnableInvalidOwnerErrorID() common.Hash {
	return common.HexToHash("0x1e4fbdf7f3ef8bcaa855599e3abf48b232380f183f08f6f813d9ffa5bd585188")
}

// UnpackOwnableInvalidOwnerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OwnableInvalidOwner(address owner)
func (loanToken *LoanToken) UnpackOwnableInvalidOwnerError(raw []byte) (*LoanTokenOwnableInvalidOwner, error) {
	out := new(LoanTokenOwnableInvalidOwner)
	if err := loanToken.abi.UnpackIntoInterface(out, "OwnableInvalidOwner", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LoanTokenOwnableUnauthorizedAccount represents a OwnableUnauthorizedAccount error raised by the LoanToken contract.
type LoanTokenOwnableUnauthorizedAccount struct {
	Account common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OwnableUnauthorizedAccount(address account)
func LoanTokenOwnableUnauthorizedAccountErrorID() common.Hash {
	return common.HexToHash("0x118cdaa7a341953d1887a2245fd6665d741c67c8c50581daa59e1d03373fa188")
}

// UnpackOwnableUnauthorizedAccountError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OwnableUnauthorizedAccount(address account)
func (loanToken *LoanToken) UnpackOwnableUnauthorizedAccountError(raw []byte) (*LoanTokenOwnableUnauthorizedAccount, error) {
	out := new(LoanTokenOwnableUnauthorizedAccount)
	if err := loanToken.abi.UnpackIntoInterface(out, "OwnableUnauthorizedAccount", raw); err != nil {
		return nil, err
	}
	return out, nil
}
