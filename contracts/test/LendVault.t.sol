// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {BPS_SCALE, DepositView, PositionView, VaultTerms, VaultView} from "../src/lend/LendTypes.sol";
import {IExternalChain} from "../src/IExternalChain.sol";
import {LendCoverage} from "../src/lend/LendCoverage.sol";
import {LendVault} from "../src/lend/LendVault.sol";
import {CHEATCODES} from "../src/testing/Cheatcodes.sol";
import {ACCOUNT_COUNT, LendEnvironment, selectAccount} from "./LendEnvironment.sol";

/// @notice The fuzzer's calls on a deployment whose vault opens over existing loans.
contract VaultHandler is LendEnvironment {
    bytes private constant PAYEE_SCRIPT = hex"0014751e76e8199196d454941c45d1b3a323f1433bd6";
    uint256 private constant SHARE_UNIT = 1e30;
    uint56 private constant MIGRATION_FEE = 500;

    LendVault public vault;
    mapping(address account => bool) public isWrittenOff;
    uint256 private _unpausedAt;

    /// @dev Only a write-off lowers the value of a share, and by no more than its amount. Only a lender's own tokens raise
    /// the assets at once, so there is no gain to time.
    modifier keepsShareValue() {
        (uint256 shareValue, uint256 assets) = (vault.convertToAssets(SHARE_UNIT), vault.totalAssets());
        (uint256 writtenOffDebt, uint256 shareCount) = (treasury.getVault().writtenOffDebt, vault.totalSupply());
        _;
        if (vault.totalSupply() == shareCount) require(vault.totalAssets() <= assets + 2 * ACCOUNT_COUNT, "shares: a jump");
        uint256 loss = treasury.getVault().writtenOffDebt - writtenOffDebt;
        if (loss == 0) require(vault.convertToAssets(SHARE_UNIT) >= shareValue, "shares: the value fell without a write-off");
        else require(vault.totalAssets() + loss >= assets, "shares: the assets fell by more than the write-off");
    }

    /// @dev A call for one account changes no other position.
    modifier keepsOtherPositions(uint256 accountSeed) {
        bytes32 expectedHash = _hashOtherPositions(accountSeed);
        _;
        require(_hashOtherPositions(accountSeed) == expectedHash, "isolation: another position changed");
    }

    constructor() {
        token.mint(address(lend), 100_000e6);
        _callLend(OPERATOR, abi.encodeCall(administration.setPrice, (50_000e6)));
        for (uint256 index; index < 2 * ACCOUNT_COUNT; ++index) _openLoan(index, 3e7);
        _callLend(OPERATOR, abi.encodeCall(administration.addCustodianKey, (CUSTODIAN_KEY)));
        vault = LendVault(CHEATCODES.deployCode("LendVault.sol", abi.encode(lend, token, OPERATOR)));
        _callLend(OPERATOR, abi.encodeCall(treasury.openVault, (address(vault))));
        for (uint256 index; index < ACCOUNT_COUNT; ++index) {
            require(vault.maxDeposit(OPERATOR) == 0, "totals: the vault opened before the last debt was counted");
            _callLend(OPERATOR, abi.encodeCall(lend.repay, (selectAccount(1), 7)));
            treasury.countDebts(1);
            CHEATCODES.prank(selectAccount(index));
            token.approve(address(vault), type(uint256).max);
        }
        require(vault.convertToAssets(vault.balanceOf(OPERATOR)) == vault.totalAssets(), "shares: wrong initial shares");
    }

    function borrowTokens(uint256 accountSeed, uint256 valueSeed) external keepsShareValue {
        if (!_openLoan(accountSeed, valueSeed)) return;
        VaultView memory state = treasury.getVault();
        require(state.terms.debtCeiling == 0 || state.totalDebt <= state.terms.debtCeiling, "ceiling: a loan exceeds it");
    }

    function repayDebt(uint256 accountSeed, uint256 amountSeed) external keepsShareValue keepsOtherPositions(accountSeed) {
        address account = selectAccount(accountSeed);
        _callLend(account, abi.encodeCall(lend.repay, (account, amountSeed % (2 * lend.getPosition(account).debt + 1))));
    }

    function changePrice(uint256 priceSeed) external keepsShareValue {
        _callLend(OPERATOR, abi.encodeCall(administration.forcePrice, (500e6 * (50 + (priceSeed % 100)))));
    }

    /// @dev It pauses for a quarter of the values of `pauseSeed`. Liquidations must wait after an unpause.
    function togglePause(uint256 pauseSeed) external keepsShareValue {
        if (pauseSeed % 4 == 1) _callLend(OPERATOR, abi.encodeCall(administration.pause, ()));
        else if (_callLend(OPERATOR, abi.encodeCall(administration.unpause, ()))) _unpausedAt = block.timestamp;
    }

    /// @dev It costs the owner exactly the fee, and only a fee that makes the position liquidatable is a reason to refuse.
    function migrateDeposit(uint256 accountSeed, uint256 depositSeed) external keepsShareValue keepsOtherPositions(accountSeed) {
        address account = selectAccount(accountSeed);
        PositionView memory position = lend.getPosition(account);
        if (position.deposits.length == 0) return;
        DepositView memory deposit = position.deposits[depositSeed % position.deposits.length];
        bool isValid = deposit.spendable && deposit.keyVersion == 0;
        isValid = isValid && (position.liquidatable || !_exceedsThreshold(position.debt, position.collateral - MIGRATION_FEE));
        bool succeeded = _callLend(OPERATOR, abi.encodeCall(custody.migrateDeposit, (deposit.outputId, MIGRATION_FEE)));
        require(succeeded == isValid, "migration: success differs from the deposit's state");
        if (!succeeded) return;
        if (depositSeed % 2 == 0 && chain.getOutputById(deposit.outputId).status == IExternalChain.Status.UNSPENT) {
            chain.spendOutput(deposit.outputId);
            bytes32 txid = custody.getPayment(deposit.outputId).txid;
            chain.addOutput(txid, 0, deposit.value - MIGRATION_FEE, lend.getDepositScript(account, 1));
        }
        require(lend.getPosition(account).collateral == position.collateral - MIGRATION_FEE, "migration: wrong collateral");
    }

    /// @dev It seizes at a price between 10% and 89% of the usual one.
    function liquidatePosition(uint256 accountSeed, uint256 priceSeed, bool isPartial) external keepsShareValue {
        address account = selectAccount(accountSeed);
        _callLend(OPERATOR, abi.encodeCall(administration.forcePrice, (500e6 * (10 + (priceSeed % 80)))));
        DepositView[] memory deposits = lend.getPosition(account).deposits;
        for (uint256 index = isPartial ? 1 : 0; index < deposits.length; ++index) {
            bytes memory input = abi.encodeCall(lend.liquidate, (deposits[index].outputId, type(uint256).max, PAYEE_SCRIPT));
            if (_callLend(OPERATOR, input)) require(_unpausedAt != block.timestamp, "pause: a seizure in the grace period");
        }
        PositionView memory position = lend.getPosition(account);
        if (position.debt != 0 && position.deposits.length == 0) isWrittenOff[account] = true;
        _callLend(OPERATOR, abi.encodeCall(administration.forcePrice, (50_000e6)));
    }

    function writeOffDebt(uint256 accountSeed) external keepsShareValue {
        address account = selectAccount(accountSeed);
        bytes memory input = abi.encodeCall(treasury.writeOffDebt, (account));
        require(!_callLend(account, input), "access control: a borrower wrote off a debt");
        bool succeeded = _callLend(OPERATOR, input);
        require(succeeded == (lend.getPosition(account).collateral == 0), "write-off: success differs from the collateral");
        if (succeeded) isWrittenOff[account] = true;
    }

    function supplyTokens(uint256 accountSeed, uint40 amount, bool isExactShares) external keepsShareValue {
        if (lend.paused()) return;
        address account = selectAccount(accountSeed);
        uint256 sharesBefore = vault.balanceOf(account);
        uint256 balanceBefore = token.balanceOf(account);
        _callVault(account, abi.encodeCall(isExactShares ? vault.mint : vault.deposit, (amount, account)));
        uint256 refund = vault.previewRedeem(vault.balanceOf(account) - sharesBefore);
        require(refund <= balanceBefore - token.balanceOf(account), "rounding: a round trip gains tokens");
    }

    /// @dev A withdrawal up to the stated maximum must succeed, also during a pause, exactly if the debts are covered.
    function withdrawTokens(uint256 accountSeed, uint256 divisorSeed, bool isExactShares) external keepsShareValue {
        address account = accountSeed % 4 == 3 ? OPERATOR : selectAccount(accountSeed / 4);
        uint256 amount = (isExactShares ? vault.maxRedeem(account) : vault.maxWithdraw(account)) / (1 + (divisorSeed % 3));
        _callVault(account, abi.encodeCall(isExactShares ? vault.redeem : vault.withdraw, (amount, account, account)));
    }

    function changeTerms(uint40 debtCeiling, uint16 targetSeed, uint16 premiumBps, uint16 rateBps) external keepsShareValue {
        VaultTerms memory terms = VaultTerms(debtCeiling, targetSeed % 10_000, premiumBps);
        require(_callLend(OPERATOR, abi.encodeCall(treasury.setVaultTerms, (terms))), "terms: refused");
        require(_callLend(OPERATOR, abi.encodeCall(administration.setParameters, (_buildParameters(rateBps)))), "rate: refused");
        require(administration.getParameters().interestRateBps == rateBps, "rate: the parameters include the premium");
        require(treasury.getVault().interestRateBps - rateBps <= premiumBps, "rate: the premium exceeds its maximum");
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

    /// @dev The call must succeed exactly if the debts are covered, after a complete pass if it needs one.
    function _callVault(address sender, bytes memory input) private {
        bool isCovered = _sumUncoveredDebts() * 1000 <= treasury.getVault().totalDebt;
        address recipient = address(vault);
        CHEATCODES.prank(sender);
        (bool succeeded, bytes memory output) = recipient.call(input);
        if (!succeeded && bytes4(output) == LendCoverage.CoverageUnknown.selector) {
            _callLend(sender, abi.encodeCall(treasury.checkCoverage, (type(uint256).max)));
            CHEATCODES.prank(sender);
            (succeeded, ) = recipient.call(input);
        }
        require(succeeded == isCovered, "coverage: the success of a call of the vault differs from it");
    }

    /// @dev It rechecks each position, because the contract learns of a theft only from that.
    function _sumUncoveredDebts() private returns (uint256 sum) {
        for (uint256 index; index < ACCOUNT_COUNT; ++index) {
            address account = selectAccount(index);
            (uint256 collateral, uint256 debt) = (lend.checkCollateral(account), lend.getPosition(account).debt);
            bool isCovered = debt * (BPS_SCALE + BONUS_BPS) <= _getMarketValue(collateral, BPS_SCALE) * BPS_SCALE;
            if (!isCovered && !isWrittenOff[account]) sum += debt;
        }
    }

    function _exceedsThreshold(uint256 debt, uint256 collateral) private view returns (bool) {
        return debt > _getMarketValue(collateral, THRESHOLD_BPS);
    }

    function _hashOtherPositions(uint256 accountSeed) private view returns (bytes32 hash) {
        for (uint256 offset = 1; offset < ACCOUNT_COUNT; ++offset) {
            hash = keccak256(abi.encode(hash, lend.getPosition(selectAccount((accountSeed % ACCOUNT_COUNT) + offset))));
        }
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
        uint256 unvestedAmount = _handler.treasury().getUnvestedRecovery();
        assets = assets > unvestedAmount ? assets - unvestedAmount : 0;
        require(vault.totalAssets() <= assets && assets <= vault.totalAssets() + ACCOUNT_COUNT, "totals: wrong totalAssets");
        require(vault.convertToAssets(vault.totalSupply()) <= assets, "solvency: the shares exceed the assets");
    }
}
