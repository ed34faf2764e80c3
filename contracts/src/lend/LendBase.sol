// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {PausableUpgradeable} from "@openzeppelin/contracts-upgradeable/utils/PausableUpgradeable.sol";
import {IAccessControl} from "@openzeppelin/contracts/access/IAccessControl.sol";
import {IERC20, SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";

import {EXTERNAL_CHAIN} from "../IExternalChain.sol";
import {DepositKeys} from "./DepositKeys.sol";
import {LendStorage} from "./LendStorage.sol";

/// @notice What the other modules need from `LendTimelock`.
interface ILendTimelock {
    function authorizeCall(address sender, bytes32 role, bytes32 inputHash) external;
}

/// @notice What all modules use.
/// @dev A base that several modules inherit has only internal functions, because each would hold a copy of an external one.
abstract contract LendBase is LendStorage, PausableUpgradeable {
    using SafeERC20 for IERC20;

    uint16 internal constant DEFAULT_FEE_RATE = 5;
    uint16 private constant DEFAULT_MIN_FEE_RATE = 1;
    uint16 private constant DEFAULT_MAX_FEE_RATE = 200;

    error ZeroAmount();
    error InvalidParameter(string name);
    error ParametersChanged();
    error UnknownKeyVersion(uint8 keyVersion);
    error StalePin(uint256 age, uint256 maxAge);
    error PinCatchingUp();
    error LiquidationGracePeriod(uint256 remainingSeconds);
    error StalePrice(uint256 age, uint256 maxAge);
    error DisputedPrice();
    error InsufficientLiquidity(uint256 amount, uint256 poolBalance);

    /// @dev `onlyRole` for the modules other than `LendAdministration`, which has the roles.
    modifier onlyHolder(bytes32 role) {
        bool isHolder = IAccessControl(address(this)).hasRole(role, msg.sender);
        require(isHolder, IAccessControl.AccessControlUnauthorizedAccount(msg.sender, role));
        _;
    }

    /// @custom:oz-upgrades-unsafe-allow constructor
    constructor() {
        _disableInitializers();
    }

    /// @dev `timelocked` for the modules other than `LendAdministration`. A delegate call would pass on `msg.value`,
    /// which the fallback functions refuse.
    function _authorizeCall(bytes32 role) internal {
        ILendTimelock(address(this)).authorizeCall(msg.sender, role, keccak256(msg.data));
    }

    function _addAccount(address account) internal {
        if (_isListed[account]) return;
        _isListed[account] = true;
        _accounts.push(account);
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

    /// @dev Never 0.
    function _getFeeRate() internal view returns (uint16) {
        return _feeRate == 0 ? DEFAULT_FEE_RATE : _feeRate;
    }

    function _getMinFeeRate() internal view returns (uint16) {
        return _minFeeRate == 0 ? DEFAULT_MIN_FEE_RATE : _minFeeRate;
    }

    function _getMaxFeeRate() internal view returns (uint16) {
        return _maxFeeRate == 0 ? DEFAULT_MAX_FEE_RATE : _maxFeeRate;
    }

    function _getTxid(bytes32 outputId) internal view returns (bytes32) {
        return bytes32(bytes28(outputId)) | (bytes32(_deposits[outputId].txidSuffix) >> 224);
    }

    function _getKeyVersion() internal view returns (uint8) {
        return uint8(_custodianKeys.length - 1);
    }

    function _getCustodianKey(uint8 keyVersion) internal view returns (bytes memory) {
        require(keyVersion < _custodianKeys.length, UnknownKeyVersion(keyVersion));
        return _custodianKeys[keyVersion];
    }

    function _buildDepositScript(address account, uint8 keyVersion) internal view returns (bytes memory) {
        bytes32 commitment = keccak256(abi.encode(block.chainid, address(this), account, keyVersion));
        return bytes.concat(hex"0020", sha256(DepositKeys.buildWitnessScript(_getCustodianKey(keyVersion), commitment)));
    }

    function _requireFreshPin() internal view {
        uint256 age = block.timestamp - EXTERNAL_CHAIN.getPin().movedAt;
        require(age <= _parameters.maxPinAge, StalePin(age, _parameters.maxPinAge));
    }

    /// @dev `_requireFreshPin`, and `graceSeconds` have passed since the pin caught up after it was last stale.
    function _requireCurrentPin(uint256 graceSeconds) internal view {
        _requireFreshPin();
        // Below rules version 3 the call fails. If it fails for lack of gas, so does the caller.
        try EXTERNAL_CHAIN.getPinCaughtUpAt(_parameters.maxPinAge) returns (uint64 caughtUpAt) {
            require(caughtUpAt <= block.timestamp, PinCatchingUp());
            _requireGracePeriodEnded(caughtUpAt, graceSeconds);
        } catch {} // solhint-disable-line no-empty-blocks
    }

    /// @param startedAt 0 if there is no such period.
    function _requireGracePeriodEnded(uint64 startedAt, uint256 graceSeconds) internal view {
        if (startedAt == 0) return;
        uint256 resumesAt = startedAt + graceSeconds;
        if (resumesAt > block.timestamp) revert LiquidationGracePeriod(resumesAt - block.timestamp);
    }

    function _requireFreshPrice() internal view {
        require(!_isPriceDisputed, DisputedPrice());
        uint256 age = block.timestamp - _priceUpdatedAt;
        require(_price != 0 && age <= _parameters.maxPriceAge, StalePrice(age, _parameters.maxPriceAge));
    }
}
