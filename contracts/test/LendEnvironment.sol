// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

import {IExternalChain} from "../src/IExternalChain.sol";
import {DolmenLend} from "../src/lend/DolmenLend.sol";
import {LendAdministration} from "../src/lend/LendAdministration.sol";
import {LendCustody} from "../src/lend/LendCustody.sol";
import {LendProxy} from "../src/lend/LendProxy.sol";
import {LendTreasury} from "../src/lend/LendTreasury.sol";
import {BPS_SCALE, RiskParameters, SATOSHIS_PER_COIN} from "../src/lend/LendTypes.sol";
import {LoanToken} from "../src/lend/LoanToken.sol";
import {CHEATCODES} from "../src/testing/Cheatcodes.sol";
import {MockExternalChain, installMockExternalChain} from "../src/testing/MockExternalChain.sol";

uint256 constant ACCOUNT_COUNT = 3;

function selectAccount(uint256 seed) pure returns (address) {
    return address(uint160(0xA000 + (seed % ACCOUNT_COUNT)));
}

/// @dev An output that pays a deposit address, with the number of successful calls on it.
struct Payment {
    bytes32 outputId;
    bytes32 txid;
    address account;
    uint64 value;
    uint256 claimCount;
    uint256 payoutCount;
    /// Whether its last spend was the payment of its payout.
    bool isPaid;
}

/// @notice A deployment of Dolmen Lend, and the fuzzer's actions on the external chain and the clock.
abstract contract LendEnvironment {
    address internal constant OPERATOR = address(0xB000);
    uint16 internal constant LOAN_TO_VALUE_BPS = 7000;
    uint16 internal constant THRESHOLD_BPS = 8000;
    uint16 internal constant BONUS_BPS = 500;
    uint64 internal constant MIN_DEPOSIT_VALUE = 10_000;
    bytes internal constant CUSTODIAN_KEY = hex"0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798";

    MockExternalChain public chain = installMockExternalChain();
    LoanToken public token = new LoanToken(address(this));
    /// @dev These four have the address of the proxy.
    DolmenLend public lend;
    LendCustody public custody;
    LendAdministration public administration;
    LendTreasury public treasury;
    address internal _treasuryModule = CHEATCODES.deployCode("LendTreasury.sol", abi.encode(6));
    address internal _administrationModule = CHEATCODES.deployCode("LendAdministration.sol", abi.encode(_treasuryModule));
    address internal _custodyModule = CHEATCODES.deployCode("LendCustody.sol", abi.encode(_administrationModule));
    Payment[] internal _payments;

    constructor() {
        address implementation = CHEATCODES.deployCode("DolmenLend.sol", abi.encode(_custodyModule));
        address proxy = address(new LendProxy(implementation, _encodeInitializer()));
        (lend, custody, administration) = (DolmenLend(proxy), LendCustody(proxy), LendAdministration(proxy));
        treasury = LendTreasury(proxy);
        for (uint256 index; index <= ACCOUNT_COUNT; ++index) {
            address holder = index < ACCOUNT_COUNT ? selectAccount(index) : OPERATOR;
            token.mint(holder, type(uint96).max);
            CHEATCODES.prank(holder);
            token.approve(address(lend), type(uint256).max);
        }
        chain.mineBlocks(1);
    }

    function payDepositAddress(uint256 accountSeed, uint256 valueSeed, uint256 blockCountSeed) public {
        (address account, bytes32 txid) = (selectAccount(accountSeed), keccak256(abi.encode(_payments.length)));
        uint64 value = MIN_DEPOSIT_VALUE + uint64(valueSeed % SATOSHIS_PER_COIN);
        bytes32 outputId = chain.addOutput(txid, 0, value, lend.getDepositScript(account, 0));
        _payments.push(Payment(outputId, txid, account, value, 0, 0, false));
        chain.mineBlocks(blockCountSeed % 8);
    }

    function reorganizeChain(uint256 depthSeed) external {
        chain.reorganizeChain(uint32(Math.min(1 + (depthSeed % 16), chain.getPin().height)));
    }

    /// @notice Spends an unspent output, by the payment of its payout or by a theft, or mines an orphaned output again.
    function changeOutputStatus(uint256 paymentSeed, bool isTheft) external {
        Payment storage payment = _selectPayment(paymentSeed);
        IExternalChain.Status status = chain.getOutputById(payment.outputId).status;
        if (status == IExternalChain.Status.UNSPENT) {
            chain.spendOutput(payment.outputId);
            payment.isPaid = payment.payoutCount != 0 && !isTheft;
            if (payment.isPaid) chain.addOutput(custody.getPayment(payment.outputId).txid, 1, 240, hex"51024e73");
        }
        if (status == IExternalChain.Status.ABSENT) {
            chain.addOutput(payment.txid, 0, payment.value, lend.getDepositScript(payment.account, 0));
        }
    }

    function advanceTime(uint256 secondsSeed) external {
        chain.setSuperfinalHeight(uint64(block.number));
        CHEATCODES.roll(block.number + 1);
        CHEATCODES.warp(block.timestamp + (secondsSeed % 30 days));
        chain.mineBlocks(1);
    }

    function listPayments() external view returns (Payment[] memory) {
        return _payments;
    }

    function _callLend(address sender, bytes memory input) internal returns (bool succeeded) {
        address recipient = address(lend);
        CHEATCODES.prank(sender);
        (succeeded, ) = recipient.call(input);
    }

    /// @dev It favors the last payments, which reorgs can still remove, and the first, which claims evict.
    function _selectPayment(uint256 seed) internal view returns (Payment storage) {
        (uint256 choice, uint256 offset) = (seed % 4, seed / 4);
        if (choice < 2) return _payments[_payments.length - 1 - (offset % 6)];
        return _payments[offset % (choice == 2 ? 3 : _payments.length)];
    }

    function _getSpendableValue(bytes32 outputId) internal view returns (uint256) {
        IExternalChain.Output memory output = chain.getOutputById(outputId);
        return output.status == IExternalChain.Status.UNSPENT && output.confirmations >= 6 ? output.value : 0;
    }

    function _getMarketValue(uint256 satoshis, uint256 shareBps) internal view returns (uint256) {
        (uint256 price, ) = administration.getPrice();
        return (satoshis * price * shareBps) / (SATOSHIS_PER_COIN * BPS_SCALE);
    }

    function _encodeInitializer() internal view returns (bytes memory) {
        return abi.encodeCall(LendAdministration.initialize, (OPERATOR, token, CUSTODIAN_KEY, _buildParameters(500)));
    }

    function _buildParameters(uint16 rateBps) internal pure returns (RiskParameters memory) {
        return RiskParameters(LOAN_TO_VALUE_BPS, THRESHOLD_BPS, BONUS_BPS, rateBps, 30, 365 days, MIN_DEPOSIT_VALUE);
    }
}
