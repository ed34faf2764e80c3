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
	ABI: "[{\"inputs\":[{\"internalType\":\"address\",\"name\":\"custody\",\"type\":\"address\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"}],\"name\":\"AddressEmptyCode\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"AlreadyCredited\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"BatchTooLargeForMask\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"debtLimit\",\"type\":\"uint256\"}],\"name\":\"DebtCeilingExceeded\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"debtLimit\",\"type\":\"uint256\"}],\"name\":\"DebtLimitExceeded\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositNotSpendable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"minValue\",\"type\":\"uint64\"}],\"name\":\"DepositTooSmall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"implementation\",\"type\":\"address\"}],\"name\":\"ERC1967InvalidImplementation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ERC1967NonPayable\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"EnforcedPause\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ExpectedPause\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"confirmations\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"required\",\"type\":\"uint256\"}],\"name\":\"InsufficientConfirmations\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"poolBalance\",\"type\":\"uint256\"}],\"name\":\"InsufficientLiquidity\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidInitialization\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"module\",\"type\":\"address\"}],\"name\":\"InvalidModule\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"string\",\"name\":\"name\",\"type\":\"string\"}],\"name\":\"InvalidParameter\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"InvalidPayeeScript\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"KeyRetired\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"remainingSeconds\",\"type\":\"uint256\"}],\"name\":\"LiquidationGracePeriod\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"NoDebt\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"NotDepositOwner\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NotInitializing\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"OutputNotFound\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"}],\"name\":\"OutputNotObservable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"name\":\"OutputSpent\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"PinCatchingUp\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"PositionFull\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"liquidationThreshold\",\"type\":\"uint256\"}],\"name\":\"PositionHealthy\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"repayment\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxRepayment\",\"type\":\"uint256\"}],\"name\":\"RepaymentAboveMaximum\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"token\",\"type\":\"address\"}],\"name\":\"SafeERC20FailedOperation\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"ScriptMismatch\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"age\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxAge\",\"type\":\"uint256\"}],\"name\":\"StalePin\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"age\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxAge\",\"type\":\"uint256\"}],\"name\":\"StalePrice\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"UUPSUnauthorizedCallContext\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"slot\",\"type\":\"bytes32\"}],\"name\":\"UUPSUnsupportedProxiableUUID\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"}],\"name\":\"UnexpectedDepositState\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"UnknownDeposit\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"UnknownKeyVersion\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroAccount\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroAmount\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"BadDebtDetected\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"Borrowed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"CollateralChecked\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"DebtWrittenOff\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"}],\"name\":\"DepositCredited\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositEvicted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositImpaired\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositReinstated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"DepositReleased\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositRestored\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"liquidator\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"repayment\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"DepositSeized\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"version\",\"type\":\"uint64\"}],\"name\":\"Initialized\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Paused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"index\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"payeeValue\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"surplusValue\",\"type\":\"uint64\"}],\"name\":\"PayoutCreated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint64[]\",\"name\":\"collaterals\",\"type\":\"uint64[]\"}],\"name\":\"PositionsAudited\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"payer\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"Repaid\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Unpaused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"implementation\",\"type\":\"address\"}],\"name\":\"Upgraded\",\"type\":\"event\"},{\"stateMutability\":\"nonpayable\",\"type\":\"fallback\"},{\"inputs\":[],\"name\":\"UPGRADE_INTERFACE_VERSION\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"}],\"name\":\"auditPositions\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"borrow\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"checkCollateral\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"claimDeposit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getDeposit\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"getDepositScript\",\"outputs\":[{\"internalType\":\"bytes\",\"name\":\"\",\"type\":\"bytes\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"getPosition\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"debtLimit\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"badDebt\",\"type\":\"uint256\"},{\"internalType\":\"bool\",\"name\":\"liquidatable\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView[]\",\"name\":\"deposits\",\"type\":\"tuple[]\"}],\"internalType\":\"structPositionView\",\"name\":\"result\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"uint256\",\"name\":\"maxRepayment\",\"type\":\"uint256\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"}],\"name\":\"liquidate\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"listPositions\",\"outputs\":[{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"debtLimit\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"badDebt\",\"type\":\"uint256\"},{\"internalType\":\"bool\",\"name\":\"liquidatable\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView[]\",\"name\":\"deposits\",\"type\":\"tuple[]\"}],\"internalType\":\"structPositionView[]\",\"name\":\"positions\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"paused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"proxiableUUID\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"reinstateDeposit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"}],\"name\":\"releaseSmallOutput\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"maxAmount\",\"type\":\"uint256\"}],\"name\":\"repay\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"}],\"name\":\"requestRelease\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint96\",\"name\":\"grantWei\",\"type\":\"uint96\"},{\"internalType\":\"uint64\",\"name\":\"minCollateralValue\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"maxDailyCount\",\"type\":\"uint32\"}],\"internalType\":\"structGasGrantTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"name\":\"updateGasGrantTerms\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newImplementation\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"data\",\"type\":\"bytes\"}],\"name\":\"upgradeToAndCall\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"neededRole\",\"type\":\"bytes32\"}],\"name\":\"AccessControlUnauthorizedAccount\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"AlreadyMigrated\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"minValue\",\"type\":\"uint64\"}],\"name\":\"CollateralTooSmallForGrant\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"GasAlreadyGranted\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"GasGrantsExhausted\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidMerkleProof\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"feeValue\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"maxValue\",\"type\":\"uint64\"}],\"name\":\"InvalidMigrationFee\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"PayoutNotReissuable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"PayoutNotSettled\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"PositionLiquidatable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"UnknownPayout\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"AccountRegistered\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"index\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"revertData\",\"type\":\"bytes\"}],\"name\":\"BatchItemRefused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"successorTxid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"feeValue\",\"type\":\"uint64\"}],\"name\":\"DepositMigrated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"withdrawnWei\",\"type\":\"uint256\"}],\"name\":\"GasBudgetWithdrawn\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"grantWei\",\"type\":\"uint256\"}],\"name\":\"GasGranted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint96\",\"name\":\"grantWei\",\"type\":\"uint96\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"minCollateralValue\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"maxDailyCount\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"addedWei\",\"type\":\"uint256\"}],\"name\":\"GasGrantsConfigured\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"index\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"transaction\",\"type\":\"bytes\"}],\"name\":\"PaymentAnnounced\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"externalBlockHash\",\"type\":\"bytes32\"}],\"name\":\"PayoutRefreshed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"PayoutReissued\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"enumPayoutStatus\",\"name\":\"status\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"externalBlockHash\",\"type\":\"bytes32\"}],\"name\":\"PayoutSettled\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"announcePayments\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"internalType\":\"structDepositClaim[]\",\"name\":\"claims\",\"type\":\"tuple[]\"}],\"name\":\"claimDeposits\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"claimFirstDeposit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getGasGrants\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint96\",\"name\":\"grantWei\",\"type\":\"uint96\"},{\"internalType\":\"uint64\",\"name\":\"minCollateralValue\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"maxDailyCount\",\"type\":\"uint32\"}],\"internalType\":\"structGasGrantTerms\",\"name\":\"terms\",\"type\":\"tuple\"},{\"internalType\":\"uint256\",\"name\":\"budgetWei\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"remainingCount\",\"type\":\"uint256\"}],\"internalType\":\"structGasGrantsView\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getPayment\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"transaction\",\"type\":\"bytes\"},{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint8\",\"name\":\"surplusKeyVersion\",\"type\":\"uint8\"}],\"internalType\":\"structPaymentView\",\"name\":\"payment\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getPayout\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView\",\"name\":\"deposit\",\"type\":\"tuple\"},{\"internalType\":\"enumPayoutStatus\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"payeeValue\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"surplusScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"surplusValue\",\"type\":\"uint64\"}],\"internalType\":\"structPayoutView\",\"name\":\"result\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPayoutCount\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"getRegistration\",\"outputs\":[{\"components\":[{\"internalType\":\"bool\",\"name\":\"isRegistered\",\"type\":\"bool\"},{\"internalType\":\"bool\",\"name\":\"hasGasGrant\",\"type\":\"bool\"}],\"internalType\":\"structRegistration\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"uint256\",\"name\":\"maxRepayment\",\"type\":\"uint256\"}],\"internalType\":\"structSeizure[]\",\"name\":\"seizures\",\"type\":\"tuple[]\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"}],\"name\":\"liquidateDeposits\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"listPayments\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"transaction\",\"type\":\"bytes\"},{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint8\",\"name\":\"surplusKeyVersion\",\"type\":\"uint8\"}],\"internalType\":\"structPaymentView[]\",\"name\":\"payments\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"listPayouts\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView\",\"name\":\"deposit\",\"type\":\"tuple\"},{\"internalType\":\"enumPayoutStatus\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"payeeValue\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"surplusScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"surplusValue\",\"type\":\"uint64\"}],\"internalType\":\"structPayoutView[]\",\"name\":\"payouts\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"listRegisteredAccounts\",\"outputs\":[{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"uint56\",\"name\":\"feeValue\",\"type\":\"uint56\"}],\"name\":\"migrateDeposit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"transactionIndex\",\"type\":\"uint32\"},{\"internalType\":\"bytes32[]\",\"name\":\"branch\",\"type\":\"bytes32[]\"}],\"name\":\"provePayout\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"}],\"name\":\"recordPayouts\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"refreshPayout\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"}],\"name\":\"registerAccounts\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"reissuePayout\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"addresspayable\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"withdrawnWei\",\"type\":\"uint256\"}],\"name\":\"withdrawGasBudget\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"AccessControlBadConfirmation\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"minFeeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxFeeRate\",\"type\":\"uint16\"}],\"name\":\"FeeRateOutOfBounds\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"ForcedPriceNotApproved\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidCustodianKey\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"NotVault\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"OperationAlreadyScheduled\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"},{\"internalType\":\"uint256\",\"name\":\"remainingSeconds\",\"type\":\"uint256\"}],\"name\":\"OperationNotReady\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"OperationNotScheduled\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ParametersChanged\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"}],\"name\":\"PositionHasCollateral\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"referencePrice\",\"type\":\"uint256\"}],\"name\":\"PriceChangeTooLarge\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"TooManyFeeders\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"TooManyOperations\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"vault\",\"type\":\"address\"}],\"name\":\"VaultExists\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"VaultNotOpen\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"publicKey\",\"type\":\"bytes\"}],\"name\":\"CustodianKeyAdded\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"minFeeRate\",\"type\":\"uint16\"},{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"maxFeeRate\",\"type\":\"uint16\"}],\"name\":\"FeeRateUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"feeder\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"ForcedPriceApproved\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"}],\"name\":\"InterestRateUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"bool\",\"name\":\"retired\",\"type\":\"bool\"}],\"name\":\"KeyRetirementUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint16\",\"name\":\"maxChangeBps\",\"type\":\"uint16\"}],\"name\":\"MaxPriceChangeUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"OperationCanceled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"OperationExecuted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint48\",\"name\":\"readyAt\",\"type\":\"uint48\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"input\",\"type\":\"bytes\"}],\"name\":\"OperationScheduled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"indexed\":false,\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"ParametersUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"funder\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"PoolFunded\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"PoolWithdrawn\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint8\",\"name\":\"quorum\",\"type\":\"uint8\"}],\"name\":\"PriceQuorumUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"feeder\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"PriceReported\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"PriceUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"previousAdminRole\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"newAdminRole\",\"type\":\"bytes32\"}],\"name\":\"RoleAdminChanged\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"RoleGranted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"RoleRevoked\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"delay\",\"type\":\"uint32\"}],\"name\":\"TimelockUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"vault\",\"type\":\"address\"}],\"name\":\"VaultCreated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"vault\",\"type\":\"address\"}],\"name\":\"VaultOpened\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint96\",\"name\":\"debtCeiling\",\"type\":\"uint96\"},{\"internalType\":\"uint16\",\"name\":\"targetUtilizationBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxPremiumBps\",\"type\":\"uint16\"}],\"indexed\":false,\"internalType\":\"structVaultTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"name\":\"VaultTermsUpdated\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"DEFAULT_ADMIN_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"GUARDIAN_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"PAUSER_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"PRICE_FEED_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"TREASURER_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"UPGRADER_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"}],\"name\":\"addAccounts\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"publicKey\",\"type\":\"bytes\"}],\"name\":\"addCustodianKey\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"approveForcedPrice\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"inputHash\",\"type\":\"bytes32\"}],\"name\":\"authorizeUpgrade\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"name\":\"cancelOperation\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"completeUpgrade\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"countDebts\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"forcePrice\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"fundPool\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"getCustodianKey\",\"outputs\":[{\"internalType\":\"bytes\",\"name\":\"\",\"type\":\"bytes\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getFeeRate\",\"outputs\":[{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"minFeeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxFeeRate\",\"type\":\"uint16\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getKeyVersion\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getMaxPriceChange\",\"outputs\":[{\"internalType\":\"uint16\",\"name\":\"maxChangeBps\",\"type\":\"uint16\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getParameters\",\"outputs\":[{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPrice\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"},{\"internalType\":\"uint64\",\"name\":\"age\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPriceQuorum\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"}],\"name\":\"getRoleAdmin\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getTimelock\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"delay\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getToken\",\"outputs\":[{\"internalType\":\"contractIERC20\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getVault\",\"outputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"vault\",\"type\":\"address\"},{\"internalType\":\"bool\",\"name\":\"isOpen\",\"type\":\"bool\"},{\"internalType\":\"uint256\",\"name\":\"poolBalance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"totalDebt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"writtenOffDebt\",\"type\":\"uint256\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"components\":[{\"internalType\":\"uint96\",\"name\":\"debtCeiling\",\"type\":\"uint96\"},{\"internalType\":\"uint16\",\"name\":\"targetUtilizationBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxPremiumBps\",\"type\":\"uint16\"}],\"internalType\":\"structVaultTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"internalType\":\"structVaultView\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getVersion\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"grantRole\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"hasRole\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"operator\",\"type\":\"address\"},{\"internalType\":\"contractIERC20\",\"name\":\"token\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"custodianKey\",\"type\":\"bytes\"},{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"initialize\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"isKeyRetired\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"listOperations\",\"outputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"uint48\",\"name\":\"readyAt\",\"type\":\"uint48\"},{\"internalType\":\"uint48\",\"name\":\"expiresAt\",\"type\":\"uint48\"},{\"internalType\":\"bytes\",\"name\":\"input\",\"type\":\"bytes\"}],\"internalType\":\"structOperation[]\",\"name\":\"operations\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"vault\",\"type\":\"address\"}],\"name\":\"openVault\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"payLender\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"callerConfirmation\",\"type\":\"address\"}],\"name\":\"renounceRole\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"expectedHash\",\"type\":\"bytes32\"},{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"replaceParameters\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"revokeRole\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"input\",\"type\":\"bytes\"}],\"name\":\"scheduleOperation\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"operationId\",\"type\":\"bytes32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint16\",\"name\":\"feeRate\",\"type\":\"uint16\"}],\"name\":\"setFeeRate\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint16\",\"name\":\"minFeeRate\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxFeeRate\",\"type\":\"uint16\"}],\"name\":\"setFeeRateBounds\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"retired\",\"type\":\"bool\"}],\"name\":\"setKeyRetired\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint16\",\"name\":\"maxChangeBps\",\"type\":\"uint16\"}],\"name\":\"setMaxPriceChange\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"setParameters\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"setPrice\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"quorum\",\"type\":\"uint8\"}],\"name\":\"setPriceQuorum\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"delay\",\"type\":\"uint32\"}],\"name\":\"setTimelock\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint96\",\"name\":\"debtCeiling\",\"type\":\"uint96\"},{\"internalType\":\"uint16\",\"name\":\"targetUtilizationBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"maxPremiumBps\",\"type\":\"uint16\"}],\"internalType\":\"structVaultTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"name\":\"setVaultTerms\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes4\",\"name\":\"interfaceId\",\"type\":\"bytes4\"}],\"name\":\"supportsInterface\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"unpause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"updateInterestRate\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"withdrawPool\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"writeOffDebt\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"}]",
	ID:  "DolmenLend",
	Bin: "0x60c03461013257601f6142ed38819003918201601f19168301916001600160401b038311848410176101365780849260209460405283398101031261013257516001600160a01b038116808203610132575f5160206142cd5f395f51905f525460ff8160401c16610123576002600160401b03196001600160401b038216016100cd575b50813b156100bb57506080523060a052604051614182908161014b823960805181613a9b015260a0518181816115d301526116760152f35b635c93ff2f60e11b5f5260045260245ffd5b6001600160401b0319166001600160401b039081175f5160206142cd5f395f51905f52556040519081527fc7f505b2f371ae2175ee4913f4499e1f2633a7b5936321eed1cdaeb6115181d290602090a15f610083565b63f92ee8a960e01b5f5260045ffd5b5f80fd5b634e487b7160e01b5f52604160045260245ffdfe6080604052600436101561004f575b3461004b5761004361001f36612179565b61002c6040519182612158565b368152365f60208301375f60203683010152613a90565b602081519101f35b5f80fd5b5f5f3560e01c806316c1973914611f365780631d48359914611ef557806322867d7814611e1a578063383a185214611cff57806347f3985e146118ea5780634b82529b146118515780634f1ef2861461162757806352d1902d146115c05780635c975abb1461157e578063613f3b5614610d7d5780637a86983f14610d455780638606c38314610c125780638b6521d014610a41578063ad3cb1cc146109f5578063bdbc289314610658578063c2ae8c1814610455578063c5ebeaec146101a35763ee36930414610120575061000e565b60603660031901126101a057604051633b8da4c160e21b60208201526004356001600160601b03811680910361019e576024820152602435906001600160401b03821680920361019e5761019a91604482015263ffffffff6101806120d8565b16606482015260648152610195608482612158565b613a90565b5080f35b825b80fd5b50346101a05760203660031901126101a0576004356101c06135df565b6101c8612bf1565b3382526004602052604082206101dd33612c96565b6101e68261261f565b8381019081101590815f19910218025f19189161020c6001600160401b038316846130f4565b610101810160ff815460c01c1660038110156104415791849160026102379414610430575b506128bc565b83549160ff8360d01c168061041c575b6103a7575b604080518581526001600160401b0393909316602084015282015233907f936d0a8691c1e40bde3fc1ebca6e8daf841f80768bba037dc679b60ef96c010e90606090a28115610398576040516370a0823160e01b81523060048201526001600160a01b03919091169190602081602481865afa90811561038d578491610357575b5080821161033f57506040519063a9059cbb60e01b84523360045260245260208360448180865af190600184511482161561031f575b501561030d575080f35b635274afe760e01b8252600452602490fd5b60018215166103375750813b15153d1516165f610303565b3d84823e3d90fd5b63a17e11d560e01b8452600491909152602452604482fd5b90506020813d602011610385575b8161037260209383612158565b8101031261038157515f6102cd565b8380fd5b3d9150610365565b6040513d86823e3d90fd5b631f2a200560e01b8352600483fd5b6103ec60275464496cebb8006103e56001600160601b038316926103db6001600160401b036103d4613afb565b168561260c565b9060601c906123e1565b0490612469565b6001600160601b03602654169081811161040757505061024c565b639b8508a360e01b8752600452602452604485fd5b506001600160601b03602654161515610247565b805460ff60c01b191690555f610231565b634e487b7160e01b87526021600452602487fd5b50346101a05760203660031901126101a0576004356104726135df565b61047a613987565b61048381612de6565b5060078110156106445780600361049a92146123ee565b6104ac816104a781612e74565b612411565b808252600560205260408220805460018060a01b038116905f90825f52600460205260405f209260ff845460201c1615610636575b602060ff8554821c1614610595575b50508361052061050a60ff855460201c166001860161225d565b819391549060031b91821b915f19901b19161790565b905560ff825460201c169060ff82146105815750815464ff000000001916600190910160201b64ff0000000016179055546001600160a01b03167fc3e8e74c266ef36c2f0b83e1e05dfce30489bbf7508716b82c652ad9ead650608380a380f35b634e487b7160e01b81526011600452602490fd5b6106139192506105b366ffffffffffffff5f9460c01c168583613e18565b90805f52600460205260405f20906105ce836001840161225d565b90549060031b1c907f7e98e62ba0b7edfd0ef8ff958b69bb043fe3aa7aa5936703bc8beba1618fc5715f80a3805463ffffffff16821c60011615155b61061a57613054565b5f806104f0565b805466ff00000000000019166601000000000000178155613054565b61063f81613da1565b6104e1565b634e487b7160e01b83526021600452602483fd5b50346101a05760803660031901126101a0576004359060ff82169182810361004b57602435926106866120d8565b906064356001600160401b0381116109f1576106a69036906004016120ab565b9390926106b1612bb5565b6106b9613987565b6106c1612221565b63ffffffff821693630409572560e31b825288600483015284602483015261010082604481610b7c5afa6101003d1416156109e55760208201948551600481101561095a57156109cf575081519460408301918251956001600160401b0387169666ffffffffffffff88116109b7575f898152600560205260409020546001600160a01b0316806109a157506040519061075a826120eb565b3382528d602083019063ffffffff60e01b9060e01b16815266ffffffffffffff604084019216825260608301908582528b5f52600560205260405f209360018060a01b039060018060a01b03905116166001600160601b0360a01b855416178455519183549066ffffffffffffff60c01b905160c01b169160ff60f81b905160f81b169263ffffffff60a01b9063ffffffff60a01b9060401c16169060018060a01b0316171717905560205f8161081660608901519433612760565b604051918183925191829101835e8101838152039060025afa15610996575f510361098057805f52600b60205260ff60405f20541661096e575051600481101561095a57600163ffffffff60e085015116910361094857505060c0810151156109395763ffffffff60a06064925b015116818110610924575050957fcaf2883a9db2991eb3e44c80db13bcefa37d6aa79d37c6a6a70edb5bb8dc3751839261092197986108d3856001600160401b0360015460801c1684106124a6565b6040805194855263ffffffff9190911660208501526001600160401b0391909116908301523391606090a361090733612c96565b338652600460205261091b6040872061261f565b91613164565b80f35b6322c53f1f60e01b5f5260045260245260445ffd5b63ffffffff60a0600692610884565b63b6b4226360e01b5f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffd5b6346dd0e5b60e01b5f5260045260245ffd5b633c2d404560e21b5f523360045260245260445ffd5b6040513d5f823e3d90fd5b89633850f4f760e11b5f5260045260245260445ffd5b876306dfcc6560e41b5f52603860045260245260445ffd5b8963d8e9295160e01b5f5260045260245260445ffd5b3d5f6040513e3d604051fd5b8480fd5b50346101a057806003193601126101a057610a3d604051610a17604082612158565b60058152640352e302e360dc1b6020820152604051918291602083526020830190612087565b0390f35b50346101a05760403660031901126101a05760043590602435600954838103908111150290818082109118021891610a788361220a565b91610a866040519384612158565b838352610a928461220a565b602084019490601f1901368637610aa88161220a565b92610ab66040519485612158565b818452601f19610ac58361220a565b01835b818110610bf1575050825b828110610b835750505060405193849360408501906040865251809152606085019190835b818110610b61575050508381036020850152825190818152602081016020808460051b840101950193915b838310610b305786860387f35b919395509193602080610b4f600193601f198682030187528951611ff4565b97019301930190928695949293610b23565b82516001600160a01b0316845287965060209384019390920191600101610af8565b80610b9d610b98600193859a9798999a612469565b612476565b838060a01b0391549060031b1c16610bb5828a61227a565b52610bd0828060a01b03610bc9838b61227a565b511661228e565b610bda828961227a565b52610be5818861227a565b50019594939295610ad3565b602090610c0198959697986121ca565b82828a010152019695949396610ac8565b50346101a05760203660031901126101a057600435906001600160401b0382116101a057366023830112156101a0578160040135906001600160401b0382116101a0573660248360051b850101116101a05781600201908160021161058157610c93610c7d8361220a565b92610c8b6040519485612158565b80845261220a565b6020830190601f1901368237825160011015610d31578360408401526020610cba8461226d565b52815b84811015610d0457600581901b868101602401356001600160a01b03811681036109f1579060606001600160401b03610cf860019594612c96565b16918701015201610cbd565b507fc1ff4e0ce2c8d512d385009fa946100422d20cc93afd706c30e4a7357b190ea491925160051b90a180f35b634e487b7160e01b5f52603260045260245ffd5b50346101a05760203660031901126101a057610d5f612221565b50610100610d6e6004356126bf565b610d7b6040518092611f84565bf35b50346101a05760603660031901126101a0576024356004356044356001600160401b03811161038157610db49036906004016120ab565b610dbf9391936135df565b610dc7613641565b600563ffffffff60015460401c1604610dde613987565b6001546040805163b4fff64560e01b815291901c63ffffffff166004820152602081602481610b7c5afa5f9181611542575b506114df575b50508285526005602052604085209060405191610e32836120eb565b5494610e7660018060a01b03871680855263ffffffff60e01b8860401b166020860152604085019766ffffffffffffff8160c01c16895260f81c6060860152612c96565b90610e8086612de6565b929060078110156114cb57806001610e9892146123ee565b84516001600160a01b0316895260046020526040892092610eb88461261f565b93610ed561ffff60015460101c166001600160401b038516613b64565b808611156114b45750610f0a92610ef766ffffffffffffff93610f0193613054565b828b51169061242b565b985116836136ad565b92909580871161149d575090610f2386610f9d936123e1565b9360018060a01b038651168a526004602052610f428560408c206128bc565b8551604080518981526001600160401b038c16602082015290810187905233918a916001600160a01b03909116907f50578bcd0c2b88b6a3d9e760dc96f42379104e6dae84a2f3f0ad560405871e9490606090a43691612194565b95610fa787613f16565b8751901561148b5750855f52600660205260405f20916003545f198101908111611477575f5460a01c61ffff168061147157506005905b845460889190911b60ff60881b16604884901b70ffffffffffffffff000000000000000000164360081b68ffffffffffffffff001671ffffffffffffffffffffffffffffffffffff199093169290921760051761ffff60d01b1916919091171760d09190911b61ffff60d01b16178355959687969061105b612221565b60015b15611075575b505f61106f8a613cb4565b9061105e565b6020810151600481101561095a57158061145a575b611064578a99505f60206040516110a08161213d565b8281520152602081018051600481101561095a57600114908115611444575b5190600482101561095a5715611432575063ffffffff6080820151169060405191631900987360e01b835260048301525f82602481610b7c5afa918215610996575f926113b1575b5060208291516040519061111a8261213d565b815201526001850155805191600285016001600160401b0384116112bc5789936111448254613778565b601f8111611352575b506020601f82116001146112db5791816111ee94925f5160206141565f395f51905f5296945f916112d0575b508160011b915f199060031b1c19161790555b6001600160401b036111d260075498875f52600560205266ffffffffffffff6111c78160405f205460c01c16925492858460481c169061242b565b9160901c169061242b565b91816040519586958b8752608060208801526080870190612087565b931660408501521660608301520390a2600160401b8210156112bc576109219561122461050a846001611243960160075561248e565b905583516001600160401b0391909116906001600160a01b03166137b0565b15158061127e575b611265575b508254309033906001600160a01b0316612b23565b51611278906001600160a01b0316613810565b83611250565b5080516001600160a01b031684526004602090815260408520549081901c60ff161590816112ad575b5061124b565b60ff915060301c1615856112a7565b634e487b7160e01b5f52604160045260245ffd5b90508401518f611179565b601f19821690835f52805f20915f5b8181106113375750925f5160206141565f395f51905f52969492600192826111ee98961061131f575b5050811b01905561118c565b8601515f1960f88460031b161c191690558f80611313565b8288015184558e9850600190930192602092830192016112ea565b8181111561114d57909180939495505f5260205f20601f830160051c90602084106113a9575b8c9695949392601f0160051c82900391015f5b82811061139957505061114d565b5f818301558d975060010161138b565b5f9150611378565b91503d805f843e6113c28184612158565b82019160408184031261004b578051906020810151906001600160401b03821161004b57019280601f8501121561004b578351936113ff85612179565b9161140d6040519384612158565b8583526020868301011161004b57845f92602096878094018483015e01015291611107565b635e75247960e01b5f5260045260245ffd5b80915051600481101561095a57600214906110bf565b50985f52600c60205260405f20549889151561108a565b90610fde565b634e487b7160e01b5f52601160045260245ffd5b633e95cb7560e01b5f5260045260245ffd5b631f317fa160e21b8a526004879052602452604489fd5b6301f7d11160e21b8c52600486905260245260448bfd5b634e487b7160e01b8a52602160045260248afd5b6001600160401b031690428211611533576114fa9082612469565b9015158061152a575b61150d5780610e16565b6115189042906123e1565b63b7e92b5560e01b5f5260045260245ffd5b50428111611503565b633987887560e21b5f5260045ffd5b9091506020813d602011611576575b8161155e60209383612158565b8101031261004b5761156f90612bdd565b905f610e10565b3d9150611551565b50346101a057806003193601126101a057602060ff7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f0330054166040519015158152f35b50346101a057806003193601126101a0577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031630036116185760206040515f5160206141365f395f51905f528152f35b63703e46dd60e11b8152600490fd5b604036600319011261004b5761163b611f6e565b6024356001600160401b03811161004b573660238201121561004b5761166b903690602481600401359101612194565b906001600160a01b037f00000000000000000000000000000000000000000000000000000000000000001630811490811561182f575b50611820576116fb6116b236612179565b6116bf6040519182612158565b3681526020810190365f83375f602036830101525190206040519063e805072560e01b6020830152602482015260248152610195604482612158565b506040516352d1902d60e01b81526001600160a01b0382169290602081600481875afa5f91816117ec575b5061173e5783634c9c8ce360e01b5f5260045260245ffd5b805f5160206141365f395f51905f528592036117da5750823b156117c8575f5160206141365f395f51905f5280546001600160a01b031916821790557fbc7cd75a20ee27fd9adebab32041f755214dbc6bffa90cc0225b39da2e5c2d3b5f80a28051156117b0576117ae916140a9565b005b5050346117b957005b63b398979f60e01b5f5260045ffd5b634c9c8ce360e01b5f5260045260245ffd5b632a87526960e21b5f5260045260245ffd5b9091506020813d602011611818575b8161180860209383612158565b8101031261004b57519085611726565b3d91506117fb565b63703e46dd60e11b5f5260045ffd5b5f5160206141365f395f51905f52546001600160a01b031614159050836116a1565b3461004b57602036600319011261004b57602061186c611f6e565b61187581612c96565b9060018060a01b0316805f52600483527f07a83e864616c7519d975eef539d942e8fc54565c83ed9957e5139fad56aaad66118d66118b560405f2061261f565b604080516001600160401b0387168152602081019290925290918291820190565b0390a26001600160401b0360405191168152f35b3461004b57608036600319011261004b57611903611f6e565b61190b612077565b906044359160643563ffffffff81169384820361004b5761192a6135df565b6001600160a01b038416938415611cf0576001600160401b0360015460801c16611952613987565b61195a612221565b90630409572560e31b825283600483015287602483015261010082604481610b7c5afa6101003d1416156109e55760208201978851600481101561095a5715611cda575081519760408301908151976001600160401b0389169866ffffffffffffff8a11611cc2575f8c8152600560205260409020546001600160a01b031680611cac57506040518c92916119ee826120eb565b8c825260e08a901b6001600160e01b031916602080840191825266ffffffffffffff92909216604080850191825260ff861660608087018281525f998a5260058752838a2097519551945190519490931c63ffffffff60a01b166001600160a01b03959095169490941760c09290921b66ffffffffffffff60c01b169190911760f89290921b6001600160f81b03191691909117909355880151919391929091908290611a9b908b612760565b604051918183925191829101835e8101838152039060025afa15610996575f5103611c9657805f52600b60205260ff60405f20541661096e575051600481101561095a57600163ffffffff60e08601511691036109485750906001600160401b03611b0b92511681811015613139565b60c081015115611c875763ffffffff60a06064925b015116818110610924575050845f52600460205260405f20809160ff825460201c1615611c79575b85602060ff8454821c1614611bff575b5050611b7261050a60ff89935460201c166001850161225d565b905560ff815460201c169360ff851461147757611bcc611bfa9260017fcaf2883a9db2991eb3e44c80db13bcefa37d6aa79d37c6a6a70edb5bb8dc3751970164ff0000000082549160201b169064ff000000001916179055565b6040519384938491604091949363ffffffff6001600160401b03926060860197865216602085015216910152565b0390a3005b611c719282611c13611c18948b3314613619565b613e18565b865f52600460205260405f20611c31826001830161225d565b90549060031b1c887f7e98e62ba0b7edfd0ef8ff958b69bb043fe3aa7aa5936703bc8beba1618fc5715f80a3805463ffffffff16821c600116151561060a565b808785611b58565b611c8281613da1565b611b48565b63ffffffff60a0600692611b20565b89633c2d404560e21b5f5260045260245260445ffd5b8c633850f4f760e11b5f5260045260245260445ffd5b896306dfcc6560e41b5f52603860045260245260445ffd5b8463d8e9295160e01b5f5260045260245260445ffd5b63bfcf3c0b60e01b5f5260045ffd5b3461004b57604036600319011261004b576004356024356001600160401b03811161004b57611d329036906004016120ab565b90611d3b612bb5565b611d43612bf1565b611d4c33612c96565b92611d5681612de6565b5f8381526005602052604090208054929691926001600160a01b0316338103611e085750335f52600460205260405f2092600788101561095a576117ae9760018103611de157509166ffffffffffffff611dc292611db7611dc89587613054565b5460c01c169061242b565b9161261f565b91611ddc6001600160401b038316846130f4565b613164565b611dc893949250611df69150600381146123ee565b611e03846104a781612e74565b61261f565b6376f35bdf60e11b5f5260045260245ffd5b3461004b57604036600319011261004b57611e33611f6e565b602435908115611ee6576001600160a01b03165f818152600460205260409020909190611e5f8161261f565b918215611ed35760606117ae9492611eac611ea58487807fe62a777dbd48d3912f68a1b9445813ee02bc3ac18b97dc129ca462cc77bb641b9710911802871880976123e1565b80926128bc565b604051903382528560208301526040820152a25f54309033906001600160a01b0316612b23565b8363079a95db60e11b5f5260045260245ffd5b631f2a200560e01b5f5260045ffd5b3461004b57604036600319011261004b57610a3d611f22611f14611f6e565b611f1c612077565b90612760565b604051918291602083526020830190612087565b3461004b57602036600319011261004b57610a3d611f5a611f55611f6e565b61228e565b604051918291602083526020830190611ff4565b600435906001600160a01b038216820361004b57565b805182526020810151602083015263ffffffff604082015116604083015260018060a01b0360608201511660608301526001600160401b03608082015116608083015260ff60a08201511660a083015260c0810151600781101561095a5760c083015260e0908101511515910152565b602060e060a060c08501936001600160401b0381511686528381015184870152604081015160408701526060810151606087015260808101511515608087015201519360c060a08201528451809452019201905f5b8181106120565750505090565b90919260206101008261206c6001948851611f84565b019401929101612049565b6024359060ff8216820361004b57565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b9181601f8401121561004b578235916001600160401b03831161004b576020838186019501011161004b57565b6044359063ffffffff8216820361004b57565b608081019081106001600160401b038211176112bc57604052565b61010081019081106001600160401b038211176112bc57604052565b602081019081106001600160401b038211176112bc57604052565b604081019081106001600160401b038211176112bc57604052565b90601f801991011681019081106001600160401b038211176112bc57604052565b6001600160401b0381116112bc57601f01601f191660200190565b9291926121a082612179565b916121ae6040519384612158565b82948184528183011161004b578281602093845f960137010152565b6040519060c082018281106001600160401b038211176112bc57604052606060a0835f81525f60208201525f60408201525f838201525f60808201520152565b6001600160401b0381116112bc5760051b60200190565b6040519061222e82612106565b5f60e0838281528260208201528260408201528260608201528260808201528260a08201528260c08201520152565b610100821015610d315701905f90565b805115610d315760200190565b8051821015610d315760209160051b010190565b906122976121ca565b9160018060a01b03165f52600460205260405f2060ff815460201c16926001600160401b036122c685846124e4565b501681526122d38261261f565b602082019081526122f56001600160401b0383511661ffff6001541690613b64565b604083015261231081516001600160401b0384511690612682565b6060830152516123346001600160401b0383511661ffff60015460101c1690613b64565b1060808201526123438461220a565b936123516040519586612158565b808552612360601f199161220a565b015f5b8181106123c457505060a0810193845260015f9201915b8451518110156123be57806123b7816123a46123986001958861225d565b90549060031b1c6126bf565b8851906123b1838361227a565b5261227a565b500161237a565b50925050565b6020906123d2959495612221565b82828901015201939293612363565b9190820391821161147757565b156123f65750565b6329d78b3b60e21b5f52600781101561095a5760045260245ffd5b156124195750565b630128276f60e31b5f5260045260245ffd5b906001600160401b03809116911603906001600160401b03821161147757565b8115612455570490565b634e487b7160e01b5f52601260045260245ffd5b9190820180921161147757565b600954811015610d315760095f5260205f2001905f90565b600754811015610d315760075f5260205f2001905f90565b156124ae5750565b631909581760e21b5f5260045260245ffd5b90600381101561095a57815460ff60c01b191660c09190911b60ff60c01b16179055565b919060ff169182156126045760018101926040516303a56daf60e51b81523060048201528460248201528160448201526006606482015260405f608483610b7c5afa60403d1416156125fc57505f5193602051949285151590816125ed575b50612558575b50506001600160401b03169190565b905f915b8183106125695750612549565b90919492600184871c161580156125cd575b6125c3576125b460019161258f888561225d565b90549060031b1c5f52600560205266ffffffffffffff60405f205460c01c1690612469565b9381871b18955b01919061255c565b92946001906125bb565b506125e76125db878461225d565b90549060031b1c612e74565b1561257b565b60ff91505460281c165f612543565b3d5f823e3d90fd5b505f91508190565b8181029291811591840414171561147757565b61010101546001600160801b038116801561267c576126616001600160401b0361265a612679948261264f613afb565b9160801c169061242b565b168261260c565b600164496cebb8005f19830104019015150290612469565b90565b50505f90565b90612699906001600160601b03600254169061260c565b612710908181029181830414901517156114775764e8d4a5100090048103908111150290565b6126c7612221565b506126d181612de6565b505f8281526005602052604090205463ffffffff60a082901c811663ffffffff198516179392919061270284612e74565b936040519561271087612106565b81875260208701521660408501526001600160a01b038116606085015260c081901c66ffffffffffffff16608085015260f81c60a0840152600781101561095a5760c0830152151560e082015290565b9060405191602083019046825230604085015260018060a01b0316606084015260ff8216928360808201526080815261279a60a082612158565b519020916003548110156128aa5750600354811015610d315760035f5260205f2001604051905f908054906127ce82613778565b80855291600181169081156128845750600114612844575b5050612802602093836127fd5f9587950382612158565b613b8d565b604051918183925191829101835e8101838152039060025afa15610996575f5160405190600160f51b6020830152602282015260228152612679604282612158565b5f908152602081209092505b81831061286a5750508101602090810190612802906127e6565b600181602092949394548385880101520191019190612850565b60ff191660208681019190915292151560051b8501830193506128029291506127e69050565b630682b14f60e41b5f5260045260245ffd5b60ff5f5460d01c169081612b02575b81612a3f575b6001600160801b038311612a27576101016128ea613afb565b9101926001600160801b0384549116916001600160401b0360801b9060801b16906001600160401b0360c01b16171782556129225750565b60275481546001600160601b0382169160601c906001600160801b038116828460ff61295b608086901c6001600160401b03168561260c565b9460c01c16600381101561095a576001146129fe575b5050612981906129879394612469565b92612469565b906001600160601b0381116129e7576001600160a01b0382116129cf57916001916001600160601b036129cd9416906001600160601b03199060601b16176027556124c0565b565b506306dfcc6560e41b5f5260a060045260245260445ffd5b6306dfcc6560e41b5f52606060045260245260445ffd5b82919550612987945083612a1861298194612a1e936123e1565b966123e1565b93819250612971565b826306dfcc6560e41b5f52608060045260245260445ffd5b6027546001600160601b0381169060601c81816101018501938454906001600160801b0382169060ff612a7e6001600160401b038560801c168461260c565b9360c01c16600381101561095a57600114612ae1575b505050506001600160601b0381116129e7576001600160a01b0382116129cf57915f916001600160601b03612adc9416906001600160601b03199060601b16176027556124c0565b6128d1565b612af292939550612af894506123e1565b926123e1565b905f808080612a94565b905060ff61010182015460c01c16600381101561095a5760021415906128cb565b6040516323b872dd60e01b5f9081526001600160a01b039384166004529290931660245260449390935260209060648180865af19060015f5114821615612b94575b6040525f60605215612b745750565b635274afe760e01b5f9081526001600160a01b0391909116600452602490fd5b906001811516612bac57823b15153d15161690612b65565b503d5f823e3d90fd5b335f5260046020526001600160801b0361010160405f20015416612bd557565b6129cd6135df565b51906001600160401b038216820361004b57565b612bf9613987565b6001546040805163b4fff64560e01b815291901c63ffffffff166004820152602081602481610b7c5afa5f9181612c5a575b50612c335750565b6001600160401b03164281116115335780151580612c53575b61150d5750565b505f612c4c565b9091506020813d602011612c8e575b81612c7660209383612158565b8101031261004b57612c8790612bdd565b905f612c2b565b3d9150612c69565b63ffffffff60018060a01b038216805f52600460205260405f2092612cc484549460ff8660201c16906124e4565b939094168303612cd5575b50505090565b90929193835f52600460205260405f209263ffffffff84541686189263ffffffff8088161663ffffffff198654161785555f5b84811c8015612db85760011615612db357855463ffffffff16811c60011615612d7557612d38816001880161225d565b90549060031b1c877f8e9e9ec9a9955ad2d73436bf98dae0a111631b78c00029b9f4973d4c9073cdd45f80a35b5f19811461147757600101612d08565b612d82816001880161225d565b90549060031b1c877faa83d2ae73881a41861f0a604955dcd924aa035814217fa96b67ea157d20883a5f80a3612d65565b612d65565b5050935093509316612dcc575b8080612ccf565b612de0906001600160401b038316906137b0565b5f612dc5565b5f818152600560205260409020546001600160a01b0316612e09828215156124a6565b5f52600460205260405f2090612e1f8183613c67565b928391612e4f5750505f52600660205260ff60405f20541691600783101561095a578215612e4957565b60039250565b549093925063ffffffff16831c6001161515905015612e6e5760029190565b60019190565b905f915b805f52600c60205260405f20549081159081809261304c575b612f1457612e9e90613cb4565b938015612efd575b80946020810151600481101561095a5715908115612ee6575b5081612ede575b50612ed65715612e7857505f9150565b506001925050565b90505f612ec6565b6006915060a063ffffffff9101511610155f612ebf565b506020840151600481101561095a57600114612ea6565b92935050506040805191612f288284612158565b60018352601f198201366020850137612f408361226d565b5260608151612f4e81612122565b525f80835160051b835194634178e3bb60e01b8652602060048701526020820190602487015e8160448287010152601f801991011660440184610b7c5afa15612bac573d601f1981016020843e8201601f1901808252612fad81612122565b8281525f905f93610200815111613036575051906020825160051b8301019160208101915b838310612fe25750505050501590565b825163ffffffff8160601c1660646006821091108260a81c16600183600b1a18171761301d576001600160401b0316019184905b0191612fd2565b50919484906001601f198489030160061c1b1795613016565b5160011c63bb27a8e960e01b5f5260045260245ffd5b508415612e91565b60ff815460201c1691821561147757600160ff6130e4945f190161308f81869064ff0000000082549160201b169064ff000000001916179055565b169263ffffffff80825484871b199082808216891c881b9187891b1916161716161663ffffffff1982541617815501906130dd61050a6130cf858561225d565b90549060031b1c928461225d565b905561225d565b8154905f199060031b1b19169055565b9081156131355761311490613107613641565b61ffff6001541690613b64565b90818111613120575050565b630cf6a8cf60e11b5f5260045260245260445ffd5b5050565b15613142575050565b906001600160401b0380926364799a9d60e11b5f52166004521660245260445ffd5b9391845f52600560205266ffffffffffffff60405f205460c01c166103e881106135c75750604080516001600160401b0393909316835260208301919091526131d8939291859133917fbe2ad30f6e024facb295fd3e4fa0b97f9ec47a3a460321cd31d7f2927e24e8419190a33691612194565b916131e283613f16565b8351901561148b5750815f52600660205260405f20916003545f198101908111611477575f5460a01c61ffff16806135c2575060055b84544360081b68ffffffffffffffff00167fffffffff0000ffffffffffffffff0000000000000000000000000000000000009091161760889290921b60ff60881b169190911760d09190911b61ffff60d01b1617600417835591829061327c612221565b60015b15613296575b505f61329085613cb4565b9061327f565b6020810151600481101561095a5715806135ab575b6132855790919293505f60206040516132c38161213d565b8281520152602081018051600481101561095a57600114908115613595575b5190600482101561095a5715611432575063ffffffff6080820151169060405191631900987360e01b835260048301525f82602481610b7c5afa918215610996575f92613514575b5060208291516040519061333d8261213d565b815201526001820155835193600282016001600160401b0386116112bc576133658154613778565b95601f87116134c5575b849596505f949394506020601f821160011461344f5791815f5160206141565f395f51905f529492613411945f91613444575b508160011b915f199060031b1c19161790555b6133ef60075495855f52600560205266ffffffffffffff6111c78160405f205460c01c169254926001600160401b038460481c169061242b565b6001600160401b03604051938493888552608060208601526080850190612087565b911660408301525f60608301520390a2600160401b8110156112bc5761050a816001613440930160075561248e565b9055565b90508301515f6133a2565b601f19821690835f52805f20915f5b8181106134aa5750926134119492600192825f5160206141565f395f51905f52989610613492575b5050811b0190556133b5565b8501515f1960f88460031b161c191690555f80613486565b8287015184558997506001909301926020928301920161345e565b8087111561336f57815f5260205f20601f820160051c906020831061350c575b810197601f0160051c035f5b8181106134ff57505061336f565b5f898201556001016134f1565b5f91506134e5565b91503d805f843e6135258184612158565b82019160408184031261004b578051906020810151906001600160401b03821161004b57019280601f8501121561004b5783519361356285612179565b916135706040519384612158565b8583526020868301011161004b57845f92602096878094018483015e0101529161332a565b80915051600481101561095a57600214906132e2565b50935f52600c60205260405f2054938415156132ab565b613218565b6364799a9d60e11b5f526004526103e860245260445ffd5b60ff7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f03300541661360a57565b63d93c066560e01b5f5260045ffd5b156136215750565b631524eaa160e21b5f9081526001600160a01b0391909116600452602490fd5b6002546001600160601b0361366165ffffffffffff8360601c16426123e1565b911615159081613697575b63ffffffff60015460601c169115613682575050565b6304e61d6960e31b5f5260045260245260445ffd5b60015460601c63ffffffff16811115915061366c565b90915f916001600160601b03600254169361271085029480860461271014901517156114775761ffff60015460201c166127100194856127101161147757856305f5e10002956305f5e10087040361147757613712816001600160401b03841661260c565b8615613766576001613727885f19840161244b565b01901515029586841061373a5750505050565b8396506126799495509061375a61375f926001600160401b03949561260c565b61244b565b169061242b565b634e487b715f5260126020526024601cfd5b90600182811c921680156137a6575b602083101461379257565b634e487b7160e01b5f52602260045260245ffd5b91607f1691613787565b6001600160a01b03165f81815260046020526040902090916137da916137d59061261f565b612682565b806137e3575050565b60207f5b10f3e7864ee186745f5a6d22683eae47b2b416f3dbe9859ccfd7249fac749f91604051908152a2565b6001600160a01b03165f818152600460205260408120905460d01c60ff16158015613960575b8015613942575b6131355761384a8161261f565b90602754906001600160601b0382169160601c8290610101819301938454906001600160801b0382169060ff61388c6001600160401b038560801c168461260c565b9360c01c16600381101561095a57600114613927575b505050506001600160601b0381116129e7576001600160a01b0382116129cf5760026020937f5ddcac8848e9572051be3abf16d4794d20963f2c8926bb72d83237034f8be40695936001600160601b0361390f9416906001600160601b03199060601b16176027556124c0565b61391b81602854612469565b602855604051908152a2565b612af29293955061393894506123e1565b905f8080806138a2565b5060ff61010182015460c01c16600381101561095a5760021461383d565b506001600160801b036101018201541615613836565b519063ffffffff8216820361004b57565b60405163c8c4b43d60e01b815260a081600481610b7c5afa908115610996575f916139f2575b506001600160401b0360606139c592015116426123e1565b63ffffffff60015460401c16908181116139dd575050565b63a489d7f160e01b5f5260045260245260445ffd5b905060a0813d60a011613a88575b81613a0d60a09383612158565b8101031261004b576040519060a082018281106001600160401b038211176112bc576139c592613a7b60806001600160401b0394606094604052613a5081613976565b84526020810151602085015260408101516040850152613a71858201612bdd565b8585015201612bdd565b60808201529250506139ad565b3d9150613a00565b5f80916020815191017f00000000000000000000000000000000000000000000000000000000000000005af4903d15613af3573d91613ace83612179565b92613adc6040519485612158565b83523d5f602085013e5b6129cd5750602081519101fd5b606091613ae6565b613b336002546001600160401b03613b2961ffff60015460301c16613b238460d01c426123e1565b9061260c565b9160901c16612469565b6001600160401b038111613b4d576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b64e8d4a5100091613b84613b89926001600160601b03600254169061260c565b61260c565b0490565b906021825114613c19575f602091604051838101918252838152613bb2604082612158565b604051918291518091835e8101838152039060025afa156109965761267960475f5160206040519485926504100904454160d51b838501526026840152601160fb1b60468401528051918291018484015e81015f838201520301601f198101835282612158565b60016043612679926020604051958692600160fd1b83850152602184015261752160f01b60418401528051918291018484015e8101602b60fa1b838201520301601e19810184520182612158565b915f925f92600160ff835460201c1692015b828510613c8557505050565b90919382613c93828461225d565b90549060031b1c14613caa57600101939190613c79565b6001955093505050565b613cbc612221565b5060405190631e1df87360e31b8252600482015261010081602481610b7c5afa908115610996575f91613ced575090565b9050610100813d8211613d99575b81613d096101009383612158565b8101031261004b5760405190613d1e82612106565b805182526020810151600481101561004b576020830152613d4160408201612bdd565b604083015260608101516060830152613d5c60808201613976565b6080830152613d6d60a08201613976565b60a083015260c0810151801515810361004b5760c0830152613d919060e001613976565b60e082015290565b3d9150613cfb565b6001600160a01b03165f818152600a602052604090205460ff16613e1557805f52600a60205260405f20600160ff19825416179055600954600160401b8110156112bc57806001613df59201600955612476565b81546001600160a01b0360039290921b91821b191692901b919091179055565b50565b9092919260018060a01b038216805f526004602052613e3960405f2061261f565b613e5e6001600160401b03613e4d86612c96565b1661ffff60015460101c1690613b64565b109160209586935f9360018401945b60208110613e9d5750505050505060208414613e93575b506129cd906020841415613619565b92506129cd613e84565b845463ffffffff16811c600116613ef6575b613eb9818761225d565b90549060031b1c5f52600560205266ffffffffffffff60405f205460c01c16848110613ee9575b50600101613e6d565b9099509250886001613ee0565b813314613f0b578215613eaf57955085613eaf565b985050505050505050565b8051906020810191825161ffff60f01b81169060028310614089575b5060168214614072576022821461404657601782146140075750508051601981149283613fb5575b5082613f8e575b5081613f6b575090565b8091505160181015610d3157603801516001600160f81b031916602b60fa1b1490565b90915060171015610d315760378101516001600160f81b031916601160fb1b14905f613f61565b519092506001600160e81b031981169060038410613fe8575b506001600160e81b031916621daa4560ea1b14915f613f5a565b6001600160e81b03196003858103901b81901b9091161690505f613fce565b6001600160f01b031916612a4560f21b1492508261402457505090565b90915060161015610d3157603601516001600160f81b031916608760f81b1490565b6001600160f01b031916600160f51b811493509150508115614066575090565b61028960f51b14919050565b6001600160f01b031916600560f21b149392505050565b6001600160f01b0319600284900360031b81901b9091161690505f613f32565b905f8091602081519101845af48080614122575b156140dd5750506040513d81523d5f602083013e60203d82010160405290565b1561410257639996b31560e01b5f9081526001600160a01b0391909116600452602490fd5b3d15614113576040513d5f823e3d90fd5b63d6bda27560e01b5f5260045ffd5b503d1515806140bd5750813b15156140bd56fe360894a13ba1a3210667c828492db98dca3e2076cc3735a920a3ca505d382bbc4e9dabaad8870e263e40fc5b17527edd67442d64cf66a69de35e61696936b76aa164736f6c6343000825000af0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00",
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
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["CollateralTooSmallForGrant"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackCollateralTooSmallForGrantError(raw[4:])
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
	Bin: "0x6080806040523460aa575f5160206159d35f395f51905f525460ff8160401c16609b576002600160401b03196001600160401b038216016049575b60405161592490816100af8239f35b6001600160401b0319166001600160401b039081175f5160206159d35f395f51905f525581527fc7f505b2f371ae2175ee4913f4499e1f2633a7b5936321eed1cdaeb6115181d290602090a15f80603a565b63f92ee8a960e01b5f5260045ffd5b5f80fdfe60806040526004361015610011575f80fd5b5f3560e01c8063010696421461037457806301ffc9a71461036f5780630d8e6e2c1461036a5780630f841d1414610365578063143b2deb1461036057806321df0da71461035b578063248a9ca31461035657806324ea54f41461035157806329ff07731461034c5780632acd9c38146103475780632cd5c20a146103425780632f2ff15d1461033d578063318e70281461033857806336568abe146103335780633ca7a3fe1461032e5780633f4ba83a146103295780634ccd4cbf146103245780634d0556671461031f5780635229a6001461031a578063526f3436146103155780635c975abb146103105780636221a54b1461030b57806367dffbb7146103065780637c297212146103015780637c4304ff146102fc5780638456cb59146102f757806384e5eed0146102f257806387cacc16146102ed5780638d928af8146102e857806391b7f5ed146102e357806391d14854146102de57806398d5fdca146102d9578063a12f1377146102d4578063a217fddf146102cf578063a282276e146102ca578063a5ea11da146102c5578063ac71abde146102c0578063bbabb1fe146102bb578063bd6b685e146102b6578063beadf957146102b1578063c50f31da146102ac578063c5358761146102a7578063c77aad34146102a2578063ca0ffb7c1461029d578063ca2c0cad14610298578063ce76756f14610293578063d547741f1461028e578063da3a5f7214610289578063e63ab1e914610284578063e80507251461027f578063f0a3a97c1461027a578063f72c0d8b14610275578063f922ac1d146102705763f9777a501461026b575f80fd5b6121e8565b61216e565b612147565b61210d565b6120f1565b6120b7565b611fc0565b611f47565b611f2f565b611f07565b611ed1565b611eb7565b611d67565b611d30565b611bf6565b611bda565b611b28565b611ab4565b611a8d565b611855565b61183b565b611775565b611726565b6116c8565b6116a4565b611509565b61134e565b61130c565b61128b565b611206565b611058565b610f50565b610f23565b610ef5565b610ed1565b610d8f565b610d57565b610bca565b610b4c565b610abf565b610a77565b610918565b6108e3565b6108b0565b6107d9565b6106ec565b6106ac565b61066d565b610646565b61061f565b61054e565b61045d565b6103fd565b61038e565b6001600160a01b0381160361038a57565b5f80fd5b3461038a57604036600319011261038a576004356103ab81610379565b60243560255460ff8160a01c1690816103ea575b50156103d757806103cc57005b6103d5916134b7565b005b63e9d6016160e01b5f523360045260245ffd5b6001600160a01b0316331490505f6103bf565b3461038a57602036600319011261038a5760043563ffffffff60e01b811680910361038a57602090637965db0b60e01b8114908115610442575b506040519015158152f35b6301ffc9a760e01b1490505f610437565b5f91031261038a57565b3461038a575f36600319011261038a5760085460ff166104865760205f5b60ff60405191168152f35b6020600461047b565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b602081016020825282518091526040820191602060408360051b8301019401925f915b8383106104e557505050505090565b909192939460208061053f600193603f19868203018752608060608b51878060a01b03815116845265ffffffffffff86820151168685015265ffffffffffff6040820151166040850152015191816060820152019061048f565b970193019301919392906104d6565b3461038a575f36600319011261038a57601d5461056a816123a5565b90610578604051928361233a565b808252610587601f19916123a5565b015f5b8181106105f057825f5b81518110156105de57806105c26105bd6105af600194614f6e565b5f52601f60205260405f2090565b6124c7565b6105cc82856123dd565b526105d781846123dd565b5001610594565b604051806105ec84826104b3565b0390f35b6020906040516105ff816122ad565b5f81525f838201525f60408201526060808201528282860101520161058a565b3461038a575f36600319011261038a5760206040515f5160206158585f395f51905f528152f35b3461038a575f36600319011261038a575f546040516001600160a01b039091168152602090f35b3461038a57602036600319011261038a5760206106a46004355f525f5160206158985f395f51905f52602052600160405f20015490565b604051908152f35b3461038a575f36600319011261038a5760206040515f5160206158f85f395f51905f528152f35b61ffff81160361038a57565b35906106ea826106d3565b565b3461038a57602036600319011261038a57600435610709816106d3565b610711613549565b6107196128da565b9290915061ffff81168061ffff84161115806107bb575b1561079a57505f805461ffff60a01b191660a083901b61ffff60a01b161790556040805161ffff928316815292821660208401529216918101919091527f0cc41d0f59d9a0337abbc3a136965fe2517990530285aaff7d2952ec6564a1bc9080606081015b0390a1005b8361ffff848193632b6658cb60e11b5f52600452166024521660445260645ffd5b5061ffff8416811115610730565b6004359060ff8216820361038a57565b3461038a57602036600319011261038a576107f26107c9565b61080b6107ff363661250d565b60208151910120613774565b60ff811680151590816108a4575b5015610875576107957fa67e771ce07610c11a5a89177092c0ba254291d5f8ec8dcdb90f636bdbacdcdd91601c5464ff000000008260201b169064ff00000000191617601c556040519182918291909160ff6020820193169052565b6040516305519d6f60e51b815260206004820152600660248201526571756f72756d60d01b6044820152606490fd5b600f915011155f610819565b3461038a575f36600319011261038a57601c5460201c60ff16806108db575060405160018152602090f35b60209061047b565b3461038a57604036600319011261038a576103d560243560043561090682610379565b6109136107ff363661250d565b6138a9565b3461038a57602036600319011261038a576109b160043561093881610379565b6109456107ff363661250d565b60206109825f546109766109646109608360ff9060d01c1690565b1590565b6025546001600160a01b031690612595565b6001600160a01b031690565b604051630904524f60e41b81523060048201526001600160a01b03909116602482015292839081906044820190565b03816001600160a01b0385165afa908115610a72576109fc610795927f2e49a5810fda2439a23771848b4acec786b0a64d4de3d124ac57fc8739c38875945f91610a43575b506125eb565b602580546001600160a01b0319166001600160a01b0383161790555f805460ff60d01b1916600160d01b1790556040516001600160a01b0390911681529081906020820190565b610a65915060203d602011610a6b575b610a5d818361233a565b8101906125c8565b5f6109f6565b503d610a53565b6125e0565b3461038a57604036600319011261038a57600435602435610a9781610379565b336001600160a01b03821603610ab0576103d591613951565b63334bd91960e11b5f5260045ffd5b3461038a57602036600319011261038a57610ad86107c9565b60035460ff821681811015610b3a5750811015610b3557610b216105ec9160035f527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b01612429565b60405191829160208352602083019061048f565b6123bc565b630682b14f60e41b5f5260045260245ffd5b3461038a575f36600319011261038a57610b646135a5565b5f5160206158b85f395f51905f525460ff811615610bbb5760ff19165f5160206158b85f395f51905f52557f5db9ee0a495bf2e6ff9c91a7834c1ba4fdd244a5e8aa4e537bd38aeae4b073aa6020604051338152a1005b638dfc202b60e01b5f5260045ffd5b3461038a57602036600319011261038a576103d5600435610be9613614565b610c33610bf5826139aa565b91602454816001600160601b03610c12836001600160601b031690565b16149081610d3a575b5080610d1c575b80610cda575b8015610c5157612698565b610c3c5f602455565b610c446126f0565b610c4c614a2c565b613a2d565b50600260ff610c66601c5460ff9060201c1690565b1610801561269857505f5160206158585f395f51905f525f525f5160206158985f395f51905f52602052610cd5610cce337f3ea854beb2150dc1b37dfd157cd9761ca9839801f8a9e6a9f5768b344526e1205b9060018060a01b03165f5260205260405f2090565b5460ff1690565b612698565b506023546001600160a01b03165f9081527f3ea854beb2150dc1b37dfd157cd9761ca9839801f8a9e6a9f5768b344526e120602052604090205460ff16610c28565b506023546001600160a01b03166001600160a01b0316331415610c22565b610d4f915060601c65ffffffffffff16612634565b42105f610c1b565b3461038a575f36600319011261038a57610d6f613663565b60ff6008541615610d7c57005b6008805462ffffff191662138802179055005b3461038a57602036600319011261038a57600435610dac816106d3565b610db96107ff363661250d565b61ffff811680151580610e6a575b15610e35577f967be5cd63952328b68c5c146422a132a3c2441c7b0ea761b7cfec3240beaa2b91610e20610e07610e006107959461270b565b61ffff1690565b62ffff006008549160081b169062ffff00191617600855565b60405161ffff90911681529081906020820190565b6040516305519d6f60e51b815260206004820152600c60248201526b6d61784368616e676542707360a01b6044820152606490fd5b50612710811115610dc7565b9181601f8401121561038a578235916001600160401b03831161038a576020838186019501011161038a57565b602060031982011261038a57600435906001600160401b03821161038a57610ecd91600401610e76565b9091565b3461038a576103d5610ee236610ea3565b90610ef06107ff363661250d565b613aa9565b3461038a575f36600319011261038a57602060ff5f5160206158b85f395f51905f5254166040519015158152f35b3461038a575f36600319011261038a57602063ffffffff601c5416604051908152f35b8015150361038a57565b3461038a57604036600319011261038a57610f696107c9565b602435610f7581610f46565b610f7d613614565b8015611035575b60ff610f8e613c10565b169160ff8116928310156110025781610feb7f849a4add75dd2da9e6576cd34ebd9fafa24f5f1de85639a0c2af7fc2ae7e4a0593610fda610ffd9460ff165f52600b60205260405f2090565b9060ff801983541691151516179055565b60405190151581529081906020820190565b0390a2005b6040516305519d6f60e51b815260206004820152600a60248201526935b2bcab32b939b4b7b760b11b6044820152606490fd5b6110426107ff363661250d565b610f84565b60e090606319011261038a57606490565b3461038a5761014036600319011261038a5760043561107681610379565b6024359061108382610379565b6044356001600160401b03811161038a576110a2903690600401610e76565b6110ab36611047565b915f5160206158d85f395f51905f5254946001600160401b036110e56110d86109608960ff9060401c1690565b976001600160401b031690565b16801590816111fe575b60011490816111f4575b1590816111eb575b506111dc57611144948661113b60016001600160401b03195f5160206158d85f395f51905f525416175f5160206158d85f395f51905f5255565b6111a7576127b4565b61114a57005b61117460ff60401b195f5160206158d85f395f51905f5254165f5160206158d85f395f51905f5255565b604051600181527fc7f505b2f371ae2175ee4913f4499e1f2633a7b5936321eed1cdaeb6115181d2908060208101610795565b6111d7600160401b60ff60401b195f5160206158d85f395f51905f525416175f5160206158d85f395f51905f5255565b6127b4565b63f92ee8a960e01b5f5260045ffd5b9050155f611101565b303b1591506110f9565b8791506110ef565b3461038a57604036600319011261038a576103d560043561122681610379565b602435906112326136bf565b61124f60ff5f5460d01c161560018060a01b036025541690612595565b6040518281526001600160a01b038216907f6f07e6169c1653554eb707b6f6cd8f7ccf9cc29e54a0d8a71d9d5867d2057ac290602090a26134b7565b3461038a575f36600319011261038a576112a36135a5565b5f5160206158b85f395f51905f525460ff81166112fd5760019060ff1916175f5160206158b85f395f51905f52557f62e78cea01bee320cd4e420270b5ea74000d11b0c9f74754ebdbfc544b05a2586020604051338152a1005b63d93c066560e01b5f5260045ffd5b3461038a575f36600319011261038a576105ec6113276128da565b6040805161ffff948516815292841660208401529216918101919091529081906060820190565b3461038a57602036600319011261038a5760043561136b81610379565b611373613614565b61138460ff60255460a01c1661291f565b60018060a01b038116805f52600460205263ffffffff60405f20916113b283549360ff8560201c1690614c48565b9290931682036113da575b6103d5846113d5856001600160401b03811615612935565b6140a5565b6001600160a01b0384165f9081526004602052604090209192909193611410611407865463ffffffff1690565b63ffffffff1690565b855463ffffffff191663ffffffff86161786558418915f5b83811c80156114d45790600161149592161561149057875463ffffffff16811c6001161561149a5761146a6114608260018b01614c38565b90549060031b1c90565b867f8e9e9ec9a9955ad2d73436bf98dae0a111631b78c00029b9f4973d4c9073cdd45f80a35b614203565b611428565b6114aa6114608260018b01614c38565b867faa83d2ae73881a41861f0a604955dcd924aa035814217fa96b67ea157d20883a5f80a3614203565b5050916103d595506113d59350939093166114f1575b91926113bd565b6115046001600160401b03821684615431565b6114ea565b3461038a575f36600319011261038a57611521612959565b5060255461153c6001600160a01b0382169160a01c60ff1690565b5f54909190611553906001600160a01b0316610976565b6040516370a0823160e01b815230600482015290602090829060249082905afa928315610a72576105ec936115e8925f91611675575b50611592614188565b602854916115ce6115aa60015461ffff9060301c1690565b946115c56115b661235b565b6001600160a01b039099168952565b15156020880152565b60408601526060850152608084015261ffff1660a0830152565b6115f06129b9565b60c08201526040519182918291909161010061ffff604060c061012085019660018060a01b038151168652602081015115156020870152828101518387015260608101516060870152608081015160808701528360a08201511660a087015201516001600160601b0381511660c08601528260208201511660e0860152015116910152565b611697915060203d60201161169d575b61168f818361233a565b8101906129aa565b5f611589565b503d611685565b3461038a57602036600319011261038a576103d56004356116c3613549565b612a1b565b3461038a57604036600319011261038a57602060ff61171a6024356004356116ef82610379565b5f525f5160206158985f395f51905f52845260405f209060018060a01b03165f5260205260405f2090565b54166040519015158152f35b3461038a575f36600319011261038a5760025465ffffffffffff8160601c16420390428211611770576001600160401b036040926001600160601b03845193168352166020820152f35b612620565b3461038a57606036600319011261038a576117936107ff363661250d565b6117a460ff60255460a01c1661291f565b61271061ffff6024356117b6816106d3565b1610156117fe576117c5612be1565b7fea6ab360357af80e85dece316bab3f725d3159c689608e528f72fb21c472ed8d604051806117f381612c4b565b0390a16103d56132c0565b6040516305519d6f60e51b81526020600482015260146024820152737461726765745574696c697a6174696f6e42707360601b6044820152606490fd5b3461038a575f36600319011261038a5760206040515f8152f35b3461038a576105ec7f369218bfcde6ec42d1b5ea78248cf95b505e00d279063b66ca5d57e8ea85cc7361188736610ea3565b5f5160206158785f395f51905f525f525f5160206158985f395f51905f526020526118d8610960610cce337fab71e3f32666744d246edff3f96e4bdafee2e9867098cdd118a979a7464786a8610cb9565b611a08575b6004811015806119fc575b6118f190612c94565b61190b6118ff368385612550565b6020815191012061454e565b92839161193683611931611927825f52601f60205260405f2090565b5460d01c42101590565b612cc9565b61193f83614e1b565b5061194f6020601d541115612ce3565b61197861196d611967611407601c5463ffffffff1690565b4261268b565b65ffffffffffff1690565b936119d861198586612cfe565b6119b161199061236a565b3381529165ffffffffffff8916602084015265ffffffffffff166040830152565b6119bc368585612550565b60608201526119d3865f52601f60205260405f2090565b612da1565b6119e9604051928392339784612ece565b0390a36040519081529081906020820190565b506108008111156118e8565b611a10613614565b6118dd565b6106ea9092919260c08060e083019561ffff815116845261ffff602082015116602085015261ffff604082015116604085015261ffff606082015116606085015263ffffffff6080820151166080850152611a7d60a082015160a086019063ffffffff169052565b01516001600160401b0316910152565b3461038a575f36600319011261038a576105ec611aa8612f17565b60405191829182611a15565b3461038a57602036600319011261038a576004356001600160401b03811161038a573660238201121561038a5780600401356001600160401b03811161038a573660248260051b8401011161038a5760246103d59201613009565b63ffffffff81160361038a57565b35906106ea82611b0f565b3461038a57602036600319011261038a57600435611b4581611b0f565b611b526107ff363661250d565b63ffffffff811662278d008111611bac57601c805463ffffffff1916909117905560405163ffffffff90911681527f98c16bc82d0966a125683b44a0de98dbf89dec4b77b9110ff6a3c79ac6a78ae4908060208101610795565b6040516305519d6f60e51b815260206004820152600560248201526464656c617960d81b6044820152606490fd5b3461038a57602036600319011261038a576103d5600435613093565b3461038a57602036600319011261038a57600435611c2881611c23815f52601e60205260405f2054151590565b613289565b5f818152601f602052604090208054611c49906001600160a01b0316610976565b3314908115611d1a575b8115611c9d575b5015611c90575b611c6a8161486f565b7f7a168f30d6a7a3b7aa2e211c067c04bde31169a0f3171a98084508204bc560945f80a2005b611c98613614565b611c61565b5f5160206158f85f395f51905f525f525f5160206158985f395f51905f526020529050611ced610cce337f18476f5b3d6d00091ddd56161ac5e9ba807d29b59f48f8df98938ee352a7cf23610cb9565b9081611cfb575b505f611c5a565b611d149150611d0f60016109609201612429565b6147e4565b5f611cf4565b9050611d2a815460d01c42101590565b90611c53565b3461038a57602036600319011261038a5760ff611d4b6107c9565b165f52600b602052602060ff60405f2054166040519015158152f35b3461038a57604036600319011261038a57600435611d84816106d3565b60243590611d91826106d3565b611d9e6107ff363661250d565b61ffff81169182151580611ea9575b15611e7657611e4b611e08610e007f0cc41d0f59d9a0337abbc3a136965fe2517990530285aaff7d2952ec6564a1bc95611dfd611deb610e00614091565b9161ffff871692818082119118021890565b818082109118021890565b5f805461ffff60a01b60a09390931b9290921665ffffffffffff60a01b1990921661ffff60c01b60c086901b161761ffff60b01b60b087901b1617919091179055565b5f546040805161ffff60a09390931c8316815293821660208501529116908201528060608101610795565b6040516305519d6f60e51b815260206004820152600a6024820152696d696e4665655261746560b01b6044820152606490fd5b5061ffff8116831115611dad565b3461038a575f36600319011261038a57602061047b613c10565b3461038a575f36600319011261038a5761ffff60085460081c166127100361271081116117705760209061ffff60405191168152f35b3461038a5760e036600319011261038a57611f256107ff363661250d565b6103d56004613f7f565b3461038a575f36600319011261038a576103d56132c0565b3461038a57604036600319011261038a576103d5602435600435611f6a82610379565b5f5160206158f85f395f51905f528114611fae575b611fa9611fa4825f525f5160206158985f395f51905f52602052600160405f20015490565b61372e565b613951565b611fbb6107ff363661250d565b611f7f565b3461038a57602036600319011261038a57600435611fdc6136bf565b5f54602554611ffc906001600160a01b031660d083901c60ff1615612595565b6120078215156134a1565b6040518281527f32173d8e51cec3a6fe484b7a1c3febe760cdf96e03d4cca36a43563a4333e83860203392a260018060a01b031690604051906323b872dd60e01b5f52336004523060245260445260205f60648180865af160015f5114811615612098575b6040919091525f6060521561207d57005b635274afe760e01b5f526001600160a01b031660045260245ffd5b60018115166120ae573d15833b1515161661206c565b503d5f823e3d90fd5b3461038a575f36600319011261038a5760206040517f65d7a28e3265b37a6474929f336521b332c1681b933f6cb9f3376673440d862a8152f35b3461038a57602036600319011261038a576103d560043561381d565b3461038a575f36600319011261038a5760206040517f3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d078152f35b3461038a575f36600319011261038a5760206040515f5160206158785f395f51905f528152f35b3461038a5761010036600319011261038a5760043560e036602319011261038a5761219c6107ff363661250d565b6121a4612f17565b6040516121c7816121b9602082019485611a15565b03601f19810183528261233a565b519020036121d9576103d56024613f7f565b637e9d79c160e11b5f5260045ffd5b3461038a57602036600319011261038a57600435612204613549565b61225765ffffffffffff6020612219846139aa565b80516024805493909201516001600160901b03199093166001600160601b0391909116179290911660601b65ffffffffffff60601b16919091179055565b336001600160601b0360a01b60235416176023556040519081527f7c89db857f7b68bc38f2472be538be4eba685bc669fd331b1ec2b11eec9c2f1860203392a2005b634e487b7160e01b5f52604160045260245ffd5b608081019081106001600160401b038211176122c857604052565b612299565b60e081019081106001600160401b038211176122c857604052565b606081019081106001600160401b038211176122c857604052565b61010081019081106001600160401b038211176122c857604052565b602081019081106001600160401b038211176122c857604052565b90601f801991011681019081106001600160401b038211176122c857604052565b604051906106ea60e08361233a565b604051906106ea60808361233a565b604051906106ea60408361233a565b604051906106ea60208361233a565b906106ea604051928361233a565b6001600160401b0381116122c85760051b60200190565b634e487b7160e01b5f52603260045260245ffd5b805115610b355760200190565b8051821015610b355760209160051b010190565b90600182811c9216801561241f575b602083101461240b57565b634e487b7160e01b5f52602260045260245ffd5b91607f1691612400565b9060405191825f82549261243c846123f1565b80845293600181169081156124a55750600114612461575b506106ea9250038361233a565b90505f9291925260205f20905f915b8183106124895750509060206106ea928201015f612454565b6020919350806001915483858901015201910190918492612470565b9050602092506106ea94915060ff191682840152151560051b8201015f612454565b906040516124d4816122ad565b6060612508600183958054828060a01b038116865265ffffffffffff8160a01c16602087015260d01c604086015201612429565b910152565b9190916001600160401b0381116122c857604051612535601f8301601f19166020018261233a565b8093828252821161038a5781815f9384602080950137010152565b9291926001600160401b0382116122c85760405191612579601f8201601f19166020018461233a565b82948184528183011161038a578281602093845f960137010152565b1561259d5750565b630e0e876760e31b5f9081526001600160a01b0391909116600452602490fd5b51906106ea82610f46565b9081602091031261038a57516125dd81610f46565b90565b6040513d5f823e3d90fd5b156125f257565b6040516305519d6f60e51b81526020600482015260056024820152641d985d5b1d60da1b6044820152606490fd5b634e487b7160e01b5f52601160045260245ffd5b90610e10820180921161177057565b6127100190816127101161177057565b906021820180921161177057565b906001820180921161177057565b906002820180921161177057565b605001908160501161177057565b9190820180921161177057565b156126a05750565b63601b19c960e11b5f5260045260245ffd5b634e487b7160e01b5f525f60045260245ffd5b90612710820291808304612710149015171561177057565b8181029291811591840414171561177057565b5f5b600781106126fd5750565b5f600d8201556001016126f2565b6127100390612710821161177057565b5f1981019190821161177057565b9190820391821161177057565b1561273d57565b6040516305519d6f60e51b815260206004820152600860248201526737b832b930ba37b960c11b6044820152606490fd5b1561277557565b6040516305519d6f60e51b81526020600482015260056024820152643a37b5b2b760d91b6044820152606490fd5b906005811015610b355760051b0190565b9361280c93909261280792610ef0906127d76001600160a01b0389161515612736565b6127ec6001600160a01b0382163b151561276e565b60018060a01b03166001600160601b0360a01b5f5416175f55565b613f7f565b612814614c0d565b61281c614c0d565b61282660a0612397565b905f82525f5160206158585f395f51905f5260208301527f3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d0760408301527f65d7a28e3265b37a6474929f336521b332c1681b933f6cb9f3376673440d862a60608301525f5160206158785f395f51905f5260808301525f5b600581106128bc5750506008805462ffffff19166213880217905550565b806128d3836128cd600194876127a3565b516138a9565b500161289e565b6128e2614091565b5f549161ffff8360b01c1680155f14612915575061ffff6001935b60c01c168061290f575060c891929190565b91929190565b61ffff90936128fd565b1561292657565b6346a72a3160e11b5f5260045ffd5b1561293d5750565b6001600160401b0390631c66a9fd60e11b5f521660045260245ffd5b60405190612966826122cd565b815f81525f60208201525f60408201525f60608201525f60808201525f60a082015260c060405191612997836122e8565b5f83525f60208401525f60408401520152565b9081602091031261038a575190565b604051906129c6826122e8565b81604061ffff6026546001600160601b0381168452818160601c16602085015260701c16910152565b156129f657565b636f2f431160e01b5f52600f60045260245ffd5b6007811015610b3557600d01905f90565b612a24816139aa565b90600160ff612a39601c5460ff9060201c1690565b1611612af9575b506002546001600160601b031680612aea575b505f5b60078110612a6857506106ea90613a2d565b80612a74600192612a0a565b50805460c01c421015612ae457612ade90612ab1612a9986516001600160601b031690565b9154916001600160601b03808085165b1691166144f5565b6001600160601b0380612aa9612ace88516001600160601b031690565b9360601c6001600160601b031690565b01612a56565b50612ade565b612af3906143f6565b5f612a53565b90612b6890612b0f612b0a33610976565b614e84565b50612b1f600f60205411156129ef565b335f9081526022602052604090208151815460209093015165ffffffffffff60601b60609190911b166001600160901b03199093166001600160601b0390911617919091179055565b60405190815233907f4dfb055d584a4dcf9fd45b85487bb5e9b8663c0e2ca05846e88f4fbbd4dd450e90602090a2612b9e614211565b6001600160601b03612bb782516001600160601b031690565b1615612bc3575f612a40565b50565b356125dd816106d3565b6001600160601b0381160361038a57565b6001600160601b03600435612bf581612bd0565b166001600160601b03196026541617602655602435612c13816106d3565b602654604435612c22816106d3565b61ffff60701b9060701b169161ffff60601b9060601b169063ffffffff60601b19161717602655565b9060608201916001600160601b03600435612c6581612bd0565b16815261ffff602435612c77816106d3565b166020820152604061ffff604435612c8e816106d3565b16910152565b15612c9b57565b6040516305519d6f60e51b81526020600482015260056024820152641a5b9c1d5d60da1b6044820152606490fd5b15612cd15750565b63197c793f60e21b5f5260045260245ffd5b15612cea57565b63646ed64b60e01b5f52602060045260245ffd5b65ffffffffffff621275009116019065ffffffffffff821161177057565b91612d359183549060031b91821b915f19901b19161790565b9055565b5f5b828110612d4757505050565b5f82820155600101612d3b565b91601f8211612d6257505050565b808211612d6e57505050565b6106ea925f5260205f20916020601f830160051c9210612d99575b601f82910160051c039101612d39565b5f9150612d89565b8151602083015160408401516001600160a01b0390921660a09190911b65ffffffffffff60a01b161760d09190911b6001600160d01b0319161781556060909101518051909291600101906001600160401b0381116122c857612e0e81612e0884546123f1565b84612d54565b6020601f8211600114612e49578190612d359394955f92612e3e575b50508160011b915f199060031b1c19161790565b015190505f80612e2a565b601f19821690612e5c845f5260205f2090565b915f5b818110612e9657509583600195969710612e7e575b505050811b019055565b01515f1960f88460031b161c191690555f8080612e74565b9192602060018192868b015181550194019201612e5f565b908060209392818452848401375f828201840152601f01601f1916010190565b60409065ffffffffffff6125dd95931681528160208201520191612eae565b61ffff1661ffff039061ffff821161177057565b9061ffff8091169116039061ffff821161177057565b5f60c0604051612f26816122cd565b8281528260208201528260408201528260608201528260808201528260a0820152015260405190612f56826122cd565b6106ea6001549261ffff8416815261ffff8460101c166020820152612f8961ffff8560201c16604083019061ffff169052565b61ffff603085901c166060820190815263ffffffff604086901c16608083015293612fe190612fd19063ffffffff606082901c1660a085015260801c6001600160401b031690565b6001600160401b031660c0830152565b92613001612ff660255461ffff9060a81c1690565b825161ffff16612f01565b61ffff169052565b91613012613663565b5f5b8281101561303d576001906130378160051b86013561303281610379565b614573565b01613014565b50915050565b600954811015610b355760095f5260205f2001905f90565b8054821015610b35575f5260205f2001905f90565b634e487b7160e01b5f52602160045260245ffd5b6003111561308e57565b613070565b5f546130a49060d01c60ff1661291f565b60255460a081901c60ff16613285576130f56130dc6130d06130fb936001600160401b039060b81c1690565b6001600160401b031690565b926130e984600954612729565b90818082109118021890565b8261268b565b8082106131d357506025805467ffffffffffffffff60b81b191660b883901b67ffffffffffffffff60b81b16179055600954116106ea5760258054600160a01b60ff60a01b198216179091556040516001600160a01b039091168082526131939161097691907f66a872561db77eb92ef3079a44a5af00c68c3a09e0976814a95bd91721f57c2f90602090a16001600160a01b031690565b803b1561038a575f8091600460405180948193634cfe66a560e11b83525af18015610a72576131bf5750565b806131cd5f6106ea9361233a565b80610453565b90806132146131fb6131e6600194613043565b905460039190911b1c6001600160a01b031690565b6001600160a01b03165f90815260046020526040902090565b6101018101546001600160801b0381161590811561326b575b506132655761323b816145e7565b1561325757506132506113d56131e683613043565b01906130fb565b6132609061462a565b613250565b50613250565b6002915060c01c60ff1661327e81613084565b145f61322d565b5050565b156132915750565b623d0d4760e01b5f5260045260245ffd5b81156132ac570490565b634e487b7160e01b5f52601260045260245ffd5b60255460ff60a082901c1615612bc3576132d8614188565b602654906132ed606083901c61ffff16610e00565b906132f7816126c5565b5f5490939061330e906001600160a01b0316610976565b6040516370a0823160e01b81523060048201529190602090839060249082905afa8015610a7257610e006133838661337561339c9961336f6133626133909761336f9b6133969b5f92613480575b5061268b565b8060011181600118021890565b906132a2565b919082039182111580920290565b9360701c61ffff16919050565b906126dd565b9161270b565b6133e06133d86133cb6133c46133b960015461ffff9060301c1690565b9560a81c61ffff1690565b8095612f01565b926130e9610e0085612eed565b9261ffff1690565b82146132855781613424613407610e006134469561ffff80966134016148ea565b1661268b565b61ffff60301b6001549160301b169061ffff60301b191617600155565b6025805461ffff60a81b19169290911660a81b61ffff60a81b16919091179055565b7faaa738a214df2796d5af96c7267388d89ab5d3dfce1793271f7e244740be2f4361347b610e2060015461ffff9060301c1690565b0390a1565b61349a91925060203d60201161169d5761168f818361233a565b905f61335c565b156134a857565b631f2a200560e01b5f5260045ffd5b6134c28215156134a1565b5f546040516370a0823160e01b81523060048201526020816024816001600160a01b0386165afa908115610a72575f9161352a575b5080841161351457506106ea9291906001600160a01b0316614934565b8363a17e11d560e01b5f5260045260245260445ffd5b613543915060203d60201161169d5761168f818361233a565b5f6134f7565b335f9081527f3ea854beb2150dc1b37dfd157cd9761ca9839801f8a9e6a9f5768b344526e120602052604090205460ff161561358157565b63e2517d3f60e01b5f52336004525f5160206158585f395f51905f5260245260445ffd5b335f9081527f75442b0a96088b5456bc4ed01394c96a4feec0f883c9494257d76b96ab1c9b6b602052604090205460ff16156135dd57565b63e2517d3f60e01b5f52336004527f65d7a28e3265b37a6474929f336521b332c1681b933f6cb9f3376673440d862a60245260445ffd5b335f9081527fb7db2dd08fcb62d0c9e08c51941cae53c267786a0b75803fb7960902fc8ef97d602052604090205460ff161561364c57565b63e2517d3f60e01b5f52336004525f60245260445ffd5b335f9081527fab71e3f32666744d246edff3f96e4bdafee2e9867098cdd118a979a7464786a8602052604090205460ff161561369b57565b63e2517d3f60e01b5f52336004525f5160206158785f395f51905f5260245260445ffd5b335f9081527f1e8c4920ddc559c39a77379e501bd8d5349fc1b24d14b05de3e54d9cec19adb7602052604090205460ff16156136f757565b63e2517d3f60e01b5f52336004527f3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d0760245260445ffd5b5f8181525f5160206158985f395f51905f526020908152604080832033845290915290205460ff161561375e5750565b63e2517d3f60e01b5f523360045260245260445ffd5b61377d5f61372e565b63ffffffff601c541615612bc3576137949061454e565b805f52601f60205265ffffffffffff8060405f206137c0846137ba835460d01c42101590565b15613289565b5460a01c16168042106137fd57506137d78161486f565b7f1277662f4b42b8a4069e99fb5e41ce8919d3c621156090ac08fb11adbcec66f95f80a2565b9042820391821161177057637d3daf7b60e01b5f5260045260245260445ffd5b6138335f5160206158785f395f51905f5261372e565b63ffffffff601c541615612bc35761384a9061454e565b805f52601f60205265ffffffffffff8060405f20613870846137ba835460d01c42101590565b5460a01c161680421061388757506137d78161486f565b42810390811161177057637d3daf7b60e01b5f5260049190915260245260445ffd5b5f8181525f5160206158985f395f51905f52602090815260408083206001600160a01b038616845290915290205460ff1661394b575f8181525f5160206158985f395f51905f52602090815260408083206001600160a01b03861684529091529020805460ff1916600117905533916001600160a01b0316907f2f8788117e7eff1d82e926ec794901d17c78024a50270940304540a733656f0d5f80a4600190565b50505f90565b906125dd915f5160206158585f395f51905f52810361498c5761397c6001600160a01b038316614fdd565b5061498c565b60405190604082018281106001600160401b038211176122c8576040525f6020838281520152565b6139b2613982565b5080151580613a1c575b156139ee576001600160601b0380604051926139d960408561233a565b161681524265ffffffffffff16602082015290565b6040516305519d6f60e51b8152602060048201526005602482015264707269636560d81b6044820152606490fd5b506001600160601b038111156139bc565b8051602091820151600280546001600160901b03191660609290921b65ffffffffffff60601b16919091176001600160601b039290921691821790556040519081527f66cbca4f3c64fecf1dcb9ce094abcf7f68c3450a1d4e3a8e917dd621edb4ebe09190a160ff5f5460d01c16613aa157565b6106ea6132c0565b9190613ab58184614b42565b15613c015760035460ff8111613bea577fc4ec0383c068381e3a7149b02f10df4dd7a94a9aec7754a3835c25c3593ea51660ff6040519260208452169180613b01602082018689612eae565b0390a2600354600160401b8110156122c857806001613b259201600355600361305b565b919091613be5576001600160401b0381116122c857613b4881612e0884546123f1565b5f601f8211600114613b81578190612d359394955f92613b765750508160011b915f199060031b1c19161790565b013590505f80612e2a565b601f19821694613b94845f5260205f2090565b915f5b878110613bcd575083600195969710613bb457505050811b019055565b01355f19600384901b60f8161c191690555f8080612e74565b90926020600181928686013581550194019101613b97565b6126b2565b6306dfcc6560e41b5f52600860045260245260445ffd5b63fa62e17960e01b5f5260045ffd5b6003545f1981019081116117705760ff1690565b15613c2b57565b6040516305519d6f60e51b815260206004820152600e60248201526d6c6f616e546f56616c756542707360901b6044820152606490fd5b15613c6957565b6040516305519d6f60e51b815260206004820152601760248201527f6c69717569646174696f6e5468726573686f6c644270730000000000000000006044820152606490fd5b356125dd81611b0f565b15613cc057565b6040516305519d6f60e51b81526020600482015260096024820152686d617850696e41676560b81b6044820152606490fd5b15613cf957565b6040516305519d6f60e51b815260206004820152600b60248201526a6d6178507269636541676560a81b6044820152606490fd5b6001600160401b0381160361038a57565b356125dd81613d2d565b15613d4f57565b6040516305519d6f60e51b815260206004820152600f60248201526e6d696e4465706f73697456616c756560881b6044820152606490fd5b613e9060c06106ea928035613d9b816106d3565b60015461ffff63ffff00006020850135613db4816106d3565b60101b1692169063ffffffff19161717600155613df86040820135613dd8816106d3565b60019065ffff0000000082549160201b169065ffff000000001916179055565b613e25613e0760608301612bc6565b60019061ffff60301b82549160301b169061ffff60301b1916179055565b613e56613e3460808301613caf565b60019063ffffffff60401b82549160401b169063ffffffff60401b1916179055565b613e8a613e6560a08301613caf565b6001805463ffffffff60601b191660609290921b63ffffffff60601b16919091179055565b01613d3e565b6001805467ffffffffffffffff60801b191660809290921b67ffffffffffffffff60801b16919091179055565b35906106ea82613d2d565b6106ea9092919260c0613f718160e084019661ffff8135613ee8816106d3565b16855261ffff6020820135613efc816106d3565b16602086015261ffff6040820135613f13816106d3565b166040860152613f33613f28606083016106df565b61ffff166060870152565b613f4f613f4260808301611b1d565b63ffffffff166080870152565b613f6b613f5e60a08301611b1d565b63ffffffff1660a0870152565b01613ebd565b6001600160401b0316910152565b61405d7f6ee310a0ed7faeada349ebd4874afa8a95eac0e6ca08611c16ba5e5fb4fb986591613fde613fb6610e0060208401612bc6565b613fce8161ffff613fc686612bc6565b161115613c24565b8015159081614068575b50613c62565b613ffa63ffffffff613ff260808401613caf565b161515613cb9565b61401361400c61140760a08401613caf565b1515613cf2565b6140326001600160401b0361402a60c08401613d3e565b161515613d48565b61403a6148ea565b6025805461ffff60a81b1916905561405181613d87565b60405191829182613ec8565b0390a16106ea6132c0565b614084915061339061407f610e0060408701612bc6565b612643565b6305f5e10010155f613fd8565b5f5460a01c61ffff16806125dd5750600590565b6001600160a01b0381165f9081526004602052604090205f5490919060d01c60ff16158015614163575b8015614144575b6132855761413f7f5ddcac8848e9572051be3abf16d4794d20963f2c8926bb72d83237034f8be4069161411161410b85614d42565b9461473d565b6141256141208560285461268b565b602855565b6040519384526001600160a01b0316929081906020820190565b0390a2565b5061010182015460029060c01c60ff1661415d81613084565b146140d6565b506001600160801b036141816101018401546001600160801b031690565b16156140cf565b6027546001600160601b038116906141b06001600160401b036141a9614db0565b16836126dd565b9060601c81039081116117705764496cebb800900481018091116117705790565b906141db826123a5565b6141e8604051918261233a565b82815280926141f9601f19916123a5565b0190602036910137565b5f1981146117705760010190565b614219613982565b60205490614226826141d1565b90614230836141d1565b915f5f61424961140760015463ffffffff9060601c1690565b868210614358575050601c5460201c60ff169283821061434f5750926142d8614326936143146142f5886142de876142d86125dd9b61428a61431a9b614ef4565b506142948a614ef4565b506142be6142d1826142ca6142c46142ac838b612729565b6142be6142b88561271b565b60011c90565b9061268b565b876123dd565b5197612729565b9160011c90565b906123dd565b51906143016142f56002546001600160601b031690565b6001600160601b031690565b8180821191180218818082109118021890565b96612729565b5165ffffffffffff1690565b614340614331612379565b6001600160601b039094168452565b65ffffffffffff166020830152565b94505050505090565b909161437f614366846154b0565b6001600160a01b03165f90815260226020526040902090565b54614395606082901c65ffffffffffff1661196d565b90836143a18342612729565b116143eb57916001600160601b036143e2926143c56001956001600160601b031690565b906143d0888c6123dd565b52166143dc86886123dd565b52614203565b925b0190614249565b5050916001906143e4565b6106ea9061440a6007610258420406612a0a565b509061441a825460c01c42101590565b80811591826144d9575b6144b6575b90614495575b614461575b506144416130d042612634565b81546001600160c01b031660c09190911b6001600160c01b031916179055565b81546bffffffffffffffffffffffff60601b191660609190911b6bffffffffffffffffffffffff60601b161781555f614434565b506001600160601b0380835460601c16166001600160601b0382161161442f565b83546bffffffffffffffffffffffff19166001600160601b038416178455614429565b506001600160601b038454166001600160601b03841610614424565b818110156145475780825b6127108202918083046127101490151715611770576145299061ffff60085460081c16906126dd565b11614532575050565b63089e191b60e01b5f5260045260245260445ffd5b8181614500565b604051602081019133835260408201526040815261456d60608261233a565b51902090565b6001600160a01b03165f818152600a602052604090205460ff16612bc357805f52600a60205260405f20600160ff19825416179055600954600160401b8110156122c8578060016145c79201600955613043565b81546001600160a01b0360039290921b91821b191692901b919091179055565b5460ff8160201c161590816145fa575090565b60ff915060301c161590565b90600381101561308e57815460ff60c01b191660c09190911b60ff60c01b16179055565b60275461010190910180546001600160801b03811692606081901c91906001600160601b03168281600160ff61466d608087901c6001600160401b03168a6126dd565b9560c01c1661467b81613084565b146146fb575b5050916146da6146bf6146b96146b36146f6956146ad6106ea9a60019a996146a88c613084565b61268b565b9561268b565b93614f0c565b92614f3d565b6001600160601b036027549181199060601b16911617602755565b6001600160601b03166001600160601b03196027541617602755565b614606565b915091939250848103908111611770576146da6146bf6146b96146b3876146ad6106ea9a61472e60019b6146f69a612729565b999a509a505095505050614681565b602754906001600160601b0382169160601c82906101018193019384546001600160801b038116600160ff6147806001600160401b03808660801c1616846126dd565b9360c01c1661478e81613084565b146147ba575b50505050916146f66002926146da6146bf6146b96106ea976147b588613084565b614f0c565b9194509194925083039283116117705783039283116117705791906146f6826146da6146bf614794565b6024810151815160248110159283614816575b505081614802575090565b5f5160206158f85f395f51905f5291501490565b602001519192506001600160e01b03198216916004821061484f575b50506001600160e01b03191663d547741f60e01b14905f806147f7565b6001600160e01b031960049290920360031b82901b161690505f80614832565b6148788161506e565b505f52601f602052600160405f205f81550161489481546123f1565b908161489e575050565b81601f5f93116001146148af575055565b818352602083206148cc91601f0160051c84190190600101612d39565b808252602082209081548360011b9084198560031b1c191617905555565b6148f2614db0565b6002805471ffffffffffffffffffffffffffffffffffff164260d01b6001600160d01b0319161760909290921b67ffffffffffffffff60901b16919091179055565b916040519163a9059cbb60e01b5f5260018060a01b031660045260245260205f60448180865af160015f5114811615614976575b6040919091521561207d5750565b60018115166120ae573d15833b15151616614968565b5f8181525f5160206158985f395f51905f52602090815260408083206001600160a01b038616845290915290205460ff161561394b575f8181525f5160206158985f395f51905f52602090815260408083206001600160a01b03861684529091529020805460ff1916905533916001600160a01b0316907ff6391f5c32d9c69d2a47ea670b442974b53935d1edc7fd64eb21e047a839171b5f80a4600190565b6020545f5b818110614a405750505f602055565b602054811015610b35577fc97bfaf2f8ee708c303a06d134f5ecd8389ae0432af62dc132a24118292866bb8101545f90815260216020526040812055600101614a31565b60408051909190614a95838261233a565b6001815291601f1901366020840137565b356001600160f01b0319811692919060028210614ac1575050565b6001600160f01b031960029290920360031b82901b16169150565b909291928360021161038a57831161038a57600201916001190190565b909291928360011161038a57831161038a57600101915f190190565b9093929384831161038a57841161038a578101920390565b9015610b355790565b90821015610b35570190565b9060218114614c0457614b6a91614b8791614b5d601e6123a5565b916040519485938461233a565b601e8352601f19614b7b601e6123a5565b0136602085013761513e565b9190611cd960f21b6001600160f01b0319614ba28584614aa6565b1603614bfd5782614bbc93614bb692614adc565b9061513e565b600181149182614bcb57505090565b600d60fb1b92506001600160f81b031991614bf891614bea9190614b2d565b356001600160f81b03191690565b161490565b5050505f90565b6125dd916150f3565b60ff5f5160206158d85f395f51905f525460401c1615614c2957565b631afcd79f60e31b5f5260045ffd5b610100821015610b355701905f90565b91909160ff83168015614d3857614c636001830194856152e6565b9490928515159081614d29575b50614c85575b50506001600160401b03169190565b905f915b818310614c965750614c76565b90919492600184871c16158015614d0b575b614d0157614cf26001916142be614ce6614cd6614cc86114608c89614c38565b5f52600560205260405f2090565b5460c01c66ffffffffffffff1690565b66ffffffffffffff1690565b9381871b18955b019190614c89565b9294600190614cf9565b50614d24610960614d1f6114608986614c38565b615341565b614ca8565b5460281c60ff1690505f614c70565b505090505f905f90565b61010101546001600160801b03811690811561394b576001600160401b0380614d69614db0565b9260801c169116036001600160401b038111611770576001600160401b03614d929116826126dd565b600164496cebb8005f19830104019015150281018091116117705790565b6002546001600160401b038160901c169061ffff60015460301c169060d01c420342811161177057614de1916126dd565b8101809111611770576001600160401b038111614e04576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b5f818152601e6020526040902054614e7f57601d54600160401b8110156122c857614e68614e52826001859401601d55601d61305b565b819391549060031b91821b915f19901b19161790565b9055601d54905f52601e60205260405f2055600190565b505f90565b5f81815260216020526040902054614e7f57602054600160401b8110156122c85760018101602055602054811015610b355760205f527fc97bfaf2f8ee708c303a06d134f5ecd8389ae0432af62dc132a24118292866bb01819055602054905f52602160205260405f2055600190565b6125dd60016020835160051b840101602084016157ae565b6001600160601b038111614f26576001600160601b031690565b6306dfcc6560e41b5f52606060045260245260445ffd5b6001600160a01b038111614f57576001600160a01b031690565b6306dfcc6560e41b5f5260a060045260245260445ffd5b601d54811015610b3557601d5f527f6d4407e7be21f808e6509aa9fa9143369579dd7d760fe20a2c09680fc146134f015490565b80548015614fc9575f190190614fb8828261305b565b8154905f199060031b1b1916905555565b634e487b7160e01b5f52603160045260245ffd5b5f8181526021602052604090205490811561394b575f19820190828211611770576020545f198101939084116117705783835f95615037950361503d575b5050506150286020614fa2565b6021905f5260205260405f2090565b55600190565b61502861505f9161505561146061506595602061305b565b928391602061305b565b90612d1c565b555f808061501b565b5f818152601e602052604090205490811561394b575f1982019082821161177057601d545f198101939084116117705783835f9561503795036150c8575b5050506150b9601d614fa2565b601e905f5260205260405f2090565b6150b961505f916150e06114606150ea95601d61305b565b928391601d61305b565b555f80806150ac565b9015610b35576001600160f81b0319903516600160f91b8114908115615117575090565b600360f81b14919050565b359060208110615130575090565b5f199060200360031b1b1690565b6022925f60015b8461514f82612653565b10806152c9575b156151f95761518b61518361516a83612661565b61517b61517685612661565b612653565b908888614b15565b919093614203565b92600f841180156151e6575b6151d9576151b56151af836151bb9461096094614af9565b90615122565b856154ed565b6151ce57856151c99161268b565b615145565b505050915050905f90565b5050505050915050905f90565b506151f461096083836150f3565b615197565b9294509050826152088361266f565b116152c15761522361521d614bea8587614b2d565b60f81c90565b9060ff8061523861521d614bea87898b614b36565b93169216908260501092836152b6575b50826152a3575b505080615277575b1561527057918161526a610ecd9461266f565b91614b15565b5050905f90565b50605760f91b6001600160f81b031961529c614bea61529585612661565b8688614b36565b1614615257565b6152ae91925061267d565b145f8061524f565b82101592505f615248565b505050905f90565b50602160ff6152df61521d614bea858a8a614b36565b1614615156565b9060ff90604051926303a56daf60e51b845230600485015260248401521660448201526006606482015260405f608483610b7c5afa60403d14161561532f57505f519060205190565b3d5f823e3d90fd5b6004111561308e57565b905f915b615357815f52600c60205260405f2090565b54908115908180615429575b6153f957615370906155ff565b9380156153d9575b8094602081015161538881615337565b61539181615337565b159081156153c1575b50816153b9575b506153b1571561534557505f9150565b506001925050565b90505f6153a1565b60a00151600663ffffffff909116101590505f61539a565b50600160208501516153ea81615337565b6153f381615337565b14615378565b905061542392935061541e915061540e614a84565b90615418826123d0565b5261569e565b615711565b90501590565b508415615363565b60018060a01b031690815f52600460205264e8d4a5100061547261546d61545a60405f20614d42565b936001600160601b0360025416906126dd565b6126c5565b048103908111150280615483575050565b60207f5b10f3e7864ee186745f5a6d22683eae47b2b416f3dbe9859ccfd7249fac749f91604051908152a2565b602054811015610b355760205f527fc97bfaf2f8ee708c303a06d134f5ecd8389ae0432af62dc132a24118292866bb01546001600160a01b031690565b905f5b6154fa81846123dd565b51151580615539575b156155165761551190614203565b6154f0565b9190918261552482846123dd565b5114614bfd57615533916123dd565b52600190565b508161554582856123dd565b511415615503565b5190600482101561038a57565b51906106ea82613d2d565b51906106ea82611b0f565b908161010091031261038a576155f760e06040519261558e84612303565b8051845261559e6020820161554d565b60208501526155af6040820161555a565b6040850152606081015160608501526155ca60808201615565565b60808501526155db60a08201615565565b60a08501526155ec60c082016125bd565b60c085015201615565565b60e082015290565b61010061565d915f60e060405161561581612303565b8281528260208201528260408201528260608201528260808201528260a08201528260c0820152015260405180938192631e1df87360e31b8352600483019190602083019252565b0381610b7c5afa908115610a72575f91615675575090565b6125dd91506101003d8111615697575b61568f818361233a565b810190615570565b503d615685565b60606040516156ac8161231f565b525f80825160051b60405193634178e3bb60e01b8552602060048601526020820190602486015e8160448286010152601f801991011660440183610b7c5afa1561532f573d601f1981016020833e8101601f190160405261570b612388565b90815290565b5f915f916102008151511161579757516020815160051b82010160208201915b81831061573d57505050565b909194855163ffffffff8160601c1660646006821091108260a81c16600183600b1a18171761577d576001600160401b031601946040905b019190615731565b5094936040906001601f198488030160061c1b1794615775565b515163bb27a8e960e01b5f5260011c60045260245ffd5b9190915b6020818403116157c157505050565b80518190602083015b85811061581657505081518151835281526020810191818503601f19018183031015615803576157fb9184916157ae565b905b906157b2565b92809461581092936157ae565b916157fd565b80518560011461583457634e487b7160e01b5f52605160045260245ffd5b8211615843575b6020016157ca565b60209283018051825182528252925061583b56feda2b0f370bd2974923a71e73c465a6368d3708f6b738cc46b9a1ac650e1de010189ab7a9244df0848122154315af71fe140f3db0fe014031783b0946b8c9d2e302dd7bc7dec4dceedda775e58dd541e08a116c6c53815c0bd028192f7b626800cd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f03300f0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a0055435dd261a4b9b3364963f7738a7a662ad9c84396d64be3365284bb7f0a5041a164736f6c6343000825000af0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00",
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
	Bin: "0x60a03461011e57601f61453238819003918201601f19168301916001600160401b038311848410176101225780849260209460405283398101031261011e57516001600160a01b03811680820361011e575f5160206145125f395f51905f525460ff8160401c1661010f576002600160401b03196001600160401b038216016100b9575b50813b156100a757506080526040516143db90816101378239608051816135da0152f35b635c93ff2f60e11b5f5260045260245ffd5b6001600160401b0319166001600160401b039081175f5160206145125f395f51905f52556040519081527fc7f505b2f371ae2175ee4913f4499e1f2633a7b5936321eed1cdaeb6115181d290602090a15f610083565b63f92ee8a960e01b5f5260045ffd5b5f80fd5b634e487b7160e01b5f52604160045260245ffdfe6080806040526004361015610051575b503461004d576100456100213661225e565b61002e60405191826120b2565b368152365f60208301375f602036830101526135cf565b602081519101f35b5f80fd5b5f905f3560e01c9081630e7bbcf614611d765750806321d4709c14611b1d57806326af103014611abe578063297251bd146119b05780634083c32a1461199357806346c43c751461181a578063597b4b0d1461179b5780635c975abb1461175a57806366f73da0146116605780636f386ecb1461158157806371085bee146115215780637205927714610db05780637273106214610d435780638825ad3b14610c2f5780639868a5971461099f578063b105d27414610884578063ce4e07d9146106b6578063e66eefc81461067e578063ee369304146104ad578063f1ad11c81461040c5763fc3863680361000f57346104095761014e36611ea2565b60079291925483810390811115029081808210911802189161016f836120e0565b9261017d60405194856120b2565b80845261018c601f19916120e0565b01825b8181106103ea575050819282905b8051821015610384576101b86101b38385612142565b612193565b90549060031b1c91856101c9612308565b936101d3816127b4565b906101dc6122cc565b506101e681612a9a565b5081895260056020526040808a205f848152919091205490919063ffffffff19841660a09190911c63ffffffff161791549061022184612b35565b916040519361022f8561207b565b858552602085015263ffffffff851660408501526001600160a01b038116606085015260c081901c66ffffffffffffff16608085015260f81c60a084015260078110156103705760c0830152151560e082015286526001600160401b03610296838361383e565b50926102a6602089019485613228565b6102e0815491838360081c16948560408c01526102c56002830161238e565b60608c0152846102d58383613254565b1660808c0152613296565b60a089015260481c1660c087015281519860068a101561035c576003899a60019798999a5014610325575b5050509361031982856121ab565b5201909392919361019d565b15610343575b8211610339575b808061030b565b600490525f610332565b91506001600160401b036103556140c0565b169161032b565b634e487b7160e01b89526021600452602489fd5b634e487b7160e01b8b52602160045260248bfd5b836040519182916020830160208452825180915260408401602060408360051b870101940192905b8282106103bb57505050500390f35b919360019193955060206103da8192603f198a82030186528851611f3a565b96019201920185949391926103ac565b6020906103f995939495612308565b828286010152019392919361018f565b80fd5b50346104095780600319360112610409576040805161042a81612060565b610432612573565b8152826020820152015260a047610447612fd3565b6040519161045483612060565b604061045e612207565b93848152602081019283520191825263ffffffff60408051946001600160601b0381511686526001600160401b0360208201511660208701520151166040840152516060830152516080820152f35b50606036600319011261040957604051632474521560e21b81525f5160206143af5f395f51905f526004820152336024820152602081604481305afa908115610673578291610635575b5015610611576001600160401b0361050d612547565b16156105d6576001600160601b0361052361255d565b602b54911667ffffffffffffffff60601b61053c612547565b60601b169063ffffffff60a01b61055161212f565b60a01b16926001600160401b0360c01b16171717602b557f8e4e6cf57bb3e2a597151f3347f8018470465cd999ca6ee5cd0aa6339d429040608061059361255d565b63ffffffff6105a0612547565b6001600160401b036105b061212f565b916001600160601b0360405195168552166020840152166040820152346060820152a180f35b6040516305519d6f60e51b81526020600482015260126024820152716d696e436f6c6c61746572616c56616c756560701b6044820152606490fd5b63e2517d3f60e01b8152336004525f5160206143af5f395f51905f52602452604490fd5b90506020813d60201161066b575b81610650602093836120b2565b8101031261066757610661906120d3565b5f6104f7565b5080fd5b3d9150610643565b6040513d84823e3d90fd5b5034610409576020366003190112610409576106b261069e60043561242e565b604051918291602083526020830190611ef2565b0390f35b5034610409576020366003190112610409576004356106d3612308565b50816106dd612308565b916106e7816127b4565b6106ef6122cc565b506106f982612a9a565b50828652600560205260408087205f858152919091205490919063ffffffff19851660a09190911c63ffffffff161791549061073485612b35565b91604051936107428561207b565b868552602085015263ffffffff861660408501526001600160a01b038116606085015260c081901c66ffffffffffffff16608085015260f81c60a084015260078110156108705760c0830152151560e082015284526001600160401b036107a9828461383e565b50916107b9602087019384613228565b6107f3815491838360081c16958660408a01526107d86002830161238e565b60608a0152846107e88383613254565b1660808a0152613296565b60a087015260481c1660c08501528051600681101561085c576106b29550600314610830575b505050604051918291602083526020830190611f3a565b9091506001600160401b036108436140c0565b16809210610852575b80610819565b600490525f61084c565b634e487b7160e01b86526021600452602486fd5b634e487b7160e01b88526021600452602488fd5b50346104095761089336611ea2565b6007548281039081111502908180821091180218906108b1826120e0565b916108bf60405193846120b2565b8083526108ce601f19916120e0565b01835b818110610988575050825b825181101561092057806109046108f86101b360019486612142565b90549060031b1c61242e565b61090e82866121ab565b5261091981856121ab565b50016108dc565b5050906040519182916020830160208452825180915260408401602060408360051b870101940192905b82821061095957505050500390f35b919360019193955060206109788192603f198a82030186528851611ef2565b960192019201859493919261094a565b6020906109936122a8565b828287010152016108d1565b503461004d57608036600319011261004d576109b9611eb8565b60243560ff8116810361004d576044359160643563ffffffff81169283820361004d5760ff7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f033005416610c2057610a0e8361269f565b60018060a01b03831694855f52602a60205260405f209460ff865460081c16610c0d57610a39612fd3565b15610bfe5763ffffffff198216175f908152600560205260409020546001600160a01b0316869003610b82575b505050610a71612207565b91610a7b82613045565b6001600160401b03806020860151169116818110610b6d57505084808093819361010061ff0019825416179055610ab8610ab36131ff565b612246565b63ffffffff6201518042041667ffffffff00000000602c549260201b16916001600160401b0319161717602c556001600160601b038651169082f1610afb612279565b5015610b435760206001600160601b037feab71b71543f87f113e2c82e62000d986c30f8cdf7d97f0d3dbf480b524c35119251165b6001600160601b0360405191168152a280f35b507feab71b71543f87f113e2c82e62000d986c30f8cdf7d97f0d3dbf480b524c3511602083610b30565b637af9d12d60e11b8752600452602452604485fd5b303b1561004d576040516323f9cc2f60e11b81526001600160a01b038516600482015260ff929092166024830152604482015263ffffffff9190911660648201525f8160848183305af18015610bf357610bde575b8080610a66565b610beb9194505f906120b2565b5f925f610bd7565b6040513d5f823e3d90fd5b6377a0210f60e11b5f5260045ffd5b866359df8c6f60e01b5f5260045260245ffd5b63d93c066560e01b5f5260045ffd5b3461004d57610c5d610c4036611ea2565b600792919254838103908111150290818082109118021882612142565b905b818110610c6857005b80610c74600192612193565b90549060031b1c610c848161242e565b61ffff60408201511615610d3c5766ffffffffffffff7f643ca3737d2a6cddead796d5b84cb2760daf9205932a6de580331f6deae5ab1791835f526005602052610d3260405f205491855f5260066020526001600160401b0360405f205460081c169060208151910151916040519586958a87528b8060a01b03811660208801528060f81c604088015260c01c166060860152608085015260a084015260e060c084015260e0830190611ece565b0390a25b01610c5f565b5050610d36565b3461004d57602036600319011261004d57610d5c611eb8565b610d646121ef565b506001600160a01b03165f908152602a602052604090819020815190610d8982612045565b5460ff6020818316151593848152019160081c161515815282519182525115156020820152f35b3461004d57604036600319011261004d576004356024359066ffffffffffffff82169182810361004d57604051632474521560e21b81525f6004820152336024820152602081604481305afa908115610bf3575f916114e7575b50156114d057815f52600560205260405f209260405193610e2a8561202a565b546001600160a01b0381168552604081811b6001600160e01b031916602087015260c082901c66ffffffffffffff1690860190815260f89190911c6060860190815294610e7685612a9a565b60078210156114bc57600382116114a957610e9087612b35565b1561149657610e9d612d2b565b9160ff8951169260ff81168094101561148357610f00610ee4610ede60ff610ed66001600160401b039560018060a01b038b5116612d3f565b9d511661217b565b506132ec565b5f5460c01c61ffff168061147a575061ffff60c85b168c613cb1565b66ffffffffffffff600a81895116041681808210911802181660f0871180611470575b1561145a5750610f75610f70610f388a612dfb565b610f4c8a66ffffffffffffff8a51166121bf565b9066ffffffffffffff60405192610f6284612045565b1682528c6020830152612e54565b612f6f565b9463ffffffff19861693610f9d8966ffffffffffffff60018060a01b038951169451166121bf565b5f868152600560205260409020549091906001600160a01b031680611444575060405192610fca8461202a565b835260e088901b6001600160e01b031916602080850191825266ffffffffffffff9093166040808601918252606086019384525f89815260058652818120965193519251945192821c63ffffffff60a01b166001600160a01b039485161760c09590951b66ffffffffffffff60c01b169490941760f89290921b6001600160f81b03191691909117909455600c83528382208c90558751168152600490915220805465ff0000000000191665010000000000178155906002190161142a575b50505060018060a01b03815116805f52600460205264e8d4a510006110ea6001600160401b036110c46110be60405f20613d4d565b94613045565b166110e561ffff60015460101c16916001600160601b0360025416906132d9565b6132d9565b83516001600160a01b03169291900410611418575060408593927f933caf9684ca7cdaea750718fe08d0fe8bd22c2dd3d83be56e852c52fbe22ae39260018060a01b039051169382519182526020820152a35f828152600660205260409020805466ffffffffffffff60901b191660909290921b66ffffffffffffff60901b1691909117905561117982613e05565b825190156114065750805f52600660205260405f20611208611199612d2b565b6111a16128fb565b835468ffffffffffffffffff19164360081b68ffffffffffffffff00161760061784559083547fffffffff0000ffffffffffffffff000000000000000000ffffffffffffffffff1660889190911b60ff60881b161760d09190911b61ffff60d01b16178255565b61121182612912565b6001820155825192600282016001600160401b03851161130f576112358154612356565b94601f86116113b7575b8495505f949394506020601f821160011461132e5791817f4e9dabaad8870e263e40fc5b17527edd67442d64cf66a69de35e61696936b76a94926112c6945f91611323575b508160011b915f199060031b1c19161790555b6112a46007549585613254565b6001600160401b03604051938493888552608060208601526080850190611ece565b911660408301525f60608301520390a2600160401b81101561130f576112f581600161130b9301600755612193565b819391549060031b91821b915f19901b19161790565b9055005b634e487b7160e01b5f52604160045260245ffd5b905083015189611284565b601f19821690835f52805f20915f5b81811061139c5750926112c69492600192827f4e9dabaad8870e263e40fc5b17527edd67442d64cf66a69de35e61696936b76a989610611384575b5050811b019055611297565b8501515f1960f88460031b161c191690558980611378565b8287015184558997506001909301926020928301920161133d565b8086111561123f57815f5260205f20601f820160051c90602083106113fe575b810196601f0160051c035f5b8181106113f157505061123f565b5f888201556001016113e3565b5f91506113d7565b633e95cb7560e01b5f5260045260245ffd5b63bff469f760e01b5f5260045260245ffd5b61143a9160016112f592016121df565b9055868080611089565b86633850f4f760e11b5f5260045260245260445ffd5b866321edf99b60e11b5f5260045260245260445ffd5b5080871115610f23565b61ffff90610ef9565b8363d0f8462f60e01b5f5260045260245ffd5b86630128276f60e31b5f5260045260245ffd5b506329d78b3b60e21b5f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffd5b63e2517d3f60e01b5f52336004525f60245260445ffd5b90506020813d602011611519575b81611502602093836120b2565b8101031261004d57611513906120d3565b84610e0a565b3d91506114f5565b3461004d57602036600319011261004d5760043561ffff611541826127b4565b5460d01c1661155f578061155761155d92612912565b90612661565b005b611568816129e6565b1561156f57005b630c112aef60e21b5f5260045260245ffd5b3461004d5761158f36611ea2565b6029548281039081111502908180821091180218906115c66115b0836120e0565b926115be60405194856120b2565b8084526120e0565b602083019190601f19013683375f5b835181101561161257806115f36115ee60019385612142565b612163565b838060a01b0391549060031b1c1661160b82876121ab565b52016115d5565b505090604051918291602083019060208452518091526040830191905f5b81811061163e575050500390f35b82516001600160a01b0316845285945060209384019390920191600101611630565b3461004d57602036600319011261004d576004356001600160401b03811161004d573660238201121561004d578060040135906001600160401b03821161004d573660248360071b8301011161004d575f5b8281101561155d578060071b8201906116cd6024830161211b565b60448301359060ff8216820361004d5760848401359063ffffffff8216820361004d576040516323f9cc2f60e11b60208201526001600160a01b0391909116602482015260ff9290921660448301526064938401359382019390935263ffffffff90921660848084019190915282526001916117549061174e60a4826120b2565b8261274c565b016116b2565b3461004d575f36600319011261004d57602060ff7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f0330054166040519015158152f35b3461004d57602036600319011261004d576004356001600160401b03811161004d576117cb903690600401611e72565b5f5b8181106117d657005b8061ffff6117f06117ea60019486886120f7565b356127b4565b5460d01c16611800575b016117cd565b61181461180e8285876120f7565b356129e6565b506117fa565b3461004d57602036600319011261004d57600435604051632474521560e21b81525f6004820152336024820152602081604481305afa908115610bf3575f91611959575b50156114d05761186d816127b4565b60206118788361280f565b015160048110156114bc5760011480611949575b80611931575b1561191e576118ea6118a26128fb565b82544360081b68ffffffffffffffff00167fffffffff0000ffffffffffffffffffffffffffffffffff0000000000000000ff9091161760d09190911b61ffff60d01b16178255565b60016118f583612912565b9101557fa7ed727cc80f8618bb2739be7b4759ffeeef6ee136845c7b6eb19a3b33a115195f80a2005b506336ccaefb60e11b5f5260045260245ffd5b5060ff81541660078110156114bc5760061415611892565b5061ffff815460d01c161561188c565b90506020813d60201161198b575b81611974602093836120b2565b8101031261004d57611985906120d3565b8261185e565b3d9150611967565b3461004d575f36600319011261004d576020600754604051908152f35b3461004d57604036600319011261004d576004356001600160401b03811161004d573660238201121561004d5780600401356001600160401b03811161004d573660248260061b8401011161004d576024356001600160401b03811161004d573660238201121561004d578060040135916001600160401b03831161004d576024820191602484369201011161004d5791601f8101601f1916905f5b8481101561155d57600190611ab88160061b880160446040519163309f9dab60e11b6020840152602481013560248401520135604482015260606064820152846084820152848760a48301375f60a4868301015261174e60a4828881010301601f1981018352826120b2565b01611a4c565b3461004d57602036600319011261004d576004356001600160401b03811161004d57611aee903690600401611e72565b5f5b818110611af957005b80611b17611b12611b0d60019486886120f7565b61211b565b61269f565b01611af0565b3461004d57608036600319011261004d576004356024359063ffffffff821680920361004d576044359163ffffffff831680930361004d576064356001600160401b03811161004d57611b74903690600401611e72565b9092611b7f8161242e565b51801593908415611d7057505f8281526005602052604090205463ffffffff19831660a09190911c63ffffffff1617945b611bb9846120e0565b93611bc760405195866120b2565b808552602085019060051b82019136831161004d57905b828210611d605750505060405190631900987360e01b825260048201525f81602481610b7c5afa948515610bf3575f915f96611d36575b50611c1f90613612565b938684511c611cb5575f945b8451861015611cc457611c47611c4187876121ab565b51613612565b9088871c600116611c8457611c7b90600192604051916020830152604082015260408152611c766060826120b2565b614307565b955b0194611c2b565b818114611cb557600191611caf91604051916020830152604082015260408152611c766060826120b2565b95611c7d565b63582f497d60e11b5f5260045ffd5b604487015103611cb55715611cdc5761155d91612661565b5f828152600660205260409081902060018101839055805460ff60e01b1916600160e11b17905551908160409160027f82d486380f85c10e9a806d3943d37771fdac34854490f0363e52678d5f541d8894526020820152a2005b611d58919650611c1f92503d805f833e611d5081836120b2565b8101906125f7565b959091611c15565b8135815260209182019101611bde565b94611bb0565b3461004d57604036600319011261004d576004356001600160a01b038116919082810361004d5760243591632474521560e21b81525f5160206143af5f395f51905f526004820152336024820152602081604481305afa908115610bf3575f91611e38575b5015611e145761155d927f3e87acbae4db509b3ba297a5a38ab6ec785b44e533b1b357061c8a6016752d4b6020604051858152a2612591565b63e2517d3f60e01b5f52336004525f5160206143af5f395f51905f5260245260445ffd5b90506020813d602011611e6a575b81611e53602093836120b2565b8101031261004d57611e64906120d3565b84611ddb565b3d9150611e46565b9181601f8401121561004d578235916001600160401b03831161004d576020808501948460051b01011161004d57565b604090600319011261004d576004359060243590565b600435906001600160a01b038216820361004d57565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b9081518152606060ff81611f156020860151608060208701526080860190611ece565b9461ffff604082015116604086015201511691015290565b9060068210156114bc5752565b908151805182526020810151602083015263ffffffff604082015116604083015260018060a01b0360608201511660608301526001600160401b03608082015116608083015260ff60a08201511660a083015260c08101519060078210156114bc5760e09160c08401520151151560e0820152611fc06020830151610100830190611f2d565b6001600160401b036040830151166101208201526101a06001600160401b0360c061202061200060608701516101c06101408801526101c0870190611ece565b8360808801511661016087015260a0870151868203610180880152611ece565b9401511691015290565b608081019081106001600160401b0382111761130f57604052565b604081019081106001600160401b0382111761130f57604052565b606081019081106001600160401b0382111761130f57604052565b61010081019081106001600160401b0382111761130f57604052565b602081019081106001600160401b0382111761130f57604052565b90601f801991011681019081106001600160401b0382111761130f57604052565b5190811515820361004d57565b6001600160401b03811161130f5760051b60200190565b91908110156121075760051b0190565b634e487b7160e01b5f52603260045260245ffd5b356001600160a01b038116810361004d5790565b60443563ffffffff8116810361004d5790565b9190820180921161214f57565b634e487b7160e01b5f52601160045260245ffd5b6029548110156121075760295f5260205f2001905f90565b6003548110156121075760035f5260205f2001905f90565b6007548110156121075760075f5260205f2001905f90565b80518210156121075760209160051b010190565b9066ffffffffffffff8091169116039066ffffffffffffff821161214f57565b6101008210156121075701905f90565b604051906121fc82612045565b5f6020838281520152565b6040519061221482612060565b81604063ffffffff602b546001600160601b03811684526001600160401b038160601c16602085015260a01c16910152565b63ffffffff60019116019063ffffffff821161214f57565b6001600160401b03811161130f57601f01601f191660200190565b3d156122a3573d9061228a8261225e565b9161229860405193846120b2565b82523d5f602084013e565b606090565b604051906122b58261202a565b5f6060838281528160208201528260408201520152565b604051906122d98261207b565b5f60e0838281528260208201528260408201528260608201528260808201528260a08201528260c08201520152565b6040519060e082018281106001600160401b0382111761130f576040525f60c0836123316122cc565b8152826020820152826040820152606080820152826080820152606060a08201520152565b90600182811c92168015612384575b602083101461237057565b634e487b7160e01b5f52602260045260245ffd5b91607f1691612365565b9060405191825f8254926123a184612356565b808452936001811690811561240c57506001146123c8575b506123c6925003836120b2565b565b90505f9291925260205f20905f915b8183106123f05750509060206123c6928201015f6123b9565b60209193508060019154838589010152019101909184926123d7565b9050602092506123c694915060ff191682840152151560051b8201015f6123b9565b906124376122a8565b91612441816127b4565b80549061ffff8260d01c1660ff8360881c166060870152806040870152156125425761246d8184613254565b916001600160401b036040519361248385612045565b1683526124926002830161238e565b602084015260ff811660078110156114bc576006036124d55750506124b96124be92612dfb565b612e54565b60208301525b6124d16020830151612f6f565b8252565b8391926124ee6124e761253896612dfb565b9484613296565b6001600160401b036040519361250385612045565b60481c168352602083015261ffff604088015116925f526005602052612532610ede60405f205460f81c61217b565b93613398565b60208301526124c4565b505050565b6024356001600160401b038116810361004d5790565b6004356001600160601b038116810361004d5790565b6040519061258082612060565b5f6040838281528260208201520152565b8147106125e0575f8080938193826040516125ad6020826120b2565b526001600160a01b03165af1156125c057565b3d156125d1576040513d5f823e3d90fd5b63d6bda27560e01b5f5260045ffd5b504763cf47918160e01b5f5260045260245260445ffd5b919060408382031261004d578251926020810151906001600160401b03821161004d570181601f8201121561004d578051906126328261225e565b9261264060405194856120b2565b8284526020838301011161004d57815f9260208093018386015e8301015290565b9060207f236005010046b3b6a672e5af1e8a0f072b8c0650a26ebb51e9b2e879f3112aa191835f526006825280600160405f200155604051908152a2565b6001600160a01b0316801561273d57805f52602a60205260ff60405f20541661273a57805f52602a60205260405f20600160ff19825416179055602954600160401b81101561130f578060016126f89201602955612163565b81546001600160a01b0360039290921b91821b19169083901b1790557fcd822dc9688e20acea68724a2fbcfe4f3e526d20ecaa37b18fe3047ab377d6a55f80a2565b50565b63bfcf3c0b60e01b5f5260045ffd5b905f8091602081519101305af4612761612279565b906127b05780511561004d577fbb74ac933b3dbd32f6e13b85f32f3b51f4ed5ab2aa2eb60bf634aa5edde8a9d4916127ab6040519283928352604060208401526040830190611ece565b0390a1565b5050565b90815f52600660205260405f209160ff83541660078110156114bc57156127d85750565b6329912f4360e21b5f5260045260245ffd5b51906001600160401b038216820361004d57565b519063ffffffff8216820361004d57565b6128176122cc565b5060405190631e1df87360e31b8252600482015261010081602481610b7c5afa908115610bf3575f91612848575090565b9050610100813d82116128f3575b8161286461010093836120b2565b8101031261004d57604051906128798261207b565b805182526020810151600481101561004d576128eb9160e09160208501526128a3604082016127ea565b6040850152606081015160608501526128be608082016127fe565b60808501526128cf60a082016127fe565b60a08501526128e060c082016120d3565b60c0850152016127fe565b60e082015290565b3d9150612856565b5f5460a01c61ffff168061290f5750600590565b90565b61291b90613778565b6129236121ef565b5060208101805160048110156114bc576001149081156129d0575b519060048210156114bc57156129be575063ffffffff6080820151169060405191631900987360e01b835260048301525f82602481610b7c5afa918215610bf3575f926129a0575b5060208291516040519061299982612045565b8152015290565b602092506129b7903d805f833e611d5081836120b2565b5091612986565b635e75247960e01b5f5260045260245ffd5b8091505160048110156114bc576002149061293e565b90815f5260066020526129fc60405f208361383e565b60068294921080156114bc5760028514948515612a8f575b85612a20575b50505050565b835f52600660205260405f2091836001840155156114bc577f82d486380f85c10e9a806d3943d37771fdac34854490f0363e52678d5f541d8892826040935460ff60e01b8460e01b169060ff60e01b1916179055612a8083518093611f2d565b6020820152a25f808080612a1a565b600581149550612a14565b5f818152600560205260409020546001600160a01b03168015612b22575f52600460205260405f2090612acd8183613b8a565b928391612afd5750505f52600660205260ff60405f2054169160078310156114bc578215612af757565b60039250565b549093925063ffffffff16831c6001161515905015612b1c5760029190565b60019190565b50631909581760e21b5f5260045260245ffd5b905f915b805f52600c60205260405f205490811590818092612d16575b612bd657612b5f9061280f565b938015612bbf575b8094602081015160048110156114bc5715908115612ba8575b5081612ba0575b50612b985715612b39575b505f9150565b506001925050565b90505f612b87565b6006915060a063ffffffff9101511610155f612b80565b50602084015160048110156114bc57600114612b67565b92935050506040805191612bea82846120b2565b6001835260208301601f198301368237835115612107575260608151612c0f81612097565b525f80835160051b835194634178e3bb60e01b8652602060048701526020820190602487015e8160448287010152601f801991011660440184610b7c5afa15612d0d573d601f1981016020843e8201601f1901808252612c6e81612097565b8281525f905f93610200815111612cf7575051906020825160051b8301019160208101915b838310612ca35750505050501590565b825163ffffffff8160601c1660646006821091108260a81c16600183600b1a181717612cde576001600160401b0316019184905b0191612c93565b50919484906001601f198489030160061c1b1795612cd7565b5160011c63bb27a8e960e01b5f5260045260245ffd5b503d5f823e3d90fd5b508415612b52565b9190820391821161214f57565b6003545f19810190811161214f5760ff1690565b9060405191602083019046825230604085015260018060a01b0316606084015260ff82169283608082015260808152612d7960a0826120b2565b51902091600354811015612de957506020612da78193612da2612d9c5f9561217b565b5061238e565b613bd7565b604051918183925191829101835e8101838152039060025afa15610bf3575f5160405190600160f51b602083015260228201526022815261290f6042826120b2565b630682b14f60e41b5f5260045260245ffd5b612e03612573565b505f81815260056020526040908190205490519160c082901c66ffffffffffffff169163ffffffff919060a01c821663ffffffff19821617612e4485612060565b8452166020830152604082015290565b600461290f91604f6020612e78612e6a87613cee565b966040850151905190612d1e565b9581612eef81612e888751613612565b9601516040805160d883901b62ff00ff60e01b1660e89390931b600161ff0160e81b031916929092179a9190612ebe90826120b2565b8881526351024e7360e01b8482015260405191612eda83612045565b8060f0108160f0180218825283820152613cee565b9160405198899664030000000160d81b84890152602588015263ffffffff60e01b8160101b169063ffffffff60e01b9060101c1617604587015263fdffffff60d81b6049870152600160f91b604e8701528051918291018587015e8401908382015f8152815193849201905e01015f815203601b198101845201826120b2565b5f60208092604051918183925191829101835e8101838152039060025afa15610bf35760205f8051604051838101918252838152612fae6040826120b2565b604051918291518091835e8101838152039060025afa15610bf35761290f5f51613612565b612fdb612207565b6001600160601b03815116156130405763ffffffff60408201511663ffffffff6130036131ff565b1681039081111502906001600160601b034791511690811561302c570490818082109118021890565b634e487b7160e01b5f52601260045260245ffd5b505f90565b60018060a01b0316805f52600460205263ffffffff60405f209161307283549360ff8560201c1690613f98565b92909316820361308157505090565b91825f94929452600460205260405f209163ffffffff83541685189163ffffffff861663ffffffff198554161784555f5b83811c8015613162576001161561315d57845463ffffffff16811c6001161561311f576130e281600187016121df565b90549060031b1c867f8e9e9ec9a9955ad2d73436bf98dae0a111631b78c00029b9f4973d4c9073cdd45f80a35b5f19811461214f576001016130b2565b61312c81600187016121df565b90549060031b1c867faa83d2ae73881a41861f0a604955dcd924aa035814217fa96b67ea157d20883a5f80a361310f565b61310f565b50509392509316613172575b5090565b805f52600460205261318660405f20613d4d565b6131a46001600160601b03600254166001600160401b0385166132d9565b6127109081810291818304149015171561214f5764e8d4a51000900481039081111502806131d157505090565b60207f5b10f3e7864ee186745f5a6d22683eae47b2b416f3dbe9859ccfd7249fac749f91604051908152a290565b602c5463ffffffff6201518042041663ffffffff8216145f146130405760201c63ffffffff1690565b60068210156114bc5752565b906001600160401b03809116911603906001600160401b03821161214f57565b9061290f915f52600560205266ffffffffffffff61328b8160405f205460c01c169254926001600160401b038460481c1690613234565b9160901c1690613234565b905460609291604882901c6001600160401b03166132b2575050565b61290f9293505f52600560205260ff60018060a01b0360405f2054169160881c1690612d3f565b8181029291811591840414171561214f57565b80549060216132fa83612356565b146133915761330882612356565b801561210757602011156133815760ff90601f905b549060031b1c16604f19810190811161214f5760498102908082046049149015171561214f57806001018060011161214f57602282011061214f57602501908160031161214f5761336d90612356565b602a0180602a1161214f5761290f91612142565b5f5260ff60205f20601f9061331d565b5050609290565b91906102228251109485159586956133b66020850193828551613cb1565b966135a1575b50825161022287019081881161214f57101561342a57505061290f945f1461342357505b602081519360408401519081039081111502806102221181610222180218910151906040519361340f85612045565b818082109118021883526020830152612e54565b90506133e0565b92955092936134399151612d1e565b91516040519261344884612045565b835260208301526135965761290f91604f6020806134ac61347361346d600497613cee565b98613cee565b82604051938492818085019c8d815192839201905e8401908282015f8152815193849201905e01015f815203601f1981018352826120b2565b816134b78551613612565b9401516040805160d883901b62ff00ff60e01b1660e89390931b600161ff0160e81b031916929092179891613519916134f090826120b2565b8781526351024e7360e01b858201526040519061350c82612045565b60f0825285820152613cee565b9160405198899664030000000160d81b86890152602588015263ffffffff60e01b8160101b169063ffffffff60e01b9060101c1617604587015263fdffffff60d81b6049870152600360f81b604e8701525180918587015e8401908382015f8152815193849201905e01015f815203601b198101845201826120b2565b9061290f9250612e54565b9095602085015151600901918260091161214f576135c8926135c2916132d9565b90612142565b945f6133bc565b5f80916020815191017f00000000000000000000000000000000000000000000000000000000000000005af490613604612279565b916123c65750602081519101fd5b77ffffffffffffffff0000000000000000ffffffffffffffff8160081c9160081b917cff000000ff000000ff000000ff000000ff000000ff000000ff000000ff7dff000000ff000000ff000000ff000000ff000000ff000000ff000000ff007fff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff0085167eff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff84161760101c941691161760101b9179ffff000000000000ffff000000000000ffff000000000000ffff7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff847dffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff84161760201c941691161760201b7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff82821673ffffffff000000000000000000000000ffffffff85161760401b93161760401c16178060801b9060801c1790565b6137806122cc565b60015b1561379c575b505f916137958261280f565b9092613783565b602081015160048110156114bc5715806137ba575b61378957919050565b50905f52600c60205260405f2054908115156137b1565b908160a091031261004d576040519060a082018281106001600160401b0382111761130f5761383691608091604052613809816127fe565b8452602081015160208501526040810151604085015261382b606082016127ea565b6060850152016127ea565b608082015290565b90805460ff8160e01c1660068110156114bc5780151580613b18575b613b0d575061386883613778565b6020810191825160048110156114bc57600114613a795760d01c61ffff1615938415613937575b50505160048110156114bc571590816138c3575b506138bb57156138b4576002905f90565b6004905f90565b506003905f90565b600191500154604051906352f0eb9760e01b82526004820152602081602481610b7c5afa908115610bf3575f916138fd575b50155f6138a3565b90506020813d60201161392f575b81613918602093836120b2565b8101031261004d57613929906120d3565b5f6138f5565b3d915061390b565b6139409061242e565b516040519063969f8a8360e01b82526004820152604081602481610b7c5afa8015610bf3575f915f91613a32575b506139a65750815160048110156114bc57613989578061388f565b6139a1935063ffffffff925060e09150015116614366565b600591565b935050505060405163c8c4b43d60e01b815260a081600481610b7c5afa908115610bf3576139e563ffffffff809381935f91613a03575b505116612246565b169116900363ffffffff811161214f576139fe90614366565b600291565b613a25915060a03d60a011613a2b575b613a1d81836120b2565b8101906137d1565b5f6139dd565b503d613a13565b9150506040813d604011613a71575b81613a4e604093836120b2565b8101031261004d57613a6b6020613a64836127fe565b92016120d3565b5f61396e565b3d9150613a41565b935050505060405163785994c560e01b8152602081600481610b7c5afa908115610bf3575f91613ac9575b506001600160401b0390811660089290921c1611613ac3576001905f90565b5f905f90565b90506020813d602011613b05575b81613ae4602093836120b2565b8101031261004d576001600160401b03613afe81926127ea565b9150613aa4565b3d9150613ad7565b939250506001015490565b506001830154604051906352f0eb9760e01b82526004820152602081602481610b7c5afa908115610bf3575f91613b50575b5061385a565b90506020813d602011613b82575b81613b6b602093836120b2565b8101031261004d57613b7c906120d3565b5f613b4a565b3d9150613b5e565b915f925f92600160ff835460201c1692015b828510613ba857505050565b90919382613bb682846121df565b90549060031b1c14613bcd57600101939190613b9c565b6001955093505050565b906021825114613c63575f602091604051838101918252838152613bfc6040826120b2565b604051918291518091835e8101838152039060025afa15610bf35761290f60475f5160206040519485926504100904454160d51b838501526026840152601160fb1b60468401528051918291018484015e81015f838201520301601f1981018352826120b2565b6001604361290f926020604051958692600160fd1b83850152602184015261752160f01b60418401528051918291018484015e8101602b60fa1b838201520301601e198101845201826120b2565b51604901918260491161214f57613ce092613cda9160015f19820160021c019015150290612142565b906132d9565b60f0018060f01161214f5790565b61290f602960206001600160401b0360c01b613d0a8551613612565b169301519260208451946040519586938385015260ff60f81b9060f81b1660288401528051918291018484015e81015f838201520301601f1981018352826120b2565b6101010154906fffffffffffffffffffffffffffffffff82168015612b9257613d9e6002546001600160401b03613d9461ffff60015460301c16613cda8460d01c42612d1e565b9160901c16612142565b926001600160401b038411613ded576001600160401b03613dce61290f94958280613dd59560801c169116613234565b16826132d9565b600164496cebb8005f19830104019015150290612142565b836306dfcc6560e41b5f52604060045260245260445ffd5b8051906020810191825161ffff60f01b81169060028310613f78575b5060168214613f615760228214613f355760178214613ef65750508051601981149283613ea4575b5082613e7d575b5081613e5a575090565b809150516018101561210757603801516001600160f81b031916602b60fa1b1490565b909150601710156121075760378101516001600160f81b031916601160fb1b14905f613e50565b519092506001600160e81b031981169060038410613ed7575b506001600160e81b031916621daa4560ea1b14915f613e49565b6001600160e81b03196003858103901b81901b9091161690505f613ebd565b6001600160f01b031916612a4560f21b14925082613f1357505090565b9091506016101561210757603601516001600160f81b031916608760f81b1490565b6001600160f01b031916600160f51b811493509150508115613f55575090565b61028960f51b14919050565b6001600160f01b031916600560f21b149392505050565b6001600160f01b0319600284900360031b81901b9091161690505f613e21565b919060ff169182156140b85760018101926040516303a56daf60e51b81523060048201528460248201528160448201526006606482015260405f608483610b7c5afa60403d1416156140b057505f5193602051949285151590816140a1575b5061400c575b50506001600160401b03169190565b905f915b81831061401d5750613ffd565b90919492600184871c16158015614081575b6140775761406860019161404388856121df565b90549060031b1c5f52600560205266ffffffffffffff60405f205460c01c1690612142565b9381871b18955b019190614010565b929460019061406f565b5061409b61408f87846121df565b90549060031b1c612b35565b1561402f565b60ff91505460281c165f613ff7565b3d5f823e3d90fd5b505f91508190565b6040516322f648a560e11b81525f90602081600481610b7c5afa5f91816142cb575b506142bd575b5060405163c8c4b43d60e01b81529060a082600481610b7c5afa918215610bf3575f9261429c575b506001600160401b036080830151165b6001600160401b0381168015614293575f19016001600160401b03811161214f576001600160401b036040519163179700d360e31b835216600482015261012081602481610b7c5afa908115610bf3575f916141c2575b5061418c8363ffffffff60c084015116612142565b63ffffffff855116116141b157506001600160401b0316801561214f575f1901614120565b516001600160401b03169392505050565b9050610120813d821161428b575b816141de61012093836120b2565b8101031261004d576040519061012082018281106001600160401b0382111761130f5761427f9161010091604052614215816127ea565b84526020810151602085015261422d604082016127fe565b604085015260608101516060850152614248608082016127fe565b608085015260a081015160a085015261426360c082016127fe565b60c085015261427460e082016127fe565b60e0850152016120d3565b6101008201525f614177565b3d91506141d0565b50505050600190565b6142b691925060a03d60a011613a2b57613a1d81836120b2565b905f614110565b63ffffffff9150165f6140e8565b9091506020813d6020116142ff575b816142e7602093836120b2565b8101031261004d576142f8906127fe565b905f6140e2565b3d91506142da565b5f60208092604051918183925191829101835e8101838152039060025afa15610bf35760205f80516040518381019182528381526143466040826120b2565b604051918291518091835e8101838152039060025afa15610bf3575f5190565b63ffffffff60405191631900987360e01b83521660048201525f81602481610b7c5afa908115610bf3575f9161439a575090565b61316e91503d805f833e611d5081836120b256fe3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d07a164736f6c6343000825000af0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00",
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
