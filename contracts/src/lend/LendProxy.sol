// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ERC1967Proxy} from "@openzeppelin/contracts/proxy/ERC1967/ERC1967Proxy.sol";

/// @notice The permanent address of a Dolmen Lend deployment, to which deposit scripts commit.
contract LendProxy is ERC1967Proxy {
    constructor(address implementation, bytes memory initializerCall) ERC1967Proxy(implementation, initializerCall) {}
}
