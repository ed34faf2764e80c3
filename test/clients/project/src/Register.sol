// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ExternalChain} from "@pinchain/contracts/src/ExternalChain.sol";
import {EXTERNAL_CHAIN} from "@pinchain/contracts/src/IExternalChain.sol";

/// @notice The contract that each client deploys. Its transactions query the precompile.
contract Register {
    uint256 public storedValue;

    event Stored(uint256 indexed value, uint32 pinHeight);

    error ValueTooLarge(uint256 value);

    function storeValue(uint256 value) external {
        require(value != 0, "value is zero"); // solhint-disable-line gas-custom-errors
        require(value <= 1000, ValueTooLarge(value));
        storedValue = value;
        emit Stored(value, getPinHeight());
    }

    function getPinHeight() public view returns (uint32) {
        return EXTERNAL_CHAIN.getPin().height;
    }

    function proveTxid(bytes memory transaction, ExternalChain.TransactionProof memory proof) external view returns (bytes32 txid) {
        (txid, ) = ExternalChain.verifyTransaction(transaction, proof);
    }
}
