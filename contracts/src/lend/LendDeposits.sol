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
    /// @notice A claim moved the credit of `replacedOutputId` to the output of a conflicting version of the same payment.
    event DepositReplaced(
        address indexed account,
        bytes32 indexed outputId,
        bytes32 indexed replacedOutputId,
        bytes32 txid,
        uint32 vout,
        uint64 value
    );
    event DepositEvicted(address indexed account, bytes32 indexed outputId);
    event DepositReinstated(address indexed account, bytes32 indexed outputId);

    error ZeroAccount();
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
    error ClaimRequired(bytes32 creditedOutputId);

    /// @notice Credits an output that pays the deposit address of `account`. Anyone may call it. If another version
    /// of the same payment has the credit, the output takes its position or a copy of its payout.
    function claimDeposit(address account, uint8 keyVersion, bytes32 txid, uint32 vout) external whenNotPaused delegatesToModule {
        require(account != address(0), ZeroAccount());
        uint64 minValue = _parameters.minDepositValue;
        (bytes32 outputId, uint64 value, bytes32 replacedId) = _recordClaim(account, keyVersion, txid, vout, minValue);
        if (replacedId != 0) {
            _creditedOutputIds[_shareIds[outputId]] = outputId;
            emit DepositReplaced(account, outputId, replacedId, _getTxid(outputId), uint32(uint256(outputId)), value);
            (DepositState state, uint256 index) = _locateDeposit(replacedId);
            if (state > DepositState.EVICTED) return _copyPayout(account, replacedId, outputId);
            if (state != DepositState.EVICTED) _evictDeposit(account, index);
        }
        _admitDeposit(account, outputId, value, msg.sender == account);
        if (replacedId == 0) emit DepositCredited(account, outputId, txid, vout, value);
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

    /// @notice Tells which version of a registered payment has the credit. Every claimed version has a deposit record.
    /// @return creditedId The output that has the credit of the share that `outputId` pays, or 0.
    /// @return isReplaced Whether that output conflicts with `outputId`, so is neither it nor one of its successors.
    function getCredit(bytes32 outputId) external view returns (bytes32 creditedId, bool isReplaced) {
        creditedId = _creditedOutputIds[_shareIds[outputId]];
        bytes32 ancestorId = creditedId;
        while (ancestorId != 0 && ancestorId != outputId) ancestorId = _predecessorIds[ancestorId];
        isReplaced = creditedId != 0 && ancestorId == 0;
    }

    /// @notice The newest custodian key version, which new deposits should use.
    function getKeyVersion() public view returns (uint8) {
        return uint8(_custodianKeys.length - 1);
    }

    function getCustodianKey(uint8 keyVersion) external view returns (bytes memory) {
        return _getCustodianKey(keyVersion);
    }

    /// @notice The P2WSH output script of `<commitment> OP_DROP <custodian key> OP_CHECKSIG`.
    function getDepositScript(address account, uint8 keyVersion) public view returns (bytes memory) {
        return _buildDepositScript(account, keyVersion);
    }

    /// @dev Orders the payment of `outputId` to the payees of `replacedId`, which is RELEASED or SEIZED.
    function _copyPayout(address account, bytes32 replacedId, bytes32 outputId) internal virtual;

    /// @dev Records a claimable output of at least `minValue` as a deposit that is in no position.
    /// `replacedId` is the conflicting output that has the credit of its share, or 0.
    /// For a migrated output, `outputId` and `value` are those of its last successor, which takes the credit.
    function _recordClaim(
        address account,
        uint8 keyVersion,
        bytes32 txid,
        uint32 vout,
        uint64 minValue
    ) internal returns (bytes32 outputId, uint64 value, bytes32 replacedId) {
        _requireFreshPin();
        IExternalChain.Output memory output = ExternalChain.getOutput(txid, vout);
        require(output.status != IExternalChain.Status.ABSENT, OutputNotFound(txid, vout));
        (outputId, value) = (output.outputId, output.value);
        bytes32 shareId = _shareIds[outputId];
        bytes32 lastId = outputId;
        while (_successorIds[lastId] != 0) lastId = _successorIds[lastId];
        if (shareId != 0 && _creditedOutputIds[shareId] != lastId && _payouts[lastId].depositState == DepositState.NONE) {
            replacedId = _creditedOutputIds[shareId];
            // An output that was itself replaced is recorded again, with the same values.
            delete _deposits[outputId].account;
        }
        _recordDeposit(outputId, txid, account, SafeCast.toUint56(value), keyVersion);
        _requireClaimable(output, account, keyVersion, minValue, replacedId != 0);
        (outputId, value) = (lastId, _deposits[lastId].value);
    }

    /// @dev Makes `outputId` the credited output of its share, if it has one. Only a claim takes that from another output.
    function _assignShare(bytes32 outputId) internal {
        bytes32 shareId = _shareIds[outputId];
        if (shareId == 0) return;
        bytes32 creditedId = _creditedOutputIds[shareId];
        require(creditedId == 0 || creditedId == outputId, ClaimRequired(creditedId));
        _creditedOutputIds[shareId] = outputId;
    }

    function _recordDeposit(bytes32 outputId, bytes32 txid, address account, uint56 value, uint8 keyVersion) internal {
        address creditedAccount = _deposits[outputId].account;
        require(creditedAccount == address(0), AlreadyCredited(outputId, creditedAccount));
        _deposits[outputId] = Deposit(account, bytes4(txid << 224), value, keyVersion);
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
        _assignShare(outputId);
        Position storage position = _positions[account];
        if (position.depositCount == 0) _addAccount(account);
        if (position.depositCount == MAX_POSITION_DEPOSITS) {
            require(mayEvict, PositionFull(account));
            _evictDeposit(account, _selectEviction(account, position, value));
        }
        position.outputIds[position.depositCount] = outputId;
        ++position.depositCount;
    }

    function _evictDeposit(address account, uint256 index) private {
        Position storage position = _positions[account];
        emit DepositEvicted(account, position.outputIds[index]);
        _removeDeposit(position, index);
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
        uint64 minValue,
        bool isReplacement
    ) private view {
        require(output.scriptHash == sha256(getDepositScript(account, keyVersion)), ScriptMismatch(account, keyVersion));
        require(isReplacement || !_isKeyRetired[keyVersion], KeyRetired(keyVersion));
        require(output.status == IExternalChain.Status.UNSPENT, OutputSpent(output.spentHeight));
        require(isReplacement || output.value >= minValue, DepositTooSmall(output.value, minValue));
        uint256 required = output.coinbase ? OutputBatches.COINBASE_MATURITY : MIN_CONFIRMATIONS;
        require(output.confirmations >= required, InsufficientConfirmations(output.confirmations, required));
    }
}
