// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {AccessControlUpgradeable} from "@openzeppelin/contracts-upgradeable/access/AccessControlUpgradeable.sol";
import {EnumerableSet} from "@openzeppelin/contracts/utils/structs/EnumerableSet.sol";

import {ILendTimelock} from "./LendBase.sol";
import {LendDebt} from "./LendDebt.sol";
import {Operation} from "./LendTypes.sol";

/// @notice The roles, and the timelock on every gain of power.
/// @dev The holder of a role schedules the exact input of a call, and sends that call itself after the delay.
/// It needs the role at both times, so a revocation disables its operations.
/// A *protected* role is one whose removal is a gain of power for the remaining admins. Revoking it needs the delay or
/// a second account, and its holder can neither cancel that nor keep it from being scheduled.
abstract contract LendTimelock is LendDebt, AccessControlUpgradeable, ILendTimelock {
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
    event OperationPostponed(bytes32 indexed operationId, uint48 readyAt);
    event OperationCanceled(bytes32 indexed operationId);
    event OperationExecuted(bytes32 indexed operationId);

    error OperationNotScheduled(bytes32 operationId);
    error OperationAlreadyScheduled(bytes32 operationId);
    error OperationNotReady(bytes32 operationId, uint256 remainingSeconds);
    error TooManyOperations(uint256 maxCount);
    error RoleNotHeld(bytes32 role, address account);
    error LastAdmin();
    error OwnRevocation();

    modifier timelocked(bytes32 role) {
        _consumeOperation(msg.sender, role, keccak256(msg.data));
        _;
    }

    /// @notice Starts the delay of the caller's call with `input`. It needs the role of an admin, upgrader or treasurer.
    function scheduleOperation(bytes calldata input) external returns (bytes32 operationId) {
        if (!_maySchedule(msg.sender)) _checkRole(DEFAULT_ADMIN_ROLE);
        require(input.length >= 4 && input.length <= MAX_INPUT_BYTES, InvalidParameter("input"));
        operationId = _computeOperationId(msg.sender, keccak256(input));
        require(_isExpired(_operations[operationId]), OperationAlreadyScheduled(operationId));
        _operationIds.add(operationId);
        // The number of holders bounds that of the revocations.
        bool isRevocation = hasRole(DEFAULT_ADMIN_ROLE, msg.sender) && _findRevokedHolder(input) != address(0);
        require(isRevocation || _operationIds.length() <= MAX_OPERATIONS, TooManyOperations(MAX_OPERATIONS));
        uint48 readyAt = uint48(block.timestamp + _timelockDelay);
        _operations[operationId] = Operation(msg.sender, readyAt, readyAt + EXECUTION_PERIOD, input);
        emit OperationScheduled(operationId, msg.sender, readyAt, input);
    }

    /// @notice Its sender, an admin or a guardian may cancel an operation, and anyone an expired one.
    /// No account can cancel another's revocation of its own role.
    function cancelOperation(bytes32 operationId) external {
        require(_operationIds.contains(operationId), OperationNotScheduled(operationId));
        Operation storage operation = _operations[operationId];
        if (msg.sender != operation.sender && !_isExpired(operation)) {
            if (!hasRole(GUARDIAN_ROLE, msg.sender)) _checkRole(DEFAULT_ADMIN_ROLE);
            require(_findRevokedHolder(operation.input) != msg.sender, OwnRevocation());
        }
        _cancelOperation(operationId);
    }

    /// @notice A longer delay starts anew for each scheduled operation.
    /// @param delay Seconds. It should exceed the time in which a release is paid. 0 disables the timelock.
    function setTimelock(uint32 delay) external timelocked(DEFAULT_ADMIN_ROLE) {
        require(delay <= MAX_DELAY, InvalidParameter("delay"));
        bool isLonger = delay > _timelockDelay;
        _timelockDelay = delay;
        emit TimelockUpdated(delay);
        if (isLonger) _restartDelays();
    }

    /// @notice The check of a timelocked call by `sender` in another module. Only this contract may call it.
    function authorizeCall(address sender, bytes32 role, bytes32 inputHash) external {
        require(msg.sender == address(this), AccessControlUnauthorizedAccount(msg.sender, role));
        _consumeOperation(sender, role, inputHash);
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

    /// @notice It is immediate, except for a protected role of another account. An admin schedules that revocation, and
    /// a second admin or a guardian can then send it at once. If the first sends it after the delay, all other delays restart.
    function revokeRole(bytes32 role, address account) public override {
        require(hasRole(role, account), RoleNotHeld(role, account));
        if (account == msg.sender || !_isProtected(role, account)) {
            _checkRole(DEFAULT_ADMIN_ROLE);
        } else if (!_confirmRevocation(account)) {
            _consumeOperation(msg.sender, DEFAULT_ADMIN_ROLE, keccak256(msg.data));
            _restartDelays();
        }
        _revokeRole(role, account);
    }

    function _grantRole(bytes32 role, address account) internal virtual override returns (bool isGranted) {
        isGranted = super._grantRole(role, account);
        if (isGranted && role == DEFAULT_ADMIN_ROLE) ++_adminCount;
    }

    /// @dev The revocation of another account's role always leaves the admin that ordered it.
    function _revokeRole(bytes32 role, address account) internal virtual override returns (bool) {
        if (!super._revokeRole(role, account)) return false;
        if (role == DEFAULT_ADMIN_ROLE) {
            require(account != msg.sender || _adminCount > 1, LastAdmin());
            if (_adminCount != 0) --_adminCount;
        }
        if (_maySchedule(account)) return true;
        for (uint256 count = _operationIds.length(); count != 0; --count) {
            bytes32 operationId = _operationIds.at(count - 1);
            if (_operations[operationId].sender == account) _cancelOperation(operationId);
        }
        return true;
    }

    /// @dev Makes each operation that has not expired wait for at least one whole delay from now.
    function _restartDelays() internal {
        uint48 readyAt = uint48(block.timestamp + _timelockDelay);
        for (uint256 index; index < _operationIds.length(); ++index) {
            bytes32 operationId = _operationIds.at(index);
            Operation storage operation = _operations[operationId];
            if (_isExpired(operation) || operation.readyAt >= readyAt) continue;
            (operation.readyAt, operation.expiresAt) = (readyAt, readyAt + EXECUTION_PERIOD);
            emit OperationPostponed(operationId, readyAt);
        }
    }

    /// @dev Reverts unless `sender` has `role`, and the timelock is disabled or the call with `inputHash` is ready.
    function _consumeOperation(address sender, bytes32 role, bytes32 inputHash) internal {
        _checkRole(role, sender);
        if (_timelockDelay == 0) return;
        bytes32 operationId = _computeOperationId(sender, inputHash);
        Operation storage operation = _operations[operationId];
        require(!_isExpired(operation), OperationNotScheduled(operationId));
        if (block.timestamp < operation.readyAt) revert OperationNotReady(operationId, operation.readyAt - block.timestamp);
        _deleteOperation(operationId);
        emit OperationExecuted(operationId);
    }

    function _isProtected(bytes32 role, address) internal view virtual returns (bool) {
        return role == DEFAULT_ADMIN_ROLE || role == GUARDIAN_ROLE;
    }

    /// @dev Consumes the operation with which a third account, an admin, has scheduled the current call, if there is one.
    function _confirmRevocation(address account) private returns (bool isConfirmed) {
        if (!hasRole(DEFAULT_ADMIN_ROLE, msg.sender) && !hasRole(GUARDIAN_ROLE, msg.sender)) return false;
        bytes32 inputHash = keccak256(msg.data);
        for (uint256 index; index < _operationIds.length(); ++index) {
            bytes32 operationId = _operationIds.at(index);
            address sender = _operations[operationId].sender;
            if (operationId != _computeOperationId(sender, inputHash) || _isExpired(_operations[operationId])) continue;
            if (sender == msg.sender || sender == account || !hasRole(DEFAULT_ADMIN_ROLE, sender)) continue;
            _deleteOperation(operationId);
            emit OperationExecuted(operationId);
            return true;
        }
    }

    function _cancelOperation(bytes32 operationId) private {
        _deleteOperation(operationId);
        emit OperationCanceled(operationId);
    }

    function _deleteOperation(bytes32 operationId) private {
        _operationIds.remove(operationId);
        delete _operations[operationId];
    }

    /// @dev True also for an operation that does not exist.
    function _isExpired(Operation storage operation) private view returns (bool) {
        return block.timestamp >= operation.expiresAt;
    }

    function _maySchedule(address account) private view returns (bool) {
        return hasRole(DEFAULT_ADMIN_ROLE, account) || hasRole(UPGRADER_ROLE, account) || hasRole(TREASURER_ROLE, account);
    }

    /// @return account 0 unless `input` is exactly the call that revokes a role which `account` holds.
    function _findRevokedHolder(bytes memory input) private view returns (address account) {
        bytes32 role;
        assembly ("memory-safe") {
            role := mload(add(input, 36))
            account := shr(96, mload(add(input, 80)))
        }
        bool isRevocation = keccak256(input) == keccak256(abi.encodeCall(this.revokeRole, (role, account)));
        return isRevocation && hasRole(role, account) ? account : address(0);
    }

    function _computeOperationId(address sender, bytes32 inputHash) private pure returns (bytes32) {
        return keccak256(abi.encode(sender, inputHash));
    }
}
