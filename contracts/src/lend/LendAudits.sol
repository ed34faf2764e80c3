// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {LendCollateral} from "./LendCollateral.sol";

/// @notice The rechecks that anyone may request.
abstract contract LendAudits is LendCollateral {
    event CollateralChecked(address indexed account, uint64 collateral, uint256 debt);
    /// @param collaterals The collateral of each audited account, in the order of the call's argument.
    event PositionsAudited(uint64[] collaterals);

    /// @notice Rechecks the position of `account` and records each impairment and restoration.
    function checkCollateral(address account) external returns (uint64 collateral) {
        collateral = _recheckCollateral(account);
        emit CollateralChecked(account, collateral, _getDebt(_positions[account]));
    }

    /// @notice `checkCollateral` for each of `accounts`, with one summary event.
    function auditPositions(address[] calldata accounts) external {
        // The event's data is built in place, where `emit` would copy each element: | offset | length | collaterals |
        uint256[] memory words = new uint256[](2 + accounts.length);
        (words[0], words[1]) = (32, accounts.length);
        for (uint256 index; index < accounts.length; ++index) {
            uint256 collateral = _recheckCollateral(accounts[index]);
            assembly ("memory-safe") {
                mstore(add(add(words, 96), shl(5, index)), collateral)
            }
        }
        bytes32 topic = PositionsAudited.selector;
        assembly ("memory-safe") {
            log1(add(words, 32), shl(5, mload(words)), topic)
        }
    }
}
