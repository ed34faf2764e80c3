// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

import {EXTERNAL_CHAIN} from "../IExternalChain.sol";
import {LendCollateral} from "./LendCollateral.sol";
import {BPS_SCALE, DebtStatus} from "./LendTypes.sol";

/// @notice Keeps shares from being redeemed or sold ahead of a loss. A debt is *covered* if a liquidation would repay all of it.
/// @dev One call cannot check every position. So a pass over the accounts finds the lowest price at which all debts are
/// covered. A seizure, a migration or an impairment can raise it. The result holds while the price is at least that, and
/// the pin has no reorg.
abstract contract LendCoverage is LendCollateral {
    /// @dev A redemption continues the pass by itself for up to about 500,000 gas, which completes it for a small loan book.
    uint256 private constant REDEMPTION_ITEM_COUNT = 64;
    /// @dev Uncovered debts up to this share of the total debt stop no redemption. Otherwise anyone could stop them
    /// with loans that are too small for a liquidation to pay.
    uint256 private constant MAX_UNCOVERED_BPS = 10;

    event CoverageChecked(uint256 accountCount, bool isComplete);

    error VaultNotOpen();
    error DebtUncovered(address account);
    error CoverageUnknown();

    /// @notice Continues the pass, unless its result still holds. Anyone may call it.
    /// It reverts at an uncovered debt, which must first be liquidated, repaid or written off.
    /// @param maxItemCount The call ends after this many accounts and deposits.
    function checkCoverage(uint256 maxItemCount) external {
        require(_isVaultOpen, VaultNotOpen());
        _continuePass(maxItemCount);
        emit CoverageChecked(_coverage.nextIndex, _coverage.isComplete);
    }

    function _requireDebtsCovered() internal {
        require(!_isPriceDisputed, DisputedPrice());
        _continuePass(REDEMPTION_ITEM_COUNT);
        require(_coverage.isComplete, CoverageUnknown());
    }

    /// @dev Afterward, `_coverage` holds for the visited accounts.
    function _continuePass(uint256 maxItemCount) private {
        uint64 reorgCount = EXTERNAL_CHAIN.getPin().reorgCount;
        if (!_coverage.isStarted || _coverage.reorgCount != reorgCount || _price < _addInterest(_coverage.minPrice)) {
            _coverage = Coverage(0, _getCumulativeRate(), reorgCount, true, false, 0, 0);
            _coverNewLoans();
        }
        if (_coverage.isComplete) return;
        uint256 index = _coverage.nextIndex;
        for (uint256 itemCount; index < _accounts.length && itemCount < maxItemCount; ++index) {
            itemCount += 1 + _visitAccount(_accounts[index]);
        }
        (_coverage.nextIndex, _coverage.isComplete) = (uint64(index), index == _accounts.length);
    }

    function _visitAccount(address account) private returns (uint8 depositCount) {
        Position storage position = _positions[account];
        if (position.principal == 0 || position.debtStatus != DebtStatus.COUNTED) return 0;
        depositCount = position.depositCount;
        uint256 debt = _getDebt(position);
        // The recheck records a restored deposit, so that its next impairment is noticed. It may raise `minPrice`.
        uint96 earlierMinPrice = _coverage.minPrice;
        uint96 minPrice = _getMinCoveringPrice(debt, _recheckCollateral(account));
        if (minPrice > _price) {
            _coverage.uncoveredDebt += uint192(debt);
            require(_coverage.uncoveredDebt * BPS_SCALE <= _getTotalDebt() * MAX_UNCOVERED_BPS, DebtUncovered(account));
            minPrice = 0;
        }
        _coverage.minPrice = uint96(Math.max(minPrice, earlierMinPrice));
    }

    /// @dev Raises `price` by the interest since the start of the pass, in whole basis points.
    function _addInterest(uint256 price) private view returns (uint256) {
        return price + (price * ((_getCumulativeRate() - _coverage.cumulativeRate) / 365 days)) / BPS_SCALE;
    }
}
