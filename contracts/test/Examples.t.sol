// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {PaymentEscrow} from "../examples/PaymentEscrow.sol";
import {ProofOfReserves} from "../examples/ProofOfReserves.sol";
import {ExternalAddress} from "../src/ExternalAddress.sol";
import {CHEATCODES} from "../src/testing/Cheatcodes.sol";
import {MockExternalChain, installMockExternalChain} from "../src/testing/MockExternalChain.sol";

/// @notice Tests the example contracts of the manual.
contract ExamplesTest {
    string private constant ADDRESS = "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4";
    bytes private constant SCRIPT = hex"0014751e76e8199196d454941c45d1b3a323f1433bd6";
    address payable private constant BUYER = payable(address(0xb0b));
    uint64 private constant PRICE = 50_000;

    MockExternalChain private _chain;
    PaymentEscrow private _escrow;
    bytes32 private _earlierPayment;

    receive() external payable {} // solhint-disable-line no-empty-blocks

    function setUp() external {
        CHEATCODES.warp(1 days);
        _chain = installMockExternalChain();
        _chain.mineBlocks(1);
        _earlierPayment = _chain.addOutput("earlier", 0, PRICE, SCRIPT);
        _escrow = new PaymentEscrow{value: 1 ether}(BUYER, ADDRESS, ExternalAddress.Network.MAINNET, PRICE);
        _chain.mineBlocks(1);
    }

    function testReservesFollowPaymentsSpendsAndReorgs() external {
        string[] memory addresses = new string[](2);
        (addresses[0], addresses[1]) = (ADDRESS, "1BgGZ9tcN4rm9KBzDn7KprQz87SZ26SAMH");
        ProofOfReserves proof = new ProofOfReserves(addresses, ExternalAddress.Network.MAINNET);
        _chain.addOutput("legacy", 0, 7, hex"76a914751e76e8199196d454941c45d1b3a323f1433bd688ac");
        _chain.addOutput("unrelated", 0, 1000, hex"51");
        _chain.mineBlocks(4);
        assert(proof.getReserves() == PRICE);
        _chain.mineBlocks(1);
        assert(proof.getReserves() == PRICE + 7);
        _chain.spendOutput(_earlierPayment);
        assert(proof.getReserves() == 7);
        _chain.reorganizeChain(1);
        assert(proof.getReserves() == PRICE + 7);
    }

    function testReservesCountAnAddressOnce() external {
        string[] memory addresses = new string[](2);
        (addresses[0], addresses[1]) = (ADDRESS, "BC1QW508D6QEJXTDG4Y5R3ZARVARY0C5XW7KV8F3T4");
        try new ProofOfReserves(addresses, ExternalAddress.Network.MAINNET) {
            assert(false);
        } catch (bytes memory reason) {
            assert(bytes4(reason) == ProofOfReserves.RepeatedAddress.selector);
        }
    }

    function testEscrowFindsAndSettlesAConfirmedPaymentOnce() external {
        bytes32 dust = _chain.addOutput("dust", 0, PRICE - 1, SCRIPT);
        bytes32 misdirected = _chain.addOutput("misdirected", 0, PRICE, hex"51");
        assert(_escrow.findPayment() == 0);
        bytes32 payment = _chain.addOutput("payment", 0, PRICE, SCRIPT);
        assert(_escrow.findPayment() == payment);
        _chain.mineBlocks(4);
        _requireNoSettlement(payment, PaymentEscrow.NotAPayment.selector);
        _chain.mineBlocks(1);
        _requireNoSettlement(dust, PaymentEscrow.NotAPayment.selector);
        _requireNoSettlement(misdirected, PaymentEscrow.NotAPayment.selector);
        _requireNoSettlement(_earlierPayment, PaymentEscrow.NotAPayment.selector);
        _escrow.settleOrder(payment);
        assert(BUYER.balance == 1 ether);
        _requireNoSettlement(payment, PaymentEscrow.AlreadyClosed.selector);
    }

    function testEscrowPaysTheBuyerAfterTheSellerHasSpentThePayment() external {
        bytes32 payment = _chain.addOutput("payment", 0, PRICE, SCRIPT);
        _chain.spendOutputBy(payment, "sweep", 0);
        _chain.mineBlocks(36 + 144 - 1);
        assert(_escrow.findPayment() == 0 && _chain.getSpender(payment).txid == "sweep");
        _requireFailure(abi.encodeCall(PaymentEscrow.refundOrder, ()), PaymentEscrow.TooEarlyForRefund.selector);
        _escrow.settleOrder(payment);
        assert(BUYER.balance == 1 ether);
        _chain.mineBlocks(1);
        _requireFailure(abi.encodeCall(PaymentEscrow.refundOrder, ()), PaymentEscrow.AlreadyClosed.selector);
    }

    function testEscrowRefundsAfterAnOrphanedAndALatePayment() external {
        bytes32 orphaned = _chain.addOutput("orphaned", 0, PRICE, SCRIPT);
        _chain.reorganizeChain(1);
        _chain.mineBlocks(35);
        bytes32 late = _chain.addOutput("late", 0, PRICE, SCRIPT);
        _chain.mineBlocks(144);
        _requireNoSettlement(orphaned, PaymentEscrow.NotAPayment.selector);
        _requireNoSettlement(late, PaymentEscrow.NotAPayment.selector);
        _chain.setPinCaughtUpAt(1 days - 1 hours + 1);
        _requireFailure(abi.encodeCall(PaymentEscrow.refundOrder, ()), PaymentEscrow.TooEarlyForRefund.selector);
        CHEATCODES.warp(1 days + 1);
        uint256 previousBalance = address(this).balance;
        _escrow.refundOrder();
        assert(address(this).balance == previousBalance + 1 ether);
    }

    function _requireNoSettlement(bytes32 outputId, bytes4 expectedError) private {
        _requireFailure(abi.encodeCall(PaymentEscrow.settleOrder, (outputId)), expectedError);
    }

    function _requireFailure(bytes memory input, bytes4 expectedError) private {
        (bool isSuccessful, bytes memory reason) = address(_escrow).call(input); // solhint-disable-line avoid-low-level-calls
        assert(!isSuccessful && bytes4(reason) == expectedError);
    }
}
