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

// VaultTerms is an auto generated low-level Go binding around an user-defined struct.
type VaultTerms struct {
	DebtCeiling          *big.Int
	TargetUtilizationBps uint16
	MaxPremiumBps        uint16
}

// VaultView is an auto generated low-level Go binding around an user-defined struct.
type VaultView struct {
	Vault           common.Address
	IsOpen          bool
	PoolBalance     *big.Int
	TotalDebt       *big.Int
	WrittenOffDebt  *big.Int
	InterestRateBps uint16
	Terms           VaultTerms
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
	ABI: "[{\"inputs\":[{\"internalType\":\"address\",\"name\":\"custody\",\"type\":\"address\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"}],\"name\":\"AddressEmptyCode\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"AlreadyCredited\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"BatchTooLargeForMask\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"debtLimit\",\"type\":\"uint256\"}],\"name\":\"DebtCeilingExceeded\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"debtLimit\",\"type\":\"uint256\"}],\"name\":\"DebtLimitExceeded\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositNotSpendable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"minValue\",\"type\":\"uint64\"}],\"name\":\"DepositTooSmall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"implementation\",\"type\":\"address\"}],\"name\":\"ERC1967InvalidImplementation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ERC1967NonPayable\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"EnforcedPause\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ExpectedPause\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"confirmations\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"required\",\"type\":\"uint256\"}],\"name\":\"InsufficientConfirmations\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"poolBalance\",\"type\":\"uint256\"}],\"name\":\"InsufficientLiquidity\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidInitialization\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"module\",\"type\":\"address\"}],\"name\":\"InvalidModule\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"string\",\"name\":\"name\",\"type\":\"string\"}],\"name\":\"InvalidParameter\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"InvalidPayeeScript\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"KeyRetired\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"remainingSeconds\",\"type\":\"uint256\"}],\"name\":\"LiquidationGracePeriod\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"NoDebt\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"NotDepositOwner\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NotInitializing\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"OutputNotFound\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"}],\"name\":\"OutputNotObservable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"name\":\"OutputSpent\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"PinCatchingUp\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"PositionFull\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"liquidationThreshold\",\"type\":\"uint256\"}],\"name\":\"PositionHealthy\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"repayment\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxRepayment\",\"type\":\"uint256\"}],\"name\":\"RepaymentAboveMaximum\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"token\",\"type\":\"address\"}],\"name\":\"SafeERC20FailedOperation\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"ScriptMismatch\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"age\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxAge\",\"type\":\"uint256\"}],\"name\":\"StalePin\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"age\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxAge\",\"type\":\"uint256\"}],\"name\":\"StalePrice\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"UUPSUnauthorizedCallContext\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"slot\",\"type\":\"bytes32\"}],\"name\":\"UUPSUnsupportedProxiableUUID\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"}],\"name\":\"UnexpectedDepositState\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"UnknownDeposit\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"UnknownKeyVersion\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroAccount\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroAmount\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"BadDebtDetected\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"Borrowed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"CollateralChecked\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"DebtWrittenOff\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"}],\"name\":\"DepositCredited\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositEvicted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositImpaired\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositReinstated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"DepositReleased\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositRestored\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"liquidator\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"repayment\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"DepositSeized\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"version\",\"type\":\"uint64\"}],\"name\":\"Initialized\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Paused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"index\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"payeeValue\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"surplusValue\",\"type\":\"uint64\"}],\"name\":\"PayoutCreated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint64[]\",\"name\":\"collaterals\",\"type\":\"uint64[]\"}],\"name\":\"PositionsAudited\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"payer\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"Repaid\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Unpaused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"implementation\",\"type\":\"address\"}],\"name\":\"Upgraded\",\"type\":\"event\"},{\"stateMutability\":\"nonpayable\",\"type\":\"fallback\"},{\"inputs\":[],\"name\":\"UPGRADE_INTERFACE_VERSION\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"}],\"name\":\"auditPositions\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"borrow\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"checkCollateral\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"claimDeposit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getDeposit\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"getDepositScript\",\"outputs\":[{\"internalType\":\"bytes\",\"name\":\"\",\"type\":\"bytes\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"getPosition\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"debtLimit\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"badDebt\",\"type\":\"uint256\"},{\"internalType\":\"bool\",\"name\":\"liquidatable\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView[]\",\"name\":\"deposits\",\"type\":\"tuple[]\"}],\"internalType\":\"structPositionView\",\"name\":\"result\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"uint256\",\"name\":\"maxRepayment\",\"type\":\"uint256\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"}],\"name\":\"liquidate\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"listPositions\",\"outputs\":[{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"debtLimit\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"badDebt\",\"type\":\"uint256\"},{\"internalType\":\"bool\",\"name\":\"liquidatable\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView[]\",\"name\":\"deposits\",\"type\":\"tuple[]\"}],\"internalType\":\"structPositionView[]\",\"name\":\"positions\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"paused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"proxiableUUID\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"reinstateDeposit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"}],\"name\":\"releaseSmallOutput\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"maxAmount\",\"type\":\"uint256\"}],\"name\":\"repay\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"}],\"name\":\"requestRelease\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newImplementation\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"data\",\"type\":\"bytes\"}],\"name\":\"upgradeToAndCall\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"neededRole\",\"type\":\"bytes32\"}],\"name\":\"AccessControlUnauthorizedAccount\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"AlreadyMigrated\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidMerkleProof\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"feeValue\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"maxValue\",\"type\":\"uint64\"}],\"name\":\"InvalidMigrationFee\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"PayoutNotReissuable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"PayoutNotSettled\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"PositionLiquidatable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"UnknownPayout\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"index\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"revertData\",\"type\":\"bytes\"}],\"name\":\"BatchItemRefused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"successorTxid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"feeValue\",\"type\":\"uint64\"}],\"name\":\"DepositMigrated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"index\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"transaction\",\"type\":\"bytes\"}],\"name\":\"PaymentAnnounced\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"externalBlockHash\",\"type\":\"bytes32\"}],\"name\":\"PayoutRefreshed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"PayoutReissued\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"enumPayoutStatus\",\"name\":\"status\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"externalBlockHash\",\"type\":\"bytes32\"}],\"name\":\"PayoutSettled\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"announcePayments\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"internalType\":\"structDepositClaim[]\",\"name\":\"claims\",\"type\":\"tuple[]\"}],\"name\":\"claimDeposits\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getPayment\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"transaction\",\"type\":\"bytes\"},{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint8\",\"name\":\"surplusKeyVersion\",\"type\":\"uint8\"}],\"internalType\":\"structPaymentView\",\"name\":\"payment\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getPayout\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView\",\"name\":\"deposit\",\"type\":\"tuple\"},{\"internalType\":\"enumPayoutStatus\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"payeeValue\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"surplusScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"surplusValue\",\"type\":\"uint64\"}],\"internalType\":\"structPayoutView\",\"name\":\"result\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPayoutCount\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"uint256\",\"name\":\"maxRepayment\",\"type\":\"uint256\"}],\"internalType\":\"structSeizure[]\",\"name\":\"seizures\",\"type\":\"tuple[]\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"}],\"name\":\"liquidateDeposits\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"listPayments\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"transaction\",\"type\":\"bytes\"},{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint8\",\"name\":\"surplusKeyVersion\",\"type\":\"uint8\"}],\"internalType\":\"structPaymentView[]\",\"name\":\"payments\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"listPayouts\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView\",\"name\":\"deposit\",\"type\":\"tuple\"},{\"internalType\":\"enumPayoutStatus\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"payeeValue\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"surplusScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"surplusValue\",\"type\":\"uint64\"}],\"internalType\":\"structPayoutView[]\",\"name\":\"payouts\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"uint56\",\"name\":\"feeValue\",\"type\":\"uint56\"}],\"name\":\"migrateDeposit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"transactionIndex\",\"type\":\"uint32\"},{\"internalType\":\"bytes32[]\",\"name\":\"branch\",\"type\":\"bytes32[]\"}],\"name\":\"provePayout\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"}],\"name\":\"recordPayouts\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"refreshPayout\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"reissuePayout\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"AccessControlBadConfirmation\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"minFeeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxFeeRate\",\"type\":\"uint16\"}],\"name\":\"FeeRateOutOfBounds\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"ForcedPriceNotApproved\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidCustodianKey\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"NotVault\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"OperationAlreadyScheduled\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"},{\"internalType\":\"uint256\",\"name\":\"remainingSeconds\",\"type\":\"uint256\"}],\"name\":\"OperationNotReady\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"OperationNotScheduled\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ParametersChanged\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"}],\"name\":\"PositionHasCollateral\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"referencePrice\",\"type\":\"uint256\"}],\"name\":\"PriceChangeTooLarge\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"TooManyFeeders\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"TooManyOperations\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"vault\",\"type\":\"address\"}],\"name\":\"VaultExists\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"VaultNotOpen\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"publicKey\",\"type\":\"bytes\"}],\"name\":\"CustodianKeyAdded\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"minFeeRate\",\"type\":\"uint16\"},{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"maxFeeRate\",\"type\":\"uint16\"}],\"name\":\"FeeRateUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"feeder\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"ForcedPriceApproved\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"}],\"name\":\"InterestRateUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"bool\",\"name\":\"retired\",\"type\":\"bool\"}],\"name\":\"KeyRetirementUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"maxChangeBps\",\"type\":\"uint16\"}],\"name\":\"MaxPriceChangeUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"OperationCanceled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"OperationExecuted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint48\",\"name\":\"readyAt\",\"type\":\"uint48\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"input\",\"type\":\"bytes\"}],\"name\":\"OperationScheduled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"indexed\":false,\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"ParametersUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"funder\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"PoolFunded\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"PoolWithdrawn\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint8\",\"name\":\"quorum\",\"type\":\"uint8\"}],\"name\":\"PriceQuorumUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"feeder\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"PriceReported\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"PriceUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"previousAdminRole\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"newAdminRole\",\"type\":\"bytes32\"}],\"name\":\"RoleAdminChanged\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"RoleGranted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"RoleRevoked\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"delay\",\"type\":\"uint32\"}],\"name\":\"TimelockUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"vault\",\"type\":\"address\"}],\"name\":\"VaultCreated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"vault\",\"type\":\"address\"}],\"name\":\"VaultOpened\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint96\",\"name\":\"debtCeiling\",\"type\":\"uint96\"},{\"internalType\":\"uint16\",\"name\":\"targetUtilizationBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxPremiumBps\",\"type\":\"uint16\"}],\"indexed\":false,\"internalType\":\"structVaultTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"name\":\"VaultTermsUpdated\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"DEFAULT_ADMIN_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"GUARDIAN_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"PAUSER_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"PRICE_FEED_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"TREASURER_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"UPGRADER_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"}],\"name\":\"addAccounts\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"publicKey\",\"type\":\"bytes\"}],\"name\":\"addCustodianKey\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"approveForcedPrice\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"inputHash\",\"type\":\"bytes32\"}],\"name\":\"authorizeUpgrade\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"cancelOperation\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"completeUpgrade\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"countDebts\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"forcePrice\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"fundPool\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"getCustodianKey\",\"outputs\":[{\"internalType\":\"bytes\",\"name\":\"\",\"type\":\"bytes\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getFeeRate\",\"outputs\":[{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"minFeeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxFeeRate\",\"type\":\"uint16\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getKeyVersion\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getMaxPriceChange\",\"outputs\":[{\"internalType\":\"uint16\",\"name\":\"maxChangeBps\",\"type\":\"uint16\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getParameters\",\"outputs\":[{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPrice\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"},{\"internalType\":\"uint64\",\"name\":\"age\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPriceQuorum\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"}],\"name\":\"getRoleAdmin\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getTimelock\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"delay\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getToken\",\"outputs\":[{\"internalType\":\"contractIERC20\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getVault\",\"outputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"vault\",\"type\":\"address\"},{\"internalType\":\"bool\",\"name\":\"isOpen\",\"type\":\"bool\"},{\"internalType\":\"uint256\",\"name\":\"poolBalance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"totalDebt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"writtenOffDebt\",\"type\":\"uint256\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"components\":[{\"internalType\":\"uint96\",\"name\":\"debtCeiling\",\"type\":\"uint96\"},{\"internalType\":\"uint16\",\"name\":\"targetUtilizationBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxPremiumBps\",\"type\":\"uint16\"}],\"internalType\":\"structVaultTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"internalType\":\"structVaultView\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getVersion\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"grantRole\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"hasRole\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"operator\",\"type\":\"address\"},{\"internalType\":\"contractIERC20\",\"name\":\"token\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"custodianKey\",\"type\":\"bytes\"},{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"initialize\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"isKeyRetired\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"listOperations\",\"outputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"uint48\",\"name\":\"readyAt\",\"type\":\"uint48\"},{\"internalType\":\"uint48\",\"name\":\"expiresAt\",\"type\":\"uint48\"},{\"internalType\":\"bytes\",\"name\":\"input\",\"type\":\"bytes\"}],\"internalType\":\"structOperation[]\",\"name\":\"operations\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"vault\",\"type\":\"address\"}],\"name\":\"openVault\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"payLender\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"callerConfirmation\",\"type\":\"address\"}],\"name\":\"renounceRole\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"expectedHash\",\"type\":\"bytes32\"},{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"replaceParameters\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"revokeRole\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"input\",\"type\":\"bytes\"}],\"name\":\"scheduleOperation\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"}],\"name\":\"setFeeRate\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint16\",\"name\":\"minFeeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxFeeRate\",\"type\":\"uint16\"}],\"name\":\"setFeeRateBounds\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"retired\",\"type\":\"bool\"}],\"name\":\"setKeyRetired\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint16\",\"name\":\"maxChangeBps\",\"type\":\"uint16\"}],\"name\":\"setMaxPriceChange\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"setParameters\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"setPrice\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"quorum\",\"type\":\"uint8\"}],\"name\":\"setPriceQuorum\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"delay\",\"type\":\"uint32\"}],\"name\":\"setTimelock\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint96\",\"name\":\"debtCeiling\",\"type\":\"uint96\"},{\"internalType\":\"uint16\",\"name\":\"targetUtilizationBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxPremiumBps\",\"type\":\"uint16\"}],\"internalType\":\"structVaultTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"name\":\"setVaultTerms\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes4\",\"name\":\"interfaceId\",\"type\":\"bytes4\"}],\"name\":\"supportsInterface\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"unpause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"updateInterestRate\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"withdrawPool\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"writeOffDebt\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"}]",
	ID:  "DolmenLend",
	Bin: "0x60c03461013257601f61420238819003918201601f19168301916001600160401b038311848410176101365780849260209460405283398101031261013257516001600160a01b038116808203610132575f5160206141e25f395f51905f525460ff8160401c16610123576002600160401b03196001600160401b038216016100cd575b50813b156100bb57506080523060a052604051614097908161014b8239608051816139b0015260a05181818161150501526115a80152f35b635c93ff2f60e11b5f5260045260245ffd5b6001600160401b0319166001600160401b039081175f5160206141e25f395f51905f52556040519081527fc7f505b2f371ae2175ee4913f4499e1f2633a7b5936321eed1cdaeb6115181d290602090a15f610083565b63f92ee8a960e01b5f5260045ffd5b5f80fd5b634e487b7160e01b5f52604160045260245ffdfe6080604052600436101561004f575b3461004b5761004361001f3661208e565b61002c604051918261206d565b368152365f60208301375f602036830101526139a5565b602081519101f35b5f80fd5b5f5f3560e01c806316c1973914611e5e5780631d48359914611e1d57806322867d7814611d42578063383a185214611c2757806347f3985e146118215780634b82529b146117885780634f1ef2861461155957806352d1902d146114f25780635c975abb146114b0578063613f3b5614610cc85780637a86983f14610c905780638606c38314610b595780638b6521d014610988578063ad3cb1cc1461093c578063bdbc28931461059c578063c2ae8c18146103c95763c5ebeaec14610115575061000e565b346103c65760203660031901126103c6576004356101316134f4565b610139612b06565b33825260046020526040822061014e33612bab565b61015782612534565b8381019081101590815f19910218025f19189161017d6001600160401b03831684613009565b610101810160ff815460c01c1660038110156103b25791849160026101a894146103a1575b506127d1565b83549160ff8360d01c168061038d575b610318575b604080518581526001600160401b0393909316602084015282015233907f936d0a8691c1e40bde3fc1ebca6e8daf841f80768bba037dc679b60ef96c010e90606090a28115610309576040516370a0823160e01b81523060048201526001600160a01b03919091169190602081602481865afa9081156102fe5784916102c8575b508082116102b057506040519063a9059cbb60e01b84523360045260245260208360448180865af1906001845114821615610290575b501561027e575080f35b635274afe760e01b8252600452602490fd5b60018215166102a85750813b15153d1516165f610274565b3d84823e3d90fd5b63a17e11d560e01b8452600491909152602452604482fd5b90506020813d6020116102f6575b816102e36020938361206d565b810103126102f257515f61023e565b8380fd5b3d91506102d6565b6040513d86823e3d90fd5b631f2a200560e01b8352600483fd5b61035d60275464496cebb8006103566001600160601b0383169261034c6001600160401b03610345613a10565b1685612521565b9060601c906122f6565b049061237e565b6001600160601b0360265416908181116103785750506101bd565b639b8508a360e01b8752600452602452604485fd5b506001600160601b036026541615156101b8565b805460ff60c01b191690555f6101a2565b634e487b7160e01b87526021600452602487fd5b80fd5b50346103c65760203660031901126103c6576004356103e66134f4565b6103ee61389c565b6103f781612cfb565b5060078110156105885780600361040e9214612303565b6104208161041b81612d89565b612326565b808252600560205260408220805460018060a01b038116905f90825f52600460205260405f209260ff845460201c161561057a575b602060ff8554821c1614610509575b50508361049461047e60ff855460201c1660018601612172565b819391549060031b91821b915f19901b19161790565b905560ff825460201c169060ff82146104f55750815464ff000000001916600190910160201b64ff0000000016179055546001600160a01b03167fc3e8e74c266ef36c2f0b83e1e05dfce30489bbf7508716b82c652ad9ead650608380a380f35b634e487b7160e01b81526011600452602490fd5b61057391925061052766ffffffffffffff5f9460c01c168583613d2d565b90805f52600460205260405f20906105428360018401612172565b90549060031b1c907f7e98e62ba0b7edfd0ef8ff958b69bb043fe3aa7aa5936703bc8beba1618fc5715f80a3612f69565b5f80610464565b61058381613cb6565b610455565b634e487b7160e01b83526021600452602483fd5b50346103c65760803660031901126103c6576004359060ff82169182810361004b57602435926044359163ffffffff83169081840361004b576064356001600160401b038111610938576105f4903690600401611fd3565b9490936105ff612aca565b61060761389c565b61060f612136565b90630409572560e31b825288600483015284602483015261010082604481610b7c5afa6101003d14161561092c576020820194855160048110156108a15715610916575081519460408301918251956001600160401b0387169666ffffffffffffff88116108fe575f898152600560205260409020546001600160a01b0316806108e85750604051906106a182612000565b3382528d602083019063ffffffff60e01b9060e01b16815266ffffffffffffff604084019216825260608301908582528b5f52600560205260405f209360018060a01b039060018060a01b03905116166001600160601b0360a01b855416178455519183549066ffffffffffffff60c01b905160c01b169160ff60f81b905160f81b169263ffffffff60a01b9063ffffffff60a01b9060401c16169060018060a01b0316171717905560205f8161075d60608901519433612675565b604051918183925191829101835e8101838152039060025afa156108dd575f51036108c757805f52600b60205260ff60405f2054166108b557505160048110156108a157600163ffffffff60e085015116910361088f57505060c0810151156108805763ffffffff60a06064925b01511681811061086b575050957fcaf2883a9db2991eb3e44c80db13bcefa37d6aa79d37c6a6a70edb5bb8dc37518392610868979861081a856001600160401b0360015460801c1684106123bb565b6040805194855263ffffffff9190911660208501526001600160401b0391909116908301523391606090a361084e33612bab565b338652600460205261086260408720612534565b91613079565b80f35b6322c53f1f60e01b5f5260045260245260445ffd5b63ffffffff60a06006926107cb565b63b6b4226360e01b5f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffd5b6346dd0e5b60e01b5f5260045260245ffd5b633c2d404560e21b5f523360045260245260445ffd5b6040513d5f823e3d90fd5b89633850f4f760e11b5f5260045260245260445ffd5b876306dfcc6560e41b5f52603860045260245260445ffd5b8963d8e9295160e01b5f5260045260245260445ffd5b3d5f6040513e3d604051fd5b8580fd5b50346103c657806003193601126103c65761098460405161095e60408261206d565b60058152640352e302e360dc1b6020820152604051918291602083526020830190611faf565b0390f35b50346103c65760403660031901126103c657600435906024356009548381039081111502908180821091180218916109bf8361211f565b916109cd604051938461206d565b8383526109d98461211f565b602084019490601f19013686376109ef8161211f565b926109fd604051948561206d565b818452601f19610a0c8361211f565b01835b818110610b38575050825b828110610aca5750505060405193849360408501906040865251809152606085019190835b818110610aa8575050508381036020850152825190818152602081016020808460051b840101950193915b838310610a775786860387f35b919395509193602080610a96600193601f198682030187528951611f1c565b97019301930190928695949293610a6a565b82516001600160a01b0316845287965060209384019390920191600101610a3f565b80610ae4610adf600193859a9798999a61237e565b61238b565b838060a01b0391549060031b1c16610afc828a61218f565b52610b17828060a01b03610b10838b61218f565b51166121a3565b610b21828961218f565b52610b2c818861218f565b50019594939295610a1a565b602090610b4898959697986120df565b82828a010152019695949396610a0f565b50346103c65760203660031901126103c657600435906001600160401b0382116103c657366023830112156103c6578160040135906001600160401b0382116103c6573660248360051b850101116103c6578160020190816002116104f557610bda610bc48361211f565b92610bd2604051948561206d565b80845261211f565b6020830190601f1901368237825160011015610c7c578360408401526020610c0184612182565b52815b84811015610c4f57600581901b868101602401356001600160a01b0381168103610c4b579060606001600160401b03610c3f60019594612bab565b16918701015201610c04565b8480fd5b507fc1ff4e0ce2c8d512d385009fa946100422d20cc93afd706c30e4a7357b190ea491925160051b90a180f35b634e487b7160e01b5f52603260045260245ffd5b50346103c65760203660031901126103c657610caa612136565b50610100610cb96004356125d4565b610cc66040518092611eac565bf35b50346103c65760603660031901126103c6576024356004356044356001600160401b0381116102f257610cff903690600401611fd3565b610d0a9391936134f4565b610d12613556565b600563ffffffff60015460401c1604610d2961389c565b6001546040805163b4fff64560e01b815291901c63ffffffff166004820152602081602481610b7c5afa5f9181611474575b50611411575b50508285526005602052604085209060405191610d7d83612000565b5494610dc160018060a01b03871680855263ffffffff60e01b8860401b166020860152604085019766ffffffffffffff8160c01c16895260f81c6060860152612bab565b90610dcb86612cfb565b929060078110156113fd57806001610de39214612303565b84516001600160a01b0316895260046020526040892092610e0384612534565b93610e2061ffff60015460101c166001600160401b038516613a79565b808611156113e65750610e5592610e4266ffffffffffffff93610e4c93612f69565b828b511690612340565b985116836135c2565b9290958087116113cf575090610e6e86610ee8936122f6565b9360018060a01b038651168a526004602052610e8d8560408c206127d1565b8551604080518981526001600160401b038c16602082015290810187905233918a916001600160a01b03909116907f50578bcd0c2b88b6a3d9e760dc96f42379104e6dae84a2f3f0ad560405871e9490606090a436916120a9565b95610ef287613e2b565b875190156113bd5750855f52600660205260405f20916003545f1981019081116113a9575f5460a01c61ffff16806113a357506005905b845460889190911b60ff60881b16604884901b70ffffffffffffffff000000000000000000164360081b68ffffffffffffffff001671ffffffffffffffffffffffffffffffffffff199093169290921760051761ffff60d01b1916919091171760d09190911b61ffff60d01b161783559596879690610fa6612136565b60015b15610fc0575b505f610fba8a613bc9565b90610fa9565b602081015160048110156108a157158061138c575b610faf578a99505f6020604051610feb81612052565b828152015260208101805160048110156108a157600114908115611376575b519060048210156108a15715611364575063ffffffff6080820151169060405191631900987360e01b835260048301525f82602481610b7c5afa9182156108dd575f926112e3575b5060208291516040519061106582612052565b815201526001850155805191600285016001600160401b0384116111ee57899361108f825461368d565b601f8111611284575b506020601f821160011461120d57918161113994925f51602061406b5f395f51905f5296945f91611202575b508160011b915f199060031b1c19161790555b6001600160401b0361111d60075498875f52600560205266ffffffffffffff6111128160405f205460c01c16925492858460481c1690612340565b9160901c1690612340565b91816040519586958b8752608060208801526080870190611faf565b931660408501521660608301520390a2600160401b8210156111ee576108689561116f61047e84600161118e96016007556123a3565b905583516001600160401b0391909116906001600160a01b03166136c5565b1515806111c9575b6111b0575b508254309033906001600160a01b0316612a38565b516111c3906001600160a01b0316613725565b8361119b565b5080516001600160a01b03168452600460209081526040852054901c60ff1615611196565b634e487b7160e01b5f52604160045260245ffd5b90508401518f6110c4565b601f19821690835f52805f20915f5b8181106112695750925f51602061406b5f395f51905f5296949260019282611139989610611251575b5050811b0190556110d7565b8601515f1960f88460031b161c191690558f80611245565b8288015184558e98506001909301926020928301920161121c565b8181111561109857909180939495505f5260205f20601f830160051c90602084106112db575b8c9695949392601f0160051c82900391015f5b8281106112cb575050611098565b5f818301558d97506001016112bd565b5f91506112aa565b91503d805f843e6112f4818461206d565b82019160408184031261004b578051906020810151906001600160401b03821161004b57019280601f8501121561004b578351936113318561208e565b9161133f604051938461206d565b8583526020868301011161004b57845f92602096878094018483015e01015291611052565b635e75247960e01b5f5260045260245ffd5b8091505160048110156108a1576002149061100a565b50985f52600c60205260405f205498891515610fd5565b90610f29565b634e487b7160e01b5f52601160045260245ffd5b633e95cb7560e01b5f5260045260245ffd5b631f317fa160e21b8a526004879052602452604489fd5b6301f7d11160e21b8c52600486905260245260448bfd5b634e487b7160e01b8a52602160045260248afd5b6001600160401b0316904282116114655761142c908261237e565b9015158061145c575b61143f5780610d61565b61144a9042906122f6565b63b7e92b5560e01b5f5260045260245ffd5b50428111611435565b633987887560e21b5f5260045ffd5b9091506020813d6020116114a8575b816114906020938361206d565b8101031261004b576114a190612af2565b905f610d5b565b3d9150611483565b50346103c657806003193601126103c657602060ff7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f0330054166040519015158152f35b50346103c657806003193601126103c6577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316300361154a5760206040515f51602061404b5f395f51905f528152f35b63703e46dd60e11b8152600490fd5b604036600319011261004b5761156d611e96565b6024356001600160401b03811161004b573660238201121561004b5761159d9036906024816004013591016120a9565b906001600160a01b037f000000000000000000000000000000000000000000000000000000000000000016308114908115611766575b50611757576116326115e43661208e565b6115f1604051918261206d565b3681526020810190365f83375f602036830101525190206040519063e805072560e01b602083015260248201526024815261162d60448261206d565b6139a5565b506040516352d1902d60e01b81526001600160a01b0382169290602081600481875afa5f9181611723575b506116755783634c9c8ce360e01b5f5260045260245ffd5b805f51602061404b5f395f51905f528592036117115750823b156116ff575f51602061404b5f395f51905f5280546001600160a01b031916821790557fbc7cd75a20ee27fd9adebab32041f755214dbc6bffa90cc0225b39da2e5c2d3b5f80a28051156116e7576116e591613fbe565b005b5050346116f057005b63b398979f60e01b5f5260045ffd5b634c9c8ce360e01b5f5260045260245ffd5b632a87526960e21b5f5260045260245ffd5b9091506020813d60201161174f575b8161173f6020938361206d565b8101031261004b5751908561165d565b3d9150611732565b63703e46dd60e11b5f5260045ffd5b5f51602061404b5f395f51905f52546001600160a01b031614159050836115d3565b3461004b57602036600319011261004b5760206117a3611e96565b6117ac81612bab565b9060018060a01b0316805f52600483527f07a83e864616c7519d975eef539d942e8fc54565c83ed9957e5139fad56aaad661180d6117ec60405f20612534565b604080516001600160401b0387168152602081019290925290918291820190565b0390a26001600160401b0360405191168152f35b3461004b57608036600319011261004b5761183a611e96565b611842611f9f565b906044359160643563ffffffff81169384820361004b576118616134f4565b6001600160a01b038416938415611c18576001600160401b0360015460801c1661188961389c565b611891612136565b90630409572560e31b825283600483015287602483015261010082604481610b7c5afa6101003d14161561092c576020820197885160048110156108a15715611c02575081519760408301908151976001600160401b0389169866ffffffffffffff8a11611bea575f8c8152600560205260409020546001600160a01b031680611bd457506040518c929161192582612000565b8c825260e08a901b6001600160e01b031916602080840191825266ffffffffffffff92909216604080850191825260ff861660608087018281525f998a5260058752838a2097519551945190519490931c63ffffffff60a01b166001600160a01b03959095169490941760c09290921b66ffffffffffffff60c01b169190911760f89290921b6001600160f81b031916919091179093558801519193919290919082906119d2908b612675565b604051918183925191829101835e8101838152039060025afa156108dd575f5103611bbe57805f52600b60205260ff60405f2054166108b557505160048110156108a157600163ffffffff60e086015116910361088f5750906001600160401b03611a429251168181101561304e565b60c081015115611baf5763ffffffff60a06064925b01511681811061086b575050845f52600460205260405f20809160ff825460201c1615611ba1575b85602060ff8454821c1614611b36575b5050611aa961047e60ff89935460201c1660018501612172565b905560ff815460201c169360ff85146113a957611b03611b319260017fcaf2883a9db2991eb3e44c80db13bcefa37d6aa79d37c6a6a70edb5bb8dc3751970164ff0000000082549160201b169064ff000000001916179055565b6040519384938491604091949363ffffffff6001600160401b03926060860197865216602085015216910152565b0390a3005b611b999282611b4a611b4f948b331461352e565b613d2d565b865f52600460205260405f20611b688260018301612172565b90549060031b1c887f7e98e62ba0b7edfd0ef8ff958b69bb043fe3aa7aa5936703bc8beba1618fc5715f80a3612f69565b808785611a8f565b611baa81613cb6565b611a7f565b63ffffffff60a0600692611a57565b89633c2d404560e21b5f5260045260245260445ffd5b8c633850f4f760e11b5f5260045260245260445ffd5b896306dfcc6560e41b5f52603860045260245260445ffd5b8463d8e9295160e01b5f5260045260245260445ffd5b63bfcf3c0b60e01b5f5260045ffd5b3461004b57604036600319011261004b576004356024356001600160401b03811161004b57611c5a903690600401611fd3565b90611c63612aca565b611c6b612b06565b611c7433612bab565b92611c7e81612cfb565b5f8381526005602052604090208054929691926001600160a01b0316338103611d305750335f52600460205260405f209260078810156108a1576116e59760018103611d0957509166ffffffffffffff611cea92611cdf611cf09587612f69565b5460c01c1690612340565b91612534565b91611d046001600160401b03831684613009565b613079565b611cf093949250611d1e915060038114612303565b611d2b8461041b81612d89565b612534565b6376f35bdf60e11b5f5260045260245ffd5b3461004b57604036600319011261004b57611d5b611e96565b602435908115611e0e576001600160a01b03165f818152600460205260409020909190611d8781612534565b918215611dfb5760606116e59492611dd4611dcd8487807fe62a777dbd48d3912f68a1b9445813ee02bc3ac18b97dc129ca462cc77bb641b9710911802871880976122f6565b80926127d1565b604051903382528560208301526040820152a25f54309033906001600160a01b0316612a38565b8363079a95db60e11b5f5260045260245ffd5b631f2a200560e01b5f5260045ffd5b3461004b57604036600319011261004b57610984611e4a611e3c611e96565b611e44611f9f565b90612675565b604051918291602083526020830190611faf565b3461004b57602036600319011261004b57610984611e82611e7d611e96565b6121a3565b604051918291602083526020830190611f1c565b600435906001600160a01b038216820361004b57565b805182526020810151602083015263ffffffff604082015116604083015260018060a01b0360608201511660608301526001600160401b03608082015116608083015260ff60a08201511660a083015260c081015160078110156108a15760c083015260e0908101511515910152565b602060e060a060c08501936001600160401b0381511686528381015184870152604081015160408701526060810151606087015260808101511515608087015201519360c060a08201528451809452019201905f5b818110611f7e5750505090565b909192602061010082611f946001948851611eac565b019401929101611f71565b6024359060ff8216820361004b57565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b9181601f8401121561004b578235916001600160401b03831161004b576020838186019501011161004b57565b608081019081106001600160401b038211176111ee57604052565b61010081019081106001600160401b038211176111ee57604052565b602081019081106001600160401b038211176111ee57604052565b604081019081106001600160401b038211176111ee57604052565b90601f801991011681019081106001600160401b038211176111ee57604052565b6001600160401b0381116111ee57601f01601f191660200190565b9291926120b58261208e565b916120c3604051938461206d565b82948184528183011161004b578281602093845f960137010152565b6040519060c082018281106001600160401b038211176111ee57604052606060a0835f81525f60208201525f60408201525f838201525f60808201520152565b6001600160401b0381116111ee5760051b60200190565b604051906121438261201b565b5f60e0838281528260208201528260408201528260608201528260808201528260a08201528260c08201520152565b610100821015610c7c5701905f90565b805115610c7c5760200190565b8051821015610c7c5760209160051b010190565b906121ac6120df565b9160018060a01b03165f52600460205260405f2060ff815460201c16926001600160401b036121db85846123f9565b501681526121e882612534565b6020820190815261220a6001600160401b0383511661ffff6001541690613a79565b604083015261222581516001600160401b0384511690612597565b6060830152516122496001600160401b0383511661ffff60015460101c1690613a79565b1060808201526122588461211f565b93612266604051958661206d565b808552612275601f199161211f565b015f5b8181106122d957505060a0810193845260015f9201915b8451518110156122d357806122cc816122b96122ad60019588612172565b90549060031b1c6125d4565b8851906122c6838361218f565b5261218f565b500161228f565b50925050565b6020906122e7959495612136565b82828901015201939293612278565b919082039182116113a957565b1561230b5750565b6329d78b3b60e21b5f5260078110156108a15760045260245ffd5b1561232e5750565b630128276f60e31b5f5260045260245ffd5b906001600160401b03809116911603906001600160401b0382116113a957565b811561236a570490565b634e487b7160e01b5f52601260045260245ffd5b919082018092116113a957565b600954811015610c7c5760095f5260205f2001905f90565b600754811015610c7c5760075f5260205f2001905f90565b156123c35750565b631909581760e21b5f5260045260245ffd5b9060038110156108a157815460ff60c01b191660c09190911b60ff60c01b16179055565b919060ff169182156125195760018101926040516303a56daf60e51b81523060048201528460248201528160448201526006606482015260405f608483610b7c5afa60403d14161561251157505f519360205194928515159081612502575b5061246d575b50506001600160401b03169190565b905f915b81831061247e575061245e565b90919492600184871c161580156124e2575b6124d8576124c96001916124a48885612172565b90549060031b1c5f52600560205266ffffffffffffff60405f205460c01c169061237e565b9381871b18955b019190612471565b92946001906124d0565b506124fc6124f08784612172565b90549060031b1c612d89565b15612490565b60ff91505460281c165f612458565b3d5f823e3d90fd5b505f91508190565b818102929181159184041417156113a957565b61010101546001600160801b0381168015612591576125766001600160401b0361256f61258e9482612564613a10565b9160801c1690612340565b1682612521565b600164496cebb8005f1983010401901515029061237e565b90565b50505f90565b906125ae906001600160601b036002541690612521565b612710908181029181830414901517156113a95764e8d4a5100090048103908111150290565b6125dc612136565b506125e681612cfb565b505f8281526005602052604090205463ffffffff60a082901c811663ffffffff198516179392919061261784612d89565b93604051956126258761201b565b81875260208701521660408501526001600160a01b038116606085015260c081901c66ffffffffffffff16608085015260f81c60a084015260078110156108a15760c0830152151560e082015290565b9060405191602083019046825230604085015260018060a01b0316606084015260ff821692836080820152608081526126af60a08261206d565b519020916003548110156127bf5750600354811015610c7c5760035f5260205f2001604051905f908054906126e38261368d565b80855291600181169081156127995750600114612759575b5050612717602093836127125f958795038261206d565b613aa2565b604051918183925191829101835e8101838152039060025afa156108dd575f5160405190600160f51b602083015260228201526022815261258e60428261206d565b5f908152602081209092505b81831061277f5750508101602090810190612717906126fb565b600181602092949394548385880101520191019190612765565b60ff191660208681019190915292151560051b8501830193506127179291506126fb9050565b630682b14f60e41b5f5260045260245ffd5b60ff5f5460d01c169081612a17575b81612954575b6001600160801b03831161293c576101016127ff613a10565b9101926001600160801b0384549116916001600160401b0360801b9060801b16906001600160401b0360c01b16171782556128375750565b60275481546001600160601b0382169160601c906001600160801b038116828460ff612870608086901c6001600160401b031685612521565b9460c01c1660038110156108a157600114612913575b50506128969061289c939461237e565b9261237e565b906001600160601b0381116128fc576001600160a01b0382116128e457916001916001600160601b036128e29416906001600160601b03199060601b16176027556123d5565b565b506306dfcc6560e41b5f5260a060045260245260445ffd5b6306dfcc6560e41b5f52606060045260245260445ffd5b8291955061289c94508361292d61289694612933936122f6565b966122f6565b93819250612886565b826306dfcc6560e41b5f52608060045260245260445ffd5b6027546001600160601b0381169060601c81816101018501938454906001600160801b0382169060ff6129936001600160401b038560801c1684612521565b9360c01c1660038110156108a1576001146129f6575b505050506001600160601b0381116128fc576001600160a01b0382116128e457915f916001600160601b036129f19416906001600160601b03199060601b16176027556123d5565b6127e6565b612a0792939550612a0d94506122f6565b926122f6565b905f8080806129a9565b905060ff61010182015460c01c1660038110156108a15760021415906127e0565b6040516323b872dd60e01b5f9081526001600160a01b039384166004529290931660245260449390935260209060648180865af19060015f5114821615612aa9575b6040525f60605215612a895750565b635274afe760e01b5f9081526001600160a01b0391909116600452602490fd5b906001811516612ac157823b15153d15161690612a7a565b503d5f823e3d90fd5b335f5260046020526001600160801b0361010160405f20015416612aea57565b6128e26134f4565b51906001600160401b038216820361004b57565b612b0e61389c565b6001546040805163b4fff64560e01b815291901c63ffffffff166004820152602081602481610b7c5afa5f9181612b6f575b50612b485750565b6001600160401b03164281116114655780151580612b68575b61143f5750565b505f612b61565b9091506020813d602011612ba3575b81612b8b6020938361206d565b8101031261004b57612b9c90612af2565b905f612b40565b3d9150612b7e565b63ffffffff60018060a01b038216805f52600460205260405f2092612bd984549460ff8660201c16906123f9565b939094168303612bea575b50505090565b90929193835f52600460205260405f209263ffffffff84541686189263ffffffff8088161663ffffffff198654161785555f5b84811c8015612ccd5760011615612cc857855463ffffffff16811c60011615612c8a57612c4d8160018801612172565b90549060031b1c877f8e9e9ec9a9955ad2d73436bf98dae0a111631b78c00029b9f4973d4c9073cdd45f80a35b5f1981146113a957600101612c1d565b612c978160018801612172565b90549060031b1c877faa83d2ae73881a41861f0a604955dcd924aa035814217fa96b67ea157d20883a5f80a3612c7a565b612c7a565b5050935093509316612ce1575b8080612be4565b612cf5906001600160401b038316906136c5565b5f612cda565b5f818152600560205260409020546001600160a01b0316612d1e828215156123bb565b5f52600460205260405f2090612d348183613b7c565b928391612d645750505f52600660205260ff60405f2054169160078310156108a1578215612d5e57565b60039250565b549093925063ffffffff16831c6001161515905015612d835760029190565b60019190565b905f915b805f52600c60205260405f205490811590818092612f61575b612e2957612db390613bc9565b938015612e12575b8094602081015160048110156108a15715908115612dfb575b5081612df3575b50612deb5715612d8d57505f9150565b506001925050565b90505f612ddb565b6006915060a063ffffffff9101511610155f612dd4565b50602084015160048110156108a157600114612dbb565b92935050506040805191612e3d828461206d565b60018352601f198201366020850137612e5583612182565b5260608151612e6381612037565b525f80835160051b835194634178e3bb60e01b8652602060048701526020820190602487015e8160448287010152601f801991011660440184610b7c5afa15612ac1573d601f1981016020843e8201601f1901808252612ec281612037565b8281525f905f93610200815111612f4b575051906020825160051b8301019160208101915b838310612ef75750505050501590565b825163ffffffff8160601c1660646006821091108260a81c16600183600b1a181717612f32576001600160401b0316019184905b0191612ee7565b50919484906001601f198489030160061c1b1795612f2b565b5160011c63bb27a8e960e01b5f5260045260245ffd5b508415612da6565b60ff815460201c169182156113a957600160ff612ff9945f1901612fa481869064ff0000000082549160201b169064ff000000001916179055565b169263ffffffff80825484871b199082808216891c881b9187891b1916161716161663ffffffff198254161781550190612ff261047e612fe48585612172565b90549060031b1c9284612172565b9055612172565b8154905f199060031b1b19169055565b90811561304a576130299061301c613556565b61ffff6001541690613a79565b90818111613035575050565b630cf6a8cf60e11b5f5260045260245260445ffd5b5050565b15613057575050565b906001600160401b0380926364799a9d60e11b5f52166004521660245260445ffd5b9391845f52600560205266ffffffffffffff60405f205460c01c166103e881106134dc5750604080516001600160401b0393909316835260208301919091526130ed939291859133917fbe2ad30f6e024facb295fd3e4fa0b97f9ec47a3a460321cd31d7f2927e24e8419190a336916120a9565b916130f783613e2b565b835190156113bd5750815f52600660205260405f20916003545f1981019081116113a9575f5460a01c61ffff16806134d7575060055b84544360081b68ffffffffffffffff00167fffffffff0000ffffffffffffffff0000000000000000000000000000000000009091161760889290921b60ff60881b169190911760d09190911b61ffff60d01b16176004178355918290613191612136565b60015b156131ab575b505f6131a585613bc9565b90613194565b602081015160048110156108a15715806134c0575b61319a5790919293505f60206040516131d881612052565b828152015260208101805160048110156108a1576001149081156134aa575b519060048210156108a15715611364575063ffffffff6080820151169060405191631900987360e01b835260048301525f82602481610b7c5afa9182156108dd575f92613429575b5060208291516040519061325282612052565b815201526001820155835193600282016001600160401b0386116111ee5761327a815461368d565b95601f87116133da575b849596505f949394506020601f82116001146133645791815f51602061406b5f395f51905f529492613326945f91613359575b508160011b915f199060031b1c19161790555b61330460075495855f52600560205266ffffffffffffff6111128160405f205460c01c169254926001600160401b038460481c1690612340565b6001600160401b03604051938493888552608060208601526080850190611faf565b911660408301525f60608301520390a2600160401b8110156111ee5761047e81600161335593016007556123a3565b9055565b90508301515f6132b7565b601f19821690835f52805f20915f5b8181106133bf5750926133269492600192825f51602061406b5f395f51905f529896106133a7575b5050811b0190556132ca565b8501515f1960f88460031b161c191690555f8061339b565b82870151845589975060019093019260209283019201613373565b8087111561328457815f5260205f20601f820160051c9060208310613421575b810197601f0160051c035f5b818110613414575050613284565b5f89820155600101613406565b5f91506133fa565b91503d805f843e61343a818461206d565b82019160408184031261004b578051906020810151906001600160401b03821161004b57019280601f8501121561004b578351936134778561208e565b91613485604051938461206d565b8583526020868301011161004b57845f92602096878094018483015e0101529161323f565b8091505160048110156108a157600214906131f7565b50935f52600c60205260405f2054938415156131c0565b61312d565b6364799a9d60e11b5f526004526103e860245260445ffd5b60ff7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f03300541661351f57565b63d93c066560e01b5f5260045ffd5b156135365750565b631524eaa160e21b5f9081526001600160a01b0391909116600452602490fd5b6002546001600160601b0361357665ffffffffffff8360601c16426122f6565b9116151590816135ac575b63ffffffff60015460601c169115613597575050565b6304e61d6960e31b5f5260045260245260445ffd5b60015460601c63ffffffff168111159150613581565b90915f916001600160601b03600254169361271085029480860461271014901517156113a95761ffff60015460201c16612710019485612710116113a957856305f5e10002956305f5e1008704036113a957613627816001600160401b038416612521565b861561367b57600161363c885f198401612360565b01901515029586841061364f5750505050565b83965061258e9495509061366f613674926001600160401b039495612521565b612360565b1690612340565b634e487b715f5260126020526024601cfd5b90600182811c921680156136bb575b60208310146136a757565b634e487b7160e01b5f52602260045260245ffd5b91607f169161369c565b6001600160a01b03165f81815260046020526040902090916136ef916136ea90612534565b612597565b806136f8575050565b60207f5b10f3e7864ee186745f5a6d22683eae47b2b416f3dbe9859ccfd7249fac749f91604051908152a2565b6001600160a01b03165f818152600460205260408120905460d01c60ff16158015613875575b8015613857575b61304a5761375f81612534565b90602754906001600160601b0382169160601c8290610101819301938454906001600160801b0382169060ff6137a16001600160401b038560801c1684612521565b9360c01c1660038110156108a15760011461383c575b505050506001600160601b0381116128fc576001600160a01b0382116128e45760026020937f5ddcac8848e9572051be3abf16d4794d20963f2c8926bb72d83237034f8be40695936001600160601b036138249416906001600160601b03199060601b16176027556123d5565b6138308160285461237e565b602855604051908152a2565b612a079293955061384d94506122f6565b905f8080806137b7565b5060ff61010182015460c01c1660038110156108a157600214613752565b506001600160801b03610101820154161561374b565b519063ffffffff8216820361004b57565b60405163c8c4b43d60e01b815260a081600481610b7c5afa9081156108dd575f91613907575b506001600160401b0360606138da92015116426122f6565b63ffffffff60015460401c16908181116138f2575050565b63a489d7f160e01b5f5260045260245260445ffd5b905060a0813d60a01161399d575b8161392260a0938361206d565b8101031261004b576040519060a082018281106001600160401b038211176111ee576138da9261399060806001600160401b03946060946040526139658161388b565b84526020810151602085015260408101516040850152613986858201612af2565b8585015201612af2565b60808201529250506138c2565b3d9150613915565b5f80916020815191017f00000000000000000000000000000000000000000000000000000000000000005af4903d15613a08573d916139e38361208e565b926139f1604051948561206d565b83523d5f602085013e5b6128e25750602081519101fd5b6060916139fb565b613a486002546001600160401b03613a3e61ffff60015460301c16613a388460d01c426122f6565b90612521565b9160901c1661237e565b6001600160401b038111613a62576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b64e8d4a5100091613a99613a9e926001600160601b036002541690612521565b612521565b0490565b906021825114613b2e575f602091604051838101918252838152613ac760408261206d565b604051918291518091835e8101838152039060025afa156108dd5761258e60475f5160206040519485926504100904454160d51b838501526026840152601160fb1b60468401528051918291018484015e81015f838201520301601f19810183528261206d565b6001604361258e926020604051958692600160fd1b83850152602184015261752160f01b60418401528051918291018484015e8101602b60fa1b838201520301601e1981018452018261206d565b915f925f92600160ff835460201c1692015b828510613b9a57505050565b90919382613ba88284612172565b90549060031b1c14613bbf57600101939190613b8e565b6001955093505050565b613bd1612136565b5060405190631e1df87360e31b8252600482015261010081602481610b7c5afa9081156108dd575f91613c02575090565b9050610100813d8211613cae575b81613c1e610100938361206d565b8101031261004b5760405190613c338261201b565b805182526020810151600481101561004b576020830152613c5660408201612af2565b604083015260608101516060830152613c716080820161388b565b6080830152613c8260a0820161388b565b60a083015260c0810151801515810361004b5760c0830152613ca69060e00161388b565b60e082015290565b3d9150613c10565b6001600160a01b03165f818152600a602052604090205460ff16613d2a57805f52600a60205260405f20600160ff19825416179055600954600160401b8110156111ee57806001613d0a920160095561238b565b81546001600160a01b0360039290921b91821b191692901b919091179055565b50565b9092919260018060a01b038216805f526004602052613d4e60405f20612534565b613d736001600160401b03613d6286612bab565b1661ffff60015460101c1690613a79565b109160209586935f9360018401945b60208110613db25750505050505060208414613da8575b506128e290602084141561352e565b92506128e2613d99565b845463ffffffff16811c600116613e0b575b613dce8187612172565b90549060031b1c5f52600560205266ffffffffffffff60405f205460c01c16848110613dfe575b50600101613d82565b9099509250886001613df5565b813314613e20578215613dc457955085613dc4565b985050505050505050565b8051906020810191825161ffff60f01b81169060028310613f9e575b5060168214613f875760228214613f5b5760178214613f1c5750508051601981149283613eca575b5082613ea3575b5081613e80575090565b8091505160181015610c7c57603801516001600160f81b031916602b60fa1b1490565b90915060171015610c7c5760378101516001600160f81b031916601160fb1b14905f613e76565b519092506001600160e81b031981169060038410613efd575b506001600160e81b031916621daa4560ea1b14915f613e6f565b6001600160e81b03196003858103901b81901b9091161690505f613ee3565b6001600160f01b031916612a4560f21b14925082613f3957505090565b90915060161015610c7c57603601516001600160f81b031916608760f81b1490565b6001600160f01b031916600160f51b811493509150508115613f7b575090565b61028960f51b14919050565b6001600160f01b031916600560f21b149392505050565b6001600160f01b0319600284900360031b81901b9091161690505f613e47565b905f8091602081519101845af48080614037575b15613ff25750506040513d81523d5f602083013e60203d82010160405290565b1561401757639996b31560e01b5f9081526001600160a01b0391909116600452602490fd5b3d15614028576040513d5f823e3d90fd5b63d6bda27560e01b5f5260045ffd5b503d151580613fd25750813b1515613fd256fe360894a13ba1a3210667c828492db98dca3e2076cc3735a920a3ca505d382bbc4e9dabaad8870e263e40fc5b17527edd67442d64cf66a69de35e61696936b76aa164736f6c6343000825000af0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00",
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

// PackCountDebts is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbd6b685e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function countDebts(uint256 maxCount) returns()
func (dolmenLend *DolmenLend) PackCountDebts(maxCount *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("countDebts", maxCount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCountDebts is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbd6b685e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function countDebts(uint256 maxCount) returns()
func (dolmenLend *DolmenLend) TryPackCountDebts(maxCount *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("countDebts", maxCount)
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
// Solidity: function getParameters() view returns((uint16,uint16,uint16,uint16,uint32,uint32,uint64) parameters)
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
// Solidity: function getParameters() view returns((uint16,uint16,uint16,uint16,uint32,uint32,uint64) parameters)
func (dolmenLend *DolmenLend) TryPackGetParameters() ([]byte, error) {
	return dolmenLend.abi.Pack("getParameters")
}

// UnpackGetParameters is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xa5ea11da.
//
// Solidity: function getParameters() view returns((uint16,uint16,uint16,uint16,uint32,uint32,uint64) parameters)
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

// PackGetVault is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8d928af8.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getVault() view returns((address,bool,uint256,uint256,uint256,uint16,(uint96,uint16,uint16)))
func (dolmenLend *DolmenLend) PackGetVault() []byte {
	enc, err := dolmenLend.abi.Pack("getVault")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetVault is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8d928af8.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getVault() view returns((address,bool,uint256,uint256,uint256,uint16,(uint96,uint16,uint16)))
func (dolmenLend *DolmenLend) TryPackGetVault() ([]byte, error) {
	return dolmenLend.abi.Pack("getVault")
}

// UnpackGetVault is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x8d928af8.
//
// Solidity: function getVault() view returns((address,bool,uint256,uint256,uint256,uint16,(uint96,uint16,uint16)))
func (dolmenLend *DolmenLend) UnpackGetVault(data []byte) (VaultView, error) {
	out, err := dolmenLend.abi.Unpack("getVault", data)
	if err != nil {
		return *new(VaultView), err
	}
	out0 := *abi.ConvertType(out[0], new(VaultView)).(*VaultView)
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

// PackOpenVault is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x318e7028.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function openVault(address vault) returns()
func (dolmenLend *DolmenLend) PackOpenVault(vault common.Address) []byte {
	enc, err := dolmenLend.abi.Pack("openVault", vault)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackOpenVault is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x318e7028.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function openVault(address vault) returns()
func (dolmenLend *DolmenLend) TryPackOpenVault(vault common.Address) ([]byte, error) {
	return dolmenLend.abi.Pack("openVault", vault)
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

// PackPayLender is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x01069642.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function payLender(address recipient, uint256 amount) returns()
func (dolmenLend *DolmenLend) PackPayLender(recipient common.Address, amount *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("payLender", recipient, amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPayLender is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x01069642.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function payLender(address recipient, uint256 amount) returns()
func (dolmenLend *DolmenLend) TryPackPayLender(recipient common.Address, amount *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("payLender", recipient, amount)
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

// PackSetVaultTerms is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa12f1377.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setVaultTerms((uint96,uint16,uint16) terms) returns()
func (dolmenLend *DolmenLend) PackSetVaultTerms(terms VaultTerms) []byte {
	enc, err := dolmenLend.abi.Pack("setVaultTerms", terms)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetVaultTerms is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa12f1377.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setVaultTerms((uint96,uint16,uint16) terms) returns()
func (dolmenLend *DolmenLend) TryPackSetVaultTerms(terms VaultTerms) ([]byte, error) {
	return dolmenLend.abi.Pack("setVaultTerms", terms)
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

// PackUpdateInterestRate is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xce76756f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function updateInterestRate() returns()
func (dolmenLend *DolmenLend) PackUpdateInterestRate() []byte {
	enc, err := dolmenLend.abi.Pack("updateInterestRate")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUpdateInterestRate is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xce76756f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function updateInterestRate() returns()
func (dolmenLend *DolmenLend) TryPackUpdateInterestRate() ([]byte, error) {
	return dolmenLend.abi.Pack("updateInterestRate")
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

// PackWriteOffDebt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x87cacc16.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function writeOffDebt(address account) returns()
func (dolmenLend *DolmenLend) PackWriteOffDebt(account common.Address) []byte {
	enc, err := dolmenLend.abi.Pack("writeOffDebt", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackWriteOffDebt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x87cacc16.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function writeOffDebt(address account) returns()
func (dolmenLend *DolmenLend) TryPackWriteOffDebt(account common.Address) ([]byte, error) {
	return dolmenLend.abi.Pack("writeOffDebt", account)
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

// DolmenLendDebtWrittenOff represents a DebtWrittenOff event raised by the DolmenLend contract.
type DolmenLendDebtWrittenOff struct {
	Account common.Address
	Debt    *big.Int
	Raw     *types.Log // Blockchain specific contextual infos
}

const DolmenLendDebtWrittenOffEventName = "DebtWrittenOff"

// ContractEventName returns the user-defined event name.
func (DolmenLendDebtWrittenOff) ContractEventName() string {
	return DolmenLendDebtWrittenOffEventName
}

// UnpackDebtWrittenOffEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event DebtWrittenOff(address indexed account, uint256 debt)
func (dolmenLend *DolmenLend) UnpackDebtWrittenOffEvent(log *types.Log) (*DolmenLendDebtWrittenOff, error) {
	event := "DebtWrittenOff"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendDebtWrittenOff)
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

// DolmenLendInterestRateUpdated represents a InterestRateUpdated event raised by the DolmenLend contract.
type DolmenLendInterestRateUpdated struct {
	InterestRateBps uint16
	Raw             *types.Log // Blockchain specific contextual infos
}

const DolmenLendInterestRateUpdatedEventName = "InterestRateUpdated"

// ContractEventName returns the user-defined event name.
func (DolmenLendInterestRateUpdated) ContractEventName() string {
	return DolmenLendInterestRateUpdatedEventName
}

// UnpackInterestRateUpdatedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event InterestRateUpdated(uint16 interestRateBps)
func (dolmenLend *DolmenLend) UnpackInterestRateUpdatedEvent(log *types.Log) (*DolmenLendInterestRateUpdated, error) {
	event := "InterestRateUpdated"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendInterestRateUpdated)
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

// DolmenLendVaultCreated represents a VaultCreated event raised by the DolmenLend contract.
type DolmenLendVaultCreated struct {
	Vault common.Address
	Raw   *types.Log // Blockchain specific contextual infos
}

const DolmenLendVaultCreatedEventName = "VaultCreated"

// ContractEventName returns the user-defined event name.
func (DolmenLendVaultCreated) ContractEventName() string {
	return DolmenLendVaultCreatedEventName
}

// UnpackVaultCreatedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event VaultCreated(address vault)
func (dolmenLend *DolmenLend) UnpackVaultCreatedEvent(log *types.Log) (*DolmenLendVaultCreated, error) {
	event := "VaultCreated"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendVaultCreated)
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

// DolmenLendVaultOpened represents a VaultOpened event raised by the DolmenLend contract.
type DolmenLendVaultOpened struct {
	Vault common.Address
	Raw   *types.Log // Blockchain specific contextual infos
}

const DolmenLendVaultOpenedEventName = "VaultOpened"

// ContractEventName returns the user-defined event name.
func (DolmenLendVaultOpened) ContractEventName() string {
	return DolmenLendVaultOpenedEventName
}

// UnpackVaultOpenedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event VaultOpened(address vault)
func (dolmenLend *DolmenLend) UnpackVaultOpenedEvent(log *types.Log) (*DolmenLendVaultOpened, error) {
	event := "VaultOpened"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendVaultOpened)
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

// DolmenLendVaultTermsUpdated represents a VaultTermsUpdated event raised by the DolmenLend contract.
type DolmenLendVaultTermsUpdated struct {
	Terms VaultTerms
	Raw   *types.Log // Blockchain specific contextual infos
}

const DolmenLendVaultTermsUpdatedEventName = "VaultTermsUpdated"

// ContractEventName returns the user-defined event name.
func (DolmenLendVaultTermsUpdated) ContractEventName() string {
	return DolmenLendVaultTermsUpdatedEventName
}

// UnpackVaultTermsUpdatedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event VaultTermsUpdated((uint96,uint16,uint16) terms)
func (dolmenLend *DolmenLend) UnpackVaultTermsUpdatedEvent(log *types.Log) (*DolmenLendVaultTermsUpdated, error) {
	event := "VaultTermsUpdated"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendVaultTermsUpdated)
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
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["DebtCeilingExceeded"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackDebtCeilingExceededError(raw[4:])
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
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["NotVault"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackNotVaultError(raw[4:])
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
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["PositionHasCollateral"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackPositionHasCollateralError(raw[4:])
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
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["VaultExists"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackVaultExistsError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["VaultNotOpen"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackVaultNotOpenError(raw[4:])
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

// DolmenLendDebtCeilingExceeded represents a DebtCeilingExceeded error raised by the DolmenLend contract.
type DolmenLendDebtCeilingExceeded struct {
	Debt      *big.Int
	DebtLimit *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error DebtCeilingExceeded(uint256 debt, uint256 debtLimit)
func DolmenLendDebtCeilingExceededErrorID() common.Hash {
	return common.HexToHash("0x9b8508a3b805308874a85fcdeb6e87c9834dc07da0de52e15c96e047346e7fbc")
}

// UnpackDebtCeilingExceededError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error DebtCeilingExceeded(uint256 debt, uint256 debtLimit)
func (dolmenLend *DolmenLend) UnpackDebtCeilingExceededError(raw []byte) (*DolmenLendDebtCeilingExceeded, error) {
	out := new(DolmenLendDebtCeilingExceeded)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "DebtCeilingExceeded", raw); err != nil {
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

// DolmenLendNotVault represents a NotVault error raised by the DolmenLend contract.
type DolmenLendNotVault struct {
	Account common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotVault(address account)
func DolmenLendNotVaultErrorID() common.Hash {
	return common.HexToHash("0xe9d60161f21916a4c5effe7a3378e39b8056de5fa1591f1f8657153da97c8bc4")
}

// UnpackNotVaultError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotVault(address account)
func (dolmenLend *DolmenLend) UnpackNotVaultError(raw []byte) (*DolmenLendNotVault, error) {
	out := new(DolmenLendNotVault)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "NotVault", raw); err != nil {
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

// DolmenLendPositionHasCollateral represents a PositionHasCollateral error raised by the DolmenLend contract.
type DolmenLendPositionHasCollateral struct {
	Collateral uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error PositionHasCollateral(uint64 collateral)
func DolmenLendPositionHasCollateralErrorID() common.Hash {
	return common.HexToHash("0x38cd53fa8b1ff254d754d743cfe62123c163dc16a3d4e546355349bf1ef3e414")
}

// UnpackPositionHasCollateralError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error PositionHasCollateral(uint64 collateral)
func (dolmenLend *DolmenLend) UnpackPositionHasCollateralError(raw []byte) (*DolmenLendPositionHasCollateral, error) {
	out := new(DolmenLendPositionHasCollateral)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "PositionHasCollateral", raw); err != nil {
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

// DolmenLendVaultExists represents a VaultExists error raised by the DolmenLend contract.
type DolmenLendVaultExists struct {
	Vault common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error VaultExists(address vault)
func DolmenLendVaultExistsErrorID() common.Hash {
	return common.HexToHash("0x70743b386f9d126443cb2bf801221712cfb89e45ecff3fb136242295515e4651")
}

// UnpackVaultExistsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error VaultExists(address vault)
func (dolmenLend *DolmenLend) UnpackVaultExistsError(raw []byte) (*DolmenLendVaultExists, error) {
	out := new(DolmenLendVaultExists)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "VaultExists", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendVaultNotOpen represents a VaultNotOpen error raised by the DolmenLend contract.
type DolmenLendVaultNotOpen struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error VaultNotOpen()
func DolmenLendVaultNotOpenErrorID() common.Hash {
	return common.HexToHash("0x8d4e5462489b36bfa234ee860a9030b006d53a7f2b7f7ab8f0afec524a2bcfb1")
}

// UnpackVaultNotOpenError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error VaultNotOpen()
func (dolmenLend *DolmenLend) UnpackVaultNotOpenError(raw []byte) (*DolmenLendVaultNotOpen, error) {
	out := new(DolmenLendVaultNotOpen)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "VaultNotOpen", raw); err != nil {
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
	Bin: "0x6080806040523460aa575f51602061596f5f395f51905f525460ff8160401c16609b576002600160401b03196001600160401b038216016049575b6040516158c090816100af8239f35b6001600160401b0319166001600160401b039081175f51602061596f5f395f51905f525581527fc7f505b2f371ae2175ee4913f4499e1f2633a7b5936321eed1cdaeb6115181d290602090a15f80603a565b63f92ee8a960e01b5f5260045ffd5b5f80fdfe60806040526004361015610011575f80fd5b5f3560e01c8063010696421461037457806301ffc9a71461036f5780630d8e6e2c1461036a5780630f841d1414610365578063143b2deb1461036057806321df0da71461035b578063248a9ca31461035657806324ea54f41461035157806329ff07731461034c5780632acd9c38146103475780632cd5c20a146103425780632f2ff15d1461033d578063318e70281461033857806336568abe146103335780633ca7a3fe1461032e5780633f4ba83a146103295780634ccd4cbf146103245780634d0556671461031f5780635229a6001461031a578063526f3436146103155780635c975abb146103105780636221a54b1461030b57806367dffbb7146103065780637c297212146103015780637c4304ff146102fc5780638456cb59146102f757806384e5eed0146102f257806387cacc16146102ed5780638d928af8146102e857806391b7f5ed146102e357806391d14854146102de57806398d5fdca146102d9578063a12f1377146102d4578063a217fddf146102cf578063a282276e146102ca578063a5ea11da146102c5578063ac71abde146102c0578063bbabb1fe146102bb578063bd6b685e146102b6578063beadf957146102b1578063c50f31da146102ac578063c5358761146102a7578063c77aad34146102a2578063ca0ffb7c1461029d578063ca2c0cad14610298578063ce76756f14610293578063d547741f1461028e578063da3a5f7214610289578063e63ab1e914610284578063e80507251461027f578063f0a3a97c1461027a578063f72c0d8b14610275578063f922ac1d146102705763f9777a501461026b575f80fd5b61219f565b612125565b6120fe565b6120c4565b6120a8565b61206e565b611f77565b611efe565b611ee6565b611ebe565b611e88565b611e6e565b611d1e565b611ce7565b611bad565b611b91565b611adf565b611a6b565b611a44565b61180c565b6117f2565b61172c565b6116e2565b611684565b611660565b6114c5565b61130a565b6112c8565b611247565b6111c2565b611014565b610f0c565b610edf565b610eb1565b610e8d565b610d4b565b610d13565b610bca565b610b4c565b610abf565b610a77565b610918565b6108e3565b6108b0565b6107d9565b6106ec565b6106ac565b61066d565b610646565b61061f565b61054e565b61045d565b6103fd565b61038e565b6001600160a01b0381160361038a57565b5f80fd5b3461038a57604036600319011261038a576004356103ab81610379565b60243560255460ff8160a01c1690816103ea575b50156103d757806103cc57005b6103d591613469565b005b63e9d6016160e01b5f523360045260245ffd5b6001600160a01b0316331490505f6103bf565b3461038a57602036600319011261038a5760043563ffffffff60e01b811680910361038a57602090637965db0b60e01b8114908115610442575b506040519015158152f35b6301ffc9a760e01b1490505f610437565b5f91031261038a57565b3461038a575f36600319011261038a5760085460ff166104865760205f5b60ff60405191168152f35b6020600461047b565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b602081016020825282518091526040820191602060408360051b8301019401925f915b8383106104e557505050505090565b909192939460208061053f600193603f19868203018752608060608b51878060a01b03815116845265ffffffffffff86820151168685015265ffffffffffff6040820151166040850152015191816060820152019061048f565b970193019301919392906104d6565b3461038a575f36600319011261038a57601d5461056a8161235c565b9061057860405192836122f1565b808252610587601f199161235c565b015f5b8181106105f057825f5b81518110156105de57806105c26105bd6105af600194614f0a565b5f52601f60205260405f2090565b61247e565b6105cc8285612394565b526105d78184612394565b5001610594565b604051806105ec84826104b3565b0390f35b6020906040516105ff81612264565b5f81525f838201525f60408201526060808201528282860101520161058a565b3461038a575f36600319011261038a5760206040515f5160206157f45f395f51905f528152f35b3461038a575f36600319011261038a575f546040516001600160a01b039091168152602090f35b3461038a57602036600319011261038a5760206106a46004355f525f5160206158345f395f51905f52602052600160405f20015490565b604051908152f35b3461038a575f36600319011261038a5760206040515f5160206158945f395f51905f528152f35b61ffff81160361038a57565b35906106ea826106d3565b565b3461038a57602036600319011261038a57600435610709816106d3565b6107116134fb565b610719612891565b9290915061ffff81168061ffff84161115806107bb575b1561079a57505f805461ffff60a01b191660a083901b61ffff60a01b161790556040805161ffff928316815292821660208401529216918101919091527f0cc41d0f59d9a0337abbc3a136965fe2517990530285aaff7d2952ec6564a1bc9080606081015b0390a1005b8361ffff848193632b6658cb60e11b5f52600452166024521660445260645ffd5b5061ffff8416811115610730565b6004359060ff8216820361038a57565b3461038a57602036600319011261038a576107f26107c9565b61080b6107ff36366124c4565b60208151910120613726565b60ff811680151590816108a4575b5015610875576107957fa67e771ce07610c11a5a89177092c0ba254291d5f8ec8dcdb90f636bdbacdcdd91601c5464ff000000008260201b169064ff00000000191617601c556040519182918291909160ff6020820193169052565b6040516305519d6f60e51b815260206004820152600660248201526571756f72756d60d01b6044820152606490fd5b600f915011155f610819565b3461038a575f36600319011261038a57601c5460201c60ff16806108db575060405160018152602090f35b60209061047b565b3461038a57604036600319011261038a576103d560243560043561090682610379565b6109136107ff36366124c4565b61385b565b3461038a57602036600319011261038a576109b160043561093881610379565b6109456107ff36366124c4565b60206109825f546109766109646109608360ff9060d01c1690565b1590565b6025546001600160a01b03169061254c565b6001600160a01b031690565b604051630904524f60e41b81523060048201526001600160a01b03909116602482015292839081906044820190565b03816001600160a01b0385165afa908115610a72576109fc610795927f2e49a5810fda2439a23771848b4acec786b0a64d4de3d124ac57fc8739c38875945f91610a43575b506125a2565b602580546001600160a01b0319166001600160a01b0383161790555f805460ff60d01b1916600160d01b1790556040516001600160a01b0390911681529081906020820190565b610a65915060203d602011610a6b575b610a5d81836122f1565b81019061257f565b5f6109f6565b503d610a53565b612597565b3461038a57604036600319011261038a57600435602435610a9781610379565b336001600160a01b03821603610ab0576103d591613903565b63334bd91960e11b5f5260045ffd5b3461038a57602036600319011261038a57610ad86107c9565b60035460ff821681811015610b3a5750811015610b3557610b216105ec9160035f527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b016123e0565b60405191829160208352602083019061048f565b612373565b630682b14f60e41b5f5260045260245ffd5b3461038a575f36600319011261038a57610b64613557565b5f5160206158545f395f51905f525460ff811615610bbb5760ff19165f5160206158545f395f51905f52557f5db9ee0a495bf2e6ff9c91a7834c1ba4fdd244a5e8aa4e537bd38aeae4b073aa6020604051338152a1005b638dfc202b60e01b5f5260045ffd5b3461038a57602036600319011261038a57600435610be66135c6565b610bef8161395c565b602454826001600160601b038216149081610ceb575b506103d592610c1f9180610ca9575b8015610c3d5761264f565b610c285f602455565b610c306126a7565b610c386149c8565b6139df565b505f5160206157f45f395f51905f525f525f5160206158345f395f51905f52602052610ca4610c9d337f3ea854beb2150dc1b37dfd157cd9761ca9839801f8a9e6a9f5768b344526e1205b9060018060a01b03165f5260205260405f2090565b5460ff1690565b61264f565b506023546001600160a01b03165f9081527f3ea854beb2150dc1b37dfd157cd9761ca9839801f8a9e6a9f5768b344526e120602052604090205460ff16610c14565b65ffffffffffff915060601c16610e108101809111610d0e5742106103d5610c05565b6125d7565b3461038a575f36600319011261038a57610d2b613615565b60ff6008541615610d3857005b6008805462ffffff191662138802179055005b3461038a57602036600319011261038a57600435610d68816106d3565b610d756107ff36366124c4565b61ffff811680151580610e26575b15610df1577f967be5cd63952328b68c5c146422a132a3c2441c7b0ea761b7cfec3240beaa2b91610ddc610dc3610dbc610795946126c2565b61ffff1690565b62ffff006008549160081b169062ffff00191617600855565b60405161ffff90911681529081906020820190565b6040516305519d6f60e51b815260206004820152600c60248201526b6d61784368616e676542707360a01b6044820152606490fd5b50612710811115610d83565b9181601f8401121561038a578235916001600160401b03831161038a576020838186019501011161038a57565b602060031982011261038a57600435906001600160401b03821161038a57610e8991600401610e32565b9091565b3461038a576103d5610e9e36610e5f565b90610eac6107ff36366124c4565b613a5b565b3461038a575f36600319011261038a57602060ff5f5160206158545f395f51905f5254166040519015158152f35b3461038a575f36600319011261038a57602063ffffffff601c5416604051908152f35b8015150361038a57565b3461038a57604036600319011261038a57610f256107c9565b602435610f3181610f02565b610f396135c6565b8015610ff1575b60ff610f4a613bc2565b169160ff811692831015610fbe5781610fa77f849a4add75dd2da9e6576cd34ebd9fafa24f5f1de85639a0c2af7fc2ae7e4a0593610f96610fb99460ff165f52600b60205260405f2090565b9060ff801983541691151516179055565b60405190151581529081906020820190565b0390a2005b6040516305519d6f60e51b815260206004820152600a60248201526935b2bcab32b939b4b7b760b11b6044820152606490fd5b610ffe6107ff36366124c4565b610f40565b60e090606319011261038a57606490565b3461038a5761014036600319011261038a5760043561103281610379565b6024359061103f82610379565b6044356001600160401b03811161038a5761105e903690600401610e32565b61106736611003565b915f5160206158745f395f51905f5254946001600160401b036110a16110946109608960ff9060401c1690565b976001600160401b031690565b16801590816111ba575b60011490816111b0575b1590816111a7575b506111985761110094866110f760016001600160401b03195f5160206158745f395f51905f525416175f5160206158745f395f51905f5255565b6111635761276b565b61110657005b61113060ff60401b195f5160206158745f395f51905f5254165f5160206158745f395f51905f5255565b604051600181527fc7f505b2f371ae2175ee4913f4499e1f2633a7b5936321eed1cdaeb6115181d2908060208101610795565b611193600160401b60ff60401b195f5160206158745f395f51905f525416175f5160206158745f395f51905f5255565b61276b565b63f92ee8a960e01b5f5260045ffd5b9050155f6110bd565b303b1591506110b5565b8791506110ab565b3461038a57604036600319011261038a576103d56004356111e281610379565b602435906111ee613671565b61120b60ff5f5460d01c161560018060a01b03602554169061254c565b6040518281526001600160a01b038216907f6f07e6169c1653554eb707b6f6cd8f7ccf9cc29e54a0d8a71d9d5867d2057ac290602090a2613469565b3461038a575f36600319011261038a5761125f613557565b5f5160206158545f395f51905f525460ff81166112b95760019060ff1916175f5160206158545f395f51905f52557f62e78cea01bee320cd4e420270b5ea74000d11b0c9f74754ebdbfc544b05a2586020604051338152a1005b63d93c066560e01b5f5260045ffd5b3461038a575f36600319011261038a576105ec6112e3612891565b6040805161ffff948516815292841660208401529216918101919091529081906060820190565b3461038a57602036600319011261038a5760043561132781610379565b61132f6135c6565b61134060ff60255460a01c166128c8565b60018060a01b038116805f52600460205263ffffffff60405f209161136e83549360ff8560201c1690614be4565b929093168203611396575b6103d584611391856001600160401b038116156128de565b614057565b6001600160a01b0384165f90815260046020526040902091929091936113cc6113c3865463ffffffff1690565b63ffffffff1690565b855463ffffffff191663ffffffff86161786558418915f5b83811c80156114905790600161145192161561144c57875463ffffffff16811c600116156114565761142661141c8260018b01614bd4565b90549060031b1c90565b867f8e9e9ec9a9955ad2d73436bf98dae0a111631b78c00029b9f4973d4c9073cdd45f80a35b6141b5565b6113e4565b61146661141c8260018b01614bd4565b867faa83d2ae73881a41861f0a604955dcd924aa035814217fa96b67ea157d20883a5f80a36141b5565b5050916103d595506113919350939093166114ad575b9192611379565b6114c06001600160401b038216846153cd565b6114a6565b3461038a575f36600319011261038a576114dd612902565b506025546114f86001600160a01b0382169160a01c60ff1690565b5f5490919061150f906001600160a01b0316610976565b6040516370a0823160e01b815230600482015290602090829060249082905afa928315610a72576105ec936115a4925f91611631575b5061154e61413a565b6028549161158a61156660015461ffff9060301c1690565b94611581611572612312565b6001600160a01b039099168952565b15156020880152565b60408601526060850152608084015261ffff1660a0830152565b6115ac612962565b60c08201526040519182918291909161010061ffff604060c061012085019660018060a01b038151168652602081015115156020870152828101518387015260608101516060870152608081015160808701528360a08201511660a087015201516001600160601b0381511660c08601528260208201511660e0860152015116910152565b611653915060203d602011611659575b61164b81836122f1565b810190612953565b5f611545565b503d611641565b3461038a57602036600319011261038a576103d560043561167f6134fb565b6129c4565b3461038a57604036600319011261038a57602060ff6116d66024356004356116ab82610379565b5f525f5160206158345f395f51905f52845260405f209060018060a01b03165f5260205260405f2090565b54166040519015158152f35b3461038a575f36600319011261038a5760025465ffffffffffff8160601c16420390428211610d0e576001600160401b036040926001600160601b03845193168352166020820152f35b3461038a57606036600319011261038a5761174a6107ff36366124c4565b61175b60ff60255460a01c166128c8565b61271061ffff60243561176d816106d3565b1610156117b55761177c612b8a565b7fea6ab360357af80e85dece316bab3f725d3159c689608e528f72fb21c472ed8d604051806117aa81612bf4565b0390a16103d5613272565b6040516305519d6f60e51b81526020600482015260146024820152737461726765745574696c697a6174696f6e42707360601b6044820152606490fd5b3461038a575f36600319011261038a5760206040515f8152f35b3461038a576105ec7f369218bfcde6ec42d1b5ea78248cf95b505e00d279063b66ca5d57e8ea85cc7361183e36610e5f565b5f5160206158145f395f51905f525f525f5160206158345f395f51905f5260205261188f610960610c9d337fab71e3f32666744d246edff3f96e4bdafee2e9867098cdd118a979a7464786a8610c88565b6119bf575b6004811015806119b3575b6118a890612c3d565b6118c26118b6368385612507565b60208151910120614509565b9283916118ed836118e86118de825f52601f60205260405f2090565b5460d01c42101590565b612c72565b6118f683614db7565b506119066020601d541115612c8c565b61192f61192461191e6113c3601c5463ffffffff1690565b42612642565b65ffffffffffff1690565b9361198f61193c86612ca7565b611968611947612321565b3381529165ffffffffffff8916602084015265ffffffffffff166040830152565b611973368585612507565b606082015261198a865f52601f60205260405f2090565b612d4a565b6119a0604051928392339784612e77565b0390a36040519081529081906020820190565b5061080081111561189f565b6119c76135c6565b611894565b6106ea9092919260c08060e083019561ffff815116845261ffff602082015116602085015261ffff604082015116604085015261ffff606082015116606085015263ffffffff6080820151166080850152611a3460a082015160a086019063ffffffff169052565b01516001600160401b0316910152565b3461038a575f36600319011261038a576105ec611a5f612ec0565b604051918291826119cc565b3461038a57602036600319011261038a576004356001600160401b03811161038a573660238201121561038a5780600401356001600160401b03811161038a573660248260051b8401011161038a5760246103d59201612fb2565b63ffffffff81160361038a57565b35906106ea82611ac6565b3461038a57602036600319011261038a57600435611afc81611ac6565b611b096107ff36366124c4565b63ffffffff811662278d008111611b6357601c805463ffffffff1916909117905560405163ffffffff90911681527f98c16bc82d0966a125683b44a0de98dbf89dec4b77b9110ff6a3c79ac6a78ae4908060208101610795565b6040516305519d6f60e51b815260206004820152600560248201526464656c617960d81b6044820152606490fd5b3461038a57602036600319011261038a576103d560043561303c565b3461038a57602036600319011261038a57600435611bdf81611bda815f52601e60205260405f2054151590565b61323b565b5f818152601f602052604090208054611c00906001600160a01b0316610976565b3314908115611cd1575b8115611c54575b5015611c47575b611c218161480b565b7f7a168f30d6a7a3b7aa2e211c067c04bde31169a0f3171a98084508204bc560945f80a2005b611c4f6135c6565b611c18565b5f5160206158945f395f51905f525f525f5160206158345f395f51905f526020529050611ca4610c9d337f18476f5b3d6d00091ddd56161ac5e9ba807d29b59f48f8df98938ee352a7cf23610c88565b9081611cb2575b505f611c11565b611ccb9150611cc6600161096092016123e0565b614780565b5f611cab565b9050611ce1815460d01c42101590565b90611c0a565b3461038a57602036600319011261038a5760ff611d026107c9565b165f52600b602052602060ff60405f2054166040519015158152f35b3461038a57604036600319011261038a57600435611d3b816106d3565b60243590611d48826106d3565b611d556107ff36366124c4565b61ffff81169182151580611e60575b15611e2d57611e02611dbf610dbc7f0cc41d0f59d9a0337abbc3a136965fe2517990530285aaff7d2952ec6564a1bc95611db4611da2610dbc614043565b9161ffff871692818082119118021890565b818082109118021890565b5f805461ffff60a01b60a09390931b9290921665ffffffffffff60a01b1990921661ffff60c01b60c086901b161761ffff60b01b60b087901b1617919091179055565b5f546040805161ffff60a09390931c8316815293821660208501529116908201528060608101610795565b6040516305519d6f60e51b815260206004820152600a6024820152696d696e4665655261746560b01b6044820152606490fd5b5061ffff8116831115611d64565b3461038a575f36600319011261038a57602061047b613bc2565b3461038a575f36600319011261038a5761ffff60085460081c16612710036127108111610d0e5760209061ffff60405191168152f35b3461038a5760e036600319011261038a57611edc6107ff36366124c4565b6103d56004613f31565b3461038a575f36600319011261038a576103d5613272565b3461038a57604036600319011261038a576103d5602435600435611f2182610379565b5f5160206158945f395f51905f528114611f65575b611f60611f5b825f525f5160206158345f395f51905f52602052600160405f20015490565b6136e0565b613903565b611f726107ff36366124c4565b611f36565b3461038a57602036600319011261038a57600435611f93613671565b5f54602554611fb3906001600160a01b031660d083901c60ff161561254c565b611fbe821515613453565b6040518281527f32173d8e51cec3a6fe484b7a1c3febe760cdf96e03d4cca36a43563a4333e83860203392a260018060a01b031690604051906323b872dd60e01b5f52336004523060245260445260205f60648180865af160015f511481161561204f575b6040919091525f6060521561203457005b635274afe760e01b5f526001600160a01b031660045260245ffd5b6001811516612065573d15833b15151616612023565b503d5f823e3d90fd5b3461038a575f36600319011261038a5760206040517f65d7a28e3265b37a6474929f336521b332c1681b933f6cb9f3376673440d862a8152f35b3461038a57602036600319011261038a576103d56004356137cf565b3461038a575f36600319011261038a5760206040517f3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d078152f35b3461038a575f36600319011261038a5760206040515f5160206158145f395f51905f528152f35b3461038a5761010036600319011261038a5760043560e036602319011261038a576121536107ff36366124c4565b61215b612ec0565b60405161217e816121706020820194856119cc565b03601f1981018352826122f1565b51902003612190576103d56024613f31565b637e9d79c160e11b5f5260045ffd5b3461038a57602036600319011261038a576004356121bb6134fb565b61220e65ffffffffffff60206121d08461395c565b80516024805493909201516001600160901b03199093166001600160601b0391909116179290911660601b65ffffffffffff60601b16919091179055565b336001600160601b0360a01b60235416176023556040519081527f7c89db857f7b68bc38f2472be538be4eba685bc669fd331b1ec2b11eec9c2f1860203392a2005b634e487b7160e01b5f52604160045260245ffd5b608081019081106001600160401b0382111761227f57604052565b612250565b60e081019081106001600160401b0382111761227f57604052565b606081019081106001600160401b0382111761227f57604052565b61010081019081106001600160401b0382111761227f57604052565b602081019081106001600160401b0382111761227f57604052565b90601f801991011681019081106001600160401b0382111761227f57604052565b604051906106ea60e0836122f1565b604051906106ea6080836122f1565b604051906106ea6040836122f1565b604051906106ea6020836122f1565b906106ea60405192836122f1565b6001600160401b03811161227f5760051b60200190565b634e487b7160e01b5f52603260045260245ffd5b805115610b355760200190565b8051821015610b355760209160051b010190565b90600182811c921680156123d6575b60208310146123c257565b634e487b7160e01b5f52602260045260245ffd5b91607f16916123b7565b9060405191825f8254926123f3846123a8565b808452936001811690811561245c5750600114612418575b506106ea925003836122f1565b90505f9291925260205f20905f915b8183106124405750509060206106ea928201015f61240b565b6020919350806001915483858901015201910190918492612427565b9050602092506106ea94915060ff191682840152151560051b8201015f61240b565b9060405161248b81612264565b60606124bf600183958054828060a01b038116865265ffffffffffff8160a01c16602087015260d01c6040860152016123e0565b910152565b9190916001600160401b03811161227f576040516124ec601f8301601f1916602001826122f1565b8093828252821161038a5781815f9384602080950137010152565b9291926001600160401b03821161227f5760405191612530601f8201601f1916602001846122f1565b82948184528183011161038a578281602093845f960137010152565b156125545750565b630e0e876760e31b5f9081526001600160a01b0391909116600452602490fd5b51906106ea82610f02565b9081602091031261038a575161259481610f02565b90565b6040513d5f823e3d90fd5b156125a957565b6040516305519d6f60e51b81526020600482015260056024820152641d985d5b1d60da1b6044820152606490fd5b634e487b7160e01b5f52601160045260245ffd5b61271001908161271011610d0e57565b90610e108201809211610d0e57565b9060218201809211610d0e57565b9060018201809211610d0e57565b9060028201809211610d0e57565b6050019081605011610d0e57565b91908201809211610d0e57565b156126575750565b63601b19c960e11b5f5260045260245ffd5b634e487b7160e01b5f525f60045260245ffd5b906127108202918083046127101490151715610d0e57565b81810292918115918404141715610d0e57565b5f5b600781106126b45750565b5f600d8201556001016126a9565b61271003906127108211610d0e57565b5f19810191908211610d0e57565b91908203918211610d0e57565b156126f457565b6040516305519d6f60e51b815260206004820152600860248201526737b832b930ba37b960c11b6044820152606490fd5b1561272c57565b6040516305519d6f60e51b81526020600482015260056024820152643a37b5b2b760d91b6044820152606490fd5b906005811015610b355760051b0190565b936127c39390926127be92610eac9061278e6001600160a01b03891615156126ed565b6127a36001600160a01b0382163b1515612725565b60018060a01b03166001600160601b0360a01b5f5416175f55565b613f31565b6127cb614ba9565b6127d3614ba9565b6127dd60a061234e565b905f82525f5160206157f45f395f51905f5260208301527f3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d0760408301527f65d7a28e3265b37a6474929f336521b332c1681b933f6cb9f3376673440d862a60608301525f5160206158145f395f51905f5260808301525f5b600581106128735750506008805462ffffff19166213880217905550565b8061288a836128846001948761275a565b5161385b565b5001612855565b5f5461ffff8160b01c169182156128b45761ffff808360a01c16939260c01c1690565b9150506128bf614043565b9060019060c890565b156128cf57565b6346a72a3160e11b5f5260045ffd5b156128e65750565b6001600160401b0390631c66a9fd60e11b5f521660045260245ffd5b6040519061290f82612284565b815f81525f60208201525f60408201525f60608201525f60808201525f60a082015260c0604051916129408361229f565b5f83525f60208401525f60408401520152565b9081602091031261038a575190565b6040519061296f8261229f565b81604061ffff6026546001600160601b0381168452818160601c16602085015260701c16910152565b1561299f57565b636f2f431160e01b5f52600f60045260245ffd5b6007811015610b3557600d01905f90565b6129cd8161395c565b90600160ff6129e2601c5460ff9060201c1690565b1611612aa2575b506002546001600160601b031680612a93575b505f5b60078110612a1157506106ea906139df565b80612a1d6001926129b3565b50805460c01c421015612a8d57612a8790612a5a612a4286516001600160601b031690565b9154916001600160601b03808085165b1691166144b0565b6001600160601b0380612a52612a7788516001600160601b031690565b9360601c6001600160601b031690565b016129ff565b50612a87565b612a9c906143b1565b5f6129fc565b90612b1190612ab8612ab333610976565b614e20565b50612ac8600f6020541115612998565b335f9081526022602052604090208151815460209093015165ffffffffffff60601b60609190911b166001600160901b03199093166001600160601b0390911617919091179055565b60405190815233907f4dfb055d584a4dcf9fd45b85487bb5e9b8663c0e2ca05846e88f4fbbd4dd450e90602090a2612b476141c3565b6001600160601b03612b6082516001600160601b031690565b1615612b6c575f6129e9565b50565b35612594816106d3565b6001600160601b0381160361038a57565b6001600160601b03600435612b9e81612b79565b166001600160601b03196026541617602655602435612bbc816106d3565b602654604435612bcb816106d3565b61ffff60701b9060701b169161ffff60601b9060601b169063ffffffff60601b19161717602655565b9060608201916001600160601b03600435612c0e81612b79565b16815261ffff602435612c20816106d3565b166020820152604061ffff604435612c37816106d3565b16910152565b15612c4457565b6040516305519d6f60e51b81526020600482015260056024820152641a5b9c1d5d60da1b6044820152606490fd5b15612c7a5750565b63197c793f60e21b5f5260045260245ffd5b15612c9357565b63646ed64b60e01b5f52602060045260245ffd5b65ffffffffffff621275009116019065ffffffffffff8211610d0e57565b91612cde9183549060031b91821b915f19901b19161790565b9055565b5f5b828110612cf057505050565b5f82820155600101612ce4565b91601f8211612d0b57505050565b808211612d1757505050565b6106ea925f5260205f20916020601f830160051c9210612d42575b601f82910160051c039101612ce2565b5f9150612d32565b8151602083015160408401516001600160a01b0390921660a09190911b65ffffffffffff60a01b161760d09190911b6001600160d01b0319161781556060909101518051909291600101906001600160401b03811161227f57612db781612db184546123a8565b84612cfd565b6020601f8211600114612df2578190612cde9394955f92612de7575b50508160011b915f199060031b1c19161790565b015190505f80612dd3565b601f19821690612e05845f5260205f2090565b915f5b818110612e3f57509583600195969710612e27575b505050811b019055565b01515f1960f88460031b161c191690555f8080612e1d565b9192602060018192868b015181550194019201612e08565b908060209392818452848401375f828201840152601f01601f1916010190565b60409065ffffffffffff61259495931681528160208201520191612e57565b61ffff1661ffff039061ffff8211610d0e57565b9061ffff8091169116039061ffff8211610d0e57565b5f60c0604051612ecf81612284565b8281528260208201528260408201528260608201528260808201528260a0820152015260405190612eff82612284565b6106ea6001549261ffff8416815261ffff8460101c166020820152612f3261ffff8560201c16604083019061ffff169052565b61ffff603085901c166060820190815263ffffffff604086901c16608083015293612f8a90612f7a9063ffffffff606082901c1660a085015260801c6001600160401b031690565b6001600160401b031660c0830152565b92612faa612f9f60255461ffff9060a81c1690565b825161ffff16612eaa565b61ffff169052565b91612fbb613615565b5f5b82811015612fe657600190612fe08160051b860135612fdb81610379565b61452e565b01612fbd565b50915050565b600954811015610b355760095f5260205f2001905f90565b8054821015610b35575f5260205f2001905f90565b634e487b7160e01b5f52602160045260245ffd5b6003111561303757565b613019565b5f5461304d9060d01c60ff166128c8565b60255460a081901c60ff166132375761309e6130856130796130a4936001600160401b039060b81c1690565b6001600160401b031690565b92613092846009546126e0565b90818082109118021890565b82612642565b80821061317c57506025805467ffffffffffffffff60b81b191660b883901b67ffffffffffffffff60b81b16179055600954116106ea5760258054600160a01b60ff60a01b198216179091556040516001600160a01b0390911680825261313c9161097691907f66a872561db77eb92ef3079a44a5af00c68c3a09e0976814a95bd91721f57c2f90602090a16001600160a01b031690565b803b1561038a575f8091600460405180948193634cfe66a560e11b83525af18015610a72576131685750565b806131765f6106ea936122f1565b80610453565b90806131bd6131a461318f600194612fec565b905460039190911b1c6001600160a01b031690565b6001600160a01b03165f90815260046020526040902090565b6101018101546001600160801b0381161590811561321d575b506132175780546131ee9060201c60ff165b60ff1690565b613209575061320261139161318f83612fec565b01906130a4565b613212906145c6565b613202565b50613202565b6002915060c01c60ff166132308161302d565b145f6131d6565b5050565b156132435750565b623d0d4760e01b5f5260045260245ffd5b811561325e570490565b634e487b7160e01b5f52601260045260245ffd5b60255460ff60a082901c1615612b6c5761328a61413a565b6026549061329f606083901c61ffff16610dbc565b906132a98161267c565b5f549093906132c0906001600160a01b0316610976565b6040516370a0823160e01b81523060048201529190602090839060249082905afa8015610a7257610dbc6133358661332761334e99613321613314613342976133219b6133489b5f92613432575b50612642565b8060011181600118021890565b90613254565b919082039182111580920290565b9360701c61ffff16919050565b90612694565b916126c2565b61339261338a61337d61337661336b60015461ffff9060301c1690565b9560a81c61ffff1690565b8095612eaa565b92613092610dbc85612e96565b9261ffff1690565b821461323757816133d66133b9610dbc6133f89561ffff80966133b3614886565b16612642565b61ffff60301b6001549160301b169061ffff60301b191617600155565b6025805461ffff60a81b19169290911660a81b61ffff60a81b16919091179055565b7faaa738a214df2796d5af96c7267388d89ab5d3dfce1793271f7e244740be2f4361342d610ddc60015461ffff9060301c1690565b0390a1565b61344c91925060203d6020116116595761164b81836122f1565b905f61330e565b1561345a57565b631f2a200560e01b5f5260045ffd5b613474821515613453565b5f546040516370a0823160e01b81523060048201526020816024816001600160a01b0386165afa908115610a72575f916134dc575b508084116134c657506106ea9291906001600160a01b03166148d0565b8363a17e11d560e01b5f5260045260245260445ffd5b6134f5915060203d6020116116595761164b81836122f1565b5f6134a9565b335f9081527f3ea854beb2150dc1b37dfd157cd9761ca9839801f8a9e6a9f5768b344526e120602052604090205460ff161561353357565b63e2517d3f60e01b5f52336004525f5160206157f45f395f51905f5260245260445ffd5b335f9081527f75442b0a96088b5456bc4ed01394c96a4feec0f883c9494257d76b96ab1c9b6b602052604090205460ff161561358f57565b63e2517d3f60e01b5f52336004527f65d7a28e3265b37a6474929f336521b332c1681b933f6cb9f3376673440d862a60245260445ffd5b335f9081527fb7db2dd08fcb62d0c9e08c51941cae53c267786a0b75803fb7960902fc8ef97d602052604090205460ff16156135fe57565b63e2517d3f60e01b5f52336004525f60245260445ffd5b335f9081527fab71e3f32666744d246edff3f96e4bdafee2e9867098cdd118a979a7464786a8602052604090205460ff161561364d57565b63e2517d3f60e01b5f52336004525f5160206158145f395f51905f5260245260445ffd5b335f9081527f1e8c4920ddc559c39a77379e501bd8d5349fc1b24d14b05de3e54d9cec19adb7602052604090205460ff16156136a957565b63e2517d3f60e01b5f52336004527f3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d0760245260445ffd5b5f8181525f5160206158345f395f51905f526020908152604080832033845290915290205460ff16156137105750565b63e2517d3f60e01b5f523360045260245260445ffd5b61372f5f6136e0565b63ffffffff601c541615612b6c5761374690614509565b805f52601f60205265ffffffffffff8060405f206137728461376c835460d01c42101590565b1561323b565b5460a01c16168042106137af57506137898161480b565b7f1277662f4b42b8a4069e99fb5e41ce8919d3c621156090ac08fb11adbcec66f95f80a2565b90428203918211610d0e57637d3daf7b60e01b5f5260045260245260445ffd5b6137e55f5160206158145f395f51905f526136e0565b63ffffffff601c541615612b6c576137fc90614509565b805f52601f60205265ffffffffffff8060405f206138228461376c835460d01c42101590565b5460a01c161680421061383957506137898161480b565b428103908111610d0e57637d3daf7b60e01b5f5260049190915260245260445ffd5b5f8181525f5160206158345f395f51905f52602090815260408083206001600160a01b038616845290915290205460ff166138fd575f8181525f5160206158345f395f51905f52602090815260408083206001600160a01b03861684529091529020805460ff1916600117905533916001600160a01b0316907f2f8788117e7eff1d82e926ec794901d17c78024a50270940304540a733656f0d5f80a4600190565b50505f90565b90612594915f5160206157f45f395f51905f5281036149285761392e6001600160a01b038316614f79565b50614928565b60405190604082018281106001600160401b0382111761227f576040525f6020838281520152565b613964613934565b50801515806139ce575b156139a0576001600160601b03806040519261398b6040856122f1565b161681524265ffffffffffff16602082015290565b6040516305519d6f60e51b8152602060048201526005602482015264707269636560d81b6044820152606490fd5b506001600160601b0381111561396e565b8051602091820151600280546001600160901b03191660609290921b65ffffffffffff60601b16919091176001600160601b039290921691821790556040519081527f66cbca4f3c64fecf1dcb9ce094abcf7f68c3450a1d4e3a8e917dd621edb4ebe09190a160ff5f5460d01c16613a5357565b6106ea613272565b9190613a678184614ade565b15613bb35760035460ff8111613b9c577fc4ec0383c068381e3a7149b02f10df4dd7a94a9aec7754a3835c25c3593ea51660ff6040519260208452169180613ab3602082018689612e57565b0390a2600354600160401b81101561227f57806001613ad792016003556003613004565b919091613b97576001600160401b03811161227f57613afa81612db184546123a8565b5f601f8211600114613b33578190612cde9394955f92613b285750508160011b915f199060031b1c19161790565b013590505f80612dd3565b601f19821694613b46845f5260205f2090565b915f5b878110613b7f575083600195969710613b6657505050811b019055565b01355f19600384901b60f8161c191690555f8080612e1d565b90926020600181928686013581550194019101613b49565b612669565b6306dfcc6560e41b5f52600860045260245260445ffd5b63fa62e17960e01b5f5260045ffd5b6003545f198101908111610d0e5760ff1690565b15613bdd57565b6040516305519d6f60e51b815260206004820152600e60248201526d6c6f616e546f56616c756542707360901b6044820152606490fd5b15613c1b57565b6040516305519d6f60e51b815260206004820152601760248201527f6c69717569646174696f6e5468726573686f6c644270730000000000000000006044820152606490fd5b3561259481611ac6565b15613c7257565b6040516305519d6f60e51b81526020600482015260096024820152686d617850696e41676560b81b6044820152606490fd5b15613cab57565b6040516305519d6f60e51b815260206004820152600b60248201526a6d6178507269636541676560a81b6044820152606490fd5b6001600160401b0381160361038a57565b3561259481613cdf565b15613d0157565b6040516305519d6f60e51b815260206004820152600f60248201526e6d696e4465706f73697456616c756560881b6044820152606490fd5b613e4260c06106ea928035613d4d816106d3565b60015461ffff63ffff00006020850135613d66816106d3565b60101b1692169063ffffffff19161717600155613daa6040820135613d8a816106d3565b60019065ffff0000000082549160201b169065ffff000000001916179055565b613dd7613db960608301612b6f565b60019061ffff60301b82549160301b169061ffff60301b1916179055565b613e08613de660808301613c61565b60019063ffffffff60401b82549160401b169063ffffffff60401b1916179055565b613e3c613e1760a08301613c61565b6001805463ffffffff60601b191660609290921b63ffffffff60601b16919091179055565b01613cf0565b6001805467ffffffffffffffff60801b191660809290921b67ffffffffffffffff60801b16919091179055565b35906106ea82613cdf565b6106ea9092919260c0613f238160e084019661ffff8135613e9a816106d3565b16855261ffff6020820135613eae816106d3565b16602086015261ffff6040820135613ec5816106d3565b166040860152613ee5613eda606083016106df565b61ffff166060870152565b613f01613ef460808301611ad4565b63ffffffff166080870152565b613f1d613f1060a08301611ad4565b63ffffffff1660a0870152565b01613e6f565b6001600160401b0316910152565b61400f7f6ee310a0ed7faeada349ebd4874afa8a95eac0e6ca08611c16ba5e5fb4fb986591613f90613f68610dbc60208401612b6f565b613f808161ffff613f7886612b6f565b161115613bd6565b801515908161401a575b50613c14565b613fac63ffffffff613fa460808401613c61565b161515613c6b565b613fc5613fbe6113c360a08401613c61565b1515613ca4565b613fe46001600160401b03613fdc60c08401613cf0565b161515613cfa565b613fec614886565b6025805461ffff60a81b1916905561400381613d39565b60405191829182613e7a565b0390a16106ea613272565b6140369150613342614031610dbc60408701612b6f565b6125eb565b6305f5e10010155f613f8a565b5f5460a01c61ffff16806125945750600590565b6001600160a01b0381165f9081526004602052604090205f5490919060d01c60ff16158015614115575b80156140f6575b613237576140f17f5ddcac8848e9572051be3abf16d4794d20963f2c8926bb72d83237034f8be406916140c36140bd85614cde565b946146d9565b6140d76140d285602854612642565b602855565b6040519384526001600160a01b0316929081906020820190565b0390a2565b5061010182015460029060c01c60ff1661410f8161302d565b14614088565b506001600160801b036141336101018401546001600160801b031690565b1615614081565b6027546001600160601b038116906141626001600160401b0361415b614d4c565b1683612694565b9060601c8103908111610d0e5764496cebb80090048101809111610d0e5790565b9061418d8261235c565b61419a60405191826122f1565b82815280926141ab601f199161235c565b0190602036910137565b5f198114610d0e5760010190565b6141cb613934565b602054906141d882614183565b906141e283614183565b915f5f6141fb6113c360015463ffffffff9060601c1690565b868210614313575050601c546142169060201c60ff166131e8565b9283821061430a5750926142936142e1936142cf6142b088614299876142936125949b6142456142d59b614e90565b5061424f8a614e90565b5061427961428c8261428561427f614267838b6126e0565b614279614273856126d2565b60011c90565b90612642565b87612394565b51976126e0565b9160011c90565b90612394565b51906142bc6142b06002546001600160601b031690565b6001600160601b031690565b8180821191180218818082109118021890565b966126e0565b5165ffffffffffff1690565b6142fb6142ec612330565b6001600160601b039094168452565b65ffffffffffff166020830152565b94505050505090565b909161433a6143218461544c565b6001600160a01b03165f90815260226020526040902090565b54614350606082901c65ffffffffffff16611924565b908361435c83426126e0565b116143a657916001600160601b0361439d926143806001956001600160601b031690565b9061438b888c612394565b52166143978688612394565b526141b5565b925b01906141fb565b50509160019061439f565b6106ea906143c560076102584204066129b3565b50906143d5825460c01c42101590565b8081159182614494575b614471575b90614450575b61441c575b506143fc613079426125fb565b81546001600160c01b031660c09190911b6001600160c01b031916179055565b81546bffffffffffffffffffffffff60601b191660609190911b6bffffffffffffffffffffffff60601b161781555f6143ef565b506001600160601b0380835460601c16166001600160601b038216116143ea565b83546bffffffffffffffffffffffff19166001600160601b0384161784556143e4565b506001600160601b038454166001600160601b038416106143df565b818110156145025780825b6127108202918083046127101490151715610d0e576144e49061ffff60085460081c1690612694565b116144ed575050565b63089e191b60e01b5f5260045260245260445ffd5b81816144bb565b60405160208101913383526040820152604081526145286060826122f1565b51902090565b6001600160a01b03165f818152600a602052604090205460ff16612b6c57805f52600a60205260405f20600160ff19825416179055600954600160401b81101561227f578060016145829201600955612fec565b81546001600160a01b0360039290921b91821b191692901b919091179055565b90600381101561303757815460ff60c01b191660c09190911b60ff60c01b16179055565b60275461010190910180546001600160801b03811692606081901c91906001600160601b03168281600160ff614609608087901c6001600160401b03168a612694565b9560c01c166146178161302d565b14614697575b50509161467661465b61465561464f614692956146496106ea9a60019a996146448c61302d565b612642565b95612642565b93614ea8565b92614ed9565b6001600160601b036027549181199060601b16911617602755565b6001600160601b03166001600160601b03196027541617602755565b6145a2565b915091939250848103908111610d0e5761467661465b61465561464f876146496106ea9a6146ca60019b6146929a6126e0565b999a509a50509550505061461d565b602754906001600160601b0382169160601c82906101018193019384546001600160801b038116600160ff61471c6001600160401b03808660801c161684612694565b9360c01c1661472a8161302d565b14614756575b505050509161469260029261467661465b6146556106ea976147518861302d565b614ea8565b919450919492508303928311610d0e578303928311610d0e5791906146928261467661465b614730565b60248101518151602481101592836147b2575b50508161479e575090565b5f5160206158945f395f51905f5291501490565b602001519192506001600160e01b0319821691600482106147eb575b50506001600160e01b03191663d547741f60e01b14905f80614793565b6001600160e01b031960049290920360031b82901b161690505f806147ce565b6148148161500a565b505f52601f602052600160405f205f81550161483081546123a8565b908161483a575050565b81601f5f931160011461484b575055565b8183526020832061486891601f0160051c84190190600101612ce2565b808252602082209081548360011b9084198560031b1c191617905555565b61488e614d4c565b6002805471ffffffffffffffffffffffffffffffffffff164260d01b6001600160d01b0319161760909290921b67ffffffffffffffff60901b16919091179055565b916040519163a9059cbb60e01b5f5260018060a01b031660045260245260205f60448180865af160015f5114811615614912575b604091909152156120345750565b6001811516612065573d15833b15151616614904565b5f8181525f5160206158345f395f51905f52602090815260408083206001600160a01b038616845290915290205460ff16156138fd575f8181525f5160206158345f395f51905f52602090815260408083206001600160a01b03861684529091529020805460ff1916905533916001600160a01b0316907ff6391f5c32d9c69d2a47ea670b442974b53935d1edc7fd64eb21e047a839171b5f80a4600190565b6020545f5b8181106149dc5750505f602055565b602054811015610b35577fc97bfaf2f8ee708c303a06d134f5ecd8389ae0432af62dc132a24118292866bb8101545f908152602160205260408120556001016149cd565b60408051909190614a3183826122f1565b6001815291601f1901366020840137565b356001600160f01b0319811692919060028210614a5d575050565b6001600160f01b031960029290920360031b82901b16169150565b909291928360021161038a57831161038a57600201916001190190565b909291928360011161038a57831161038a57600101915f190190565b9093929384831161038a57841161038a578101920390565b9015610b355790565b90821015610b35570190565b9060218114614ba057614b0691614b2391614af9601e61235c565b91604051948593846122f1565b601e8352601f19614b17601e61235c565b013660208501376150da565b9190611cd960f21b6001600160f01b0319614b3e8584614a42565b1603614b995782614b5893614b5292614a78565b906150da565b600181149182614b6757505090565b600d60fb1b92506001600160f81b031991614b9491614b869190614ac9565b356001600160f81b03191690565b161490565b5050505f90565b6125949161508f565b60ff5f5160206158745f395f51905f525460401c1615614bc557565b631afcd79f60e31b5f5260045ffd5b610100821015610b355701905f90565b91909160ff83168015614cd457614bff600183019485615282565b9490928515159081614cc5575b50614c21575b50506001600160401b03169190565b905f915b818310614c325750614c12565b90919492600184871c16158015614ca7575b614c9d57614c8e600191614279614c82614c72614c6461141c8c89614bd4565b5f52600560205260405f2090565b5460c01c66ffffffffffffff1690565b66ffffffffffffff1690565b9381871b18955b019190614c25565b9294600190614c95565b50614cc0610960614cbb61141c8986614bd4565b6152dd565b614c44565b5460281c60ff1690505f614c0c565b505090505f905f90565b61010101546001600160801b0381169081156138fd576001600160401b0380614d05614d4c565b9260801c169116036001600160401b038111610d0e576001600160401b03614d2e911682612694565b600164496cebb8005f1983010401901515028101809111610d0e5790565b6002546001600160401b038160901c169061ffff60015460301c169060d01c4203428111610d0e57614d7d91612694565b8101809111610d0e576001600160401b038111614da0576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b5f818152601e6020526040902054614e1b57601d54600160401b81101561227f57614e04614dee826001859401601d55601d613004565b819391549060031b91821b915f19901b19161790565b9055601d54905f52601e60205260405f2055600190565b505f90565b5f81815260216020526040902054614e1b57602054600160401b81101561227f5760018101602055602054811015610b355760205f527fc97bfaf2f8ee708c303a06d134f5ecd8389ae0432af62dc132a24118292866bb01819055602054905f52602160205260405f2055600190565b61259460016020835160051b8401016020840161574a565b6001600160601b038111614ec2576001600160601b031690565b6306dfcc6560e41b5f52606060045260245260445ffd5b6001600160a01b038111614ef3576001600160a01b031690565b6306dfcc6560e41b5f5260a060045260245260445ffd5b601d54811015610b3557601d5f527f6d4407e7be21f808e6509aa9fa9143369579dd7d760fe20a2c09680fc146134f015490565b80548015614f65575f190190614f548282613004565b8154905f199060031b1b1916905555565b634e487b7160e01b5f52603160045260245ffd5b5f818152602160205260409020549081156138fd575f19820190828211610d0e576020545f19810193908411610d0e5783835f95614fd39503614fd9575b505050614fc46020614f3e565b6021905f5260205260405f2090565b55600190565b614fc4614ffb91614ff161141c615001956020613004565b9283916020613004565b90612cc5565b555f8080614fb7565b5f818152601e60205260409020549081156138fd575f19820190828211610d0e57601d545f19810193908411610d0e5783835f95614fd39503615064575b505050615055601d614f3e565b601e905f5260205260405f2090565b615055614ffb9161507c61141c61508695601d613004565b928391601d613004565b555f8080615048565b9015610b35576001600160f81b0319903516600160f91b81149081156150b3575090565b600360f81b14919050565b3590602081106150cc575090565b5f199060200360031b1b1690565b6022925f60015b846150eb8261260a565b1080615265575b156151955761512761511f61510683612618565b61511761511285612618565b61260a565b908888614ab1565b9190936141b5565b92600f84118015615182575b6151755761515161514b836151579461096094614a95565b906150be565b85615489565b61516a578561516591612642565b6150e1565b505050915050905f90565b5050505050915050905f90565b50615190610960838361508f565b615133565b9294509050826151a483612626565b1161525d576151bf6151b9614b868587614ac9565b60f81c90565b9060ff806151d46151b9614b8687898b614ad2565b9316921690826050109283615252575b508261523f575b505080615213575b1561520c579181615206610e8994612626565b91614ab1565b5050905f90565b50605760f91b6001600160f81b0319615238614b8661523185612618565b8688614ad2565b16146151f3565b61524a919250612634565b145f806151eb565b82101592505f6151e4565b505050905f90565b50602160ff61527b6151b9614b86858a8a614ad2565b16146150f2565b9060ff90604051926303a56daf60e51b845230600485015260248401521660448201526006606482015260405f608483610b7c5afa60403d1416156152cb57505f519060205190565b3d5f823e3d90fd5b6004111561303757565b905f915b6152f3815f52600c60205260405f2090565b549081159081806153c5575b6153955761530c9061559b565b938015615375575b80946020810151615324816152d3565b61532d816152d3565b1590811561535d575b5081615355575b5061534d57156152e157505f9150565b506001925050565b90505f61533d565b60a00151600663ffffffff909116101590505f615336565b5060016020850151615386816152d3565b61538f816152d3565b14615314565b90506153bf9293506153ba91506153aa614a20565b906153b482612387565b5261563a565b6156ad565b90501590565b5084156152ff565b60018060a01b031690815f52600460205264e8d4a5100061540e6154096153f660405f20614cde565b936001600160601b036002541690612694565b61267c565b04810390811115028061541f575050565b60207f5b10f3e7864ee186745f5a6d22683eae47b2b416f3dbe9859ccfd7249fac749f91604051908152a2565b602054811015610b355760205f527fc97bfaf2f8ee708c303a06d134f5ecd8389ae0432af62dc132a24118292866bb01546001600160a01b031690565b905f5b6154968184612394565b511515806154d5575b156154b2576154ad906141b5565b61548c565b919091826154c08284612394565b5114614b99576154cf91612394565b52600190565b50816154e18285612394565b51141561549f565b5190600482101561038a57565b51906106ea82613cdf565b51906106ea82611ac6565b908161010091031261038a5761559360e06040519261552a846122ba565b8051845261553a602082016154e9565b602085015261554b604082016154f6565b60408501526060810151606085015261556660808201615501565b608085015261557760a08201615501565b60a085015261558860c08201612574565b60c085015201615501565b60e082015290565b6101006155f9915f60e06040516155b1816122ba565b8281528260208201528260408201528260608201528260808201528260a08201528260c0820152015260405180938192631e1df87360e31b8352600483019190602083019252565b0381610b7c5afa908115610a72575f91615611575090565b61259491506101003d8111615633575b61562b81836122f1565b81019061550c565b503d615621565b6060604051615648816122d6565b525f80825160051b60405193634178e3bb60e01b8552602060048601526020820190602486015e8160448286010152601f801991011660440183610b7c5afa156152cb573d601f1981016020833e8101601f19016040526156a761233f565b90815290565b5f915f916102008151511161573357516020815160051b82010160208201915b8183106156d957505050565b909194855163ffffffff8160601c1660646006821091108260a81c16600183600b1a181717615719576001600160401b031601946040905b0191906156cd565b5094936040906001601f198488030160061c1b1794615711565b515163bb27a8e960e01b5f5260011c60045260245ffd5b9190915b60208184031161575d57505050565b80518190602083015b8581106157b257505081518151835281526020810191818503601f1901818303101561579f5761579791849161574a565b905b9061574e565b9280946157ac929361574a565b91615799565b8051856001146157d057634e487b7160e01b5f52605160045260245ffd5b82116157df575b602001615766565b6020928301805182518252825292506157d756feda2b0f370bd2974923a71e73c465a6368d3708f6b738cc46b9a1ac650e1de010189ab7a9244df0848122154315af71fe140f3db0fe014031783b0946b8c9d2e302dd7bc7dec4dceedda775e58dd541e08a116c6c53815c0bd028192f7b626800cd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f03300f0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a0055435dd261a4b9b3364963f7738a7a662ad9c84396d64be3365284bb7f0a5041a164736f6c6343000825000af0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00",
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

// LendVaultMetaData contains all meta data concerning the LendVault contract.
var LendVaultMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"contractLendAccounting\",\"name\":\"lend\",\"type\":\"address\"},{\"internalType\":\"contractIERC20\",\"name\":\"token\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"initialHolder\",\"type\":\"address\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"allowance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"ERC20InsufficientAllowance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"ERC20InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"approver\",\"type\":\"address\"}],\"name\":\"ERC20InvalidApprover\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"receiver\",\"type\":\"address\"}],\"name\":\"ERC20InvalidReceiver\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"ERC20InvalidSender\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"}],\"name\":\"ERC20InvalidSpender\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"receiver\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"assets\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"max\",\"type\":\"uint256\"}],\"name\":\"ERC4626ExceededMaxDeposit\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"receiver\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"shares\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"max\",\"type\":\"uint256\"}],\"name\":\"ERC4626ExceededMaxMint\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"shares\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"max\",\"type\":\"uint256\"}],\"name\":\"ERC4626ExceededMaxRedeem\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"assets\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"max\",\"type\":\"uint256\"}],\"name\":\"ERC4626ExceededMaxWithdraw\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"NotLend\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"token\",\"type\":\"address\"}],\"name\":\"SafeERC20FailedOperation\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"Approval\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"assets\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"shares\",\"type\":\"uint256\"}],\"name\":\"Deposit\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"Transfer\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"receiver\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"assets\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"shares\",\"type\":\"uint256\"}],\"name\":\"Withdraw\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"INITIAL_HOLDER\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"LEND\",\"outputs\":[{\"internalType\":\"contractLendAccounting\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"}],\"name\":\"allowance\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"approve\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"asset\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"balanceOf\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"shares\",\"type\":\"uint256\"}],\"name\":\"convertToAssets\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"assets\",\"type\":\"uint256\"}],\"name\":\"convertToShares\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"decimals\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"assets\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"receiver\",\"type\":\"address\"}],\"name\":\"deposit\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"lend\",\"type\":\"address\"},{\"internalType\":\"contractIERC20\",\"name\":\"token\",\"type\":\"address\"}],\"name\":\"isVaultOf\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"name\":\"maxDeposit\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"receiver\",\"type\":\"address\"}],\"name\":\"maxMint\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"maxRedeem\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"maxWithdraw\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"shares\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"receiver\",\"type\":\"address\"}],\"name\":\"mint\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"mintInitialShares\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"name\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"assets\",\"type\":\"uint256\"}],\"name\":\"previewDeposit\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"shares\",\"type\":\"uint256\"}],\"name\":\"previewMint\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"shares\",\"type\":\"uint256\"}],\"name\":\"previewRedeem\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"assets\",\"type\":\"uint256\"}],\"name\":\"previewWithdraw\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"shares\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"receiver\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"redeem\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"symbol\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"totalAssets\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"totalSupply\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"transfer\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"transferFrom\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"assets\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"receiver\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"withdraw\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"}]",
	ID:  "LendVault",
	Bin: "0x61010060405234610452576119b36060813803918261001d81610456565b938492833981010312610452578051906001600160a01b0382168203610452576020810151906001600160a01b03821682036104525760400151906001600160a01b03821690818303610452576100746040610456565b6011815270446f6c6d656e204c656e6420536861726560781b602082015261009c6040610456565b6003815262444c5360e81b6020820152815190916001600160401b03821161034d5760035490600182811c92168015610448575b602083101461032f5781601f8493116103d2575b50602090601f831160011461036c575f92610361575b50508160011b915f199060031b1c1916176003555b8051906001600160401b03821161034d5760045490600182811c92168015610343575b602083101461032f5781601f8493116102b9575b50602090601f8311600114610253575f92610248575b50508160011b915f199060031b1c1916176004555b63313ce56760e01b5f5260205f600481845afa5f5190601f3d1116610100821016801561023f57025b60a052608052801561022d575060e05260c052604051611537908161047c82396080518181816105f9015281816106e101526110cb015260a0518161076a015260c05181818161016d0152818161037e015281816105b801528181610bc201528181610c5a01528181610d9001528181610e0e015281816110f501526112e9015260e0518181816103cf01526107250152f35b63ec442f0560e01b5f5260045260245ffd5b5050601261019a565b015190505f8061015c565b60045f9081528281209350601f198516905b8181106102a15750908460019594939210610289575b505050811b01600455610171565b01515f1960f88460031b161c191690555f808061027b565b92936020600181928786015181550195019301610265565b828111156101465760045f52909150601f830160051c7f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b60208510610327575b849392601f0160051c82900391015f5b828110610317575050610146565b5f81830155859450600101610309565b5f91506102f9565b634e487b7160e01b5f52602260045260245ffd5b91607f1691610132565b634e487b7160e01b5f52604160045260245ffd5b015190505f806100fa565b60035f9081528281209350601f198516905b8181106103ba57509084600195949392106103a2575b505050811b0160035561010f565b01515f1960f88460031b161c191690555f8080610394565b9293602060018192878601518155019501930161037e565b828111156100e45760035f52909150601f830160051c7fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b60208510610440575b849392601f0160051c82900391015f5b8281106104305750506100e4565b5f81830155859450600101610422565b5f9150610412565b91607f16916100d0565b5f80fd5b6040519190601f01601f191682016001600160401b0381118382101761034d5760405256fe60806040526004361015610011575f80fd5b5f3560e01c806301e1d1141461097757806306fdde03146108bc57806307a2d13a146106c7578063095ea7b3146108145780630a28a477146107f657806318160ddd146107d957806323b872dd146107a1578063313ce5671461075457806331bd5bfd1461071057806338d52e0f146106cc578063402d267d146102435780634cdad506146106c75780636e553f651461066157806370a082311461062a578063904524f01461058557806394bf804d1461052057806395d89b411461041c57806399fccd4a1461036c578063a9059cbb1461033b578063b3d7f6b91461031d578063b460af94146102c2578063ba08765214610267578063c63d75b614610243578063c6e6f592146101a0578063ce96cb7714610220578063d905777e146101f5578063dd62ed3e146101a5578063ef8b30f7146101a05763f301e78114610158575f80fd5b3461019c575f36600319011261019c576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b5f80fd5b610a3f565b3461019c57604036600319011261019c576101be6109d9565b6101c66109ef565b6001600160a01b039182165f908152600160209081526040808320949093168252928352819020549051908152f35b3461019c57602036600319011261019c5760206102186102136109d9565b610df8565b604051908152f35b3461019c57602036600319011261019c57602061021861023e6109d9565b610d5f565b3461019c57602036600319011261019c5761025c6109d9565b506020610218610c4b565b3461019c5761027536610a05565b909161028082610df8565b8082116102a157508060209361029861021893610ed7565b93849133611268565b91632e52afbb60e21b5f5260018060a01b031660045260245260445260645ffd5b3461019c576102d036610a05565b90916102db82610d5f565b8082116102fc5750602092816102f361021893610f00565b93849233611268565b91633fa733bb60e21b5f5260018060a01b031660045260245260445260645ffd5b3461019c57602036600319011261019c576020610218600435610ea7565b3461019c57604036600319011261019c576103616103576109d9565b6024359033611002565b602060405160018152f35b3461019c575f36600319011261019c577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03163303610409576103b4610bac565b620f4240908181029181830414901517156103f5576103f3907f000000000000000000000000000000000000000000000000000000000000000061120b565b005b634e487b7160e01b5f52601160045260245ffd5b630162aa1960e11b5f523360045260245ffd5b3461019c575f36600319011261019c576040515f6004548060011c90600181168015610516575b602083108114610502578285529081156104de5750600114610480575b61047c8361047081850382610a5d565b60405191829182610991565b0390f35b91905060045f527f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b915f905b8082106104c457509091508101602001610470610460565b9192600181602092548385880101520191019092916104ac565b60ff191660208086019190915291151560051b840190910191506104709050610460565b634e487b7160e01b5f52602260045260245ffd5b91607f1691610443565b3461019c57604036600319011261019c5760043561053c6109ef565b90610545610c4b565b808211610564576020836102188461055c81610ea7565b8093336110bf565b9163284ff66760e01b5f5260018060a01b031660045260245260445260645ffd5b3461019c57604036600319011261019c5761059e6109d9565b6024356001600160a01b0381169081900361019c576020917f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0390811691161490816105f7575b506040519015158152f35b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316149050826105ec565b3461019c57602036600319011261019c576001600160a01b0361064b6109d9565b165f525f602052602060405f2054604051908152f35b3461019c57604036600319011261019c5760043561067d6109ef565b90610686610c4b565b8082116106a6575061021860209261069d83610f30565b928391336110bf565b91633c8097d960e11b5f5260018060a01b031660045260245260445260645ffd5b6109bb565b3461019c575f36600319011261019c576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b3461019c575f36600319011261019c576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b3461019c575f36600319011261019c57600660ff7f0000000000000000000000000000000000000000000000000000000000000000160160ff81116103f55760209060ff60405191168152f35b3461019c57606036600319011261019c576103616107bd6109d9565b6107c56109ef565b604435916107d4833383610f5f565b611002565b3461019c575f36600319011261019c576020600254604051908152f35b3461019c57602036600319011261019c576020610218600435610f00565b3461019c57604036600319011261019c5761082d6109d9565b6024359033156108a9576001600160a01b031690811561089657335f52600160205260405f20825f526020528060405f20556040519081527f8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b92560203392a3602060405160018152f35b634a1406b160e11b5f525f60045260245ffd5b63e602df0560e01b5f525f60045260245ffd5b3461019c575f36600319011261019c576040515f6003548060011c9060018116801561096d575b602083108114610502578285529081156104de575060011461090f5761047c8361047081850382610a5d565b91905060035f527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b915f905b80821061095357509091508101602001610470610460565b91926001816020925483858801015201910190929161093b565b91607f16916108e3565b3461019c575f36600319011261019c576020610218610bac565b602060409281835280519182918282860152018484015e5f828201840152601f01601f1916010190565b3461019c57602036600319011261019c576020610218600435610ed7565b600435906001600160a01b038216820361019c57565b602435906001600160a01b038216820361019c57565b606090600319011261019c57600435906024356001600160a01b038116810361019c57906044356001600160a01b038116810361019c5790565b3461019c57602036600319011261019c576020610218600435610f30565b90601f8019910116810190811067ffffffffffffffff821117610a7f57604052565b634e487b7160e01b5f52604160045260245ffd5b5190811515820361019c57565b519061ffff8216820361019c57565b80910390610120821261019c576040519160e0830183811067ffffffffffffffff821117610a7f576040528151906001600160a01b038216820361019c576060918452610afe60208401610a93565b602085015260408301516040850152818301518285015260808301516080850152610b2b60a08401610aa0565b60a085015260bf19011261019c57604051906060820182811067ffffffffffffffff821117610a7f5760405260c08101516bffffffffffffffffffffffff8116810361019c57610b9291610100918452610b8760e08201610aa0565b602085015201610aa0565b604082015260c082015290565b919082018092116103f557565b6040516311b2515f60e31b8152610120816004817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa8015610c4057610c0e915f91610c11575b506060604082015191015190610b9f565b90565b610c3391506101203d8111610c39575b610c2b8183610a5d565b810190610aaf565b5f610bfd565b503d610c21565b6040513d5f823e3d90fd5b6040516311b2515f60e31b81527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031661012082600481845afa918215610c40575f92610d3e575b50602082015115159182610d2a575b5081610cbf575b5015610cbb575f1990565b5f90565b604051635c975abb60e01b81529150602090829060049082905afa908115610c40575f91610cf0575b50155f610cb0565b90506020813d602011610d22575b81610d0b60209383610a5d565b8101031261019c57610d1c90610a93565b5f610ce8565b3d9150610cfe565b516001600160a01b0316301491505f610ca9565b610d589192506101203d8111610c3957610c2b8183610a5d565b905f610c9a565b60018060a01b03165f525f602052610d7a60405f2054610ed7565b6040516311b2515f60e31b8152610120816004817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa8015610c40576040915f91610dd9575b50015190818082109118021890565b610df291506101203d8111610c3957610c2b8183610a5d565b5f610dca565b6040516311b2515f60e31b8152610120816004817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa8015610c40576040915f91610e88575b5001519060018060a01b031690815f525f60205280610e6a60405f2054610ed7565b11610e7e57505f525f60205260405f205490565b610c0e9150610f30565b610ea191506101203d8111610c3957610c2b8183610a5d565b5f610e48565b610eaf610bac565b600181018091116103f557610c0e91600191610ed1600254620f424090610b9f565b91611419565b610edf610bac565b600181018091116103f557610c0e915f91610ed1600254620f424090610b9f565b610f10600254620f424090610b9f565b90610f19610bac565b600181018091116103f557610c0e92600192611419565b610f40600254620f424090610b9f565b90610f49610bac565b600181018091116103f557610c0e925f92611419565b6001600160a01b039081165f818152600160209081526040808320948616835293905291909120549291905f198410610f99575b50505050565b828410610fdf5780156108a9576001600160a01b03821615610896575f52600160205260405f209060018060a01b03165f5260205260405f20910390555f808080610f93565b508290637dc7a0d960e11b5f5260018060a01b031660045260245260445260645ffd5b6001600160a01b03169081156110ac576001600160a01b031691821561109957815f525f60205260405f205481811061108057817fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef92602092855f525f84520360405f2055845f525f825260405f20818154019055604051908152a3565b8263391434e360e21b5f5260045260245260445260645ffd5b63ec442f0560e01b5f525f60045260245ffd5b634b637e8f60e11b5f525f60045260245ffd5b90919260018060a01b037f0000000000000000000000000000000000000000000000000000000000000000169260018060a01b037f000000000000000000000000000000000000000000000000000000000000000016604051936323b872dd60e01b5f5260018060a01b03169485600452816024528660445260205f60648180855af160015f51148116156111ec575b856040525f606052156111da5750803b1561019c57836004815f809463ce76756f60e01b83525af1918215610c40577fdcbc1c05240f31ff3ad067ef1ee35ce4997762752e3a095284754544f4c709d7936040936111ca575b506111b3818361120b565b825195865260208601526001600160a01b031693a3565b5f6111d491610a5d565b5f6111a8565b635274afe760e01b5f5260045260245ffd5b600181151661120257813b15153d15161661114f565b853d5f823e3d90fd5b6001600160a01b0316908115611099577fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef60208261124c5f94600254610b9f565b60025584845283825260408420818154019055604051908152a3565b6001600160a01b03808416959294908216939092918290878603611408575b5050505f85156110ac57855f525f60205260405f20548281106113ed578290875f525f6020520360405f205581600254036002555f867fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef6020604051868152a37f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b1561019c5760405162834b2160e11b81526001600160a01b039096166004870181905260248701859052955f8160448183865af18015610c40576113d8575b50803b156113d45781809160046040518094819363ce76756f60e01b83525af180156113c9576113b1575b50507ffbde797d201c681b91056529119e0b02407c7bb96a4a2c75c01fc9667232c8db9160409182519182526020820152a4565b6113bc828092610a5d565b6113c6578061137d565b80fd5b6040513d84823e3d90fd5b5080fd5b6113e59192505f90610a5d565b5f905f611352565b90508563391434e360e21b5f5260045260245260445260645ffd5b61141192610f5f565b5f8181611287565b929161142681838661148b565b92600481101561147757600180911614918261144c575b5050610c0e9250151590610b9f565b908092501561146357610c0e930915155f8061143d565b634e487b7160e01b5f52601260045260245ffd5b634e487b7160e01b5f52602160045260245ffd5b90915f19838309928083029283808610950394808603951461151c57848311156115045790829109815f0382168092046002816003021880820260020302808202600203028082026002030280820260020302808202600203028091026002030293600183805f03040190848311900302920304170290565b82634e487b715f52156003026011186020526024601cfd5b50508092501561146357049056fea164736f6c6343000825000a",
}

// LendVault is an auto generated Go binding around an Ethereum contract.
type LendVault struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *LendVault) GetABI() abi.ABI {
	return c.abi
}

// NewLendVault creates a new instance of LendVault.
func NewLendVault() *LendVault {
	parsed, err := LendVaultMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &LendVault{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *LendVault) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(address lend, address token, address initialHolder) returns()
func (lendVault *LendVault) PackConstructor(lend common.Address, token common.Address, initialHolder common.Address) []byte {
	enc, err := lendVault.abi.Pack("", lend, token, initialHolder)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackINITIALHOLDER is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x31bd5bfd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function INITIAL_HOLDER() view returns(address)
func (lendVault *LendVault) PackINITIALHOLDER() []byte {
	enc, err := lendVault.abi.Pack("INITIAL_HOLDER")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackINITIALHOLDER is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x31bd5bfd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function INITIAL_HOLDER() view returns(address)
func (lendVault *LendVault) TryPackINITIALHOLDER() ([]byte, error) {
	return lendVault.abi.Pack("INITIAL_HOLDER")
}

// UnpackINITIALHOLDER is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x31bd5bfd.
//
// Solidity: function INITIAL_HOLDER() view returns(address)
func (lendVault *LendVault) UnpackINITIALHOLDER(data []byte) (common.Address, error) {
	out, err := lendVault.abi.Unpack("INITIAL_HOLDER", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackLEND is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf301e781.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function LEND() view returns(address)
func (lendVault *LendVault) PackLEND() []byte {
	enc, err := lendVault.abi.Pack("LEND")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackLEND is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf301e781.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function LEND() view returns(address)
func (lendVault *LendVault) TryPackLEND() ([]byte, error) {
	return lendVault.abi.Pack("LEND")
}

// UnpackLEND is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf301e781.
//
// Solidity: function LEND() view returns(address)
func (lendVault *LendVault) UnpackLEND(data []byte) (common.Address, error) {
	out, err := lendVault.abi.Unpack("LEND", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdd62ed3e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (lendVault *LendVault) PackAllowance(owner common.Address, spender common.Address) []byte {
	enc, err := lendVault.abi.Pack("allowance", owner, spender)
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
func (lendVault *LendVault) TryPackAllowance(owner common.Address, spender common.Address) ([]byte, error) {
	return lendVault.abi.Pack("allowance", owner, spender)
}

// UnpackAllowance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xdd62ed3e.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (lendVault *LendVault) UnpackAllowance(data []byte) (*big.Int, error) {
	out, err := lendVault.abi.Unpack("allowance", data)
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
func (lendVault *LendVault) PackApprove(spender common.Address, value *big.Int) []byte {
	enc, err := lendVault.abi.Pack("approve", spender, value)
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
func (lendVault *LendVault) TryPackApprove(spender common.Address, value *big.Int) ([]byte, error) {
	return lendVault.abi.Pack("approve", spender, value)
}

// UnpackApprove is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x095ea7b3.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (lendVault *LendVault) UnpackApprove(data []byte) (bool, error) {
	out, err := lendVault.abi.Unpack("approve", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackAsset is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x38d52e0f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function asset() view returns(address)
func (lendVault *LendVault) PackAsset() []byte {
	enc, err := lendVault.abi.Pack("asset")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAsset is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x38d52e0f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function asset() view returns(address)
func (lendVault *LendVault) TryPackAsset() ([]byte, error) {
	return lendVault.abi.Pack("asset")
}

// UnpackAsset is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x38d52e0f.
//
// Solidity: function asset() view returns(address)
func (lendVault *LendVault) UnpackAsset(data []byte) (common.Address, error) {
	out, err := lendVault.abi.Unpack("asset", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackBalanceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x70a08231.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (lendVault *LendVault) PackBalanceOf(account common.Address) []byte {
	enc, err := lendVault.abi.Pack("balanceOf", account)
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
func (lendVault *LendVault) TryPackBalanceOf(account common.Address) ([]byte, error) {
	return lendVault.abi.Pack("balanceOf", account)
}

// UnpackBalanceOf is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x70a08231.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (lendVault *LendVault) UnpackBalanceOf(data []byte) (*big.Int, error) {
	out, err := lendVault.abi.Unpack("balanceOf", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackConvertToAssets is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07a2d13a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function convertToAssets(uint256 shares) view returns(uint256)
func (lendVault *LendVault) PackConvertToAssets(shares *big.Int) []byte {
	enc, err := lendVault.abi.Pack("convertToAssets", shares)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackConvertToAssets is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07a2d13a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function convertToAssets(uint256 shares) view returns(uint256)
func (lendVault *LendVault) TryPackConvertToAssets(shares *big.Int) ([]byte, error) {
	return lendVault.abi.Pack("convertToAssets", shares)
}

// UnpackConvertToAssets is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x07a2d13a.
//
// Solidity: function convertToAssets(uint256 shares) view returns(uint256)
func (lendVault *LendVault) UnpackConvertToAssets(data []byte) (*big.Int, error) {
	out, err := lendVault.abi.Unpack("convertToAssets", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackConvertToShares is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc6e6f592.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function convertToShares(uint256 assets) view returns(uint256)
func (lendVault *LendVault) PackConvertToShares(assets *big.Int) []byte {
	enc, err := lendVault.abi.Pack("convertToShares", assets)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackConvertToShares is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc6e6f592.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function convertToShares(uint256 assets) view returns(uint256)
func (lendVault *LendVault) TryPackConvertToShares(assets *big.Int) ([]byte, error) {
	return lendVault.abi.Pack("convertToShares", assets)
}

// UnpackConvertToShares is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xc6e6f592.
//
// Solidity: function convertToShares(uint256 assets) view returns(uint256)
func (lendVault *LendVault) UnpackConvertToShares(data []byte) (*big.Int, error) {
	out, err := lendVault.abi.Unpack("convertToShares", data)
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
// Solidity: function decimals() view returns(uint8)
func (lendVault *LendVault) PackDecimals() []byte {
	enc, err := lendVault.abi.Pack("decimals")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDecimals is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313ce567.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function decimals() view returns(uint8)
func (lendVault *LendVault) TryPackDecimals() ([]byte, error) {
	return lendVault.abi.Pack("decimals")
}

// UnpackDecimals is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x313ce567.
//
// Solidity: function decimals() view returns(uint8)
func (lendVault *LendVault) UnpackDecimals(data []byte) (uint8, error) {
	out, err := lendVault.abi.Unpack("decimals", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6e553f65.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function deposit(uint256 assets, address receiver) returns(uint256)
func (lendVault *LendVault) PackDeposit(assets *big.Int, receiver common.Address) []byte {
	enc, err := lendVault.abi.Pack("deposit", assets, receiver)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6e553f65.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function deposit(uint256 assets, address receiver) returns(uint256)
func (lendVault *LendVault) TryPackDeposit(assets *big.Int, receiver common.Address) ([]byte, error) {
	return lendVault.abi.Pack("deposit", assets, receiver)
}

// UnpackDeposit is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x6e553f65.
//
// Solidity: function deposit(uint256 assets, address receiver) returns(uint256)
func (lendVault *LendVault) UnpackDeposit(data []byte) (*big.Int, error) {
	out, err := lendVault.abi.Unpack("deposit", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackIsVaultOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x904524f0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isVaultOf(address lend, address token) view returns(bool)
func (lendVault *LendVault) PackIsVaultOf(lend common.Address, token common.Address) []byte {
	enc, err := lendVault.abi.Pack("isVaultOf", lend, token)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsVaultOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x904524f0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isVaultOf(address lend, address token) view returns(bool)
func (lendVault *LendVault) TryPackIsVaultOf(lend common.Address, token common.Address) ([]byte, error) {
	return lendVault.abi.Pack("isVaultOf", lend, token)
}

// UnpackIsVaultOf is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x904524f0.
//
// Solidity: function isVaultOf(address lend, address token) view returns(bool)
func (lendVault *LendVault) UnpackIsVaultOf(data []byte) (bool, error) {
	out, err := lendVault.abi.Unpack("isVaultOf", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackMaxDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x402d267d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function maxDeposit(address ) view returns(uint256)
func (lendVault *LendVault) PackMaxDeposit(arg0 common.Address) []byte {
	enc, err := lendVault.abi.Pack("maxDeposit", arg0)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMaxDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x402d267d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function maxDeposit(address ) view returns(uint256)
func (lendVault *LendVault) TryPackMaxDeposit(arg0 common.Address) ([]byte, error) {
	return lendVault.abi.Pack("maxDeposit", arg0)
}

// UnpackMaxDeposit is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x402d267d.
//
// Solidity: function maxDeposit(address ) view returns(uint256)
func (lendVault *LendVault) UnpackMaxDeposit(data []byte) (*big.Int, error) {
	out, err := lendVault.abi.Unpack("maxDeposit", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackMaxMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc63d75b6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function maxMint(address receiver) view returns(uint256)
func (lendVault *LendVault) PackMaxMint(receiver common.Address) []byte {
	enc, err := lendVault.abi.Pack("maxMint", receiver)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMaxMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc63d75b6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function maxMint(address receiver) view returns(uint256)
func (lendVault *LendVault) TryPackMaxMint(receiver common.Address) ([]byte, error) {
	return lendVault.abi.Pack("maxMint", receiver)
}

// UnpackMaxMint is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xc63d75b6.
//
// Solidity: function maxMint(address receiver) view returns(uint256)
func (lendVault *LendVault) UnpackMaxMint(data []byte) (*big.Int, error) {
	out, err := lendVault.abi.Unpack("maxMint", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackMaxRedeem is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd905777e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function maxRedeem(address owner) view returns(uint256)
func (lendVault *LendVault) PackMaxRedeem(owner common.Address) []byte {
	enc, err := lendVault.abi.Pack("maxRedeem", owner)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMaxRedeem is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd905777e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function maxRedeem(address owner) view returns(uint256)
func (lendVault *LendVault) TryPackMaxRedeem(owner common.Address) ([]byte, error) {
	return lendVault.abi.Pack("maxRedeem", owner)
}

// UnpackMaxRedeem is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd905777e.
//
// Solidity: function maxRedeem(address owner) view returns(uint256)
func (lendVault *LendVault) UnpackMaxRedeem(data []byte) (*big.Int, error) {
	out, err := lendVault.abi.Unpack("maxRedeem", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackMaxWithdraw is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xce96cb77.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function maxWithdraw(address owner) view returns(uint256)
func (lendVault *LendVault) PackMaxWithdraw(owner common.Address) []byte {
	enc, err := lendVault.abi.Pack("maxWithdraw", owner)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMaxWithdraw is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xce96cb77.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function maxWithdraw(address owner) view returns(uint256)
func (lendVault *LendVault) TryPackMaxWithdraw(owner common.Address) ([]byte, error) {
	return lendVault.abi.Pack("maxWithdraw", owner)
}

// UnpackMaxWithdraw is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xce96cb77.
//
// Solidity: function maxWithdraw(address owner) view returns(uint256)
func (lendVault *LendVault) UnpackMaxWithdraw(data []byte) (*big.Int, error) {
	out, err := lendVault.abi.Unpack("maxWithdraw", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x94bf804d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function mint(uint256 shares, address receiver) returns(uint256)
func (lendVault *LendVault) PackMint(shares *big.Int, receiver common.Address) []byte {
	enc, err := lendVault.abi.Pack("mint", shares, receiver)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x94bf804d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function mint(uint256 shares, address receiver) returns(uint256)
func (lendVault *LendVault) TryPackMint(shares *big.Int, receiver common.Address) ([]byte, error) {
	return lendVault.abi.Pack("mint", shares, receiver)
}

// UnpackMint is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x94bf804d.
//
// Solidity: function mint(uint256 shares, address receiver) returns(uint256)
func (lendVault *LendVault) UnpackMint(data []byte) (*big.Int, error) {
	out, err := lendVault.abi.Unpack("mint", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackMintInitialShares is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x99fccd4a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function mintInitialShares() returns()
func (lendVault *LendVault) PackMintInitialShares() []byte {
	enc, err := lendVault.abi.Pack("mintInitialShares")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMintInitialShares is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x99fccd4a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function mintInitialShares() returns()
func (lendVault *LendVault) TryPackMintInitialShares() ([]byte, error) {
	return lendVault.abi.Pack("mintInitialShares")
}

// PackName is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x06fdde03.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function name() view returns(string)
func (lendVault *LendVault) PackName() []byte {
	enc, err := lendVault.abi.Pack("name")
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
func (lendVault *LendVault) TryPackName() ([]byte, error) {
	return lendVault.abi.Pack("name")
}

// UnpackName is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x06fdde03.
//
// Solidity: function name() view returns(string)
func (lendVault *LendVault) UnpackName(data []byte) (string, error) {
	out, err := lendVault.abi.Unpack("name", data)
	if err != nil {
		return *new(string), err
	}
	out0 := *abi.ConvertType(out[0], new(string)).(*string)
	return out0, nil
}

// PackPreviewDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xef8b30f7.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function previewDeposit(uint256 assets) view returns(uint256)
func (lendVault *LendVault) PackPreviewDeposit(assets *big.Int) []byte {
	enc, err := lendVault.abi.Pack("previewDeposit", assets)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPreviewDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xef8b30f7.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function previewDeposit(uint256 assets) view returns(uint256)
func (lendVault *LendVault) TryPackPreviewDeposit(assets *big.Int) ([]byte, error) {
	return lendVault.abi.Pack("previewDeposit", assets)
}

// UnpackPreviewDeposit is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xef8b30f7.
//
// Solidity: function previewDeposit(uint256 assets) view returns(uint256)
func (lendVault *LendVault) UnpackPreviewDeposit(data []byte) (*big.Int, error) {
	out, err := lendVault.abi.Unpack("previewDeposit", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackPreviewMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb3d7f6b9.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function previewMint(uint256 shares) view returns(uint256)
func (lendVault *LendVault) PackPreviewMint(shares *big.Int) []byte {
	enc, err := lendVault.abi.Pack("previewMint", shares)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPreviewMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb3d7f6b9.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function previewMint(uint256 shares) view returns(uint256)
func (lendVault *LendVault) TryPackPreviewMint(shares *big.Int) ([]byte, error) {
	return lendVault.abi.Pack("previewMint", shares)
}

// UnpackPreviewMint is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb3d7f6b9.
//
// Solidity: function previewMint(uint256 shares) view returns(uint256)
func (lendVault *LendVault) UnpackPreviewMint(data []byte) (*big.Int, error) {
	out, err := lendVault.abi.Unpack("previewMint", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackPreviewRedeem is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4cdad506.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function previewRedeem(uint256 shares) view returns(uint256)
func (lendVault *LendVault) PackPreviewRedeem(shares *big.Int) []byte {
	enc, err := lendVault.abi.Pack("previewRedeem", shares)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPreviewRedeem is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4cdad506.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function previewRedeem(uint256 shares) view returns(uint256)
func (lendVault *LendVault) TryPackPreviewRedeem(shares *big.Int) ([]byte, error) {
	return lendVault.abi.Pack("previewRedeem", shares)
}

// UnpackPreviewRedeem is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x4cdad506.
//
// Solidity: function previewRedeem(uint256 shares) view returns(uint256)
func (lendVault *LendVault) UnpackPreviewRedeem(data []byte) (*big.Int, error) {
	out, err := lendVault.abi.Unpack("previewRedeem", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackPreviewWithdraw is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0a28a477.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function previewWithdraw(uint256 assets) view returns(uint256)
func (lendVault *LendVault) PackPreviewWithdraw(assets *big.Int) []byte {
	enc, err := lendVault.abi.Pack("previewWithdraw", assets)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPreviewWithdraw is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0a28a477.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function previewWithdraw(uint256 assets) view returns(uint256)
func (lendVault *LendVault) TryPackPreviewWithdraw(assets *big.Int) ([]byte, error) {
	return lendVault.abi.Pack("previewWithdraw", assets)
}

// UnpackPreviewWithdraw is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x0a28a477.
//
// Solidity: function previewWithdraw(uint256 assets) view returns(uint256)
func (lendVault *LendVault) UnpackPreviewWithdraw(data []byte) (*big.Int, error) {
	out, err := lendVault.abi.Unpack("previewWithdraw", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackRedeem is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xba087652.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function redeem(uint256 shares, address receiver, address owner) returns(uint256)
func (lendVault *LendVault) PackRedeem(shares *big.Int, receiver common.Address, owner common.Address) []byte {
	enc, err := lendVault.abi.Pack("redeem", shares, receiver, owner)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRedeem is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xba087652.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function redeem(uint256 shares, address receiver, address owner) returns(uint256)
func (lendVault *LendVault) TryPackRedeem(shares *big.Int, receiver common.Address, owner common.Address) ([]byte, error) {
	return lendVault.abi.Pack("redeem", shares, receiver, owner)
}

// UnpackRedeem is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xba087652.
//
// Solidity: function redeem(uint256 shares, address receiver, address owner) returns(uint256)
func (lendVault *LendVault) UnpackRedeem(data []byte) (*big.Int, error) {
	out, err := lendVault.abi.Unpack("redeem", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackSymbol is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x95d89b41.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function symbol() view returns(string)
func (lendVault *LendVault) PackSymbol() []byte {
	enc, err := lendVault.abi.Pack("symbol")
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
func (lendVault *LendVault) TryPackSymbol() ([]byte, error) {
	return lendVault.abi.Pack("symbol")
}

// UnpackSymbol is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x95d89b41.
//
// Solidity: function symbol() view returns(string)
func (lendVault *LendVault) UnpackSymbol(data []byte) (string, error) {
	out, err := lendVault.abi.Unpack("symbol", data)
	if err != nil {
		return *new(string), err
	}
	out0 := *abi.ConvertType(out[0], new(string)).(*string)
	return out0, nil
}

// PackTotalAssets is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x01e1d114.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function totalAssets() view returns(uint256)
func (lendVault *LendVault) PackTotalAssets() []byte {
	enc, err := lendVault.abi.Pack("totalAssets")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTotalAssets is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x01e1d114.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function totalAssets() view returns(uint256)
func (lendVault *LendVault) TryPackTotalAssets() ([]byte, error) {
	return lendVault.abi.Pack("totalAssets")
}

// UnpackTotalAssets is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x01e1d114.
//
// Solidity: function totalAssets() view returns(uint256)
func (lendVault *LendVault) UnpackTotalAssets(data []byte) (*big.Int, error) {
	out, err := lendVault.abi.Unpack("totalAssets", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackTotalSupply is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18160ddd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function totalSupply() view returns(uint256)
func (lendVault *LendVault) PackTotalSupply() []byte {
	enc, err := lendVault.abi.Pack("totalSupply")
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
func (lendVault *LendVault) TryPackTotalSupply() ([]byte, error) {
	return lendVault.abi.Pack("totalSupply")
}

// UnpackTotalSupply is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x18160ddd.
//
// Solidity: function totalSupply() view returns(uint256)
func (lendVault *LendVault) UnpackTotalSupply(data []byte) (*big.Int, error) {
	out, err := lendVault.abi.Unpack("totalSupply", data)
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
func (lendVault *LendVault) PackTransfer(to common.Address, value *big.Int) []byte {
	enc, err := lendVault.abi.Pack("transfer", to, value)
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
func (lendVault *LendVault) TryPackTransfer(to common.Address, value *big.Int) ([]byte, error) {
	return lendVault.abi.Pack("transfer", to, value)
}

// UnpackTransfer is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xa9059cbb.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (lendVault *LendVault) UnpackTransfer(data []byte) (bool, error) {
	out, err := lendVault.abi.Unpack("transfer", data)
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
func (lendVault *LendVault) PackTransferFrom(from common.Address, to common.Address, value *big.Int) []byte {
	enc, err := lendVault.abi.Pack("transferFrom", from, to, value)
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
func (lendVault *LendVault) TryPackTransferFrom(from common.Address, to common.Address, value *big.Int) ([]byte, error) {
	return lendVault.abi.Pack("transferFrom", from, to, value)
}

// UnpackTransferFrom is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x23b872dd.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (lendVault *LendVault) UnpackTransferFrom(data []byte) (bool, error) {
	out, err := lendVault.abi.Unpack("transferFrom", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackWithdraw is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb460af94.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function withdraw(uint256 assets, address receiver, address owner) returns(uint256)
func (lendVault *LendVault) PackWithdraw(assets *big.Int, receiver common.Address, owner common.Address) []byte {
	enc, err := lendVault.abi.Pack("withdraw", assets, receiver, owner)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackWithdraw is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb460af94.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function withdraw(uint256 assets, address receiver, address owner) returns(uint256)
func (lendVault *LendVault) TryPackWithdraw(assets *big.Int, receiver common.Address, owner common.Address) ([]byte, error) {
	return lendVault.abi.Pack("withdraw", assets, receiver, owner)
}

// UnpackWithdraw is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb460af94.
//
// Solidity: function withdraw(uint256 assets, address receiver, address owner) returns(uint256)
func (lendVault *LendVault) UnpackWithdraw(data []byte) (*big.Int, error) {
	out, err := lendVault.abi.Unpack("withdraw", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// LendVaultApproval represents a Approval event raised by the LendVault contract.
type LendVaultApproval struct {
	Owner   common.Address
	Spender common.Address
	Value   *big.Int
	Raw     *types.Log // Blockchain specific contextual infos
}

const LendVaultApprovalEventName = "Approval"

// ContractEventName returns the user-defined event name.
func (LendVaultApproval) ContractEventName() string {
	return LendVaultApprovalEventName
}

// UnpackApprovalEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Approval(address indexed owner, address indexed spender, uint256 value)
func (lendVault *LendVault) UnpackApprovalEvent(log *types.Log) (*LendVaultApproval, error) {
	event := "Approval"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != lendVault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(LendVaultApproval)
	if len(log.Data) > 0 {
		if err := lendVault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range lendVault.abi.Events[event].Inputs {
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

// LendVaultDeposit represents a Deposit event raised by the LendVault contract.
type LendVaultDeposit struct {
	Sender common.Address
	Owner  common.Address
	Assets *big.Int
	Shares *big.Int
	Raw    *types.Log // Blockchain specific contextual infos
}

const LendVaultDepositEventName = "Deposit"

// ContractEventName returns the user-defined event name.
func (LendVaultDeposit) ContractEventName() string {
	return LendVaultDepositEventName
}

// UnpackDepositEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Deposit(address indexed sender, address indexed owner, uint256 assets, uint256 shares)
func (lendVault *LendVault) UnpackDepositEvent(log *types.Log) (*LendVaultDeposit, error) {
	event := "Deposit"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != lendVault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(LendVaultDeposit)
	if len(log.Data) > 0 {
		if err := lendVault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range lendVault.abi.Events[event].Inputs {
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

// LendVaultTransfer represents a Transfer event raised by the LendVault contract.
type LendVaultTransfer struct {
	From  common.Address
	To    common.Address
	Value *big.Int
	Raw   *types.Log // Blockchain specific contextual infos
}

const LendVaultTransferEventName = "Transfer"

// ContractEventName returns the user-defined event name.
func (LendVaultTransfer) ContractEventName() string {
	return LendVaultTransferEventName
}

// UnpackTransferEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Transfer(address indexed from, address indexed to, uint256 value)
func (lendVault *LendVault) UnpackTransferEvent(log *types.Log) (*LendVaultTransfer, error) {
	event := "Transfer"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != lendVault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(LendVaultTransfer)
	if len(log.Data) > 0 {
		if err := lendVault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range lendVault.abi.Events[event].Inputs {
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

// LendVaultWithdraw represents a Withdraw event raised by the LendVault contract.
type LendVaultWithdraw struct {
	Sender   common.Address
	Receiver common.Address
	Owner    common.Address
	Assets   *big.Int
	Shares   *big.Int
	Raw      *types.Log // Blockchain specific contextual infos
}

const LendVaultWithdrawEventName = "Withdraw"

// ContractEventName returns the user-defined event name.
func (LendVaultWithdraw) ContractEventName() string {
	return LendVaultWithdrawEventName
}

// UnpackWithdrawEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Withdraw(address indexed sender, address indexed receiver, address indexed owner, uint256 assets, uint256 shares)
func (lendVault *LendVault) UnpackWithdrawEvent(log *types.Log) (*LendVaultWithdraw, error) {
	event := "Withdraw"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != lendVault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(LendVaultWithdraw)
	if len(log.Data) > 0 {
		if err := lendVault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range lendVault.abi.Events[event].Inputs {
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
func (lendVault *LendVault) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], lendVault.abi.Errors["ERC20InsufficientAllowance"].ID.Bytes()[:4]) {
		return lendVault.UnpackERC20InsufficientAllowanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], lendVault.abi.Errors["ERC20InsufficientBalance"].ID.Bytes()[:4]) {
		return lendVault.UnpackERC20InsufficientBalanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], lendVault.abi.Errors["ERC20InvalidApprover"].ID.Bytes()[:4]) {
		return lendVault.UnpackERC20InvalidApproverError(raw[4:])
	}
	if bytes.Equal(raw[:4], lendVault.abi.Errors["ERC20InvalidReceiver"].ID.Bytes()[:4]) {
		return lendVault.UnpackERC20InvalidReceiverError(raw[4:])
	}
	if bytes.Equal(raw[:4], lendVault.abi.Errors["ERC20InvalidSender"].ID.Bytes()[:4]) {
		return lendVault.UnpackERC20InvalidSenderError(raw[4:])
	}
	if bytes.Equal(raw[:4], lendVault.abi.Errors["ERC20InvalidSpender"].ID.Bytes()[:4]) {
		return lendVault.UnpackERC20InvalidSpenderError(raw[4:])
	}
	if bytes.Equal(raw[:4], lendVault.abi.Errors["ERC4626ExceededMaxDeposit"].ID.Bytes()[:4]) {
		return lendVault.UnpackERC4626ExceededMaxDepositError(raw[4:])
	}
	if bytes.Equal(raw[:4], lendVault.abi.Errors["ERC4626ExceededMaxMint"].ID.Bytes()[:4]) {
		return lendVault.UnpackERC4626ExceededMaxMintError(raw[4:])
	}
	if bytes.Equal(raw[:4], lendVault.abi.Errors["ERC4626ExceededMaxRedeem"].ID.Bytes()[:4]) {
		return lendVault.UnpackERC4626ExceededMaxRedeemError(raw[4:])
	}
	if bytes.Equal(raw[:4], lendVault.abi.Errors["ERC4626ExceededMaxWithdraw"].ID.Bytes()[:4]) {
		return lendVault.UnpackERC4626ExceededMaxWithdrawError(raw[4:])
	}
	if bytes.Equal(raw[:4], lendVault.abi.Errors["NotLend"].ID.Bytes()[:4]) {
		return lendVault.UnpackNotLendError(raw[4:])
	}
	if bytes.Equal(raw[:4], lendVault.abi.Errors["SafeERC20FailedOperation"].ID.Bytes()[:4]) {
		return lendVault.UnpackSafeERC20FailedOperationError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// LendVaultERC20InsufficientAllowance represents a ERC20InsufficientAllowance error raised by the LendVault contract.
type LendVaultERC20InsufficientAllowance struct {
	Spender   common.Address
	Allowance *big.Int
	Needed    *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InsufficientAllowance(address spender, uint256 allowance, uint256 needed)
func LendVaultERC20InsufficientAllowanceErrorID() common.Hash {
	return common.HexToHash("0xfb8f41b23e99d2101d86da76cdfa87dd51c82ed07d3cb62cbc473e469dbc75c3")
}

// UnpackERC20InsufficientAllowanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InsufficientAllowance(address spender, uint256 allowance, uint256 needed)
func (lendVault *LendVault) UnpackERC20InsufficientAllowanceError(raw []byte) (*LendVaultERC20InsufficientAllowance, error) {
	out := new(LendVaultERC20InsufficientAllowance)
	if err := lendVault.abi.UnpackIntoInterface(out, "ERC20InsufficientAllowance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LendVaultERC20InsufficientBalance represents a ERC20InsufficientBalance error raised by the LendVault contract.
type LendVaultERC20InsufficientBalance struct {
	Sender  common.Address
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed)
func LendVaultERC20InsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xe450d38cd8d9f7d95077d567d60ed49c7254716e6ad08fc9872816c97e0ffec6")
}

// UnpackERC20InsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed)
func (lendVault *LendVault) UnpackERC20InsufficientBalanceError(raw []byte) (*LendVaultERC20InsufficientBalance, error) {
	out := new(LendVaultERC20InsufficientBalance)
	if err := lendVault.abi.UnpackIntoInterface(out, "ERC20InsufficientBalance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LendVaultERC20InvalidApprover represents a ERC20InvalidApprover error raised by the LendVault contract.
type LendVaultERC20InvalidApprover struct {
	Approver common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidApprover(address approver)
func LendVaultERC20InvalidApproverErrorID() common.Hash {
	return common.HexToHash("0xe602df05cc75712490294c6c104ab7c17f4030363910a7a2626411c6d3118847")
}

// UnpackERC20InvalidApproverError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidApprover(address approver)
func (lendVault *LendVault) UnpackERC20InvalidApproverError(raw []byte) (*LendVaultERC20InvalidApprover, error) {
	out := new(LendVaultERC20InvalidApprover)
	if err := lendVault.abi.UnpackIntoInterface(out, "ERC20InvalidApprover", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LendVaultERC20InvalidReceiver represents a ERC20InvalidReceiver error raised by the LendVault contract.
type LendVaultERC20InvalidReceiver struct {
	Receiver common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidReceiver(address receiver)
func LendVaultERC20InvalidReceiverErrorID() common.Hash {
	return common.HexToHash("0xec442f055133b72f3b2f9f0bb351c406b178527de2040a7d1feb4e058771f613")
}

// UnpackERC20InvalidReceiverError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidReceiver(address receiver)
func (lendVault *LendVault) UnpackERC20InvalidReceiverError(raw []byte) (*LendVaultERC20InvalidReceiver, error) {
	out := new(LendVaultERC20InvalidReceiver)
	if err := lendVault.abi.UnpackIntoInterface(out, "ERC20InvalidReceiver", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LendVaultERC20InvalidSender represents a ERC20InvalidSender error raised by the LendVault contract.
type LendVaultERC20InvalidSender struct {
	Sender common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidSender(address sender)
func LendVaultERC20InvalidSenderErrorID() common.Hash {
	return common.HexToHash("0x96c6fd1edd0cd6ef7ff0ecc0facdf53148dc0048b57fe58af65755250a7a96bd")
}

// UnpackERC20InvalidSenderError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidSender(address sender)
func (lendVault *LendVault) UnpackERC20InvalidSenderError(raw []byte) (*LendVaultERC20InvalidSender, error) {
	out := new(LendVaultERC20InvalidSender)
	if err := lendVault.abi.UnpackIntoInterface(out, "ERC20InvalidSender", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LendVaultERC20InvalidSpender represents a ERC20InvalidSpender error raised by the LendVault contract.
type LendVaultERC20InvalidSpender struct {
	Spender common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidSpender(address spender)
func LendVaultERC20InvalidSpenderErrorID() common.Hash {
	return common.HexToHash("0x94280d62c347d8d9f4d59a76ea321452406db88df38e0c9da304f58b57b373a2")
}

// UnpackERC20InvalidSpenderError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidSpender(address spender)
func (lendVault *LendVault) UnpackERC20InvalidSpenderError(raw []byte) (*LendVaultERC20InvalidSpender, error) {
	out := new(LendVaultERC20InvalidSpender)
	if err := lendVault.abi.UnpackIntoInterface(out, "ERC20InvalidSpender", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LendVaultERC4626ExceededMaxDeposit represents a ERC4626ExceededMaxDeposit error raised by the LendVault contract.
type LendVaultERC4626ExceededMaxDeposit struct {
	Receiver common.Address
	Assets   *big.Int
	Max      *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC4626ExceededMaxDeposit(address receiver, uint256 assets, uint256 max)
func LendVaultERC4626ExceededMaxDepositErrorID() common.Hash {
	return common.HexToHash("0x79012fb2819fcdc1de669c08773dbcd6bdc757862642f75fb1c584dadf259dfe")
}

// UnpackERC4626ExceededMaxDepositError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC4626ExceededMaxDeposit(address receiver, uint256 assets, uint256 max)
func (lendVault *LendVault) UnpackERC4626ExceededMaxDepositError(raw []byte) (*LendVaultERC4626ExceededMaxDeposit, error) {
	out := new(LendVaultERC4626ExceededMaxDeposit)
	if err := lendVault.abi.UnpackIntoInterface(out, "ERC4626ExceededMaxDeposit", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LendVaultERC4626ExceededMaxMint represents a ERC4626ExceededMaxMint error raised by the LendVault contract.
type LendVaultERC4626ExceededMaxMint struct {
	Receiver common.Address
	Shares   *big.Int
	Max      *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC4626ExceededMaxMint(address receiver, uint256 shares, uint256 max)
func LendVaultERC4626ExceededMaxMintErrorID() common.Hash {
	return common.HexToHash("0x284ff667dc615a39438518c22e8955b9470327d9de8a4d7e21c926b260d65176")
}

// UnpackERC4626ExceededMaxMintError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC4626ExceededMaxMint(address receiver, uint256 shares, uint256 max)
func (lendVault *LendVault) UnpackERC4626ExceededMaxMintError(raw []byte) (*LendVaultERC4626ExceededMaxMint, error) {
	out := new(LendVaultERC4626ExceededMaxMint)
	if err := lendVault.abi.UnpackIntoInterface(out, "ERC4626ExceededMaxMint", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LendVaultERC4626ExceededMaxRedeem represents a ERC4626ExceededMaxRedeem error raised by the LendVault contract.
type LendVaultERC4626ExceededMaxRedeem struct {
	Owner  common.Address
	Shares *big.Int
	Max    *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC4626ExceededMaxRedeem(address owner, uint256 shares, uint256 max)
func LendVaultERC4626ExceededMaxRedeemErrorID() common.Hash {
	return common.HexToHash("0xb94abeec0557d36b5f0bc8f115deec7b184dcbff94ac66d55e37c8f301e75269")
}

// UnpackERC4626ExceededMaxRedeemError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC4626ExceededMaxRedeem(address owner, uint256 shares, uint256 max)
func (lendVault *LendVault) UnpackERC4626ExceededMaxRedeemError(raw []byte) (*LendVaultERC4626ExceededMaxRedeem, error) {
	out := new(LendVaultERC4626ExceededMaxRedeem)
	if err := lendVault.abi.UnpackIntoInterface(out, "ERC4626ExceededMaxRedeem", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LendVaultERC4626ExceededMaxWithdraw represents a ERC4626ExceededMaxWithdraw error raised by the LendVault contract.
type LendVaultERC4626ExceededMaxWithdraw struct {
	Owner  common.Address
	Assets *big.Int
	Max    *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC4626ExceededMaxWithdraw(address owner, uint256 assets, uint256 max)
func LendVaultERC4626ExceededMaxWithdrawErrorID() common.Hash {
	return common.HexToHash("0xfe9cceec2bd1f9b68641914cc354eacaeb1cc2169f5ba0639930f241e87142f0")
}

// UnpackERC4626ExceededMaxWithdrawError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC4626ExceededMaxWithdraw(address owner, uint256 assets, uint256 max)
func (lendVault *LendVault) UnpackERC4626ExceededMaxWithdrawError(raw []byte) (*LendVaultERC4626ExceededMaxWithdraw, error) {
	out := new(LendVaultERC4626ExceededMaxWithdraw)
	if err := lendVault.abi.UnpackIntoInterface(out, "ERC4626ExceededMaxWithdraw", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LendVaultNotLend represents a NotLend error raised by the LendVault contract.
type LendVaultNotLend struct {
	Account common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotLend(address account)
func LendVaultNotLendErrorID() common.Hash {
	return common.HexToHash("0x02c554324f4d471d24546ce00fe4998362144600004a1a28b092aa38409be48e")
}

// UnpackNotLendError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotLend(address account)
func (lendVault *LendVault) UnpackNotLendError(raw []byte) (*LendVaultNotLend, error) {
	out := new(LendVaultNotLend)
	if err := lendVault.abi.UnpackIntoInterface(out, "NotLend", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LendVaultSafeERC20FailedOperation represents a SafeERC20FailedOperation error raised by the LendVault contract.
type LendVaultSafeERC20FailedOperation struct {
	Token common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeERC20FailedOperation(address token)
func LendVaultSafeERC20FailedOperationErrorID() common.Hash {
	return common.HexToHash("0x5274afe73c98b4749fc91ffae6b7b574e7842cb2144a159e9377a5f20b32edf9")
}

// UnpackSafeERC20FailedOperationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeERC20FailedOperation(address token)
func (lendVault *LendVault) UnpackSafeERC20FailedOperationError(raw []byte) (*LendVaultSafeERC20FailedOperation, error) {
	out := new(LendVaultSafeERC20FailedOperation)
	if err := lendVault.abi.UnpackIntoInterface(out, "SafeERC20FailedOperation", raw); err != nil {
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
