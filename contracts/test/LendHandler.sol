// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {BPS_SCALE, DepositView, MAX_POSITION_DEPOSITS, PositionView} from "../src/lend/LendTypes.sol";
import {Payment, selectAccount} from "./LendEnvironment.sol";
import {LendOperatorHandler} from "./LendOperatorHandler.sol";

/// @notice The fuzzer's calls by borrowers and liquidators. Their arguments may be invalid, and each call
/// that succeeds must satisfy its postconditions.
contract LendHandler is LendOperatorHandler {
    bytes private constant PAYEE_SCRIPT = hex"0014751e76e8199196d454941c45d1b3a323f1433bd6";

    /// @dev The first account starts with a full position and two evicted deposits.
    constructor() {
        setPrice(0, 6);
        fundPool(0, type(uint48).max);
        for (uint256 index; index < MAX_POSITION_DEPOSITS + 2; ++index) payAndClaimDeposit(0, 4 * index);
    }

    /// @dev A quarter of the claims lack one confirmation.
    function payAndClaimDeposit(uint256 accountSeed, uint256 valueSeed) public {
        payDepositAddress(accountSeed, valueSeed, valueSeed % 4 == 3 ? 4 : 5);
        claimDeposit(accountSeed, 0, 0);
    }

    /// @param txidSeed A quarter of its values alter the part of the txid that the output id omits.
    function claimDeposit(uint256 accountSeed, uint256 paymentSeed, uint256 txidSeed) public {
        (address account, Payment storage payment) = (selectAccount(accountSeed), _selectPayment(paymentSeed));
        bytes32 txid = payment.txid ^ bytes32((txidSeed % 4) / 3);
        if (!_callPausable(account, abi.encodeCall(lend.claimDeposit, (account, 0, txid, 0)))) return;
        ++payment.claimCount;
        require(txid == payment.txid && account == payment.account, "credit: the txid or account is not the payment's");
        require(_getSpendableValue(payment.outputId) != 0, "credit: the output is not spendable");
    }

    function reinstateDeposit(uint256 senderSeed, uint256 paymentSeed) external {
        bytes32 outputId = _payments[paymentSeed % _payments.length].outputId;
        _callPausable(selectAccount(senderSeed), abi.encodeCall(lend.reinstateDeposit, (outputId)));
    }

    /// @dev The amount is half of the unused debt limit, all of it, or one unit more.
    function borrowTokens(uint256 accountSeed, uint256 amountSeed) public {
        address account = selectAccount(accountSeed);
        PositionView memory position = lend.getPosition(account);
        uint256 unusedLimit = position.debtLimit > position.debt ? position.debtLimit - position.debt : 0;
        uint256 amount = [unusedLimit, unusedLimit / 2, unusedLimit + 1][amountSeed % 3];
        if (_callConserving(account, account, abi.encodeCall(lend.borrow, (amount)))) _requireWithinDebtLimit(account);
    }

    /// @dev Repayments and rechecks must also succeed while the contract is paused.
    function repayDebt(uint256 senderSeed, uint256 accountSeed, uint256 amountSeed) external {
        (address sender, address account) = (selectAccount(senderSeed), selectAccount(accountSeed));
        uint256 debt = lend.getPosition(account).debt;
        uint256 maxAmount = 1 + (amountSeed % (2 * debt + 1));
        bool succeeded = _callConserving(sender, account, abi.encodeCall(lend.repay, (account, maxAmount)));
        require(succeeded == (debt != 0), "pause: repay must succeed exactly if there is debt");
        require(_callLend(sender, abi.encodeCall(lend.checkCollateral, (account))), "pause: checkCollateral reverted");
    }

    function requestRelease(uint256 senderSeed, uint256 paymentSeed) external {
        Payment storage payment = _selectPayment(paymentSeed);
        address sender = senderSeed % 2 == 0 ? payment.account : selectAccount(senderSeed / 2);
        if (!_callConserving(sender, sender, abi.encodeCall(lend.requestRelease, (payment.outputId, PAYEE_SCRIPT)))) return;
        require(sender == payment.account, "access control: the sender released another account's deposit");
        _requireWithinDebtLimit(sender);
        _recordPayout(payment);
    }

    function liquidateDeposit(uint256 senderSeed, uint256 paymentSeed) public {
        Payment storage payment = _selectPayment(paymentSeed);
        uint256 debt = lend.getPosition(payment.account).debt;
        uint256 threshold = _getMarketValue(sumCollateral(payment.account), THRESHOLD_BPS);
        bytes memory input = abi.encodeCall(lend.liquidate, (payment.outputId, type(uint256).max, PAYEE_SCRIPT));
        if (!_callConserving(selectAccount(senderSeed), payment.account, input)) return;
        _recordPayout(payment);
        require(debt > threshold, "seizure: the debt was within the liquidation threshold");
        uint256 repayment = debt - lend.getPosition(payment.account).debt;
        uint256 proceeds = _getMarketValue(custody.getPayout(payment.outputId).payeeValue, BPS_SCALE);
        require(proceeds * BPS_SCALE <= repayment * (BPS_SCALE + BONUS_BPS), "seizure: the proceeds exceed repayment plus bonus");
    }

    function recordOutcome(uint256 senderSeed, uint256 paymentSeed) external {
        _callLend(selectAccount(senderSeed), abi.encodeCall(custody.refreshPayout, (_selectPayment(paymentSeed).outputId)));
    }

    /// @dev Independent random calls rarely produce this sequence.
    function borrowThenLiquidate(uint256 accountSeed, uint256 valueSeed, uint256 priceSeed) external {
        payAndClaimDeposit(accountSeed, valueSeed);
        borrowTokens(accountSeed, 0);
        (uint256 price, ) = administration.getPrice();
        _callLend(OPERATOR, abi.encodeCall(administration.forcePrice, ((price * (70 + (priceSeed % 25))) / 100)));
        liquidateDeposit(priceSeed, 0);
    }

    /// @notice The spendable value of the deposits in the position of `account`, from single queries.
    function sumCollateral(address account) public view returns (uint256 satoshis) {
        DepositView[] memory deposits = lend.getPosition(account).deposits;
        for (uint256 index; index < deposits.length; ++index) satoshis += _getSpendableValue(deposits[index].outputId);
    }

    function _recordPayout(Payment storage payment) private {
        ++payment.payoutCount;
        require(_getSpendableValue(payment.outputId) != 0, "seizure: the output of a new payout is not spendable");
    }

    /// @dev The call must change the pool balance and the debt of `account` by opposite amounts.
    function _callConserving(address sender, address account, bytes memory input) private returns (bool succeeded) {
        uint256 expectedAssets = token.balanceOf(address(lend)) + lend.getPosition(account).debt;
        bool isDebtFreeRelease = bytes4(input) == lend.requestRelease.selector && lend.getPosition(account).debt == 0;
        bool isPausable = bytes4(input) != lend.repay.selector && !isDebtFreeRelease;
        succeeded = isPausable ? _callPausable(sender, input) : _callLend(sender, input);
        uint256 assets = token.balanceOf(address(lend)) + lend.getPosition(account).debt;
        require(assets == expectedAssets, "solvency: pool balance plus debt changed");
    }

    function _callPausable(address sender, bytes memory input) private returns (bool succeeded) {
        succeeded = _callLend(sender, input);
        require(!(succeeded && _isPaused), "pause: a pausable call succeeded while paused");
    }

    function _requireWithinDebtLimit(address account) private view {
        uint256 debtLimit = _getMarketValue(sumCollateral(account), LOAN_TO_VALUE_BPS);
        require(lend.getPosition(account).debt <= debtLimit, "solvency: the debt exceeds the loan-to-value limit");
    }
}
