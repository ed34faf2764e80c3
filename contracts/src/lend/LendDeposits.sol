// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";

import {OutputBatches} from "../ExternalBatches.sol";
import {ExternalChain} from "../ExternalChain.sol";
import {IExternalChain} from "../IExternalChain.sol";
import {LendAccounts} from "./LendAccounts.sol";
import {DepositState, DepositView, MAX_POSITION_DEPOSITS, MIN_CONFIRMATIONS} from "./LendTypes.sol";

/// @notice Deposit addresses, claims, and the admission of deposits to a position.
abstract contract LendDeposits is LendAccounts {
    /// @notice Emitted at most once for an `outputId`.
    event DepositCredited(address indexed account, bytes32 indexed outputId, bytes32 txid, uint32 vout, uint64 value);
    event DepositEvicted(address indexed account, bytes32 indexed outputId);
    event DepositReinstated(address indexed account, bytes32 indexed outputId);

    error ZeroAccount();
    error UnknownKeyVersion(uint8 keyVersion);
    error KeyRetired(uint8 keyVersion);
    error OutputNotFound(bytes32 txid, uint32 vout);
    error AlreadyCredited(bytes32 outputId, address account);
    error ScriptMismatch(address account, uint8 keyVersion);
    error OutputSpent(uint32 spentHeight);
    error DepositTooSmall(uint64 value, uint64 minValue);
    error InsufficientConfirmations(uint256 confirmations, uint256 required);
    error PositionFull(address account);
    error UnknownDeposit(bytes32 outputId);
    error UnexpectedDepositState(DepositState state);
    error DepositNotSpendable(bytes32 outputId);

    /// @notice Credits an output that pays the deposit address of `account`. Anyone may call it.
    function claimDeposit(address account, uint8 keyVersion, bytes32 txid, uint32 vout) external whenNotPaused {
        require(account != address(0), ZeroAccount());
        _requireFreshPin();
        IExternalChain.Output memory output = ExternalChain.getOutput(txid, vout);
        require(output.status != IExternalChain.Status.ABSENT, OutputNotFound(txid, vout));
        _recordDeposit(output.outputId, txid, account, SafeCast.toUint56(output.value), keyVersion);
        _requireClaimable(output, account, keyVersion);
        _admitDeposit(account, output.outputId, output.value);
        emit DepositCredited(account, output.outputId, txid, vout, output.value);
    }

    /// @notice Returns an EVICTED deposit to its position. Anyone may call it, so eviction hides no
    /// collateral from liquidators.
    function reinstateDeposit(bytes32 outputId) external whenNotPaused {
        _requireFreshPin();
        (DepositState state, ) = _locateDeposit(outputId);
        require(state == DepositState.EVICTED, UnexpectedDepositState(state));
        require(_isSpendable(outputId), DepositNotSpendable(outputId));
        Deposit storage deposit = _deposits[outputId];
        _admitDeposit(deposit.account, outputId, deposit.value);
        emit DepositReinstated(deposit.account, outputId);
    }

    /// @notice Reverts for an output that was never credited.
    function getDeposit(bytes32 outputId) public view returns (DepositView memory) {
        (DepositState state, ) = _locateDeposit(outputId);
        Deposit storage deposit = _deposits[outputId];
        return
            DepositView({
                outputId: outputId,
                txid: _getTxid(outputId),
                vout: uint32(uint256(outputId)),
                account: deposit.account,
                value: deposit.value,
                keyVersion: deposit.keyVersion,
                state: state,
                spendable: _isSpendable(outputId)
            });
    }

    /// @notice The newest custodian key version, which new deposits should use.
    function getKeyVersion() public view returns (uint8) {
        return uint8(_custodianKeys.length - 1);
    }

    function getCustodianKey(uint8 keyVersion) public view returns (bytes memory) {
        require(keyVersion < _custodianKeys.length, UnknownKeyVersion(keyVersion));
        return _custodianKeys[keyVersion];
    }

    /// @notice The P2WSH output script of `<commitment> OP_DROP <custodian key> OP_CHECKSIG`.
    function getDepositScript(address account, uint8 keyVersion) public view returns (bytes memory) {
        bytes32 commitment = keccak256(abi.encode(block.chainid, address(this), account, keyVersion));
        bytes memory witnessScript = bytes.concat(hex"20", commitment, hex"7521", getCustodianKey(keyVersion), hex"ac");
        return bytes.concat(hex"0020", sha256(witnessScript));
    }

    function _recordDeposit(bytes32 outputId, bytes32 txid, address account, uint56 value, uint8 keyVersion) internal {
        address creditedAccount = _deposits[outputId].account;
        require(creditedAccount == address(0), AlreadyCredited(outputId, creditedAccount));
        _deposits[outputId] = Deposit(account, bytes4(txid << 224), value, keyVersion);
    }

    function _getTxid(bytes32 outputId) internal view returns (bytes32) {
        return bytes32(bytes28(outputId)) | (bytes32(_deposits[outputId].txidSuffix) >> 224);
    }

    /// @return state The recorded state. An output that was never credited reverts.
    /// @return index The index in the position, if `state` is CREDITED or IMPAIRED.
    function _locateDeposit(bytes32 outputId) internal view returns (DepositState state, uint256 index) {
        address account = _deposits[outputId].account;
        require(account != address(0), UnknownDeposit(outputId));
        Position storage position = _positions[account];
        bool found;
        (found, index) = _findDeposit(position, outputId);
        if (found) return (_isImpaired(position, index) ? DepositState.IMPAIRED : DepositState.CREDITED, index);
        state = _payouts[outputId].depositState;
        if (state == DepositState.NONE) state = DepositState.EVICTED;
    }

    /// @dev In a full position the owner, and nobody else, evicts the deposit that counts least, if it
    /// counts less than `value`. So deposits by others can neither block nor reduce the owner's collateral.
    function _admitDeposit(address account, bytes32 outputId, uint256 value) private {
        Position storage position = _positions[account];
        if (position.depositCount == 0) _addAccount(account);
        if (position.depositCount == MAX_POSITION_DEPOSITS) {
            require(msg.sender == account, PositionFull(account));
            _recheckCollateral(account);
            (uint256 index, uint256 smallestValue) = _findSmallestDeposit(position);
            require(smallestValue < value, PositionFull(account));
            emit DepositEvicted(account, position.outputIds[index]);
            _removeDeposit(position, index);
        }
        position.outputIds[position.depositCount] = outputId;
        ++position.depositCount;
    }

    function _findSmallestDeposit(Position storage position) private view returns (uint256 smallestIndex, uint256 smallestValue) {
        smallestValue = type(uint256).max;
        for (uint256 index; index < position.depositCount; ++index) {
            if (_isImpaired(position, index)) return (index, 0);
            uint256 value = _deposits[position.outputIds[index]].value;
            if (value < smallestValue) (smallestIndex, smallestValue) = (index, value);
        }
    }

    function _requireClaimable(IExternalChain.Output memory output, address account, uint8 keyVersion) private view {
        require(output.scriptHash == sha256(getDepositScript(account, keyVersion)), ScriptMismatch(account, keyVersion));
        require(!_isKeyRetired[keyVersion], KeyRetired(keyVersion));
        require(output.status == IExternalChain.Status.UNSPENT, OutputSpent(output.spentHeight));
        uint64 minValue = _parameters.minDepositValue;
        require(output.value >= minValue, DepositTooSmall(output.value, minValue));
        uint256 required = output.coinbase ? OutputBatches.COINBASE_MATURITY : MIN_CONFIRMATIONS;
        require(output.confirmations >= required, InsufficientConfirmations(output.confirmations, required));
    }
}
