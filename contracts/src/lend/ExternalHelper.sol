// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ExternalChain} from "../ExternalChain.sol";
import {EXTERNAL_CHAIN, IExternalChain} from "../IExternalChain.sol";
import {PaymentEncoding} from "./PaymentEncoding.sol";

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

    /// @notice The local height of the last reorg whose first new block has left the spent window, or 1 if there is none.
    /// If an output was unspent at or above that height, the precompile shows its spend on any branch of a later reorg.
    function findLastExpiredReorg() external view returns (uint64 localHeight) {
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

    function computeMigrationTxid(
        bytes32 txid,
        uint32 vout,
        uint256 value,
        bytes calldata script
    ) external pure returns (bytes32) {
        return PaymentEncoding.computeTxid(txid, vout, 1, PaymentEncoding.encodeOutput(value, script));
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
