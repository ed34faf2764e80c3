// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

import {LendCollateral} from "./LendCollateral.sol";
import {LendTimelock} from "./LendTimelock.sol";
import {BPS_SCALE, DebtStatus, VaultTerms, VaultView} from "./LendTypes.sol";

/// @notice What Dolmen Lend needs from `LendVault`.
interface ILendVault {
    function mintInitialShares() external;

    function isVaultOf(address lend, IERC20 token) external view returns (bool);
}

/// @notice Gives the pool to the lenders of a `LendVault`: the totals, write-offs, the debt ceiling and the premium.
abstract contract LendAccounting is LendTimelock, LendCollateral {
    event VaultCreated(address vault);
    event VaultOpened(address vault);
    event VaultTermsUpdated(VaultTerms terms);
    event InterestRateUpdated(uint16 interestRateBps);

    error VaultExists(address vault);
    error VaultNotOpen();
    error NotVault(address account);
    error PositionHasCollateral(uint64 collateral);

    /// @notice Irrevocably gives the pool to `vault`, which opens once `countDebts` has counted every debt.
    function openVault(address vault) external timelocked(DEFAULT_ADMIN_ROLE) {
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
    function writeOffDebt(address account) external onlyRole(DEFAULT_ADMIN_ROLE) {
        require(_isVaultOpen, VaultNotOpen());
        uint64 collateral = _recheckCollateral(account);
        require(collateral == 0, PositionHasCollateral(collateral));
        _writeOffDebt(account);
    }

    function setVaultTerms(VaultTerms calldata terms) external timelocked(DEFAULT_ADMIN_ROLE) {
        require(_isVaultOpen, VaultNotOpen());
        require(terms.targetUtilizationBps < BPS_SCALE, InvalidParameter("targetUtilizationBps"));
        _vaultTerms = terms;
        emit VaultTermsUpdated(terms);
        updateInterestRate();
    }

    /// @notice Only the vault may call it, for a lender's withdrawal.
    function payLender(address recipient, uint256 amount) external {
        require(_isVaultOpen && msg.sender == _vault, NotVault(msg.sender));
        if (amount != 0) _payFromPool(recipient, amount);
    }

    /// @notice Sets the premium from the current utilization. Anyone may call it, and each new price and each deposit or
    /// withdrawal of the vault does. A loan does not, because it would then write a slot that every recheck reads.
    function updateInterestRate() public {
        if (!_isVaultOpen) return;
        (uint256 totalDebt, uint256 targetBps) = (_getTotalDebt(), _vaultTerms.targetUtilizationBps);
        uint256 utilizationBps = (totalDebt * BPS_SCALE) / Math.max(1, totalDebt + _token.balanceOf(address(this)));
        uint256 premiumBps = (Math.saturatingSub(utilizationBps, targetBps) * _vaultTerms.maxPremiumBps) /
            (BPS_SCALE - targetBps);
        uint16 baseRateBps = _parameters.interestRateBps - _premiumBps;
        premiumBps = Math.min(premiumBps, type(uint16).max - baseRateBps);
        if (premiumBps == _premiumBps) return;
        _accrueInterest();
        (_premiumBps, _parameters.interestRateBps) = (uint16(premiumBps), uint16(baseRateBps + premiumBps));
        emit InterestRateUpdated(_parameters.interestRateBps);
    }

    function getVault() external view returns (VaultView memory) {
        return
            VaultView({
                vault: _vault,
                isOpen: _isVaultOpen,
                poolBalance: _token.balanceOf(address(this)),
                totalDebt: _getTotalDebt(),
                writtenOffDebt: _writtenOffDebt,
                interestRateBps: _parameters.interestRateBps,
                terms: _vaultTerms
            });
    }

    /// @dev It must precede each change of the interest rate.
    function _accrueInterest() internal {
        (_cumulativeRate, _rateUpdatedAt) = (_getCumulativeRate(), uint48(block.timestamp));
    }
}
