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
        bytes memory transaction = abi.encodePacked(
            hex"02000000_01",
            Bytes.reverseBytes32(txid),
            Bytes.reverseBytes4(bytes4(vout)),
            hex"00_fdffffff",
            outputCount,
            outputs,
            hex"00000000"
        );
        return Bytes.reverseBytes32(sha256(abi.encodePacked(sha256(transaction))));
    }
}
