// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

/// @notice Its creation emits the output of a view, so that a receipt proves it. It leaves no code.
contract CallRecorder {
    event CallRecorded(bytes output);

    error CallFailed();

    constructor(address target, bytes memory input) {
        (bool succeeded, bytes memory output) = target.staticcall(input);
        require(succeeded, CallFailed());
        emit CallRecorded(output);
        assembly ("memory-safe") {
            return(0, 0)
        }
    }
}
