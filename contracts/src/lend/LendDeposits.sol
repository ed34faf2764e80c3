// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";

import {OutputBatches} from "../ExternalBatches.sol";
import {ExternalChain} from "../ExternalChain.sol";
import {IExternalChain} from "../IExternalChain.sol";
import {LendRecords} from "./LendRecords.sol";
import {DepositState, DepositView, MAX_POSITION_DEPOSITS} from "./LendTypes.sol";

/// @notice Deposit addresses, claims, and the admission of deposits to a position.
abstract contract LendDeposits is LendRecords {
    /// @notice Emitted at most once for an `outputId`.
    event DepositCredited(address indexed account, bytes32 indexed outputId, bytes32 txid, uint32 vout, uint64 value);
    event DepositEvicted(address indexed account, bytes32 indexed outputId);
    event DepositReinstated(address indexed account, bytes32 indexed outputId);

    error ZeroAccount();
    error KeyRetired(uint8 keyVersion);
    error OutputNotFound(bytes32 txid, uint32 vout);
    error ScriptMismatch(address account, uint8 keyVersion);
    error OutputSpent(uint32 spentHeight);
    error DepositTooSmall(uint64 value, uint64 minValue);
    error InsufficientConfirmations(uint256 confirmations, uint256 required);
    error PositionFull(address account);

    /// @notice Credits an output that pays the deposit address of `account`. Anyone may call it.
    function claimDeposit(address account, uint8 keyVersion, bytes32 txid, uint32 vout) external whenNotPaused {
        require(account != address(0), ZeroAccount());
        (bytes32 outputId, uint64 value) = _recordClaim(account, keyVersion, txid, vout, _parameters.minDepositValue);
        require(!_isKeyRetired[keyVersion], KeyRetired(keyVersion));
        _admitDeposit(account, outputId, value, msg.sender == account);
        emit DepositCredited(account, outputId, txid, vout, value);
    }

    /// @notice Returns an EVICTED deposit to its position. Anyone may call it, also for a full position,
    /// so eviction hides no collateral from liquidators.
    function reinstateDeposit(bytes32 outputId) external whenNotPaused {
        _requireFreshPin();
        (DepositState state, ) = _locateDeposit(outputId);
        require(state == DepositState.EVICTED, UnexpectedDepositState(state));
        require(_isSpendable(outputId), DepositNotSpendable(outputId));
        Deposit storage deposit = _deposits[outputId];
        _admitDeposit(deposit.account, outputId, deposit.value, true);
        emit DepositReinstated(deposit.account, outputId);
    }

    /// @notice Reverts for an output that was never credited.
    function getDeposit(bytes32 outputId) external view returns (DepositView memory) {
        return _buildDepositView(outputId);
    }

    /// @notice The P2WSH output script of the deposit address of `account`. See `DepositKeys`.
    function getDepositScript(address account, uint8 keyVersion) external view returns (bytes memory) {
        return _buildDepositScript(account, keyVersion);
    }

    /// @dev Records a claimable output of at least `minValue` as a deposit that is in no position.
    function _recordClaim(
        address account,
        uint8 keyVersion,
        bytes32 txid,
        uint32 vout,
        uint64 minValue
    ) internal returns (bytes32 outputId, uint64 value) {
        _requireFreshPin();
        IExternalChain.Output memory output = ExternalChain.getOutput(txid, vout);
        require(output.status != IExternalChain.Status.ABSENT, OutputNotFound(txid, vout));
        (outputId, value) = (output.outputId, output.value);
        _recordDeposit(outputId, txid, account, SafeCast.toUint56(value), keyVersion);
        _requireClaimable(output, account, keyVersion, minValue);
    }

    /// @dev In a full position it evicts a deposit that counts less than `value`, if `mayEvict`. Only the owner's
    /// claims do, so deposits by others can neither block nor reduce the owner's collateral.
    function _admitDeposit(address account, bytes32 outputId, uint256 value, bool mayEvict) private {
        Position storage position = _positions[account];
        if (position.depositCount == 0) _addAccount(account);
        if (position.depositCount == MAX_POSITION_DEPOSITS) {
            require(mayEvict, PositionFull(account));
            _evictDeposit(account, _selectEviction(account, position, value));
        }
        position.outputIds[position.depositCount] = outputId;
        ++position.depositCount;
    }

    function _evictDeposit(address account, uint256 index) private {
        Position storage position = _positions[account];
        emit DepositEvicted(account, position.outputIds[index]);
        if (_isImpaired(position, index)) position.hasEvictedImpairedDeposit = true;
        _removeDeposit(position, index);
    }

    /// @dev An impaired deposit may return. So for another sender than the owner it counts with its value, unless
    /// it would keep a deposit from the liquidators.
    function _selectEviction(address account, Position storage position, uint256 value) private returns (uint256 selectedIndex) {
        bool isLiquidatable = _isLiquidatable(account);
        uint256 impairedIndex = selectedIndex = MAX_POSITION_DEPOSITS;
        for (uint256 index; index < MAX_POSITION_DEPOSITS; ++index) {
            if (_isImpaired(position, index)) {
                if (msg.sender == account) return index;
                if (isLiquidatable) impairedIndex = index;
            }
            uint256 depositValue = _deposits[position.outputIds[index]].value;
            if (depositValue < value) (selectedIndex, value) = (index, depositValue);
        }
        if (selectedIndex == MAX_POSITION_DEPOSITS) selectedIndex = impairedIndex;
        require(selectedIndex != MAX_POSITION_DEPOSITS, PositionFull(account));
    }

    function _requireClaimable(
        IExternalChain.Output memory output,
        address account,
        uint8 keyVersion,
        uint64 minValue
    ) private view {
        require(output.scriptHash == sha256(_buildDepositScript(account, keyVersion)), ScriptMismatch(account, keyVersion));
        require(output.status == IExternalChain.Status.UNSPENT, OutputSpent(output.spentHeight));
        require(output.value >= minValue, DepositTooSmall(output.value, minValue));
        uint256 required = output.coinbase ? Math.max(OutputBatches.COINBASE_MATURITY, _MIN_CONFIRMATIONS) : _MIN_CONFIRMATIONS;
        require(output.confirmations >= required, InsufficientConfirmations(output.confirmations, required));
    }
}
