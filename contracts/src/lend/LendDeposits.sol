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
        (bytes32 outputId, uint64 value) = _recordClaim(account, keyVersion, txid, vout, _parameters.minDepositValue);
        _admitDeposit(account, outputId, value, msg.sender == account);
        emit DepositCredited(account, outputId, txid, vout, value);
    }

    /// @notice Returns an EVICTED deposit to its position. Anyone may call it, also for a full position,
    /// so eviction hides no collateral from liquidators.
    function reinstateDeposit(bytes32 outputId) external whenNotPaused {
        _requireFreshPin();
        (DepositState state, ) = _locateDeposit(outputId);
        require(state == DepositState.EVICTED, UnexpectedDepositState(state));
        require(_isSpendable(outputId), DepositNotSpendable(outputId));
        Deposit storage deposit = _deposits[outputId];
        _admitDeposit(deposit.account, outputId, deposit.value, true);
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

    /// @dev Records a claimable output of at least `minValue` as a deposit that is in no position.
    function _recordClaim(
        address account,
        uint8 keyVersion,
        bytes32 txid,
        uint32 vout,
        uint64 minValue
    ) internal returns (bytes32 outputId, uint64 value) {
        _requireFreshPin();
        IExternalChain.Output memory output = ExternalChain.getOutput(txid, vout);
        require(output.status != IExternalChain.Status.ABSENT, OutputNotFound(txid, vout));
        (outputId, value) = (output.outputId, output.value);
        _recordDeposit(outputId, txid, account, SafeCast.toUint56(value), keyVersion);
        _requireClaimable(output, account, keyVersion, minValue);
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

    /// @dev In a full position it evicts a deposit that counts less than `value`, if `mayEvict`. Only the owner's
    /// claims do, so deposits by others can neither block nor reduce the owner's collateral.
    function _admitDeposit(address account, bytes32 outputId, uint256 value, bool mayEvict) private {
        Position storage position = _positions[account];
        if (position.depositCount == 0) _addAccount(account);
        if (position.depositCount == MAX_POSITION_DEPOSITS) {
            require(mayEvict, PositionFull(account));
            uint256 index = _selectEviction(account, position, value);
            emit DepositEvicted(account, position.outputIds[index]);
            _removeDeposit(position, index);
        }
        position.outputIds[position.depositCount] = outputId;
        ++position.depositCount;
    }

    /// @dev An impaired deposit may return. So for another sender than the owner it counts with its value, unless
    /// it would keep a deposit from the liquidators.
    function _selectEviction(address account, Position storage position, uint256 value) private returns (uint256 selectedIndex) {
        bool isLiquidatable = _isLiquidatable(account);
        uint256 impairedIndex = selectedIndex = MAX_POSITION_DEPOSITS;
        for (uint256 index; index < MAX_POSITION_DEPOSITS; ++index) {
            if (_isImpaired(position, index)) {
                if (msg.sender == account) return index;
                if (isLiquidatable) impairedIndex = index;
            }
            uint256 depositValue = _deposits[position.outputIds[index]].value;
            if (depositValue < value) (selectedIndex, value) = (index, depositValue);
        }
        if (selectedIndex == MAX_POSITION_DEPOSITS) selectedIndex = impairedIndex;
        require(selectedIndex != MAX_POSITION_DEPOSITS, PositionFull(account));
    }

    function _requireClaimable(
        IExternalChain.Output memory output,
        address account,
        uint8 keyVersion,
        uint64 minValue
    ) private view {
        require(output.scriptHash == sha256(getDepositScript(account, keyVersion)), ScriptMismatch(account, keyVersion));
        require(!_isKeyRetired[keyVersion], KeyRetired(keyVersion));
        require(output.status == IExternalChain.Status.UNSPENT, OutputSpent(output.spentHeight));
        require(output.value >= minValue, DepositTooSmall(output.value, minValue));
        uint256 required = output.coinbase ? OutputBatches.COINBASE_MATURITY : MIN_CONFIRMATIONS;
        require(output.confirmations >= required, InsufficientConfirmations(output.confirmations, required));
    }
}
