// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ExternalChain} from "../ExternalChain.sol";
import {IExternalChain} from "../IExternalChain.sol";
import {LendCollateral} from "./LendCollateral.sol";
import {DepositState, DepositView} from "./LendTypes.sol";

/// @notice Creates and finds the records of deposits and payouts. An output has at most one of each.
abstract contract LendRecords is LendCollateral {
    event PayoutCreated(bytes32 indexed outputId, uint256 index, bytes payeeScript, uint64 payeeValue, uint64 surplusValue);

    error AlreadyCredited(bytes32 outputId, address account);
    error UnknownDeposit(bytes32 outputId);
    error UnexpectedDepositState(DepositState state);
    error DepositNotSpendable(bytes32 outputId);
    error InvalidPayeeScript(uint256 length);

    function _recordDeposit(bytes32 outputId, bytes32 txid, address account, uint56 value, uint8 keyVersion) internal {
        address creditedAccount = _deposits[outputId].account;
        require(creditedAccount == address(0), AlreadyCredited(outputId, creditedAccount));
        _deposits[outputId] = Deposit(account, bytes4(txid << 224), value, keyVersion);
    }

    /// @dev Stores all that determines the payment, but leaves its construction to the readers. The caller has checked
    /// that the deposit is spendable and has no payout, and has removed it from its position.
    function _createPayout(bytes32 outputId, DepositState state, bytes memory payeeScript, uint64 surplusValue) internal {
        require(_isStandardScript(payeeScript), InvalidPayeeScript(payeeScript.length));
        Payout storage payout = _payouts[outputId];
        (uint8 keyVersion, uint16 feeRate) = (_getKeyVersion(), _getFeeRate());
        payout.depositState = state;
        payout.localHeight = uint64(block.number);
        payout.surplusValue = surplusValue;
        payout.surplusKeyVersion = keyVersion;
        payout.feeRate = feeRate;
        payout.coversColdKeys = true;
        payout.externalBlockHash = _getExternalBlockHash(outputId);
        payout.payeeScript = payeeScript;
        emit PayoutCreated(outputId, _payoutOutputIds.length, payeeScript, _getPayeeValue(outputId, payout), surplusValue);
        _payoutOutputIds.push(outputId);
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

    function _buildDepositView(bytes32 outputId) internal view returns (DepositView memory) {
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

    function _getPayeeValue(bytes32 outputId, Payout storage payout) internal view returns (uint64) {
        return _deposits[outputId].value - payout.surplusValue - payout.migrationFee;
    }

    function _getExternalBlockHash(bytes32 outputId) internal view returns (bytes32) {
        return ExternalChain.observeOutput(_findVisibleOutput(outputId)).blockHash;
    }

    /// @dev A successor is ABSENT until its migration is mined. Its nearest predecessor that is not stands for it.
    function _findVisibleOutput(bytes32 outputId) internal view returns (IExternalChain.Output memory output) {
        do {
            output = _getOutput(outputId);
        } while (output.status == IExternalChain.Status.ABSENT && (outputId = _predecessorIds[outputId]) != 0);
    }

    /// @dev Whether external nodes relay an output with `script`. One transaction pays the payee and the
    /// surplus, so any other script would also block the borrower's share.
    function _isStandardScript(bytes memory script) private pure returns (bool) {
        bytes2 prefix = bytes2(script);
        if (script.length == 22) return prefix == 0x0014; // P2WPKH
        if (script.length == 34) return prefix == 0x0020 || prefix == 0x5120; // P2WSH, P2TR
        if (script.length == 23) return prefix == 0xa914 && script[22] == 0x87; // P2SH
        return script.length == 25 && bytes3(script) == 0x76a914 && script[23] == 0x88 && script[24] == 0xac; // P2PKH
    }
}
