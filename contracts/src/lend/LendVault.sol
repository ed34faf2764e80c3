// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {ERC4626} from "@openzeppelin/contracts/token/ERC20/extensions/ERC4626.sol";
import {IERC20, SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

import {ILendVault, LendAccounting} from "./LendAccounting.sol";
import {VaultView} from "./LendTypes.sol";

/// @notice The lenders' shares of Dolmen Lend's pool and loans. The tokens stay in the pool.
/// @dev A pause stops deposits but no withdrawal, so that lenders can leave before a scheduled operation.
contract LendVault is ERC4626, ILendVault {
    LendAccounting public immutable LEND;
    /// @notice Receives the shares of the assets that precede the vault.
    address public immutable INITIAL_HOLDER;

    error NotLend(address account);

    constructor(LendAccounting lend, IERC20 token, address initialHolder) ERC20("Dolmen Lend Share", "DLS") ERC4626(token) {
        require(initialHolder != address(0), ERC20InvalidReceiver(initialHolder));
        (LEND, INITIAL_HOLDER) = (lend, initialHolder);
    }

    /// @notice Dolmen Lend calls it once, when the vault opens.
    function mintInitialShares() external {
        require(msg.sender == address(LEND), NotLend(msg.sender));
        _mint(INITIAL_HOLDER, totalAssets() * 10 ** _decimalsOffset());
    }

    function isVaultOf(address lend, IERC20 token) external view returns (bool) {
        return lend == address(LEND) && address(token) == asset();
    }

    function totalAssets() public view override returns (uint256) {
        VaultView memory state = LEND.getVault();
        return state.poolBalance + state.totalDebt;
    }

    function maxDeposit(address) public view override returns (uint256) {
        VaultView memory state = LEND.getVault();
        return state.isOpen && state.vault == address(this) && !LEND.paused() ? type(uint256).max : 0;
    }

    function maxMint(address receiver) public view override returns (uint256) {
        return maxDeposit(receiver);
    }

    /// @notice Only tokens that are not lent can be withdrawn.
    function maxWithdraw(address owner) public view override returns (uint256) {
        return Math.min(convertToAssets(balanceOf(owner)), LEND.getVault().poolBalance);
    }

    function maxRedeem(address owner) public view override returns (uint256) {
        uint256 poolBalance = LEND.getVault().poolBalance;
        return convertToAssets(balanceOf(owner)) <= poolBalance ? balanceOf(owner) : convertToShares(poolBalance);
    }

    function _transferIn(address from, uint256 assets) internal override {
        SafeERC20.safeTransferFrom(IERC20(asset()), from, address(LEND), assets);
        LEND.updateInterestRate();
    }

    function _transferOut(address to, uint256 assets) internal override {
        LEND.payLender(to, assets);
        LEND.updateInterestRate();
    }

    /// @dev Virtual shares make it unprofitable to round a later deposit down by a donation.
    function _decimalsOffset() internal pure override returns (uint8) {
        return 6;
    }
}
