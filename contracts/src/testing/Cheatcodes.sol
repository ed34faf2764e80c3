// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

ICheatcodes constant CHEATCODES = ICheatcodes(address(uint160(uint256(keccak256("hevm cheat code")))));

/// @notice The forge cheatcodes that this package and its tests use, so that they need no forge-std.
interface ICheatcodes {
    function allowCheatcodes(address account) external;
    function deployCode(string calldata artifactPath) external returns (address);
    function deployCode(string calldata artifactPath, bytes calldata constructorArguments) external returns (address);
    function etch(address target, bytes calldata runtimeCode) external;
    function prank(address sender) external;
    function roll(uint256 blockNumber) external;
    function rpc(string calldata method, string calldata parameters) external returns (bytes memory);
    function startBroadcast() external;
    function warp(uint256 timestamp) external;
    function load(address account, bytes32 slot) external view returns (bytes32);
    function toString(bytes calldata value) external pure returns (string memory);
}
