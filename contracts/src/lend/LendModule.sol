// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

/// @notice A link in the chain of contracts that together implement Dolmen Lend, because one would exceed the limit of
/// code size. A module runs a function that it lacks in the next module, on the same storage.
/// @dev A direct call of a module changes only the module's own storage, which nothing reads.
abstract contract LendModule {
    address private immutable _NEXT_MODULE;

    error InvalidModule(address module);

    constructor(address nextModule) {
        require(nextModule.code.length != 0, InvalidModule(nextModule));
        _NEXT_MODULE = nextModule;
    }

    // solhint-disable-next-line payable-fallback
    fallback(bytes calldata input) external returns (bytes memory) {
        return _delegateToNextModule(input);
    }

    /// @dev Unlike OpenZeppelin's `functionDelegateCall`, it keeps a revert empty, which is how callers detect a lack of gas.
    function _delegateToNextModule(bytes memory input) internal returns (bytes memory) {
        // solhint-disable-next-line avoid-low-level-calls
        (bool succeeded, bytes memory output) = _NEXT_MODULE.delegatecall(input);
        if (succeeded) return output;
        assembly ("memory-safe") {
            revert(add(output, 32), mload(output))
        }
    }
}
