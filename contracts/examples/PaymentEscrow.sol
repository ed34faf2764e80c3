// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Address} from "@openzeppelin/contracts/utils/Address.sol";

import {ExternalAddress} from "../src/ExternalAddress.sol";
import {EXTERNAL_CHAIN, IExternalChain} from "../src/IExternalChain.sol";

/// @notice The seller locks native tokens, which the buyer gets for one output of `PRICE` satoshis to the seller's address.
/// @dev The address must serve only this order. Anyone may settle until the seller refunds, which is possible only
/// `SETTLEMENT_BLOCKS` after the deadline. Until then a spent payment is still in the spent window, so it still counts.
contract PaymentEscrow {
    uint32 private constant MIN_CONFIRMATIONS = 6;
    uint32 private constant PAYMENT_BLOCKS = 36;
    uint32 private constant SETTLEMENT_BLOCKS = 144;
    uint64 private constant MAX_PIN_AGE = 1 hours;

    address payable private immutable SELLER = payable(msg.sender);
    address payable private immutable BUYER;
    bytes32 private immutable SCRIPT_HASH;
    uint64 private immutable PRICE;
    uint32 private immutable ORDER_HEIGHT = EXTERNAL_CHAIN.getPin().height;

    bool private _isClosed;

    /// @param spendingTxid The transaction with which the seller has spent the payment, or zero.
    event Settled(bytes32 indexed outputId, bytes32 spendingTxid);

    error SpentWindowTooShort();
    error NotAPayment();
    error TooEarlyForRefund();
    error AlreadyClosed();

    constructor(address payable buyer, string memory sellerAddress, ExternalAddress.Network network, uint64 price) payable {
        require(EXTERNAL_CHAIN.getSpentWindow() >= PAYMENT_BLOCKS + SETTLEMENT_BLOCKS, SpentWindowTooShort());
        (BUYER, SCRIPT_HASH, PRICE) = (buyer, ExternalAddress.computeScriptHash(sellerAddress, network), price);
    }

    /// @notice Finds an unspent payment among the first 10 outputs since the order. Returns zero if there is none.
    function findPayment() external view returns (bytes32 outputId) {
        bytes32 cursor = bytes32(bytes4(ORDER_HEIGHT + 1));
        (IExternalChain.ListedOutput[] memory outputs, ) = EXTERNAL_CHAIN.listOutputs(SCRIPT_HASH, cursor, 10);
        for (uint256 index; index < outputs.length; ++index) {
            if (outputs[index].value >= PRICE) return outputs[index].outputId;
        }
    }

    /// @notice Pays the buyer. It does not ask for UNSPENT, because the seller can spend the payment at once.
    function settleOrder(bytes32 outputId) external {
        IExternalChain.Output memory output = EXTERNAL_CHAIN.getOutputById(outputId);
        bool isInTime = output.height > ORDER_HEIGHT && output.height <= ORDER_HEIGHT + PAYMENT_BLOCKS;
        require(
            isInTime && output.confirmations >= MIN_CONFIRMATIONS && output.scriptHash == SCRIPT_HASH && output.value >= PRICE,
            NotAPayment()
        );
        emit Settled(outputId, EXTERNAL_CHAIN.getSpender(outputId).txid);
        _closeOrder(BUYER);
    }

    /// @notice Returns the tokens to the seller. An empty balance would not show that nobody paid, so only time allows it.
    function refundOrder() external {
        require(EXTERNAL_CHAIN.getPin().height > ORDER_HEIGHT + PAYMENT_BLOCKS + SETTLEMENT_BLOCKS, TooEarlyForRefund());
        // After a stall the pin can pass the settlement period at once, so the buyer gets more time.
        require(uint256(EXTERNAL_CHAIN.getPinCaughtUpAt(MAX_PIN_AGE)) + MAX_PIN_AGE <= block.timestamp, TooEarlyForRefund());
        _closeOrder(SELLER);
    }

    function _closeOrder(address payable recipient) private {
        require(!_isClosed, AlreadyClosed());
        _isClosed = true;
        Address.sendValue(recipient, address(this).balance);
    }
}
