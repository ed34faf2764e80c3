// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

import {DepositKeys} from "./DepositKeys.sol";
import {LendRecords} from "./LendRecords.sol";
import {DepositState, PaymentView} from "./LendTypes.sol";
import {PaymentEncoding} from "./PaymentEncoding.sol";

/// @notice The payment of a payout: the only external transaction that may spend its deposit.
abstract contract LendPayments is LendRecords {
    /// @notice All that a signer needs. `localHeight` is that of the payout.
    event PaymentAnnounced(
        bytes32 indexed outputId,
        uint256 index,
        address account,
        uint8 keyVersion,
        uint64 value,
        uint64 localHeight,
        bytes32 txid,
        bytes transaction
    );

    error UnknownPayout(bytes32 outputId);

    /// @notice Emits the payments of up to `maxCount` payouts from `startIndex` on, so that one receipt proves them.
    /// Anyone may call it, any number of times.
    function announcePayments(uint256 startIndex, uint256 maxCount) external {
        uint256 endIndex = startIndex + _countPayouts(startIndex, maxCount);
        for (uint256 index = startIndex; index < endIndex; ++index) {
            bytes32 outputId = _payoutOutputIds[index];
            PaymentView memory payment = getPayment(outputId);
            if (payment.feeRate == 0) continue;
            Deposit storage deposit = _deposits[outputId];
            emit PaymentAnnounced(
                outputId,
                index,
                deposit.account,
                deposit.keyVersion,
                deposit.value,
                _payouts[outputId].localHeight,
                payment.txid,
                payment.transaction
            );
        }
    }

    /// @notice The payments of the payouts that `listPayouts` returns for the same arguments.
    function listPayments(uint256 startIndex, uint256 maxCount) external view returns (PaymentView[] memory payments) {
        payments = new PaymentView[](_countPayouts(startIndex, maxCount));
        for (uint256 index; index < payments.length; ++index) payments[index] = getPayment(_payoutOutputIds[startIndex + index]);
    }

    function getPayment(bytes32 outputId) public view returns (PaymentView memory payment) {
        Payout storage payout = _getExistingPayout(outputId);
        (payment.feeRate, payment.surplusKeyVersion) = (payout.feeRate, payout.surplusKeyVersion);
        if (payment.feeRate == 0) return payment;
        PaymentEncoding.Output memory payee = PaymentEncoding.Output(_getPayeeValue(outputId, payout), payout.payeeScript);
        if (payout.depositState == DepositState.MIGRATED) {
            payment.transaction = PaymentEncoding.encodeTransfer(_buildInput(outputId), payee);
        } else {
            payment.transaction = PaymentEncoding.encodePayment(
                _buildInput(outputId),
                payee,
                PaymentEncoding.Output(payout.surplusValue, _buildSurplusScript(outputId, payout)),
                payment.feeRate,
                DepositKeys.getWitnessSize(_custodianKeys[_deposits[outputId].keyVersion], payout.coversColdKeys)
            );
        }
        payment.txid = PaymentEncoding.hashTransaction(payment.transaction);
    }

    function _buildInput(bytes32 outputId) internal view returns (PaymentEncoding.Input memory) {
        return PaymentEncoding.Input(_getTxid(outputId), uint32(uint256(outputId)), _deposits[outputId].value);
    }

    function _buildSurplusScript(bytes32 outputId, Payout storage payout) internal view returns (bytes memory script) {
        if (payout.surplusValue != 0) script = _buildDepositScript(_deposits[outputId].account, payout.surplusKeyVersion);
    }

    function _countPayouts(uint256 startIndex, uint256 maxCount) internal view returns (uint256) {
        return Math.min(maxCount, Math.saturatingSub(_payoutOutputIds.length, startIndex));
    }

    function _getExistingPayout(bytes32 outputId) internal view returns (Payout storage payout) {
        payout = _payouts[outputId];
        require(payout.depositState != DepositState.NONE, UnknownPayout(outputId));
    }
}
