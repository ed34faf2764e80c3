// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Arrays} from "@openzeppelin/contracts/utils/Arrays.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {EnumerableSet} from "@openzeppelin/contracts/utils/structs/EnumerableSet.sol";

import {LendAccounting} from "./LendAccounting.sol";
import {BPS_SCALE, PRICE_RANGE_COUNT} from "./LendTypes.sol";

/// @notice What the price feeds report: the price of a coin, and the fee rate of the external chain.
abstract contract LendPrices is LendAccounting {
    using EnumerableSet for EnumerableSet.AddressSet;

    /// @dev The time for which the bound on a price change holds, however many updates it has.
    uint256 private constant PRICE_PERIOD = 1 hours;
    uint256 private constant APPROVAL_PERIOD = 1 hours;
    uint256 private constant MAX_FEEDERS = 15;
    uint16 private constant DEFAULT_MIN_FEE_RATE = 1;

    event MaxPriceChangeUpdated(uint16 maxChangeBps);
    event PriceQuorumUpdated(uint8 quorum);
    event PriceReported(address indexed feeder, uint256 price);
    event PriceUpdated(uint256 price);
    event ForcedPriceApproved(address indexed feeder, uint256 price);
    event FeeRateUpdated(uint16 feeRate, uint16 minFeeRate, uint16 maxFeeRate);

    error PriceChangeTooLarge(uint256 price, uint256 referencePrice);
    error ForcedPriceNotApproved(uint256 price);
    error TooManyFeeders(uint256 maxCount);
    error FeeRateOutOfBounds(uint16 feeRate, uint16 minFeeRate, uint16 maxFeeRate);

    /// @param maxChangeBps The largest difference of two prices, as a share of the higher. 100% is no bound.
    function setMaxPriceChange(uint16 maxChangeBps) external timelocked(DEFAULT_ADMIN_ROLE) {
        require(maxChangeBps != 0 && maxChangeBps <= BPS_SCALE, InvalidParameter("maxChangeBps"));
        _minPriceRatioBps = uint16(BPS_SCALE - maxChangeBps);
        emit MaxPriceChangeUpdated(maxChangeBps);
    }

    /// @param quorum The number of feeders whose fresh reports a price needs. With 1, each report sets the price.
    function setPriceQuorum(uint8 quorum) external timelocked(DEFAULT_ADMIN_ROLE) {
        require(quorum != 0 && quorum <= MAX_FEEDERS, InvalidParameter("quorum"));
        _priceQuorum = quorum;
        emit PriceQuorumUpdated(quorum);
    }

    /// @notice Reports a price. With a quorum above 1, the median of the feeders' fresh reports applies.
    /// The change from every price that applied during the last hour is bounded.
    /// @param price Base units of the loan token per coin.
    function setPrice(uint256 price) external onlyRole(PRICE_FEED_ROLE) {
        PriceReport memory report = _createReport(price);
        if (_priceQuorum > 1) {
            _feeders.add(msg.sender);
            require(_feeders.length() <= MAX_FEEDERS, TooManyFeeders(MAX_FEEDERS));
            _priceReports[msg.sender] = report;
            emit PriceReported(msg.sender, price);
            report = _computeMedian();
            if (report.price == 0) return;
        }
        if (_price != 0) _recordReplacedPrice(_price);
        for (uint256 index; index < PRICE_RANGE_COUNT; ++index) {
            PriceRange storage range = _priceRanges[index];
            if (_isExpired(range)) continue;
            _requireBoundedChange(report.price, range.lowest);
            _requireBoundedChange(report.price, range.highest);
        }
        _applyPrice(report);
    }

    /// @notice Lets an admin force `price` once during the next hour. It replaces any earlier approval.
    function approveForcedPrice(uint256 price) external onlyRole(PRICE_FEED_ROLE) {
        (_forcedPriceApprover, _forcedPriceApproval) = (msg.sender, _createReport(price));
        emit ForcedPriceApproved(msg.sender, price);
    }

    /// @notice Sets a price outside the bound, after which no earlier price or report counts. It needs the approval
    /// of another feeder, unless the caller is a feeder and the quorum is 1.
    function forcePrice(uint256 price) external onlyRole(DEFAULT_ADMIN_ROLE) {
        PriceReport memory report = _createReport(price);
        bool isApproved = _forcedPriceApproval.price == price &&
            block.timestamp < _forcedPriceApproval.reportedAt + APPROVAL_PERIOD &&
            _forcedPriceApprover != msg.sender &&
            hasRole(PRICE_FEED_ROLE, _forcedPriceApprover);
        require(isApproved || (_priceQuorum < 2 && hasRole(PRICE_FEED_ROLE, msg.sender)), ForcedPriceNotApproved(price));
        delete _forcedPriceApproval;
        delete _priceRanges;
        _feeders.clear();
        _applyPrice(report);
    }

    /// @notice The rate of the payouts that are created from now on, in satoshis for each virtual byte.
    function setFeeRate(uint16 feeRate) external onlyRole(PRICE_FEED_ROLE) {
        (, uint16 minFeeRate, uint16 maxFeeRate) = getFeeRate();
        require(minFeeRate <= feeRate && feeRate <= maxFeeRate, FeeRateOutOfBounds(feeRate, minFeeRate, maxFeeRate));
        _feeRate = feeRate;
        emit FeeRateUpdated(feeRate, minFeeRate, maxFeeRate);
    }

    /// @notice It moves the current rate into the bounds.
    function setFeeRateBounds(uint16 minFeeRate, uint16 maxFeeRate) external timelocked(DEFAULT_ADMIN_ROLE) {
        require(minFeeRate != 0 && minFeeRate <= maxFeeRate, InvalidParameter("minFeeRate"));
        (_feeRate, _minFeeRate, _maxFeeRate) = (uint16(_clamp(_getFeeRate(), minFeeRate, maxFeeRate)), minFeeRate, maxFeeRate);
        emit FeeRateUpdated(_feeRate, minFeeRate, maxFeeRate);
    }

    function getMaxPriceChange() external view returns (uint16 maxChangeBps) {
        return uint16(BPS_SCALE - _minPriceRatioBps);
    }

    function getPriceQuorum() external view returns (uint8) {
        return _priceQuorum == 0 ? 1 : _priceQuorum;
    }

    /// @return price The last price, which may be stale.
    /// @return age The seconds since it was set. For a median, the age of the report that completes the quorum of the newest.
    function getPrice() external view returns (uint256 price, uint64 age) {
        return (_price, uint64(block.timestamp - _priceUpdatedAt));
    }

    function getFeeRate() public view returns (uint16 feeRate, uint16 minFeeRate, uint16 maxFeeRate) {
        return (_getFeeRate(), _minFeeRate == 0 ? DEFAULT_MIN_FEE_RATE : _minFeeRate, _getMaxFeeRate());
    }

    function _revokeRole(bytes32 role, address account) internal override returns (bool) {
        if (role == PRICE_FEED_ROLE) _feeders.remove(account);
        return super._revokeRole(role, account);
    }

    function _applyPrice(PriceReport memory report) private {
        (_price, _priceUpdatedAt) = (report.price, report.reportedAt);
        emit PriceUpdated(report.price);
        if (_hasVault) updateInterestRate();
    }

    function _recordReplacedPrice(uint96 price) private {
        PriceRange storage range = _priceRanges[(block.timestamp / (PRICE_PERIOD / (PRICE_RANGE_COUNT - 1))) % PRICE_RANGE_COUNT];
        bool isExpired = _isExpired(range);
        if (isExpired || price < range.lowest) range.lowest = price;
        if (isExpired || price > range.highest) range.highest = price;
        range.expiresAt = uint64(block.timestamp + PRICE_PERIOD);
    }

    function _createReport(uint256 price) private view returns (PriceReport memory) {
        require(price != 0 && price <= type(uint96).max, InvalidParameter("price"));
        return PriceReport(uint96(price), uint48(block.timestamp));
    }

    /// @dev Its price is 0 without a quorum of fresh reports. Between the two middle reports of an even count, it is the
    /// nearest to the current price, so that half of the feeders cannot move the price.
    function _computeMedian() private view returns (PriceReport memory median) {
        uint256 feederCount = _feeders.length();
        (uint256[] memory prices, uint256[] memory times) = (new uint256[](feederCount), new uint256[](feederCount));
        uint256 freshCount;
        for (uint256 index; index < feederCount; ++index) {
            PriceReport storage report = _priceReports[_feeders.at(index)];
            if (block.timestamp - report.reportedAt > _parameters.maxPriceAge) continue;
            (prices[index], times[index]) = (report.price, report.reportedAt);
            ++freshCount;
        }
        if (freshCount < _priceQuorum) return median;
        // The zeros of the stale reports sort first.
        Arrays.sort(prices);
        Arrays.sort(times);
        uint256 lower = prices[feederCount - freshCount + (freshCount - 1) / 2];
        uint256 upper = prices[feederCount - freshCount + freshCount / 2];
        return PriceReport(uint96(_clamp(_price, lower, upper)), uint48(times[feederCount - _priceQuorum]));
    }

    function _isExpired(PriceRange storage range) private view returns (bool) {
        return block.timestamp >= range.expiresAt;
    }

    function _requireBoundedChange(uint256 price, uint256 referencePrice) private view {
        (uint256 lower, uint256 higher) = price < referencePrice ? (price, referencePrice) : (referencePrice, price);
        require(lower * BPS_SCALE >= higher * _minPriceRatioBps, PriceChangeTooLarge(price, referencePrice));
    }

    function _clamp(uint256 value, uint256 lower, uint256 upper) private pure returns (uint256) {
        return Math.min(Math.max(value, lower), upper);
    }
}
