// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ExternalAddress} from "../src/ExternalAddress.sol";
import {EXTERNAL_CHAIN} from "../src/IExternalChain.sol";

/// @notice Sums the coins at a fixed set of addresses. It does not show who holds their keys.
contract ProofOfReserves {
    uint32 private constant MIN_CONFIRMATIONS = 6;

    bytes32[] private _scriptHashes;

    error RepeatedAddress(string externalAddress);

    constructor(string[] memory addresses, ExternalAddress.Network network) {
        for (uint256 index; index < addresses.length; ++index) {
            bytes32 scriptHash = ExternalAddress.computeScriptHash(addresses[index], network);
            for (uint256 earlier; earlier < index; ++earlier) {
                require(_scriptHashes[earlier] != scriptHash, RepeatedAddress(addresses[index]));
            }
            _scriptHashes.push(scriptHash);
        }
    }

    /// @notice Its gas does not depend on the number of outputs, so dust cannot block it.
    function getReserves() external view returns (uint256 satoshis) {
        for (uint256 index; index < _scriptHashes.length; ++index) {
            (uint64 value, ) = EXTERNAL_CHAIN.getBalance(_scriptHashes[index], MIN_CONFIRMATIONS);
            satoshis += value;
        }
    }
}
