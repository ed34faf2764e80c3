// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

import {IExternalChain} from "../IExternalChain.sol";
import {DepositKeys} from "./DepositKeys.sol";
import {LendBatches} from "./LendBatches.sol";
import {LendCollateral} from "./LendCollateral.sol";
import {LendModule} from "./LendModule.sol";
import {LendPayouts} from "./LendPayouts.sol";
import {LendRegistration} from "./LendRegistration.sol";
import {LendTreasury} from "./LendTreasury.sol";
import {DepositState} from "./LendTypes.sol";
import {PaymentEncoding} from "./PaymentEncoding.sol";

/// @notice The module of Dolmen Lend for payouts, migrations, batches and registrations.
/// @dev A migration is a payout to the deposit address of the newest key version. Its output, the successor, replaces the
/// deposit at once. A successor spends its predecessor, so at most one output of a deposit is unspent at any pin,
/// and `_isSpendable` accepts whichever it is.
contract LendCustody is LendPayouts, LendBatches, LendRegistration, LendModule {
    bytes32 private constant ADMIN_ROLE = 0;
    /// @dev The multiple of the feeders' fee rate that an admin alone can charge for a migration.
    uint256 private constant MAX_FEE_RATE_FACTOR = 2;

    event DepositMigrated(address indexed account, bytes32 indexed outputId, bytes32 successorTxid, uint64 feeValue);
    event PayoutReissued(bytes32 indexed outputId);

    error InvalidMigrationFee(uint64 feeValue, uint64 maxValue);
    error MigrationFeeTooLow(uint64 feeValue, uint64 minValue);
    error PositionLiquidatable(address account);
    error AlreadyMigrated(uint8 keyVersion);
    error PayoutNotReissuable(bytes32 outputId);

    /// @param administration A `LendAdministration`.
    constructor(
        address administration
    ) LendModule(administration) LendCollateral(LendTreasury(administration).getMinConfirmations()) {}

    /// @notice Orders the move of a deposit from an older key version to the newest. So an admin can deduct
    /// one fee for each key version, which waits for the timelock.
    /// @param feeValue The external fee plus the anchor. It is deducted from the deposit, and is at most a tenth of it.
    /// Its rate is within the bounds of `setFeeRateBounds`, and it must not make a healthy position liquidatable.
    function migrateDeposit(bytes32 outputId, uint56 feeValue) external onlyHolder(ADMIN_ROLE) {
        Deposit memory deposit = _deposits[outputId];
        bool wasLiquidatable = _isLiquidatable(deposit.account);
        (DepositState state, uint256 index) = _locateDeposit(outputId);
        require(state <= DepositState.EVICTED, UnexpectedDepositState(state));
        require(_isSpendable(outputId), DepositNotSpendable(outputId));
        uint8 keyVersion = _getKeyVersion();
        require(deposit.keyVersion < keyVersion, AlreadyMigrated(keyVersion));
        bytes memory script = _buildDepositScript(deposit.account, keyVersion);
        _requireMigrationFee(deposit, script, feeValue);

        bytes32 txid = PaymentEncoding.hashTransaction(
            PaymentEncoding.encodeTransfer(_buildInput(outputId), PaymentEncoding.Output(deposit.value - feeValue, script))
        );
        bytes32 successorId = bytes28(txid);
        _recordDeposit(successorId, txid, deposit.account, deposit.value - feeValue, keyVersion);
        _predecessorIds[successorId] = outputId;
        Position storage position = _positions[deposit.account];
        position.hasMigrations = true;
        if (state != DepositState.EVICTED) position.outputIds[index] = successorId;
        require(wasLiquidatable || !_isLiquidatable(deposit.account), PositionLiquidatable(deposit.account));
        if (_hasVault) _coverPosition(position, _recheckCollateral(deposit.account));

        emit DepositMigrated(deposit.account, outputId, txid, feeValue);
        _payouts[outputId].migrationFee = feeValue;
        _createPayout(outputId, DepositState.MIGRATED, script, 0);
    }

    /// @notice Gives a payment to a release or seizure from before version 4 whose output is unspent.
    /// If a transaction that was signed earlier spends the output instead, the payout reads STOLEN.
    function reissuePayout(bytes32 outputId) external onlyHolder(ADMIN_ROLE) {
        Payout storage payout = _getExistingPayout(outputId);
        bool isUnspent = _getOutput(outputId).status == IExternalChain.Status.UNSPENT;
        require(isUnspent && payout.feeRate == 0 && payout.depositState != DepositState.MIGRATED, PayoutNotReissuable(outputId));
        (payout.feeRate, payout.localHeight) = (_getFeeRate(), uint64(block.number));
        payout.coversColdKeys = true;
        payout.externalBlockHash = _getExternalBlockHash(outputId);
        emit PayoutReissued(outputId);
    }

    function _requireMigrationFee(Deposit memory deposit, bytes memory successorScript, uint56 feeValue) private view {
        uint256 witnessSize = DepositKeys.getWitnessSize(_custodianKeys[deposit.keyVersion], true);
        uint256 maxCost = PaymentEncoding.computeTransferCost(successorScript, _getMaxMigrationFeeRate(), witnessSize);
        uint64 maxValue = uint64(Math.min(deposit.value / 10, maxCost));
        require(feeValue <= maxValue, InvalidMigrationFee(feeValue, maxValue));
        uint64 minValue = uint64(PaymentEncoding.computeTransferCost(successorScript, _getMinFeeRate(), witnessSize));
        require(feeValue >= minValue, MigrationFeeTooLow(feeValue, minValue));
    }

    /// @dev The response to a theft needs a high rate at once. Another account's pause is the consent to that.
    function _getMaxMigrationFeeRate() private view returns (uint256) {
        if (_timelockDelay == 0 || (paused() && _pauser != msg.sender)) return _getMaxFeeRate();
        return Math.min(_getMaxFeeRate(), MAX_FEE_RATE_FACTOR * _getFeeRate());
    }
}
