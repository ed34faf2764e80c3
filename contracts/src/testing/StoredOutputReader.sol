// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ExternalChain} from "../ExternalChain.sol";
import {CHEATCODES} from "./Cheatcodes.sol";

/// @notice Implements `IExternalChain.sumStoredSpendable` on the storage of forge's own EVM.
abstract contract StoredOutputReader {
    function sumStoredSpendable(
        address account,
        bytes32 firstSlot,
        uint8 count,
        uint256 minConfirmations
    ) public view virtual returns (uint256 value, uint256 excludedMask) {
        bytes32[] memory outputIds = new bytes32[](count);
        for (uint256 index; index < count; ++index) {
            unchecked {
                outputIds[index] = CHEATCODES.load(account, bytes32(uint256(firstSlot) + index));
            }
        }
        return ExternalChain.getOutputsById(outputIds).sumSpendable(minConfirmations);
    }
}
