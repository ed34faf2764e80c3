// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {DepositView, PositionView, VaultTerms, VaultView} from "../src/lend/LendTypes.sol";
import {LendVault} from "../src/lend/LendVault.sol";
import {CHEATCODES} from "../src/testing/Cheatcodes.sol";
import {ACCOUNT_COUNT, LendEnvironment, selectAccount} from "./LendEnvironment.sol";

/// @notice The fuzzer's calls on a deployment whose vault opens over existing loans.
contract VaultHandler is LendEnvironment {
    bytes private constant PAYEE_SCRIPT = hex"0014751e76e8199196d454941c45d1b3a323f1433bd6";
    uint256 private constant SHARE_UNIT = 1e30;

    LendVault public vault;
    mapping(address account => bool) public isWrittenOff;

    /// @dev Only a write-off lowers the value of a share, and by no more than its amount.
    modifier keepsShareValue() {
        (uint256 shareValue, uint256 assets) = (vault.convertToAssets(SHARE_UNIT), vault.totalAssets());
        uint256 writtenOffDebt = administration.getVault().writtenOffDebt;
        _;
        uint256 loss = administration.getVault().writtenOffDebt - writtenOffDebt;
        if (loss == 0) require(vault.convertToAssets(SHARE_UNIT) >= shareValue, "shares: the value fell without a write-off");
        else require(vault.totalAssets() + loss >= assets, "shares: the assets fell by more than the write-off");
    }

    constructor() {
        token.mint(address(lend), 100_000e6);
        _callLend(OPERATOR, abi.encodeCall(administration.setPrice, (50_000e6)));
        for (uint256 index; index < 2 * ACCOUNT_COUNT; ++index) _openLoan(index, 3e7);
        vault = LendVault(CHEATCODES.deployCode("LendVault.sol", abi.encode(lend, token, OPERATOR)));
        _callLend(OPERATOR, abi.encodeCall(administration.openVault, (address(vault))));
        for (uint256 index; index < ACCOUNT_COUNT; ++index) {
            require(vault.maxDeposit(OPERATOR) == 0, "totals: the vault opened before the last debt was counted");
            _callLend(OPERATOR, abi.encodeCall(lend.repay, (selectAccount(1), 7)));
            administration.countDebts(1);
            CHEATCODES.prank(selectAccount(index));
            token.approve(address(vault), type(uint256).max);
        }
        require(vault.convertToAssets(vault.balanceOf(OPERATOR)) == vault.totalAssets(), "shares: wrong initial shares");
    }

    function borrowTokens(uint256 accountSeed, uint256 valueSeed) external keepsShareValue {
        if (!_openLoan(accountSeed, valueSeed)) return;
        VaultView memory state = administration.getVault();
        require(state.terms.debtCeiling == 0 || state.totalDebt <= state.terms.debtCeiling, "ceiling: a loan exceeds it");
    }

    function repayDebt(uint256 accountSeed, uint256 amountSeed) external keepsShareValue {
        address account = selectAccount(accountSeed);
        _callLend(account, abi.encodeCall(lend.repay, (account, amountSeed % (2 * lend.getPosition(account).debt + 1))));
    }

    /// @dev It seizes at a price between 10% and 89% of the usual one.
    function liquidatePosition(uint256 accountSeed, uint256 priceSeed) external keepsShareValue {
        address account = selectAccount(accountSeed);
        _callLend(OPERATOR, abi.encodeCall(administration.forcePrice, (500e6 * (10 + (priceSeed % 80)))));
        DepositView[] memory deposits = lend.getPosition(account).deposits;
        for (uint256 index; index < deposits.length; ++index) {
            _callLend(OPERATOR, abi.encodeCall(lend.liquidate, (deposits[index].outputId, type(uint256).max, PAYEE_SCRIPT)));
        }
        PositionView memory position = lend.getPosition(account);
        if (position.debt != 0 && position.deposits.length == 0) isWrittenOff[account] = true;
        _callLend(OPERATOR, abi.encodeCall(administration.forcePrice, (50_000e6)));
    }

    function writeOffDebt(uint256 accountSeed) external keepsShareValue {
        address account = selectAccount(accountSeed);
        bytes memory input = abi.encodeCall(administration.writeOffDebt, (account));
        require(!_callLend(account, input), "access control: a borrower wrote off a debt");
        bool succeeded = _callLend(OPERATOR, input);
        require(succeeded == (lend.getPosition(account).collateral == 0), "write-off: success differs from the collateral");
        if (succeeded) isWrittenOff[account] = true;
    }

    function supplyTokens(uint256 accountSeed, uint40 amount, bool isExactShares) external keepsShareValue {
        address account = selectAccount(accountSeed);
        uint256 sharesBefore = vault.balanceOf(account);
        uint256 balanceBefore = token.balanceOf(account);
        CHEATCODES.prank(account);
        if (isExactShares) vault.mint(amount, account);
        else vault.deposit(amount, account);
        uint256 refund = vault.previewRedeem(vault.balanceOf(account) - sharesBefore);
        require(refund <= balanceBefore - token.balanceOf(account), "rounding: a round trip gains tokens");
    }

    /// @dev A withdrawal up to the stated maximum must succeed.
    function withdrawTokens(uint256 accountSeed, uint256 divisorSeed, bool isExactShares) external keepsShareValue {
        address account = accountSeed % 4 == 3 ? OPERATOR : selectAccount(accountSeed / 4);
        uint256 amount = (isExactShares ? vault.maxRedeem(account) : vault.maxWithdraw(account)) / (1 + (divisorSeed % 3));
        CHEATCODES.prank(account);
        if (isExactShares) vault.redeem(amount, account, account);
        else vault.withdraw(amount, account, account);
    }

    function changeTerms(uint40 debtCeiling, uint16 targetSeed, uint16 premiumBps, uint16 rateBps) external keepsShareValue {
        VaultTerms memory terms = VaultTerms(debtCeiling, targetSeed % 10_000, premiumBps);
        require(_callLend(OPERATOR, abi.encodeCall(administration.setVaultTerms, (terms))), "terms: refused");
        require(_callLend(OPERATOR, abi.encodeCall(administration.setParameters, (_buildParameters(rateBps)))), "rate: refused");
        require(administration.getParameters().interestRateBps == rateBps, "rate: the parameters include the premium");
        require(administration.getVault().interestRateBps - rateBps <= premiumBps, "rate: the premium exceeds its maximum");
    }

    function _openLoan(uint256 accountSeed, uint256 valueSeed) private returns (bool succeeded) {
        address account = selectAccount(accountSeed);
        payDepositAddress(accountSeed, valueSeed, 5);
        _callLend(account, abi.encodeCall(lend.claimDeposit, (account, 0, _payments[_payments.length - 1].txid, 0)));
        PositionView memory position = lend.getPosition(account);
        if (position.debtLimit <= position.debt) return false;
        succeeded = _callLend(account, abi.encodeCall(lend.borrow, (position.debtLimit - position.debt)));
        if (succeeded) isWrittenOff[account] = false;
    }
}

/// @notice Properties of the totals and the shares, which forge checks after each random call of the handler.
contract LendVaultInvariants {
    VaultHandler private _handler;

    function setUp() external {
        _handler = new VaultHandler();
    }

    function targetContracts() external view returns (address[] memory targets) {
        targets = new address[](1);
        targets[0] = address(_handler);
    }

    /// forge-config: default.invariant.depth = 64
    function invariantSharesAreCoveredByThePoolAndTheDebts() external view {
        LendVault vault = _handler.vault();
        uint256 debt;
        for (uint256 index; index < ACCOUNT_COUNT; ++index) {
            address account = selectAccount(index);
            if (!_handler.isWrittenOff(account)) debt += _handler.lend().getPosition(account).debt;
        }
        uint256 assets = _handler.token().balanceOf(address(_handler.lend())) + debt;
        require(vault.totalAssets() <= assets && assets <= vault.totalAssets() + ACCOUNT_COUNT, "totals: wrong totalAssets");
        require(vault.convertToAssets(vault.totalSupply()) <= assets, "solvency: the shares exceed the assets");
    }
}
