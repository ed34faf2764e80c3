// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {LendPayouts} from "./LendPayouts.sol";
import {DepositState} from "./LendTypes.sol";

/// @notice Retires custodian keys, and migrates deposits to the newest key.
/// @dev A migration is a payout whose transaction is fixed, so its txid is known before it is signed.
/// Its output, the successor, replaces the deposit at once. A successor spends its predecessor, so at
/// most one output of a deposit is unspent at any pin, and `_isSpendable` accepts whichever it is.
abstract contract LendRotation is LendPayouts {
    event DepositMigrated(address indexed account, bytes32 indexed outputId, bytes32 successorTxid, uint64 feeValue);

    error InvalidMigrationFee(uint64 feeValue, uint64 maxValue);
    error PositionLiquidatable(address account);

    /// @notice No output that pays an address of a retired key is credited. The newest key cannot be retired.
    // solhint-disable-next-line no-empty-blocks
    function setKeyRetired(uint8 keyVersion, bool retired) external onlyRole(DEFAULT_ADMIN_ROLE) delegatesToModule {}

    /// @notice Orders the custodian to move a deposit to its account's address for the newest key.
    /// @param feeValue The external fee. It is deducted from the deposit, and is at most a tenth of it.
    function migrateDeposit(bytes32 outputId, uint56 feeValue) external onlyRole(DEFAULT_ADMIN_ROLE) {
        Deposit storage deposit = _deposits[outputId];
        (address account, uint56 value) = (deposit.account, deposit.value);
        (DepositState state, uint256 index) = _locateDeposit(outputId);
        require(state <= DepositState.EVICTED, UnexpectedDepositState(state));
        require(_isSpendable(outputId), DepositNotSpendable(outputId));
        require(feeValue != 0 && feeValue <= value / 10, InvalidMigrationFee(feeValue, value / 10));

        bytes memory script = getDepositScript(account, getKeyVersion());
        bytes32 txid = _HELPER.computeMigrationTxid(_getTxid(outputId), uint32(uint256(outputId)), value - feeValue, script);
        bytes32 successorId = bytes28(txid);
        _recordDeposit(successorId, txid, account, value - feeValue, getKeyVersion());
        _predecessorIds[successorId] = outputId;
        Position storage position = _positions[account];
        position.hasMigrations = true;
        if (state != DepositState.EVICTED) position.outputIds[index] = successorId;
        require(!_isLiquidatable(account), PositionLiquidatable(account));

        emit DepositMigrated(account, outputId, txid, feeValue);
        _payouts[outputId].migrationFee = feeValue;
        _createPayout(outputId, DepositState.MIGRATED, script, 0);
        bytes32 shareId = _shareIds[outputId];
        if (shareId == 0) return;
        _successorIds[outputId] = successorId;
        (_shareIds[successorId], _creditedOutputIds[shareId]) = (shareId, successorId);
    }

    function isKeyRetired(uint8 keyVersion) external view returns (bool) {
        return _isKeyRetired[keyVersion];
    }
}
