// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";

import {LendBase} from "./LendBase.sol";
import {BPS_SCALE, DebtStatus, SATOSHIS_PER_COIN} from "./LendTypes.sol";

/// @notice The arithmetic of interest, limits and liquidation. It rounds in favor of the pool.
abstract contract LendDebt is LendBase {
    /// @notice After an impairment or a seizure, the debt exceeds the collateral's market value at
    /// the last price by `amount`. The debt stays on the account.
    event BadDebtDetected(address indexed account, uint256 amount);
    /// @notice `debt` is no longer an asset of the vault.
    event DebtWrittenOff(address indexed account, uint256 debt);

    error DebtLimitExceeded(uint256 debt, uint256 debtLimit);

    function _setDebt(Position storage position, uint256 debt) internal {
        bool isCounted = _hasVault && position.debtStatus != DebtStatus.WRITTEN_OFF;
        if (isCounted) _setDebtStatus(position, DebtStatus.UNCOUNTED);
        (position.principal, position.cumulativeRate) = (SafeCast.toUint128(debt), _getCumulativeRate());
        if (isCounted) _setDebtStatus(position, DebtStatus.COUNTED);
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
        emit DebtWrittenOff(account, debt);
    }

    function _reportBadDebt(address account, uint256 collateral) internal {
        uint256 badDebt = _getBadDebt(_getDebt(_positions[account]), collateral);
        if (badDebt != 0) emit BadDebtDetected(account, badDebt);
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

    /// @dev Returns `shareBps` of the market value of `value` at the last price.
    function _convertToAmount(uint256 value, uint256 shareBps) private view returns (uint256) {
        return (value * _price * shareBps) / (SATOSHIS_PER_COIN * BPS_SCALE);
    }
}
