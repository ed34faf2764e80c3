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

// GasGrantTerms is an auto generated low-level Go binding around an user-defined struct.
type GasGrantTerms struct {
	GrantWei           *big.Int
	MinCollateralValue uint64
	MaxDailyCount      uint32
}

// GasGrantsView is an auto generated low-level Go binding around an user-defined struct.
type GasGrantsView struct {
	Terms          GasGrantTerms
	BudgetWei      *big.Int
	RemainingCount *big.Int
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

// Registration is an auto generated low-level Go binding around an user-defined struct.
type Registration struct {
	IsRegistered bool
	HasGasGrant  bool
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
	ABI: "[{\"inputs\":[{\"internalType\":\"address\",\"name\":\"custody\",\"type\":\"address\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"}],\"name\":\"AddressEmptyCode\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"AlreadyCredited\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"BatchTooLargeForMask\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"debtLimit\",\"type\":\"uint256\"}],\"name\":\"DebtCeilingExceeded\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"debtLimit\",\"type\":\"uint256\"}],\"name\":\"DebtLimitExceeded\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositNotSpendable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"minValue\",\"type\":\"uint64\"}],\"name\":\"DepositTooSmall\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"DisputedPrice\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"implementation\",\"type\":\"address\"}],\"name\":\"ERC1967InvalidImplementation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ERC1967NonPayable\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"EnforcedPause\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ExpectedPause\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"confirmations\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"required\",\"type\":\"uint256\"}],\"name\":\"InsufficientConfirmations\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"poolBalance\",\"type\":\"uint256\"}],\"name\":\"InsufficientLiquidity\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidInitialization\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"module\",\"type\":\"address\"}],\"name\":\"InvalidModule\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"string\",\"name\":\"name\",\"type\":\"string\"}],\"name\":\"InvalidParameter\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"InvalidPayeeScript\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"KeyRetired\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"remainingSeconds\",\"type\":\"uint256\"}],\"name\":\"LiquidationGracePeriod\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"NoDebt\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"NotDepositOwner\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NotInitializing\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"OutputNotFound\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"}],\"name\":\"OutputNotObservable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"name\":\"OutputSpent\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ParametersChanged\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"PinCatchingUp\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"PositionFull\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"liquidationThreshold\",\"type\":\"uint256\"}],\"name\":\"PositionHealthy\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"repayment\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxRepayment\",\"type\":\"uint256\"}],\"name\":\"RepaymentAboveMaximum\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"token\",\"type\":\"address\"}],\"name\":\"SafeERC20FailedOperation\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"ScriptMismatch\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"age\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxAge\",\"type\":\"uint256\"}],\"name\":\"StalePin\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"age\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxAge\",\"type\":\"uint256\"}],\"name\":\"StalePrice\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"UUPSUnauthorizedCallContext\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"slot\",\"type\":\"bytes32\"}],\"name\":\"UUPSUnsupportedProxiableUUID\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"}],\"name\":\"UnexpectedDepositState\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"UnknownDeposit\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"UnknownKeyVersion\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroAccount\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroAmount\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"BadDebtDetected\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"Borrowed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"CollateralChecked\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"DebtWrittenOff\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"}],\"name\":\"DepositCredited\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositEvicted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositImpaired\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositReinstated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"DepositReleased\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositRestored\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"liquidator\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"repayment\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"DepositSeized\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"version\",\"type\":\"uint64\"}],\"name\":\"Initialized\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"}],\"name\":\"InterestRateUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Paused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"index\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"payeeValue\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"surplusValue\",\"type\":\"uint64\"}],\"name\":\"PayoutCreated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint64[]\",\"name\":\"collaterals\",\"type\":\"uint64[]\"}],\"name\":\"PositionsAudited\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"payer\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"Repaid\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Unpaused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"implementation\",\"type\":\"address\"}],\"name\":\"Upgraded\",\"type\":\"event\"},{\"stateMutability\":\"nonpayable\",\"type\":\"fallback\"},{\"inputs\":[],\"name\":\"UPGRADE_INTERFACE_VERSION\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"}],\"name\":\"auditPositions\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"borrow\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"checkCollateral\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"claimDeposit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getDeposit\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"getDepositScript\",\"outputs\":[{\"internalType\":\"bytes\",\"name\":\"\",\"type\":\"bytes\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"getPosition\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"debtLimit\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"badDebt\",\"type\":\"uint256\"},{\"internalType\":\"bool\",\"name\":\"liquidatable\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView[]\",\"name\":\"deposits\",\"type\":\"tuple[]\"}],\"internalType\":\"structPositionView\",\"name\":\"result\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"uint256\",\"name\":\"maxRepayment\",\"type\":\"uint256\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"}],\"name\":\"liquidate\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"listPositions\",\"outputs\":[{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"debtLimit\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"badDebt\",\"type\":\"uint256\"},{\"internalType\":\"bool\",\"name\":\"liquidatable\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView[]\",\"name\":\"deposits\",\"type\":\"tuple[]\"}],\"internalType\":\"structPositionView[]\",\"name\":\"positions\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"paused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"proxiableUUID\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"reinstateDeposit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"}],\"name\":\"releaseSmallOutput\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"maxAmount\",\"type\":\"uint256\"}],\"name\":\"repay\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"expectedHash\",\"type\":\"bytes32\"},{\"components\":[{\"internalType\":\"uint96\",\"name\":\"grantWei\",\"type\":\"uint96\"},{\"internalType\":\"uint64\",\"name\":\"minCollateralValue\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"maxDailyCount\",\"type\":\"uint32\"}],\"internalType\":\"structGasGrantTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"name\":\"replaceGasGrantTerms\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"}],\"name\":\"requestRelease\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint96\",\"name\":\"grantWei\",\"type\":\"uint96\"},{\"internalType\":\"uint64\",\"name\":\"minCollateralValue\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"maxDailyCount\",\"type\":\"uint32\"}],\"internalType\":\"structGasGrantTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"name\":\"updateGasGrantTerms\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newImplementation\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"data\",\"type\":\"bytes\"}],\"name\":\"upgradeToAndCall\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"neededRole\",\"type\":\"bytes32\"}],\"name\":\"AccessControlUnauthorizedAccount\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"AlreadyMigrated\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"minValue\",\"type\":\"uint64\"}],\"name\":\"CollateralTooSmallForGrant\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"GasAlreadyGranted\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"GasGrantsExhausted\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidMerkleProof\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"feeValue\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"maxValue\",\"type\":\"uint64\"}],\"name\":\"InvalidMigrationFee\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"feeValue\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"minValue\",\"type\":\"uint64\"}],\"name\":\"MigrationFeeTooLow\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"PayoutNotReissuable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"PayoutNotSettled\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"PositionLiquidatable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"UnknownPayout\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"AccountRegistered\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"index\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"revertData\",\"type\":\"bytes\"}],\"name\":\"BatchItemRefused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"successorTxid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"feeValue\",\"type\":\"uint64\"}],\"name\":\"DepositMigrated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"withdrawnWei\",\"type\":\"uint256\"}],\"name\":\"GasBudgetWithdrawn\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"grantWei\",\"type\":\"uint256\"}],\"name\":\"GasGranted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint96\",\"name\":\"grantWei\",\"type\":\"uint96\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"minCollateralValue\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"maxDailyCount\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"addedWei\",\"type\":\"uint256\"}],\"name\":\"GasGrantsConfigured\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"index\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"transaction\",\"type\":\"bytes\"}],\"name\":\"PaymentAnnounced\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"externalBlockHash\",\"type\":\"bytes32\"}],\"name\":\"PayoutRefreshed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"PayoutReissued\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"enumPayoutStatus\",\"name\":\"status\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"externalBlockHash\",\"type\":\"bytes32\"}],\"name\":\"PayoutSettled\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"announcePayments\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"internalType\":\"structDepositClaim[]\",\"name\":\"claims\",\"type\":\"tuple[]\"}],\"name\":\"claimDeposits\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"claimFirstDeposit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getGasGrants\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint96\",\"name\":\"grantWei\",\"type\":\"uint96\"},{\"internalType\":\"uint64\",\"name\":\"minCollateralValue\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"maxDailyCount\",\"type\":\"uint32\"}],\"internalType\":\"structGasGrantTerms\",\"name\":\"terms\",\"type\":\"tuple\"},{\"internalType\":\"uint256\",\"name\":\"budgetWei\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"remainingCount\",\"type\":\"uint256\"}],\"internalType\":\"structGasGrantsView\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getPayment\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"transaction\",\"type\":\"bytes\"},{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint8\",\"name\":\"surplusKeyVersion\",\"type\":\"uint8\"}],\"internalType\":\"structPaymentView\",\"name\":\"payment\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getPayout\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView\",\"name\":\"deposit\",\"type\":\"tuple\"},{\"internalType\":\"enumPayoutStatus\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"payeeValue\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"surplusScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"surplusValue\",\"type\":\"uint64\"}],\"internalType\":\"structPayoutView\",\"name\":\"result\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPayoutCount\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"getRegistration\",\"outputs\":[{\"components\":[{\"internalType\":\"bool\",\"name\":\"isRegistered\",\"type\":\"bool\"},{\"internalType\":\"bool\",\"name\":\"hasGasGrant\",\"type\":\"bool\"}],\"internalType\":\"structRegistration\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"uint256\",\"name\":\"maxRepayment\",\"type\":\"uint256\"}],\"internalType\":\"structSeizure[]\",\"name\":\"seizures\",\"type\":\"tuple[]\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"}],\"name\":\"liquidateDeposits\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"listCreditedAccounts\",\"outputs\":[{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"listPayments\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"transaction\",\"type\":\"bytes\"},{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint8\",\"name\":\"surplusKeyVersion\",\"type\":\"uint8\"}],\"internalType\":\"structPaymentView[]\",\"name\":\"payments\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"listPayouts\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView\",\"name\":\"deposit\",\"type\":\"tuple\"},{\"internalType\":\"enumPayoutStatus\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"payeeValue\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"surplusScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"surplusValue\",\"type\":\"uint64\"}],\"internalType\":\"structPayoutView[]\",\"name\":\"payouts\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"listRegisteredAccounts\",\"outputs\":[{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"uint56\",\"name\":\"feeValue\",\"type\":\"uint56\"}],\"name\":\"migrateDeposit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"transactionIndex\",\"type\":\"uint32\"},{\"internalType\":\"bytes32[]\",\"name\":\"branch\",\"type\":\"bytes32[]\"}],\"name\":\"provePayout\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"}],\"name\":\"recordPayouts\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"refreshPayout\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"}],\"name\":\"registerAccounts\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"reissuePayout\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"addresspayable\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"withdrawnWei\",\"type\":\"uint256\"}],\"name\":\"withdrawGasBudget\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"AccessControlBadConfirmation\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"minFeeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxFeeRate\",\"type\":\"uint16\"}],\"name\":\"FeeRateOutOfBounds\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"ForcedPriceNotApproved\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidCustodianKey\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"LastAdmin\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"OperationAlreadyScheduled\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"},{\"internalType\":\"uint256\",\"name\":\"remainingSeconds\",\"type\":\"uint256\"}],\"name\":\"OperationNotReady\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"OperationNotScheduled\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"OwnRevocation\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"referencePrice\",\"type\":\"uint256\"}],\"name\":\"PriceChangeTooLarge\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"RoleNotHeld\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"TooManyFeeders\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"TooManyOperations\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"publicKey\",\"type\":\"bytes\"}],\"name\":\"CustodianKeyAdded\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"feeder\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"}],\"name\":\"FeeRateReported\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"minFeeRate\",\"type\":\"uint16\"},{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"maxFeeRate\",\"type\":\"uint16\"}],\"name\":\"FeeRateUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"feeder\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"ForcedPriceApproved\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"bool\",\"name\":\"retired\",\"type\":\"bool\"}],\"name\":\"KeyRetirementUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"maxChangeBps\",\"type\":\"uint16\"}],\"name\":\"MaxPriceChangeUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"OperationCanceled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"OperationExecuted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint48\",\"name\":\"readyAt\",\"type\":\"uint48\"}],\"name\":\"OperationPostponed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint48\",\"name\":\"readyAt\",\"type\":\"uint48\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"input\",\"type\":\"bytes\"}],\"name\":\"OperationScheduled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"indexed\":false,\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"ParametersUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"bool\",\"name\":\"isDisputed\",\"type\":\"bool\"}],\"name\":\"PriceDisputeUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint8\",\"name\":\"quorum\",\"type\":\"uint8\"}],\"name\":\"PriceQuorumUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"referencePrice\",\"type\":\"uint256\"}],\"name\":\"PriceRefused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"feeder\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"PriceReported\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"PriceUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"previousAdminRole\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"newAdminRole\",\"type\":\"bytes32\"}],\"name\":\"RoleAdminChanged\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"RoleGranted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"RoleRevoked\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"delay\",\"type\":\"uint32\"}],\"name\":\"TimelockUpdated\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"DEFAULT_ADMIN_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"GUARDIAN_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"PAUSER_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"PRICE_FEED_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"TREASURER_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"UPGRADER_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"}],\"name\":\"addAccounts\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"publicKey\",\"type\":\"bytes\"}],\"name\":\"addCustodianKey\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"approveForcedPrice\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"inputHash\",\"type\":\"bytes32\"}],\"name\":\"authorizeCall\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"cancelOperation\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"completeUpgrade\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"forcePrice\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"getCustodianKey\",\"outputs\":[{\"internalType\":\"bytes\",\"name\":\"\",\"type\":\"bytes\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getFeeRate\",\"outputs\":[{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"minFeeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxFeeRate\",\"type\":\"uint16\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"feeder\",\"type\":\"address\"}],\"name\":\"getFeeRateReport\",\"outputs\":[{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint64\",\"name\":\"age\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getKeyVersion\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getMaxPriceChange\",\"outputs\":[{\"internalType\":\"uint16\",\"name\":\"maxChangeBps\",\"type\":\"uint16\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getParameters\",\"outputs\":[{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPrice\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"},{\"internalType\":\"uint64\",\"name\":\"age\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPriceQuorum\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"}],\"name\":\"getRoleAdmin\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getTimelock\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"delay\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getToken\",\"outputs\":[{\"internalType\":\"contractIERC20\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getVersion\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"grantRole\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"hasRole\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"operator\",\"type\":\"address\"},{\"internalType\":\"contractIERC20\",\"name\":\"token\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"custodianKey\",\"type\":\"bytes\"},{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"initialize\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"initializeVersion5\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"isKeyRetired\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"isPriceDisputed\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"listOperations\",\"outputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"uint48\",\"name\":\"readyAt\",\"type\":\"uint48\"},{\"internalType\":\"uint48\",\"name\":\"expiresAt\",\"type\":\"uint48\"},{\"internalType\":\"bytes\",\"name\":\"input\",\"type\":\"bytes\"}],\"internalType\":\"structOperation[]\",\"name\":\"operations\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"callerConfirmation\",\"type\":\"address\"}],\"name\":\"renounceRole\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"expectedHash\",\"type\":\"bytes32\"},{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"replaceParameters\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"revokeRole\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"input\",\"type\":\"bytes\"}],\"name\":\"scheduleOperation\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"}],\"name\":\"setFeeRate\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint16\",\"name\":\"minFeeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxFeeRate\",\"type\":\"uint16\"}],\"name\":\"setFeeRateBounds\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"retired\",\"type\":\"bool\"}],\"name\":\"setKeyRetired\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint16\",\"name\":\"maxChangeBps\",\"type\":\"uint16\"}],\"name\":\"setMaxPriceChange\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"setParameters\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"setPrice\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"quorum\",\"type\":\"uint8\"}],\"name\":\"setPriceQuorum\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"delay\",\"type\":\"uint32\"}],\"name\":\"setTimelock\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes4\",\"name\":\"interfaceId\",\"type\":\"bytes4\"}],\"name\":\"supportsInterface\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"unpause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"CoverageUnknown\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"DebtUncovered\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"NotVault\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"}],\"name\":\"PositionHasCollateral\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"vault\",\"type\":\"address\"}],\"name\":\"VaultExists\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"VaultNotOpen\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"accountCount\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bool\",\"name\":\"isComplete\",\"type\":\"bool\"}],\"name\":\"CoverageChecked\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"funder\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"PoolFunded\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"PoolWithdrawn\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"TokensMinted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"vault\",\"type\":\"address\"}],\"name\":\"VaultCreated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"vault\",\"type\":\"address\"}],\"name\":\"VaultOpened\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint96\",\"name\":\"debtCeiling\",\"type\":\"uint96\"},{\"internalType\":\"uint16\",\"name\":\"targetUtilizationBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxPremiumBps\",\"type\":\"uint16\"}],\"indexed\":false,\"internalType\":\"structVaultTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"name\":\"VaultTermsUpdated\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"maxItemCount\",\"type\":\"uint256\"}],\"name\":\"checkCoverage\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"countDebts\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"fundPool\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getMinConfirmations\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getUnvestedRecovery\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getVault\",\"outputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"vault\",\"type\":\"address\"},{\"internalType\":\"bool\",\"name\":\"isOpen\",\"type\":\"bool\"},{\"internalType\":\"uint256\",\"name\":\"poolBalance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"totalDebt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"writtenOffDebt\",\"type\":\"uint256\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"components\":[{\"internalType\":\"uint96\",\"name\":\"debtCeiling\",\"type\":\"uint96\"},{\"internalType\":\"uint16\",\"name\":\"targetUtilizationBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxPremiumBps\",\"type\":\"uint16\"}],\"internalType\":\"structVaultTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"internalType\":\"structVaultView\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"isWrittenOff\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"mintTokens\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"vault\",\"type\":\"address\"}],\"name\":\"openVault\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"payLender\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint96\",\"name\":\"amount\",\"type\":\"uint96\"}],\"name\":\"setDebtCeiling\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint16\",\"name\":\"maxPremiumBps\",\"type\":\"uint16\"}],\"name\":\"setMaxPremium\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint16\",\"name\":\"targetUtilizationBps\",\"type\":\"uint16\"}],\"name\":\"setTargetUtilization\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint96\",\"name\":\"debtCeiling\",\"type\":\"uint96\"},{\"internalType\":\"uint16\",\"name\":\"targetUtilizationBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxPremiumBps\",\"type\":\"uint16\"}],\"internalType\":\"structVaultTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"name\":\"setVaultTerms\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"updateInterestRate\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"withdrawPool\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"writeOffDebt\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"}]",
	ID:  "DolmenLend",
	Bin: "0x60e080604052346101a257602081614b7e803803809161001f82856101b9565b8339810103126101a257516001600160a01b0381168082036101a257604051632ab6275b60e11b8152602081600481855afa9081156101ae575f91610178575b505f516020614b5e5f395f51905f525460ff8160401c16610169576002600160401b03196001600160401b03821601610113575b50608052813b15610101575060a0523060c05260405161496d90816101f182396080518181816108e501528181610a1f01528181611c6201528181611e24015281816126db015281816131ba0152613296015260a05181613d80015260c0518181816116dc015261177f0152f35b635c93ff2f60e11b5f5260045260245ffd5b6001600160401b0319166001600160401b039081175f516020614b5e5f395f51905f52556040519081527fc7f505b2f371ae2175ee4913f4499e1f2633a7b5936321eed1cdaeb6115181d290602090a15f610093565b63f92ee8a960e01b5f5260045ffd5b90506020813d6020116101a6575b81610193602093836101b9565b810103126101a257515f61005f565b5f80fd5b3d9150610186565b6040513d5f823e3d90fd5b601f909101601f19168101906001600160401b038211908210176101dc57604052565b634e487b7160e01b5f52604160045260245ffdfe6080604052600436101561004f575b3461004b5761004361001f3661233e565b61002c604051918261231d565b368152365f60208301375f60203683010152613d75565b602081519101f35b5f80fd5b5f5f3560e01c806316c19739146120f35780631d483599146120b257806322867d7814611fd0578063383a185214611eb357806347f3985e14611a3f5780634b82529b146119a65780634f1ef2861461173057806352d1902d146116c95780635c975abb14611687578063613f3b5614610e6c5780637a86983f14610e345780638606c38314610cfd5780638b6521d014610b2c578063ad3cb1cc14610ae0578063bdbc2893146106ce578063bdf4dee214610641578063c2ae8c181461043e578063c5ebeaec146101af5763ee3693041461012b575061000e565b60603660031901126101ac57604051633b8da4c160e21b60208201526004356001600160601b03811680910361004b5760248201526024356001600160401b03811680910361004b5760448201526044359063ffffffff821680920361004b576101a8916064820152606481526101a360848261231d565b613d75565b5080f35b80fd5b50346101ac5760203660031901126101ac576004356101cc6138f2565b6101d4612fc4565b338252600460205260408220906101ea3361305c565b6101f383612803565b8281019081101590815f19910218025f1918926102196001600160401b038316856133fa565b610101810160ff815460c01c16600381101561042a5791859160026102449414610407575b50612aa0565b9283806103f3575b6103bb575b604080518481526001600160401b0393909316602084015282015233907f936d0a8691c1e40bde3fc1ebca6e8daf841f80768bba037dc679b60ef96c010e90606090a280156103ac5782546040516370a0823160e01b81523060048201526001600160a01b039091169190602081602481865afa9081156103a157859161036f575b5080821161035757506040519063a9059cbb60e01b85523360045260245260208460448180865af1906001855114821615610336575b6040521561032457506103195780f35b610321612d58565b80f35b635274afe760e01b8352600452602482fd5b90600181151661034e57823b15153d15161690610309565b503d84823e3d90fd5b63a17e11d560e01b8552600491909152602452604483fd5b90506020813d602011610399575b8161038a6020938361231d565b8101031261004b57515f6102d3565b3d915061037d565b6040513d87823e3d90fd5b631f2a200560e01b8352600483fd5b6103c3613fcb565b6001600160601b0360265416908181116103de575050610251565b639b8508a360e01b8752600452602452604485fd5b506001600160601b0360265416151561024c565b6104196104148785612621565b613efa565b805460ff60c01b191690555f61023e565b634e487b7160e01b87526021600452602487fd5b50346101ac5760203660031901126101ac5760043561045b6138f2565b610463613df1565b61046c816130ac565b50600781101561062d5780600361048392146125a6565b610495816104908161313a565b6125c9565b808252600560205260408220805460018060a01b038116905f90825f52600460205260405f209260ff845460201c161561061f575b602060ff8554821c161461057e575b5050836105096104f360ff855460201c1660018601612422565b819391549060031b91821b915f19901b19161790565b905560ff825460201c169060ff821461056a5750815464ff000000001916600190910160201b64ff0000000016179055546001600160a01b03167fc3e8e74c266ef36c2f0b83e1e05dfce30489bbf7508716b82c652ad9ead650608380a380f35b634e487b7160e01b81526011600452602490fd5b6105fc91925061059c66ffffffffffffff5f9460c01c1685836144cd565b90805f52600460205260405f20906105b78360018401612422565b90549060031b1c907f7e98e62ba0b7edfd0ef8ff958b69bb043fe3aa7aa5936703bc8beba1618fc5715f80a3805463ffffffff16821c60011615155b6106035761335a565b5f806104d9565b805466ff0000000000001916660100000000000017815561335a565b61062881614459565b6104ca565b634e487b7160e01b83526021600452602483fd5b5060803660031901126101ac5760603660231901126101ac57604051635efa6f7160e11b602082015260043560248201526024356001600160601b03811680910361004b5760448201526044356001600160401b03811680910361004b5760648201526064359063ffffffff821680920361004b576101a8916084820152608481526101a360a48261231d565b50346101ac5760803660031901126101ac576004359060ff82169182810361004b57602435926044359163ffffffff83169081840361004b576064356001600160401b038111610adc57610726903690600401612268565b949093610731612f86565b610739613df1565b6107416123e6565b630409572560e31b815288600482015284602482015261010081604481610b7c5afa6101003d141615610ad057602081019485516004811015610a565715610aba575080519460408201908151956001600160401b0387169666ffffffffffffff8811610aa2575f898152600560205260409020546001600160a01b031680610a8c5750604051906107d282612295565b3382528d602083019063ffffffff60e01b9060e01b16815266ffffffffffffff604084019216825260608301908882528b5f52600560205260405f209360018060a01b039060018060a01b03905116166001600160601b0360a01b855416178455519183549066ffffffffffffff60c01b905160c01b169160ff60f81b905160f81b169263ffffffff60a01b9063ffffffff60a01b9060401c16169060018060a01b0316171717905560205f8161088e60608801519433612944565b604051918183925191829101835e8101838152039060025afa15610a81575f5103610a6a57516004811015610a5657600163ffffffff60e0850151169103610a4457505060c081015115610a165763ffffffff60a07f000000000000000000000000000000000000000000000000000000000000000080606411816064180218925b015116818110610a0157505083926103219798927fcaf2883a9db2991eb3e44c80db13bcefa37d6aa79d37c6a6a70edb5bb8dc3751926001600160401b0360015460801c1683109081156109eb575b508581156109bf575b6109719161266b565b6040805194855263ffffffff9190911660208501526001600160401b0391909116908301523391606090a36109a53361305c565b33865260046020526109b960408720612803565b9161346a565b7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f033005460ff169150610968565b8b5250600b60205260408a205460ff165f61095f565b6322c53f1f60e01b5f5260045260245260445ffd5b63ffffffff60a07f000000000000000000000000000000000000000000000000000000000000000092610910565b63b6b4226360e01b5f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffd5b83633c2d404560e21b5f523360045260245260445ffd5b6040513d5f823e3d90fd5b89633850f4f760e11b5f5260045260245260445ffd5b876306dfcc6560e41b5f52603860045260245260445ffd5b8963d8e9295160e01b5f5260045260245260445ffd5b3d5f6040513e3d604051fd5b8580fd5b50346101ac57806003193601126101ac57610b28604051610b0260408261231d565b60058152640352e302e360dc1b6020820152604051918291602083526020830190612244565b0390f35b50346101ac5760403660031901126101ac5760043590602435600954838103908111150290818082109118021891610b63836123cf565b91610b71604051938461231d565b838352610b7d846123cf565b602084019490601f1901368637610b93816123cf565b92610ba1604051948561231d565b818452601f19610bb0836123cf565b01835b818110610cdc575050825b828110610c6e5750505060405193849360408501906040865251809152606085019190835b818110610c4c575050508381036020850152825190818152602081016020808460051b840101950193915b838310610c1b5786860387f35b919395509193602080610c3a600193601f1986820301875289516121b1565b97019301930190928695949293610c0e565b82516001600160a01b0316845287965060209384019390920191600101610be3565b80610c88610c83600193859a9798999a61262e565b61263b565b838060a01b0391549060031b1c16610ca0828a61243f565b52610cbb828060a01b03610cb4838b61243f565b5116612453565b610cc5828961243f565b52610cd0818861243f565b50019594939295610bbe565b602090610cec989596979861238f565b82828a010152019695949396610bb3565b50346101ac5760203660031901126101ac57600435906001600160401b0382116101ac57366023830112156101ac578160040135906001600160401b0382116101ac573660248360051b850101116101ac5781600201908160021161056a57610d7e610d68836123cf565b92610d76604051948561231d565b8084526123cf565b6020830190601f1901368237825160011015610e20578360408401526020610da584612432565b52815b84811015610df357600581901b868101602401356001600160a01b0381168103610def579060606001600160401b03610de36001959461305c565b16918701015201610da8565b8480fd5b507fc1ff4e0ce2c8d512d385009fa946100422d20cc93afd706c30e4a7357b190ea491925160051b90a180f35b634e487b7160e01b5f52603260045260245ffd5b50346101ac5760203660031901126101ac57610e4e6123e6565b50610100610e5d6004356128a3565b610e6a6040518092612141565bf35b50346101ac5760603660031901126101ac576024356004356044356001600160401b03811161168357610ea3903690600401612268565b919092610eae6138f2565b610eb6613954565b600563ffffffff60015460401c1604610ecd613df1565b6001546040805163b4fff64560e01b815291901c63ffffffff16600482015290602082602481610b7c5afa5f9281611647575b50611616575b610f159150865460e01c6139db565b81855260056020526040852060405190610f2e82612295565b54610f7160018060a01b03821680845263ffffffff60e01b8360401b166020850152604084019266ffffffffffffff8160c01c16845260f81c606085015261305c565b610f7a856130ac565b9190600781101561160257806001610f9292146125a6565b83516001600160a01b0316895260046020526040892091610fb283612803565b92610fcf61ffff60015460101c166001600160401b0385166140a9565b808511156115eb575061100492610ff166ffffffffffffff93610ffb9361335a565b82865116906125e3565b93511682613a1b565b9190948086116115d4575061101c8561109992612621565b9760018060a01b038551168a52600460205261103b8960408c20612aa0565b8551604080518981526001600160401b03881660208201529081018c905291999133918a916001600160a01b03909116907f50578bcd0c2b88b6a3d9e760dc96f42379104e6dae84a2f3f0ad560405871e9490606090a43691612359565b966110a3886145cb565b885190156115c25750855f52600660205260405f20916003545f1981019081116115ae575f5460a01c61ffff16806115a9575060055b845460d09190911b61ffff60d01b1660889290921b60ff60881b1663ff00ffff60d01b194360081b68ffffffffffffffff001671ffffffffffffffffffffffffffffffffffff199093169290921760051791909116604884901b70ffffffffffffffff00000000000000000016171717600160e81b178355959788969061115e6123e6565b60015b15611178575b505f6111728b61436c565b90611161565b60208101516004811015610a56571580611592575b611167578b9a505f60206040516111a3816122e7565b82815201526020810180516004811015610a565760011490811561157c575b51906004821015610a56571561156a575063ffffffff6080820151169060405191631900987360e01b835260048301525f82602481610b7c5afa918215610a81575f926114e9575b5060208291516040519061121d826122e7565b815201526001850155805191600285016001600160401b0384116113f45789936112478254613ac3565b601f811161148a575b506020601f82116001146114135791816112f194925f5160206149415f395f51905f5296945f91611408575b508160011b915f199060031b1c19161790555b6001600160401b036112d560075498875f52600560205266ffffffffffffff6112ca8160405f205460c01c16925492858460481c16906125e3565b9160901c16906125e3565b91816040519586958b8752608060208801526080870190612244565b931660408501521660608301520390a2600160401b8210156113f45761136d956113256104f38460018b9601600755612653565b90556113456001600160401b0360018060a01b0386511694168094613afb565b1515806113b4575b61139b575b611374575b50508354309033906001600160a01b0316612cc6565b6103195780f35b90516001600160a01b031685526004602052604085206113949190613cf3565b8480611357565b82516113af906001600160a01b0316613b5b565b611352565b505081516001600160a01b03168652600460209081526040872054869181901c60ff161590816113e5575b5061134d565b60ff915060301c1615886113df565b634e487b7160e01b5f52604160045260245ffd5b90508401515f61127c565b601f19821690835f52805f20915f5b81811061146f5750925f5160206149415f395f51905f52969492600192826112f1989610611457575b5050811b01905561128f565b8601515f1960f88460031b161c191690555f8061144b565b8288015184558e985060019093019260209283019201611422565b8181111561125057909180939495505f5260205f20601f830160051c90602084106114e1575b8c9695949392601f0160051c82900391015f5b8281106114d1575050611250565b5f818301558d97506001016114c3565b5f91506114b0565b91503d805f843e6114fa818461231d565b82019160408184031261004b578051906020810151906001600160401b03821161004b57019280601f8501121561004b578351936115378561233e565b91611545604051938461231d565b8583526020868301011161004b57845f92602096878094018483015e0101529161120a565b635e75247960e01b5f5260045260245ffd5b809150516004811015610a5657600214906111c2565b50995f52600c60205260405f2054998a151561118d565b6110d9565b634e487b7160e01b5f52601160045260245ffd5b633e95cb7560e01b5f5260045260245ffd5b631f317fa160e21b8a526004869052602452604489fd5b6301f7d11160e21b8c52600485905260245260448bfd5b634e487b7160e01b8a52602160045260248afd5b426001600160401b038316116116385761163381610f15936139db565b610f06565b633987887560e21b5f5260045ffd5b9092506020813d60201161167b575b816116636020938361231d565b8101031261004b5761167490612fb0565b915f610f00565b3d9150611656565b8380fd5b50346101ac57806003193601126101ac57602060ff7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f0330054166040519015158152f35b50346101ac57806003193601126101ac577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031630036117215760206040515f5160206149215f395f51905f528152f35b63703e46dd60e11b8152600490fd5b604036600319011261004b5761174461212b565b6024356001600160401b03811161004b573660238201121561004b57611774903690602481600401359101612359565b906001600160a01b037f000000000000000000000000000000000000000000000000000000000000000016308114908115611984575b50611975576117b83661233e565b906117c6604051928361231d565b368252602082015f92365f83375f60203683010152519020303b1561004b57604051906366200bdf60e01b82523360048301527f189ab7a9244df0848122154315af71fe140f3db0fe014031783b0946b8c9d2e3602483015260448201525f8160648183305af18015610a8157611960575b506040516352d1902d60e01b8152926001600160a01b0382169190602085600481865afa8095859661192c575b5061187e57634c9c8ce360e01b84526004839052602484fd5b9091845f5160206149215f395f51905f52810361191a5750823b15611908575f5160206149215f395f51905f5280546001600160a01b031916821790557fbc7cd75a20ee27fd9adebab32041f755214dbc6bffa90cc0225b39da2e5c2d3b8480a28051156118ef576101a891614894565b5050346118f95780f35b63b398979f60e01b8152600490fd5b634c9c8ce360e01b8452600452602483fd5b632a87526960e21b8552600452602484fd5b9095506020813d602011611958575b816119486020938361231d565b81010312610def57519486611865565b3d915061193b565b61196d9192505f9061231d565b5f9083611838565b63703e46dd60e11b5f5260045ffd5b5f5160206149215f395f51905f52546001600160a01b031614159050836117aa565b3461004b57602036600319011261004b5760206119c161212b565b6119ca8161305c565b9060018060a01b0316805f52600483527f07a83e864616c7519d975eef539d942e8fc54565c83ed9957e5139fad56aaad6611a2b611a0a60405f20612803565b604080516001600160401b0387168152602081019290925290918291820190565b0390a26001600160401b0360405191168152f35b3461004b57608036600319011261004b57611a5861212b565b611a60612234565b906044359160643563ffffffff81169384820361004b57611a7f6138f2565b6001600160a01b038416938415611ea4576001600160401b0360015460801c16611aa7613df1565b611aaf6123e6565b90630409572560e31b825283600483015287602483015261010082604481610b7c5afa6101003d141615610ad057602082019788516004811015610a565715611e8e575081519760408301908151976001600160401b0389169866ffffffffffffff8a11611e76575f8c8152600560205260409020546001600160a01b031680611e6057506040518c969594939291611b4782612295565b8c825260e08a901b6001600160e01b031916602080840191825266ffffffffffffff92909216604080850191825260ff861660608087018281525f9d8e5260058752838e2097519551945190519490931c63ffffffff60a01b166001600160a01b03959095169490941760c09290921b66ffffffffffffff60c01b169190911760f89290921b6001600160f81b03191691909117909355870151919791929091908290611bf4908b612944565b604051918183925191829101835e8101838152039060025afa15610a81575f5103611e4957516004811015610a5657600163ffffffff60e0860151169103610a445750906001600160401b03611c4f9251168181101561343f565b60c081015115611e1b5763ffffffff60a07f000000000000000000000000000000000000000000000000000000000000000080606411816064180218925b015116818110610a01575050805f52600b60205260ff60405f205416611e095750845f52600460205260405f20809160ff825460201c1615611dfb575b85602060ff8454821c1614611d81575b5050611cf46104f360ff89935460201c1660018501612422565b905560ff815460201c169360ff85146115ae57611d4e611d7c9260017fcaf2883a9db2991eb3e44c80db13bcefa37d6aa79d37c6a6a70edb5bb8dc3751970164ff0000000082549160201b169064ff000000001916179055565b6040519384938491604091949363ffffffff6001600160401b03926060860197865216602085015216910152565b0390a3005b611df39282611d95611d9a948b331461392c565b6144cd565b865f52600460205260405f20611db38260018301612422565b90549060031b1c887f7e98e62ba0b7edfd0ef8ff958b69bb043fe3aa7aa5936703bc8beba1618fc5715f80a3805463ffffffff16821c60011615156105f3565b808785611cda565b611e0481614459565b611cca565b6346dd0e5b60e01b5f5260045260245ffd5b63ffffffff60a07f000000000000000000000000000000000000000000000000000000000000000092611c8d565b848a633c2d404560e21b5f5260045260245260445ffd5b8c633850f4f760e11b5f5260045260245260445ffd5b896306dfcc6560e41b5f52603860045260245260445ffd5b8463d8e9295160e01b5f5260045260245260445ffd5b63bfcf3c0b60e01b5f5260045ffd5b3461004b57604036600319011261004b576004356024356001600160401b03811161004b57611ee6903690600401612268565b90611eef612f86565b611ef7612fc4565b611f003361305c565b92611f0a816130ac565b5f8381526005602052604090208054929691926001600160a01b0316338103611fbe5750335f52600460205260405f20926007881015610a5657611f959760018103611f9757509166ffffffffffffff611f7692611f6b611f7c958761335a565b5460c01c16906125e3565b91612803565b91611f906001600160401b038316846133fa565b61346a565b005b611f7c93949250611fac9150600381146125a6565b611fb9846104908161313a565b612803565b6376f35bdf60e11b5f5260045260245ffd5b3461004b57604036600319011261004b57611fe961212b565b6024359081156120a3576001600160a01b03165f818152600460205260409020909161201482612803565b90811561209057927fe62a777dbd48d3912f68a1b9445813ee02bc3ac18b97dc129ca462cc77bb641b606061205a86858061208298991091180285188095038097612aa0565b95604051903382528560208301526040820152a25f54309033906001600160a01b0316612cc6565b61208857005b611f95612d58565b8363079a95db60e11b5f5260045260245ffd5b631f2a200560e01b5f5260045ffd5b3461004b57604036600319011261004b57610b286120df6120d161212b565b6120d9612234565b90612944565b604051918291602083526020830190612244565b3461004b57602036600319011261004b57610b2861211761211261212b565b612453565b6040519182916020835260208301906121b1565b600435906001600160a01b038216820361004b57565b805182526020810151602083015263ffffffff604082015116604083015260018060a01b0360608201511660608301526001600160401b03608082015116608083015260ff60a08201511660a083015260c08101516007811015610a565760c083015260e0908101511515910152565b602060e060a060c08501936001600160401b0381511686528381015184870152604081015160408701526060810151606087015260808101511515608087015201519360c060a08201528451809452019201905f5b8181106122135750505090565b9091926020610100826122296001948851612141565b019401929101612206565b6024359060ff8216820361004b57565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b9181601f8401121561004b578235916001600160401b03831161004b576020838186019501011161004b57565b608081019081106001600160401b038211176113f457604052565b61010081019081106001600160401b038211176113f457604052565b602081019081106001600160401b038211176113f457604052565b604081019081106001600160401b038211176113f457604052565b606081019081106001600160401b038211176113f457604052565b90601f801991011681019081106001600160401b038211176113f457604052565b6001600160401b0381116113f457601f01601f191660200190565b9291926123658261233e565b91612373604051938461231d565b82948184528183011161004b578281602093845f960137010152565b6040519060c082018281106001600160401b038211176113f457604052606060a0835f81525f60208201525f60408201525f838201525f60808201520152565b6001600160401b0381116113f45760051b60200190565b604051906123f3826122b0565b5f60e0838281528260208201528260408201528260608201528260808201528260a08201528260c08201520152565b610100821015610e205701905f90565b805115610e205760200190565b8051821015610e205760209160051b010190565b9061245c61238f565b9160018060a01b03165f52600460205260405f2060ff815460201c16926001600160401b0361248b85846126a9565b5016815261249882612803565b602082019081526124ba6001600160401b0383511661ffff60015416906140a9565b60408301526124d581516001600160401b0384511690612866565b6060830152516124f96001600160401b0383511661ffff60015460101c16906140a9565b106080820152612508846123cf565b93612516604051958661231d565b808552612525601f19916123cf565b015f5b81811061258957505060a0810193845260015f9201915b845151811015612583578061257c8161256961255d60019588612422565b90549060031b1c6128a3565b885190612576838361243f565b5261243f565b500161253f565b50925050565b6020906125979594956123e6565b82828901015201939293612528565b156125ae5750565b6329d78b3b60e21b5f526007811015610a565760045260245ffd5b156125d15750565b630128276f60e31b5f5260045260245ffd5b906001600160401b03809116911603906001600160401b0382116115ae57565b811561260d570490565b634e487b7160e01b5f52601260045260245ffd5b919082039182116115ae57565b919082018092116115ae57565b600954811015610e205760095f5260205f2001905f90565b600754811015610e205760075f5260205f2001905f90565b156126735750565b631909581760e21b5f5260045260245ffd5b906003811015610a5657815460ff60c01b191660c09190911b60ff60c01b16179055565b919060ff169182156127e85760018101926040516303a56daf60e51b81523060048201528460248201528160448201527f0000000000000000000000000000000000000000000000000000000000000000606482015260405f608483610b7c5afa60403d1416156127e057505f5193602051949285151590816127d1575b5061273c575b50506001600160401b03169190565b905f915b81831061274d575061272d565b90919492600184871c161580156127b1575b6127a7576127986001916127738885612422565b90549060031b1c5f52600560205266ffffffffffffff60405f205460c01c169061262e565b9381871b18955b019190612740565b929460019061279f565b506127cb6127bf8784612422565b90549060031b1c61313a565b1561275f565b60ff91505460281c165f612727565b3d5f823e3d90fd5b505f91508190565b818102929181159184041417156115ae57565b61010101546001600160801b0381168015612860576128456001600160401b0361283e61285d9482612833614010565b9160801c16906125e3565b16826127f0565b600164496cebb8005f1983010401901515029061262e565b90565b50505f90565b9061287d906001600160601b0360025416906127f0565b612710908181029181830414901517156115ae5764e8d4a5100090048103908111150290565b6128ab6123e6565b506128b5816130ac565b505f8281526005602052604090205463ffffffff60a082901c811663ffffffff19851617939291906128e68461313a565b93604051956128f4876122b0565b81875260208701521660408501526001600160a01b038116606085015260c081901c66ffffffffffffff16608085015260f81c60a08401526007811015610a565760c0830152151560e082015290565b9060405191602083019046825230604085015260018060a01b0316606084015260ff8216928360808201526080815261297e60a08261231d565b51902091600354811015612a8e5750600354811015610e205760035f5260205f2001604051905f908054906129b282613ac3565b8085529160018116908115612a685750600114612a28575b50506129e6602093836129e15f958795038261231d565b6140d2565b604051918183925191829101835e8101838152039060025afa15610a81575f5160405190600160f51b602083015260228201526022815261285d60428261231d565b5f908152602081209092505b818310612a4e57505081016020908101906129e6906129ca565b600181602092949394548385880101520191019190612a34565b60ff191660208681019190915292151560051b8501830193506129e69291506129ca9050565b630682b14f60e41b5f5260045260245ffd5b919060ff5f5460d01c1615612cb85761010183019060ff825460c01c166003811015610a565760021480159190612c9c5760275483546001600160601b038216969160601c9081906001600160801b0381168960ff612b0c608085901c6001600160401b0316846127f0565b9360c01c166003811015610a5657600114612c7c575b505050506001600160601b038711612c64576001600160601b03612b6e949596971690612b576001600160601b031991614863565b60601b1617602755612b695f86612685565b6141ac565b612b79575b50600190565b60275481546001600160601b0382169160601c906001600160801b038116828460ff612bb2608086901c6001600160401b0316856127f0565b9460c01c166003811015610a5657600114612c3b575b5050612bd890612bde939461262e565b9261262e565b906001600160601b038111612c2457916001916001600160601b03612c1e941690612c116001600160601b031991614863565b60601b1617602755612685565b5f612b73565b6306dfcc6560e41b5f52606060045260245260445ffd5b82919550612bde945083612c55612bd894612c5b93612621565b96612621565b93819250612bc8565b866306dfcc6560e41b5f52606060045260245260445ffd5b612c8d92939a50612c939450612621565b97612621565b5f808080612b22565b84612b6961041483612cb3612b6e96979899612803565b612621565b612cc291926141ac565b5f90565b6040516323b872dd60e01b5f9081526001600160a01b039384166004529290931660245260449390935260209060648180865af19060015f5114821615612d37575b6040525f60605215612d175750565b635274afe760e01b5f9081526001600160a01b0391909116600452602490fd5b906001811516612d4f57823b15153d15161690612d08565b503d5f823e3d90fd5b60255460ff8160a01c16158015612f65575b612f6257612d76613fcb565b6026549061ffff8260601c1691612710820282810461271014831517156115ae575f546040516370a0823160e01b81523060048201529390602090859060249082906001600160a01b03165afa938415610a81575f94612f2a575b5090612de3612e0994612df39361262e565b8060011181600118021890612603565b9061ffff8483039160701c1691811115026127f0565b906127100361271081116115ae57612e2091612603565b6001549161ffff8160a81c16908161ffff8560301c160361ffff81116115ae5761ffff16928361ffff0361ffff81116115ae5761ffff16908180821091180218918214612f24577faaa738a214df2796d5af96c7267388d89ab5d3dfce1793271f7e244740be2f439367ffff000000000000612ee684602096612ea1614010565b6002805471ffffffffffffffffffffffffffffffffffff164260d01b6001600160d01b0319161760909290921b67ffffffffffffffff60901b1691909117905561262e565b60301b169067ffff000000000000191617918260015561ffff60a81b9060a81b169061ffff60a81b19161760255561ffff6040519160301c168152a1565b50505050565b9350906020843d602011612f5a575b81612f466020938361231d565b8101031261004b5792519290612de3612dd1565b3d9150612f39565b50565b5061ffff60265460701c16158015612d6a575061ffff8160a81c1615612d6a565b335f5260046020526001600160801b0361010160405f20015416612fa657565b612fae6138f2565b565b51906001600160401b038216820361004b57565b612fcc613df1565b6001546040805163b4fff64560e01b815291901c63ffffffff166004820152602081602481610b7c5afa5f9181613020575b506130065750565b426001600160401b03821611611638575f612fae916139db565b9091506020813d602011613054575b8161303c6020938361231d565b8101031261004b5761304d90612fb0565b905f612ffe565b3d915061302f565b60018060a01b0381165f52600460205263ffffffff60405f209161308983549360ff8560201c16906126a9565b92909316820361309857505090565b61285d916001600160401b03841691614210565b5f818152600560205260409020546001600160a01b03166130cf8282151561266b565b5f52600460205260405f20906130e5818361431f565b9283916131155750505f52600660205260ff60405f205416916007831015610a5657821561310f57565b60039250565b549093925063ffffffff16831c60011615159050156131345760029190565b60019190565b905f915b805f52600c60205260405f205490811590818092613352575b6131f8576131649061436c565b9380156131e1575b809460208101516004811015610a5657159081156131ac575b50816131a4575b5061319c571561313e57505f9150565b506001925050565b90505f61318c565b63ffffffff915060a00151167f000000000000000000000000000000000000000000000000000000000000000011155f613185565b5060208401516004811015610a565760011461316c565b9293505050604080519161320c828461231d565b60018352601f19820136602085013761322483612432565b5260608151613232816122cc565b525f80835160051b835194634178e3bb60e01b8652602060048701526020820190602487015e8160448287010152601f801991011660440184610b7c5afa15612d4f573d601f1981016020843e8201601f1901808252613291816122cc565b8281527f0000000000000000000000000000000000000000000000000000000000000000905f905f9461020081511161333c575051916020835160051b8401019260208101925b8484106132e9575050505050501590565b835163ffffffff8160601c16606485821091108260a81c16600183600b1a181717613323576001600160401b0316019285905b01926132d8565b50929585906001601f19848a030160061c1b179661331c565b5160011c63bb27a8e960e01b5f5260045260245ffd5b508415613157565b60ff815460201c169182156115ae57600160ff6133ea945f190161339581869064ff0000000082549160201b169064ff000000001916179055565b169263ffffffff80825484871b199082808216891c881b9187891b1916161716161663ffffffff1982541617815501906133e36104f36133d58585612422565b90549060031b1c9284612422565b9055612422565b8154905f199060031b1b19169055565b90811561343b5761341a9061340d613954565b61ffff60015416906140a9565b90818111613426575050565b630cf6a8cf60e11b5f5260045260245260445ffd5b5050565b15613448575050565b906001600160401b0380926364799a9d60e11b5f52166004521660245260445ffd5b9391845f52600560205266ffffffffffffff60405f205460c01c166103e881106138da5750604080516001600160401b0393909316835260208301919091526134de939291859133917fbe2ad30f6e024facb295fd3e4fa0b97f9ec47a3a460321cd31d7f2927e24e8419190a33691612359565b916134e8836145cb565b835190156115c25750815f52600660205260405f20916003545f1981019081116115ae575f5460a01c61ffff16806138d5575060055b845460d09190911b61ffff60d01b1660889290921b60ff60881b164360081b68ffffffffffffffff00167fffffffff0000ffffffffffffffff0000000000000000000000000000000000009092169190911760041760ff60e81b19161717600160e81b17835591829061358f6123e6565b60015b156135a9575b505f6135a38561436c565b90613592565b60208101516004811015610a565715806138be575b6135985790919293505f60206040516135d6816122e7565b82815201526020810180516004811015610a56576001149081156138a8575b51906004821015610a56571561156a575063ffffffff6080820151169060405191631900987360e01b835260048301525f82602481610b7c5afa918215610a81575f92613827575b50602082915160405190613650826122e7565b815201526001820155835193600282016001600160401b0386116113f4576136788154613ac3565b95601f87116137d8575b849596505f949394506020601f82116001146137625791815f5160206149415f395f51905f529492613724945f91613757575b508160011b915f199060031b1c19161790555b61370260075495855f52600560205266ffffffffffffff6112ca8160405f205460c01c169254926001600160401b038460481c16906125e3565b6001600160401b03604051938493888552608060208601526080850190612244565b911660408301525f60608301520390a2600160401b8110156113f4576104f38160016137539301600755612653565b9055565b90508301515f6136b5565b601f19821690835f52805f20915f5b8181106137bd5750926137249492600192825f5160206149415f395f51905f529896106137a5575b5050811b0190556136c8565b8501515f1960f88460031b161c191690555f80613799565b82870151845589975060019093019260209283019201613771565b8087111561368257815f5260205f20601f820160051c906020831061381f575b810197601f0160051c035f5b818110613812575050613682565b5f89820155600101613804565b5f91506137f8565b91503d805f843e613838818461231d565b82019160408184031261004b578051906020810151906001600160401b03821161004b57019280601f8501121561004b578351936138758561233e565b91613883604051938461231d565b8583526020868301011161004b57845f92602096878094018483015e0101529161363d565b809150516004811015610a5657600214906135f5565b50935f52600c60205260405f2054938415156135be565b61351e565b6364799a9d60e11b5f526004526103e860245260445ffd5b60ff7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f03300541661391d57565b63d93c066560e01b5f5260045ffd5b156139345750565b631524eaa160e21b5f9081526001600160a01b0391909116600452602490fd5b60ff5f5460d81c166139cc576002546001600160601b0361398065ffffffffffff8360601c1642612621565b9116151590816139b6575b63ffffffff60015460601c1691156139a1575050565b6304e61d6960e31b5f5260045260245260445ffd5b60015460601c63ffffffff16811115915061398b565b63136cec8760e11b5f5260045ffd5b6001600160401b031690811561343b576139f49161262e565b4281116139fe5750565b613a09904290612621565b63b7e92b5560e01b5f5260045260245ffd5b90915f916001600160601b03600254169361271085029480860461271014901517156115ae5761ffff60015460201c16612710019485612710116115ae57856305f5e10002956305f5e1008704036115ae57613a8986613a84836001600160401b0386166127f0565b614079565b95868410613a975750505050565b83965061285d94955090613ab7613abc926001600160401b0394956127f0565b612603565b16906125e3565b90600182811c92168015613af1575b6020831014613add57565b634e487b7160e01b5f52602260045260245ffd5b91607f1691613ad2565b6001600160a01b03165f8181526004602052604090209091613b2591613b2090612803565b612866565b80613b2e575050565b60207f5b10f3e7864ee186745f5a6d22683eae47b2b416f3dbe9859ccfd7249fac749f91604051908152a2565b6001600160a01b03165f818152600460205260408120905460d01c60ff16158015613cdd575b8015613cbf575b61343b57613b9581612803565b90602754906001600160601b0382169160601c8290610101819301938454906001600160801b0382169060ff613bd76001600160401b038560801c16846127f0565b9360c01c166003811015610a5657600114613c9e575b505050506001600160601b038111612c245760026020937f5ddcac8848e9572051be3abf16d4794d20963f2c8926bb72d83237034f8be40695936001600160601b03613c47941690612c116001600160601b031991614863565b613c538160285461262e565b602855613c5e61475e565b602e80546001600160d01b031916838303928311159092026001600160a01b0316919091174260a01b65ffffffffffff60a01b16179055604051908152a2565b613caf92939550613cb59450612621565b92612621565b905f808080613bed565b5060ff61010182015460c01c166003811015610a5657600214613b88565b506001600160801b036101018201541615613b81565b9061010182015460ff8160c01c166003811015610a565760011490811591613d63575b5061343b57613d27613d2c92612803565b6147e8565b6001600160601b03602f549116906001600160601b0381168211613d4e575050565b6bffffffffffffffffffffffff191617602f55565b6001600160801b03915016155f613d16565b5f80916020815191017f00000000000000000000000000000000000000000000000000000000000000005af4903d15613dd8573d91613db38361233e565b92613dc1604051948561231d565b83523d5f602085013e5b612fae5750602081519101fd5b606091613dcb565b519063ffffffff8216820361004b57565b60405163c8c4b43d60e01b815260a081600481610b7c5afa908115610a81575f91613e5c575b506001600160401b036060613e2f9201511642612621565b63ffffffff60015460401c1690818111613e47575050565b63a489d7f160e01b5f5260045260245260445ffd5b905060a0813d60a011613ef2575b81613e7760a0938361231d565b8101031261004b576040519060a082018281106001600160401b038211176113f457613e2f92613ee560806001600160401b0394606094604052613eba81613de0565b84526020810151602085015260408101516040850152613edb858201612fb0565b8585015201612fb0565b6080820152925050613e17565b3d9150613e6a565b8015612f6257613f0861475e565b90613f20602e5460d01c4281039081111502836127f0565b6301e133808202908282046301e13380036115ae57613f6e92613f5c613f4c613f6794613f629461262e565b613f56838861262e565b90614079565b9461262e565b614863565b914261262e565b9060405190613f7c82612302565b6001600160a01b03168082524265ffffffffffff8181166020850152841660409093019290925260a09190911b65ffffffffffff60a01b161760d09190911b6001600160d01b03191617602e55565b61285d60275464496cebb8006140096001600160601b03831692613fff6001600160401b03613ff8614010565b16856127f0565b9060601c90612621565b049061262e565b6140486002546001600160401b0361403e61ffff60015460301c166140388460d01c42612621565b906127f0565b9160901c1661262e565b6001600160401b038111614062576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b9080156140975761408f6001915f198401612603565b019015150290565b634e487b715f5260126020526024601cfd5b64e8d4a51000916140c96140ce926001600160601b0360025416906127f0565b6127f0565b0490565b90602182511461415e575f6020916040518381019182528381526140f760408261231d565b604051918291518091835e8101838152039060025afa15610a815761285d60475f5160206040519485926504100904454160d51b838501526026840152601160fb1b60468401528051918291018484015e81015f838201520301601f19810183528261231d565b6001604361285d926020604051958692600160fd1b83850152602184015261752160f01b60418401528051918291018484015e8101602b60fa1b838201520301601e1981018452018261231d565b6001600160801b0382116141f8576101016141c5614010565b9101916001600160801b0383549116916001600160401b0360801b9060801b16906001600160401b0360c01b1617179055565b506306dfcc6560e41b5f52608060045260245260445ffd5b6001600160a01b0381165f818152600460205260408120805463ffffffff86811663ffffffff19831617835595979396919516871893915b84811c80156142f857600116156142f357855463ffffffff16811c600116156142b5576142788160018801612422565b90549060031b1c877f8e9e9ec9a9955ad2d73436bf98dae0a111631b78c00029b9f4973d4c9073cdd45f80a35b5f1981146115ae57600101614248565b6142c28160018801612422565b90549060031b1c877faa83d2ae73881a41861f0a604955dcd924aa035814217fa96b67ea157d20883a5f80a36142a5565b6142a5565b50509392909450949094161561431a5761431582612fae94613afb565b613cf3565b505050565b915f925f92600160ff835460201c1692015b82851061433d57505050565b9091938261434b8284612422565b90549060031b1c1461436257600101939190614331565b6001955093505050565b6143746123e6565b5060405190631e1df87360e31b8252600482015261010081602481610b7c5afa908115610a81575f916143a5575090565b9050610100813d8211614451575b816143c1610100938361231d565b8101031261004b57604051906143d6826122b0565b805182526020810151600481101561004b5760208301526143f960408201612fb0565b60408301526060810151606083015261441460808201613de0565b608083015261442560a08201613de0565b60a083015260c0810151801515810361004b5760c08301526144499060e001613de0565b60e082015290565b3d91506143b3565b6001600160a01b03165f818152600a602052604090205460ff16612f6257805f52600a60205260405f20600160ff19825416179055600954600160401b8110156113f4578060016144ad920160095561263b565b81546001600160a01b0360039290921b91821b191692901b919091179055565b9092919260018060a01b038216805f5260046020526144ee60405f20612803565b6145136001600160401b036145028661305c565b1661ffff60015460101c16906140a9565b109160209586935f9360018401945b602081106145525750505050505060208414614548575b50612fae90602084141561392c565b9250612fae614539565b845463ffffffff16811c6001166145ab575b61456e8187612422565b90549060031b1c5f52600560205266ffffffffffffff60405f205460c01c1684811061459e575b50600101614522565b9099509250886001614595565b8133146145c057821561456457955085614564565b985050505050505050565b8051906020810191825161ffff60f01b8116906002831061473e575b506016821461472757602282146146fb57601782146146bc575050805160198114928361466a575b5082614643575b5081614620575090565b8091505160181015610e2057603801516001600160f81b031916602b60fa1b1490565b90915060171015610e205760378101516001600160f81b031916601160fb1b14905f614616565b519092506001600160e81b03198116906003841061469d575b506001600160e81b031916621daa4560ea1b14915f61460f565b6001600160e81b03196003858103901b81901b9091161690505f614683565b6001600160f01b031916612a4560f21b149250826146d957505090565b90915060161015610e2057603601516001600160f81b031916608760f81b1490565b6001600160f01b031916600160f51b81149350915050811561471b575090565b61028960f51b14919050565b6001600160f01b031916600560f21b149392505050565b6001600160f01b0319600284900360031b81901b9091161690505f6145e7565b60405161476a81612302565b602e5460018060a01b038116918281526040602082019265ffffffffffff8160a01c16845260d01c910192818452814210156147e0576147b865ffffffffffff929161403884934290612621565b93511691511690039065ffffffffffff82116115ae5765ffffffffffff61285d921690612603565b505050505f90565b81156148565761ffff60015460201c166127100180612710116115ae5761480e916127f0565b6305f5e1008102908082046305f5e10014901517156115ae576127108202918204612710036115ae576001600160601b039161484991614079565b8180821091180281181690565b50506001600160601b0390565b6001600160a01b03811161487d576001600160a01b031690565b6306dfcc6560e41b5f5260a060045260245260445ffd5b905f8091602081519101845af4808061490d575b156148c85750506040513d81523d5f602083013e60203d82010160405290565b156148ed57639996b31560e01b5f9081526001600160a01b0391909116600452602490fd5b3d156148fe576040513d5f823e3d90fd5b63d6bda27560e01b5f5260045ffd5b503d1515806148a85750813b15156148a856fe360894a13ba1a3210667c828492db98dca3e2076cc3735a920a3ca505d382bbc4e9dabaad8870e263e40fc5b17527edd67442d64cf66a69de35e61696936b76aa164736f6c6343000825000af0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00",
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

// PackAuthorizeCall is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x66200bdf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function authorizeCall(address sender, bytes32 role, bytes32 inputHash) returns()
func (dolmenLend *DolmenLend) PackAuthorizeCall(sender common.Address, role [32]byte, inputHash [32]byte) []byte {
	enc, err := dolmenLend.abi.Pack("authorizeCall", sender, role, inputHash)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAuthorizeCall is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x66200bdf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function authorizeCall(address sender, bytes32 role, bytes32 inputHash) returns()
func (dolmenLend *DolmenLend) TryPackAuthorizeCall(sender common.Address, role [32]byte, inputHash [32]byte) ([]byte, error) {
	return dolmenLend.abi.Pack("authorizeCall", sender, role, inputHash)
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

// PackCheckCoverage is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x378a1899.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function checkCoverage(uint256 maxItemCount) returns()
func (dolmenLend *DolmenLend) PackCheckCoverage(maxItemCount *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("checkCoverage", maxItemCount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCheckCoverage is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x378a1899.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function checkCoverage(uint256 maxItemCount) returns()
func (dolmenLend *DolmenLend) TryPackCheckCoverage(maxItemCount *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("checkCoverage", maxItemCount)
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

// PackClaimFirstDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x9868a597.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function claimFirstDeposit(address account, uint8 keyVersion, bytes32 txid, uint32 vout) returns()
func (dolmenLend *DolmenLend) PackClaimFirstDeposit(account common.Address, keyVersion uint8, txid [32]byte, vout uint32) []byte {
	enc, err := dolmenLend.abi.Pack("claimFirstDeposit", account, keyVersion, txid, vout)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackClaimFirstDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x9868a597.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function claimFirstDeposit(address account, uint8 keyVersion, bytes32 txid, uint32 vout) returns()
func (dolmenLend *DolmenLend) TryPackClaimFirstDeposit(account common.Address, keyVersion uint8, txid [32]byte, vout uint32) ([]byte, error) {
	return dolmenLend.abi.Pack("claimFirstDeposit", account, keyVersion, txid, vout)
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

// PackGetFeeRateReport is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x30909573.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getFeeRateReport(address feeder) view returns(uint16 feeRate, uint64 age)
func (dolmenLend *DolmenLend) PackGetFeeRateReport(feeder common.Address) []byte {
	enc, err := dolmenLend.abi.Pack("getFeeRateReport", feeder)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetFeeRateReport is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x30909573.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getFeeRateReport(address feeder) view returns(uint16 feeRate, uint64 age)
func (dolmenLend *DolmenLend) TryPackGetFeeRateReport(feeder common.Address) ([]byte, error) {
	return dolmenLend.abi.Pack("getFeeRateReport", feeder)
}

// GetFeeRateReportOutput serves as a container for the return parameters of contract
// method GetFeeRateReport.
type GetFeeRateReportOutput struct {
	FeeRate uint16
	Age     uint64
}

// UnpackGetFeeRateReport is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x30909573.
//
// Solidity: function getFeeRateReport(address feeder) view returns(uint16 feeRate, uint64 age)
func (dolmenLend *DolmenLend) UnpackGetFeeRateReport(data []byte) (GetFeeRateReportOutput, error) {
	out, err := dolmenLend.abi.Unpack("getFeeRateReport", data)
	outstruct := new(GetFeeRateReportOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.FeeRate = *abi.ConvertType(out[0], new(uint16)).(*uint16)
	outstruct.Age = *abi.ConvertType(out[1], new(uint64)).(*uint64)
	return *outstruct, nil
}

// PackGetGasGrants is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf1ad11c8.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getGasGrants() view returns(((uint96,uint64,uint32),uint256,uint256))
func (dolmenLend *DolmenLend) PackGetGasGrants() []byte {
	enc, err := dolmenLend.abi.Pack("getGasGrants")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetGasGrants is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf1ad11c8.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getGasGrants() view returns(((uint96,uint64,uint32),uint256,uint256))
func (dolmenLend *DolmenLend) TryPackGetGasGrants() ([]byte, error) {
	return dolmenLend.abi.Pack("getGasGrants")
}

// UnpackGetGasGrants is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf1ad11c8.
//
// Solidity: function getGasGrants() view returns(((uint96,uint64,uint32),uint256,uint256))
func (dolmenLend *DolmenLend) UnpackGetGasGrants(data []byte) (GasGrantsView, error) {
	out, err := dolmenLend.abi.Unpack("getGasGrants", data)
	if err != nil {
		return *new(GasGrantsView), err
	}
	out0 := *abi.ConvertType(out[0], new(GasGrantsView)).(*GasGrantsView)
	return out0, nil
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

// PackGetMinConfirmations is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x556c4eb6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getMinConfirmations() view returns(uint256)
func (dolmenLend *DolmenLend) PackGetMinConfirmations() []byte {
	enc, err := dolmenLend.abi.Pack("getMinConfirmations")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetMinConfirmations is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x556c4eb6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getMinConfirmations() view returns(uint256)
func (dolmenLend *DolmenLend) TryPackGetMinConfirmations() ([]byte, error) {
	return dolmenLend.abi.Pack("getMinConfirmations")
}

// UnpackGetMinConfirmations is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x556c4eb6.
//
// Solidity: function getMinConfirmations() view returns(uint256)
func (dolmenLend *DolmenLend) UnpackGetMinConfirmations(data []byte) (*big.Int, error) {
	out, err := dolmenLend.abi.Unpack("getMinConfirmations", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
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

// PackGetRegistration is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x72731062.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getRegistration(address account) view returns((bool,bool))
func (dolmenLend *DolmenLend) PackGetRegistration(account common.Address) []byte {
	enc, err := dolmenLend.abi.Pack("getRegistration", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetRegistration is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x72731062.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getRegistration(address account) view returns((bool,bool))
func (dolmenLend *DolmenLend) TryPackGetRegistration(account common.Address) ([]byte, error) {
	return dolmenLend.abi.Pack("getRegistration", account)
}

// UnpackGetRegistration is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x72731062.
//
// Solidity: function getRegistration(address account) view returns((bool,bool))
func (dolmenLend *DolmenLend) UnpackGetRegistration(data []byte) (Registration, error) {
	out, err := dolmenLend.abi.Unpack("getRegistration", data)
	if err != nil {
		return *new(Registration), err
	}
	out0 := *abi.ConvertType(out[0], new(Registration)).(*Registration)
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

// PackGetUnvestedRecovery is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x81e9a246.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getUnvestedRecovery() view returns(uint256 amount)
func (dolmenLend *DolmenLend) PackGetUnvestedRecovery() []byte {
	enc, err := dolmenLend.abi.Pack("getUnvestedRecovery")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetUnvestedRecovery is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x81e9a246.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getUnvestedRecovery() view returns(uint256 amount)
func (dolmenLend *DolmenLend) TryPackGetUnvestedRecovery() ([]byte, error) {
	return dolmenLend.abi.Pack("getUnvestedRecovery")
}

// UnpackGetUnvestedRecovery is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x81e9a246.
//
// Solidity: function getUnvestedRecovery() view returns(uint256 amount)
func (dolmenLend *DolmenLend) UnpackGetUnvestedRecovery(data []byte) (*big.Int, error) {
	out, err := dolmenLend.abi.Unpack("getUnvestedRecovery", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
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

// PackInitializeVersion5 is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5dd710e8.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function initializeVersion5() returns()
func (dolmenLend *DolmenLend) PackInitializeVersion5() []byte {
	enc, err := dolmenLend.abi.Pack("initializeVersion5")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackInitializeVersion5 is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5dd710e8.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function initializeVersion5() returns()
func (dolmenLend *DolmenLend) TryPackInitializeVersion5() ([]byte, error) {
	return dolmenLend.abi.Pack("initializeVersion5")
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

// PackIsPriceDisputed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0e97c2a5.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isPriceDisputed() view returns(bool)
func (dolmenLend *DolmenLend) PackIsPriceDisputed() []byte {
	enc, err := dolmenLend.abi.Pack("isPriceDisputed")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsPriceDisputed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0e97c2a5.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isPriceDisputed() view returns(bool)
func (dolmenLend *DolmenLend) TryPackIsPriceDisputed() ([]byte, error) {
	return dolmenLend.abi.Pack("isPriceDisputed")
}

// UnpackIsPriceDisputed is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x0e97c2a5.
//
// Solidity: function isPriceDisputed() view returns(bool)
func (dolmenLend *DolmenLend) UnpackIsPriceDisputed(data []byte) (bool, error) {
	out, err := dolmenLend.abi.Unpack("isPriceDisputed", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackIsWrittenOff is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb0264c97.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isWrittenOff(address account) view returns(bool)
func (dolmenLend *DolmenLend) PackIsWrittenOff(account common.Address) []byte {
	enc, err := dolmenLend.abi.Pack("isWrittenOff", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsWrittenOff is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb0264c97.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isWrittenOff(address account) view returns(bool)
func (dolmenLend *DolmenLend) TryPackIsWrittenOff(account common.Address) ([]byte, error) {
	return dolmenLend.abi.Pack("isWrittenOff", account)
}

// UnpackIsWrittenOff is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb0264c97.
//
// Solidity: function isWrittenOff(address account) view returns(bool)
func (dolmenLend *DolmenLend) UnpackIsWrittenOff(data []byte) (bool, error) {
	out, err := dolmenLend.abi.Unpack("isWrittenOff", data)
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

// PackListCreditedAccounts is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x9f860083.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function listCreditedAccounts(uint256 startIndex, uint256 maxCount) view returns(address[] accounts)
func (dolmenLend *DolmenLend) PackListCreditedAccounts(startIndex *big.Int, maxCount *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("listCreditedAccounts", startIndex, maxCount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackListCreditedAccounts is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x9f860083.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function listCreditedAccounts(uint256 startIndex, uint256 maxCount) view returns(address[] accounts)
func (dolmenLend *DolmenLend) TryPackListCreditedAccounts(startIndex *big.Int, maxCount *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("listCreditedAccounts", startIndex, maxCount)
}

// UnpackListCreditedAccounts is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x9f860083.
//
// Solidity: function listCreditedAccounts(uint256 startIndex, uint256 maxCount) view returns(address[] accounts)
func (dolmenLend *DolmenLend) UnpackListCreditedAccounts(data []byte) ([]common.Address, error) {
	out, err := dolmenLend.abi.Unpack("listCreditedAccounts", data)
	if err != nil {
		return *new([]common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new([]common.Address)).(*[]common.Address)
	return out0, nil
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

// PackListRegisteredAccounts is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6f386ecb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function listRegisteredAccounts(uint256 startIndex, uint256 maxCount) view returns(address[] accounts)
func (dolmenLend *DolmenLend) PackListRegisteredAccounts(startIndex *big.Int, maxCount *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("listRegisteredAccounts", startIndex, maxCount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackListRegisteredAccounts is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6f386ecb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function listRegisteredAccounts(uint256 startIndex, uint256 maxCount) view returns(address[] accounts)
func (dolmenLend *DolmenLend) TryPackListRegisteredAccounts(startIndex *big.Int, maxCount *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("listRegisteredAccounts", startIndex, maxCount)
}

// UnpackListRegisteredAccounts is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x6f386ecb.
//
// Solidity: function listRegisteredAccounts(uint256 startIndex, uint256 maxCount) view returns(address[] accounts)
func (dolmenLend *DolmenLend) UnpackListRegisteredAccounts(data []byte) ([]common.Address, error) {
	out, err := dolmenLend.abi.Unpack("listRegisteredAccounts", data)
	if err != nil {
		return *new([]common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new([]common.Address)).(*[]common.Address)
	return out0, nil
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

// PackMintTokens is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf0dda65c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function mintTokens(address recipient, uint256 amount) returns()
func (dolmenLend *DolmenLend) PackMintTokens(recipient common.Address, amount *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("mintTokens", recipient, amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMintTokens is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf0dda65c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function mintTokens(address recipient, uint256 amount) returns()
func (dolmenLend *DolmenLend) TryPackMintTokens(recipient common.Address, amount *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("mintTokens", recipient, amount)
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

// PackRegisterAccounts is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x26af1030.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function registerAccounts(address[] accounts) returns()
func (dolmenLend *DolmenLend) PackRegisterAccounts(accounts []common.Address) []byte {
	enc, err := dolmenLend.abi.Pack("registerAccounts", accounts)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRegisterAccounts is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x26af1030.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function registerAccounts(address[] accounts) returns()
func (dolmenLend *DolmenLend) TryPackRegisterAccounts(accounts []common.Address) ([]byte, error) {
	return dolmenLend.abi.Pack("registerAccounts", accounts)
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

// PackReplaceGasGrantTerms is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbdf4dee2.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function replaceGasGrantTerms(bytes32 expectedHash, (uint96,uint64,uint32) terms) payable returns()
func (dolmenLend *DolmenLend) PackReplaceGasGrantTerms(expectedHash [32]byte, terms GasGrantTerms) []byte {
	enc, err := dolmenLend.abi.Pack("replaceGasGrantTerms", expectedHash, terms)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReplaceGasGrantTerms is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbdf4dee2.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function replaceGasGrantTerms(bytes32 expectedHash, (uint96,uint64,uint32) terms) payable returns()
func (dolmenLend *DolmenLend) TryPackReplaceGasGrantTerms(expectedHash [32]byte, terms GasGrantTerms) ([]byte, error) {
	return dolmenLend.abi.Pack("replaceGasGrantTerms", expectedHash, terms)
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

// PackSetDebtCeiling is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x921ceea2.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setDebtCeiling(uint96 amount) returns()
func (dolmenLend *DolmenLend) PackSetDebtCeiling(amount *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("setDebtCeiling", amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetDebtCeiling is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x921ceea2.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setDebtCeiling(uint96 amount) returns()
func (dolmenLend *DolmenLend) TryPackSetDebtCeiling(amount *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("setDebtCeiling", amount)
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

// PackSetMaxPremium is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0330ec62.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setMaxPremium(uint16 maxPremiumBps) returns()
func (dolmenLend *DolmenLend) PackSetMaxPremium(maxPremiumBps uint16) []byte {
	enc, err := dolmenLend.abi.Pack("setMaxPremium", maxPremiumBps)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetMaxPremium is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0330ec62.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setMaxPremium(uint16 maxPremiumBps) returns()
func (dolmenLend *DolmenLend) TryPackSetMaxPremium(maxPremiumBps uint16) ([]byte, error) {
	return dolmenLend.abi.Pack("setMaxPremium", maxPremiumBps)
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

// PackSetTargetUtilization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd6b399fa.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setTargetUtilization(uint16 targetUtilizationBps) returns()
func (dolmenLend *DolmenLend) PackSetTargetUtilization(targetUtilizationBps uint16) []byte {
	enc, err := dolmenLend.abi.Pack("setTargetUtilization", targetUtilizationBps)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetTargetUtilization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd6b399fa.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setTargetUtilization(uint16 targetUtilizationBps) returns()
func (dolmenLend *DolmenLend) TryPackSetTargetUtilization(targetUtilizationBps uint16) ([]byte, error) {
	return dolmenLend.abi.Pack("setTargetUtilization", targetUtilizationBps)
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

// PackUpdateGasGrantTerms is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xee369304.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function updateGasGrantTerms((uint96,uint64,uint32) terms) payable returns()
func (dolmenLend *DolmenLend) PackUpdateGasGrantTerms(terms GasGrantTerms) []byte {
	enc, err := dolmenLend.abi.Pack("updateGasGrantTerms", terms)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUpdateGasGrantTerms is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xee369304.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function updateGasGrantTerms((uint96,uint64,uint32) terms) payable returns()
func (dolmenLend *DolmenLend) TryPackUpdateGasGrantTerms(terms GasGrantTerms) ([]byte, error) {
	return dolmenLend.abi.Pack("updateGasGrantTerms", terms)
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

// PackWithdrawGasBudget is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0e7bbcf6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function withdrawGasBudget(address recipient, uint256 withdrawnWei) returns()
func (dolmenLend *DolmenLend) PackWithdrawGasBudget(recipient common.Address, withdrawnWei *big.Int) []byte {
	enc, err := dolmenLend.abi.Pack("withdrawGasBudget", recipient, withdrawnWei)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackWithdrawGasBudget is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0e7bbcf6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function withdrawGasBudget(address recipient, uint256 withdrawnWei) returns()
func (dolmenLend *DolmenLend) TryPackWithdrawGasBudget(recipient common.Address, withdrawnWei *big.Int) ([]byte, error) {
	return dolmenLend.abi.Pack("withdrawGasBudget", recipient, withdrawnWei)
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

// DolmenLendAccountRegistered represents a AccountRegistered event raised by the DolmenLend contract.
type DolmenLendAccountRegistered struct {
	Account common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const DolmenLendAccountRegisteredEventName = "AccountRegistered"

// ContractEventName returns the user-defined event name.
func (DolmenLendAccountRegistered) ContractEventName() string {
	return DolmenLendAccountRegisteredEventName
}

// UnpackAccountRegisteredEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AccountRegistered(address indexed account)
func (dolmenLend *DolmenLend) UnpackAccountRegisteredEvent(log *types.Log) (*DolmenLendAccountRegistered, error) {
	event := "AccountRegistered"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendAccountRegistered)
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

// DolmenLendCoverageChecked represents a CoverageChecked event raised by the DolmenLend contract.
type DolmenLendCoverageChecked struct {
	AccountCount *big.Int
	IsComplete   bool
	Raw          *types.Log // Blockchain specific contextual infos
}

const DolmenLendCoverageCheckedEventName = "CoverageChecked"

// ContractEventName returns the user-defined event name.
func (DolmenLendCoverageChecked) ContractEventName() string {
	return DolmenLendCoverageCheckedEventName
}

// UnpackCoverageCheckedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event CoverageChecked(uint256 accountCount, bool isComplete)
func (dolmenLend *DolmenLend) UnpackCoverageCheckedEvent(log *types.Log) (*DolmenLendCoverageChecked, error) {
	event := "CoverageChecked"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendCoverageChecked)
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

// DolmenLendFeeRateReported represents a FeeRateReported event raised by the DolmenLend contract.
type DolmenLendFeeRateReported struct {
	Feeder  common.Address
	FeeRate uint16
	Raw     *types.Log // Blockchain specific contextual infos
}

const DolmenLendFeeRateReportedEventName = "FeeRateReported"

// ContractEventName returns the user-defined event name.
func (DolmenLendFeeRateReported) ContractEventName() string {
	return DolmenLendFeeRateReportedEventName
}

// UnpackFeeRateReportedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event FeeRateReported(address indexed feeder, uint16 feeRate)
func (dolmenLend *DolmenLend) UnpackFeeRateReportedEvent(log *types.Log) (*DolmenLendFeeRateReported, error) {
	event := "FeeRateReported"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendFeeRateReported)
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

// DolmenLendGasBudgetWithdrawn represents a GasBudgetWithdrawn event raised by the DolmenLend contract.
type DolmenLendGasBudgetWithdrawn struct {
	Recipient    common.Address
	WithdrawnWei *big.Int
	Raw          *types.Log // Blockchain specific contextual infos
}

const DolmenLendGasBudgetWithdrawnEventName = "GasBudgetWithdrawn"

// ContractEventName returns the user-defined event name.
func (DolmenLendGasBudgetWithdrawn) ContractEventName() string {
	return DolmenLendGasBudgetWithdrawnEventName
}

// UnpackGasBudgetWithdrawnEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event GasBudgetWithdrawn(address indexed recipient, uint256 withdrawnWei)
func (dolmenLend *DolmenLend) UnpackGasBudgetWithdrawnEvent(log *types.Log) (*DolmenLendGasBudgetWithdrawn, error) {
	event := "GasBudgetWithdrawn"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendGasBudgetWithdrawn)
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

// DolmenLendGasGranted represents a GasGranted event raised by the DolmenLend contract.
type DolmenLendGasGranted struct {
	Account  common.Address
	GrantWei *big.Int
	Raw      *types.Log // Blockchain specific contextual infos
}

const DolmenLendGasGrantedEventName = "GasGranted"

// ContractEventName returns the user-defined event name.
func (DolmenLendGasGranted) ContractEventName() string {
	return DolmenLendGasGrantedEventName
}

// UnpackGasGrantedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event GasGranted(address indexed account, uint256 grantWei)
func (dolmenLend *DolmenLend) UnpackGasGrantedEvent(log *types.Log) (*DolmenLendGasGranted, error) {
	event := "GasGranted"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendGasGranted)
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

// DolmenLendGasGrantsConfigured represents a GasGrantsConfigured event raised by the DolmenLend contract.
type DolmenLendGasGrantsConfigured struct {
	GrantWei           *big.Int
	MinCollateralValue uint64
	MaxDailyCount      uint32
	AddedWei           *big.Int
	Raw                *types.Log // Blockchain specific contextual infos
}

const DolmenLendGasGrantsConfiguredEventName = "GasGrantsConfigured"

// ContractEventName returns the user-defined event name.
func (DolmenLendGasGrantsConfigured) ContractEventName() string {
	return DolmenLendGasGrantsConfiguredEventName
}

// UnpackGasGrantsConfiguredEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event GasGrantsConfigured(uint96 grantWei, uint64 minCollateralValue, uint32 maxDailyCount, uint256 addedWei)
func (dolmenLend *DolmenLend) UnpackGasGrantsConfiguredEvent(log *types.Log) (*DolmenLendGasGrantsConfigured, error) {
	event := "GasGrantsConfigured"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendGasGrantsConfigured)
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

// DolmenLendOperationPostponed represents a OperationPostponed event raised by the DolmenLend contract.
type DolmenLendOperationPostponed struct {
	OperationId [32]byte
	ReadyAt     *big.Int
	Raw         *types.Log // Blockchain specific contextual infos
}

const DolmenLendOperationPostponedEventName = "OperationPostponed"

// ContractEventName returns the user-defined event name.
func (DolmenLendOperationPostponed) ContractEventName() string {
	return DolmenLendOperationPostponedEventName
}

// UnpackOperationPostponedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event OperationPostponed(bytes32 indexed operationId, uint48 readyAt)
func (dolmenLend *DolmenLend) UnpackOperationPostponedEvent(log *types.Log) (*DolmenLendOperationPostponed, error) {
	event := "OperationPostponed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendOperationPostponed)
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

// DolmenLendPriceDisputeUpdated represents a PriceDisputeUpdated event raised by the DolmenLend contract.
type DolmenLendPriceDisputeUpdated struct {
	IsDisputed bool
	Raw        *types.Log // Blockchain specific contextual infos
}

const DolmenLendPriceDisputeUpdatedEventName = "PriceDisputeUpdated"

// ContractEventName returns the user-defined event name.
func (DolmenLendPriceDisputeUpdated) ContractEventName() string {
	return DolmenLendPriceDisputeUpdatedEventName
}

// UnpackPriceDisputeUpdatedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event PriceDisputeUpdated(bool isDisputed)
func (dolmenLend *DolmenLend) UnpackPriceDisputeUpdatedEvent(log *types.Log) (*DolmenLendPriceDisputeUpdated, error) {
	event := "PriceDisputeUpdated"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendPriceDisputeUpdated)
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

// DolmenLendPriceRefused represents a PriceRefused event raised by the DolmenLend contract.
type DolmenLendPriceRefused struct {
	Price          *big.Int
	ReferencePrice *big.Int
	Raw            *types.Log // Blockchain specific contextual infos
}

const DolmenLendPriceRefusedEventName = "PriceRefused"

// ContractEventName returns the user-defined event name.
func (DolmenLendPriceRefused) ContractEventName() string {
	return DolmenLendPriceRefusedEventName
}

// UnpackPriceRefusedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event PriceRefused(uint256 price, uint256 referencePrice)
func (dolmenLend *DolmenLend) UnpackPriceRefusedEvent(log *types.Log) (*DolmenLendPriceRefused, error) {
	event := "PriceRefused"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendPriceRefused)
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

// DolmenLendTokensMinted represents a TokensMinted event raised by the DolmenLend contract.
type DolmenLendTokensMinted struct {
	Recipient common.Address
	Amount    *big.Int
	Raw       *types.Log // Blockchain specific contextual infos
}

const DolmenLendTokensMintedEventName = "TokensMinted"

// ContractEventName returns the user-defined event name.
func (DolmenLendTokensMinted) ContractEventName() string {
	return DolmenLendTokensMintedEventName
}

// UnpackTokensMintedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event TokensMinted(address indexed recipient, uint256 amount)
func (dolmenLend *DolmenLend) UnpackTokensMintedEvent(log *types.Log) (*DolmenLendTokensMinted, error) {
	event := "TokensMinted"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dolmenLend.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DolmenLendTokensMinted)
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
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["CollateralTooSmallForGrant"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackCollateralTooSmallForGrantError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["CoverageUnknown"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackCoverageUnknownError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["DebtCeilingExceeded"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackDebtCeilingExceededError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["DebtLimitExceeded"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackDebtLimitExceededError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["DebtUncovered"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackDebtUncoveredError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["DepositNotSpendable"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackDepositNotSpendableError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["DepositTooSmall"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackDepositTooSmallError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["DisputedPrice"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackDisputedPriceError(raw[4:])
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
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["GasAlreadyGranted"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackGasAlreadyGrantedError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["GasGrantsExhausted"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackGasGrantsExhaustedError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["InsufficientBalance"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackInsufficientBalanceError(raw[4:])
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
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["LastAdmin"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackLastAdminError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["LiquidationGracePeriod"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackLiquidationGracePeriodError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["MigrationFeeTooLow"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackMigrationFeeTooLowError(raw[4:])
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
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["OwnRevocation"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackOwnRevocationError(raw[4:])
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
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["RoleNotHeld"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackRoleNotHeldError(raw[4:])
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

// DolmenLendCollateralTooSmallForGrant represents a CollateralTooSmallForGrant error raised by the DolmenLend contract.
type DolmenLendCollateralTooSmallForGrant struct {
	Collateral uint64
	MinValue   uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error CollateralTooSmallForGrant(uint64 collateral, uint64 minValue)
func DolmenLendCollateralTooSmallForGrantErrorID() common.Hash {
	return common.HexToHash("0xf5f3a25a620167dccf5bdd8c6e20c81d994377e28b4892698f848ffcbdbaa71f")
}

// UnpackCollateralTooSmallForGrantError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error CollateralTooSmallForGrant(uint64 collateral, uint64 minValue)
func (dolmenLend *DolmenLend) UnpackCollateralTooSmallForGrantError(raw []byte) (*DolmenLendCollateralTooSmallForGrant, error) {
	out := new(DolmenLendCollateralTooSmallForGrant)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "CollateralTooSmallForGrant", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendCoverageUnknown represents a CoverageUnknown error raised by the DolmenLend contract.
type DolmenLendCoverageUnknown struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error CoverageUnknown()
func DolmenLendCoverageUnknownErrorID() common.Hash {
	return common.HexToHash("0xbf4a478c98040d7a7857c560d9d47c63acdc068acb14ade81b22521807331a22")
}

// UnpackCoverageUnknownError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error CoverageUnknown()
func (dolmenLend *DolmenLend) UnpackCoverageUnknownError(raw []byte) (*DolmenLendCoverageUnknown, error) {
	out := new(DolmenLendCoverageUnknown)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "CoverageUnknown", raw); err != nil {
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

// DolmenLendDebtUncovered represents a DebtUncovered error raised by the DolmenLend contract.
type DolmenLendDebtUncovered struct {
	Account common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error DebtUncovered(address account)
func DolmenLendDebtUncoveredErrorID() common.Hash {
	return common.HexToHash("0xf78e9e65d6178f16e9382bd786ed2b3c7561020fba806912069c18e6fc10ee3c")
}

// UnpackDebtUncoveredError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error DebtUncovered(address account)
func (dolmenLend *DolmenLend) UnpackDebtUncoveredError(raw []byte) (*DolmenLendDebtUncovered, error) {
	out := new(DolmenLendDebtUncovered)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "DebtUncovered", raw); err != nil {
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

// DolmenLendDisputedPrice represents a DisputedPrice error raised by the DolmenLend contract.
type DolmenLendDisputedPrice struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error DisputedPrice()
func DolmenLendDisputedPriceErrorID() common.Hash {
	return common.HexToHash("0x26d9d90edc71fe130ef5515de7e5253c995a81e6face0305a6140989e158bb4f")
}

// UnpackDisputedPriceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error DisputedPrice()
func (dolmenLend *DolmenLend) UnpackDisputedPriceError(raw []byte) (*DolmenLendDisputedPrice, error) {
	out := new(DolmenLendDisputedPrice)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "DisputedPrice", raw); err != nil {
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

// DolmenLendGasAlreadyGranted represents a GasAlreadyGranted error raised by the DolmenLend contract.
type DolmenLendGasAlreadyGranted struct {
	Account common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error GasAlreadyGranted(address account)
func DolmenLendGasAlreadyGrantedErrorID() common.Hash {
	return common.HexToHash("0x59df8c6f5999dede118afe235ddfb00eda1a0064462c61c5f827398f09bef45c")
}

// UnpackGasAlreadyGrantedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error GasAlreadyGranted(address account)
func (dolmenLend *DolmenLend) UnpackGasAlreadyGrantedError(raw []byte) (*DolmenLendGasAlreadyGranted, error) {
	out := new(DolmenLendGasAlreadyGranted)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "GasAlreadyGranted", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendGasGrantsExhausted represents a GasGrantsExhausted error raised by the DolmenLend contract.
type DolmenLendGasGrantsExhausted struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error GasGrantsExhausted()
func DolmenLendGasGrantsExhaustedErrorID() common.Hash {
	return common.HexToHash("0xef40421ed9fc854f82594a5f4066fdb27fca8bbf319d312f6ec07f4cea11929c")
}

// UnpackGasGrantsExhaustedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error GasGrantsExhausted()
func (dolmenLend *DolmenLend) UnpackGasGrantsExhaustedError(raw []byte) (*DolmenLendGasGrantsExhausted, error) {
	out := new(DolmenLendGasGrantsExhausted)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "GasGrantsExhausted", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DolmenLendInsufficientBalance represents a InsufficientBalance error raised by the DolmenLend contract.
type DolmenLendInsufficientBalance struct {
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func DolmenLendInsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xcf4791818fba6e019216eb4864093b4947f674afada5d305e57d598b641dad1d")
}

// UnpackInsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func (dolmenLend *DolmenLend) UnpackInsufficientBalanceError(raw []byte) (*DolmenLendInsufficientBalance, error) {
	out := new(DolmenLendInsufficientBalance)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "InsufficientBalance", raw); err != nil {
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

// DolmenLendLastAdmin represents a LastAdmin error raised by the DolmenLend contract.
type DolmenLendLastAdmin struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error LastAdmin()
func DolmenLendLastAdminErrorID() common.Hash {
	return common.HexToHash("0xdf0e465e288ffb045f87c05fcab833c6dabdf666e7b7f4f790350a2d045f9bc1")
}

// UnpackLastAdminError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error LastAdmin()
func (dolmenLend *DolmenLend) UnpackLastAdminError(raw []byte) (*DolmenLendLastAdmin, error) {
	out := new(DolmenLendLastAdmin)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "LastAdmin", raw); err != nil {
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

// DolmenLendMigrationFeeTooLow represents a MigrationFeeTooLow error raised by the DolmenLend contract.
type DolmenLendMigrationFeeTooLow struct {
	FeeValue uint64
	MinValue uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error MigrationFeeTooLow(uint64 feeValue, uint64 minValue)
func DolmenLendMigrationFeeTooLowErrorID() common.Hash {
	return common.HexToHash("0xb027024989ad290c01c4d4d98bbb7ed84bdf89b15314d0b33d453ee82f43c27b")
}

// UnpackMigrationFeeTooLowError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error MigrationFeeTooLow(uint64 feeValue, uint64 minValue)
func (dolmenLend *DolmenLend) UnpackMigrationFeeTooLowError(raw []byte) (*DolmenLendMigrationFeeTooLow, error) {
	out := new(DolmenLendMigrationFeeTooLow)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "MigrationFeeTooLow", raw); err != nil {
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

// DolmenLendOwnRevocation represents a OwnRevocation error raised by the DolmenLend contract.
type DolmenLendOwnRevocation struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OwnRevocation()
func DolmenLendOwnRevocationErrorID() common.Hash {
	return common.HexToHash("0x739d9b91038089002a169347a351ab271946de9be2d352f9f468eba7df0290ef")
}

// UnpackOwnRevocationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OwnRevocation()
func (dolmenLend *DolmenLend) UnpackOwnRevocationError(raw []byte) (*DolmenLendOwnRevocation, error) {
	out := new(DolmenLendOwnRevocation)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "OwnRevocation", raw); err != nil {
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

// DolmenLendRoleNotHeld represents a RoleNotHeld error raised by the DolmenLend contract.
type DolmenLendRoleNotHeld struct {
	Role    [32]byte
	Account common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error RoleNotHeld(bytes32 role, address account)
func DolmenLendRoleNotHeldErrorID() common.Hash {
	return common.HexToHash("0x0557efe7da4f9d3ef5e9741b9ffbb1088bfd5bda20a4f0e393b7e0bbc8320d92")
}

// UnpackRoleNotHeldError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error RoleNotHeld(bytes32 role, address account)
func (dolmenLend *DolmenLend) UnpackRoleNotHeldError(raw []byte) (*DolmenLendRoleNotHeld, error) {
	out := new(DolmenLendRoleNotHeld)
	if err := dolmenLend.abi.UnpackIntoInterface(out, "RoleNotHeld", raw); err != nil {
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
	ABI: "[{\"inputs\":[{\"internalType\":\"address\",\"name\":\"treasury\",\"type\":\"address\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"}]",
	ID:  "LendAdministration",
	Bin: "0x60a03461011e57601f61584a38819003918201601f19168301916001600160401b038311848410176101225780849260209460405283398101031261011e57516001600160a01b03811680820361011e575f51602061582a5f395f51905f525460ff8160401c1661010f576002600160401b03196001600160401b038216016100b9575b50813b156100a757506080526040516156f39081610137823960805181613d940152f35b635c93ff2f60e11b5f5260045260245ffd5b6001600160401b0319166001600160401b039081175f51602061582a5f395f51905f52556040519081527fc7f505b2f371ae2175ee4913f4499e1f2633a7b5936321eed1cdaeb6115181d290602090a15f610083565b63f92ee8a960e01b5f5260045ffd5b5f80fd5b634e487b7160e01b5f52604160045260245ffdfe60806040526004361015610030575b3461002c5761002461001f36612071565b613d89565b602081519101f35b5f80fd5b5f3560e01c806301ffc9a71461032f5780630d8e6e2c1461032a5780630e97c2a5146103255780630f841d1414610320578063143b2deb1461031b57806321df0da714610316578063248a9ca31461031157806324ea54f41461030c57806329ff0773146103075780632acd9c38146103025780632cd5c20a146102fd5780632f2ff15d146102f857806330909573146102f357806336568abe146102ee5780633ca7a3fe146102e95780633f4ba83a146102e45780634ccd4cbf146102df5780634d055667146102da5780635229a600146102d5578063526f3436146102d05780635c975abb146102cb5780635dd710e8146102c65780636221a54b146102c157806366200bdf146102bc57806367dffbb7146102b75780637c297212146102b25780638456cb59146102ad57806384e5eed0146102a857806391b7f5ed146102a357806391d148541461029e57806398d5fdca14610299578063a217fddf14610294578063a282276e1461028f578063a5ea11da1461028a578063ac71abde14610285578063bbabb1fe14610280578063beadf9571461027b578063c50f31da14610276578063c535876114610271578063c77aad341461026c578063ca0ffb7c14610267578063ca2c0cad14610262578063d547741f1461025d578063e63ab1e914610258578063f0a3a97c14610253578063f72c0d8b1461024e578063f922ac1d146102495763f9777a500361000e57611b35565b611abe565b611a84565b611a4a565b611a23565b611973565b61194b565b611915565b6118fb565b61182c565b6117f5565b611729565b61164d565b6115d9565b6115b2565b61134f565b611335565b6112eb565b61128d565b6111bc565b611169565b6110ae565b610efc565b610de3565b610d96565b610d73565b610d5b565b610d2d565b610d09565b610bc7565b610b8e565b6109c2565b610929565b61089c565b610854565b6107e9565b6107b4565b610770565b610693565b610645565b6105f2565b6105b9565b610592565b61056b565b61049a565b6103b7565b610385565b3461002c57602036600319011261002c5760043563ffffffff60e01b811680910361002c57602090637965db0b60e01b8114908115610374575b506040519015158152f35b6301ffc9a760e01b1490505f610369565b3461002c575f36600319011261002c5760085460ff166103ae5760205f5b60ff60405191168152f35b602060056103a3565b3461002c575f36600319011261002c57602060ff5f5460d81c166040519015158152f35b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b602081016020825282518091526040820191602060408360051b8301019401925f915b83831061043157505050505090565b909192939460208061048b600193603f19868203018752608060608b51878060a01b03815116845265ffffffffffff86820151168685015265ffffffffffff604082015116604085015201519181606082015201906103db565b97019301930191939290610422565b3461002c575f36600319011261002c57601d546104b681611ce6565b906104c46040519283611c99565b8082526104d3601f1991611ce6565b015f5b81811061053c57825f5b815181101561052a578061050e6105096104fb600194614dc6565b5f52601f60205260405f2090565b611e53565b6105188285611d69565b526105238184611d69565b50016104e0565b6040518061053884826103ff565b0390f35b60209060405161054b81611c5e565b5f81525f838201525f6040820152606080820152828286010152016104d6565b3461002c575f36600319011261002c5760206040515f5160206156275f395f51905f528152f35b3461002c575f36600319011261002c575f546040516001600160a01b039091168152602090f35b3461002c57602036600319011261002c576004355f525f5160206156875f395f51905f526020526020600160405f200154604051908152f35b3461002c575f36600319011261002c5760206040517f55435dd261a4b9b3364963f7738a7a662ad9c84396d64be3365284bb7f0a50418152f35b61ffff81160361002c57565b35906106438261062c565b565b3461002c57602036600319011261002c576106816004356106658161062c565b61067c335f5160206156275f395f51905f52613f3a565b611efe565b005b6004359060ff8216820361002c57565b3461002c57602036600319011261002c576106ac610683565b6106c66106b93636612007565b6020815191012033612bac565b60ff81168015159081610764575b5015610735576107307fa67e771ce07610c11a5a89177092c0ba254291d5f8ec8dcdb90f636bdbacdcdd91601c5464ff000000008260201b169064ff00000000191617601c556040519182918291909160ff6020820193169052565b0390a1005b6040516305519d6f60e51b815260206004820152600660248201526571756f72756d60d01b6044820152606490fd5b600f915011155f6106d4565b3461002c575f36600319011261002c57601c5460201c60ff168061079b575060405160018152602090f35b6020906103a3565b6001600160a01b0381160361002c57565b3461002c57604036600319011261002c576106816024356004356107d7826107a3565b6107e46106b93636612007565b612c67565b3461002c57602036600319011261002c57600435610806816107a3565b60018060a01b03165f52602d60205260405f205465ffffffffffff8160601c16420342811161084f576040805161ffff90931683526001600160401b0391909116602083015290f35b612080565b3461002c57604036600319011261002c57600435602435610874816107a3565b336001600160a01b0382160361088d5761068191612ce6565b63334bd91960e11b5f5260045ffd5b3461002c57602036600319011261002c576108b5610683565b60035460ff8216818110156109175750811015610912576108fe6105389160035f527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b01611db5565b6040519182916020835260208301906103db565b611d55565b630682b14f60e41b5f5260045260245ffd5b3461002c575f36600319011261002c5760ff5f5160206156a75f395f51905f525416158015610999575b8015610974575b610967575b610681612d90565b61096f61297b565b61095f565b50335f9081525f5160206156475f395f51905f52602052604090205460ff161561095a565b50602c5460581c6001600160a01b03161515610953565b602090600319011261002c5760043590565b3461002c576109d0366109b0565b6109d933613df4565b610a416109e5826129d4565b91602454816001600160601b03610a02836001600160601b031690565b16149081610b71575b5080610b5c575b80610b1a575b601c546002602082901c60ff16109081610b0b575b5080610a9f575b8115610a97575b50612140565b610a4a5f602455565b610a52612185565b5f5b602054811015610a8e57805f610a87610a6e6001946143d8565b6001600160a01b03165f90815260226020526040902090565b5501610a54565b61068182612e24565b90505f610a3b565b505f5160206156275f395f51905f525f525f5160206156875f395f51905f52602052610b06610aff337f3ea854beb2150dc1b37dfd157cd9761ca9839801f8a9e6a9f5768b344526e1205b9060018060a01b03165f5260205260405f2090565b5460ff1690565b610a34565b63ffffffff161590505f610a2d565b506023546001600160a01b03165f9081527f3ea854beb2150dc1b37dfd157cd9761ca9839801f8a9e6a9f5768b344526e120602052604090205460ff16610a18565b506023546001600160a01b0316331415610a12565b610b86915060601c65ffffffffffff166120ce565b42105f610a0b565b3461002c575f36600319011261002c57610ba733613e41565b60ff6008541615610bb457005b6008805462ffffff191662138802179055005b3461002c57602036600319011261002c57600435610be48161062c565b610bf16106b93636612007565b61ffff811680151580610ca2575b15610c6d577f967be5cd63952328b68c5c146422a132a3c2441c7b0ea761b7cfec3240beaa2b91610c58610c3f610c3861073094612094565b61ffff1690565b62ffff006008549160081b169062ffff00191617600855565b60405161ffff90911681529081906020820190565b6040516305519d6f60e51b815260206004820152600c60248201526b6d61784368616e676542707360a01b6044820152606490fd5b50612710811115610bff565b9181601f8401121561002c578235916001600160401b03831161002c576020838186019501011161002c57565b602060031982011261002c57600435906001600160401b03821161002c57610d0591600401610cae565b9091565b3461002c57610681610d1a36610cdb565b90610d286106b93636612007565b613013565b3461002c575f36600319011261002c57602060ff5f5160206156a75f395f51905f5254166040519015158152f35b3461002c575f36600319011261002c576106816121d8565b3461002c575f36600319011261002c57602063ffffffff601c5416604051908152f35b3461002c57606036600319011261002c57600435610db3816107a3565b6024359060443590303303610dcc579161068192612c5b565b8263e2517d3f60e01b5f523360045260245260445ffd5b3461002c57604036600319011261002c57610dfc610683565b60243580158015820361002c57610e1233613df4565b610ec8575b60ff610e21613291565b169160ff811692831015610e955781610e7e7f849a4add75dd2da9e6576cd34ebd9fafa24f5f1de85639a0c2af7fc2ae7e4a0593610e6d610e909460ff165f52600b60205260405f2090565b9060ff801983541691151516179055565b60405190151581529081906020820190565b0390a2005b6040516305519d6f60e51b815260206004820152600a60248201526935b2bcab32b939b4b7b760b11b6044820152606490fd5b610ed56106b93636612007565b610e17565b60e090606319011261002c57606490565b60e090602319011261002c57602490565b3461002c5761014036600319011261002c57600435610f1a816107a3565b60243590610f27826107a3565b6044356001600160401b03811161002c57610f46903690600401610cae565b610f4f36610eda565b915f5160206156c75f395f51905f5254946001600160401b03610f8d610f80610f7c8960ff9060401c1690565b1590565b976001600160401b031690565b16801590816110a6575b600114908161109c575b159081611093575b5061108457610fec9486610fe360016001600160401b03195f5160206156c75f395f51905f525416175f5160206156c75f395f51905f5255565b61104f57612388565b610ff257005b61101c60ff60401b195f5160206156c75f395f51905f5254165f5160206156c75f395f51905f5255565b604051600181527fc7f505b2f371ae2175ee4913f4499e1f2633a7b5936321eed1cdaeb6115181d2908060208101610730565b61107f600160401b60ff60401b195f5160206156c75f395f51905f525416175f5160206156c75f395f51905f5255565b612388565b63f92ee8a960e01b5f5260045ffd5b9050155f610fa9565b303b159150610fa1565b879150610f97565b3461002c575f36600319011261002c576110c733613ec7565b602c80547fff0000000000000000000000000000000000000000ffffffffffffffffffffff163360581b600160581b600160f81b03161790555f5160206156a75f395f51905f525460ff811661115a5760019060ff1916175f5160206156a75f395f51905f52557f62e78cea01bee320cd4e420270b5ea74000d11b0c9f74754ebdbfc544b05a2586020604051338152a1005b63d93c066560e01b5f5260045ffd5b3461002c575f36600319011261002c57611181612b15565b611189613721565b90610538611195613735565b6040519384938491604091949361ffff809281606087019816865216602085015216910152565b3461002c576111ca366109b0565b6111e1335f5160206156275f395f51905f52613f3a565b6111ea816129d4565b600160ff6111fe601c5460ff9060201c1690565b16111561125b57611225906112123361299c565b335f908152602260205260409020611eb8565b60405190815233907f4dfb055d584a4dcf9fd45b85487bb5e9b8663c0e2ca05846e88f4fbbd4dd450e90602090a261068161384d565b61068191506001600160601b0361127a6002546001600160601b031690565b16611286575f90613749565b3390613749565b3461002c57604036600319011261002c57602060ff6112df6024356004356112b4826107a3565b5f525f5160206156875f395f51905f52845260405f209060018060a01b03165f5260205260405f2090565b54166040519015158152f35b3461002c575f36600319011261002c5760025465ffffffffffff8160601c1642039042821161084f576001600160401b036040926001600160601b03845193168352166020820152f35b3461002c575f36600319011261002c5760206040515f8152f35b3461002c576105387f369218bfcde6ec42d1b5ea78248cf95b505e00d279063b66ca5d57e8ea85cc7361138136610cdb565b61138d610f7c33613908565b61152d575b600481101580611521575b6113a6906124c4565b6113c16113b436838561203b565b60208151910120336139c0565b9283916113ec836113e76113dd825f52601f60205260405f2090565b5460d01c42101590565b6124f9565b6113f583614cb4565b505f80525f5160206156875f395f51905f52602052611424610aff335f5160206156475f395f51905f52610aea565b806114fd575b80156114f0575b61143a90612513565b61146c61146161145b611452601c5463ffffffff1690565b63ffffffff1690565b42612133565b65ffffffffffff1690565b936114cc6114798661252e565b6114a5611484611cba565b3381529165ffffffffffff8916602084015265ffffffffffff166040830152565b6114b036858561203b565b60608201526114c7865f52601f60205260405f2090565b6125d1565b6114dd604051928392339784612701565b0390a36040519081529081906020820190565b50601d5460201015611431565b506001600160a01b0361151961151436848861203b565b6139f0565b16151561142a565b5061080081111561139d565b611535612992565b611392565b6106439092919260c08060e083019561ffff815116845261ffff602082015116602085015261ffff604082015116604085015261ffff606082015116606085015263ffffffff60808201511660808501526115a260a082015160a086019063ffffffff169052565b01516001600160401b0316910152565b3461002c575f36600319011261002c576105386115cd61274a565b6040519182918261153a565b3461002c57602036600319011261002c576004356001600160401b03811161002c573660238201121561002c5780600401356001600160401b03811161002c573660248260051b8401011161002c576024610681920161283c565b63ffffffff81160361002c57565b359061064382611634565b3461002c57602036600319011261002c5760043561166a81611634565b6116776106b93636612007565b63ffffffff811662278d0081116116fb57601c547f98c16bc82d0966a125683b44a0de98dbf89dec4b77b9110ff6a3c79ac6a78ae4916116ea9163ffffffff1610926116d38163ffffffff1663ffffffff19601c541617601c55565b60405163ffffffff90911681529081906020820190565b0390a16116f357005b61068161317a565b6040516305519d6f60e51b815260206004820152600560248201526464656c617960d81b6044820152606490fd5b3461002c57602036600319011261002c5761068160043561175e81611759815f52601e60205260405f2054151590565b612926565b5f818152601f6020526040902080546001600160a01b0316331415806117de575b61178a575b50613afa565b6117cb906117a0610f7c610aff33610aea611cfd565b6117d1575b6117c46117b86115146001339401611db5565b6001600160a01b031690565b141561293f565b5f611784565b6117d9612992565b6117a5565b506117f0610f7c825460d01c42101590565b61177f565b3461002c57602036600319011261002c5760ff611810610683565b165f52600b602052602060ff60405f2054166040519015158152f35b3461002c57604036600319011261002c576004356118498161062c565b602435906118568261062c565b6118636106b93636612007565b61ffff811680151590816118ec575b50156118b9575f805463ffffffff60b01b191660c09390931b61ffff60c01b169290921760b09190911b61ffff60b01b161790556106816118b4610c38612b15565b612a7c565b6040516305519d6f60e51b815260206004820152600a6024820152696d696e4665655261746560b01b6044820152606490fd5b905061ffff831610155f611872565b3461002c575f36600319011261002c5760206103a3613291565b3461002c575f36600319011261002c5761ffff60085460081c1661271003612710811161084f5760209061ffff60405191168152f35b3461002c5760e036600319011261002c576119696106b93636612007565b610681600461360a565b3461002c57604036600319011261002c57610681602435600435611996826107a3565b6119c582826119c0610aff83610aea845f525f5160206156875f395f51905f5260205260405f2090565b612955565b6001600160a01b03821633148015611a10575b156119ea576119e5612992565b612ce6565b6119f6610f7c83613bec565b15612ce657611a086106b93636612007565b6119e561317a565b50611a1e610f7c8383613b29565b6119d8565b3461002c575f36600319011261002c5760206040515f5160206156675f395f51905f528152f35b3461002c575f36600319011261002c5760206040517f3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d078152f35b3461002c575f36600319011261002c5760206040517f189ab7a9244df0848122154315af71fe140f3db0fe014031783b0946b8c9d2e38152f35b3461002c5761010036600319011261002c57600435611adc36610eeb565b90611aea6106b93636612007565b611af261274a565b604051611b1581611b0760208201948561153a565b03601f198101835282611c99565b51902003611b26576106819061360a565b637e9d79c160e11b5f5260045ffd5b3461002c57611b43366109b0565b335f9081527f3ea854beb2150dc1b37dfd157cd9761ca9839801f8a9e6a9f5768b344526e120602052604090205460ff1615611c2657611be465ffffffffffff6020611b8e846129d4565b611bb86001600160601b038251166001600160601b03166001600160601b03196024541617602455565b01516024805465ffffffffffff60601b19169290911660601b65ffffffffffff60601b16919091179055565b336001600160601b0360a01b60235416176023556040519081527f7c89db857f7b68bc38f2472be538be4eba685bc669fd331b1ec2b11eec9c2f1860203392a2005b63e2517d3f60e01b5f52336004525f5160206156275f395f51905f5260245260445ffd5b634e487b7160e01b5f52604160045260245ffd5b608081019081106001600160401b03821117611c7957604052565b611c4a565b60e081019081106001600160401b03821117611c7957604052565b90601f801991011681019081106001600160401b03821117611c7957604052565b60405190610643608083611c99565b60405190610643604083611c99565b906106436040519283611c99565b6001600160401b038111611c795760051b60200190565b7f55435dd261a4b9b3364963f7738a7a662ad9c84396d64be3365284bb7f0a50415f525f5160206156875f395f51905f526020527f18476f5b3d6d00091ddd56161ac5e9ba807d29b59f48f8df98938ee352a7cf2390565b634e487b7160e01b5f52603260045260245ffd5b80518210156109125760209160051b010190565b90600182811c92168015611dab575b6020831014611d9757565b634e487b7160e01b5f52602260045260245ffd5b91607f1691611d8c565b9060405191825f825492611dc884611d7d565b8084529360018116908115611e315750600114611ded575b5061064392500383611c99565b90505f9291925260205f20905f915b818310611e15575050906020610643928201015f611de0565b6020919350806001915483858901015201910190918492611dfc565b90506020925061064394915060ff191682840152151560051b8201015f611de0565b90604051611e6081611c5e565b6060611e94600183958054828060a01b038116865265ffffffffffff8160a01c16602087015260d01c604086015201611db5565b910152565b634e487b7160e01b5f525f60045260245ffd5b6001600160601b031690565b8151815460209093015165ffffffffffff60601b60609190911b1671ffffffffffffffffffffffffffffffffffff199093166001600160601b0390911617919091179055565b611f06613721565b611f0e613735565b61ffff8316918261ffff8216111580611fde575b15611fbd575050611f323361299c565b611f51611f3e826129d4565b335f908152602d60205260409020611eb8565b600260ff611f65601c5460ff9060201c1690565b1610611fb3575060405161ffff91909116815233907f146f8d18f8daaa4099aec4306020beab33a5e799add62244eae6e79c208d21fa90602090a2610643611fae610c38612b15565b612b77565b6106439150612a7c565b61ffff92908391632b6658cb60e11b5f52600452166024521660445260645ffd5b5061ffff8216831115611f22565b6001600160401b038111611c7957601f01601f191660200190565b91909161201381611fec565b6120206040519182611c99565b8093828252821161002c5781815f9384602080950137010152565b92919261204782611fec565b916120556040519384611c99565b82948184528183011161002c578281602093845f960137010152565b61207d9036905f61203b565b90565b634e487b7160e01b5f52601160045260245ffd5b6127100390612710821161084f57565b60051981019190821161084f57565b5f1981019190821161084f57565b9190820391821161084f57565b90610e10820180921161084f57565b6127100190816127101161084f57565b90603c820180921161084f57565b906021820180921161084f57565b906001820180921161084f57565b906002820180921161084f57565b605001908160501161084f57565b9190820180921161084f57565b156121485750565b63601b19c960e11b5f5260045260245ffd5b90612710820291808304612710149015171561084f57565b8181029291811591840414171561084f57565b5f5b600781106121925750565b5f600d820155600101612187565b9081602091031261002c575190565b6040513d5f823e3d90fd5b81156121c4570490565b634e487b7160e01b5f52601260045260245ffd5b602c5460401c60ff16610643576121fd600160401b60ff60401b19602c541617602c55565b61220561317a565b600160ff612219601c5460ff9060201c1690565b16116122fd575b604051632ab6275b60e11b8152602081600481305afa80156122f85761225461226f91612276935f916122c9575b506120a4565b6001546122699060401c63ffffffff16611452565b90612172565b600f900490565b8061227e5750565b6122a56114526122916106439342612133565b63ffffffff80821091180263ffffffff1890565b5f80546001600160e01b031660e09290921b6001600160e01b031916919091179055565b6122eb915060203d6020116122f1575b6122e38183611c99565b8101906121a0565b5f61224e565b503d6122d9565b6121af565b612305612b29565b612220565b1561231157565b6040516305519d6f60e51b815260206004820152600860248201526737b832b930ba37b960c11b6044820152606490fd5b1561234957565b6040516305519d6f60e51b81526020600482015260056024820152643a37b5b2b760d91b6044820152606490fd5b9060058110156109125760051b0190565b936123e09390926123db92610d28906123ab6001600160a01b038916151561230a565b6123c06001600160a01b0382163b1515612342565b60018060a01b03166001600160601b0360a01b5f5416175f55565b61360a565b6123e86148e3565b6123f06148e3565b6123fa60a0611cd8565b905f82525f5160206156275f395f51905f5260208301527f3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d0760408301525f5160206156675f395f51905f5260608301527f189ab7a9244df0848122154315af71fe140f3db0fe014031783b0946b8c9d2e360808301525f5b600581106124a65750506008805462ffffff19166213880217905550610643600160401b60ff60401b19602c541617602c55565b806124bd836124b760019487612377565b51612c67565b5001612472565b156124cb57565b6040516305519d6f60e51b81526020600482015260056024820152641a5b9c1d5d60da1b6044820152606490fd5b156125015750565b63197c793f60e21b5f5260045260245ffd5b1561251a57565b63646ed64b60e01b5f52602060045260245ffd5b65ffffffffffff621275009116019065ffffffffffff821161084f57565b916125659183549060031b91821b915f19901b19161790565b9055565b5f5b82811061257757505050565b5f8282015560010161256b565b91601f821161259257505050565b80821161259e57505050565b610643925f5260205f20916020601f830160051c92106125c9575b601f82910160051c039101612569565b5f91506125b9565b81516020830151604084015160d01b6001600160d01b03191665ffffffffffff60a01b60a09290921b919091166001600160a01b03909216919091171781556060909101518051909291600101906001600160401b038111611c79576126418161263b8454611d7d565b84612584565b6020601f821160011461267c5781906125659394955f92612671575b50508160011b915f199060031b1c19161790565b015190505f8061265d565b601f1982169061268f845f5260205f2090565b915f5b8181106126c9575095836001959697106126b1575b505050811b019055565b01515f1960f88460031b161c191690555f80806126a7565b9192602060018192868b015181550194019201612692565b908060209392818452848401375f828201840152601f01601f1916010190565b60409065ffffffffffff61207d959316815281602082015201916126e1565b61ffff1661ffff039061ffff821161084f57565b9061ffff8091169116039061ffff821161084f57565b5f60c060405161275981611c7e565b8281528260208201528260408201528260608201528260808201528260a082015201526040519061278982611c7e565b6106436001549261ffff8416815261ffff8460101c1660208201526127bc61ffff8560201c16604083019061ffff169052565b61ffff603085901c166060820190815263ffffffff604086901c16608083015293612814906128049063ffffffff606082901c1660a085015260801c6001600160401b031690565b6001600160401b031660c0830152565b9261283461282960255461ffff9060a81c1690565b825161ffff16612734565b61ffff169052565b9061284633613e41565b5f5b81811061285457505050565b8061288661286d612868600194868861290c565b61291c565b6001600160a01b03165f90815260046020526040902090565b612898611452601c5463ffffffff1690565b159081156128f0575b81156128cf575b506128b4575b01612848565b6128ca6128c561286883868861290c565b613a83565b6128ae565b61010101546fffffffffffffffffffffffffffffffff16151590505f6128a8565b905060ff612903825460ff9060201c1690565b161515906128a1565b91908110156109125760051b0190565b3561207d816107a3565b1561292e5750565b623d0d4760e01b5f5260045260245ffd5b1561294657565b63739d9b9160e01b5f5260045ffd5b1561295e575050565b630557efe760e01b5f5260045260018060a01b031660245260445ffd5b610643335f5160206156675f395f51905f52613f3a565b610643335f613f3a565b6129ae906001600160a01b0316614d18565b6129b457565b600f602054116129c057565b636f2f431160e01b5f52600f60045260245ffd5b604051604081018181106001600160401b03821117611c79575f91602091604052828152015280151580612a6b575b15612a3d57612a2c6001600160601b03612a1b611cc9565b921682906001600160601b03169052565b4265ffffffffffff16602082015290565b6040516305519d6f60e51b8152602060048201526005602482015264707269636560d81b6044820152606490fd5b506001600160601b03811115612a03565b61ffff7f0cc41d0f59d9a0337abbc3a136965fe2517990530285aaff7d2952ec6564a1bc91612b10612aac613721565b91612ab5613735565b9084841685831691818082119118021881808210911802185f54908560a01b9060a01b16908560a01b19161792835f5560405194859460a01c168491604091949361ffff809281606087019816865216602085015216910152565b0390a1565b5f5460a01c61ffff168061207d5750600590565b6005612b33613fd6565b509080612b5b575b505061ffff612b48612b15565b168103612b525750565b61064390612a7c565b9091508060051181600518021881808210911802185f80612b3b565b612b7f613fd6565b509080612b9357505061ffff612b48612b15565b9091818082119118021881808210911802185f80612b3b565b90612bb7825f613f3a565b63ffffffff601c541615612c5757612bce916139c0565b805f52601f60205265ffffffffffff8060405f20612bfa84612bf4835460d01c42101590565b15612926565b5460a01c1616804210612c375750612c1181614225565b7f1277662f4b42b8a4069e99fb5e41ce8919d3c621156090ac08fb11adbcec66f95f80a2565b9042820391821161084f57637d3daf7b60e01b5f5260045260245260445ffd5b5050565b919082612bb791613f3a565b90612c87905f5160206156275f395f51905f528314612cd8575b82614e46565b80918192612ccf575b50612c985790565b61ffff602c5460481c1661ffff811461084f57600161207d910161ffff60481b602c549160481b169061ffff60481b191617602c55565b9050155f612c90565b612ce18161299c565b612c81565b919091612cf383826142a0565b92839182612d4c575b5081612d30575b5080612d18575b612d1057565b610643612d90565b5060ff5f5160206156a75f395f51905f525416612d0a565b602c5460581c6001600160a01b0390811691161490505f612d03565b5f5160206156675f395f51905f521491505f612cfc565b6009548110156109125760095f5260205f2001905f90565b8054821015610912575f5260205f2001905f90565b5f5460e01c4211612e02575b5f5160206156a75f395f51905f525460ff811615612df35760ff19165f5160206156a75f395f51905f52557f5db9ee0a495bf2e6ff9c91a7834c1ba4fdd244a5e8aa4e537bd38aeae4b073aa6020604051338152a1565b638dfc202b60e01b5f5260045ffd5b5f80546001600160e01b03164260e01b6001600160e01b031916179055612d9c565b612ed8612ebe7f66cbca4f3c64fecf1dcb9ce094abcf7f68c3450a1d4e3a8e917dd621edb4ebe092612e8465ffffffffffff60208351930151166002549065ffffffffffff60601b9060601b169065ffffffffffff60601b191617600255565b600280546001600160601b0319166001600160601b038316179055601c5460281c6001600160a01b0316612f08576001600160601b031690565b6040516001600160601b0390911681529081906020820190565b0390a1612ee45f614465565b5f54612ef49060d01c60ff161590565b61064357612f006144bd565b610643614526565b601c805465010000000000600160c81b03191690556001600160601b031690565b612fd8612ebe7f66cbca4f3c64fecf1dcb9ce094abcf7f68c3450a1d4e3a8e917dd621edb4ebe092612ee49594612f8e65ffffffffffff60208451940151166002549065ffffffffffff60601b9060601b169065ffffffffffff60601b191617600255565b600280546001600160601b0319166001600160601b038416179055601c5460281c6001600160a01b03166001600160a01b03828116911603612fe0575b506001600160601b031690565b0390a1614465565b601c805465010000000000600160c81b03191660289290921b65010000000000600160c81b03169190911790555f612fcb565b919061301f81846147d5565b1561316b5760035460ff8111613154577fc4ec0383c068381e3a7149b02f10df4dd7a94a9aec7754a3835c25c3593ea51660ff604051926020845216918061306b6020820186896126e1565b0390a2600354600160401b811015611c795780600161308f92016003556003612d7b565b91909161314f576001600160401b038111611c79576130b28161263b8454611d7d565b5f601f82116001146130eb5781906125659394955f926130e05750508160011b915f199060031b1c19161790565b013590505f8061265d565b601f198216946130fe845f5260205f2090565b915f5b87811061313757508360019596971061311e57505050811b019055565b01355f19600384901b60f8161c191690555f80806126a7565b90926020600181928686013581550194019101613101565b611e99565b6306dfcc6560e41b5f52600860045260245260445ffd5b63fa62e17960e01b5f5260045ffd5b61319261146161145b611452601c5463ffffffff1690565b5f5b601d54811015612c5757806131aa600192614dc6565b6131bc815f52601f60205260405f2090565b846131cb825460d01c42101590565b8015613270575b6132685761322d916132066131e68361252e565b82546001600160d01b031660d09190911b6001600160d01b031916178255565b805465ffffffffffff60a01b191660a09290921b65ffffffffffff60a01b16919091179055565b60405165ffffffffffff851681527fc267d895ebd14388f247828021872e6cda54fba1a158b938f671ed018a8c8fb690602090a25b01613194565b505050613262565b50815460a01c65ffffffffffff1665ffffffffffff808316911610156131d2565b6003545f19810190811161084f5760ff1690565b3561207d8161062c565b156132b657565b6040516305519d6f60e51b815260206004820152600e60248201526d6c6f616e546f56616c756542707360901b6044820152606490fd5b156132f457565b6040516305519d6f60e51b815260206004820152601760248201527f6c69717569646174696f6e5468726573686f6c644270730000000000000000006044820152606490fd5b3561207d81611634565b1561334b57565b6040516305519d6f60e51b81526020600482015260096024820152686d617850696e41676560b81b6044820152606490fd5b1561338457565b6040516305519d6f60e51b815260206004820152600b60248201526a6d6178507269636541676560a81b6044820152606490fd5b6001600160401b0381160361002c57565b3561207d816133b8565b156133da57565b6040516305519d6f60e51b815260206004820152600f60248201526e6d696e4465706f73697456616c756560881b6044820152606490fd5b61351b60c06106439280356134268161062c565b60015461ffff63ffff0000602085013561343f8161062c565b60101b1692169063ffffffff1916171760015561348360408201356134638161062c565b60019065ffff0000000082549160201b169065ffff000000001916179055565b6134b0613492606083016132a5565b60019061ffff60301b82549160301b169061ffff60301b1916179055565b6134e16134bf6080830161333a565b60019063ffffffff60401b82549160401b169063ffffffff60401b1916179055565b6135156134f060a0830161333a565b6001805463ffffffff60601b191660609290921b63ffffffff60601b16919091179055565b016133c9565b6001805467ffffffffffffffff60801b191660809290921b67ffffffffffffffff60801b16919091179055565b3590610643826133b8565b6106439092919260c06135fc8160e084019661ffff81356135738161062c565b16855261ffff60208201356135878161062c565b16602086015261ffff604082013561359e8161062c565b1660408601526135be6135b360608301610638565b61ffff166060870152565b6135da6135cd60808301611642565b63ffffffff166080870152565b6135f66135e960a08301611642565b63ffffffff1660a0870152565b01613548565b6001600160401b0316910152565b6136e87f6ee310a0ed7faeada349ebd4874afa8a95eac0e6ca08611c16ba5e5fb4fb986591613669613641610c38602084016132a5565b6136598161ffff613651866132a5565b1611156132af565b80151590816136f8575b506132ed565b61368563ffffffff61367d6080840161333a565b161515613344565b61369e61369761145260a0840161333a565b151561337d565b6136bd6001600160401b036136b560c084016133c9565b1615156133d3565b6136c5614899565b6025805461ffff60a81b191690556136dc81613412565b60405191829182613553565b0390a1612f005f602f555f603055565b613714915061226961370f610c38604087016132a5565b6120dd565b6305f5e10010155f613663565b5f5460b01c61ffff168061207d5750600190565b5f5460c01c61ffff168061207d575060c890565b61375c6001600160601b0382511661491f565b8061378f5750610643915f916001600160601b036002541680613780575b50612f29565b61378990614a0d565b5f61377a565b7f933a0b4461b9fe5ece3277585be6311b6ba0bf49c7766fc09dfedbee1310b14892506001600160601b0360409251169082519182526020820152a1610643614415565b906137e76001600160601b0383511661491f565b8061380957505f610643926001600160601b0360025416806137805750612f29565b604091506001600160601b037f933a0b4461b9fe5ece3277585be6311b6ba0bf49c7766fc09dfedbee1310b1489351169082519182526020820152a1610643614415565b613855614157565b90918015613901576138e39261389e61388b6001600160601b03600254168480821191180284188380821091180283189361215a565b9161ffff8060015460101c161690612172565b119182156138e8575b6138de906138cf6001600160601b036138be611cc9565b941684906001600160601b03169052565b65ffffffffffff166020830152565b6137d3565b600190565b91506138de6138f9610f7c83614b13565b9290506138a7565b5050505f90565b6001600160a01b0381165f9081525f5160206156475f395f51905f52602052604090205460ff1690811561397f575b8115613941575090565b6001600160a01b03165f9081527f1e8c4920ddc559c39a77379e501bd8d5349fc1b24d14b05de3e54d9cec19adb76020526040902060ff9150541690565b6001600160a01b0381165f9081527fab71e3f32666744d246edff3f96e4bdafee2e9867098cdd118a979a7464786a8602052604090205460ff169150613937565b604080516001600160a01b03909216602083019081528282019390935281526139ea606082611c99565b51902090565b6024818101516050830151835160209485012060405163d547741f60e01b95810195865293840183905260609190911c60448085018290528452939192849290613a3b606482611c99565b519020149182613a55575b505015613a505790565b505f90565b613a7c925090610aea610aff925f525f5160206156875f395f51905f5260205260405f2090565b815f613a46565b6001600160a01b03165f818152600a602052604090205460ff16613af757805f52600a60205260405f20600160ff19825416179055600954600160401b811015611c7957806001613ad79201600955612d63565b81546001600160a01b0360039290921b91821b191692901b919091179055565b50565b613b0381614225565b7f7a168f30d6a7a3b7aa2e211c067c04bde31169a0f3171a98084508204bc560945f80a2565b5f5160206156275f395f51905f528103613bb75750601c5460201c60ff16600281108015613b90575b613b8a576020549060ff161090811591613b6a575090565b6001600160a01b03165f90815260226020526040902061207d9150614d88565b50505f90565b50613bb2610f7c6001600160a01b0384165f52602160205260405f2054151590565b613b52565b801591508115613bc5575090565b7f55435dd261a4b9b3364963f7738a7a662ad9c84396d64be3365284bb7f0a504191501490565b5f8080525f5160206156875f395f51905f52602052613c1e610f7c610aff335f5160206156475f395f51905f52610aea565b80613d71575b613b8a57613c323636612007565b60208151910120905f925b601d54841015613d6a57613c5084614dc6565b93613c73613c66865f52601f60205260405f2090565b546001600160a01b031690565b613c7d85826139c0565b8614801590613d4f575b613d42576001600160a01b03811633811491908215613d2f575b508115613cf5575b50613ce45750505050613cbb81614225565b7f1277662f4b42b8a4069e99fb5e41ce8919d3c621156090ac08fb11adbcec66f95f80a2600190565b600191929394505b01929190613c3d565b5f80525f5160206156875f395f51905f52602052613d299150610f7c90610aff905f5160206156475f395f51905f52610aea565b5f613ca9565b6001600160a01b0385161491505f613ca1565b5060019192939450613cec565b50613d656113dd875f52601f60205260405f2090565b613c87565b5092915050565b50613d84610f7c610aff33610aea611cfd565b613c24565b5f80916020815191017f00000000000000000000000000000000000000000000000000000000000000005af4903d15613dec573d91613dc783611fec565b92613dd56040519485611c99565b83523d5f602085013e5b6106435750602081519101fd5b606091613ddf565b6001600160a01b0381165f9081525f5160206156475f395f51905f52602052604090205460ff1615613e235750565b63e2517d3f60e01b5f5260018060a01b03166004525f60245260445ffd5b6001600160a01b0381165f9081527fab71e3f32666744d246edff3f96e4bdafee2e9867098cdd118a979a7464786a8602052604090205460ff1615613e835750565b63e2517d3f60e01b5f9081526001600160a01b03919091166004527f189ab7a9244df0848122154315af71fe140f3db0fe014031783b0946b8c9d2e3602452604490fd5b6001600160a01b0381165f9081527f75442b0a96088b5456bc4ed01394c96a4feec0f883c9494257d76b96ab1c9b6b602052604090205460ff1615613f095750565b63e2517d3f60e01b5f9081526001600160a01b03919091166004525f5160206156675f395f51905f52602452604490fd5b90815f525f5160206156875f395f51905f5260205260ff613f6e8260405f209060018060a01b03165f5260205260405f2090565b541615613f79575050565b63e2517d3f60e01b5f5260018060a01b031660045260245260445ffd5b90613fa082611ce6565b613fad6040519182611c99565b8281528092613fbe601f1991611ce6565b0190602036910137565b5f19811461084f5760010190565b602054613ffc60ff613fee601c5460ff9060201c1690565b168060011181600118021890565b9161400682613f96565b9261401083613f96565b905f945f5b8581106140b857508186106140aa579161409161409e926140978561409161407b6140758c61406f6140696140638f849061207d9f8e61405761405d92614e2e565b50614e2e565b506120c1565b926120b3565b60011c90565b90612133565b83611d69565b519a61406f61408a828d6120c1565b9160011c90565b90611d69565b51966120c1565b5165ffffffffffff1690565b5050509150505f905f905f90565b956140e46140cb6117b86117b88a614dfa565b6001600160a01b03165f908152602d6020526040902090565b6140f0610f7c82614d88565b61414d576001916001600160601b03614145925461412961146161411a836001600160601b031690565b9260601c65ffffffffffff1690565b6141338c8a611d69565b521661413f8a86611d69565b52613fc8565b965b01614015565b5095600190614147565b60205461416f60ff613fee601c5460ff9060201c1690565b9161417982613f96565b9261418383613f96565b905f945f5b8581106141ca57508186106140aa579161409161409e926140978561409161407b6140758c61406f6140696140638f849061207d9f8e61405761405d92614e2e565b956141dd610a6e6117b86117b88a614dfa565b6141e9610f7c82614d88565b61421b576001916001600160601b03614213925461412961146161411a836001600160601b031690565b965b01614188565b5095600190614215565b61422e8161535d565b505f52601f602052600160405f205f81550161424a8154611d7d565b9081614254575050565b81601f5f9311600114614265575055565b8183526020832061428291601f0160051c84190190600101612569565b808252602082209081548360011b9084198560031b1c191617905555565b91906142ac8184614f1a565b9283159081156143c0575b50613af7576142d66142d16001600160a01b0383166117b8565b6153f8565b90816143a2575b81614379575b6001600160a01b0381165f908152602260205260408120556001600160a01b0381165f908152602d6020526040812055601c5461432b9060281c6001600160a01b03166117b8565b6001600160a01b039091161490811561435a575b5061434d575b610643612b29565b614355614415565b614345565b905080614368575b5f61433f565b50614374610f7c61384d565b614362565b6001600160a01b0381165f90815260226020526040902090915061439c90614d88565b906142e3565b9050600160ff6143b8601c5460ff9060201c1690565b1611906142dd565b5f5160206156275f395f51905f52915014155f6142b7565b6020548110156109125760205f527fc97bfaf2f8ee708c303a06d134f5ecd8389ae0432af62dc132a24118292866bb01546001600160a01b031690565b5f5460ff8160d81c161515600114613af75760ff60d81b1916600160d81b175f55604051600181527f05527f79ab27a05978b24f951339cb2a5381f4f79e8aade91065257db06d000590602090a1565b5f549015159060ff8160d81c1615158214612c575760ff60d81b191660d882901b60ff60d81b16175f556040519081527f05527f79ab27a05978b24f951339cb2a5381f4f79e8aade91065257db06d000590602090a1565b60015461ffff8160201c166127100190816127101161084f576127106144f06001600160601b039361ffff859416612172565b0461271061450783602f5416928460025416612172565b0490818082119118021816166001600160601b0319602f541617602f55565b60255460ff60a082901c1615801561470f575b613af757614545615038565b6026549061455a606083901c61ffff16610c38565b906145648161215a565b5f5490939061457b906001600160a01b03166117b8565b6040516370a0823160e01b81523060048201529190602090839060249082905afa80156122f857610c386145f0866145e2614603996145dc6145cf612269976145dc9b6145fd9b5f926146ee575b50612133565b8060011181600118021890565b906121ba565b919082039182111580920290565b9360701c61ffff16919050565b91612094565b61465361464b61463261462b61462060015461ffff9060301c1690565b9560a81c61ffff1690565b8095612734565b9261463f610c3885612720565b90818082109118021890565b9261ffff1690565b8214612c57578161469761467a610c386146b99561ffff8096614674614899565b16612133565b61ffff60301b6001549160301b169061ffff60301b191617600155565b6025805461ffff60a81b19169290911660a81b61ffff60a81b16919091179055565b7faaa738a214df2796d5af96c7267388d89ab5d3dfce1793271f7e244740be2f43612b10610c5860015461ffff9060301c1690565b61470891925060203d6020116122f1576122e38183611c99565b905f6145c9565b5060265460701c61ffff16158015614539575061473360a882901c61ffff16610c38565b15614539565b356001600160f01b0319811692919060028210614754575050565b6001600160f01b031960029290920360031b82901b16169150565b909291928360021161002c57831161002c57600201916001190190565b909291928360011161002c57831161002c57600101915f190190565b9093929384831161002c57841161002c578101920390565b90156109125790565b90821015610912570190565b9060218114614890576147fd9161481a916147f0601e611ce6565b9160405194859384611c99565b601e8352601f1961480e601e611ce6565b013660208501376150cc565b9190611cd960f21b6001600160f01b03196148358584614739565b1603613901578261484f936148499261476f565b906150cc565b60018114918261485e57505090565b600d60fb1b92506001600160f81b03199161488b9161487d91906147c0565b356001600160f81b03191690565b161490565b61207d91615081565b6148a1615274565b6002805471ffffffffffffffffffffffffffffffffffff164260d01b6001600160d01b0319161760909290921b67ffffffffffffffff60901b16919091179055565b60ff5f5160206156c75f395f51905f525460401c16156148ff57565b631afcd79f60e31b5f5260045ffd5b600781101561091257600d01905f90565b6001600160601b036149396002546001600160601b031690565b1690815f5b6007811061499957506149508261215a565b90614965610c3860085461ffff9060081c1690565b916149708383612172565b116149925750614989906149838461215a565b92612172565b1115613a505790565b9250505090565b6149a28161490e565b506149b4610f7c825460c01c42101590565b6149c2575b5060010161493e565b60019194926149f9611eac6149e9614a0594549661463f611eac896001600160601b031690565b9560601c6001600160601b031690565b90818082119118021890565b9193906149b9565b61064390614a21600761025842040661490e565b5090614a31825460c01c42101590565b8081159182614af7575b614ad9575b90614ab8575b614a84575b50614a64614a58426120ce565b6001600160401b031690565b81546001600160c01b031660c09190911b6001600160c01b031916179055565b81546bffffffffffffffffffffffff60601b191660609190911b6bffffffffffffffffffffffff60601b161781555f614a4b565b506001600160601b0380835460601c16166001600160601b03821611614a46565b83546001600160601b0319166001600160601b038416178455614a40565b506001600160601b038454166001600160601b03841610614a3b565b90602054614b2081613f96565b5f5b828110614c40575080614b37614b5a92614e2e565b50614091614b54614b4e601c5460ff9060201c1690565b60ff1690565b846120c1565b51926001935f5b838110614b6e5750505050565b614b7d6117b86117b883614dfa565b6001600160a01b0381165f908152602260205260409020614ba0610f7c82614d88565b8015614c1d575b614c13575460601c65ffffffffffff168365ffffffffffff82161015614be957506001600160a01b03165f908152602260205260408120556001905b01614b61565b905065ffffffffffff614bfb846120ed565b911611614c0b575b600190614be3565b5f9550614c03565b5050600190614be3565b50614c3b85614c36611eac84546001600160601b031690565b6152df565b614ba7565b80614c55610a6e6117b86117b8600195614dfa565b614c5e81614d88565b80614c96575b614c70575b5001614b22565b54614c859060601c65ffffffffffff16611461565b614c8f8285611d69565b525f614c69565b50614caf87614c36611eac84546001600160601b031690565b614c64565b5f818152601e6020526040902054613a5057601d54600160401b811015611c7957614d01614ceb826001859401601d55601d612d7b565b819391549060031b91821b915f19901b19161790565b9055601d54905f52601e60205260405f2055600190565b5f81815260216020526040902054613a5057602054600160401b811015611c7957600181016020556020548110156109125760205f527fc97bfaf2f8ee708c303a06d134f5ecd8389ae0432af62dc132a24118292866bb01819055602054905f52602160205260405f2055600190565b546001600160601b03811615159081614d9f575090565b65ffffffffffff915060601c16420342811161084f5763ffffffff60015460601c16101590565b601d5481101561091257601d5f527f6d4407e7be21f808e6509aa9fa9143369579dd7d760fe20a2c09680fc146134f015490565b6020548110156109125760205f527fc97bfaf2f8ee708c303a06d134f5ecd8389ae0432af62dc132a24118292866bb015490565b61207d60016020835160051b8401016020840161557d565b5f8181525f5160206156875f395f51905f52602090815260408083206001600160a01b038616845290915290205460ff16613b8a575f8181525f5160206156875f395f51905f52602090815260408083206001600160a01b03861684529091529020805460ff1916600117905533916001600160a01b0316907f2f8788117e7eff1d82e926ec794901d17c78024a50270940304540a733656f0d5f80a4600190565b15614eef57565b636f87232f60e11b5f5260045ffd5b61ffff16801561084f575f190190565b801561084f575f190190565b614f27610f7c838361547d565b613b8a5715614faf575b614f3a81613908565b614fa957601d546001600160a01b0390911690805b614f5a575050600190565b80614f6f614f6a614f94936120b3565b614dc6565b83614f886117b8613c66845f52601f60205260405f2090565b14614f9a575b50614f0e565b80614f4f565b614fa390613afa565b5f614f8e565b50600190565b6001600160a01b0381163314801590615015575b614fcc90614ee8565b602c5460481c61ffff1661ffff8116614fe6575b50614f31565b614ff261500f91614efe565b61ffff60481b602c549160481b169061ffff60481b191617602c55565b5f614fe0565b50614fcc600161ffff61502f602c5461ffff9060481c1690565b16119050614fc3565b6027546001600160601b038116906150606001600160401b03615059615274565b1683612172565b9060601c810390811161084f5764496cebb8009004810180911161084f5790565b9015610912576001600160f81b0319903516600160f91b81149081156150a5575090565b600360f81b14919050565b3590602081106150be575090565b5f199060200360031b1b1690565b6022925f60015b846150dd826120fb565b1080615257575b15615187576151196151116150f883612109565b61510961510485612109565b6120fb565b9088886147a8565b919093613fc8565b92600f84118015615174575b6151675761514361513d8361514994610f7c9461478c565b906150b0565b8561551d565b61515c578561515791612133565b6150d3565b505050915050905f90565b5050505050915050905f90565b50615182610f7c8383615081565b615125565b92945090508261519683612117565b1161524f576151b16151ab61487d85876147c0565b60f81c90565b9060ff806151c66151ab61487d87898b6147c9565b9316921690826050109283615244575b5082615231575b505080615205575b156151fe5791816151f8610d0594612117565b916147a8565b5050905f90565b50605760f91b6001600160f81b031961522a61487d61522385612109565b86886147c9565b16146151e5565b61523c919250612125565b145f806151dd565b82101592505f6151d6565b505050905f90565b50602160ff61526d6151ab61487d858a8a6147c9565b16146150e4565b6002546001600160401b038160901c169061ffff60015460301c169060d01c420342811161084f576152a591612172565b810180911161084f576001600160401b0381116152c8576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b81811882821081029182841892612710840293840461271014908514171561084f57831002918281189261251c840293840461251c149114171561084f57101590565b80548015615349575f1901906153388282612d7b565b8154905f199060031b1b1916905555565b634e487b7160e01b5f52603160045260245ffd5b5f818152601e6020526040902054908115613b8a575f1982019082821161084f57601d545f1981019390841161084f5783835f956153b795036153bd575b5050506153a8601d615322565b601e905f5260205260405f2090565b55600190565b6153a86153e9916153df6153d56153ef95601d612d7b565b90549060031b1c90565b928391601d612d7b565b9061254c565b555f808061539b565b5f81815260216020526040902054908115613b8a575f1982019082821161084f576020545f1981019390841161084f5783835f956153b79503615452575b5050506154436020615322565b6021905f5260205260405f2090565b6154436153e99161546a6153d5615474956020612d7b565b9283916020612d7b565b555f8080615436565b5f8181525f5160206156875f395f51905f52602090815260408083206001600160a01b038616845290915290205460ff1615613b8a575f8181525f5160206156875f395f51905f52602090815260408083206001600160a01b03861684529091529020805460ff1916905533916001600160a01b0316907ff6391f5c32d9c69d2a47ea670b442974b53935d1edc7fd64eb21e047a839171b5f80a4600190565b905f5b61552a8184611d69565b51151580615569575b156155465761554190613fc8565b615520565b919091826155548284611d69565b51146139015761556391611d69565b52600190565b50816155758285611d69565b511415615533565b9190915b60208184031161559057505050565b80518190602083015b8581106155e557505081518151835281526020810191818503601f190181830310156155d2576155ca91849161557d565b905b90615581565b9280946155df929361557d565b916155cc565b80518560011461560357634e487b7160e01b5f52605160045260245ffd5b8211615612575b602001615599565b60209283018051825182528252925061560a56feda2b0f370bd2974923a71e73c465a6368d3708f6b738cc46b9a1ac650e1de010b7db2dd08fcb62d0c9e08c51941cae53c267786a0b75803fb7960902fc8ef97d65d7a28e3265b37a6474929f336521b332c1681b933f6cb9f3376673440d862a02dd7bc7dec4dceedda775e58dd541e08a116c6c53815c0bd028192f7b626800cd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f03300f0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00a164736f6c6343000825000af0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00",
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

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(address treasury) returns()
func (lendAdministration *LendAdministration) PackConstructor(treasury common.Address) []byte {
	enc, err := lendAdministration.abi.Pack("", treasury)
	if err != nil {
		panic(err)
	}
	return enc
}

// LendCustodyMetaData contains all meta data concerning the LendCustody contract.
var LendCustodyMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"address\",\"name\":\"administration\",\"type\":\"address\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"}]",
	ID:  "LendCustody",
	Bin: "0x60c0806040523461017257602081614eca803803809161001f8285610189565b83398101031261017257516001600160a01b03811680820361017257604051632ab6275b60e11b8152602081600481855afa90811561017e575f91610148575b505f516020614eaa5f395f51905f525460ff8160401c16610139576002600160401b03196001600160401b038216016100e3575b50608052813b156100d1575060a052604051614ce990816101c18239608051818181612f350152818161301001526144ed015260a05181613c060152f35b635c93ff2f60e11b5f5260045260245ffd5b6001600160401b0319166001600160401b039081175f516020614eaa5f395f51905f52556040519081527fc7f505b2f371ae2175ee4913f4499e1f2633a7b5936321eed1cdaeb6115181d290602090a15f610093565b63f92ee8a960e01b5f5260045ffd5b90506020813d602011610176575b8161016360209383610189565b8101031261017257515f61005f565b5f80fd5b3d9150610156565b6040513d5f823e3d90fd5b601f909101601f19168101906001600160401b038211908210176101ac57604052565b634e487b7160e01b5f52604160045260245ffdfe6080604052600436101561004f575b3461004b5761004361001f366124ac565b61002c6040519182612304565b368152365f60208301375f60203683010152613bfb565b602081519101f35b5f80fd5b5f5f3560e01c80630e7bbcf61461201e57806321d4709c14611dc557806326af103014611d66578063297251bd14611c585780634083c32a14611c3b57806346c43c7514611ab1578063597b4b0d14611a325780635c975abb146119f157806366f73da0146118f75780636f386ecb1461186657806371085bee1461180657806372059277146110515780637273106214610fe45780638825ad3b14610ed05780639868a59714610c405780639f86008314610ba1578063b105d27414610a86578063bdf4dee2146108ca578063ce4e07d9146106fc578063e66eefc8146106c4578063ee369304146104c4578063f1ad11c8146104235763fc38636814610157575061000e565b3461042057610165366120b2565b60079291925483810390811115029081808210911802189161018683612325565b926101946040519485612304565b8084526101a3601f1991612325565b01825b818110610401575050819282905b805182101561039b576101cf6101ca8385612403565b612428565b90549060031b1c91856101e061256a565b936101ea81612ad2565b906101f361252e565b506101fd81612e19565b5081895260056020526040808a205f848152919091205490919063ffffffff19841660a09190911c63ffffffff161791549061023884612eb4565b9160405193610246856122cd565b858552602085015263ffffffff851660408501526001600160a01b038116606085015260c081901c66ffffffffffffff16608085015260f81c60a084015260078110156103875760c0830152151560e082015286526001600160401b036102ad8383613e6a565b50926102bd60208901948561350a565b6102f7815491838360081c16948560408c01526102dc600283016125f0565b60608c0152846102ec8383613536565b1660808c0152613578565b60a089015260481c1660c087015281519860068a1015610373576003899a60019798999a501461033c575b50505093610330828561251a565b520190939291936101b4565b1561035a575b8211610350575b8080610322565b600490525f610349565b91506001600160401b0361036c6149b6565b1691610342565b634e487b7160e01b89526021600452602489fd5b634e487b7160e01b8b52602160045260248bfd5b836040519182916020830160208452825180915260408401602060408360051b870101940192905b8282106103d257505050500390f35b919360019193955060206103f18192603f198a8203018652885161218c565b96019201920185949391926103c3565b6020906104109593949561256a565b82828601015201939291936101a6565b80fd5b503461042057806003193601126104205760408051610441816122b2565b610449612811565b8152826020820152015260a04761045e613482565b6040519161046b836122b2565b6040610475612455565b93848152602081019283520191825263ffffffff60408051946001600160601b0381511686526001600160401b0360208201511660208701520151166040840152516060830152516080820152f35b50606036600319011261042057604051632474521560e21b81525f516020614cbd5f395f51905f526004820152336024820152602081604481305afa9081156106b957829161067b575b5015610657576001600160401b036105246127cf565b161561061c57610532613b65565b61060f575b61055e6105426127fb565b6001600160601b03166001600160601b0319602b541617602b55565b6105666127cf565b602b5463ffffffff60a01b610579612394565b60a01b16916001600160401b0360601b9060601b16906001600160601b0360601b19161717602b557f8e4e6cf57bb3e2a597151f3347f8018470465cd999ca6ee5cd0aa6339d42904060806105cc6127fb565b63ffffffff6105d96127cf565b6001600160401b036105e9612394565b916001600160601b0360405195168552166020840152166040820152346060820152a180f35b61061761282f565b610537565b6040516305519d6f60e51b81526020600482015260126024820152716d696e436f6c6c61746572616c56616c756560701b6044820152606490fd5b63e2517d3f60e01b8152336004525f516020614cbd5f395f51905f52602452604490fd5b90506020813d6020116106b1575b8161069660209383612304565b810103126106ad576106a790612374565b5f61050e565b5080fd5b3d9150610689565b6040513d84823e3d90fd5b5034610420576020366003190112610420576106f86106e4600435612690565b604051918291602083526020830190612144565b0390f35b50346104205760203660031901126104205760043561071961256a565b508161072361256a565b9161072d81612ad2565b61073561252e565b5061073f82612e19565b50828652600560205260408087205f858152919091205490919063ffffffff19851660a09190911c63ffffffff161791549061077a85612eb4565b9160405193610788856122cd565b868552602085015263ffffffff861660408501526001600160a01b038116606085015260c081901c66ffffffffffffff16608085015260f81c60a084015260078110156108b65760c0830152151560e082015284526001600160401b036107ef8284613e6a565b50916107ff60208701938461350a565b610839815491838360081c16958660408a015261081e600283016125f0565b60608a01528461082e8383613536565b1660808a0152613578565b60a087015260481c1660c0850152805160068110156108a2576106f89550600314610876575b50505060405191829160208352602083019061218c565b9091506001600160401b036108896149b6565b16809210610898575b8061085f565b600490525f610892565b634e487b7160e01b86526021600452602486fd5b634e487b7160e01b88526021600452602488fd5b506080366003190112610420576060366023190112610420576040516020810163ffffffff602b546001600160601b03811683526001600160401b038160601c16604085015260a01c16606083015260608252610928608083612304565b6004359151902003610a7757604051632474521560e21b81525f516020614cbd5f395f51905f526004820152336024820152602081604481305afa9081156106b9578291610a3d575b5015610657576001600160401b036109876127b9565b161561061c57610995613ac9565b610a30575b6109a56105426127e5565b6109ad6127b9565b602b5463ffffffff60a01b6109c0612381565b60a01b16916001600160401b0360601b9060601b16906001600160601b0360601b19161717602b557f8e4e6cf57bb3e2a597151f3347f8018470465cd999ca6ee5cd0aa6339d4290406080610a136127e5565b63ffffffff610a206127b9565b6001600160401b036105e9612381565b610a3861282f565b61099a565b90506020813d602011610a6f575b81610a5860209383612304565b810103126106ad57610a6990612374565b5f610971565b3d9150610a4b565b637e9d79c160e11b8152600490fd5b503461042057610a95366120b2565b600754828103908111150290818082109118021890610ab382612325565b91610ac16040519384612304565b808352610ad0601f1991612325565b01835b818110610b8a575050825b8251811015610b225780610b06610afa6101ca60019486612403565b90549060031b1c612690565b610b10828661251a565b52610b1b818561251a565b5001610ade565b5050906040519182916020830160208452825180915260408401602060408360051b870101940192905b828210610b5b57505050500390f35b91936001919395506020610b7a8192603f198a82030186528851612144565b9601920192018594939192610b4c565b602090610b956124f6565b82828701015201610ad3565b503461042057610bb0366120b2565b600954828103908111150290818082109118021891610bce83612325565b92610bdc6040519485612304565b808452610beb601f1991612325565b013660208501375b8251811015610c325780610c13610c0c60019385612403565b6009612440565b838060a01b0391549060031b1c16610c2b828661251a565b5201610bf3565b604051806106f885826120c8565b503461004b57608036600319011261004b57610c5a61210a565b60243560ff8116810361004b576044359160643563ffffffff81169283820361004b5760ff7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f033005416610ec157610caf836129bd565b60018060a01b03831694855f52602a60205260405f209460ff865460081c16610eae57610cda613482565b15610e9f5763ffffffff198216175f908152600560205260409020546001600160a01b0316869003610e23575b505050610d12612455565b91610d1c82613392565b6001600160401b03806020860151169116818110610e0e57505084808093819361010061ff0019825416179055610d59610d546134e1565b612494565b63ffffffff6201518042041667ffffffff00000000602c549260201b16916001600160401b0319161717602c556001600160601b038651169082f1610d9c6124c7565b5015610de45760206001600160601b037feab71b71543f87f113e2c82e62000d986c30f8cdf7d97f0d3dbf480b524c35119251165b6001600160601b0360405191168152a280f35b507feab71b71543f87f113e2c82e62000d986c30f8cdf7d97f0d3dbf480b524c3511602083610dd1565b637af9d12d60e11b8752600452602452604485fd5b303b1561004b576040516323f9cc2f60e11b81526001600160a01b038516600482015260ff929092166024830152604482015263ffffffff9190911660648201525f8160848183305af18015610e9457610e7f575b8080610d07565b610e8c9194505f90612304565b5f925f610e78565b6040513d5f823e3d90fd5b6377a0210f60e11b5f5260045ffd5b866359df8c6f60e01b5f5260045260245ffd5b63d93c066560e01b5f5260045ffd5b3461004b57610efe610ee1366120b2565b600792919254838103908111150290818082109118021882612403565b905b818110610f0957005b80610f15600192612428565b90549060031b1c610f2581612690565b61ffff60408201511615610fdd5766ffffffffffffff7f643ca3737d2a6cddead796d5b84cb2760daf9205932a6de580331f6deae5ab1791835f526005602052610fd360405f205491855f5260066020526001600160401b0360405f205460081c169060208151910151916040519586958a87528b8060a01b03811660208801528060f81c604088015260c01c166060860152608085015260a084015260e060c084015260e0830190612120565b0390a25b01610f00565b5050610fd7565b3461004b57602036600319011261004b57610ffd61210a565b6110056123eb565b506001600160a01b03165f908152602a60205260409081902081519061102a82612297565b5460ff6020818316151593848152019160081c161515815282519182525115156020820152f35b3461004b57604036600319011261004b576004356024359066ffffffffffffff82169182810361004b57604051632474521560e21b81525f6004820152336024820152602081604481305afa908115610e94575f916117cc575b50156117b557815f52600560205260405f2092604051936110cb8561227c565b549360018060a01b0385169081815263ffffffff60e01b8660401b166020820152611112604082019266ffffffffffffff8860c01c168452606083019760f81c8852612db8565b61111b86612e19565b600782939210156117a1576003831161178e5761113788612eb4565b1561177b576111446130ea565b9060ff8a51169160ff8116809310156117685785516111849161117e9160ff91611176916001600160a01b03166130fe565b9c5116612410565b5061364a565b6001600160401b0361119f828d611199614392565b90614425565b66ffffffffffffff600a818b5116041681808210911802181680891161175257506111eb6001600160401b039161ffff5f5460b01c1680155f14611749575061ffff60015b168d614425565b16808810611733575061124061123b6112038b6131ba565b6112178b66ffffffffffffff8b51166123a7565b9066ffffffffffffff6040519261122d84612297565b1682528d6020830152613213565b61332e565b9563ffffffff198716926112688a66ffffffffffffff60018060a01b038a51169451166123a7565b5f858152600560205260409020549091906001600160a01b03168061171d5750604051926112958461227c565b835260e089901b6001600160e01b031916602080850191825266ffffffffffffff9093166040808601918252606086019384525f88815260058652818120965193519251945192821c63ffffffff60a01b166001600160a01b039485161760c09590951b66ffffffffffffff60c01b169490941760f89290921b6001600160f81b03191691909117909455600c83528382208d90558851168152600490915220805465ff00000000001916650100000000001781559360021901611704575b505080156116e9575b82516001600160a01b031690156116d757508593927f933caf9684ca7cdaea750718fe08d0fe8bd22c2dd3d83be56e852c52fbe22ae39260409260ff5f5460d01c166116a8575b5060018060a01b039051169382519182526020820152a35f828152600660205260409020805466ffffffffffffff60901b191660909290921b66ffffffffffffff60901b169190911790556113f882614823565b825190156116965750805f52600660205260405f206114876114186130ea565b611420612c19565b835468ffffffffffffffffff19164360081b68ffffffffffffffff00161760061784559083547fffffffff0000ffffffffffffffff000000000000000000ffffffffffffffffff1660889190911b60ff60881b161760d09190911b61ffff60d01b16178255565b805460ff60e81b1916600160e81b1781556114a182612c30565b6001820155825192600282016001600160401b03851161159f576114c581546125b8565b94601f8611611647575b8495505f949394506020601f82116001146115be5791817f4e9dabaad8870e263e40fc5b17527edd67442d64cf66a69de35e61696936b76a9492611556945f916115b3575b508160011b915f199060031b1c19161790555b6115346007549585613536565b6001600160401b03604051938493888552608060208601526080850190612120565b911660408301525f60608301520390a2600160401b81101561159f5761158581600161159b9301600755612428565b819391549060031b91821b915f19901b19161790565b9055005b634e487b7160e01b5f52604160045260245ffd5b905083015189611514565b601f19821690835f52805f20915f5b81811061162c5750926115569492600192827f4e9dabaad8870e263e40fc5b17527edd67442d64cf66a69de35e61696936b76a989610611614575b5050811b019055611527565b8501515f1960f88460031b161c191690558980611608565b828701518455899750600190930192602092830192016115cd565b808611156114cf57815f5260205f20601f820160051c906020831061168e575b810196601f0160051c035f5b8181106116815750506114cf565b5f88820155600101611673565b5f9150611667565b633e95cb7560e01b5f5260045260245ffd5b81516116d191906001600160401b03906116ca906001600160a01b0316613392565b16906133e2565b896113a4565b63bff469f760e01b5f5260045260245ffd5b5081516116fe906001600160a01b0316612db8565b1561135d565b61158561171491600186016123db565b90558880611354565b85633850f4f760e11b5f5260045260245260445ffd5b8763b027024960e01b5f5260045260245260445ffd5b61ffff906111e4565b886321edf99b60e11b5f5260045260245260445ffd5b8263d0f8462f60e01b5f5260045260245ffd5b87630128276f60e31b5f5260045260245ffd5b826329d78b3b60e21b5f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffd5b63e2517d3f60e01b5f52336004525f60245260445ffd5b90506020813d6020116117fe575b816117e760209383612304565b8101031261004b576117f890612374565b846110ab565b3d91506117da565b3461004b57602036600319011261004b5760043561ffff61182682612ad2565b5460d01c16611844578061183c61184292612c30565b9061297f565b005b61184d81612d04565b1561185457005b630c112aef60e21b5f5260045260245ffd5b3461004b57611874366120b2565b60295482810390811115029081808210911802189061189282612325565b916118a06040519384612304565b8083526118af601f1991612325565b013660208401375f5b8251811015610c3257806118d86118d160019385612403565b6029612440565b838060a01b0391549060031b1c166118f0828661251a565b52016118b8565b3461004b57602036600319011261004b576004356001600160401b03811161004b573660238201121561004b578060040135906001600160401b03821161004b573660248360071b8301011161004b575f5b82811015611842578060071b82019061196460248301612360565b60448301359060ff8216820361004b5760848401359063ffffffff8216820361004b576040516323f9cc2f60e11b60208201526001600160a01b0391909116602482015260ff9290921660448301526064938401359382019390935263ffffffff90921660848084019190915282526001916119eb906119e560a482612304565b82612a6a565b01611949565b3461004b575f36600319011261004b57602060ff7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f0330054166040519015158152f35b3461004b57602036600319011261004b576004356001600160401b03811161004b57611a62903690600401612082565b5f5b818110611a6d57005b8061ffff611a87611a81600194868861233c565b35612ad2565b5460d01c16611a97575b01611a64565b611aab611aa582858761233c565b35612d04565b50611a91565b3461004b57602036600319011261004b57600435604051632474521560e21b81525f6004820152336024820152602081604481305afa908115610e94575f91611c01575b50156117b557611b0481612ad2565b6020611b0f83612b2d565b015160048110156117a15760011480611bf1575b80611bd9575b15611bc657611b81611b39612c19565b82544360081b68ffffffffffffffff00167fffffffff0000ffffffffffffffffffffffffffffffffff0000000000000000ff9091161760d09190911b61ffff60d01b16178255565b805460ff60e81b1916600160e81b1781556001611b9d83612c30565b9101557fa7ed727cc80f8618bb2739be7b4759ffeeef6ee136845c7b6eb19a3b33a115195f80a2005b506336ccaefb60e11b5f5260045260245ffd5b5060ff81541660078110156117a15760061415611b29565b5061ffff815460d01c1615611b23565b90506020813d602011611c33575b81611c1c60209383612304565b8101031261004b57611c2d90612374565b82611af5565b3d9150611c0f565b3461004b575f36600319011261004b576020600754604051908152f35b3461004b57604036600319011261004b576004356001600160401b03811161004b573660238201121561004b5780600401356001600160401b03811161004b573660248260061b8401011161004b576024356001600160401b03811161004b573660238201121561004b578060040135916001600160401b03831161004b576024820191602484369201011161004b5791601f8101601f1916905f5b8481101561184257600190611d608160061b880160446040519163309f9dab60e11b6020840152602481013560248401520135604482015260606064820152846084820152848760a48301375f60a486830101526119e560a4828881010301601f198101835282612304565b01611cf4565b3461004b57602036600319011261004b576004356001600160401b03811161004b57611d96903690600401612082565b5f5b818110611da157005b80611dbf611dba611db5600194868861233c565b612360565b6129bd565b01611d98565b3461004b57608036600319011261004b576004356024359063ffffffff821680920361004b576044359163ffffffff831680930361004b576064356001600160401b03811161004b57611e1c903690600401612082565b9092611e2781612690565b5180159390841561201857505f8281526005602052604090205463ffffffff19831660a09190911c63ffffffff1617945b611e6184612325565b93611e6f6040519586612304565b808552602085019060051b82019136831161004b57905b8282106120085750505060405190631900987360e01b825260048201525f81602481610b7c5afa948515610e94575f915f96611fde575b50611ec790613c3e565b938684511c611f5d575f945b8451861015611f6c57611eef611ee9878761251a565b51613c3e565b9088871c600116611f2c57611f2390600192604051916020830152604082015260408152611f1e606082612304565b614bfd565b955b0194611ed3565b818114611f5d57600191611f5791604051916020830152604082015260408152611f1e606082612304565b95611f25565b63582f497d60e11b5f5260045ffd5b604487015103611f5d5715611f84576118429161297f565b5f828152600660205260409081902060018101839055805460ff60e01b1916600160e11b17905551908160409160027f82d486380f85c10e9a806d3943d37771fdac34854490f0363e52678d5f541d8894526020820152a2005b612000919650611ec792503d805f833e611ff88183612304565b810190612915565b959091611ebd565b8135815260209182019101611e86565b94611e58565b3461004b57604036600319011261004b576004356001600160a01b03811680820361004b57611842916024359161205361282f565b7f3e87acbae4db509b3ba297a5a38ab6ec785b44e533b1b357061c8a6016752d4b6020604051858152a26128af565b9181601f8401121561004b578235916001600160401b03831161004b576020808501948460051b01011161004b57565b604090600319011261004b576004359060243590565b60206040818301928281528451809452019201905f5b8181106120eb5750505090565b82516001600160a01b03168452602093840193909201916001016120de565b600435906001600160a01b038216820361004b57565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b9081518152606060ff816121676020860151608060208701526080860190612120565b9461ffff604082015116604086015201511691015290565b9060068210156117a15752565b908151805182526020810151602083015263ffffffff604082015116604083015260018060a01b0360608201511660608301526001600160401b03608082015116608083015260ff60a08201511660a083015260c08101519060078210156117a15760e09160c08401520151151560e0820152612212602083015161010083019061217f565b6001600160401b036040830151166101208201526101a06001600160401b0360c061227261225260608701516101c06101408801526101c0870190612120565b8360808801511661016087015260a0870151868203610180880152612120565b9401511691015290565b608081019081106001600160401b0382111761159f57604052565b604081019081106001600160401b0382111761159f57604052565b606081019081106001600160401b0382111761159f57604052565b61010081019081106001600160401b0382111761159f57604052565b602081019081106001600160401b0382111761159f57604052565b90601f801991011681019081106001600160401b0382111761159f57604052565b6001600160401b03811161159f5760051b60200190565b919081101561234c5760051b0190565b634e487b7160e01b5f52603260045260245ffd5b356001600160a01b038116810361004b5790565b5190811515820361004b57565b60643563ffffffff8116810361004b5790565b60443563ffffffff8116810361004b5790565b9066ffffffffffffff8091169116039066ffffffffffffff82116123c757565b634e487b7160e01b5f52601160045260245ffd5b61010082101561234c5701905f90565b604051906123f882612297565b5f6020838281520152565b919082018092116123c757565b60035481101561234c5760035f5260205f2001905f90565b60075481101561234c5760075f5260205f2001905f90565b805482101561234c575f5260205f2001905f90565b60405190612462826122b2565b81604063ffffffff602b546001600160601b03811684526001600160401b038160601c16602085015260a01c16910152565b63ffffffff60019116019063ffffffff82116123c757565b6001600160401b03811161159f57601f01601f191660200190565b3d156124f1573d906124d8826124ac565b916124e66040519384612304565b82523d5f602084013e565b606090565b604051906125038261227c565b5f6060838281528160208201528260408201520152565b805182101561234c5760209160051b010190565b6040519061253b826122cd565b5f60e0838281528260208201528260408201528260608201528260808201528260a08201528260c08201520152565b6040519060e082018281106001600160401b0382111761159f576040525f60c08361259361252e565b8152826020820152826040820152606080820152826080820152606060a08201520152565b90600182811c921680156125e6575b60208310146125d257565b634e487b7160e01b5f52602260045260245ffd5b91607f16916125c7565b9060405191825f825492612603846125b8565b808452936001811690811561266e575060011461262a575b5061262892500383612304565b565b90505f9291925260205f20905f915b818310612652575050906020612628928201015f61261b565b6020919350806001915483858901015201910190918492612639565b90506020925061262894915060ff191682840152151560051b8201015f61261b565b906126996124f6565b916126a381612ad2565b80549061ffff8260d01c1660ff8360881c166060870152806040870152156127b4576126cf8184613536565b916001600160401b03604051936126e585612297565b1683526126f4600283016125f0565b602084015260ff811660078110156117a15760060361273757505061271b612720926131ba565b613213565b60208301525b612733602083015161332e565b8252565b8391926127a461275361274c6127aa976131ba565b9585613578565b926040519361276185612297565b6001600160401b038260481c168552602085015261ffff60408a015116945f52600560205260ff61279860405f205460f81c612410565b509160e81c1690613768565b93613892565b6020830152612726565b505050565b6044356001600160401b038116810361004b5790565b6024356001600160401b038116810361004b5790565b6024356001600160601b038116810361004b5790565b6004356001600160601b038116810361004b5790565b6040519061281e826122b2565b5f6040838281528260208201520152565b612838366124ac565b6128456040519182612304565b3681526020810190365f83375f60203683010152519020303b1561004b57604051906366200bdf60e01b82523360048301525f516020614cbd5f395f51905f52602483015260448201525f8160648183305af18015610e94576128a55750565b5f61262891612304565b8147106128fe575f8080938193826040516128cb602082612304565b526001600160a01b03165af1156128de57565b3d156128ef576040513d5f823e3d90fd5b63d6bda27560e01b5f5260045ffd5b504763cf47918160e01b5f5260045260245260445ffd5b919060408382031261004b578251926020810151906001600160401b03821161004b570181601f8201121561004b57805190612950826124ac565b9261295e6040519485612304565b8284526020838301011161004b57815f9260208093018386015e8301015290565b9060207f236005010046b3b6a672e5af1e8a0f072b8c0650a26ebb51e9b2e879f3112aa191835f526006825280600160405f200155604051908152a2565b6001600160a01b03168015612a5b57805f52602a60205260ff60405f205416612a5857805f52602a60205260405f20600160ff19825416179055602954600160401b81101561159f576001810160295560295481101561234c5760295f5260205f2001816001600160601b0360a01b8254161790557fcd822dc9688e20acea68724a2fbcfe4f3e526d20ecaa37b18fe3047ab377d6a55f80a2565b50565b63bfcf3c0b60e01b5f5260045ffd5b905f8091602081519101305af4612a7f6124c7565b90612ace5780511561004b577fbb74ac933b3dbd32f6e13b85f32f3b51f4ed5ab2aa2eb60bf634aa5edde8a9d491612ac96040519283928352604060208401526040830190612120565b0390a1565b5050565b90815f52600660205260405f209160ff83541660078110156117a15715612af65750565b6329912f4360e21b5f5260045260245ffd5b51906001600160401b038216820361004b57565b519063ffffffff8216820361004b57565b612b3561252e565b5060405190631e1df87360e31b8252600482015261010081602481610b7c5afa908115610e94575f91612b66575090565b9050610100813d8211612c11575b81612b826101009383612304565b8101031261004b5760405190612b97826122cd565b805182526020810151600481101561004b57612c099160e0916020850152612bc160408201612b08565b604085015260608101516060850152612bdc60808201612b1c565b6080850152612bed60a08201612b1c565b60a0850152612bfe60c08201612374565b60c085015201612b1c565b60e082015290565b3d9150612b74565b5f5460a01c61ffff1680612c2d5750600590565b90565b612c3990613da4565b612c416123eb565b5060208101805160048110156117a157600114908115612cee575b519060048210156117a15715612cdc575063ffffffff6080820151169060405191631900987360e01b835260048301525f82602481610b7c5afa918215610e94575f92612cbe575b50602082915160405190612cb782612297565b8152015290565b60209250612cd5903d805f833e611ff88183612304565b5091612ca4565b635e75247960e01b5f5260045260245ffd5b8091505160048110156117a15760021490612c5c565b90815f526006602052612d1a60405f2083613e6a565b60068294921080156117a15760028514948515612dad575b85612d3e575b50505050565b835f52600660205260405f2091836001840155156117a1577f82d486380f85c10e9a806d3943d37771fdac34854490f0363e52678d5f541d8892826040935460ff60e01b8460e01b169060ff60e01b1916179055612d9e8351809361217f565b6020820152a25f808080612d38565b600581149550612d32565b60018060a01b0381165f52600460205264e8d4a51000612e146001600160401b03612dee612de860405f206141b6565b94613392565b16612e0f61ffff60015460101c16916001600160601b036002541690613637565b613637565b041090565b5f818152600560205260409020546001600160a01b03168015612ea1575f52600460205260405f2090612e4c818361426b565b928391612e7c5750505f52600660205260ff60405f2054169160078310156117a1578215612e7657565b60039250565b549093925063ffffffff16831c6001161515905015612e9b5760029190565b60019190565b50631909581760e21b5f5260045260245ffd5b905f915b805f52600c60205260405f2054908115908180926130d5575b612f7357612ede90612b2d565b938015612f5c575b8094602081015160048110156117a15715908115612f27575b5081612f1f575b50612f175715612eb8575b505f9150565b506001925050565b90505f612f06565b63ffffffff915060a00151167f000000000000000000000000000000000000000000000000000000000000000011155f612eff565b50602084015160048110156117a157600114612ee6565b92935050506040805191612f878284612304565b6001835260208301601f19830136823783511561234c575260608151612fac816122e9565b525f80835160051b835194634178e3bb60e01b8652602060048701526020820190602487015e8160448287010152601f801991011660440184610b7c5afa156130cc573d601f1981016020843e8201601f190180825261300b816122e9565b8281527f0000000000000000000000000000000000000000000000000000000000000000905f905f946102008151116130b6575051916020835160051b8401019260208101925b848410613063575050505050501590565b835163ffffffff8160601c16606485821091108260a81c16600183600b1a18171761309d576001600160401b0316019285905b0192613052565b50929585906001601f19848a030160061c1b1796613096565b5160011c63bb27a8e960e01b5f5260045260245ffd5b503d5f823e3d90fd5b508415612ed1565b919082039182116123c757565b6003545f1981019081116123c75760ff1690565b9060405191602083019046825230604085015260018060a01b0316606084015260ff8216928360808201526080815261313860a082612304565b519020916003548110156131a857506020613166819361316161315b5f95612410565b506125f0565b6142b8565b604051918183925191829101835e8101838152039060025afa15610e94575f5160405190600160f51b6020830152602282015260228152612c2d604282612304565b630682b14f60e41b5f5260045260245ffd5b6131c2612811565b505f81815260056020526040908190205490519160c082901c66ffffffffffffff169163ffffffff919060a01c821663ffffffff19821617613203856122b2565b8452166020830152604082015290565b6004612c2d91604f60206132376132298761445c565b9660408501519051906130dd565b95816132ae816132478751613c3e565b9601516040805160d883901b62ff00ff60e01b1660e89390931b600161ff0160e81b031916929092179a919061327d9082612304565b8881526351024e7360e01b848201526040519161329983612297565b8060f0108160f018021882528382015261445c565b9160405198899664030000000160d81b84890152602588015263ffffffff60e01b8160101b169063ffffffff60e01b9060101c1617604587015263fdffffff60d81b6049870152600160f91b604e8701528051918291018587015e8401908382015f8152815193849201905e01015f815203601b19810184520182612304565b5f60208092604051918183925191829101835e8101838152039060025afa15610e945760205f805160405183810191825283815261336d604082612304565b604051918291518091835e8101838152039060025afa15610e9457612c2d5f51613c3e565b60018060a01b0381165f52600460205263ffffffff60405f20916133bf83549360ff8560201c16906144bb565b9290931682036133ce57505090565b612c2d916001600160401b03841691614602565b9061010182015460ff8160c01c1660038110156117a15760011490811591613452575b50612ace5761341661341b926141b6565b614786565b6001600160601b03602f549116906001600160601b038116821161343d575050565b6bffffffffffffffffffffffff191617602f55565b6001600160801b03915016155f613405565b811561346e570490565b634e487b7160e01b5f52601260045260245ffd5b61348a612455565b6001600160601b03815116156134dc576134d063ffffffff60408301511663ffffffff6134b56134e1565b1681039081111502916001600160601b034791511690613464565b90818082109118021890565b505f90565b602c5463ffffffff6201518042041663ffffffff8216145f146134dc5760201c63ffffffff1690565b60068210156117a15752565b906001600160401b03809116911603906001600160401b0382116123c757565b90612c2d915f52600560205266ffffffffffffff61356d8160405f205460c01c169254926001600160401b038460481c1690613516565b9160901c1690613516565b905460609291604882901c6001600160401b0316613594575050565b612c2d9293505f52600560205260ff60018060a01b0360405f2054169160881c16906130fe565b6135c581546125b8565b801561234c57602011156135d957601f9091565b5f5260205f2090601f90565b906135f082546125b8565b8082101561234c576020111561360a57601f16601f039091565b91905f52601f60205f208360051c019216601f0390565b906022820291808304602214901517156123c757565b818102929181159184041417156123c757565b61365481546125b8565b90602182146137615760ff613668826135bb565b90549060031b1c16604f1981019081116123c7576049810291818304604914821517156123c75760021984018481116123c7576136a760ff91836135e5565b90549060031b1c1690604f1982019182116123c7576003198501908582116123c7576136e16136e7926136db60ff95613621565b906130dd565b906135e5565b90549060031b1c1690604f1982019182116123c7576049820291808304604914901517156123c75761371891612403565b90600182018092116123c757818082119118021880600101806001116123c75760228201106123c75760250190816003116123c757602a0180602a116123c757612c2d91612403565b5050609290565b9061377382546125b8565b916021831461388a5760ff613787826135bb565b90549060031b1c16604f1981019081116123c7576049810291818304604914821517156123c75782936137ed575b50505080600101806001116123c75760228201106123c75760250190816003116123c757602a0180602a116123c757612c2d91612403565b9192509060021984018481116123c75761380960ff91836135e5565b90549060031b1c1690604f1982019182116123c7576003198501908582116123c7576136e161383d926136db60ff95613621565b90549060031b1c1690604f1982019182116123c7576049820291808304604914901517156123c75761386e91612403565b90600182018092116123c75781808211911802185f80806137b5565b505050609290565b91906102228251109485159586956138b06020850193828551614425565b96613a9b575b5082516102228701908188116123c7571015613924575050612c2d945f1461391d57505b602081519360408401519081039081111502806102221181610222180218910151906040519361390985612297565b818082109118021883526020830152613213565b90506138da565b929550929361393391516130dd565b91516040519261394284612297565b83526020830152613a9057612c2d91604f6020806139a661396d61396760049761445c565b9861445c565b82604051938492818085019c8d815192839201905e8401908282015f8152815193849201905e01015f815203601f198101835282612304565b816139b18551613c3e565b9401516040805160d883901b62ff00ff60e01b1660e89390931b600161ff0160e81b031916929092179891613a13916139ea9082612304565b8781526351024e7360e01b8582015260405190613a0682612297565b60f082528582015261445c565b9160405198899664030000000160d81b86890152602588015263ffffffff60e01b8160101b169063ffffffff60e01b9060101c1617604587015263fdffffff60d81b6049870152600360f81b604e8701525180918587015e8401908382015f8152815193849201905e01015f815203601b19810184520182612304565b90612c2d9250613213565b909560208501515160090191826009116123c757613ac292613abc91613637565b90612403565b945f6138b6565b613ad1612455565b6001600160401b036020820151168015613b5f576024356001600160601b0381169081810361004b57506001600160601b0383511610918215613b36575b508115613b1a575090565b90506044356001600160401b0381169081810361004b57501090565b9091506064359063ffffffff82169182810361004b57506040015163ffffffff1610905f613b0f565b50505f90565b613b6d612455565b6001600160401b036020820151168015613b5f576004356001600160601b0381169081810361004b57506001600160601b0383511610918215613bd2575b508115613bb6575090565b90506024356001600160401b0381169081810361004b57501090565b9091506044359063ffffffff82169182810361004b57506040015163ffffffff1610905f613bab565b5f80916020815191017f00000000000000000000000000000000000000000000000000000000000000005af490613c306124c7565b916126285750602081519101fd5b77ffffffffffffffff0000000000000000ffffffffffffffff8160081c9160081b917cff000000ff000000ff000000ff000000ff000000ff000000ff000000ff7dff000000ff000000ff000000ff000000ff000000ff000000ff000000ff007fff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff0085167eff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff84161760101c941691161760101b9179ffff000000000000ffff000000000000ffff000000000000ffff7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff847dffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff84161760201c941691161760201b7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff82821673ffffffff000000000000000000000000ffffffff85161760401b93161760401c16178060801b9060801c1790565b613dac61252e565b60015b15613dc8575b505f91613dc182612b2d565b9092613daf565b602081015160048110156117a1571580613de6575b613db557919050565b50905f52600c60205260405f205490811515613ddd565b908160a091031261004b576040519060a082018281106001600160401b0382111761159f57613e6291608091604052613e3581612b1c565b84526020810151602085015260408101516040850152613e5760608201612b08565b606085015201612b08565b608082015290565b90805460ff8160e01c1660068110156117a15780151580614144575b6141395750613e9483613da4565b6020810191825160048110156117a1576001146140a55760d01c61ffff1615938415613f63575b50505160048110156117a157159081613eef575b50613ee75715613ee0576002905f90565b6004905f90565b506003905f90565b600191500154604051906352f0eb9760e01b82526004820152602081602481610b7c5afa908115610e94575f91613f29575b50155f613ecf565b90506020813d602011613f5b575b81613f4460209383612304565b8101031261004b57613f5590612374565b5f613f21565b3d9150613f37565b613f6c90612690565b516040519063969f8a8360e01b82526004820152604081602481610b7c5afa8015610e94575f915f9161405e575b50613fd25750815160048110156117a157613fb55780613ebb565b613fcd935063ffffffff925060e09150015116614c5c565b600591565b935050505060405163c8c4b43d60e01b815260a081600481610b7c5afa908115610e945761401163ffffffff809381935f9161402f575b505116612494565b169116900363ffffffff81116123c75761402a90614c5c565b600291565b614051915060a03d60a011614057575b6140498183612304565b810190613dfd565b5f614009565b503d61403f565b9150506040813d60401161409d575b8161407a60409383612304565b8101031261004b57614097602061409083612b1c565b9201612374565b5f613f9a565b3d915061406d565b935050505060405163785994c560e01b8152602081600481610b7c5afa908115610e94575f916140f5575b506001600160401b0390811660089290921c16116140ef576001905f90565b5f905f90565b90506020813d602011614131575b8161411060209383612304565b8101031261004b576001600160401b0361412a8192612b08565b91506140d0565b3d9150614103565b939250506001015490565b506001830154604051906352f0eb9760e01b82526004820152602081602481610b7c5afa908115610e94575f9161417c575b50613e86565b90506020813d6020116141ae575b8161419760209383612304565b8101031261004b576141a890612374565b5f614176565b3d915061418a565b6101010154906001600160801b0382168015612f11576142046002546001600160401b036141fa61ffff60015460301c166141f48460d01c426130dd565b90613637565b9160901c16612403565b926001600160401b038411614253576001600160401b03614234612c2d9495828061423b9560801c169116613516565b1682613637565b600164496cebb8005f19830104019015150290612403565b836306dfcc6560e41b5f52604060045260245260445ffd5b915f925f92600160ff835460201c1692015b82851061428957505050565b9091938261429782846123db565b90549060031b1c146142ae5760010193919061427d565b6001955093505050565b906021825114614344575f6020916040518381019182528381526142dd604082612304565b604051918291518091835e8101838152039060025afa15610e9457612c2d60475f5160206040519485926504100904454160d51b838501526026840152601160fb1b60468401528051918291018484015e81015f838201520301601f198101835282612304565b60016043612c2d926020604051958692600160fd1b83850152602184015261752160f01b60418401528051918291018484015e8101602b60fa1b838201520301601e19810184520182612304565b63ffffffff601c54161580156143de575b6143cf576143af614ca8565b6143b7612c19565b60011b6201fffe169061ffff16818082109118021890565b61ffff6143da614ca8565b1690565b5060ff7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f03300541680156143a35750602c543360589190911c6001600160a01b031614156143a3565b5160490191826049116123c75761444e926141f49160015f19820160021c019015150290612403565b60f0018060f0116123c75790565b612c2d602960206001600160401b0360c01b6144788551613c3e565b169301519260208451946040519586938385015260ff60f81b9060f81b1660288401528051918291018484015e81015f838201520301601f198101835282612304565b919060ff169182156145fa5760018101926040516303a56daf60e51b81523060048201528460248201528160448201527f0000000000000000000000000000000000000000000000000000000000000000606482015260405f608483610b7c5afa60403d1416156145f257505f5193602051949285151590816145e3575b5061454e575b50506001600160401b03169190565b905f915b81831061455f575061453f565b90919492600184871c161580156145c3575b6145b9576145aa60019161458588856123db565b90549060031b1c5f52600560205266ffffffffffffff60405f205460c01c1690612403565b9381871b18955b019190614552565b92946001906145b1565b506145dd6145d187846123db565b90549060031b1c612eb4565b15614571565b60ff91505460281c165f614539565b3d5f823e3d90fd5b505f91508190565b6001600160a01b03165f818152600460205260408120805463ffffffff85811663ffffffff19831617835594969395919416861892915b83811c80156146e957600116156146e457845463ffffffff16811c600116156146a65761466981600187016123db565b90549060031b1c867f8e9e9ec9a9955ad2d73436bf98dae0a111631b78c00029b9f4973d4c9073cdd45f80a35b5f1981146123c757600101614639565b6146b381600187016123db565b90549060031b1c867faa83d2ae73881a41861f0a604955dcd924aa035814217fa96b67ea157d20883a5f80a3614696565b614696565b5050929194909416156127b457825f52600460205261470a60405f206141b6565b926147206001600160601b036002541684613637565b93612710948581029581870414901517156123c75764e8d4a5100061262895048103908111150280614754575b50506133e2565b60207f5b10f3e7864ee186745f5a6d22683eae47b2b416f3dbe9859ccfd7249fac749f91604051908152a25f8061474d565b81156148165761ffff60015460201c166127100180612710116123c7576147ac91613637565b6305f5e1008102908082046305f5e10014901517156123c7576127108202918204612710036123c75781156148045760016147f26001600160601b03935f198401613464565b01901515028180821091180281181690565b634e487b715f5260126020526024601cfd5b50506001600160601b0390565b8051906020810191825161ffff60f01b81169060028310614996575b506016821461497f5760228214614953576017821461491457505080516019811492836148c2575b508261489b575b5081614878575090565b809150516018101561234c57603801516001600160f81b031916602b60fa1b1490565b9091506017101561234c5760378101516001600160f81b031916601160fb1b14905f61486e565b519092506001600160e81b0319811690600384106148f5575b506001600160e81b031916621daa4560ea1b14915f614867565b6001600160e81b03196003858103901b81901b9091161690505f6148db565b6001600160f01b031916612a4560f21b1492508261493157505090565b9091506016101561234c57603601516001600160f81b031916608760f81b1490565b6001600160f01b031916600160f51b811493509150508115614973575090565b61028960f51b14919050565b6001600160f01b031916600560f21b149392505050565b6001600160f01b0319600284900360031b81901b9091161690505f61483f565b6040516322f648a560e11b81525f90602081600481610b7c5afa5f9181614bc1575b50614bb3575b5060405163c8c4b43d60e01b81529060a082600481610b7c5afa918215610e94575f92614b92575b506001600160401b036080830151165b6001600160401b0381168015614b89575f19016001600160401b0381116123c7576001600160401b036040519163179700d360e31b835216600482015261012081602481610b7c5afa908115610e94575f91614ab8575b50614a828363ffffffff60c084015116612403565b63ffffffff85511611614aa757506001600160401b031680156123c7575f1901614a16565b516001600160401b03169392505050565b9050610120813d8211614b81575b81614ad46101209383612304565b8101031261004b576040519061012082018281106001600160401b0382111761159f57614b759161010091604052614b0b81612b08565b845260208101516020850152614b2360408201612b1c565b604085015260608101516060850152614b3e60808201612b1c565b608085015260a081015160a0850152614b5960c08201612b1c565b60c0850152614b6a60e08201612b1c565b60e085015201612374565b6101008201525f614a6d565b3d9150614ac6565b50505050600190565b614bac91925060a03d60a011614057576140498183612304565b905f614a06565b63ffffffff9150165f6149de565b9091506020813d602011614bf5575b81614bdd60209383612304565b8101031261004b57614bee90612b1c565b905f6149d8565b3d9150614bd0565b5f60208092604051918183925191829101835e8101838152039060025afa15610e945760205f8051604051838101918252838152614c3c604082612304565b604051918291518091835e8101838152039060025afa15610e94575f5190565b63ffffffff60405191631900987360e01b83521660048201525f81602481610b7c5afa908115610e94575f91614c90575090565b614ca491503d805f833e611ff88183612304565b5090565b5f5460c01c61ffff1680612c2d575060c89056fe3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d07a164736f6c6343000825000af0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00",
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

// LendTreasuryMetaData contains all meta data concerning the LendTreasury contract.
var LendTreasuryMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"confirmationDepth\",\"type\":\"uint256\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"}]",
	ID:  "LendTreasury",
	Bin: "0x60a03461011a57601f61290238819003918201601f19168301916001600160401b0383118484101761011e5780849260209460405283398101031261011a57516006811015610115575060065b5f5160206128e25f395f51905f525460ff8160401c16610106576002600160401b03196001600160401b038216016100b0575b506080526040516127af908161013382396080518181816108f601528181612060015281816124ca015261265c0152f35b6001600160401b0319166001600160401b039081175f5160206128e25f395f51905f52556040519081527fc7f505b2f371ae2175ee4913f4499e1f2633a7b5936321eed1cdaeb6115181d290602090a15f61007f565b63f92ee8a960e01b5f5260045ffd5b61004c565b5f80fd5b634e487b7160e01b5f52604160045260245ffdfe60806040526004361015610011575f80fd5b5f5f3560e01c80630106964214610b185780630330ec6214610aca578063318e70281461098a578063378a189914610919578063556c4eb6146108df5780635c975abb1461089e5780637c4304ff1461081d57806381e9a246146107fb57806387cacc161461070a5780638d928af814610534578063921ceea2146104ee578063a12f13771461044e578063b0264c97146103eb578063bd6b685e146103cf578063ce76756f14610397578063d6b399fa14610349578063da3a5f72146101995763f0dda65c146100e0575f80fd5b34610195576040366003190112610195576100f9610b3d565b60243590610105611186565b60018060a01b0316807f3f2c9d57c068687834f0de942a9babb9e5acab57d516d3480a3c16ee165a42736020604051858152a25f546001600160a01b031691823b156101955760445f928360405195869485936340c10f1960e01b8552600485015260248401525af1801561018a5761017c575080f35b61018891505f90610c72565b005b6040513d5f823e3d90fd5b5f80fd5b3461019557602036600319011261019557600435604051632474521560e21b81527f3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d076004820152336024820152602081604481305afa90811561018a575f9161030f575b50156102d8575f54602554610223906001600160a01b031660d083901c60ff1615610bae565b81156102c9576040518281527f32173d8e51cec3a6fe484b7a1c3febe760cdf96e03d4cca36a43563a4333e83860203392a260018060a01b031690604051906323b872dd60e01b5f52336004523060245260445260205f60648180865af19060015f51148216156102a9575b501561029757005b635274afe760e01b5f5260045260245ffd5b60018215166102c15750813b15153d1516168261028f565b3d5f823e3d90fd5b631f2a200560e01b5f5260045ffd5b63e2517d3f60e01b5f52336004527f3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d0760245260445ffd5b90506020813d602011610341575b8161032a60209383610c72565b810103126101955761033b90610c93565b826101fd565b3d915061031d565b346101955760203660031901126101955760043561ffff811681036101955761037061110e565b6026805461ffff60601b191660609290921b61ffff60601b1691909117905561018861121e565b34610195575f366003190112610195576025546001600160a01b031633146103c2575b610188611bc3565b6103ca610fdc565b6103ba565b3461019557602036600319011261019557610188600435610cfa565b34610195576020366003190112610195576001600160a01b0361040c610b3d565b165f52600460205260ff61010160405f20015460c01c16600381101561043a57602090600260405191148152f35b634e487b7160e01b5f52602160045260245ffd5b346101955760603660031901126101955761046761110e565b6004356001600160601b038116809103610195576001600160601b0319602654161760265560243561ffff81168103610195576026805461ffff60601b191660609290921b61ffff60601b1691909117905560443561ffff81168103610195576026805461ffff60701b191660709290921b61ffff60701b1691909117905561018861121e565b34610195576020366003190112610195576004356001600160601b0381168091036101955761051b61110e565b6001600160601b0319602654161760265561018861121e565b34610195575f3660031901126101955760405161055081610bd6565b5f81525f60208201525f60408201525f60608201525f60808201525f60a082015260c06040519161058083610c05565b5f83525f60208401525f604084015201526024602060018060a01b035f5416604051928380926370a0823160e01b82523060048301525afa801561018a575f906106d6575b6101209061ffff60406105d661190e565b8260255491808603956105e7611df1565b918181039081111502820391602854918460015460301c169387519961060c8b610bd6565b60018060a01b0388168b5260ff60208c019860a01c1615158852888b019281111502825260608a01928111150282526080890192835260a0890193845286519561065587610c05565b856026546001600160601b0381168952818160601c1660208a015260701c168888015260c08a0196875287519960018060a01b039051168a5251151560208a01525186890152516060880152516080870152511660a0850152516001600160601b0381511660c08501528260208201511660e0850152015116610100820152f35b506020813d602011610702575b816106f060209383610c72565b810103126101955761012090516105c5565b3d91506106e3565b3461019557602036600319011261019557610723610b3d565b604051632474521560e21b81525f6004820152336024820152602081604481305afa90811561018a575f916107c1575b50156107aa5760ff60255460a01c161561079b576001600160401b03610778826119a1565b169081610788576103ba906119f1565b50631c66a9fd60e11b5f5260045260245ffd5b6346a72a3160e11b5f5260045ffd5b63e2517d3f60e01b5f52336004525f60245260445ffd5b90506020813d6020116107f3575b816107dc60209383610c72565b81010312610195576107ed90610c93565b82610753565b3d91506107cf565b34610195575f36600319011261019557602061081561190e565b604051908152f35b3461019557604036600319011261019557610188610839610b3d565b60243590610845611186565b61086260ff5f5460d01c161560018060a01b036025541690610bae565b6040518281526001600160a01b038216907f6f07e6169c1653554eb707b6f6cd8f7ccf9cc29e54a0d8a71d9d5867d2057ac290602090a261101e565b34610195575f36600319011261019557602060ff7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f0330054166040519015158152f35b34610195575f3660031901126101955760206040517f00000000000000000000000000000000000000000000000000000000000000008152f35b346101955760203660031901126101955760ff60255460a01c161561079b57610943600435611620565b7f4507aecf95b6b0663542b8b1e0e7b065667373dd3df5288a8a55cfdd86c44f6160406001600160401b036030541660ff602f5460e81c16825191825215156020820152a1005b34610195576020366003190112610195576109a3610b3d565b6109ab61110e565b5f5460255490916109cd6001600160a01b03831660d085901c60ff1615610bae565b604051630904524f60e41b81523060048201526001600160a01b0384811660248301529190911690602081604481855afa90811561018a575f91610a90575b5015610a62576001600160a01b0319909116811760255560ff60d01b19909116600160d01b175f556040519081527f2e49a5810fda2439a23771848b4acec786b0a64d4de3d124ac57fc8739c3887590602090a1005b6040516305519d6f60e51b81526020600482015260056024820152641d985d5b1d60da1b6044820152606490fd5b90506020813d602011610ac2575b81610aab60209383610c72565b8101031261019557610abc90610c93565b84610a0c565b3d9150610a9e565b346101955760203660031901126101955760043561ffff8116810361019557610af161110e565b6026805461ffff60701b191660709290921b61ffff60701b1691909117905561018861121e565b3461019557604036600319011261019557610188610b34610b3d565b60243590610b53565b600435906001600160a01b038216820361019557565b9060255460ff8160a01c169081610b9b575b5015610b88578015610b8457610b8291610b7d610fdc565b61101e565b565b5050565b63e9d6016160e01b5f523360045260245ffd5b6001600160a01b0316331490505f610b65565b15610bb65750565b630e0e876760e31b5f9081526001600160a01b0391909116600452602490fd5b60e081019081106001600160401b03821117610bf157604052565b634e487b7160e01b5f52604160045260245ffd5b606081019081106001600160401b03821117610bf157604052565b60a081019081106001600160401b03821117610bf157604052565b61010081019081106001600160401b03821117610bf157604052565b602081019081106001600160401b03821117610bf157604052565b90601f801991011681019081106001600160401b03821117610bf157604052565b5190811515820361019557565b91908203918211610cad57565b634e487b7160e01b5f52601160045260245ffd5b91908201809211610cad57565b600954811015610ce65760095f5260205f2001905f90565b634e487b7160e01b5f52603260045260245ffd5b60ff5f5460d01c161561079b5760255460ff8160a01c16610b84576001600160401b03610d449160b89493941c1692610d3584600954610ca0565b90818082109118021883610cc1565b808310610e0a575090602554906001600160401b0360b81b8160b81b1690816001600160401b0360b81b1984161760255560095411610b84576affffffffffffffff0000ff60a01b1990911617600160a01b1760258190556040516001600160a01b03909116808252907f66a872561db77eb92ef3079a44a5af00c68c3a09e0976814a95bd91721f57c2f90602090a1803b15610195575f8091600460405180948193634cfe66a560e11b83525af1801561018a57610e005750565b5f610b8291610c72565b610e1383610cce565b60018060a01b0391549060031b1c165f52600460205260405f209261010184019384546001600160801b03811615908115610fc2575b50610fb6575460ff8160201c16159081610fa7575b5015610e9157600191929350610e89610e7682610cce565b848060a01b0391549060031b1c166119f1565b019190610d44565b602754936001600160601b0385169460601c8581968354926001600160801b0384169260ff610ecc6001600160401b038760801c16866118dd565b9560c01c16600381101561043a57600114610f7b575b5050610ef89291610ef291610cc1565b96610cc1565b946001600160601b038111610f64576001600160a01b038611610f4c57946001600160601b03600194959616906001600160601b03199060601b16176027558260c01b60ff60c01b19825416179055610e89565b856306dfcc6560e41b5f5260a060045260245260445ffd5b6306dfcc6560e41b5f52606060045260245260445ffd5b83919950610ef2925084610f96610ef89695610f9c93610ca0565b9a610ca0565b989181939450610ee2565b60ff915060301c16155f610e5e565b50600191929350610e89565b60ff915060c01c16600381101561043a576002145f610e49565b60ff5f5460d81c1661100f57610ff0611301565b60ff602f5460e81c161561100057565b632fd291e360e21b5f5260045ffd5b63136cec8760e11b5f5260045ffd5b81156102c9575f546040516370a0823160e01b81523060048201526001600160a01b039091169290602081602481875afa90811561018a575f916110dc575b508082116110c657506040519163a9059cbb60e01b5f5260018060a01b031660045260245260205f60448180865af19060015f51148216156110a5575b604052156102975750565b9060018115166110bd57823b15153d1516169061109a565b503d5f823e3d90fd5b9063a17e11d560e01b5f5260045260245260445ffd5b90506020813d602011611106575b816110f760209383610c72565b8101031261019557515f61105d565b3d91506110ea565b6001600160401b033611610bf15760405161113336601f01601f191660200182610c72565b3681526020810190365f83375f60203683010152519020303b1561019557604051906366200bdf60e01b82523360048301525f602483015260448201525f8160648183305af1801561018a57610e005750565b6001600160401b033611610bf1576040516111ab36601f01601f191660200182610c72565b3681526020810190365f83375f60203683010152519020303b1561019557604051906366200bdf60e01b82523360048301527f3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d07602483015260448201525f8160648183305af1801561018a57610e005750565b60ff60255460a01c161561079b5760265461ffff8160601c1690612710821015611291577fea6ab360357af80e85dece316bab3f725d3159c689608e528f72fb21c472ed8d9161ffff606092604051926001600160601b0382168452602084015260701c166040820152a1610b82611bc3565b6040516305519d6f60e51b81526020600482015260146024820152737461726765745574696c697a6174696f6e42707360601b6044820152606490fd5b519063ffffffff8216820361019557565b51906001600160401b038216820361019557565b5f198114610cad5760010190565b60405163c8c4b43d60e01b815260a081600481610b7c5afa801561018a575f906115a3575b6080915001516001600160401b03811690602f5460ff8160e01c161590811561158b575b811561152c575b5061141b575b505060ff602f5460e81c16610b82576001600160401b0360305416905f5b600954831080611411575b156113d35760ff6113aa61139385610cce565b905460039190911b1c6001600160a01b0316611eb2565b1660010160ff8111610cad576113cd9160ff6113c7921690610cc1565b926112f3565b91611375565b50906001600160401b03906009548114602f549060ff60e81b9060e81b169060ff60e81b191617602f55166001600160401b03196030541617603055565b5060408110611380565b5f60c0611426611e4f565b936040519061143482610bd6565b8382526001600160401b0386166020808401919091526040830191909152600160608084018290526080840186905260a08085018790529490930194909452602f805460ff60e81b199690941b67ffffffffffffffff60a01b166001600160e81b03199094169690921b67ffffffffffffffff60601b169590951791909117600160e01b17929092169091555f603055546127109181901c61ffff168201918210610cad576127109161ffff6114ea92166118dd565b046001600160601b03602f549161271061150b8385169284600254166118dd565b0490818082119118021816906001600160601b03191617602f555f80611357565b90506115846001600160601b03600254169161271061157d6001600160401b036301e13380816115746001600160601b0387169682611569611e4f565b9160601c1690611e2f565b160416836118dd565b0490610cc1565b115f611351565b9050826001600160401b038260a01c1614159061134a565b5060a0813d60a011611618575b816115bd60a09383610c72565b810103126101955760809061160f82604051926115d984610c20565b6115e2816112ce565b84526020810151602085015260408101516040850152611604606082016112df565b6060850152016112df565b82820152611326565b3d91506115b0565b9060405163c8c4b43d60e01b815260a081600481610b7c5afa801561018a575f90611896575b6080915001516001600160401b03811690602f5460ff8160e01c161590811561187e575b811561183a575b50611729575b505060ff602f5460e81c1661172557906001600160401b0360305416915f5b60095484108061171c575b156116dd5760ff6116b461139386610cce565b1660010160ff8111610cad576116d79160ff6116d1921690610cc1565b936112f3565b92611696565b50916001600160401b0391506009548114602f549060ff60e81b9060e81b169060ff60e81b191617602f55166001600160401b03196030541617603055565b508281106116a1565b9050565b5f60c0611734611e4f565b936040519061174282610bd6565b8382526001600160401b0386166020808401919091526040830191909152600160608084018290526080840186905260a08085018790529490930194909452602f805460ff60e81b199690941b67ffffffffffffffff60a01b166001600160e81b03199094169690921b67ffffffffffffffff60601b169590951791909117600160e01b17929092169091555f603055546127109181901c61ffff168201918210610cad576127109161ffff6117f892166118dd565b046001600160601b03602f54916127106118198385169284600254166118dd565b0490818082119118021816906001600160601b03191617602f555f80611677565b90506118776001600160601b03600254169161271061157d6001600160401b036301e13380816115746001600160601b0387169682611569611e4f565b115f611671565b9050826001600160401b038260a01c1614159061166a565b5060a0813d60a0116118d5575b816118b060a09383610c72565b81010312610195576080906118cc82604051926115d984610c20565b82820152611646565b3d91506118a3565b81810292918115918404141715610cad57565b81156118fa570490565b634e487b7160e01b5f52601260045260245ffd5b60405161191a81610c05565b602e5460018060a01b038116918281526040602082019265ffffffffffff8160a01c16845260d01c910192818452814210156119995761196e65ffffffffffff929161196884934290610ca0565b906118dd565b93511691511690039065ffffffffffff8211610cad5765ffffffffffff6119969216906118f0565b90565b505050505f90565b60018060a01b0381165f52600460205263ffffffff60405f20916119ce83549360ff8560201c169061202e565b9290931682036119dd57505090565b611996916001600160401b0384169161216d565b6001600160a01b03165f818152600460205260408120905460d01c60ff16158015611bad575b8015611b8f575b610b8457611a2b816122ed565b90602754906001600160601b0382169160601c8290610101819301938454906001600160801b0382169060ff611a6d6001600160401b038560801c16846118dd565b9360c01c16600381101561043a57600114611b6e575b505050506001600160601b038111610f64576001600160a01b038211611b565760609190911b6bffffffffffffffffffffffff19166001600160601b0390911617602755805460ff60c01b1916600160c11b1790556028547f5ddcac8848e9572051be3abf16d4794d20963f2c8926bb72d83237034f8be40691602091611b0b908290610cc1565b602855611b1661190e565b602e80546001600160d01b031916838303928311159092026001600160a01b0316919091174260a01b65ffffffffffff60a01b16179055604051908152a2565b506306dfcc6560e41b5f5260a060045260245260445ffd5b611b7f92939550611b859450610ca0565b92610ca0565b905f808080611a83565b5060ff61010182015460c01c16600381101561043a57600214611a1e565b506001600160801b036101018201541615611a17565b60255460ff8160a01c16158015611dd0575b611dcd57611be1611df1565b6026549061ffff8260601c169161271082028281046127101483151715610cad575f546040516370a0823160e01b81523060048201529390602090859060249082906001600160a01b03165afa93841561018a575f94611d95575b5090611c4e611c7494611c5e93610cc1565b80600111816001180218906118f0565b9061ffff8483039160701c1691811115026118dd565b90612710036127108111610cad57611c8b916118f0565b6001549161ffff8160a81c16908161ffff8560301c160361ffff8111610cad5761ffff16928361ffff0361ffff8111610cad5761ffff16908180821091180218918214611d8f577faaa738a214df2796d5af96c7267388d89ab5d3dfce1793271f7e244740be2f439367ffff000000000000611d5184602096611d0c611e4f565b6002805471ffffffffffffffffffffffffffffffffffff164260d01b6001600160d01b0319161760909290921b67ffffffffffffffff60901b16919091179055610cc1565b60301b169067ffff000000000000191617918260015561ffff60a81b9060a81b169061ffff60a81b19161760255561ffff6040519160301c168152a1565b50505050565b9350906020843d602011611dc5575b81611db160209383610c72565b810103126101955792519290611c4e611c3c565b3d9150611da4565b50565b5061ffff60265460701c16158015611bd5575061ffff8160a81c1615611bd5565b61199660275464496cebb80061157d6001600160601b03831692611e256001600160401b03611e1e611e4f565b16856118dd565b9060601c90610ca0565b906001600160401b03809116911603906001600160401b038211610cad57565b611e816002546001600160401b03611e7761ffff60015460301c166119688460d01c42610ca0565b9160901c16610cc1565b6001600160401b038111611e9b576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b6001600160a01b0381165f81815260046020526040902061010181015490939291906001600160801b03811615908115612003575b50611ffc57611efd60ff855460201c16946122ed565b90611f256001600160401b03611f1e6001600160601b03602f5416956119a1565b168361234d565b916001600160601b03600254166001600160601b03841611611f6c575b5050906001600160601b038092168180821191180218166001600160601b0319602f541617602f55565b603054919250604082901c6001600160c01b0391821601908111610cad576001600160401b039081199060401b169116178060305560401c6127108102908082046127101490151715610cad57611fc1611df1565b90600a820291808304600a1490151715610cad5711611fea57505f6001600160601b0380611f42565b63f78e9e6560e01b5f5260045260245ffd5b505f925050565b60ff915060c01c16600381101561043a57600114155f611ee7565b610100821015610ce65701905f90565b919060ff169182156121655760018101926040516303a56daf60e51b81523060048201528460248201528160448201527f0000000000000000000000000000000000000000000000000000000000000000606482015260405f608483610b7c5afa60403d1416156102c157505f519360205194928515159081612156575b506120c1575b50506001600160401b03169190565b905f915b8183106120d257506120b2565b90919492600184871c16158015612136575b61212c5761211d6001916120f8888561201e565b90549060031b1c5f52600560205266ffffffffffffff60405f205460c01c1690610cc1565b9381871b18955b0191906120c5565b9294600190612124565b50612150612144878461201e565b90549060031b1c6123ea565b156120e4565b60ff91505460281c165f6120ac565b505f91508190565b6001600160a01b03165f818152600460205260408120805463ffffffff85811663ffffffff198316811784559795969495929491168618925b83811c8015612249579060016122069216156122015788811c6001161561220b576121d4816001880161201e565b90549060031b1c877f8e9e9ec9a9955ad2d73436bf98dae0a111631b78c00029b9f4973d4c9073cdd45f80a35b6112f3565b6121a6565b612218816001880161201e565b90549060031b1c877faa83d2ae73881a41861f0a604955dcd924aa035814217fa96b67ea157d20883a5f80a36112f3565b505093949190955016156122e857825f52600460205261226b60405f206122ed565b926122816001600160601b0360025416846118dd565b936127108502948086046127101490151715610cad5764e8d4a51000610b82950481039081111502806122b6575b5050612720565b60207f5b10f3e7864ee186745f5a6d22683eae47b2b416f3dbe9859ccfd7249fac749f91604051908152a25f806122af565b505050565b61010101546001600160801b03811680156123475761232f6001600160401b03612328611996948261231d611e4f565b9160801c1690611e2f565b16826118dd565b600164496cebb8005f19830104019015150290610cc1565b50505f90565b81156123dd5761ffff60015460201c16612710018061271011610cad57612373916118dd565b6305f5e1008102908082046305f5e1001490151715610cad57612710820291820461271003610cad5781156123cb5760016123b96001600160601b03935f1984016118f0565b01901515028180821091180281181690565b634e487b715f5260126020526024601cfd5b50506001600160601b0390565b905f5b825f52600c60205260405f205490811590818092612718575b6125c0575f60e060405161241981610c3b565b8281528260208201528260408201528260608201528260808201528260a08201528260c0820152015260405194631e1df87360e31b8652600486015261010085602481610b7c5afa94851561018a575f95612508575b5080156124f1575b80946020810151600481101561043a57159081156124bc575b50816124b4575b506124ac576124a657916123ed565b505f9150565b506001925050565b90505f612497565b63ffffffff915060a00151167f000000000000000000000000000000000000000000000000000000000000000011155f612490565b506020840151600481101561043a57600114612477565b909450610100813d82116125b8575b816125256101009383610c72565b81010312610195576040519061253a82610c3b565b8051825260208101516004811015610195576125ac9160e0916020850152612564604082016112df565b60408501526060810151606085015261257f608082016112ce565b608085015261259060a082016112ce565b60a08501526125a160c08201610c93565b60c0850152016112ce565b60e0820152935f61246f565b3d9150612517565b5050509060408051916125d38284610c72565b6001835260208301601f198301368237835115610ce65752606081516125f881610c57565b525f80835160051b835194634178e3bb60e01b8652602060048701526020820190602487015e8160448287010152601f801991011660440184610b7c5afa156110bd573d601f1981016020843e8201601f190180825261265781610c57565b8281527f0000000000000000000000000000000000000000000000000000000000000000905f905f94610200815111612702575051916020835160051b8401019260208101925b8484106126af575050505050501590565b835163ffffffff8160601c16606485821091108260a81c16600183600b1a1817176126e9576001600160401b0316019285905b019261269e565b50929585906001601f19848a030160061c1b17966126e2565b5160011c63bb27a8e960e01b5f5260045260245ffd5b508015612406565b9061010182015460ff8160c01c16600381101561043a5760011490811591612790575b50610b8457612754612759926122ed565b61234d565b6001600160601b03602f549116906001600160601b038116821161277b575050565b6bffffffffffffffffffffffff191617602f55565b6001600160801b03915016155f61274356fea164736f6c6343000825000af0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00",
}

// LendTreasury is an auto generated Go binding around an Ethereum contract.
type LendTreasury struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *LendTreasury) GetABI() abi.ABI {
	return c.abi
}

// NewLendTreasury creates a new instance of LendTreasury.
func NewLendTreasury() *LendTreasury {
	parsed, err := LendTreasuryMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &LendTreasury{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *LendTreasury) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(uint256 confirmationDepth) returns()
func (lendTreasury *LendTreasury) PackConstructor(confirmationDepth *big.Int) []byte {
	enc, err := lendTreasury.abi.Pack("", confirmationDepth)
	if err != nil {
		panic(err)
	}
	return enc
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
