// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {IERC20, SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";

import {LendAccounting} from "./LendAccounting.sol";
import {LendCollateral} from "./LendCollateral.sol";
import {MIN_CONFIRMATIONS} from "./LendTypes.sol";
import {LoanToken} from "./LoanToken.sol";

/// @notice The last module of Dolmen Lend, with the token, the pool and the vault.
contract LendTreasury is LendAccounting {
    using SafeERC20 for IERC20;

    bytes32 private constant TREASURER_ROLE = keccak256("TREASURER_ROLE");

    event PoolFunded(address indexed funder, uint256 amount);
    event PoolWithdrawn(address indexed recipient, uint256 amount);
    event TokensMinted(address indexed recipient, uint256 amount);

    /// @param confirmationDepth That of the network. The constructors of the other modules read the result from this one.
    constructor(
        uint256 confirmationDepth
    ) LendCollateral(confirmationDepth < MIN_CONFIRMATIONS ? MIN_CONFIRMATIONS : confirmationDepth) {}

    /// @notice This contract must own the token, so that the timelock applies to all of its issuance.
    function mintTokens(address recipient, uint256 amount) external timelocked(TREASURER_ROLE) {
        emit TokensMinted(recipient, amount);
        LoanToken(address(_token)).mint(recipient, amount);
    }

    /// @notice The pool is this contract's token balance. Funding it creates no share, so a vault replaces these two.
    function fundPool(uint256 amount) external onlyHolder(TREASURER_ROLE) {
        require(!_hasVault, VaultExists(_vault));
        require(amount != 0, ZeroAmount());
        emit PoolFunded(msg.sender, amount);
        _token.safeTransferFrom(msg.sender, address(this), amount);
    }

    function withdrawPool(address recipient, uint256 amount) external timelocked(TREASURER_ROLE) {
        require(!_hasVault, VaultExists(_vault));
        emit PoolWithdrawn(recipient, amount);
        _payFromPool(recipient, amount);
    }

    /// @notice The confirmations at the pin that a deposit needs.
    function getMinConfirmations() external view returns (uint256) {
        return _MIN_CONFIRMATIONS;
    }
}
