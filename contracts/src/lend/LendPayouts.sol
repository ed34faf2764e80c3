// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ExternalChain} from "../ExternalChain.sol";
import {EXTERNAL_CHAIN, IExternalChain} from "../IExternalChain.sol";
import {LendPayments} from "./LendPayments.sol";
import {PayoutStatus, PayoutView} from "./LendTypes.sol";

/// @notice The append-only list of payouts, and their status, which is derived from the pin at each read.
/// @dev The precompile forgets a spend after the spent window. A record of the outcome outlasts that, and counts
/// while its block is on the pinned chain. An *earlier* payout precedes version 4: any spend of its output makes it PAID.
abstract contract LendPayouts is LendPayments {
    /// @param status PAID or STOLEN.
    event PayoutSettled(bytes32 indexed outputId, PayoutStatus status, bytes32 externalBlockHash);
    /// @notice The output of an earlier payout is in `externalBlockHash`.
    event PayoutRefreshed(bytes32 indexed outputId, bytes32 externalBlockHash);

    error PayoutNotSettled(bytes32 outputId);

    /// @notice Records that the payout is PAID or STOLEN. For an earlier payout it records the block that now contains
    /// the output. Anyone may call it.
    function refreshPayout(bytes32 outputId) external {
        Payout storage payout = _getExistingPayout(outputId);
        if (payout.feeRate == 0) _recordOutputBlock(outputId, _getExternalBlockHash(outputId));
        else require(_recordOutcome(outputId), PayoutNotSettled(outputId));
    }

    /// @notice `refreshPayout` for each of `outputIds` that has a payment, and is PAID or STOLEN.
    function recordPayouts(bytes32[] calldata outputIds) external {
        for (uint256 index; index < outputIds.length; ++index) {
            if (_getExistingPayout(outputIds[index]).feeRate != 0) _recordOutcome(outputIds[index]);
        }
    }

    /// @notice `refreshPayout` after the spent window, with the Merkle branch of the payment. For an earlier payout
    /// it is that of the transaction that created the output.
    /// @dev The payment's txid hashes more than 64 bytes, so it is no inner node. A forged leaf needs the key that
    /// steals the deposit and a mined transaction of 64 bytes, and changes only the payout's status.
    function provePayout(bytes32 outputId, uint32 height, uint32 transactionIndex, bytes32[] calldata branch) external {
        bytes32 txid = getPayment(outputId).txid;
        bytes32 blockHash = ExternalChain.verifyTxid(txid == 0 ? _getTxid(outputId) : txid, height, transactionIndex, branch);
        if (txid == 0) _recordOutputBlock(outputId, blockHash);
        else _storeOutcome(outputId, PayoutStatus.PAID, blockHash);
    }

    function getPayoutCount() external view returns (uint256) {
        return _payoutOutputIds.length;
    }

    /// @notice Up to `maxCount` payouts from `startIndex` on, in the order of their creation.
    function listPayouts(uint256 startIndex, uint256 maxCount) external view returns (PayoutView[] memory payouts) {
        payouts = new PayoutView[](_countPayouts(startIndex, maxCount));
        uint256 expiredReorgHeight;
        for (uint256 index; index < payouts.length; ++index) {
            (payouts[index], expiredReorgHeight) = _buildPayoutView(_payoutOutputIds[startIndex + index], expiredReorgHeight);
        }
    }

    function getPayout(bytes32 outputId) external view returns (PayoutView memory result) {
        (result, ) = _buildPayoutView(outputId, 0);
    }

    function _recordOutcome(bytes32 outputId) private returns (bool isSettled) {
        (PayoutStatus status, bytes32 blockHash) = _getPayoutStatus(outputId, _payouts[outputId]);
        isSettled = status == PayoutStatus.PAID || status == PayoutStatus.STOLEN;
        if (isSettled) _storeOutcome(outputId, status, blockHash);
    }

    function _storeOutcome(bytes32 outputId, PayoutStatus outcome, bytes32 blockHash) private {
        Payout storage payout = _payouts[outputId];
        (payout.outcome, payout.externalBlockHash) = (outcome, blockHash);
        emit PayoutSettled(outputId, outcome, blockHash);
    }

    function _recordOutputBlock(bytes32 outputId, bytes32 blockHash) private {
        _payouts[outputId].externalBlockHash = blockHash;
        emit PayoutRefreshed(outputId, blockHash);
    }

    /// @dev `expiredReorgHeight` and the second result cache `_findLastExpiredReorg`, and are 0 until a payout needs it.
    function _buildPayoutView(
        bytes32 outputId,
        uint256 expiredReorgHeight
    ) private view returns (PayoutView memory result, uint256) {
        Payout storage payout = _getExistingPayout(outputId);
        result.deposit = _buildDepositView(outputId);
        (result.status, ) = _getPayoutStatus(outputId, payout);
        result.localHeight = payout.localHeight;
        result.payeeScript = payout.payeeScript;
        result.payeeValue = _getPayeeValue(outputId, payout);
        result.surplusScript = _buildSurplusScript(outputId, payout);
        result.surplusValue = payout.surplusValue;
        if (result.status == PayoutStatus.UNPAYABLE) {
            if (expiredReorgHeight == 0) expiredReorgHeight = _findLastExpiredReorg();
            if (payout.localHeight < expiredReorgHeight) result.status = PayoutStatus.UNPROVEN;
        }
        return (result, expiredReorgHeight);
    }

    /// @return The status, and for a PAID or STOLEN payout that has a payment, the block of the spend.
    function _getPayoutStatus(bytes32 outputId, Payout storage payout) private view returns (PayoutStatus, bytes32) {
        if (payout.outcome != PayoutStatus.PENDING && EXTERNAL_CHAIN.isOnPinnedChain(payout.externalBlockHash)) {
            return (payout.outcome, payout.externalBlockHash);
        }
        IExternalChain.Output memory output = _findVisibleOutput(outputId);
        if (output.status == IExternalChain.Status.UNSPENT) {
            return (payout.localHeight <= EXTERNAL_CHAIN.getSuperfinalHeight() ? PayoutStatus.PAYABLE : PayoutStatus.PENDING, 0);
        }
        bool isEarlier = payout.feeRate == 0;
        if (!isEarlier) {
            (uint32 confirmations, bool isFound) = EXTERNAL_CHAIN.getConfirmations(getPayment(outputId).txid);
            if (isFound) return (PayoutStatus.PAID, _getBlockHash(EXTERNAL_CHAIN.getPin().height + 1 - confirmations));
            // The outputs of a transaction stay visible for at least as long as its input.
            if (output.status != IExternalChain.Status.ABSENT) return (PayoutStatus.STOLEN, _getBlockHash(output.spentHeight));
        }
        // An ABSENT output whose block is on the pinned chain was spent.
        if (output.status == IExternalChain.Status.ABSENT && !EXTERNAL_CHAIN.isOnPinnedChain(payout.externalBlockHash)) {
            return (PayoutStatus.UNPAYABLE, 0);
        }
        return (isEarlier ? PayoutStatus.PAID : PayoutStatus.UNPROVEN, 0);
    }

    function _getBlockHash(uint32 height) private view returns (bytes32 blockHash) {
        (blockHash, ) = EXTERNAL_CHAIN.getHeader(height);
    }

    /// @dev The local height of the last reorg whose first new block has left the spent window, or 1 if there is none.
    /// If an output was unspent at or above that height, the precompile shows its spend on any branch of a later reorg.
    function _findLastExpiredReorg() private view returns (uint64 localHeight) {
        uint256 spentWindow;
        // Below rules version 3 the call fails, and every reorg counts as expired.
        try EXTERNAL_CHAIN.getSpentWindow() returns (uint32 blockCount) {
            spentWindow = blockCount;
        } catch {} // solhint-disable-line no-empty-blocks
        IExternalChain.Pin memory pin = EXTERNAL_CHAIN.getPin();
        for (uint64 count = pin.reorgCount; count != 0; --count) {
            IExternalChain.Reorg memory reorg = EXTERNAL_CHAIN.getReorg(count - 1);
            if (reorg.forkHeight + spentWindow < pin.height) return reorg.localHeight;
        }
        return 1;
    }
}
