// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

import {ExternalChain} from "../ExternalChain.sol";
import {EXTERNAL_CHAIN, IExternalChain} from "../IExternalChain.sol";
import {LendDeposits} from "./LendDeposits.sol";
import {DepositState, PaymentVersion, PayoutStatus, PayoutView} from "./LendTypes.sol";
import {ExternalHelper} from "./ExternalHelper.sol";

/// @notice The append-only list of payments that the custodian owes on the external chain.
/// @dev An output has at most one payout, whose payees and values never change. Its status is
/// derived from the pin at each read.
abstract contract LendPayouts is LendDeposits {
    ExternalHelper internal immutable _HELPER = new ExternalHelper();

    event PayoutCreated(bytes32 indexed outputId, uint256 index, bytes payeeScript, uint64 payeeValue, uint64 surplusValue);
    event PayoutRefreshed(bytes32 indexed outputId, bytes32 externalBlockHash);

    /// @dev `_HELPER` reverts with it.
    error InvalidMerkleProof();
    error InvalidPayeeScript(uint256 length);
    error UnknownPayout(bytes32 outputId);

    /// @notice Records the block that now contains the payout's output. Anyone may call it after a
    /// reorg has moved the output, so that PAID outlasts the spent window.
    function refreshPayout(bytes32 outputId) external {
        _recordBlock(_getExistingPayout(outputId), outputId, _getExternalBlockHash(outputId));
    }

    /// @notice `refreshPayout` for an output that has already left the spent window, with the Merkle branch
    /// of the transaction that created it.
    function provePayout(bytes32 outputId, uint32 height, uint32 transactionIndex, bytes32[] calldata branch) external {
        bytes32 blockHash = _HELPER.verifyTxid(_getTxid(outputId), height, transactionIndex, branch);
        _recordBlock(_getExistingPayout(outputId), outputId, blockHash);
    }

    /// @notice Records which share of a release or seizure each output of `versions` pays, so that a share is credited once
    /// whichever versions a reorg exchanges. The custodian calls it before it signs. Anyone may, because the txids are computed.
    // solhint-disable-next-line no-empty-blocks
    function registerPayments(PaymentVersion[] calldata versions) external delegatesToModule {}

    /// @notice Continues the search for which a claim of `outputId` reverts with `SearchRequired`, and emits `SearchSuspended`
    /// unless that completes it. For an `outputId` of 0 it only indexes the payouts from before the upgrade. Anyone may call it.
    // solhint-disable-next-line no-empty-blocks
    function searchPayments(bytes32 outputId) external delegatesToModule {}

    function getPayoutCount() external view returns (uint256) {
        return _payoutOutputIds.length;
    }

    /// @notice Up to `maxCount` payouts from `startIndex` on, in the order of their creation.
    function listPayouts(uint256 startIndex, uint256 maxCount) external view returns (PayoutView[] memory payouts) {
        payouts = new PayoutView[](Math.min(maxCount, Math.saturatingSub(_payoutOutputIds.length, startIndex)));
        uint256 expiredReorgHeight;
        for (uint256 index; index < payouts.length; ++index) {
            (payouts[index], expiredReorgHeight) = _buildPayoutView(_payoutOutputIds[startIndex + index], expiredReorgHeight);
        }
    }

    function getPayout(bytes32 outputId) external view returns (PayoutView memory result) {
        (result, ) = _buildPayoutView(outputId, 0);
    }

    /// @dev The caller has checked that the deposit is spendable and has no payout, and has removed it
    /// from its position.
    function _createPayout(bytes32 outputId, DepositState state, bytes memory payeeScript, uint64 surplusValue) internal {
        require(_HELPER.isStandardScript(payeeScript), InvalidPayeeScript(payeeScript.length));
        _assignShare(outputId);
        Payout storage payout = _payouts[outputId];
        payout.surplusKeyVersion = getKeyVersion();
        payout.surplusValue = surplusValue;
        payout.depositState = state;
        payout.localHeight = uint64(block.number);
        payout.externalBlockHash = _getExternalBlockHash(outputId);
        payout.payeeScript = payeeScript;
        emit PayoutCreated(outputId, _payoutOutputIds.length, payeeScript, _getPayeeValue(outputId, payout), surplusValue);
        _payoutOutputIds.push(outputId);
    }

    function _recordBlock(Payout storage payout, bytes32 outputId, bytes32 blockHash) private {
        payout.externalBlockHash = blockHash;
        emit PayoutRefreshed(outputId, blockHash);
    }

    /// @dev `expiredReorgHeight` and the second result cache `findLastExpiredReorg`, and are 0 until a payout needs it.
    function _buildPayoutView(
        bytes32 outputId,
        uint256 expiredReorgHeight
    ) private view returns (PayoutView memory result, uint256) {
        Payout storage payout = _getExistingPayout(outputId);
        result.deposit = getDeposit(outputId);
        result.status = _getPayoutStatus(outputId, payout);
        result.localHeight = payout.localHeight;
        result.payeeScript = payout.payeeScript;
        result.surplusValue = payout.surplusValue;
        result.payeeValue = _getPayeeValue(outputId, payout);
        if (result.surplusValue != 0) {
            result.surplusScript = getDepositScript(result.deposit.account, payout.surplusKeyVersion);
        }
        if (result.status == PayoutStatus.UNPAYABLE) {
            if (expiredReorgHeight == 0) expiredReorgHeight = _HELPER.findLastExpiredReorg();
            if (payout.localHeight < expiredReorgHeight) result.status = PayoutStatus.UNPROVEN;
        }
        return (result, expiredReorgHeight);
    }

    function _getPayeeValue(bytes32 outputId, Payout storage payout) private view returns (uint64) {
        return _deposits[outputId].value - payout.surplusValue - payout.migrationFee;
    }

    function _getExistingPayout(bytes32 outputId) private view returns (Payout storage payout) {
        payout = _payouts[outputId];
        require(payout.depositState != DepositState.NONE, UnknownPayout(outputId));
    }

    function _getExternalBlockHash(bytes32 outputId) private view returns (bytes32) {
        while (_predecessorIds[outputId] != 0 && _getOutput(outputId).status == IExternalChain.Status.ABSENT) {
            outputId = _predecessorIds[outputId];
        }
        return ExternalChain.observeOutput(_getOutput(outputId)).blockHash;
    }

    function _getPayoutStatus(bytes32 outputId, Payout storage payout) private view returns (PayoutStatus) {
        ExternalChain.SpendState state = ExternalChain.getSpendState(
            ExternalChain.Observation(outputId, payout.externalBlockHash)
        );
        // A successor is ABSENT until its migration is mined.
        if (state != ExternalChain.SpendState.UNSPENT && !_hasUnspentPredecessor(outputId)) {
            return state == ExternalChain.SpendState.SPENT ? PayoutStatus.PAID : PayoutStatus.UNPAYABLE;
        }
        return payout.localHeight <= EXTERNAL_CHAIN.getSuperfinalHeight() ? PayoutStatus.PAYABLE : PayoutStatus.PENDING;
    }

    function _hasUnspentPredecessor(bytes32 outputId) private view returns (bool) {
        while ((outputId = _predecessorIds[outputId]) != 0) {
            if (_getOutput(outputId).status == IExternalChain.Status.UNSPENT) return true;
        }
        return false;
    }
}
