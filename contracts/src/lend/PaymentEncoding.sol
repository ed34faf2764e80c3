// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";

/// @notice Serializes the custodian's transactions: version 2, one input with sequence 0xfffffffd, and lock time 0.
library PaymentEncoding {
    /// @param script At most 252 bytes.
    function encodeOutput(uint256 value, bytes memory script) internal pure returns (bytes memory) {
        return abi.encodePacked(bytes8(Bytes.reverseBytes32(bytes32(value))), uint8(script.length), script);
    }

    /// @return The txid of the transaction that spends `txid:vout`. Both txids are in display order.
    function computeTxid(bytes32 txid, uint32 vout, uint8 outputCount, bytes memory outputs) internal pure returns (bytes32) {
        return hashTransaction(encodeTransaction(txid, vout, outputCount, outputs));
    }

    function encodeTransaction(
        bytes32 txid,
        uint32 vout,
        uint8 outputCount,
        bytes memory outputs
    ) internal pure returns (bytes memory transaction) {
        transaction = abi.encodePacked(
            hex"02000000_01",
            Bytes.reverseBytes32(txid),
            Bytes.reverseBytes4(bytes4(vout)),
            hex"00_fdffffff",
            outputCount,
            outputs,
            hex"00000000"
        );
    }

    /// @param transaction A result of `encodeTransaction`, whose first value is the 8 bytes at offset 47.
    function setFirstOutputValue(bytes memory transaction, uint64 value) internal pure {
        bytes32 encodedValue = Bytes.reverseBytes32(bytes32(uint256(value)));
        assembly ("memory-safe") {
            let pointer := add(add(transaction, 32), 47)
            mstore(pointer, or(encodedValue, shr(64, shl(64, mload(pointer)))))
        }
    }

    /// @return The txid in display order.
    function hashTransaction(bytes memory transaction) internal pure returns (bytes32) {
        return Bytes.reverseBytes32(sha256(abi.encodePacked(sha256(transaction))));
    }
}
