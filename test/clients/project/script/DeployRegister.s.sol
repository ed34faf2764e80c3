// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {CHEATCODES} from "@pinchain/contracts/src/testing/Cheatcodes.sol";
import {installRemoteExternalChain} from "@pinchain/contracts/src/testing/RemoteExternalChain.sol";

import {Register} from "../src/Register.sol";

contract DeployRegister {
    function run() external returns (Register register) {
        installRemoteExternalChain();
        CHEATCODES.startBroadcast();
        register = new Register();
        register.storeValue(42);
    }

    function deployWithSalt() external returns (Register) {
        CHEATCODES.startBroadcast();
        return new Register{salt: 0}();
    }
}
