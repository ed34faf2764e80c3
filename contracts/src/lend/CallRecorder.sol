// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

/// @notice Its creation emits the output of a view, so that a receipt proves it. It leaves no code.
contract CallRecorder {
    event CallRecorded(bytes output);
    event RevertRecorded(bytes output);

    error CallFailed();

    constructor(address target, bytes memory input) {
        (bool succeeded, bytes memory output) = target.staticcall(input);
        // A failure without data proves nothing, because too little gas has that result too.
        require(succeeded || output.length != 0, CallFailed());
        if (succeeded) emit CallRecorded(output);
        else emit RevertRecorded(output);
        assembly ("memory-safe") {
            return(0, 0)
        }
    }
}
