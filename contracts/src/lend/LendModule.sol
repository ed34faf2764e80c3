// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";

import {LendBase} from "./LendBase.sol";
import {BPS_SCALE, DepositState, MIN_OUTPUT_VALUE, PRICE_RANGE_COUNT, PaymentVersion, RiskParameters} from "./LendTypes.sol";
import {PaymentEncoding} from "./PaymentEncoding.sol";

/// @notice Functions of `DolmenLend` that write its storage, and exceed its limit of code size.
/// @dev The constructor of each implementation creates one. The implementation checks the sender's role, and then uses
/// DELEGATECALL. A direct call changes only the module's own storage, which nothing reads.
contract LendModule is LendBase {
    /// @dev The time for which the bound on a price change holds, however many updates it has.
    uint256 private constant PRICE_PERIOD = 1 hours;

    function initialize(address operator, IERC20 token, bytes calldata publicKey, RiskParameters calldata parameters) external {
        require(operator != address(0), InvalidParameter("operator"));
        require(address(token).code.length != 0, InvalidParameter("token"));
        _token = token;
        addCustodianKey(publicKey);
        setParameters(parameters);
    }

    function replaceParameters(bytes32 expectedHash, RiskParameters calldata parameters) external {
        require(keccak256(abi.encode(_parameters)) == expectedHash, ParametersChanged());
        setParameters(parameters);
    }

    function setKeyRetired(uint8 keyVersion, bool retired) external {
        require(keyVersion < _custodianKeys.length - 1, InvalidParameter("keyVersion"));
        _isKeyRetired[keyVersion] = retired;
        emit KeyRetirementUpdated(keyVersion, retired);
    }

    function setMaxPriceChange(uint16 maxChangeBps) external {
        require(maxChangeBps != 0 && maxChangeBps <= BPS_SCALE, InvalidParameter("maxChangeBps"));
        _minPriceRatioBps = uint16(BPS_SCALE - maxChangeBps);
        emit MaxPriceChangeUpdated(maxChangeBps);
    }

    function setPrice(uint256 price) external {
        if (_price != 0) _recordReplacedPrice(_price);
        _setPrice(price);
        for (uint256 index; index < PRICE_RANGE_COUNT; ++index) {
            PriceRange storage range = _priceRanges[index];
            if (_isExpired(range)) continue;
            _requireBoundedChange(price, range.lowest);
            _requireBoundedChange(price, range.highest);
        }
    }

    function forcePrice(uint256 price) external {
        _setPrice(price);
        delete _priceRanges;
    }

    function registerPayments(PaymentVersion[] calldata versions) external {
        for (uint256 index; index < versions.length; ++index) _registerPayment(versions[index]);
    }

    function setParameters(RiskParameters calldata parameters) public {
        uint256 threshold = parameters.liquidationThresholdBps;
        require(parameters.loanToValueBps <= threshold, InvalidParameter("loanToValueBps"));
        // At the threshold the collateral must cover the bonus, or every liquidation leaves bad debt.
        require(
            threshold != 0 && threshold * (BPS_SCALE + parameters.liquidationBonusBps) <= BPS_SCALE * BPS_SCALE,
            InvalidParameter("liquidationThresholdBps")
        );
        require(parameters.maxPinAge != 0, InvalidParameter("maxPinAge"));
        require(parameters.maxPriceAge != 0, InvalidParameter("maxPriceAge"));
        require(parameters.minDepositValue != 0, InvalidParameter("minDepositValue"));
        _cumulativeRate = _getCumulativeRate();
        _rateUpdatedAt = uint48(block.timestamp);
        _parameters = parameters;
        emit ParametersUpdated(parameters);
    }

    function addCustodianKey(bytes calldata publicKey) public {
        require(publicKey.length == 33 && (publicKey[0] == 0x02 || publicKey[0] == 0x03), InvalidCustodianKey());
        emit CustodianKeyAdded(SafeCast.toUint8(_custodianKeys.length), publicKey);
        _custodianKeys.push(publicKey);
    }

    function _registerPayment(PaymentVersion calldata version) private {
        bytes32 inputId = version.outputId;
        Payout storage payout = _payouts[inputId];
        require(
            payout.depositState == DepositState.RELEASED || payout.depositState == DepositState.SEIZED,
            InvalidParameter("outputId")
        );
        // Whatever the fee, a surplus that external nodes relay is the last output.
        bool hasSurplus = payout.surplusValue >= MIN_OUTPUT_VALUE;
        bytes memory lastScript = payout.payeeScript;
        if (hasSurplus) lastScript = _buildDepositScript(_deposits[inputId].account, payout.surplusKeyVersion);
        uint8 lastVout = hasSurplus && version.secondOutputValue != 0 ? 1 : 0;
        bytes memory outputs = lastVout == 0
            ? PaymentEncoding.encodeOutput(version.firstOutputValue, lastScript)
            : bytes.concat(
                PaymentEncoding.encodeOutput(version.firstOutputValue, payout.payeeScript),
                PaymentEncoding.encodeOutput(version.secondOutputValue, lastScript)
            );
        bytes32 txid = PaymentEncoding.computeTxid(_getTxid(inputId), uint32(uint256(inputId)), lastVout + 1, outputs);
        // The payouts of conflicting outputs are copies of one payout, so they have the same shares.
        bytes32 parentId = _shareIds[inputId] == 0 ? inputId : _shareIds[inputId];
        if (_earlierCreditIds[parentId] != 0) parentId = _earlierCreditIds[parentId];
        for (uint256 vout; vout <= lastVout; ++vout) {
            bytes32 outputId = bytes32(bytes28(txid)) | bytes32(vout);
            bytes32 shareId = keccak256(abi.encode(parentId, hasSurplus && vout == lastVout));
            if (_deposits[outputId].account == address(0)) _shareIds[outputId] = shareId;
            else if (_creditedOutputIds[shareId] == 0) _linkEarlierCredit(outputId, shareId);
        }
    }

    /// @dev Gives the credit of `shareId` to an output that was claimed before its registration, or to its last successor.
    /// A second such output stays an independent deposit, because a loan may already depend on it.
    function _linkEarlierCredit(bytes32 outputId, bytes32 shareId) private {
        while (_payouts[outputId].depositState == DepositState.MIGRATED) {
            Payout storage migration = _payouts[outputId];
            uint256 value = _deposits[outputId].value - migration.migrationFee;
            bytes memory output = PaymentEncoding.encodeOutput(value, migration.payeeScript);
            bytes32 successorId = bytes28(PaymentEncoding.computeTxid(_getTxid(outputId), uint32(uint256(outputId)), 1, output));
            (_shareIds[outputId], _successorIds[outputId]) = (shareId, successorId);
            outputId = successorId;
        }
        (_shareIds[outputId], _creditedOutputIds[shareId], _earlierCreditIds[shareId]) = (shareId, outputId, outputId);
    }

    function _setPrice(uint256 price) private {
        require(price != 0 && price <= type(uint96).max, InvalidParameter("price"));
        _price = uint96(price);
        _priceUpdatedAt = uint48(block.timestamp);
        emit PriceUpdated(price);
    }

    function _recordReplacedPrice(uint96 price) private {
        PriceRange storage range = _priceRanges[(block.timestamp / (PRICE_PERIOD / (PRICE_RANGE_COUNT - 1))) % PRICE_RANGE_COUNT];
        bool isExpired = _isExpired(range);
        if (isExpired || price < range.lowest) range.lowest = price;
        if (isExpired || price > range.highest) range.highest = price;
        range.expiresAt = uint64(block.timestamp + PRICE_PERIOD);
    }

    function _isExpired(PriceRange storage range) private view returns (bool) {
        return block.timestamp >= range.expiresAt;
    }

    function _requireBoundedChange(uint256 price, uint256 referencePrice) private view {
        (uint256 lower, uint256 higher) = price < referencePrice ? (price, referencePrice) : (referencePrice, price);
        require(lower * BPS_SCALE >= higher * _minPriceRatioBps, PriceChangeTooLarge(price, referencePrice));
    }
}
