// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {LendCollateral} from "./LendCollateral.sol";

/// @notice The append-only list of accounts, by which the loan book is enumerated without its events.
abstract contract LendAccounts is LendCollateral {
    /// @notice Lists accounts that version 1 credited. An account that is already listed is skipped.
    // solhint-disable-next-line no-empty-blocks
    function addAccounts(address[] calldata accounts) external onlyRole(UPGRADER_ROLE) delegatesToModule {}

    /// @notice Ends the upgrade from version 1, after `addAccounts` has listed all of its accounts.
    function completeUpgrade() external onlyRole(UPGRADER_ROLE) {
        if (_version == 0) _initializeVersion();
    }
}
