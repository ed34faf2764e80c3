// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ExternalChain} from "../ExternalChain.sol";
import {EXTERNAL_CHAIN, IExternalChain} from "../IExternalChain.sol";
import {LendDebt} from "./LendDebt.sol";

/// @notice Rechecks the deposits of a position at the pin.
/// @dev No collateral value is stored. Every use queries all deposits of the position, so a reorg
/// takes effect in its own block. `impairedMask` only decides which events are due.
abstract contract LendCollateral is LendDebt {
    /// @dev It is in the code, because a read of storage would add to the cost of every recheck.
    uint256 internal immutable _MIN_CONFIRMATIONS;

    event DepositImpaired(address indexed account, bytes32 indexed outputId);
    event DepositRestored(address indexed account, bytes32 indexed outputId);

    constructor(uint256 minConfirmations) {
        _MIN_CONFIRMATIONS = minConfirmations;
    }

    function _recheckCollateral(address account) internal returns (uint64) {
        Position storage position = _positions[account];
        (uint8 depositCount, uint256 recordedMask) = (position.depositCount, position.impairedMask);
        (uint64 collateral, uint256 impairedMask) = _queryCollateral(position, depositCount);
        if (impairedMask != recordedMask) _recordChanges(account, impairedMask, collateral);
        return collateral;
    }

    /// @dev It rechecks the position.
    function _isLiquidatable(address account) internal returns (bool) {
        return _getDebt(_positions[account]) > _getLiquidationThreshold(_recheckCollateral(account));
    }

    /// @dev Moves the last deposit, with its bit of `impairedMask`, to `index`.
    function _removeDeposit(Position storage position, uint256 index) internal {
        uint256 lastIndex = --position.depositCount;
        uint256 mask = position.impairedMask;
        mask = (mask & ~(1 << index)) | ((mask >> lastIndex) << index);
        position.impairedMask = uint32(mask & ~(1 << lastIndex));
        position.outputIds[index] = position.outputIds[lastIndex];
        delete position.outputIds[lastIndex];
    }

    /// @dev Returns the collateral and the impaired mask at the pin. Without migrations it takes one precompile call.
    function _queryCollateral(Position storage position, uint8 depositCount) internal view returns (uint64, uint256) {
        if (depositCount == 0) return (0, 0);
        (uint256 collateral, uint256 impairedMask) = ExternalChain.sumStoredSpendable(
            position.outputIds,
            depositCount,
            _MIN_CONFIRMATIONS
        );
        if (impairedMask != 0 && position.hasMigrations) {
            for (uint256 index; index < depositCount; ++index) {
                if ((impairedMask >> index) & 1 == 0 || !_isSpendable(position.outputIds[index])) continue;
                collateral += _deposits[position.outputIds[index]].value;
                impairedMask ^= 1 << index;
            }
        }
        // 32 credited values of 56 bits fit in 64 bits.
        return (uint64(collateral), impairedMask);
    }

    /// @dev A successor is spendable while it or a predecessor is unspent, and the claimed output is deep enough.
    function _isSpendable(bytes32 outputId) internal view returns (bool) {
        bool hasMoved;
        for (bytes32 predecessorId; ; outputId = predecessorId) {
            predecessorId = _predecessorIds[outputId];
            if (predecessorId == 0 && !hasMoved) break;
            IExternalChain.Output memory output = _getOutput(outputId);
            hasMoved = hasMoved || output.status == IExternalChain.Status.UNSPENT;
            // The predecessors of an unspent output are on the pinned chain and at least as deep, so ABSENT
            // means that one has left the spent window.
            bool isDeep = output.status == IExternalChain.Status.ABSENT || output.confirmations >= _MIN_CONFIRMATIONS;
            if (hasMoved && isDeep) return true;
            if (predecessorId == 0) return false;
        }
        bytes32[] memory outputIds = new bytes32[](1);
        outputIds[0] = outputId;
        (, uint256 excludedMask) = ExternalChain.getOutputsById(outputIds).sumSpendable(_MIN_CONFIRMATIONS);
        return excludedMask == 0;
    }

    function _getOutput(bytes32 outputId) internal view returns (IExternalChain.Output memory) {
        return EXTERNAL_CHAIN.getOutputById(outputId);
    }

    function _isImpaired(Position storage position, uint256 index) internal view returns (bool) {
        return (position.impairedMask >> index) & 1 != 0;
    }

    function _findDeposit(Position storage position, bytes32 outputId) internal view returns (bool found, uint256 index) {
        for (uint256 depositCount = position.depositCount; index < depositCount; ++index) {
            if (position.outputIds[index] == outputId) return (true, index);
        }
    }

    function _recordChanges(address account, uint256 impairedMask, uint256 collateral) private {
        Position storage position = _positions[account];
        uint256 changedMask = impairedMask ^ position.impairedMask;
        position.impairedMask = uint32(impairedMask);
        for (uint256 index; changedMask >> index != 0; ++index) {
            if ((changedMask >> index) & 1 == 0) continue;
            if (_isImpaired(position, index)) emit DepositImpaired(account, position.outputIds[index]);
            else emit DepositRestored(account, position.outputIds[index]);
        }
        if (changedMask & impairedMask == 0) return;
        _reportBadDebt(account, collateral);
        _coverPosition(position, collateral);
    }
}
