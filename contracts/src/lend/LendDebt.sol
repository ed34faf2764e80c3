// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";

import {LendBase} from "./LendBase.sol";
import {BPS_SCALE, SATOSHIS_PER_COIN} from "./LendTypes.sol";

/// @notice The arithmetic of interest, limits and liquidation. It rounds in favor of the pool.
abstract contract LendDebt is LendBase {
    /// @notice After an impairment or a seizure, the debt exceeds the collateral's market value at
    /// the last price by `amount`. The debt stays on the account.
    event BadDebtDetected(address indexed account, uint256 amount);

    error DebtLimitExceeded(uint256 debt, uint256 debtLimit);

    function _setDebt(Position storage position, uint256 debt) internal {
        (position.principal, position.cumulativeRate) = (SafeCast.toUint128(debt), _getCumulativeRate());
    }

    function _reportBadDebt(address account, uint256 collateral) internal {
        uint256 badDebt = _getBadDebt(_getDebt(_positions[account]), collateral);
        if (badDebt != 0) emit BadDebtDetected(account, badDebt);
    }

    /// @dev Interest is simple between two changes of the debt, and is capitalized at each change.
    function _getDebt(Position storage position) internal view returns (uint256) {
        uint256 principal = position.principal;
        if (principal == 0) return 0;
        uint256 accruedRate = _getCumulativeRate() - position.cumulativeRate;
        return principal + Math.ceilDiv(principal * accruedRate, BPS_SCALE * 365 days);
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
