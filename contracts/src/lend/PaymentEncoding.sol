// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

import {ANCHOR_VALUE, MIN_OUTPUT_VALUE} from "./LendTypes.sol";

/// @notice Builds the transaction that pays a payout. It has version 3 (BIP 431), one input with sequence 0xfffffffd,
/// and lock time 0. Its last output is a pay-to-anchor, which anyone may spend to add a fee.
/// @dev Txids are derived at each read. So an upgrade must keep these results for existing payouts.
library PaymentEncoding {
    /// @dev The deposit that the transaction spends.
    struct Input {
        bytes32 txid; // display order
        uint32 vout;
        uint256 value;
    }

    struct Output {
        uint256 value;
        bytes script; // at most 252 bytes
    }

    bytes private constant ANCHOR_SCRIPT = hex"51024e73";
    /// @dev An output's value and the length of its script.
    uint256 private constant OUTPUT_PREFIX_BYTES = 9;
    /// @dev The version, the input, the two counts, the anchor and the lock time.
    uint256 private constant FIXED_BYTES = 4 + 41 + 2 + 13 + 4;

    /// @dev The payee's share pays the fee and the anchor. If that leaves less than an output, the transaction has one other
    /// output, for the surplus if there is one. A surplus below MIN_OUTPUT_VALUE adds to the fee.
    function encodePayment(
        Input memory input,
        Output memory payee,
        Output memory surplus,
        uint256 feeRate,
        uint256 witnessSize
    ) internal pure returns (bytes memory) {
        bool hasSurplus = surplus.value >= MIN_OUTPUT_VALUE;
        uint256 cost = computeTransferCost(payee.script, feeRate, witnessSize);
        if (hasSurplus) cost += feeRate * (OUTPUT_PREFIX_BYTES + surplus.script.length);
        if (payee.value >= cost + MIN_OUTPUT_VALUE) {
            Output memory first = Output(payee.value - cost, payee.script);
            if (!hasSurplus) return encodeTransfer(input, first);
            return _encodeTransaction(input, 2, bytes.concat(_encodeOutput(first), _encodeOutput(surplus)), ANCHOR_VALUE);
        }
        Output memory share = hasSurplus ? surplus : payee;
        uint256 value = Math.min(share.value, Math.max(MIN_OUTPUT_VALUE, Math.saturatingSub(input.value, cost)));
        return encodeTransfer(input, Output(value, share.script));
    }

    /// @dev A transaction with `output` and the anchor. Only an input below 786 satoshis cannot pay the whole anchor.
    function encodeTransfer(Input memory input, Output memory output) internal pure returns (bytes memory) {
        return _encodeTransaction(input, 1, _encodeOutput(output), Math.min(ANCHOR_VALUE, input.value - output.value));
    }

    /// @return The anchor plus the fee at `feeRate` of a transaction with one other output, which has `script`.
    function computeTransferCost(bytes memory script, uint256 feeRate, uint256 witnessSize) internal pure returns (uint256) {
        return ANCHOR_VALUE + feeRate * (FIXED_BYTES + OUTPUT_PREFIX_BYTES + script.length + Math.ceilDiv(witnessSize, 4));
    }

    /// @return The txid in display order.
    function hashTransaction(bytes memory transaction) internal pure returns (bytes32) {
        return Bytes.reverseBytes32(sha256(abi.encodePacked(sha256(transaction))));
    }

    function _encodeTransaction(
        Input memory input,
        uint8 outputCount,
        bytes memory outputs,
        uint256 anchorValue
    ) private pure returns (bytes memory) {
        return
            abi.encodePacked(
                hex"03000000_01",
                Bytes.reverseBytes32(input.txid),
                Bytes.reverseBytes4(bytes4(input.vout)),
                hex"00_fdffffff",
                outputCount + 1,
                outputs,
                _encodeOutput(Output(anchorValue, ANCHOR_SCRIPT)),
                hex"00000000"
            );
    }

    function _encodeOutput(Output memory output) private pure returns (bytes memory) {
        return abi.encodePacked(bytes8(Bytes.reverseBytes32(bytes32(output.value))), uint8(output.script.length), output.script);
    }
}
