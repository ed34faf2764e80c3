// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ExternalChain} from "@pinchain/contracts/src/ExternalChain.sol";
import {EXTERNAL_CHAIN, IExternalChain} from "@pinchain/contracts/src/IExternalChain.sol";
import {MockExternalChain, installMockExternalChain} from "@pinchain/contracts/src/testing/MockExternalChain.sol";
import {installRemoteExternalChain} from "@pinchain/contracts/src/testing/RemoteExternalChain.sol";

contract ForkTest {
    bytes32[256] private _storedIds;

    function testMockIgnoresTheForkedSystemStorage() external {
        MockExternalChain chain = installMockExternalChain();
        chain.addOutput(keccak256("payment"), 0, 5000, hex"51");
        assert(EXTERNAL_CHAIN.getPin().height == 0 && EXTERNAL_CHAIN.getPin().reorgCount == 0);
        assert(EXTERNAL_CHAIN.getOutput(keccak256("payment"), 0).status == IExternalChain.Status.UNSPENT);
    }

    function testQueriesReachTheForkedNode() external {
        installRemoteExternalChain();
        IExternalChain.Pin memory pin = EXTERNAL_CHAIN.getPin();
        (bytes32 blockHash, bytes memory header) = EXTERNAL_CHAIN.getHeader(pin.height);
        assert(blockHash == pin.blockHash && header.length == 80);
        assert(EXTERNAL_CHAIN.isOnPinnedChain(blockHash) && !EXTERNAL_CHAIN.isOnPinnedChain(0));
        (uint256 value, uint256 excludedMask) = ExternalChain.sumStoredSpendable(_storedIds, 2, 0);
        assert(value == 0 && excludedMask == 3);
        (bool succeeded, ) = address(EXTERNAL_CHAIN).staticcall(abi.encodeCall(IExternalChain.getHeader, (pin.height + 1)));
        assert(!succeeded);
    }
}
