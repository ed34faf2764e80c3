// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {IExternalChain} from "../src/IExternalChain.sol";
import {DolmenLend} from "../src/lend/DolmenLend.sol";
import {
    DepositState,
    DepositView,
    MAX_POSITION_DEPOSITS,
    PayoutStatus,
    PayoutView,
    PositionView
} from "../src/lend/LendTypes.sol";
import {ACCOUNT_COUNT, Payment, selectAccount} from "./LendEnvironment.sol";
import {LendHandler} from "./LendHandler.sol";

/// @notice Properties of the whole loan book, which forge checks after each random call of the handler.
/// @dev Access control, pausing and upgrades are properties of single calls, which the handler checks.
contract LendInvariants {
    LendHandler private _handler;
    DolmenLend private _lend;

    function setUp() external {
        _handler = new LendHandler();
        _lend = _handler.lend();
    }

    function targetContracts() external view returns (address[] memory targets) {
        targets = new address[](1);
        targets[0] = address(_handler);
    }

    /// @dev Forge repeats the random calls for each invariant function, so one function has all checks.
    function invariantLoanBookIsConsistent() external view {
        Payment[] memory payments = _handler.listPayments();
        _checkSolvency();
        _checkOneCreditPerOutput(payments);
        _checkOnePayoutPerOutput(payments);
    }

    function _checkSolvency() private view {
        uint256 assets = _handler.token().balanceOf(address(_lend));
        for (uint256 index; index < ACCOUNT_COUNT; ++index) {
            address account = selectAccount(index);
            PositionView memory position = _lend.getPosition(account);
            require(position.collateral == _handler.sumCollateral(account), "solvency: collateral differs from spendable value");
            require(position.deposits.length <= MAX_POSITION_DEPOSITS, "solvency: the position exceeds MAX_POSITION_DEPOSITS");
            assets += position.debt;
        }
        require(int256(assets) >= _handler.netFunding(), "solvency: pool balance plus debt is below netFunding");
    }

    function _checkOneCreditPerOutput(Payment[] memory payments) private view {
        for (uint256 accountIndex; accountIndex < ACCOUNT_COUNT; ++accountIndex) {
            address account = selectAccount(accountIndex);
            DepositView[] memory deposits = _lend.getPosition(account).deposits;
            for (uint256 index; index < payments.length; ++index) {
                Payment memory payment = payments[index];
                require(payment.claimCount <= 1, "credit: claimCount exceeds 1");
                uint256 expectedCount = payment.account == account && _isInPosition(payment) ? 1 : 0;
                require(_countDeposits(deposits, payment.outputId) == expectedCount, "credit: wrong entry count in a position");
            }
        }
    }

    function _checkOnePayoutPerOutput(Payment[] memory payments) private view {
        uint256 expectedCount;
        for (uint256 index; index < payments.length; ++index) {
            Payment memory payment = payments[index];
            if (payment.payoutCount == 0) continue;
            require(payment.payoutCount == 1 && payment.claimCount == 1, "seizure: payoutCount or claimCount is not 1");
            PayoutView memory payout = _handler.custody().getPayout(payment.outputId);
            require(payout.payeeValue + payout.surplusValue == payment.value, "seizure: the shares do not sum to the value");
            require(payout.deposit.state >= DepositState.RELEASED, "seizure: the deposit left its terminal state");
            _checkOutcome(payment, payout.status);
            ++expectedCount;
        }
        require(_handler.custody().getPayoutCount() == expectedCount, "seizure: getPayoutCount differs from the calls");
    }

    function _checkOutcome(Payment memory payment, PayoutStatus status) private view {
        IExternalChain.Status outputStatus = _handler.chain().getOutputById(payment.outputId).status;
        if (outputStatus == IExternalChain.Status.UNSPENT) require(status <= PayoutStatus.PAYABLE, "outcome: not payable");
        if (outputStatus != IExternalChain.Status.RECENTLY_SPENT) return;
        require(status == (payment.isPaid ? PayoutStatus.PAID : PayoutStatus.STOLEN), "outcome: status differs from the spend");
    }

    function _isInPosition(Payment memory payment) private view returns (bool) {
        if (payment.claimCount == 0 || payment.payoutCount != 0) return false;
        return _lend.getDeposit(payment.outputId).state != DepositState.EVICTED;
    }

    function _countDeposits(DepositView[] memory deposits, bytes32 outputId) private pure returns (uint256 count) {
        for (uint256 index; index < deposits.length; ++index) {
            if (deposits[index].outputId == outputId) ++count;
        }
    }
}
