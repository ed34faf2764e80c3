// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {UUPSUpgradeable} from "@openzeppelin/contracts/proxy/utils/UUPSUpgradeable.sol";
import {IERC20, SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

import {LendAudits} from "./LendAudits.sol";
import {LendCollateral} from "./LendCollateral.sol";
import {LendDeposits} from "./LendDeposits.sol";
import {LendModule} from "./LendModule.sol";
import {LendRegistration} from "./LendRegistration.sol";
import {LendTreasury} from "./LendTreasury.sol";
import {DebtStatus, DepositState, DepositView, GasGrantTerms, MIN_RELEASE_VALUE, PositionView} from "./LendTypes.sol";

/// @notice Lends an ERC-20 token from a pool against deposits on the external chain.
/// @dev This contract has the frequent operations. `LendCustody`, `LendAdministration` and `LendTreasury` add the others
/// at the same address. The token must transfer exact amounts. Only the update of the interest rate follows a transfer,
/// so a reentrant call sees consistent state.
contract DolmenLend is LendDeposits, LendAudits, LendModule, UUPSUpgradeable {
    using SafeERC20 for IERC20;

    /// @dev After a stale pin or a pause, borrowers have `maxPinAge` divided by this to claim: by default 3 block intervals.
    uint256 private constant GRACE_PERIOD_DIVISOR = 5;

    // In these events `collateral` and `debt` describe the position after the operation.
    event Borrowed(address indexed account, uint256 amount, uint64 collateral, uint256 debt);
    event Repaid(address indexed account, address payer, uint256 amount, uint256 debt);
    event DepositReleased(address indexed account, bytes32 indexed outputId, uint64 collateral, uint256 debt);
    event DepositSeized(
        address indexed account,
        bytes32 indexed outputId,
        address indexed liquidator,
        uint256 repayment,
        uint64 collateral,
        uint256 debt
    );

    error DebtCeilingExceeded(uint256 debt, uint256 debtLimit);
    error NoDebt(address account);
    error NotDepositOwner(address owner);
    error PositionHealthy(uint256 debt, uint256 liquidationThreshold);
    error RepaymentAboveMaximum(uint256 repayment, uint256 maxRepayment);

    /// @param custody A `LendCustody`.
    constructor(address custody) LendModule(custody) LendCollateral(LendTreasury(custody).getMinConfirmations()) {}

    /// @notice Lends `amount` to the caller, if the debt stays within the loan-to-value limit.
    function borrow(uint256 amount) external whenNotPaused {
        _requireCurrentPin(0);
        Position storage position = _positions[msg.sender];
        uint64 collateral = _recheckCollateral(msg.sender);
        uint256 debt = Math.saturatingAdd(_getDebt(position), amount);
        _requireWithinDebtLimit(debt, collateral);
        if (position.debtStatus == DebtStatus.WRITTEN_OFF) {
            _addRecovery(debt - amount);
            position.debtStatus = DebtStatus.UNCOUNTED;
        }
        bool hasVault = _setDebt(position, debt);
        if (hasVault && _vaultTerms.debtCeiling != 0) {
            uint256 totalDebt = _getTotalDebt();
            require(totalDebt <= _vaultTerms.debtCeiling, DebtCeilingExceeded(totalDebt, _vaultTerms.debtCeiling));
        }
        emit Borrowed(msg.sender, amount, collateral, debt);
        _payFromPool(msg.sender, amount);
        if (hasVault) _updateInterestRate();
    }

    /// @notice Repays the debt of `account`, up to `maxAmount`, with the caller's tokens.
    function repay(address account, uint256 maxAmount) external {
        require(maxAmount != 0, ZeroAmount());
        Position storage position = _positions[account];
        uint256 debt = _getDebt(position);
        require(debt != 0, NoDebt(account));
        uint256 amount = Math.min(maxAmount, debt);
        unchecked {
            debt -= amount;
        }
        bool hasVault = _setDebt(position, debt);
        emit Repaid(account, msg.sender, amount, debt);
        _token.safeTransferFrom(msg.sender, address(this), amount);
        if (hasVault) _updateInterestRate();
    }

    /// @notice Irrevocably orders the payout of one of the caller's deposits to `payeeScript`, if the
    /// remaining collateral keeps the debt within the loan-to-value limit. A pause stops it only if there is debt.
    function requestRelease(bytes32 outputId, bytes calldata payeeScript) external {
        _requireReleasePermitted();
        _requireCurrentPin(0);
        uint64 collateral = _recheckCollateral(msg.sender);
        (DepositState state, uint256 index) = _locateDeposit(outputId);
        Deposit storage deposit = _deposits[outputId];
        require(deposit.account == msg.sender, NotDepositOwner(deposit.account));
        Position storage position = _positions[msg.sender];
        if (state == DepositState.CREDITED) {
            _removeDeposit(position, index);
            collateral -= deposit.value;
        } else {
            require(state == DepositState.EVICTED, UnexpectedDepositState(state));
            require(_isSpendable(outputId), DepositNotSpendable(outputId));
        }
        uint256 debt = _getDebt(position);
        _requireWithinDebtLimit(debt, collateral);
        _releaseDeposit(outputId, collateral, debt, payeeScript);
    }

    /// @notice Irrevocably orders the payout of an output that pays the caller's deposit address, and cannot be claimed:
    /// it is too small, its key is retired, or the contract is paused. The output never counts as collateral.
    function releaseSmallOutput(uint8 keyVersion, bytes32 txid, uint32 vout, bytes calldata payeeScript) external {
        _requireReleasePermitted();
        (bytes32 outputId, uint64 value) = _recordClaim(msg.sender, keyVersion, txid, vout, 0);
        require(value < _parameters.minDepositValue || _isKeyRetired[keyVersion] || paused(), UnknownDeposit(outputId));
        emit DepositCredited(msg.sender, outputId, txid, vout, value);
        _releaseDeposit(outputId, _recheckCollateral(msg.sender), _getDebt(_positions[msg.sender]), payeeScript);
    }

    /// @notice Seizes one whole deposit of a position whose debt exceeds the liquidation threshold. The
    /// caller repays as much debt as the deposit covers, and `payeeScript` is owed the equivalent plus
    /// the bonus. Any surplus is owed to the borrower's deposit address.
    /// @param maxRepayment The call reverts if it would cost the caller more.
    function liquidate(bytes32 outputId, uint256 maxRepayment, bytes calldata payeeScript) external whenNotPaused {
        _requireFreshPrice();
        uint256 graceSeconds = _parameters.maxPinAge / GRACE_PERIOD_DIVISOR;
        _requireCurrentPin(graceSeconds);
        _requireGracePeriodEnded(_unpausedAt, graceSeconds);
        Deposit memory deposit = _deposits[outputId];
        (uint64 collateral, uint256 debt) = _removeSeizedDeposit(outputId, deposit);
        (uint256 repayment, uint64 surplusValue) = _quoteSeizure(debt, deposit.value);
        require(repayment <= maxRepayment, RepaymentAboveMaximum(repayment, maxRepayment));
        debt -= repayment;
        bool hasVault = _setDebt(_positions[deposit.account], debt);
        emit DepositSeized(deposit.account, outputId, msg.sender, repayment, collateral, debt);
        _createPayout(outputId, DepositState.SEIZED, payeeScript, surplusValue);
        _reportBadDebt(deposit.account, collateral);
        if (debt != 0 && _isCollateralExhausted(_positions[deposit.account])) _writeOffDebt(deposit.account);
        if (hasVault) _coverPosition(_positions[deposit.account], collateral);
        _token.safeTransferFrom(msg.sender, address(this), repayment);
        if (hasVault) _updateInterestRate();
    }

    /// @notice See `LendRegistration`. It is declared here because the fallback function accepts no value.
    /// @dev Its selector is above those of the frequent functions, so their dispatch does not compare it.
    function updateGasGrantTerms(GasGrantTerms calldata terms) external payable {
        _delegateToNextModule(abi.encodeCall(LendRegistration.updateGasGrantTerms, (terms)));
    }

    /// @notice See `updateGasGrantTerms`.
    function replaceGasGrantTerms(bytes32 expectedHash, GasGrantTerms calldata terms) external payable {
        _delegateToNextModule(abi.encodeCall(LendRegistration.replaceGasGrantTerms, (expectedHash, terms)));
    }

    /// @notice Up to `maxCount` accounts from `startIndex` on, in the order of their first credit, with their positions.
    function listPositions(
        uint256 startIndex,
        uint256 maxCount
    ) external view returns (address[] memory accounts, PositionView[] memory positions) {
        uint256 count = Math.min(maxCount, Math.saturatingSub(_accounts.length, startIndex));
        (accounts, positions) = (new address[](count), new PositionView[](count));
        for (uint256 index; index < count; ++index) {
            accounts[index] = _accounts[startIndex + index];
            positions[index] = getPosition(accounts[index]);
        }
    }

    function getPosition(address account) public view returns (PositionView memory result) {
        Position storage position = _positions[account];
        (result.collateral, ) = _queryCollateral(position, position.depositCount);
        result.debt = _getDebt(position);
        result.debtLimit = _getDebtLimit(result.collateral);
        result.badDebt = _getBadDebt(result.debt, result.collateral);
        result.liquidatable = result.debt > _getLiquidationThreshold(result.collateral);
        result.deposits = new DepositView[](position.depositCount);
        for (uint256 index; index < result.deposits.length; ++index) {
            result.deposits[index] = _buildDepositView(position.outputIds[index]);
        }
    }

    function _authorizeUpgrade(address) internal override {
        _authorizeCall(keccak256("UPGRADER_ROLE"));
    }

    /// @dev So that nobody can hold deposits with a pause until a scheduled operation is ready.
    function _requireReleasePermitted() private view {
        if (_positions[msg.sender].principal != 0) _requireNotPaused();
    }

    function _releaseDeposit(bytes32 outputId, uint64 collateral, uint256 debt, bytes calldata payeeScript) private {
        uint64 value = _deposits[outputId].value;
        require(value >= MIN_RELEASE_VALUE, DepositTooSmall(value, MIN_RELEASE_VALUE));
        emit DepositReleased(msg.sender, outputId, collateral, debt);
        _createPayout(outputId, DepositState.RELEASED, payeeScript, 0);
    }

    /// @dev Reverts unless the deposit counts as collateral of a position that can be liquidated.
    /// @return collateral The collateral that remains.
    /// @return debt The debt before the liquidator's repayment.
    function _removeSeizedDeposit(bytes32 outputId, Deposit memory deposit) private returns (uint64 collateral, uint256 debt) {
        collateral = _recheckCollateral(deposit.account);
        (DepositState state, uint256 index) = _locateDeposit(outputId);
        require(state == DepositState.CREDITED, UnexpectedDepositState(state));
        Position storage position = _positions[deposit.account];
        debt = _getDebt(position);
        uint256 threshold = _getLiquidationThreshold(collateral);
        require(debt > threshold, PositionHealthy(debt, threshold));
        _removeDeposit(position, index);
        collateral -= deposit.value;
    }
}
