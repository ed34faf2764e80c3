// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";

import {LendPaymentVersions} from "./LendPaymentVersions.sol";
import {BPS_SCALE, PRICE_RANGE_COUNT, RiskParameters} from "./LendTypes.sol";

/// @notice Functions of `DolmenLend` that write its storage, and exceed its limit of code size.
/// @dev The constructor of each implementation creates one. The implementation checks the sender's role, and then uses
/// DELEGATECALL. A direct call changes only the module's own storage, which nothing reads.
contract LendModule is LendPaymentVersions {
    /// @dev The time for which the bound on a price change holds, however many updates it has.
    uint256 private constant PRICE_PERIOD = 1 hours;

    function initialize(address operator, IERC20 token, bytes calldata publicKey, RiskParameters calldata parameters) external {
        require(operator != address(0), InvalidParameter("operator"));
        require(address(token).code.length != 0, InvalidParameter("token"));
        _token = token;
        _indexNextPayout();
        addCustodianKey(publicKey);
        setParameters(parameters);
    }

    function addAccounts(address[] calldata accounts) external {
        for (uint256 index; index < accounts.length; ++index) _addAccount(accounts[index]);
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
