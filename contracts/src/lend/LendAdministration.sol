// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {AccessControlUpgradeable} from "@openzeppelin/contracts-upgradeable/access/AccessControlUpgradeable.sol";
import {PausableUpgradeable} from "@openzeppelin/contracts-upgradeable/utils/PausableUpgradeable.sol";
import {IERC20, SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";

import {EXTERNAL_CHAIN} from "../IExternalChain.sol";
import {LendBase} from "./LendBase.sol";
import {LendModule} from "./LendModule.sol";
import {BPS_SCALE, RiskParameters} from "./LendTypes.sol";

/// @notice The operator's functions: parameters, custodian keys, the price feed, the pool and pausing.
abstract contract LendAdministration is LendBase, AccessControlUpgradeable, PausableUpgradeable {
    using SafeERC20 for IERC20;

    bytes32 public constant PRICE_FEED_ROLE = keccak256("PRICE_FEED_ROLE");
    bytes32 public constant TREASURER_ROLE = keccak256("TREASURER_ROLE");
    bytes32 public constant PAUSER_ROLE = keccak256("PAUSER_ROLE");
    bytes32 public constant UPGRADER_ROLE = keccak256("UPGRADER_ROLE");

    uint8 private constant VERSION = 3;
    /// @dev The last version whose storage needs initialization.
    uint8 private constant STORAGE_VERSION = 2;
    uint16 private constant DEFAULT_MIN_PRICE_RATIO_BPS = 5000;

    address private immutable _MODULE = address(new LendModule());

    event PoolFunded(address indexed funder, uint256 amount);
    event PoolWithdrawn(address indexed recipient, uint256 amount);

    error ZeroAmount();
    error StalePin(uint256 age, uint256 maxAge);
    error PinCatchingUp();
    error LiquidationGracePeriod(uint256 remainingSeconds);
    error StalePrice(uint256 age, uint256 maxAge);
    error InsufficientLiquidity(uint256 amount, uint256 poolBalance);

    /// @dev Runs the function of `LendModule` that has the same selector, on this contract's storage.
    modifier delegatesToModule() {
        _delegateToModule();
        _;
    }

    // solhint-disable no-empty-blocks

    /// @notice A new interest rate applies from now on, to existing loans too.
    function setParameters(RiskParameters calldata parameters) external onlyRole(DEFAULT_ADMIN_ROLE) delegatesToModule {}

    /// @notice `setParameters` for a caller that has read the parameters, and must not undo a later change.
    /// @param expectedHash `keccak256(abi.encode(getParameters()))` at that read.
    function replaceParameters(
        bytes32 expectedHash,
        RiskParameters calldata parameters
    ) external onlyRole(DEFAULT_ADMIN_ROLE) delegatesToModule {}

    /// @notice Adds the next key version. Deposit addresses of earlier versions stay valid until they are retired.
    function addCustodianKey(bytes calldata publicKey) external onlyRole(DEFAULT_ADMIN_ROLE) delegatesToModule {}

    /// @param maxChangeBps The largest difference of two prices, as a share of the higher. 100% is no bound.
    function setMaxPriceChange(uint16 maxChangeBps) external onlyRole(DEFAULT_ADMIN_ROLE) delegatesToModule {}

    /// @notice The change from every price that applied during the last hour is bounded.
    /// @param price Base units of the loan token per coin.
    function setPrice(uint256 price) external onlyRole(PRICE_FEED_ROLE) delegatesToModule {}

    /// @notice Sets a price outside the bound, after which no earlier price bounds a change.
    function forcePrice(uint256 price) external onlyRole(DEFAULT_ADMIN_ROLE) delegatesToModule {}

    // solhint-enable no-empty-blocks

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

    function getParameters() external view returns (RiskParameters memory) {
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

    function _payFromPool(address recipient, uint256 amount) internal {
        require(amount != 0, ZeroAmount());
        uint256 poolBalance = _token.balanceOf(address(this));
        require(amount <= poolBalance, InsufficientLiquidity(amount, poolBalance));
        _token.safeTransfer(recipient, amount);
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
            uint256 resumesAt = caughtUpAt + graceSeconds;
            if (caughtUpAt != 0 && resumesAt > block.timestamp) revert LiquidationGracePeriod(resumesAt - block.timestamp);
        } catch {} // solhint-disable-line no-empty-blocks
    }

    function _requireFreshPrice() internal view {
        (uint256 price, uint256 age) = getPrice();
        require(price != 0 && age <= _parameters.maxPriceAge, StalePrice(age, _parameters.maxPriceAge));
    }

    function _delegateToModule() private {
        // solhint-disable-next-line avoid-low-level-calls
        (bool succeeded, bytes memory output) = _MODULE.delegatecall(msg.data);
        if (succeeded) return;
        assembly ("memory-safe") {
            revert(add(output, 32), mload(output))
        }
    }
}
