// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

import {LendCoverage} from "./LendCoverage.sol";
import {BPS_SCALE, DebtStatus, VaultTerms, VaultView} from "./LendTypes.sol";

/// @notice What Dolmen Lend needs from `LendVault`.
interface ILendVault {
    function mintInitialShares() external;

    function isVaultOf(address lend, IERC20 token) external view returns (bool);
}

/// @notice Gives the pool to the lenders of a `LendVault`: the totals, write-offs, the debt ceiling and the premium.
abstract contract LendAccounting is LendCoverage {
    bytes32 private constant ADMIN_ROLE = 0;

    event VaultCreated(address vault);
    event VaultOpened(address vault);
    event VaultTermsUpdated(VaultTerms terms);

    error VaultExists(address vault);
    error NotVault(address account);
    error PositionHasCollateral(uint64 collateral);

    /// @dev The modifier of that name in `LendTimelock`, which is in an earlier module.
    modifier timelocked(bytes32 role) {
        _authorizeCall(role);
        _;
    }

    /// @notice Irrevocably gives the pool to `vault`, which opens once `countDebts` has counted every debt.
    function openVault(address vault) external timelocked(ADMIN_ROLE) {
        require(!_hasVault, VaultExists(_vault));
        require(ILendVault(vault).isVaultOf(address(this), _token), InvalidParameter("vault"));
        (_hasVault, _vault) = (true, vault);
        emit VaultCreated(vault);
    }

    /// @notice Adds the debts of up to `maxCount` further accounts to the totals, and writes off those without a deposit.
    /// After the last one it opens the vault. Anyone may call it.
    function countDebts(uint256 maxCount) external {
        require(_hasVault, VaultNotOpen());
        if (_isVaultOpen) return;
        uint256 index = _countedAccountCount;
        for (uint256 endIndex = index + Math.min(maxCount, _accounts.length - index); index < endIndex; ++index) {
            Position storage position = _positions[_accounts[index]];
            if (position.principal == 0 || position.debtStatus == DebtStatus.WRITTEN_OFF) continue;
            if (_isCollateralExhausted(position)) _writeOffDebt(_accounts[index]);
            else _setDebtStatus(position, DebtStatus.COUNTED);
        }
        _countedAccountCount = uint64(index);
        if (index < _accounts.length) return;
        _isVaultOpen = true;
        emit VaultOpened(_vault);
        ILendVault(_vault).mintInitialShares();
    }

    /// @notice Removes the debt of a position without spendable collateral from the vault's assets. The seizure of a
    /// position's last deposit does that by itself. An impaired deposit may return, so only an admin decides here.
    function writeOffDebt(address account) external onlyHolder(ADMIN_ROLE) {
        require(_isVaultOpen, VaultNotOpen());
        uint64 collateral = _recheckCollateral(account);
        require(collateral == 0, PositionHasCollateral(collateral));
        _writeOffDebt(account);
        _updateInterestRate();
    }

    function setVaultTerms(VaultTerms calldata terms) external timelocked(ADMIN_ROLE) {
        _vaultTerms = terms;
        _applyVaultTerms();
    }

    /// @notice This and the next two set one term, so they cannot undo a change of another.
    function setDebtCeiling(uint96 amount) external timelocked(ADMIN_ROLE) {
        _vaultTerms.debtCeiling = amount;
        _applyVaultTerms();
    }

    function setTargetUtilization(uint16 targetUtilizationBps) external timelocked(ADMIN_ROLE) {
        _vaultTerms.targetUtilizationBps = targetUtilizationBps;
        _applyVaultTerms();
    }

    function setMaxPremium(uint16 maxPremiumBps) external timelocked(ADMIN_ROLE) {
        _vaultTerms.maxPremiumBps = maxPremiumBps;
        _applyVaultTerms();
    }

    /// @notice Only the vault may call it, for a lender's withdrawal. It reverts while a loss may be pending.
    function payLender(address recipient, uint256 amount) external {
        require(_isVaultOpen && msg.sender == _vault, NotVault(msg.sender));
        if (amount == 0) return;
        _requireDebtsCovered();
        _payFromPool(recipient, amount);
    }

    /// @notice Sets the premium from the current utilization. The vault calls it after each transfer, and anyone may.
    /// @dev It is the only call that a vault makes for a deposit, so it also keeps a lender from buying into a pending loss.
    function updateInterestRate() external {
        if (msg.sender == _vault) _requireDebtsCovered();
        _updateInterestRate();
    }

    /// @dev A vault's code cannot be upgraded, so the deduction is made here.
    function getVault() external view returns (VaultView memory) {
        (uint256 poolBalance, uint256 unvestedAmount) = (_token.balanceOf(address(this)), _getUnvestedRecovery());
        return
            VaultView({
                vault: _vault,
                isOpen: _isVaultOpen,
                poolBalance: Math.saturatingSub(poolBalance, unvestedAmount),
                totalDebt: Math.saturatingSub(_getTotalDebt(), Math.saturatingSub(unvestedAmount, poolBalance)),
                writtenOffDebt: _writtenOffDebt,
                interestRateBps: _parameters.interestRateBps,
                terms: _vaultTerms
            });
    }

    /// @notice The recoveries of written-off debt that are not yet assets of the vault.
    function getUnvestedRecovery() external view returns (uint256 amount) {
        return _getUnvestedRecovery();
    }

    function isWrittenOff(address account) external view returns (bool) {
        return _positions[account].debtStatus == DebtStatus.WRITTEN_OFF;
    }

    function _applyVaultTerms() private {
        require(_isVaultOpen, VaultNotOpen());
        require(_vaultTerms.targetUtilizationBps < BPS_SCALE, InvalidParameter("targetUtilizationBps"));
        emit VaultTermsUpdated(_vaultTerms);
        _updateInterestRate();
    }
}
