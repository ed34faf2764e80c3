// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";

import {DepositKeys} from "./DepositKeys.sol";
import {LendModule} from "./LendModule.sol";
import {LendPrices} from "./LendPrices.sol";
import {LendTreasury} from "./LendTreasury.sol";
import {BPS_SCALE, MIN_CONFIRMATIONS, RiskParameters} from "./LendTypes.sol";

/// @notice The module of Dolmen Lend for roles, prices, parameters, keys and the pause.
contract LendAdministration is LendPrices, LendModule {
    uint8 private constant VERSION = 5;
    /// @dev The value of `_version` once every account is listed.
    uint8 private constant STORAGE_VERSION = 2;
    uint16 private constant DEFAULT_MIN_PRICE_RATIO_BPS = 5000;
    /// @dev The external block intervals in the default `maxPinAge`.
    uint256 private constant PIN_AGE_BLOCK_COUNT = 15;

    event ParametersUpdated(RiskParameters parameters);
    event CustodianKeyAdded(uint8 indexed keyVersion, bytes publicKey);
    event KeyRetirementUpdated(uint8 indexed keyVersion, bool retired);

    error InvalidCustodianKey();

    /// @param treasury A `LendTreasury`.
    constructor(address treasury) LendModule(treasury) {}

    /// @param operator Receives every role but the guardian's. It then grants them to other accounts, and sets the timelock.
    /// @param custodianKey In a format of `DepositKeys`.
    function initialize(
        address operator,
        IERC20 token,
        bytes calldata custodianKey,
        RiskParameters calldata parameters
    ) external initializer {
        require(operator != address(0), InvalidParameter("operator"));
        require(address(token).code.length != 0, InvalidParameter("token"));
        _token = token;
        _addCustodianKey(custodianKey);
        _setParameters(parameters);
        __AccessControl_init();
        __Pausable_init();
        bytes32[5] memory roles = [DEFAULT_ADMIN_ROLE, PRICE_FEED_ROLE, TREASURER_ROLE, PAUSER_ROLE, UPGRADER_ROLE];
        for (uint256 index; index < roles.length; ++index) {
            _grantRole(roles[index], operator);
        }
        _initializeVersion();
        _hasVersion5Storage = true;
    }

    /// @notice The call of the upgrade from an earlier version, which has an effect only once. It discards what one key
    /// may have left there: an operation with a short delay, and a fee rate.
    function initializeVersion5() external {
        if (_hasVersion5Storage) return;
        _hasVersion5Storage = true;
        _restartDelays();
        if (_priceQuorum > 1) _resetFeeRate();
        // A recent deposit counts again only at the higher depth, so liquidations wait for those blocks.
        uint256 addedBlockCount = LendTreasury(address(this)).getMinConfirmations() - MIN_CONFIRMATIONS;
        uint256 delay = (addedBlockCount * _parameters.maxPinAge) / PIN_AGE_BLOCK_COUNT;
        if (delay != 0) _unpausedAt = uint32(Math.min(block.timestamp + delay, type(uint32).max));
    }

    /// @notice Lists accounts that version 1 credited. An account that is already listed is skipped. Under a timelock, so is
    /// one with an empty position, because the list never shrinks and a redemption may have to visit all of it.
    function addAccounts(address[] calldata accounts) external onlyRole(UPGRADER_ROLE) {
        for (uint256 index; index < accounts.length; ++index) {
            Position storage position = _positions[accounts[index]];
            if (_timelockDelay == 0 || position.depositCount != 0 || position.principal != 0) _addAccount(accounts[index]);
        }
    }

    /// @notice Ends the upgrade from version 1, after `addAccounts` has listed all of its accounts.
    function completeUpgrade() external onlyRole(UPGRADER_ROLE) {
        if (_version == 0) _initializeVersion();
    }

    /// @notice A new interest rate applies from now on, to existing loans too.
    function setParameters(RiskParameters calldata parameters) external timelocked(DEFAULT_ADMIN_ROLE) {
        _setParameters(parameters);
    }

    /// @notice `setParameters` for a caller that has read the parameters, and must not undo a later change.
    /// @param expectedHash `keccak256(abi.encode(getParameters()))` at that read.
    function replaceParameters(bytes32 expectedHash, RiskParameters calldata parameters) external timelocked(DEFAULT_ADMIN_ROLE) {
        require(keccak256(abi.encode(getParameters())) == expectedHash, ParametersChanged());
        _setParameters(parameters);
    }

    /// @notice Adds the next key version. Deposit addresses of earlier versions stay valid until they are retired.
    /// @param publicKey In a format of `DepositKeys`.
    function addCustodianKey(bytes calldata publicKey) external timelocked(DEFAULT_ADMIN_ROLE) {
        _addCustodianKey(publicKey);
    }

    /// @notice An output that pays an address of a retired key can be released, but not claimed. The newest key cannot
    /// be retired. Only the return of a retired key waits for the timelock.
    function setKeyRetired(uint8 keyVersion, bool retired) external onlyRole(DEFAULT_ADMIN_ROLE) {
        if (!retired) _consumeOperation(msg.sender, DEFAULT_ADMIN_ROLE, keccak256(msg.data));
        require(keyVersion < _getKeyVersion(), InvalidParameter("keyVersion"));
        _isKeyRetired[keyVersion] = retired;
        emit KeyRetirementUpdated(keyVersion, retired);
    }

    /// @notice Stops claims, loans, liquidations, and releases from positions with debt. It ends if the caller loses its role.
    function pause() external onlyRole(PAUSER_ROLE) {
        _pauser = msg.sender;
        _pause();
    }

    /// @notice It needs the role of a pauser. An admin may end a pause from before version 5, whose sender is unknown.
    function unpause() external {
        if (!paused() || _pauser != address(0) || !hasRole(DEFAULT_ADMIN_ROLE, msg.sender)) _checkRole(PAUSER_ROLE);
        _unpause();
    }

    /// @notice 0 during an upgrade from version 1, which lacks this function.
    function getVersion() external view returns (uint8) {
        return _version == 0 ? 0 : VERSION;
    }

    function getToken() external view returns (IERC20) {
        return _token;
    }

    /// @notice The interest rate excludes the premium for utilization, which `getVault` includes.
    function getParameters() public view returns (RiskParameters memory parameters) {
        parameters = _parameters;
        parameters.interestRateBps -= _premiumBps;
    }

    /// @notice The newest custodian key version, which new deposits should use.
    function getKeyVersion() external view returns (uint8) {
        return _getKeyVersion();
    }

    function getCustodianKey(uint8 keyVersion) external view returns (bytes memory) {
        return _getCustodianKey(keyVersion);
    }

    function isKeyRetired(uint8 keyVersion) external view returns (bool) {
        return _isKeyRetired[keyVersion];
    }

    function _revokeRole(bytes32 role, address account) internal override returns (bool isRevoked) {
        isRevoked = super._revokeRole(role, account);
        if (isRevoked && role == PAUSER_ROLE && account == _pauser && paused()) _unpause();
    }

    function _unpause() internal override {
        if (block.timestamp > _unpausedAt) _unpausedAt = uint32(block.timestamp);
        super._unpause();
    }

    function _initializeVersion() private {
        (_version, _minPriceRatioBps) = (STORAGE_VERSION, DEFAULT_MIN_PRICE_RATIO_BPS);
    }

    function _setParameters(RiskParameters calldata parameters) private {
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
        _accrueInterest();
        (_parameters, _premiumBps) = (parameters, 0);
        emit ParametersUpdated(parameters);
        delete _coverage;
        _updateInterestRate();
    }

    function _addCustodianKey(bytes calldata publicKey) private {
        require(DepositKeys.isValid(publicKey), InvalidCustodianKey());
        emit CustodianKeyAdded(SafeCast.toUint8(_custodianKeys.length), publicKey);
        _custodianKeys.push(publicKey);
    }
}
