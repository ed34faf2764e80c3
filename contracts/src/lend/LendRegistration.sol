// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

import {LendDeposits} from "./LendDeposits.sol";
import {LendRecords} from "./LendRecords.sol";
import {GasGrantsView, GasGrantTerms, Registration} from "./LendTypes.sol";

/// @notice The list of accounts whose deposits the custodian claims, and the gas with which a new borrower starts.
/// @dev A new account cannot send a transaction, so anyone may call these functions for it. Addresses are free, but a
/// grant needs a confirmed deposit of its own, whose return costs an external fee.
abstract contract LendRegistration is LendRecords {
    bytes32 private constant TREASURER_ROLE = keccak256("TREASURER_ROLE");

    event AccountRegistered(address indexed account);
    /// @param grantWei 0 if the code of the account refused the transfer.
    event GasGranted(address indexed account, uint256 grantWei);
    event GasGrantsConfigured(uint96 grantWei, uint64 minCollateralValue, uint32 maxDailyCount, uint256 addedWei);
    event GasBudgetWithdrawn(address indexed recipient, uint256 withdrawnWei);

    error GasAlreadyGranted(address account);
    error GasGrantsExhausted();
    error CollateralTooSmallForGrant(uint64 collateral, uint64 minValue);

    /// @notice An account that is already registered is skipped.
    function registerAccounts(address[] calldata accounts) external {
        for (uint256 index; index < accounts.length; ++index) _registerAccount(accounts[index]);
    }

    /// @notice Claims an output unless `account` already has its credit, registers the account, and sends it the gas grant.
    /// It reverts unless it uses up a grant, so the terms also bound what a sponsor spends on these calls.
    function claimFirstDeposit(address account, uint8 keyVersion, bytes32 txid, uint32 vout) external whenNotPaused {
        _registerAccount(account);
        Registration storage registration = _registrations[account];
        require(!registration.hasGasGrant, GasAlreadyGranted(account));
        require(_countRemainingGrants() != 0, GasGrantsExhausted());
        if (_deposits[bytes32(bytes28(txid)) | bytes32(uint256(vout))].account != account) {
            LendDeposits(address(this)).claimDeposit(account, keyVersion, txid, vout);
        }
        GasGrantTerms memory terms = _gasGrantTerms;
        uint64 collateral = _recheckCollateral(account);
        require(collateral >= terms.minCollateralValue, CollateralTooSmallForGrant(collateral, terms.minCollateralValue));

        registration.hasGasGrant = true;
        (_dailyGrantCount, _grantDay) = (_countTodaysGrants() + 1, _getDay());
        // The account's code gets only the stipend and cannot revert the call, so it cannot make a sponsor pay in vain.
        // solhint-disable-next-line avoid-low-level-calls
        (bool isSent, ) = account.call{value: terms.grantWei, gas: 0}("");
        emit GasGranted(account, isSent ? terms.grantWei : 0);
    }

    /// @notice Replaces the terms, and adds the value of the call to the budget, which is the contract's native balance.
    /// Terms that relax a limit wait for the timelock, because one grant could then take the whole budget.
    function updateGasGrantTerms(GasGrantTerms calldata terms) public payable onlyHolder(TREASURER_ROLE) {
        require(terms.minCollateralValue != 0, InvalidParameter("minCollateralValue"));
        if (_relaxesLimit(terms)) _authorizeCall(TREASURER_ROLE);
        _gasGrantTerms = terms;
        emit GasGrantsConfigured(terms.grantWei, terms.minCollateralValue, terms.maxDailyCount, msg.value);
    }

    /// @notice `updateGasGrantTerms` for a caller that has read the terms, and must not undo a later change.
    /// @param expectedHash `keccak256(abi.encode(getGasGrants().terms))` at that read.
    function replaceGasGrantTerms(bytes32 expectedHash, GasGrantTerms calldata terms) external payable {
        require(keccak256(abi.encode(_gasGrantTerms)) == expectedHash, ParametersChanged());
        updateGasGrantTerms(terms);
    }

    /// @notice It waits for the timelock.
    function withdrawGasBudget(address payable recipient, uint256 withdrawnWei) external {
        _authorizeCall(TREASURER_ROLE);
        emit GasBudgetWithdrawn(recipient, withdrawnWei);
        Address.sendValue(recipient, withdrawnWei);
    }

    function getGasGrants() external view returns (GasGrantsView memory) {
        return GasGrantsView(_gasGrantTerms, address(this).balance, _countRemainingGrants());
    }

    function getRegistration(address account) external view returns (Registration memory) {
        return _registrations[account];
    }

    /// @notice Up to `maxCount` accounts from `startIndex` on, in the order of their registration.
    function listRegisteredAccounts(uint256 startIndex, uint256 maxCount) external view returns (address[] memory accounts) {
        return _copyPage(_registeredAccounts, startIndex, maxCount);
    }

    /// @notice The accounts that `listPositions` returns for the same arguments, without the cost of their positions.
    function listCreditedAccounts(uint256 startIndex, uint256 maxCount) external view returns (address[] memory accounts) {
        return _copyPage(_accounts, startIndex, maxCount);
    }

    function _registerAccount(address account) private {
        require(account != address(0), LendDeposits.ZeroAccount());
        if (_registrations[account].isRegistered) return;
        _registrations[account].isRegistered = true;
        _registeredAccounts.push(account);
        emit AccountRegistered(account);
    }

    function _copyPage(
        address[] storage list,
        uint256 startIndex,
        uint256 maxCount
    ) private view returns (address[] memory page) {
        page = new address[](Math.min(maxCount, Math.saturatingSub(list.length, startIndex)));
        for (uint256 index; index < page.length; ++index) page[index] = list[startIndex + index];
    }

    /// @dev False for the first terms, before which there is no budget.
    function _relaxesLimit(GasGrantTerms calldata terms) private view returns (bool) {
        GasGrantTerms memory current = _gasGrantTerms;
        if (current.minCollateralValue == 0) return false;
        return
            terms.grantWei > current.grantWei ||
            terms.maxDailyCount > current.maxDailyCount ||
            terms.minCollateralValue < current.minCollateralValue;
    }

    function _countRemainingGrants() private view returns (uint256) {
        GasGrantTerms memory terms = _gasGrantTerms;
        if (terms.grantWei == 0) return 0;
        return Math.min(Math.saturatingSub(terms.maxDailyCount, _countTodaysGrants()), address(this).balance / terms.grantWei);
    }

    function _countTodaysGrants() private view returns (uint32) {
        return _grantDay == _getDay() ? _dailyGrantCount : 0;
    }

    function _getDay() private view returns (uint32) {
        return uint32(block.timestamp / 1 days);
    }
}
