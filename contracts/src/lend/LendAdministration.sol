// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {AccessControlUpgradeable} from "@openzeppelin/contracts-upgradeable/access/AccessControlUpgradeable.sol";
import {PausableUpgradeable} from "@openzeppelin/contracts-upgradeable/utils/PausableUpgradeable.sol";
import {IERC20, SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";

import {EXTERNAL_CHAIN} from "../IExternalChain.sol";
import {LendStorage} from "./LendStorage.sol";
import {BPS_SCALE, PRICE_RANGE_COUNT, RiskParameters} from "./LendTypes.sol";

/// @notice The operator's functions: parameters, custodian keys, the price feed, the pool and pausing.
abstract contract LendAdministration is LendStorage, AccessControlUpgradeable, PausableUpgradeable {
    using SafeERC20 for IERC20;

    bytes32 public constant PRICE_FEED_ROLE = keccak256("PRICE_FEED_ROLE");
    bytes32 public constant TREASURER_ROLE = keccak256("TREASURER_ROLE");
    bytes32 public constant PAUSER_ROLE = keccak256("PAUSER_ROLE");
    bytes32 public constant UPGRADER_ROLE = keccak256("UPGRADER_ROLE");

    uint8 private constant VERSION = 3;
    /// @dev The last version whose storage needs initialization.
    uint8 private constant STORAGE_VERSION = 2;
    /// @dev The time for which the bound on a price change holds, however many updates it has.
    uint256 private constant PRICE_PERIOD = 1 hours;
    uint16 private constant DEFAULT_MIN_PRICE_RATIO_BPS = 5000;

    event ParametersUpdated(RiskParameters parameters);
    event CustodianKeyAdded(uint8 indexed keyVersion, bytes publicKey);
    event PriceUpdated(uint256 price);
    event MaxPriceChangeUpdated(uint16 maxChangeBps);
    event PoolFunded(address indexed funder, uint256 amount);
    event PoolWithdrawn(address indexed recipient, uint256 amount);

    error InvalidParameter(string name);
    error ParametersChanged();
    error InvalidCustodianKey();
    error ZeroAmount();
    error StalePin(uint256 age, uint256 maxAge);
    error StalePrice(uint256 age, uint256 maxAge);
    error PriceChangeTooLarge(uint256 price, uint256 referencePrice);
    error InsufficientLiquidity(uint256 amount, uint256 poolBalance);

    /// @notice A new interest rate applies from now on, to existing loans too.
    function setParameters(RiskParameters calldata parameters) external onlyRole(DEFAULT_ADMIN_ROLE) {
        _setParameters(parameters);
    }

    /// @notice `setParameters` for a caller that has read the parameters, and must not undo a later change.
    /// @param expectedHash `keccak256(abi.encode(getParameters()))` at that read.
    function replaceParameters(bytes32 expectedHash, RiskParameters calldata parameters) external onlyRole(DEFAULT_ADMIN_ROLE) {
        require(keccak256(abi.encode(getParameters())) == expectedHash, ParametersChanged());
        _setParameters(parameters);
    }

    /// @notice Adds the next key version. Deposit addresses of earlier versions stay valid until they are retired.
    function addCustodianKey(bytes calldata publicKey) external onlyRole(DEFAULT_ADMIN_ROLE) {
        _addCustodianKey(publicKey);
    }

    /// @param maxChangeBps The largest difference of two prices, as a share of the higher. 100% is no bound.
    function setMaxPriceChange(uint16 maxChangeBps) external onlyRole(DEFAULT_ADMIN_ROLE) {
        require(maxChangeBps != 0 && maxChangeBps <= BPS_SCALE, InvalidParameter("maxChangeBps"));
        _minPriceRatioBps = uint16(BPS_SCALE - maxChangeBps);
        emit MaxPriceChangeUpdated(maxChangeBps);
    }

    /// @notice The change from every price that applied during the last PRICE_PERIOD is bounded.
    /// @param price Base units of the loan token per coin.
    function setPrice(uint256 price) external onlyRole(PRICE_FEED_ROLE) {
        if (_price != 0) _recordReplacedPrice(_price);
        _setPrice(price);
        for (uint256 index; index < PRICE_RANGE_COUNT; ++index) {
            PriceRange storage range = _priceRanges[index];
            if (_isExpired(range)) continue;
            _requireBoundedChange(price, range.lowest);
            _requireBoundedChange(price, range.highest);
        }
    }

    /// @notice Sets a price outside the bound, after which no earlier price bounds a change.
    function forcePrice(uint256 price) external onlyRole(DEFAULT_ADMIN_ROLE) {
        _setPrice(price);
        delete _priceRanges;
    }

    /// @notice The pool is this contract's token balance. Funding it creates no share or claim.
    function fundPool(uint256 amount) external onlyRole(TREASURER_ROLE) {
        require(amount != 0, ZeroAmount());
        emit PoolFunded(msg.sender, amount);
        _token.safeTransferFrom(msg.sender, address(this), amount);
    }

    function withdrawPool(address recipient, uint256 amount) external onlyRole(TREASURER_ROLE) {
        emit PoolWithdrawn(recipient, amount);
        _payFromPool(recipient, amount);
    }

    /// @notice Stops claims, loans, releases and liquidations. Repayments and rechecks continue.
    function pause() external onlyRole(PAUSER_ROLE) {
        _pause();
    }

    function unpause() external onlyRole(PAUSER_ROLE) {
        _unpause();
    }

    /// @notice 0 during an upgrade from version 1, which lacks this function.
    function getVersion() external view returns (uint8) {
        return _version == 0 ? 0 : VERSION;
    }

    function getMaxPriceChange() external view returns (uint16 maxChangeBps) {
        return uint16(BPS_SCALE - _minPriceRatioBps);
    }

    function getToken() external view returns (IERC20) {
        return _token;
    }

    function getParameters() public view returns (RiskParameters memory) {
        return _parameters;
    }

    /// @return price The last price, which may be stale.
    /// @return age The seconds since it was set.
    function getPrice() public view returns (uint256 price, uint64 age) {
        return (_price, uint64(block.timestamp - _priceUpdatedAt));
    }

    function _initializeVersion() internal {
        (_version, _minPriceRatioBps) = (STORAGE_VERSION, DEFAULT_MIN_PRICE_RATIO_BPS);
    }

    function _setParameters(RiskParameters calldata parameters) internal {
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

    function _addCustodianKey(bytes calldata publicKey) internal {
        require(publicKey.length == 33 && (publicKey[0] == 0x02 || publicKey[0] == 0x03), InvalidCustodianKey());
        emit CustodianKeyAdded(SafeCast.toUint8(_custodianKeys.length), publicKey);
        _custodianKeys.push(publicKey);
    }

    function _payFromPool(address recipient, uint256 amount) internal {
        require(amount != 0, ZeroAmount());
        uint256 poolBalance = _token.balanceOf(address(this));
        require(amount <= poolBalance, InsufficientLiquidity(amount, poolBalance));
        _token.safeTransfer(recipient, amount);
    }

    /// @dev The interest rate integrated up to now, in basis points times seconds.
    function _getCumulativeRate() internal view returns (uint64) {
        return SafeCast.toUint64(_cumulativeRate + _parameters.interestRateBps * (block.timestamp - _rateUpdatedAt));
    }

    function _requireFreshPin() internal view {
        uint256 age = block.timestamp - EXTERNAL_CHAIN.getPin().movedAt;
        require(age <= _parameters.maxPinAge, StalePin(age, _parameters.maxPinAge));
    }

    function _requireFreshPrice() internal view {
        (uint256 price, uint256 age) = getPrice();
        require(price != 0 && age <= _parameters.maxPriceAge, StalePrice(age, _parameters.maxPriceAge));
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
