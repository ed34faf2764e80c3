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

// DolmenLendMetaData contains all meta data concerning the DolmenLend contract.
var DolmenLendMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"AccessControlBadConfirmation\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"neededRole\",\"type\":\"bytes32\"}],\"name\":\"AccessControlUnauthorizedAccount\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"}],\"name\":\"AddressEmptyCode\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"AlreadyCredited\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"BatchTooLargeForMask\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"debtLimit\",\"type\":\"uint256\"}],\"name\":\"DebtLimitExceeded\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositNotSpendable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"minValue\",\"type\":\"uint64\"}],\"name\":\"DepositTooSmall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"implementation\",\"type\":\"address\"}],\"name\":\"ERC1967InvalidImplementation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ERC1967NonPayable\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"EnforcedPause\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ExpectedPause\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"confirmations\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"required\",\"type\":\"uint256\"}],\"name\":\"InsufficientConfirmations\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"poolBalance\",\"type\":\"uint256\"}],\"name\":\"InsufficientLiquidity\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidCustodianKey\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidInitialization\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"string\",\"name\":\"name\",\"type\":\"string\"}],\"name\":\"InvalidParameter\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"InvalidPayeeScript\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"NoDebt\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"NotDepositOwner\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NotInitializing\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"OutputNotFound\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"}],\"name\":\"OutputNotObservable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"name\":\"OutputSpent\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"PositionFull\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"liquidationThreshold\",\"type\":\"uint256\"}],\"name\":\"PositionHealthy\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"repayment\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxRepayment\",\"type\":\"uint256\"}],\"name\":\"RepaymentAboveMaximum\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"token\",\"type\":\"address\"}],\"name\":\"SafeERC20FailedOperation\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"ScriptMismatch\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"age\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxAge\",\"type\":\"uint256\"}],\"name\":\"StalePin\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"age\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxAge\",\"type\":\"uint256\"}],\"name\":\"StalePrice\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"UUPSUnauthorizedCallContext\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"slot\",\"type\":\"bytes32\"}],\"name\":\"UUPSUnsupportedProxiableUUID\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"}],\"name\":\"UnexpectedDepositState\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"UnknownDeposit\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"UnknownKeyVersion\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"UnknownPayout\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroAccount\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroAmount\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"BadDebtDetected\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"Borrowed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"CollateralChecked\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"publicKey\",\"type\":\"bytes\"}],\"name\":\"CustodianKeyAdded\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"}],\"name\":\"DepositCredited\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositEvicted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositImpaired\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositReinstated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"DepositReleased\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"DepositRestored\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"liquidator\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"repayment\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"DepositSeized\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"version\",\"type\":\"uint64\"}],\"name\":\"Initialized\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"indexed\":false,\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"ParametersUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Paused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"index\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"payeeValue\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"surplusValue\",\"type\":\"uint64\"}],\"name\":\"PayoutCreated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"externalBlockHash\",\"type\":\"bytes32\"}],\"name\":\"PayoutRefreshed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"funder\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"PoolFunded\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"PoolWithdrawn\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint64[]\",\"name\":\"collaterals\",\"type\":\"uint64[]\"}],\"name\":\"PositionsAudited\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"PriceUpdated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"payer\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"}],\"name\":\"Repaid\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"previousAdminRole\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"newAdminRole\",\"type\":\"bytes32\"}],\"name\":\"RoleAdminChanged\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"RoleGranted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"RoleRevoked\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Unpaused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"implementation\",\"type\":\"address\"}],\"name\":\"Upgraded\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"DEFAULT_ADMIN_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"PAUSER_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"PRICE_FEED_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"TREASURER_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"UPGRADER_ROLE\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"UPGRADE_INTERFACE_VERSION\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"publicKey\",\"type\":\"bytes\"}],\"name\":\"addCustodianKey\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"}],\"name\":\"auditPositions\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"borrow\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"checkCollateral\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"claimDeposit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"fundPool\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"getCustodianKey\",\"outputs\":[{\"internalType\":\"bytes\",\"name\":\"\",\"type\":\"bytes\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getDeposit\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"}],\"name\":\"getDepositScript\",\"outputs\":[{\"internalType\":\"bytes\",\"name\":\"\",\"type\":\"bytes\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getKeyVersion\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getParameters\",\"outputs\":[{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getPayout\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView\",\"name\":\"deposit\",\"type\":\"tuple\"},{\"internalType\":\"enumPayoutStatus\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"payeeValue\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"surplusScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"surplusValue\",\"type\":\"uint64\"}],\"internalType\":\"structPayoutView\",\"name\":\"result\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPayoutCount\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"getPosition\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"collateral\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"debt\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"debtLimit\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"badDebt\",\"type\":\"uint256\"},{\"internalType\":\"bool\",\"name\":\"liquidatable\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView[]\",\"name\":\"deposits\",\"type\":\"tuple[]\"}],\"internalType\":\"structPositionView\",\"name\":\"result\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPrice\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"},{\"internalType\":\"uint64\",\"name\":\"age\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"}],\"name\":\"getRoleAdmin\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getToken\",\"outputs\":[{\"internalType\":\"contractIERC20\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"grantRole\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"hasRole\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"operator\",\"type\":\"address\"},{\"internalType\":\"contractIERC20\",\"name\":\"token\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"custodianKey\",\"type\":\"bytes\"},{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"initialize\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"uint256\",\"name\":\"maxRepayment\",\"type\":\"uint256\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"}],\"name\":\"liquidate\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"startIndex\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maxCount\",\"type\":\"uint256\"}],\"name\":\"listPayouts\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"keyVersion\",\"type\":\"uint8\"},{\"internalType\":\"enumDepositState\",\"name\":\"state\",\"type\":\"uint8\"},{\"internalType\":\"bool\",\"name\":\"spendable\",\"type\":\"bool\"}],\"internalType\":\"structDepositView\",\"name\":\"deposit\",\"type\":\"tuple\"},{\"internalType\":\"enumPayoutStatus\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"payeeValue\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"surplusScript\",\"type\":\"bytes\"},{\"internalType\":\"uint64\",\"name\":\"surplusValue\",\"type\":\"uint64\"}],\"internalType\":\"structPayoutView[]\",\"name\":\"payouts\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"paused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"proxiableUUID\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"refreshPayout\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"reinstateDeposit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"callerConfirmation\",\"type\":\"address\"}],\"name\":\"renounceRole\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"maxAmount\",\"type\":\"uint256\"}],\"name\":\"repay\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"payeeScript\",\"type\":\"bytes\"}],\"name\":\"requestRelease\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"role\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"revokeRole\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint16\",\"name\":\"loanToValueBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationThresholdBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"liquidationBonusBps\",\"type\":\"uint16\"},{\"internalType\":\"uint16\",\"name\":\"interestRateBps\",\"type\":\"uint16\"},{\"internalType\":\"uint32\",\"name\":\"maxPinAge\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"maxPriceAge\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"minDepositValue\",\"type\":\"uint64\"}],\"internalType\":\"structRiskParameters\",\"name\":\"parameters\",\"type\":\"tuple\"}],\"name\":\"setParameters\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"price\",\"type\":\"uint256\"}],\"name\":\"setPrice\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes4\",\"name\":\"interfaceId\",\"type\":\"bytes4\"}],\"name\":\"supportsInterface\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"unpause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newImplementation\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"data\",\"type\":\"bytes\"}],\"name\":\"upgradeToAndCall\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"withdrawPool\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"}]",
	ID:  "DolmenLend",
	Bin: "0x60a080604052346100c257306080525f51602061544d5f395f51905f525460ff8160401c166100b3576002600160401b03196001600160401b03821601610060575b60405161538690816100c78239608051818181611bbd0152611cef0152f35b6001600160401b0319166001600160401b039081175f51602061544d5f395f51905f525581527fc7f505b2f371ae2175ee4913f4499e1f2633a7b5936321eed1cdaeb6115181d290602090a15f80610041565b63f92ee8a960e01b5f5260045ffd5b5f80fdfe6080806040526004361015610012575f80fd5b5f3560e01c90816301ffc9a714612d7a57508063143b2deb14612d4057806316c1973914612b225780631d48359914612af557806321df0da714612ad057806322867d78146129ee578063248a9ca31461299c5780632f2ff15d1461293f57806336568abe146128e2578063383a1852146125ed5780633ca7a3fe146125af5780633f4ba83a146124f25780634083c32a146124d557806347f3985e1461204d5780634b82529b14611fb15780634f1ef28614611c77578063526f343614611c3557806352d1902d14611ba35780635c975abb14611b62578063613f3b561461171a57806371085bee146116c15780637a86983f146116935780637c2972121461103d5780637c4304ff14610fdb5780638456cb5914610f445780638606c38314610e1557806391b7f5ed14610caa57806391d1485414610c4157806398d5fdca14610c0f578063a217fddf14610bf5578063a5ea11da14610b09578063ad3cb1cc14610aaa578063c2ae8c18146109e9578063c5ebeaec1461091f578063c77aad34146108fa578063ca2c0cad14610512578063ce4e07d9146104db578063d547741f14610479578063da3a5f72146103e9578063e63ab1e9146103af578063f0a3a97c14610375578063f72c0d8b1461033b5763fc386368146101f5575f80fd5b3461033757604060031936011261033757600435602435600754828103908111150290818082109118021890601f1961024661023084613097565b9361023e6040519586612fc2565b808552613097565b015f5b8181106103205750505f5b825181101561029d578061028161027561027060019486613511565b61331d565b90549060031b1c6135a6565b61028b8286613108565b526102968185613108565b5001610254565b826040518091602082016020835281518091526040830190602060408260051b8601019301915f905b8282106102d557505050500390f35b91936020610310827fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffc06001959799849503018652885161300b565b96019201920185949391926102c6565b60209061032b613568565b82828701015201610249565b5f80fd5b34610337575f6003193601126103375760206040517f189ab7a9244df0848122154315af71fe140f3db0fe014031783b0946b8c9d2e38152f35b34610337575f6003193601126103375760206040517f3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d078152f35b34610337575f6003193601126103375760206040517f65d7a28e3265b37a6474929f336521b332c1681b933f6cb9f3376673440d862a8152f35b34610337576020600319360112610337576004356104056139ba565b80156104515761044f906040518181527f32173d8e51cec3a6fe484b7a1c3febe760cdf96e03d4cca36a43563a4333e83860203392a26001600160a01b035f541630903390613840565b005b7f1f2a2005000000000000000000000000000000000000000000000000000000005f5260045ffd5b346103375760406003193601126103375761044f600435610498612e2e565b906104d66104d1825f527f02dd7bc7dec4dceedda775e58dd541e08a116c6c53815c0bd028192f7b626800602052600160405f20015490565b613a29565b613b50565b346103375760206003193601126103375761050e6104fa6004356135a6565b60405191829160208352602083019061300b565b0390f35b346103375760e06003193601126103375761052b61396b565b60243561ffff8116908181036103375760043561ffff811691828203610337578383116108b5578315158061086c575b156108275760843563ffffffff81168082036103375780156107e25760a4359063ffffffff82169283830361033757831561079d5760c4359667ffffffffffffffff881695868903610337578615610758576105b5614cd3565b60025471ffffffffffffffffffffffffffffffffffff79ffffffffffffffff0000000000000000000000000000000000007fffffffffffff00000000000000000000000000000000000000000000000000004260d01b169360901b16911617176002556001549960443561ffff811691828203610337576064359361ffff851695868603610337577fffffffffffffffff000000000000000000000000000000000000ffffffffffff81167fffffffffffffffff000000000000000000000000000000000000000000000000909f169e909e17601082901b63ffff00001617602084901b65ffff000000001617603086901b67ffff0000000000001617604088901b6bffffffff0000000000000000161760608a901b6fffffffff000000000000000000000000161760809d909d1b77ffffffffffffffff00000000000000000000000000000000169c909c176001557f6ee310a0ed7faeada349ebd4874afa8a95eac0e6ca08611c16ba5e5fb4fb98659c60e09c906040519c508c525060208b01525060408901525060608701525060808501525060a083015260c0820152a1005b60646040516305519d6f60e51b815260206004820152600f60248201527f6d696e4465706f73697456616c756500000000000000000000000000000000006044820152fd5b60646040516305519d6f60e51b815260206004820152600b60248201527f6d617850726963654167650000000000000000000000000000000000000000006044820152fd5b60646040516305519d6f60e51b815260206004820152600960248201527f6d617850696e41676500000000000000000000000000000000000000000000006044820152fd5b60646040516305519d6f60e51b815260206004820152601760248201527f6c69717569646174696f6e5468726573686f6c644270730000000000000000006044820152fd5b5060443561ffff81169081810361033757506127100180612710116108a15761089a6305f5e10091866136e4565b111561055b565b634e487b7160e01b5f52601160045260245ffd5b60646040516305519d6f60e51b815260206004820152600e60248201527f6c6f616e546f56616c75654270730000000000000000000000000000000000006044820152fd5b34610337575f600319360112610337576020610914613554565b60ff60405191168152f35b346103375760206003193601126103375761044f60043561093e613c13565b610946613c8c565b335f52600460205260405f207f936d0a8691c1e40bde3fc1ebca6e8daf841f80768bba037dc679b60ef96c010e6109e061097f33613db7565b926109b961098c826136f7565b8681019081101590815f19910218025f191880926109b467ffffffffffffffff8816836141c0565b6137a3565b6040805186815267ffffffffffffffff909516602086015284015233929081906060820190565b0390a233614a86565b3461033757602060031936011261033757600435610a05613c13565b610a0d613c8c565b610a1681613f09565b506006811015610a9657806003610a2d921461328c565b610a3f81610a3a81613fbc565b6132c8565b805f5260056020526001600160a01b0360405f20610a6e8154848466ffffffffffffff8360c01c169216614388565b54167fc3e8e74c266ef36c2f0b83e1e05dfce30489bbf7508716b82c652ad9ead650605f80a3005b634e487b7160e01b5f52602160045260245ffd5b34610337575f6003193601126103375761050e604051610acb604082612fc2565b600581527f352e302e300000000000000000000000000000000000000000000000000000006020820152604051918291602083526020830190612ec6565b34610337575f600319360112610337575f60c0604051610b2881612f51565b8281528260208201528260408201528260608201528260808201528260a0820152015260e0604051610b5981612f51565b67ffffffffffffffff60015463ffffffff818161ffff82169586815261ffff60208201818560101c1681528160408401818760201c168152816060860193818960301c1685528b60c060808901988a8c60401c168a528a60a082019c60601c168c52019b60801c168b526040519c8d52511660208c0152511660408a01525116606088015251166080860152511660a0840152511660c0820152f35b34610337575f6003193601126103375760206040515f8152f35b34610337575f60031936011261033757604067ffffffffffffffff610c3261351e565b83519182529091166020820152f35b3461033757604060031936011261033757610c5a612e2e565b6004355f527f02dd7bc7dec4dceedda775e58dd541e08a116c6c53815c0bd028192f7b6268006020526001600160a01b0360405f2091165f52602052602060ff60405f2054166040519015158152f35b3461033757602060031936011261033757335f9081527f3ea854beb2150dc1b37dfd157cd9761ca9839801f8a9e6a9f5768b344526e12060205260409020546004359060ff1615610dde5780151580610dc8575b15610d835760207f66cbca4f3c64fecf1dcb9ce094abcf7f68c3450a1d4e3a8e917dd621edb4ebe09160025471ffffffffffff0000000000000000000000004260601b16907fffffffffffffffffffffffffffff0000000000000000000000000000000000006bffffffffffffffffffffffff841691161717600255604051908152a1005b60646040516305519d6f60e51b815260206004820152600560248201527f70726963650000000000000000000000000000000000000000000000000000006044820152fd5b506bffffffffffffffffffffffff811115610cfe565b63e2517d3f60e01b5f52336004527fda2b0f370bd2974923a71e73c465a6368d3708f6b738cc46b9a1ac650e1de01060245260445ffd5b346103375760206003193601126103375760043567ffffffffffffffff8111610337573660238201121561033757806004013567ffffffffffffffff8111610337573660248260051b840101116103375780600201806002116108a157610e94610e7e82613097565b91610e8c6040519384612fc2565b808352613097565b601f19602083019101368237815160011015610f30578260408301526020610ebb836130fb565b525f5b83811015610f05578060051b9060248287010135916001600160a01b038316830361033757606067ffffffffffffffff610ef9600195613db7565b16918601015201610ebe565b507fc1ff4e0ce2c8d512d385009fa946100422d20cc93afd706c30e4a7357b190ea4915160051b90a1005b634e487b7160e01b5f52603260045260245ffd5b34610337575f60031936011261033757610f5c6138fc565b610f64613c13565b600160ff197fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f033005416177fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f03300557f62e78cea01bee320cd4e420270b5ea74000d11b0c9f74754ebdbfc544b05a2586020604051338152a1005b346103375760406003193601126103375761044f610ff7612e18565b602435906110036139ba565b6040518281527f6f07e6169c1653554eb707b6f6cd8f7ccf9cc29e54a0d8a71d9d5867d2057ac260206001600160a01b03841692a2614a86565b346103375761014060031936011261033757611057612e18565b6024356001600160a01b0381168091036103375760443567ffffffffffffffff81116103375761108b903690600401612eeb565b60e07fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff9c360112610337577ff0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00549060ff8260401c16159167ffffffffffffffff81168015908161168b575b6001149081611681575b159081611678575b50611650578260017fffffffffffffffffffffffffffffffffffffffffffffffff00000000000000008316177ff0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00556115fb575b506001600160a01b038516156115b657833b1561157157611179615138565b611181615138565b6040519261118e84612f35565b5f84527fda2b0f370bd2974923a71e73c465a6368d3708f6b738cc46b9a1ac650e1de01060208501527f3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d0760408501527f65d7a28e3265b37a6474929f336521b332c1681b933f6cb9f3376673440d862a60608501527f189ab7a9244df0848122154315af71fe140f3db0fe014031783b0946b8c9d2e360808501525f5b600581101561124e57600190611247888260051b880151613a89565b500161122b565b5090611276918573ffffffffffffffffffffffffffffffffffffffff195f5416175f55614474565b60843561ffff8116908181036103375760643561ffff811691828203610337578383116108b5578315158061153c575b156108275760e43563ffffffff81168082036103375780156107e257610104359063ffffffff82169283830361033757831561079d57610124359667ffffffffffffffff88169586890361033757861561075857611302614cd3565b60025471ffffffffffffffffffffffffffffffffffff79ffffffffffffffff0000000000000000000000000000000000007fffffffffffff00000000000000000000000000000000000000000000000000004260d01b169360901b16911617176002556001549960a43561ffff8116918282036103375760c4359361ffff851695868603610337577fffffffffffffffff000000000000000000000000000000000000ffffffffffff81167fffffffffffffffff000000000000000000000000000000000000000000000000909f169e909e17601082901b63ffff00001617602084901b65ffff000000001617603086901b67ffff0000000000001617604088901b6bffffffff0000000000000000161760608a901b6fffffffff000000000000000000000000161760809d909d1b77ffffffffffffffff00000000000000000000000000000000169c909c176001557f6ee310a0ed7faeada349ebd4874afa8a95eac0e6ca08611c16ba5e5fb4fb98659c60e09c906040519c508c525060208b01525060408901525060608701525060808501525060a083015260c0820152a16114a957005b7fffffffffffffffffffffffffffffffffffffffffffffff00ffffffffffffffff7ff0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a0054167ff0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00557fc7f505b2f371ae2175ee4913f4499e1f2633a7b5936321eed1cdaeb6115181d2602060405160018152a1005b5060a43561ffff81169081810361033757506127100180612710116108a15761156a6305f5e10091866136e4565b11156112a6565b60646040516305519d6f60e51b815260206004820152600560248201527f746f6b656e0000000000000000000000000000000000000000000000000000006044820152fd5b60646040516305519d6f60e51b815260206004820152600860248201527f6f70657261746f720000000000000000000000000000000000000000000000006044820152fd5b7fffffffffffffffffffffffffffffffffffffffffffffff0000000000000000001668010000000000000001177ff0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00558561115a565b7ff92ee8a9000000000000000000000000000000000000000000000000000000005f5260045ffd5b90501587611107565b303b1591506110ff565b8491506110f5565b34610337576020600319360112610337576101006116b2600435613472565b6116bf6040518092612e44565bf35b34610337576020600319360112610337576004357f236005010046b3b6a672e5af1e8a0f072b8c0650a26ebb51e9b2e879f3112aa1602060016117038461479a565b61170c85614889565b9182910155604051908152a2005b346103375760606003193601126103375760043560243560443567ffffffffffffffff811161033757611751903690600401612eeb565b929061175b613c13565b6117636145d7565b815f52600560205260405f20916040519261177d84612f19565b54916117db6001600160a01b0384168086527fffffffff000000000000000000000000000000000000000000000000000000008560401b166020870152604086019466ffffffffffffff8160c01c16865260f81c6060870152613db7565b6117e483613f09565b91906006811015610a96578060016117fc921461328c565b6001600160a01b038651165f52600460205260405f209161181c836136f7565b9261183a61ffff60015460101c1667ffffffffffffffff8516614d3f565b80851115611b33575061186f9261185c66ffffffffffffff9361186693614120565b82885116906132fb565b9551168261466b565b919096808811611b0457508361188688809361327f565b6001600160a01b038851165f5260046020526118a58160405f206137a3565b7f50578bcd0c2b88b6a3d9e760dc96f42379104e6dae84a2f3f0ad560405871e946118ff6001600160a01b038a5116926040519182918b33988467ffffffffffffffff604092959493606083019683521660208201520152565b0390a461190c8783614e20565b15611ad857611a419683927f4e9dabaad8870e263e40fc5b17527edd67442d64cf66a69de35e61696936b76a92845f5260066020526119f58383600260405f20611954613554565b7fffffffffffffffffffffffffffffffffffffffffffffff0000000000000000ff600583547fffffffffffffffffffffffffffff000000000000000000ffffffffffffffff0071ff000000000000000000000000000000000068ffffffffffffffff004360081b169560881b1691161770ffffffffffffffff0000000000000000008a60481b161717161781556119ea8a614889565b60018201550161421e565b845f52600560205267ffffffffffffffff611a208266ffffffffffffff60405f205460c01c166132fb565b91816007549c8d95604051978897885260806020890152608088019161432b565b931660408501521660608301520390a268010000000000000000851015611ac4576001600160a01b03611ab09367ffffffffffffffff92611aa4611a8e89600161044f9b0160075561331d565b819391549060031b91821b915f19901b19161790565b9055511691169061473d565b6001600160a01b035f541630903390613840565b634e487b7160e01b5f52604160045260245ffd5b867f3e95cb75000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b877f7cc5fe84000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b847f07df4444000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b34610337575f60031936011261033757602060ff7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f0330054166040519015158152f35b34610337575f600319360112610337576001600160a01b037f0000000000000000000000000000000000000000000000000000000000000000163003611c0d5760206040517f360894a13ba1a3210667c828492db98dca3e2076cc3735a920a3ca505d382bbc8152f35b7fe07c8dba000000000000000000000000000000000000000000000000000000005f5260045ffd5b346103375760206003193601126103375760043567ffffffffffffffff811161033757611c6961044f913690600401612eeb565b90611c7261396b565b614474565b604060031936011261033757611c8b612e18565b6024359067ffffffffffffffff82116103375736602383011215610337578160040135611cb781612fe5565b92611cc56040519485612fc2565b818452366024838301011161033757815f9260246020930183870137840101526001600160a01b037f000000000000000000000000000000000000000000000000000000000000000016803014908115611f7c575b50611c0d57335f9081527fab71e3f32666744d246edff3f96e4bdafee2e9867098cdd118a979a7464786a8602052604090205460ff1615611f45576001600160a01b038116916040517f52d1902d000000000000000000000000000000000000000000000000000000008152602081600481875afa5f9181611f11575b50611dc857837f4c9c8ce3000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b807f360894a13ba1a3210667c828492db98dca3e2076cc3735a920a3ca505d382bbc859203611ee65750823b15611ebb578073ffffffffffffffffffffffffffffffffffffffff197f360894a13ba1a3210667c828492db98dca3e2076cc3735a920a3ca505d382bbc5416177f360894a13ba1a3210667c828492db98dca3e2076cc3735a920a3ca505d382bbc557fbc7cd75a20ee27fd9adebab32041f755214dbc6bffa90cc0225b39da2e5c2d3b5f80a2805115611e8a5761044f916152bf565b505034611e9357005b7fb398979f000000000000000000000000000000000000000000000000000000005f5260045ffd5b7f4c9c8ce3000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b7faa1d49a4000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b9091506020813d602011611f3d575b81611f2d60209383612fc2565b8101031261033757519085611d97565b3d9150611f20565b63e2517d3f60e01b5f52336004527f189ab7a9244df0848122154315af71fe140f3db0fe014031783b0946b8c9d2e360245260445ffd5b90506001600160a01b037f360894a13ba1a3210667c828492db98dca3e2076cc3735a920a3ca505d382bbc5416141583611d1a565b34610337576020600319360112610337576020611fcc612e18565b6001600160a01b03611fdd82613db7565b9116805f52600483527f07a83e864616c7519d975eef539d942e8fc54565c83ed9957e5139fad56aaad661203861201660405f206136f7565b6040805167ffffffffffffffff87168152602081019290925290918291820190565b0390a267ffffffffffffffff60405191168152f35b3461033757608060031936011261033757612066612e18565b61206e612eb6565b60443560643563ffffffff81168091036103375761208a613c13565b6001600160a01b0384169283156124ad576120a3613c8c565b6120ab6130af565b907f204ab92800000000000000000000000000000000000000000000000000000000825283600483015282602483015261010082604481610b7c5afa6101003d1416156124a15760208201805161210181613001565b61210a81613001565b156124715782515f5260056020526001600160a01b0360405f205416835181612443575050606083015160205f81612142868c61311c565b604051918183925191829101835e8101838152039060025afa15612438575f5103612405575161217181613001565b61217a81613001565b600163ffffffff60e08501511691036123da575067ffffffffffffffff60015460801c1695604083019667ffffffffffffffff8851168181106123ac57505060c0830151156123a55760645b63ffffffff60a0850151168181106123775750506121f290835167ffffffffffffffff89511691614388565b855167ffffffffffffffff811666ffffffffffffff811161236057507fcaf2883a9db2991eb3e44c80db13bcefa37d6aa79d37c6a6a70edb5bb8dc375194926060949267ffffffffffffffff926040519161224c83612f19565b898352602083017fffffffff000000000000000000000000000000000000000000000000000000008860e01b16815266ffffffffffffff604085019316835260ff8985019216825284515f5260056020526001600160a01b0360405f2094511673ffffffffffffffffffffffffffffffffffffffff1985541617845551916001600160a01b0377ffffffff0000000000000000000000000000000000000000807fff000000000000000000000000000000000000000000000000000000000000007effffffffffffff0000000000000000000000000000000000000000000000008854955160c01b16955160f81b169560401c161691161717179055519651169060405192835260208301526040820152a3005b6306dfcc6560e41b5f52603860045260245260445ffd5b7f22c53f1f000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b60066121c6565b7fc8f3353a000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b7fb6b42263000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b60ff82877ff0b50114000000000000000000000000000000000000000000000000000000005f526004521660245260445ffd5b6040513d5f823e3d90fd5b7f70a1e9ee000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b83857fd8e92951000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b3d5f6040513e3d604051fd5b7fbfcf3c0b000000000000000000000000000000000000000000000000000000005f5260045ffd5b34610337575f600319360112610337576020600754604051908152f35b34610337575f6003193601126103375761250a6138fc565b7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f033005460ff8116156125875760ff19167fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f03300557f5db9ee0a495bf2e6ff9c91a7834c1ba4fdd244a5e8aa4e537bd38aeae4b073aa6020604051338152a1005b7f8dfc202b000000000000000000000000000000000000000000000000000000005f5260045ffd5b346103375760206003193601126103375760043560ff81168103610337576125d961050e91613425565b604051918291602083526020830190612ec6565b346103375760406003193601126103375760043560243567ffffffffffffffff811161033757612621903690600401612eeb565b9061262a613c13565b612632613c8c565b61263b33613db7565b61264484613f09565b9091855f52600560205260405f206001600160a01b038154163381036128b75750335f52600460205260405f20926006851015610a965787946001810361286b57506126cf7fbe2ad30f6e024facb295fd3e4fa0b97f9ec47a3a460321cd31d7f2927e24e8419366ffffffffffffff61270e946126c46126d59589614120565b5460c01c16906132fb565b936136f7565b6126e967ffffffffffffffff8516826141c0565b6040519182913395836020909392919367ffffffffffffffff60408201951681520152565b0390a361271b8282614e20565b1561283f577f4e9dabaad8870e263e40fc5b17527edd67442d64cf66a69de35e61696936b76a8391825f5260066020526127ba8482600260405f206004612760613554565b82547fffffffffffffffffffffffffffff00000000000000000000000000000000000071ff000000000000000000000000000000000068ffffffffffffffff004360081b169360881b16911617171781556119ea88614889565b825f5260056020526127dc5f66ffffffffffffff604082205460c01c166132fb565b936007549467ffffffffffffffff61280760405194859489865260806020870152608086019161432b565b911660408301525f60608301520390a268010000000000000000811015611ac457611a8e81600161283b930160075561331d565b9055005b507f3e95cb75000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b61270e92506126d59150936128a57fbe2ad30f6e024facb295fd3e4fa0b97f9ec47a3a460321cd31d7f2927e24e84194956003811461328c565b6128b286610a3a81613fbc565b6136f7565b7fede6b7be000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b34610337576040600319360112610337576128fb612e2e565b336001600160a01b038216036129175761044f90600435613b50565b7f6697b232000000000000000000000000000000000000000000000000000000005f5260045ffd5b346103375760406003193601126103375761044f60043561295e612e2e565b906129976104d1825f527f02dd7bc7dec4dceedda775e58dd541e08a116c6c53815c0bd028192f7b626800602052600160405f20015490565b613a89565b346103375760206003193601126103375760206129e66004355f527f02dd7bc7dec4dceedda775e58dd541e08a116c6c53815c0bd028192f7b626800602052600160405f20015490565b604051908152f35b3461033757604060031936011261033757612a07612e18565b602435908115610451576001600160a01b031690815f52600460205260405f20612a30816136f7565b918215612aa457606061044f9492612a7d612a768487807fe62a777dbd48d3912f68a1b9445813ee02bc3ac18b97dc129ca462cc77bb641b97109118028718809761327f565b80926137a3565b604051903382528560208301526040820152a26001600160a01b035f541630903390613840565b837f0f352bb6000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b34610337575f6003193601126103375760206001600160a01b035f5416604051908152f35b346103375760406003193601126103375761050e6125d9612b14612e18565b612b1c612eb6565b9061311c565b3461033757602060031936011261033757612b3b612e18565b60405160c0810181811067ffffffffffffffff821117611ac45782906040525f825260208201905f825260408301915f835260608401935f8552608081015f81526001600160a01b0360a083019460608652165f52600460205260405f209560ff875460201c1667ffffffffffffffff612bb5828a61365f565b50168452612bc2886136f7565b855267ffffffffffffffff845116612be26001549161ffff831690614d3f565b8852612bfb865167ffffffffffffffff87511690613761565b8352612c1d86519161ffff67ffffffffffffffff8851169160101c1690614d3f565b108352601f19612c45612c2f83613097565b92612c3d6040519485612fc2565b808452613097565b015f5b818110612d23575050855260015f9701965b855151811015612c9e5780612c9781612c84612c786001958d6130eb565b90549060031b1c613472565b895190612c918383613108565b52613108565b5001612c5a565b50604080516020808252945167ffffffffffffffff16858201529451908501528551606085015251608084015251151560a0830152825160c080840152805160e08401819052839261010084019201905f5b818110612cfe575050500390f35b91935091602061010082612d156001948851612e44565b019401910191849392612cf0565b602090612d319a999a6130af565b82828601015201989798612c48565b34610337575f6003193601126103375760206040517fda2b0f370bd2974923a71e73c465a6368d3708f6b738cc46b9a1ac650e1de0108152f35b3461033757602060031936011261033757600435907fffffffff00000000000000000000000000000000000000000000000000000000821680920361033757817f7965db0b0000000000000000000000000000000000000000000000000000000060209314908115612dee575b5015158152f35b7f01ffc9a70000000000000000000000000000000000000000000000000000000091501483612de7565b600435906001600160a01b038216820361033757565b602435906001600160a01b038216820361033757565b805182526020810151602083015263ffffffff60408201511660408301526001600160a01b03606082015116606083015267ffffffffffffffff608082015116608083015260ff60a08201511660a083015260c08101516006811015610a965760c083015260e0908101511515910152565b6024359060ff8216820361033757565b90601f19601f602080948051918291828752018686015e5f8582860101520116010190565b9181601f840112156103375782359167ffffffffffffffff8311610337576020838186019501011161033757565b6080810190811067ffffffffffffffff821117611ac457604052565b60a0810190811067ffffffffffffffff821117611ac457604052565b60e0810190811067ffffffffffffffff821117611ac457604052565b610100810190811067ffffffffffffffff821117611ac457604052565b6020810190811067ffffffffffffffff821117611ac457604052565b6040810190811067ffffffffffffffff821117611ac457604052565b90601f601f19910116810190811067ffffffffffffffff821117611ac457604052565b67ffffffffffffffff8111611ac457601f01601f191660200190565b60041115610a9657565b90613017818351612e44565b602082015161302581613001565b61010082015267ffffffffffffffff6040830151166101208201526101a067ffffffffffffffff60c061308d61306d60608701516101c06101408801526101c0870190612ec6565b8360808801511661016087015260a0870151868203610180880152612ec6565b9401511691015290565b67ffffffffffffffff8111611ac45760051b60200190565b604051906130bc82612f6d565b5f60e0838281528260208201528260408201528260608201528260808201528260a08201528260c08201520152565b610100821015610f305701905f90565b805115610f305760200190565b8051821015610f305760209160051b010190565b602091826132226001604361316b5f966040516001600160a01b038782019246845230604084015216606082015260ff881660808201526080815261316260a082612fc2565b51902095613425565b604051948591818301977f2000000000000000000000000000000000000000000000000000000000000000895260218401527f752100000000000000000000000000000000000000000000000000000000000060418401528051918291018484015e81017fac000000000000000000000000000000000000000000000000000000000000008382015203017fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe1810184520182612fc2565b604051918291518091835e8101838152039060025afa15612438575f51604051907e20000000000000000000000000000000000000000000000000000000000000602083015260228201526022815261327c604282612fc2565b90565b919082039182116108a157565b156132945750565b7fa75e2cec000000000000000000000000000000000000000000000000000000005f526006811015610a965760045260245ffd5b156132d05750565b7f09413b78000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b9067ffffffffffffffff8091169116039067ffffffffffffffff82116108a157565b600754811015610f305760075f5260205f2001905f90565b600354811015610f305760035f5260205f2001905f90565b90600182811c9216801561337b575b602083101461336757565b634e487b7160e01b5f52602260045260245ffd5b91607f169161335c565b9060405191825f8254926133988461334d565b808452936001811690811561340357506001146133bf575b506133bd92500383612fc2565b565b90505f9291925260205f20905f915b8183106133e75750509060206133bd928201015f6133b0565b60209193508060019154838589010152019101909184926133ce565b602093506133bd95925060ff1991501682840152151560051b8201015f6133b0565b60035460ff821690811015613447575061344161327c91613335565b50613385565b7f682b14f0000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b61347a6130af565b5061348481613f09565b50815f52600560205260405f20549061349c83613fbc565b9163ffffffff604051946134af86612f6d565b8086528180808560a01c16161663ffffffff1982161760208701521660408501526001600160a01b038116606085015266ffffffffffffff8160c01c16608085015260f81c60a08401526006811015610a965760c0830152151560e082015290565b919082018092116108a157565b600254906bffffffffffffffffffffffff67ffffffffffffffff61354d65ffffffffffff8560601c164261327f565b1692169190565b6003545f1981019081116108a15760ff1690565b6040519061357582612f51565b5f60c0836135816130af565b8152826020820152826040820152606080820152826080820152606060a08201520152565b906135af613568565b916135ce6135bc8261479a565b826135c78294613472565b8652614be1565b6135d781613001565b60208401526135fd600282549267ffffffffffffffff8460081c16604087015201613385565b606084015267ffffffffffffffff808260481c168161362a60c087019280845282608089510151166132fb565b16608086015251166136395750565b8251606001516136589160881c60ff16906001600160a01b031661311c565b60a0830152565b9060ff1680156136dc576001604051927f74adb5e000000000000000000000000000000000000000000000000000000000845230600485015201602483015260448201526006606482015260405f608483610b7c5afa60403d1416156136d457505f5160205167ffffffffffffffff90911691565b3d5f823e3d90fd5b50505f905f90565b818102929181159184041417156108a157565b61010101546fffffffffffffffffffffffffffffffff8116801561375b5761374367ffffffffffffffff61373c61327c9482613731614cd3565b9160801c16906132fb565b16826136e4565b600164496cebb8005f19830104019015150290613511565b50505f90565b9061377d906bffffffffffffffffffffffff60025416906136e4565b612710908181029181830414901517156108a15764e8d4a5100090048103908111150290565b906fffffffffffffffffffffffffffffffff8111613829576fffffffffffffffffffffffffffffffff906101016137d8614cd3565b930180547fffffffffffffffff0000000000000000000000000000000000000000000000001660809490941b77ffffffffffffffff0000000000000000000000000000000016939093179116179055565b6306dfcc6560e41b5f52608060045260245260445ffd5b9290916001600160a01b039081604051947f23b872dd000000000000000000000000000000000000000000000000000000005f52166004521660245260445260205f60648180865af19060015f51148216156138db575b6040525f606052156138a65750565b6001600160a01b03907f5274afe7000000000000000000000000000000000000000000000000000000005f521660045260245ffd5b9060018115166138f357823b15153d15161690613897565b503d5f823e3d90fd5b335f9081527f75442b0a96088b5456bc4ed01394c96a4feec0f883c9494257d76b96ab1c9b6b602052604090205460ff161561393457565b63e2517d3f60e01b5f52336004527f65d7a28e3265b37a6474929f336521b332c1681b933f6cb9f3376673440d862a60245260445ffd5b335f9081527fb7db2dd08fcb62d0c9e08c51941cae53c267786a0b75803fb7960902fc8ef97d602052604090205460ff16156139a357565b63e2517d3f60e01b5f52336004525f60245260445ffd5b335f9081527f1e8c4920ddc559c39a77379e501bd8d5349fc1b24d14b05de3e54d9cec19adb7602052604090205460ff16156139f257565b63e2517d3f60e01b5f52336004527f3496e2e73c4d42b75d702e60d9e48102720b8691234415963a5a857b86425d0760245260445ffd5b805f527f02dd7bc7dec4dceedda775e58dd541e08a116c6c53815c0bd028192f7b62680060205260405f206001600160a01b0333165f5260205260ff60405f20541615613a735750565b63e2517d3f60e01b5f523360045260245260445ffd5b805f527f02dd7bc7dec4dceedda775e58dd541e08a116c6c53815c0bd028192f7b62680060205260405f206001600160a01b0383165f5260205260ff60405f205416155f1461375b57805f527f02dd7bc7dec4dceedda775e58dd541e08a116c6c53815c0bd028192f7b62680060205260405f206001600160a01b0383165f5260205260405f20600160ff198254161790556001600160a01b03339216907f2f8788117e7eff1d82e926ec794901d17c78024a50270940304540a733656f0d5f80a4600190565b805f527f02dd7bc7dec4dceedda775e58dd541e08a116c6c53815c0bd028192f7b62680060205260405f206001600160a01b0383165f5260205260ff60405f2054165f1461375b57805f527f02dd7bc7dec4dceedda775e58dd541e08a116c6c53815c0bd028192f7b62680060205260405f206001600160a01b0383165f5260205260405f2060ff1981541690556001600160a01b03339216907ff6391f5c32d9c69d2a47ea670b442974b53935d1edc7fd64eb21e047a839171b5f80a4600190565b60ff7fcd5ed15c6e187e77e9aee88184c21f4f2182ab5827cb3b7e07fbedcd63f033005416613c3e57565b7fd93c0665000000000000000000000000000000000000000000000000000000005f5260045ffd5b519063ffffffff8216820361033757565b519067ffffffffffffffff8216820361033757565b6040517fc8c4b43d00000000000000000000000000000000000000000000000000000000815260a081600481610b7c5afa908115612438575f91613d2a575b5067ffffffffffffffff6060613ce4920151164261327f565b63ffffffff60015460401c1690818111613cfc575050565b7fa489d7f1000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b905060a0813d60a011613daf575b81613d4560a09383612fc2565b810103126103375767ffffffffffffffff6060613ce492613da2608060405192613d6e84612f35565b613d7781613c66565b84526020810151602085015260408101516040850152613d98858201613c77565b8585015201613c77565b6080820152925050613ccb565b3d9150613d38565b63ffffffff6001600160a01b038216805f52600460205260405f2092613de684549460ff8660201c169061365f565b939094168303613df7575b50505090565b90929193835f52600460205260405f209263ffffffff84541686189263ffffffff8088161663ffffffff198654161785555f5b84811c8015613eda5760011615613ed557855463ffffffff16811c60011615613e9757613e5a81600188016130eb565b90549060031b1c877f8e9e9ec9a9955ad2d73436bf98dae0a111631b78c00029b9f4973d4c9073cdd45f80a35b5f1981146108a157600101613e2a565b613ea481600188016130eb565b90549060031b1c877faa83d2ae73881a41861f0a604955dcd924aa035814217fa96b67ea157d20883a5f80a3613e87565b613e87565b5050935093509316613eee575b8080613df1565b613f039067ffffffffffffffff83169061473d565b5f613ee7565b805f5260056020526001600160a01b0360405f2054168015613f90575f52600460205260405f2090613f3b8183614d6d565b928391613f6b5750505f52600660205260ff60405f205416916006831015610a96578215613f6557565b60039250565b549093925063ffffffff16831c6001161515905015613f8a5760029190565b60019190565b507f6425605c000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b6040805191613fcb8284612fc2565b60018352601f198201366020850137613fe3836130fb565b5260608151613ff181612f8a565b525f80601f19601f855160051b8551967f4178e3bb000000000000000000000000000000000000000000000000000000008852602060048901526020820190602489015e8360448289010152011660440184610b7c5afa156138f357601f193d8181016020853e83010180825261406781612f8a565b8281525f905f936102008151116140f1575051906020825160051b8301019160208101915b83831061409c5750505050501590565b825163ffffffff8160601c1660646006821091108260a81c16600183600b1a1817176140d85767ffffffffffffffff16019184905b019161408c565b50919484906001601f198489030160061c1b17956140d1565b5160011c7fbb27a8e9000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b60ff815460201c169182156108a157600160ff6141b0945f190161415b81869064ff000000001964ff0000000083549260201b169116179055565b169263ffffffff80825484871b199082808216891c881b9187891b1916161716161663ffffffff1982541617815501906141a9611a8e61419b85856130eb565b90549060031b1c92846130eb565b90556130eb565b8154905f199060031b1b19169055565b90811561421a576141e0906141d36145d7565b61ffff6001541690614d3f565b908181116141ec575050565b7f19ed519e000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b5050565b90929167ffffffffffffffff8111611ac45761423a825461334d565b601f81116142da575b505f601f821160011461427b57819293945f92614270575b50508160011b915f199060031b1c1916179055565b013590505f8061425b565b601f19821694835f5260205f20915f5b8781106142c25750836001959697106142a9575b505050811b019055565b01355f19600384901b60f8161c191690555f808061429f565b9092602060018192868601358155019401910161428b565b8181111561424357825f5260205f20601f830160051c9060208410614323575b81601f9101920160051c03905f5b828110614316575050614243565b5f82820155600101614308565b5f91506142fa565b601f8260209493601f1993818652868601375f8582860101520116010190565b156143535750565b6001600160a01b03907f5493aa84000000000000000000000000000000000000000000000000000000005f521660045260245ffd5b6001600160a01b03811692835f52600460205260405f2093602060ff8654821c16146143fe575b5050506143c9611a8e60ff845460201c16600185016130eb565b905560ff815460201c169060ff82146108a15760016133bd920164ff000000001964ff0000000083549260201b169116179055565b61442d8361441161446c9584331461434b565b61441a81613db7565b50614424876150b3565b9490941061434b565b61443a82600187016130eb565b90549060031b1c907f7e98e62ba0b7edfd0ef8ff958b69bb043fe3aa7aa5936703bc8beba1618fc5715f80a383614120565b5f80806143af565b906021811480614551575b156145295760035460ff811161451257604051602081527fc4ec0383c068381e3a7149b02f10df4dd7a94a9aec7754a3835c25c3593ea51660ff831691806144cb60208201878961432b565b0390a268010000000000000000811015611ac4578060016144ef9201600355613335565b9290926144ff576133bd9261421e565b634e487b7160e01b5f525f60045260245ffd5b6306dfcc6560e41b5f52600860045260245260445ffd5b7ffa62e179000000000000000000000000000000000000000000000000000000005f5260045ffd5b508015610f30577fff000000000000000000000000000000000000000000000000000000000000008235167f020000000000000000000000000000000000000000000000000000000000000081149081156145ad575b5061447f565b7f03000000000000000000000000000000000000000000000000000000000000009150145f6145a7565b67ffffffffffffffff6145e861351e565b901515911681614637575b63ffffffff60015460601c169115614609575050565b7f2730eb48000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b60015460601c63ffffffff1681111591506145f3565b8115614657570490565b634e487b7160e01b5f52601260045260245ffd5b90915f916bffffffffffffffffffffffff600254169361271085029480860461271014901517156108a15761ffff60015460201c16612710019485612710116108a157856305f5e10002956305f5e1008704036108a1576146d68167ffffffffffffffff84166136e4565b861561472b5760016146eb885f19840161464d565b0190151502958684106146fe5750505050565b83965061327c9495509061471f6147249267ffffffffffffffff94956136e4565b61464d565b16906132fb565b634e487b715f5260126020526024601cfd5b6001600160a01b03614764911691825f52600460205261475f60405f206136f7565b613761565b8061476d575050565b60207f5b10f3e7864ee186745f5a6d22683eae47b2b416f3dbe9859ccfd7249fac749f91604051908152a2565b90815f52600660205260405f209160ff8354166006811015610a9657156147be5750565b7fa644bd0c000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b5190811515820361033757565b9081610100910312610337576040519061480f82612f6d565b8051825260208101516004811015610337576148819160e091602085015261483960408201613c77565b60408501526060810151606085015261485460808201613c66565b608085015261486560a08201613c66565b60a085015261487660c082016147e9565b60c085015201613c66565b60e082015290565b604051907ff0efc398000000000000000000000000000000000000000000000000000000008252600482015261010081602481610b7c5afa908115612438575f91614a57575b505f60206040516148df81612fa6565b828152015260208101600181516148f581613001565b6148fe81613001565b14908115614a38575b519061491282613001565b15614a04575063ffffffff60808201511690604051917f1900987300000000000000000000000000000000000000000000000000000000835260048301525f82602481610b7c5afa918215612438575f92614982575b5060208291516040519061497b82612fa6565b8152015290565b91503d805f843e6149938184612fc2565b8201916040818403126103375780519060208101519067ffffffffffffffff821161033757019280601f85011215610337578351936149d185612fe5565b916149df6040519384612fc2565b8583526020868301011161033757845f92602096878094018483015e01015291614968565b7f5e752479000000000000000000000000000000000000000000000000000000005f52614a3081613001565b60045260245ffd5b905060028151614a4781613001565b614a5081613001565b1490614907565b614a7991506101003d8111614a7f575b614a718183612fc2565b8101906147f6565b5f6148cf565b503d614a67565b8115610451576001600160a01b035f5416916040517f70a08231000000000000000000000000000000000000000000000000000000008152306004820152602081602481875afa908115612438575f91614baf575b50808211614b8057506001600160a01b03604051927fa9059cbb000000000000000000000000000000000000000000000000000000005f521660045260245260205f60448180865af19060015f5114821615614b68575b60405215614b3d5750565b7f5274afe7000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b9060018115166138f357823b15153d15161690614b32565b907fa17e11d5000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b90506020813d602011614bd9575b81614bca60209383612fc2565b8101031261033757515f614adb565b3d9150614bbd565b614c0390600183015460405191614bf783612fa6565b8252602082015261518f565b6003811015610a965760018114614ccc57600214614cc65767ffffffffffffffff905460081c166040517f785994c5000000000000000000000000000000000000000000000000000000008152602081600481610b7c5afa8015612438575f90614c85575b67ffffffffffffffff91501610155f14614c8157600190565b5f90565b506020813d602011614cbe575b81614c9f60209383612fc2565b8101031261033757614cb967ffffffffffffffff91613c77565b614c68565b3d9150614c92565b50600390565b5050600290565b614d0c60025467ffffffffffffffff614d0261ffff60015460301c16614cfc8460d01c4261327f565b906136e4565b9160901c16613511565b67ffffffffffffffff8111614d285767ffffffffffffffff1690565b6306dfcc6560e41b5f52604060045260245260445ffd5b64e8d4a5100091614d64614d69926bffffffffffffffffffffffff60025416906136e4565b6136e4565b0490565b915f925f92600160ff835460201c1692015b828510614d8b57505050565b90919382614d9982846130eb565b90549060031b1c14614db057600101939190614d7f565b6001955093505050565b919091357fffff00000000000000000000000000000000000000000000000000000000000081169260028110614dee575050565b7fffff000000000000000000000000000000000000000000000000000000000000929350829060020360031b1b161690565b614e2a8282614dba565b6016831461506a5760228314614ff05760178314614f4b575090601981149182614edb575b82614e5957505090565b9080925060171161033757614ed67fffff0000000000000000000000000000000000000000000000000000000000009160177fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe97f88ac00000000000000000000000000000000000000000000000000000000000095019101614dba565b161490565b91507f76a91400000000000000000000000000000000000000000000000000000000007fffffff000000000000000000000000000000000000000000000000000000000083358181169060038510614f37575b50161491614e4f565b828092508560030360031b1b16165f614f2e565b7fffff000000000000000000000000000000000000000000000000000000000000167fa914000000000000000000000000000000000000000000000000000000000000149182614f9a57505090565b90915060161015610f3057601601357fff00000000000000000000000000000000000000000000000000000000000000167f87000000000000000000000000000000000000000000000000000000000000001490565b90507fffff0000000000000000000000000000000000000000000000000000000000009150167e200000000000000000000000000000000000000000000000000000000000008114908115615043575090565b7f512000000000000000000000000000000000000000000000000000000000000091501490565b7fffff000000000000000000000000000000000000000000000000000000000000167e140000000000000000000000000000000000000000000000000000000000001492915050565b5f915f19915f9060ff815460201c169060018101925b8281106150d65750505050565b815463ffffffff16811c60011661512e576150f181856130eb565b90549060031b1c5f52600560205266ffffffffffffff60405f205460c01c16868110615121575b506001016150c9565b9096509450856001615118565b95505f9450505050565b60ff7ff0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a005460401c161561516757565b7fd7e6bcf8000000000000000000000000000000000000000000000000000000005f5260045ffd5b8051604051907ff0efc398000000000000000000000000000000000000000000000000000000008252600482015261010081602481610b7c5afa8015612438576020915f916152a0575b5001516151e581613001565b6151ee81613001565b6001811461375b5760029061520281613001565b1461529a5760200151604051907f52f0eb970000000000000000000000000000000000000000000000000000000082526004820152602081602481610b7c5afa908115612438575f91615260575b501561525b57600190565b600290565b90506020813d602011615292575b8161527b60209383612fc2565b810103126103375761528c906147e9565b5f615250565b3d915061526e565b50600190565b6152b991506101003d8111614a7f57614a718183612fc2565b5f6151d9565b905f8091602081519101845af48080615366575b156152f35750506040513d81523d5f602083013e60203d82010160405290565b1561532d576001600160a01b03907f9996b315000000000000000000000000000000000000000000000000000000005f521660045260245ffd5b3d1561533e576040513d5f823e3d90fd5b7fd6bda275000000000000000000000000000000000000000000000000000000005f5260045ffd5b503d1515806152d35750813b15156152d356fea164736f6c6343000825000af0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00",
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
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["InvalidParameter"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackInvalidParameterError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["InvalidPayeeScript"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackInvalidPayeeScriptError(raw[4:])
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
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["OutputNotFound"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackOutputNotFoundError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["OutputNotObservable"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackOutputNotObservableError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["OutputSpent"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackOutputSpentError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["PositionFull"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackPositionFullError(raw[4:])
	}
	if bytes.Equal(raw[:4], dolmenLend.abi.Errors["PositionHealthy"].ID.Bytes()[:4]) {
		return dolmenLend.UnpackPositionHealthyError(raw[4:])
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

// LendProxyMetaData contains all meta data concerning the LendProxy contract.
var LendProxyMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"address\",\"name\":\"implementation\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"initializerCall\",\"type\":\"bytes\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"}],\"name\":\"AddressEmptyCode\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"implementation\",\"type\":\"address\"}],\"name\":\"ERC1967InvalidImplementation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ERC1967NonPayable\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ERC1967ProxyUninitialized\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"implementation\",\"type\":\"address\"}],\"name\":\"Upgraded\",\"type\":\"event\"},{\"stateMutability\":\"payable\",\"type\":\"fallback\"}]",
	ID:  "LendProxy",
	Bin: "0x60806040523461014b576102798038038061001981610163565b928339810160408282031261014b578151916001600160a01b0383169081840361014b576020810151906001600160401b03821161014b570182601f8201121561014b578051906001600160401b03821161014f57610081601f8301601f1916602001610163565b938285526020838301011161014b57815f9260208093018387015e8401015281511561013c57823b1561012a577f360894a13ba1a3210667c828492db98dca3e2076cc3735a920a3ca505d382bbc80546001600160a01b031916821790557fbc7cd75a20ee27fd9adebab32041f755214dbc6bffa90cc0225b39da2e5c2d3b5f80a28051156101235761011391610188565b505b604051606490816102158239f35b5050610115565b634c9c8ce360e01b5f5260045260245ffd5b6330a289cf60e21b5f5260045ffd5b5f80fd5b634e487b7160e01b5f52604160045260245ffd5b6040519190601f01601f191682016001600160401b0381118382101761014f57604052565b905f8091602081519101845af48080610201575b156101bc5750506040513d81523d5f602083013e60203d82010160405290565b156101e157639996b31560e01b5f9081526001600160a01b0391909116600452602490fd5b3d156101f2576040513d5f823e3d90fd5b63d6bda27560e01b5f5260045ffd5b503d15158061019c5750813b151561019c56fe60806040525f8073ffffffffffffffffffffffffffffffffffffffff7f360894a13ba1a3210667c828492db98dca3e2076cc3735a920a3ca505d382bbc5416368280378136915af43d5f803e156053573d5ff35b3d5ffdfea164736f6c6343000825000a",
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
	Bin: "0x60806040523461039f57610ccf6020813803918261001c816103a3565b93849283398101031261039f57516001600160a01b0381169081900361039f5761004660406103a3565b90600d82526c2237b636b2b7102237b63630b960991b602083015261006b60406103a3565b6004815263111554d160e21b602082015282519091906001600160401b0381116102a557600354600181811c91168015610395575b602082101461028757601f8111610327575b506020601f82116001146102c457819293945f926102b9575b50508160011b915f199060031b1c1916176003555b81516001600160401b0381116102a557600454600181811c9116801561029b575b602082101461028757601f8111610219575b50602092601f82116001146101b857928192935f926101ad575b50508160011b915f199060031b1c1916176004555b801561019a57600580546001600160a01b03198116831790915560405191906001600160a01b03167f8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e05f80a361090690816103c98239f35b631e4fbdf760e01b5f525f60045260245ffd5b015190505f8061012d565b601f1982169360045f52805f20915f5b86811061020157508360019596106101e9575b505050811b01600455610142565b01515f1960f88460031b161c191690555f80806101db565b919260206001819286850151815501940192016101c8565b818111156101135760045f52601f820160051c7f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b6020841061027f575b81601f9101920160051c03905f5b828110610272575050610113565b5f82820155600101610264565b5f9150610256565b634e487b7160e01b5f52602260045260245ffd5b90607f1690610101565b634e487b7160e01b5f52604160045260245ffd5b015190505f806100cb565b601f1982169060035f52805f20915f5b81811061030f575095836001959697106102f7575b505050811b016003556100e0565b01515f1960f88460031b161c191690555f80806102e9565b9192602060018192868b0151815501940192016102d4565b818111156100b25760035f52601f820160051c7fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b6020841061038d575b81601f9101920160051c03905f5b8281106103805750506100b2565b5f82820155600101610372565b5f9150610364565b90607f16906100a0565b5f80fd5b6040519190601f01601f191682016001600160401b038111838210176102a55760405256fe6080806040526004361015610012575f80fd5b5f3560e01c90816306fdde03146106b057508063095ea7b31461062e57806318160ddd1461061157806323b872dd146104e1578063313ce567146104c657806340c10f191461040157806370a08231146103ca578063715018a6146103595780638da5cb5b1461033357806395d89b41146101ea578063a9059cbb146101b9578063dd62ed3e146101655763f2fde38b146100ab575f80fd5b34610161576020600319360112610161576001600160a01b036100cc6107b1565b6100d46108b9565b168015610135576001600160a01b03600554827fffffffffffffffffffffffff0000000000000000000000000000000000000000821617600555167f8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e05f80a3005b7f1e4fbdf7000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b5f80fd5b346101615760406003193601126101615761017e6107b1565b6001600160a01b0361018e6107c7565b91165f5260016020526001600160a01b0360405f2091165f52602052602060405f2054604051908152f35b34610161576040600319360112610161576101df6101d56107b1565b60243590336107dd565b602060405160018152f35b34610161575f600319360112610161576040515f600454908160011c60018316928315610329575b6020821084146103155781855284939081156102d35750600114610277575b5003601f01601f191681019067ffffffffffffffff8211818310176102635761025f82918260405282610787565b0390f35b634e487b7160e01b5f52604160045260245ffd5b60045f90815291507f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b5b8183106102b75750508101602001601f19610231565b60209193508060019154838588010152019101909183926102a1565b7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff001660208581019190915291151560051b84019091019150601f199050610231565b634e487b7160e01b5f52602260045260245ffd5b90607f1690610212565b34610161575f6003193601126101615760206001600160a01b0360055416604051908152f35b34610161575f600319360112610161576103716108b9565b5f6001600160a01b036005547fffffffffffffffffffffffff00000000000000000000000000000000000000008116600555167f8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e08280a3005b34610161576020600319360112610161576001600160a01b036103eb6107b1565b165f525f602052602060405f2054604051908152f35b346101615760406003193601126101615761041a6107b1565b6001600160a01b036024359161042e6108b9565b1690811561049a57600254908082018092116104865760207fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef915f9360025584845283825260408420818154019055604051908152a3005b634e487b7160e01b5f52601160045260245ffd5b7fec442f05000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b34610161575f60031936011261016157602060405160068152f35b34610161576060600319360112610161576104fa6107b1565b6105026107c7565b604435906001600160a01b03831692835f52600160205260405f206001600160a01b0333165f5260205260405f20545f198110610545575b506101df93506107dd565b8381106105dd5784156105b1573315610585576101df945f52600160205260405f206001600160a01b0333165f526020528360405f20910390558461053a565b7f94280d62000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b7fe602df05000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b83907ffb8f41b2000000000000000000000000000000000000000000000000000000005f523360045260245260445260645ffd5b34610161575f600319360112610161576020600254604051908152f35b34610161576040600319360112610161576106476107b1565b6024359033156105b1576001600160a01b031690811561058557335f52600160205260405f20825f526020528060405f20556040519081527f8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b92560203392a3602060405160018152f35b34610161575f600319360112610161575f600354908160011c6001831692831561077d575b6020821084146103155781855284939081156102d35750600114610721575003601f01601f191681019067ffffffffffffffff8211818310176102635761025f82918260405282610787565b60035f90815291507fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b5b8183106107615750508101602001601f19610231565b602091935080600191548385880101520191019091839261074b565b90607f16906106d5565b601f19601f602060409481855280519182918282880152018686015e5f8582860101520116010190565b600435906001600160a01b038216820361016157565b602435906001600160a01b038216820361016157565b6001600160a01b031690811561088d576001600160a01b031691821561049a57815f525f60205260405f205481811061085b57817fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef92602092855f525f84520360405f2055845f525f825260405f20818154019055604051908152a3565b827fe450d38c000000000000000000000000000000000000000000000000000000005f5260045260245260445260645ffd5b7f96c6fd1e000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b6001600160a01b036005541633036108cd57565b7f118cdaa7000000000000000000000000000000000000000000000000000000005f523360045260245ffdfea164736f6c6343000825000a",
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
