// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {EXTERNAL_CHAIN} from "../IExternalChain.sol";
import {CHEATCODES} from "./Cheatcodes.sol";
import {StoredOutputReader} from "./StoredOutputReader.sol";

/// @dev Makes `EXTERNAL_CHAIN` answer from the forked node. Call it before `vm.roll` and `vm.startBroadcast`.
function installRemoteExternalChain() {
    CHEATCODES.etch(address(EXTERNAL_CHAIN), address(new RemoteExternalChain()).code);
    CHEATCODES.allowCheatcodes(address(EXTERNAL_CHAIN));
}

/// @notice Forwards queries to the node in forge scripts and fork tests, whose local EVM has no precompile.
/// @dev Every answer is from the pin of the forked block. Gas and revert data differ from the precompile's.
contract RemoteExternalChain is StoredOutputReader {
    bytes16 private constant HEX_DIGITS = "0123456789abcdef";
    uint256 private immutable FORK_BLOCK_NUMBER = block.number;

    // solhint-disable-next-line payable-fallback, no-complex-fallback
    fallback(bytes calldata query) external returns (bytes memory) {
        string memory recipient = CHEATCODES.toString(abi.encodePacked(EXTERNAL_CHAIN));
        string memory call = string.concat("{\"to\":\"", recipient, "\",\"input\":\"", CHEATCODES.toString(query), "\"}");
        return CHEATCODES.rpc("eth_call", string.concat("[", call, ",\"0x", _formatHex(FORK_BLOCK_NUMBER), "\"]"));
    }

    /// @dev A JSON-RPC quantity has no leading zero.
    function _formatHex(uint256 value) private pure returns (string memory digits) {
        do {
            digits = string(abi.encodePacked(HEX_DIGITS[value % 16], digits));
            value /= 16;
        } while (value != 0);
    }
}
