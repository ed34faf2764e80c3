package lend

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/ethclient"
)

// RevertError is a refusal by Dolmen Lend or its token.
type RevertError struct {
	// Name is the Solidity error, such as "InsufficientConfirmations". It is empty for other revert data.
	Name string
	// Reason states the cause, with the error's arguments.
	Reason string
}

func (e *RevertError) Error() string {
	if e.Name == "" {
		return "execution reverted: " + e.Reason
	}
	return e.Name + ": " + e.Reason
}

// IsRevert reports whether err wraps a *RevertError with one of names.
func IsRevert(err error, names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return errors.Is(err, &RevertError{Name: name}) })
}

// FindRevert returns the *RevertError with name among those that err wraps, or nil.
func FindRevert(err error, name string) *RevertError {
	for ; err != nil; err = errors.Unwrap(err) {
		switch current := err.(type) { //nolint:errorlint // errors.As returns only the first of several reverts.
		case *RevertError:
			if current.Name == name {
				return current
			}
		case interface{ Unwrap() []error }:
			for _, joined := range current.Unwrap() {
				if revert := FindRevert(joined, name); revert != nil {
					return revert
				}
			}
		}
	}
	return nil
}

// Is reports whether target is a *RevertError with the same name.
func (e *RevertError) Is(target error) bool {
	other, isRevert := target.(*RevertError)
	return isRevert && other.Name == e.Name
}

// recordedRevert marks a revert that a receipt proves, unlike one that a node reports for the recording transaction.
type recordedRevert struct{ error }

func (r recordedRevert) Unwrap() error { return r.error }

// IsVerifiedRevert is IsRevert for a view of Client.NewVerifiedReader, if a receipt proves the revert.
func IsVerifiedRevert(err error, name string) bool {
	recorded, isRecorded := errors.AsType[recordedRevert](err)
	return isRecorded && IsRevert(recorded, name)
}

// isOutOfGas reports whether err may be the result of too little gas. The proxy turns that into a revert without data.
func isOutOfGas(err error) bool {
	return IsRevert(err, "") || (err != nil && (strings.Contains(err.Error(), "out of gas") || strings.Contains(err.Error(), "gas required exceeds")))
}

// reasonTemplates maps a Solidity error to its explanation. $name is the argument of that name.
var reasonTemplates = map[string]string{
	"AccessControlUnauthorizedAccount": "account $account does not have the $neededRole role",
	"AlreadyCredited":                  "the output was already credited to $account",
	"AlreadyMigrated":                  "the deposit already has the newest key version, $keyVersion",
	"CollateralTooSmallForGrant":       "a gas grant needs a collateral of $minValue, and the position has $collateral",
	"CoverageUnknown":                  "the loan book must be checked for losses first: call checkCoverage until it is complete",
	"DebtCeilingExceeded":              "a total debt of $debt would exceed the debt ceiling of $debtLimit",
	"DebtLimitExceeded":                "a debt of $debt would exceed the loan-to-value limit of $debtLimit",
	"DebtUncovered":                    "the collateral of $account does not cover its debt, and no lender may enter or leave ahead of that loss: it must first be liquidated, repaid or written off",
	"DepositNotSpendable":              "the deposit is spent, orphaned or not deep enough at the pin",
	"DepositTooSmall":                  "the output's value of $value is below the minimum of $minValue",
	"DisputedPrice":                    "the price feeds contradict the price, or it came from a revoked feed: it needs new reports, or `lend price --force`",
	"ERC20InsufficientAllowance":       "the allowance is $allowance, but $needed is required",
	"ERC20InsufficientBalance":         "account $sender holds $balance, but $needed is required",
	"ERC20InvalidReceiver":             "tokens cannot be sent to $receiver",
	"ERC4626ExceededMaxDeposit":        "the vault takes no deposit while it is not open, or the contract is paused",
	"ERC4626ExceededMaxRedeem":         "the pool cannot pay all of these shares while its tokens are lent: see `lend vault`",
	"ERC4626ExceededMaxWithdraw":       "$assets exceeds the $max that the shares and the pool allow",
	"EnforcedPause":                    "the contract is paused",
	"ExpectedPause":                    "the contract is not paused",
	"FeeRateOutOfBounds":               "the fee rate of $feeRate is outside the bounds $minFeeRate..$maxFeeRate",
	"ForcedPriceNotApproved":           "no other price feed has approved the price of $price within the last hour: one must run `lend price --approve`",
	"GasAlreadyGranted":                "account $account has already had its gas grant",
	"GasGrantsExhausted":               "no gas grant is left: they are disabled, or today's count or the budget is used up",
	"InsufficientBalance":              "the budget of the gas grants is lower than that amount",
	"InsufficientConfirmations":        "the output has $confirmations of $required required confirmations at the pin",
	"InsufficientLiquidity":            "$amount exceeds the pool's balance of $poolBalance",
	"InvalidCustodianKey":              "the custodian key is neither a compressed public key nor the script of two valid quorums",
	"InvalidMerkleProof":               "the pinned block at that height does not contain the transaction",
	"InvalidMigrationFee":              "the fee of $feeValue must be at most $maxValue, by the limits of a tenth of the deposit, of --fee-rate-bounds, and of twice the contract's fee rate unless another account has paused",
	"InvalidParameter":                 "$name is zero, out of range or inconsistent with the other parameters",
	"InvalidPayeeScript":               "the payee script of $length bytes is not P2PKH, P2SH, P2WPKH, P2WSH or P2TR",
	"KeyRetired":                       "custodian key version $keyVersion is retired, and its addresses are no longer credited",
	"LastAdmin":                        "the contract knows no other admin: grant the role to another account, which can then revoke yours",
	"LiquidationGracePeriod":           "the pin was stale or the contract was paused, and borrowers have another $remainingSeconds s to claim their deposits",
	"MigrationFeeTooLow":               "the fee of $feeValue is below $minValue, the lower bound of --fee-rate-bounds",
	"NoDebt":                           "account $account has no debt",
	"NotDepositOwner":                  "the deposit belongs to $owner",
	"OperationAlreadyScheduled":        "operation $operationId is already scheduled",
	"OperationNotReady":                "operation $operationId waits another $remainingSeconds s for the timelock",
	"OperationNotScheduled":            "operation $operationId is not scheduled",
	"OutputNotFound":                   "output $txid:$vout is not on the pinned chain: the pin has not reached it, it does not exist, or it was spent long ago",
	"OutputNotObservable":              "the output is absent at the pin",
	"OutputSpent":                      "the output was spent at external height $spentHeight",
	"OwnRevocation":                    "no account can cancel the revocation of its own role",
	"OwnableUnauthorizedAccount":       "account $account does not own the token",
	"ParametersChanged":                "another transaction changed the parameters meanwhile: repeat the command",
	"PayoutNotReissuable":              "only a release or seizure from before contract version 4, whose output is unspent, can be reissued",
	"PayoutNotSettled":                 "the pin shows neither the payment nor another spend of the output",
	"PinCatchingUp":                    "the pin was stale, and has not yet reached a block that was mined since then",
	"PositionFull":                     "the position of $account is full: only its owner can claim, and a deposit that enters must count more than the smallest one",
	"PositionHasCollateral":            "the position still has $collateral of collateral, which a liquidator can seize",
	"PositionHealthy":                  "the debt of $debt does not exceed the liquidation threshold of $liquidationThreshold",
	"PositionLiquidatable":             "after the fee, the debt of $account would exceed the liquidation threshold",
	"PriceChangeTooLarge":              "the change from $referencePrice to $price exceeds max-price-change: if the price is right, a price feed runs `lend price --approve`, and then an admin `lend price --force`",
	"RepaymentAboveMaximum":            "the liquidation costs $repayment, above the maximum of $maxRepayment",
	"RoleNotHeld":                      "account $account does not have the $role role, so there is nothing to revoke",
	"ScriptMismatch":                   "the output does not pay the deposit address of $account for key version $keyVersion",
	"StalePin":                         "the pin last moved $age s ago, and the limit is $maxAge s",
	"StalePrice":                       "the price was set $age s ago, and the limit is $maxAge s: the price feed must set it again",
	"TooManyFeeders":                   "$maxCount price feeds have already reported: an admin must revoke one",
	"TooManyOperations":                "$maxCount operations are already scheduled: cancel one",
	"UnexpectedDepositState":           "the deposit is $state",
	"UnknownDeposit":                   "the output was never credited",
	"UnknownKeyVersion":                "custodian key version $keyVersion does not exist",
	"UnknownPayout":                    "the output was not released, seized or migrated",
	"VaultExists":                      "the pool belongs to the lenders of vault $vault: use `lend supply` and `lend redeem`",
	"VaultNotOpen":                     "the contract has no open vault: an admin runs `lend open-vault`",
	"ZeroAccount":                      "the account is the zero address",
	"ZeroAmount":                       "the amount is zero",
}

func listContractABIs() []abi.ABI {
	return []abi.ABI{lendBinding.GetABI(), tokenBinding.GetABI(), vaultBinding.GetABI()}
}

// DecodeRevert interprets the revert data of a call to Dolmen Lend, its token or its vault.
func DecodeRevert(data []byte) *RevertError {
	for _, contractABI := range listContractABIs() {
		if revert, ok := decodeCustomError(contractABI, data); ok {
			return revert
		}
	}
	if reason, err := abi.UnpackRevert(data); err == nil {
		return &RevertError{Reason: reason}
	}
	return &RevertError{Reason: fmt.Sprintf("unknown revert data 0x%x", data)}
}

func decodeCustomError(contractABI abi.ABI, data []byte) (*RevertError, bool) {
	var selector [4]byte
	if copy(selector[:], data) < len(selector) {
		return nil, false
	}
	definition, err := contractABI.ErrorByID(selector)
	arguments := argumentsByName{}
	if err != nil || definition.Inputs.UnpackIntoMap(arguments, data[len(selector):]) != nil {
		return nil, false
	}
	if _, exists := reasonTemplates[definition.Name]; !exists {
		return &RevertError{Name: definition.Name, Reason: "refused" + arguments.formatAll(definition.Inputs)}, true
	}
	return newRevertError(definition.Name, arguments), true
}

func newRevertError(name string, arguments argumentsByName) *RevertError {
	return &RevertError{Name: name, Reason: os.Expand(reasonTemplates[name], arguments.formatArgument)}
}

// convertRevert returns a *RevertError if the JSON-RPC error err carries revert data, or else err.
func convertRevert(err error) error {
	if data, ok := ethclient.RevertErrorData(err); ok {
		return DecodeRevert(data)
	}
	return err
}
