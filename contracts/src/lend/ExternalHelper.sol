// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";

import {ExternalChain} from "../ExternalChain.sol";

/// @notice Stateless functions on the external chain's formats, which exceed Dolmen Lend's limit of code size.
/// @dev The constructor of each implementation creates one.
contract ExternalHelper {
    /// @notice See `ExternalChain.verifyTxid`.
    function verifyTxid(
        bytes32 txid,
        uint32 height,
        uint32 transactionIndex,
        bytes32[] calldata branch
    ) external view returns (bytes32) {
        return ExternalChain.verifyTxid(txid, height, transactionIndex, branch);
    }

    /// @dev The transaction has version 2, one input with sequence 0xfffffffd, one output and lock time 0.
    function computeMigrationTxid(
        bytes32 txid,
        uint32 vout,
        uint256 value,
        bytes calldata script
    ) external pure returns (bytes32) {
        bytes memory transaction = bytes.concat(
            hex"02000000_01",
            Bytes.reverseBytes32(txid),
            Bytes.reverseBytes4(bytes4(vout)),
            hex"00_fdffffff_01",
            bytes8(Bytes.reverseBytes32(bytes32(value))),
            hex"22",
            script,
            hex"00000000"
        );
        return Bytes.reverseBytes32(sha256(abi.encodePacked(sha256(transaction))));
    }

    /// @dev Whether external nodes relay an output with `script`. One transaction pays the payee and the
    /// surplus, so any other script would also block the borrower's share.
    function isStandardScript(bytes calldata script) external pure returns (bool) {
        bytes2 prefix = bytes2(script);
        if (script.length == 22) return prefix == 0x0014; // P2WPKH
        if (script.length == 34) return prefix == 0x0020 || prefix == 0x5120; // P2WSH, P2TR
        if (script.length == 23) return prefix == 0xa914 && script[22] == 0x87; // P2SH
        return script.length == 25 && bytes3(script) == 0x76a914 && script[23] == 0x88 && script[24] == 0xac; // P2PKH
    }
}
