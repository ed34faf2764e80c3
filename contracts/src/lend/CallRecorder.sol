// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

/// @notice Its creation emits the output of a view, so that a receipt proves it. It leaves no code.
contract CallRecorder {
    event CallRecorded(bytes output);
    event RevertRecorded(bytes output);

    error CallFailed();

    constructor(address target, bytes memory input) {
        uint256 initialGas = gasleft();
        (bool succeeded, bytes memory output) = target.staticcall(input);
        // An unknown selector fails without data. So does too little gas, which leaves only 1/64 for each call frame.
        require(succeeded || output.length != 0 || gasleft() > initialGas / 2, CallFailed());
        if (succeeded) emit CallRecorded(output);
        else emit RevertRecorded(output);
        assembly ("memory-safe") {
            return(0, 0)
        }
    }
}
