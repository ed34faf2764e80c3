// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Arrays} from "@openzeppelin/contracts/utils/Arrays.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {EnumerableSet} from "@openzeppelin/contracts/utils/structs/EnumerableSet.sol";

import {LendTimelock} from "./LendTimelock.sol";
import {BPS_SCALE, PRICE_RANGE_COUNT} from "./LendTypes.sol";

/// @notice What the price feeds report: the price of a coin, and the fee rate of the external chain.
/// @dev The price is *disputed* while the reports contradict it, or after it has lost the reports that it rested on. Nothing
/// that needs a price succeeds then.
abstract contract LendPrices is LendTimelock {
    using EnumerableSet for EnumerableSet.AddressSet;

    /// @dev The time for which the bound on a price change holds, however many updates it has.
    uint256 private constant PRICE_PERIOD = 1 hours;
    uint256 private constant APPROVAL_PERIOD = 1 hours;
    uint256 private constant MAX_FEEDERS = 15;
    /// @dev A report contradicts a price if the lower of the two is below this share of the higher.
    uint256 private constant MIN_AGREEMENT_BPS = 9500;
    /// @dev A report outvotes a contradicting one that is at most this much newer.
    uint256 private constant CONFIRMATION_PERIOD = 1 minutes;

    event MaxPriceChangeUpdated(uint16 maxChangeBps);
    event PriceQuorumUpdated(uint8 quorum);
    event PriceReported(address indexed feeder, uint256 price);
    event PriceUpdated(uint256 price);
    /// @notice The change from `referencePrice` exceeds the bound. The last price stays, and is disputed.
    event PriceRefused(uint256 price, uint256 referencePrice);
    event PriceDisputeUpdated(bool isDisputed);
    event ForcedPriceApproved(address indexed feeder, uint256 price);
    event FeeRateReported(address indexed feeder, uint16 feeRate);
    event FeeRateUpdated(uint16 feeRate, uint16 minFeeRate, uint16 maxFeeRate);

    /// @dev Versions 2 to 4 revert with it. It stays in the ABI for their clients.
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

    /// @param quorum The number of feeders whose fresh reports a price or a fee rate needs. With 1, each report applies.
    function setPriceQuorum(uint8 quorum) external timelocked(DEFAULT_ADMIN_ROLE) {
        require(quorum != 0 && quorum <= MAX_FEEDERS, InvalidParameter("quorum"));
        _priceQuorum = quorum;
        emit PriceQuorumUpdated(quorum);
    }

    /// @notice Reports a price. With a quorum above 1, the median of the feeders' fresh reports applies.
    /// The change from every price that applied during the last hour is bounded. A larger one emits `PriceRefused`.
    /// @param price Base units of the loan token per coin.
    function setPrice(uint256 price) external onlyRole(PRICE_FEED_ROLE) {
        PriceReport memory report = _createReport(price);
        if (_priceQuorum > 1) {
            _addFeeder(msg.sender);
            _priceReports[msg.sender] = report;
            emit PriceReported(msg.sender, price);
            _applyMedianPrice();
        } else {
            // The first price is that of the deployment, and outlasts the deployer's role.
            _applyBoundedPrice(report, _price == 0 ? address(0) : msg.sender, false);
        }
    }

    /// @notice Lets an admin force `price` once during the next hour. It replaces any earlier approval.
    function approveForcedPrice(uint256 price) external onlyRole(PRICE_FEED_ROLE) {
        (_forcedPriceApprover, _forcedPriceApproval) = (msg.sender, _createReport(price));
        emit ForcedPriceApproved(msg.sender, price);
    }

    /// @notice Sets a price outside the bound, after which no earlier price or report counts. It needs the approval
    /// of another feeder, unless the caller is a feeder, the quorum is 1 and the timelock is disabled.
    function forcePrice(uint256 price) external onlyRole(DEFAULT_ADMIN_ROLE) {
        PriceReport memory report = _createReport(price);
        bool isApproved = _forcedPriceApproval.price == price &&
            block.timestamp < _forcedPriceApproval.reportedAt + APPROVAL_PERIOD &&
            _forcedPriceApprover != msg.sender &&
            hasRole(PRICE_FEED_ROLE, _forcedPriceApprover);
        bool isSoleOperator = _priceQuorum < 2 && _timelockDelay == 0 && hasRole(PRICE_FEED_ROLE, msg.sender);
        require(isApproved || isSoleOperator, ForcedPriceNotApproved(price));
        delete _forcedPriceApproval;
        delete _priceRanges;
        for (uint256 index; index < _feeders.length(); ++index) delete _priceReports[_feeders.at(index)];
        _applyPrice(report, address(0), false);
    }

    /// @notice Reports the rate of the payouts that are created from now on, in satoshis for each virtual byte. With a
    /// quorum above 1, the median of the feeders' fresh reports applies.
    function setFeeRate(uint16 feeRate) external onlyRole(PRICE_FEED_ROLE) {
        (, uint16 minFeeRate, uint16 maxFeeRate) = getFeeRate();
        require(minFeeRate <= feeRate && feeRate <= maxFeeRate, FeeRateOutOfBounds(feeRate, minFeeRate, maxFeeRate));
        _addFeeder(msg.sender);
        _feeRateReports[msg.sender] = _createReport(feeRate);
        if (_priceQuorum < 2) return _applyFeeRate(feeRate);
        emit FeeRateReported(msg.sender, feeRate);
        _applyMedianFeeRate(_getFeeRate());
    }

    /// @notice It moves the current rate into the bounds.
    function setFeeRateBounds(uint16 minFeeRate, uint16 maxFeeRate) external timelocked(DEFAULT_ADMIN_ROLE) {
        require(minFeeRate != 0 && minFeeRate <= maxFeeRate, InvalidParameter("minFeeRate"));
        (_minFeeRate, _maxFeeRate) = (minFeeRate, maxFeeRate);
        _applyFeeRate(_getFeeRate());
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

    function isPriceDisputed() external view returns (bool) {
        return _isPriceDisputed;
    }

    /// @return feeRate The last report of `feeder`, or 0.
    /// @return age Its age in seconds. It counts up to `maxPriceAge`.
    function getFeeRateReport(address feeder) external view returns (uint16 feeRate, uint64 age) {
        PriceReport storage report = _feeRateReports[feeder];
        return (uint16(report.price), uint64(block.timestamp - report.reportedAt));
    }

    function getFeeRate() public view returns (uint16 feeRate, uint16 minFeeRate, uint16 maxFeeRate) {
        return (_getFeeRate(), _getMinFeeRate(), _getMaxFeeRate());
    }

    function _grantRole(bytes32 role, address account) internal override returns (bool) {
        if (role == PRICE_FEED_ROLE) _addFeeder(account);
        return super._grantRole(role, account);
    }

    /// @dev Neither the price nor the fee rate keeps an effect of a revoked feeder's reports.
    function _revokeRole(bytes32 role, address account) internal virtual override returns (bool isRevoked) {
        isRevoked = super._revokeRole(role, account);
        if (!isRevoked || role != PRICE_FEED_ROLE) return isRevoked;
        bool hasReported = _feeders.remove(account) && _priceQuorum > 1 && _isFresh(_priceReports[account]);
        delete _priceReports[account];
        delete _feeRateReports[account];
        if (account == _priceSetter || (hasReported && !_applyMedianPrice())) _setPriceDisputed(true);
        _resetFeeRate();
    }

    /// @dev Applies the median of the fresh reports, or else the default.
    function _resetFeeRate() internal {
        _applyMedianFeeRate(DEFAULT_FEE_RATE);
    }

    /// @dev Without a feeder that the quorum needs, nobody could liquidate until a new one has passed the timelock.
    /// Any feeder with a fresh report may be needed, because the reports do not show whether the others still run.
    function _isProtected(bytes32 role, address account) internal view override returns (bool) {
        if (role != PRICE_FEED_ROLE) return super._isProtected(role, account);
        if (_priceQuorum < 2 || !_feeders.contains(account)) return false;
        return _feeders.length() <= _priceQuorum || _isFresh(_priceReports[account]);
    }

    function _addFeeder(address account) private {
        if (_feeders.add(account)) require(_feeders.length() <= MAX_FEEDERS, TooManyFeeders(MAX_FEEDERS));
    }

    /// @dev Between the two middle reports of an even count, the median is the nearest to the current price, so that half of
    /// the feeders cannot move the price. They cannot hold it either: a gap beyond the liquidation threshold is a dispute.
    function _applyMedianPrice() private returns (bool hasQuorum) {
        (uint256 lower, uint256 upper, uint48 reportedAt) = _findMiddleReports(_priceReports);
        if (lower == 0) return false;
        uint256 price = _clamp(_price, lower, upper);
        bool isDisputed = lower * BPS_SCALE < upper * _parameters.liquidationThresholdBps || !_confirmPrice(price);
        _applyBoundedPrice(PriceReport(uint96(price), reportedAt), address(0), isDisputed);
        return true;
    }

    /// @dev The last report of a feeder that has stopped stays fresh, and could give one stolen key the majority for an earlier
    /// price. So this deletes each contradicting report after which a quorum has agreed with `price`.
    /// @return isConfirmed Whether a quorum has agreed since shortly before the last contradicting report.
    function _confirmPrice(uint256 price) private returns (bool isConfirmed) {
        uint256 feederCount = _feeders.length();
        uint256[] memory agreementTimes = new uint256[](feederCount);
        for (uint256 index; index < feederCount; ++index) {
            PriceReport storage report = _priceReports[_feeders.at(index)];
            if (_isFresh(report) && _isAgreeing(report.price, price)) agreementTimes[index] = report.reportedAt;
        }
        Arrays.sort(agreementTimes);
        uint256 agreedAt = agreementTimes[feederCount - _priceQuorum];
        isConfirmed = true;
        for (uint256 index; index < feederCount; ++index) {
            address feeder = _feeders.at(index);
            PriceReport storage report = _priceReports[feeder];
            if (!_isFresh(report) || _isAgreeing(report.price, price)) continue;
            if (report.reportedAt < agreedAt) delete _priceReports[feeder];
            else if (report.reportedAt > agreedAt + CONFIRMATION_PERIOD) isConfirmed = false;
        }
    }

    /// @dev It does not revert for a change beyond the bound, because that would also undo the dispute.
    function _applyBoundedPrice(PriceReport memory report, address setter, bool isDisputed) private {
        uint256 referencePrice = _findViolatedReference(report.price);
        if (referencePrice != 0) {
            emit PriceRefused(report.price, referencePrice);
            return _setPriceDisputed(true);
        }
        if (_price != 0) _recordReplacedPrice(_price);
        _applyPrice(report, setter, isDisputed);
    }

    function _applyPrice(PriceReport memory report, address setter, bool isDisputed) private {
        (_price, _priceUpdatedAt) = (report.price, report.reportedAt);
        if (_priceSetter != setter) _priceSetter = setter;
        emit PriceUpdated(report.price);
        _setPriceDisputed(isDisputed);
        if (!_hasVault) return;
        _coverNewLoans();
        _updateInterestRate();
    }

    function _setPriceDisputed(bool isDisputed) private {
        if (isDisputed == _isPriceDisputed) return;
        _isPriceDisputed = isDisputed;
        emit PriceDisputeUpdated(isDisputed);
    }

    /// @param feeRate Applies without a quorum, and selects the median between two middle reports.
    function _applyMedianFeeRate(uint256 feeRate) private {
        (uint256 lower, uint256 upper, ) = _findMiddleReports(_feeRateReports);
        if (lower != 0) feeRate = _clamp(feeRate, lower, upper);
        if (feeRate != _getFeeRate()) _applyFeeRate(feeRate);
    }

    function _applyFeeRate(uint256 feeRate) private {
        (uint16 minFeeRate, uint16 maxFeeRate) = (_getMinFeeRate(), _getMaxFeeRate());
        _feeRate = uint16(_clamp(feeRate, minFeeRate, maxFeeRate));
        emit FeeRateUpdated(_feeRate, minFeeRate, maxFeeRate);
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

    /// @return lower 0 without a quorum of fresh reports. For an odd count it equals `upper`.
    /// @return upper The higher of the two middle reports.
    /// @return reportedAt The time of the report that completes the quorum of the newest.
    function _findMiddleReports(
        mapping(address feeder => PriceReport) storage reports
    ) private view returns (uint256 lower, uint256 upper, uint48 reportedAt) {
        (uint256 feederCount, uint256 quorum) = (_feeders.length(), Math.max(1, _priceQuorum));
        (uint256[] memory prices, uint256[] memory times) = (new uint256[](feederCount), new uint256[](feederCount));
        uint256 freshCount;
        for (uint256 index; index < feederCount; ++index) {
            PriceReport storage report = reports[_feeders.at(index)];
            if (!_isFresh(report)) continue;
            (prices[index], times[index]) = (report.price, report.reportedAt);
            ++freshCount;
        }
        if (freshCount < quorum) return (0, 0, 0);
        // The zeros of the stale reports sort first.
        Arrays.sort(prices);
        Arrays.sort(times);
        lower = prices[feederCount - freshCount + (freshCount - 1) / 2];
        upper = prices[feederCount - freshCount + freshCount / 2];
        reportedAt = uint48(times[feederCount - quorum]);
    }

    function _isFresh(PriceReport storage report) private view returns (bool) {
        return report.price != 0 && block.timestamp - report.reportedAt <= _parameters.maxPriceAge;
    }

    function _isExpired(PriceRange storage range) private view returns (bool) {
        return block.timestamp >= range.expiresAt;
    }

    /// @return A price of the last hour from which the change to `price` exceeds the bound, or 0.
    function _findViolatedReference(uint256 price) private view returns (uint256) {
        (uint256 lowest, uint256 highest) = (_price, _price);
        for (uint256 index; index < PRICE_RANGE_COUNT; ++index) {
            PriceRange storage range = _priceRanges[index];
            if (!_isExpired(range)) (lowest, highest) = (Math.min(lowest, range.lowest), Math.max(highest, range.highest));
        }
        if (price * BPS_SCALE < highest * _minPriceRatioBps) return highest;
        return lowest * BPS_SCALE < price * _minPriceRatioBps ? lowest : 0;
    }

    function _isAgreeing(uint256 first, uint256 second) private pure returns (bool) {
        return Math.min(first, second) * BPS_SCALE >= Math.max(first, second) * MIN_AGREEMENT_BPS;
    }

    function _clamp(uint256 value, uint256 lower, uint256 upper) private pure returns (uint256) {
        return Math.min(Math.max(value, lower), upper);
    }
}
