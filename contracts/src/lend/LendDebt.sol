// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";

import {LendBase} from "./LendBase.sol";
import {BPS_SCALE, DebtStatus, SATOSHIS_PER_COIN} from "./LendTypes.sol";

/// @notice The arithmetic of interest, limits and liquidation. It rounds in favor of the pool.
abstract contract LendDebt is LendBase {
    /// @dev The period of the interest rate. So a recovery reaches the lenders like interest, and cannot be timed.
    uint256 private constant VESTING_PERIOD = 365 days;

    /// @notice After an impairment or a seizure, the debt exceeds the collateral's market value at
    /// the last price by `amount`. The debt stays on the account.
    event BadDebtDetected(address indexed account, uint256 amount);
    /// @notice `debt` is no longer an asset of the vault.
    event DebtWrittenOff(address indexed account, uint256 debt);
    event InterestRateUpdated(uint16 interestRateBps);

    error DebtLimitExceeded(uint256 debt, uint256 debtLimit);

    /// @dev A debt that is written off can only fall.
    /// @return hasVault If true, the caller must call `_updateInterestRate` after its transfer.
    function _setDebt(Position storage position, uint256 debt) internal returns (bool hasVault) {
        if (!_hasVault) {
            _storeDebt(position, debt);
            return false;
        }
        bool isCounted = position.debtStatus != DebtStatus.WRITTEN_OFF;
        if (isCounted) _setDebtStatus(position, DebtStatus.UNCOUNTED);
        else _addRecovery(_getDebt(position) - debt);
        _storeDebt(position, debt);
        if (isCounted) _setDebtStatus(position, DebtStatus.COUNTED);
        return true;
    }

    /// @dev Keeps the totals equal to the sums over the COUNTED positions.
    function _setDebtStatus(Position storage position, DebtStatus status) internal {
        (uint256 principal, uint256 weightedRate) = (_totalPrincipal, _totalWeightedRate);
        uint256 positionWeight = uint256(position.principal) * position.cumulativeRate;
        if (position.debtStatus == DebtStatus.COUNTED) {
            (principal, weightedRate) = (principal - position.principal, weightedRate - positionWeight);
        }
        if (status == DebtStatus.COUNTED) {
            (principal, weightedRate) = (principal + position.principal, weightedRate + positionWeight);
        }
        (_totalPrincipal, _totalWeightedRate) = (SafeCast.toUint96(principal), SafeCast.toUint160(weightedRate));
        position.debtStatus = status;
    }

    /// @dev It does nothing without a vault, or without a debt that is not yet written off.
    function _writeOffDebt(address account) internal {
        Position storage position = _positions[account];
        if (!_hasVault || position.principal == 0 || position.debtStatus == DebtStatus.WRITTEN_OFF) return;
        uint256 debt = _getDebt(position);
        _setDebtStatus(position, DebtStatus.WRITTEN_OFF);
        _writtenOffDebt += debt;
        // The unvested recovery bears the loss first. It may consist of this very debt.
        _unvestedRecovery.amount = uint160(Math.saturatingSub(_getUnvestedRecovery(), debt));
        _unvestedRecovery.updatedAt = uint48(block.timestamp);
        emit DebtWrittenOff(account, debt);
    }

    /// @dev Excludes `amount` from the vault's assets until it vests. The end of the vesting is the weighted mean.
    function _addRecovery(uint256 amount) internal {
        if (amount == 0) return;
        uint256 earlierAmount = _getUnvestedRecovery();
        uint256 remainingSeconds = Math.saturatingSub(_unvestedRecovery.vestedAt, block.timestamp);
        remainingSeconds = Math.ceilDiv(earlierAmount * remainingSeconds + amount * VESTING_PERIOD, earlierAmount + amount);
        _unvestedRecovery = UnvestedRecovery(
            SafeCast.toUint160(earlierAmount + amount),
            uint48(block.timestamp),
            uint48(block.timestamp + remainingSeconds)
        );
    }

    /// @dev Sets the premium from the utilization. It follows each change of the pool or the debt, so a rate lasts only as
    /// long as its cause. Every recheck reads the rate, so it is written only if it changes.
    function _updateInterestRate() internal {
        if (!_isVaultOpen || (_vaultTerms.maxPremiumBps == 0 && _premiumBps == 0)) return;
        (uint256 totalDebt, uint256 targetBps) = (_getTotalDebt(), _vaultTerms.targetUtilizationBps);
        uint256 utilizationBps = (totalDebt * BPS_SCALE) / Math.max(1, totalDebt + _token.balanceOf(address(this)));
        uint256 premiumBps = (Math.saturatingSub(utilizationBps, targetBps) * _vaultTerms.maxPremiumBps) /
            (BPS_SCALE - targetBps);
        uint16 baseRateBps = _parameters.interestRateBps - _premiumBps;
        premiumBps = Math.min(premiumBps, type(uint16).max - baseRateBps);
        if (premiumBps == _premiumBps) return;
        _accrueInterest();
        (_premiumBps, _parameters.interestRateBps) = (uint16(premiumBps), uint16(baseRateBps + premiumBps));
        emit InterestRateUpdated(_parameters.interestRateBps);
    }

    /// @dev It must precede each change of the interest rate.
    function _accrueInterest() internal {
        (_cumulativeRate, _rateUpdatedAt) = (_getCumulativeRate(), uint48(block.timestamp));
    }

    /// @dev Extends `_coverage` to the loans and releases that the current price permits.
    function _coverNewLoans() internal {
        uint256 shareBps = (_parameters.loanToValueBps * (BPS_SCALE + _parameters.liquidationBonusBps)) / BPS_SCALE;
        _coverage.minPrice = uint96(Math.max(_coverage.minPrice, (_price * shareBps) / BPS_SCALE));
    }

    /// @dev Keeps `_coverage` true. It must follow each loss of collateral that the loan-to-value limit does not bound.
    function _coverPosition(Position storage position, uint256 collateral) internal {
        if (position.debtStatus != DebtStatus.COUNTED || position.principal == 0) return;
        uint96 minPrice = _getMinCoveringPrice(_getDebt(position), collateral);
        if (minPrice > _coverage.minPrice) _coverage.minPrice = minPrice;
    }

    function _reportBadDebt(address account, uint256 collateral) internal {
        uint256 badDebt = _getBadDebt(_getDebt(_positions[account]), collateral);
        if (badDebt != 0) emit BadDebtDetected(account, badDebt);
    }

    /// @dev The lowest price at which a liquidation of `collateral` repays `debt`; the type's maximum if there is none.
    function _getMinCoveringPrice(uint256 debt, uint256 collateral) internal view returns (uint96) {
        if (collateral == 0) return type(uint96).max;
        uint256 numerator = debt * (BPS_SCALE + _parameters.liquidationBonusBps) * SATOSHIS_PER_COIN;
        return uint96(Math.min(Math.ceilDiv(numerator, collateral * BPS_SCALE), type(uint96).max));
    }

    function _getUnvestedRecovery() internal view returns (uint256) {
        UnvestedRecovery memory recovery = _unvestedRecovery;
        if (block.timestamp >= recovery.vestedAt) return 0;
        return (recovery.amount * (recovery.vestedAt - block.timestamp)) / (recovery.vestedAt - recovery.updatedAt);
    }

    /// @dev Only then is a debt written off without an admin. Otherwise its borrower could buy shares during a reorg
    /// at the reduced value, and so get most of the later repayment back.
    function _isCollateralExhausted(Position storage position) internal view returns (bool) {
        return position.depositCount == 0 && !position.hasEvictedImpairedDeposit;
    }

    /// @dev Interest is simple between two changes of the debt, and is capitalized at each change.
    function _getDebt(Position storage position) internal view returns (uint256) {
        uint256 principal = position.principal;
        if (principal == 0) return 0;
        uint256 accruedRate = _getCumulativeRate() - position.cumulativeRate;
        return principal + Math.ceilDiv(principal * accruedRate, BPS_SCALE * 365 days);
    }

    /// @dev It rounds down, so it is at most the sum of the COUNTED debts.
    function _getTotalDebt() internal view returns (uint256) {
        uint256 principal = _totalPrincipal;
        return principal + (principal * _getCumulativeRate() - _totalWeightedRate) / (BPS_SCALE * 365 days);
    }

    function _requireWithinDebtLimit(uint256 debt, uint256 collateral) internal view {
        if (debt == 0) return;
        _requireFreshPrice();
        uint256 debtLimit = _getDebtLimit(collateral);
        require(debt <= debtLimit, DebtLimitExceeded(debt, debtLimit));
    }

    function _getDebtLimit(uint256 collateral) internal view returns (uint256) {
        return _convertToAmount(collateral, _parameters.loanToValueBps);
    }

    function _getLiquidationThreshold(uint256 collateral) internal view returns (uint256) {
        return _convertToAmount(collateral, _parameters.liquidationThresholdBps);
    }

    function _getBadDebt(uint256 debt, uint256 collateral) internal view returns (uint256) {
        return Math.saturatingSub(debt, _convertToAmount(collateral, BPS_SCALE));
    }

    /// @dev The liquidator repays as much of `debt` as an output of `value` covers with the bonus. So
    /// there is a surplus only if no debt remains, and collateral that backs a loan is never in transit.
    function _quoteSeizure(uint256 debt, uint64 value) internal view returns (uint256 repayment, uint64 surplusValue) {
        uint256 numerator = _price * BPS_SCALE;
        uint256 denominator = SATOSHIS_PER_COIN * (BPS_SCALE + _parameters.liquidationBonusBps);
        repayment = Math.ceilDiv(value * numerator, denominator);
        if (debt < repayment) return (debt, value - uint64((debt * denominator) / numerator));
    }

    function _storeDebt(Position storage position, uint256 debt) private {
        (position.principal, position.cumulativeRate) = (SafeCast.toUint128(debt), _getCumulativeRate());
    }

    /// @dev Returns `shareBps` of the market value of `value` at the last price.
    function _convertToAmount(uint256 value, uint256 shareBps) private view returns (uint256) {
        return (value * _price * shareBps) / (SATOSHIS_PER_COIN * BPS_SCALE);
    }
}
