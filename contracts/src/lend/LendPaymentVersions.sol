// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {EXTERNAL_CHAIN, IExternalChain} from "../IExternalChain.sol";
import {LendBase} from "./LendBase.sol";
import {DepositState, MIN_OUTPUT_VALUE, PaymentVersion} from "./LendTypes.sol";
import {PaymentEncoding} from "./PaymentEncoding.sol";

/// @notice The part of `LendModule` that maps the outputs of a payment's versions to the shares of its payout.
/// @dev An earlier payout precedes the upgrade to version 3, so it may have signed versions that nobody has registered.
/// Before a claim, a search by fee registers those that the claim depends on. A search can take several transactions.
abstract contract LendPaymentVersions is LendBase {
    /// @dev The steps that a transaction has left. A step hashes one version, for at most about 6,000 gas.
    struct Budget {
        int256 stepCount;
    }

    int256 private constant STEPS_PER_TRANSACTION = 1600;
    int256 private constant STEPS_PER_INDEXED_PAYOUT = 25;
    int256 private constant STEPS_PER_COMPARED_PAYOUT = 8;
    /// @dev The deductions from the first output that a search tries: 0 to the custodian's default `--max-fee`.
    uint256 private constant DEDUCTION_COUNT = 50_001;

    function registerPayments(PaymentVersion[] calldata versions) external {
        for (uint256 index; index < versions.length; ++index) _registerPayment(versions[index]);
    }

    function searchPayments(bytes32 outputId) external {
        if (!_advanceSearch(outputId)) emit SearchSuspended(outputId);
    }

    /// @notice The precondition of `DolmenLend.claimDeposit`.
    function claimDeposit(address, uint8, bytes32 txid, uint32 vout) external {
        _requireCompleteSearch(txid, vout);
    }

    /// @notice The precondition of `DolmenLend.releaseSmallOutput`.
    function releaseSmallOutput(uint8, bytes32 txid, uint32 vout, bytes calldata) external {
        _requireCompleteSearch(txid, vout);
    }

    /// @dev Ends the index if it has every payout.
    function _indexNextPayout() internal {
        if (_earlierPayoutCount == _payoutOutputIds.length) {
            _isPayoutIndexComplete = true;
            return;
        }
        bytes32 inputId = _payoutOutputIds[_earlierPayoutCount];
        ++_earlierPayoutCount;
        Payout storage payout = _payouts[inputId];
        if (payout.depositState == DepositState.MIGRATED) return;
        if (_hasWitnessScriptPayee(payout)) _indexScript(inputId, payout.payeeScript);
        if (_hasSurplus(payout)) _indexScript(inputId, _buildLastScript(inputId));
    }

    function _indexScript(bytes32 inputId, bytes memory script) private {
        _earlierPayoutIds[sha256(script)].push(inputId);
        _payouts[inputId].isIndexed = true;
    }

    function _requireCompleteSearch(bytes32 txid, uint32 vout) private {
        require(_advanceSearch(_buildOutputId(txid, vout)), SearchRequired());
    }

    // solhint-disable no-empty-blocks

    /// @dev If `outputId` pays an earlier payout, registers its version and the one that has the credit of its share.
    function _advanceSearch(bytes32 outputId) private returns (bool isComplete) {
        Budget memory budget = Budget(STEPS_PER_TRANSACTION);
        for (; !_isPayoutIndexComplete; budget.stepCount -= STEPS_PER_INDEXED_PAYOUT) {
            if (budget.stepCount <= 0) return false;
            _indexNextPayout();
        }
        if (_earlierPayoutCount == 0 || _deposits[outputId].account != address(0)) return true;
        uint64 reorgCount = EXTERNAL_CHAIN.getPin().reorgCount;
        if (reorgCount == 0) return true;
        IExternalChain.Output memory output = EXTERNAL_CHAIN.getOutputById(outputId);
        if (output.status != IExternalChain.Status.UNSPENT) return true;

        if (_getCreditedId(outputId) == 0) {
            bytes32 inputId = _findEarlierPayout(output, EXTERNAL_CHAIN.getReorg(reorgCount - 1).localHeight, budget);
            while (inputId != 0 && _getCreditedId(outputId) == 0 && _registerNextVersion(inputId, 0, budget)) {}
        }
        // The claim copies the payout of the credited output, and the payments of both have the same shares.
        bytes32 creditedId = _getCreditedId(outputId);
        bool isIndexed = _payouts[creditedId].isIndexed;
        while (isIndexed && _hasUncreditedShare(creditedId) && _registerNextVersion(creditedId, 0, budget)) {}
        return budget.stepCount > 0;
    }

    // solhint-enable no-empty-blocks

    /// @dev Returns the earlier payout that `output` pays, after registering that version, or else 0.
    /// It omits payouts above `reorgHeight`, the local height of the last reorg: only one version of those was ever pinned.
    function _findEarlierPayout(
        IExternalChain.Output memory output,
        uint64 reorgHeight,
        Budget memory budget
    ) private returns (bytes32) {
        bytes32[] storage inputIds = _earlierPayoutIds[output.scriptHash];
        for (uint256 index = _payoutCursors[output.outputId]; index < inputIds.length; ++index) {
            bytes32 inputId = inputIds[index];
            // The heights never fall. The cursor must not pass a payout that a later reorg can affect.
            if (_payouts[inputId].localHeight > reorgHeight) break;
            budget.stepCount -= STEPS_PER_COMPARED_PAYOUT;
            bool isFound = _registerOutput(inputId, output, budget);
            if (isFound || budget.stepCount <= 0) {
                _payoutCursors[output.outputId] = index;
                return isFound ? inputId : bytes32(0);
            }
        }
        return 0;
    }

    /// @dev The value of a first output determines its version. That of a second output is the same for every fee.
    function _registerOutput(
        bytes32 inputId,
        IExternalChain.Output memory output,
        Budget memory budget
    ) private returns (bool isFound) {
        uint64 surplusValue = _payouts[inputId].surplusValue;
        uint32 vout = uint32(uint256(output.outputId));
        if (vout != 0) return vout == 1 && output.value == surplusValue && _registerNextVersion(inputId, output.outputId, budget);
        for (uint256 lastVout; lastVout < 2 && !isFound; ++lastVout) {
            PaymentVersion memory version = PaymentVersion(inputId, output.value, lastVout == 0 ? 0 : surplusValue);
            (bytes memory transaction, ) = _encodePayment(version);
            isFound = _buildOutputId(PaymentEncoding.hashTransaction(transaction), 0) == output.outputId;
            if (isFound) _registerPayment(version);
        }
    }

    /// @dev Registers the version whose second output is `targetId`, or for 0 the next one with a recorded output.
    /// The first DEDUCTION_COUNT versions pay the payee. If the payee's share may be too small for the fee, as many
    /// follow that pay only the surplus.
    function _registerNextVersion(bytes32 inputId, bytes32 targetId, Budget memory budget) private returns (bool isFound) {
        Payout storage payout = _payouts[inputId];
        uint64 payeeValue = _deposits[inputId].value - payout.surplusValue;
        bool mayOmitPayee = targetId == 0 && _hasSurplus(payout) && payeeValue < MIN_OUTPUT_VALUE + DEDUCTION_COUNT;
        uint256 cursor = _versionCursors[inputId][targetId];
        while (!isFound && budget.stepCount > 0 && cursor < (mayOmitPayee ? 2 * DEDUCTION_COUNT : DEDUCTION_COUNT)) {
            PaymentVersion memory version = PaymentVersion(inputId, payeeValue, payout.surplusValue);
            if (cursor >= DEDUCTION_COUNT) (version.firstOutputValue, version.secondOutputValue) = (version.secondOutputValue, 0);
            uint256 firstDeduction = cursor % DEDUCTION_COUNT;
            uint256 deduction;
            (isFound, deduction) = _scanDeductions(version, firstDeduction, targetId, budget);
            cursor += deduction - firstDeduction;
        }
        // The cursor stays at the version of a target, so that the next transaction finds it again.
        _versionCursors[inputId][targetId] = isFound && targetId == 0 ? cursor + 1 : cursor;
    }

    /// @dev Lowers the first output of `version` by `deduction` or more, until it matches or `budget` is exhausted.
    /// @return Whether it registered a match.
    /// @return The deduction of that match, or else the first that it has not tried.
    function _scanDeductions(
        PaymentVersion memory version,
        uint256 deduction,
        bytes32 targetId,
        Budget memory budget
    ) private returns (bool, uint256) {
        (bytes memory transaction, uint256 lastVout) = _encodePayment(version);
        uint256 firstVout = _hasWitnessScriptPayee(_payouts[version.outputId]) ? 0 : lastVout;
        for (; deduction < DEDUCTION_COUNT && deduction < version.firstOutputValue; ++deduction) {
            if (--budget.stepCount <= 0) return (false, deduction);
            uint64 value = uint64(version.firstOutputValue - deduction);
            PaymentEncoding.setFirstOutputValue(transaction, value);
            bytes32 txid = PaymentEncoding.hashTransaction(transaction);
            for (uint256 vout = firstVout; vout <= lastVout; ++vout) {
                bytes32 outputId = _buildOutputId(txid, vout);
                if (targetId == 0 ? _deposits[outputId].account == address(0) : outputId != targetId) continue;
                version.firstOutputValue = value;
                _registerPayment(version);
                return (true, deduction);
            }
        }
        return (false, DEDUCTION_COUNT);
    }

    function _registerPayment(PaymentVersion memory version) private {
        bytes32 inputId = version.outputId;
        Payout storage payout = _payouts[inputId];
        require(
            payout.depositState == DepositState.RELEASED || payout.depositState == DepositState.SEIZED,
            InvalidParameter("outputId")
        );
        (bytes memory transaction, uint256 lastVout) = _encodePayment(version);
        bytes32 txid = PaymentEncoding.hashTransaction(transaction);
        for (uint256 vout; vout <= lastVout; ++vout) {
            bytes32 outputId = _buildOutputId(txid, vout);
            bytes32 shareId = _computeShareId(inputId, _hasSurplus(payout) && vout == lastVout);
            if (_deposits[outputId].account == address(0)) _shareIds[outputId] = shareId;
            else if (_creditedOutputIds[shareId] == 0) _linkEarlierCredit(outputId, shareId);
        }
    }

    /// @dev Gives the credit of `shareId` to an output that was claimed before its registration, or to its last successor.
    /// A second such output stays an independent deposit, because a loan may already depend on it.
    function _linkEarlierCredit(bytes32 outputId, bytes32 shareId) private {
        while (_payouts[outputId].depositState == DepositState.MIGRATED) {
            Payout storage migration = _payouts[outputId];
            uint256 value = _deposits[outputId].value - migration.migrationFee;
            bytes memory output = PaymentEncoding.encodeOutput(value, migration.payeeScript);
            bytes32 successorId = bytes28(PaymentEncoding.computeTxid(_getTxid(outputId), uint32(uint256(outputId)), 1, output));
            (_shareIds[outputId], _successorIds[outputId]) = (shareId, successorId);
            outputId = successorId;
        }
        (_shareIds[outputId], _creditedOutputIds[shareId], _earlierCreditIds[shareId]) = (shareId, outputId, outputId);
    }

    function _encodePayment(PaymentVersion memory version) private view returns (bytes memory transaction, uint8 lastVout) {
        bytes32 inputId = version.outputId;
        Payout storage payout = _payouts[inputId];
        bytes memory lastScript = _buildLastScript(inputId);
        lastVout = _hasSurplus(payout) && version.secondOutputValue != 0 ? 1 : 0;
        bytes memory outputs = lastVout == 0
            ? PaymentEncoding.encodeOutput(version.firstOutputValue, lastScript)
            : bytes.concat(
                PaymentEncoding.encodeOutput(version.firstOutputValue, payout.payeeScript),
                PaymentEncoding.encodeOutput(version.secondOutputValue, lastScript)
            );
        transaction = PaymentEncoding.encodeTransaction(_getTxid(inputId), uint32(uint256(inputId)), lastVout + 1, outputs);
    }

    /// @dev Whatever the fee, a surplus that external nodes relay is the last output.
    function _buildLastScript(bytes32 inputId) private view returns (bytes memory) {
        Payout storage payout = _payouts[inputId];
        if (!_hasSurplus(payout)) return payout.payeeScript;
        return _buildDepositScript(_deposits[inputId].account, payout.surplusKeyVersion);
    }

    function _computeShareId(bytes32 inputId, bool isSurplus) private view returns (bytes32) {
        // The payouts of conflicting outputs are copies of one payout, so they have the same shares.
        bytes32 parentId = _shareIds[inputId] == 0 ? inputId : _shareIds[inputId];
        if (_earlierCreditIds[parentId] != 0) parentId = _earlierCreditIds[parentId];
        return keccak256(abi.encode(parentId, isSurplus));
    }

    function _hasUncreditedShare(bytes32 inputId) private view returns (bool) {
        Payout storage payout = _payouts[inputId];
        if (_hasSurplus(payout) && _creditedOutputIds[_computeShareId(inputId, true)] == 0) return true;
        return _hasWitnessScriptPayee(payout) && _creditedOutputIds[_computeShareId(inputId, false)] == 0;
    }

    function _getCreditedId(bytes32 outputId) private view returns (bytes32) {
        return _creditedOutputIds[_shareIds[outputId]];
    }

    function _hasSurplus(Payout storage payout) private view returns (bool) {
        return payout.surplusValue >= MIN_OUTPUT_VALUE;
    }

    /// @dev Of the standard scripts, only P2WSH has 34 bytes and witness version 0.
    function _hasWitnessScriptPayee(Payout storage payout) private view returns (bool) {
        bytes memory script = payout.payeeScript;
        return script.length == 34 && script[0] == 0;
    }

    function _buildOutputId(bytes32 txid, uint256 vout) private pure returns (bytes32) {
        return bytes32(bytes28(txid)) | bytes32(vout);
    }
}
