// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {AccessControlUpgradeable} from "@openzeppelin/contracts-upgradeable/access/AccessControlUpgradeable.sol";
import {EnumerableSet} from "@openzeppelin/contracts/utils/structs/EnumerableSet.sol";

import {LendBase} from "./LendBase.sol";
import {Operation} from "./LendTypes.sol";

/// @notice The roles, and the timelock on every gain of power.
/// @dev The holder of a role schedules the exact input of a call, and sends that call itself after the delay.
/// It needs the role at both times, so a revocation disables its operations.
abstract contract LendTimelock is LendBase, AccessControlUpgradeable {
    using EnumerableSet for EnumerableSet.Bytes32Set;

    bytes32 public constant PRICE_FEED_ROLE = keccak256("PRICE_FEED_ROLE");
    bytes32 public constant TREASURER_ROLE = keccak256("TREASURER_ROLE");
    bytes32 public constant PAUSER_ROLE = keccak256("PAUSER_ROLE");
    bytes32 public constant UPGRADER_ROLE = keccak256("UPGRADER_ROLE");
    bytes32 public constant GUARDIAN_ROLE = keccak256("GUARDIAN_ROLE");

    uint256 private constant MAX_DELAY = 30 days;
    /// @dev How long an operation stays ready.
    uint48 private constant EXECUTION_PERIOD = 14 days;
    /// @dev These two keep `listOperations` within the gas of one call, so that no operation can be hidden.
    uint256 private constant MAX_OPERATIONS = 32;
    uint256 private constant MAX_INPUT_BYTES = 2048;

    event TimelockUpdated(uint32 delay);
    event OperationScheduled(bytes32 indexed operationId, address indexed sender, uint48 readyAt, bytes input);
    event OperationCanceled(bytes32 indexed operationId);
    event OperationExecuted(bytes32 indexed operationId);

    error OperationNotScheduled(bytes32 operationId);
    error OperationAlreadyScheduled(bytes32 operationId);
    error OperationNotReady(bytes32 operationId, uint256 remainingSeconds);
    error TooManyOperations(uint256 maxCount);

    modifier timelocked(bytes32 role) {
        _consumeOperation(role, keccak256(msg.data));
        _;
    }

    /// @notice Starts the delay of the caller's call with `input`. It needs the role of an admin or an upgrader.
    function scheduleOperation(bytes calldata input) external returns (bytes32 operationId) {
        if (!hasRole(UPGRADER_ROLE, msg.sender)) _checkRole(DEFAULT_ADMIN_ROLE);
        require(input.length >= 4 && input.length <= MAX_INPUT_BYTES, InvalidParameter("input"));
        operationId = _computeOperationId(keccak256(input));
        require(_isExpired(_operations[operationId]), OperationAlreadyScheduled(operationId));
        _operationIds.add(operationId);
        require(_operationIds.length() <= MAX_OPERATIONS, TooManyOperations(MAX_OPERATIONS));
        uint48 readyAt = uint48(block.timestamp + _timelockDelay);
        _operations[operationId] = Operation(msg.sender, readyAt, readyAt + EXECUTION_PERIOD, input);
        emit OperationScheduled(operationId, msg.sender, readyAt, input);
    }

    /// @notice Its sender, an admin or a guardian may cancel an operation, and anyone an expired one.
    /// A guardian cannot cancel the revocation of a guardian, so it cannot block its replacement.
    function cancelOperation(bytes32 operationId) external {
        require(_operationIds.contains(operationId), OperationNotScheduled(operationId));
        Operation storage operation = _operations[operationId];
        bool mayCancel = msg.sender == operation.sender ||
            _isExpired(operation) ||
            (hasRole(GUARDIAN_ROLE, msg.sender) && !_revokesGuardian(operation.input));
        if (!mayCancel) _checkRole(DEFAULT_ADMIN_ROLE);
        _deleteOperation(operationId);
        emit OperationCanceled(operationId);
    }

    /// @param delay Seconds. It should exceed the time in which a release is paid. 0 disables the timelock.
    function setTimelock(uint32 delay) external timelocked(DEFAULT_ADMIN_ROLE) {
        require(delay <= MAX_DELAY, InvalidParameter("delay"));
        _timelockDelay = delay;
        emit TimelockUpdated(delay);
    }

    /// @notice The check of `upgradeToAndCall`, whose input has `inputHash`. A direct call only cancels the caller's operation.
    function authorizeUpgrade(bytes32 inputHash) external {
        _consumeOperation(UPGRADER_ROLE, inputHash);
    }

    function getTimelock() external view returns (uint32 delay) {
        return _timelockDelay;
    }

    /// @notice The operations that are neither executed nor canceled, including expired ones.
    function listOperations() external view returns (Operation[] memory operations) {
        operations = new Operation[](_operationIds.length());
        for (uint256 index; index < operations.length; ++index) operations[index] = _operations[_operationIds.at(index)];
    }

    function grantRole(bytes32 role, address account) public override timelocked(DEFAULT_ADMIN_ROLE) {
        _grantRole(role, account);
    }

    /// @notice It is immediate, except for a guardian, whose removal is a gain of power for the admins.
    function revokeRole(bytes32 role, address account) public override {
        if (role == GUARDIAN_ROLE) _consumeOperation(DEFAULT_ADMIN_ROLE, keccak256(msg.data));
        super.revokeRole(role, account);
    }

    /// @dev Reverts unless the caller has `role`, and the timelock is disabled or the call with `inputHash` is ready.
    function _consumeOperation(bytes32 role, bytes32 inputHash) internal {
        _checkRole(role);
        if (_timelockDelay == 0) return;
        bytes32 operationId = _computeOperationId(inputHash);
        Operation storage operation = _operations[operationId];
        require(!_isExpired(operation), OperationNotScheduled(operationId));
        if (block.timestamp < operation.readyAt) revert OperationNotReady(operationId, operation.readyAt - block.timestamp);
        _deleteOperation(operationId);
        emit OperationExecuted(operationId);
    }

    function _deleteOperation(bytes32 operationId) private {
        _operationIds.remove(operationId);
        delete _operations[operationId];
    }

    /// @dev True also for an operation that does not exist.
    function _isExpired(Operation storage operation) private view returns (bool) {
        return block.timestamp >= operation.expiresAt;
    }

    function _computeOperationId(bytes32 inputHash) private view returns (bytes32) {
        return keccak256(abi.encode(msg.sender, inputHash));
    }

    function _revokesGuardian(bytes memory input) private pure returns (bool) {
        bytes32 firstArgument;
        assembly ("memory-safe") {
            firstArgument := mload(add(input, 36))
        }
        return input.length >= 36 && bytes4(input) == this.revokeRole.selector && firstArgument == GUARDIAN_ROLE;
    }
}
