// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ExternalAddress} from "../../src/ExternalAddress.sol";
import {OutputBatch, OutputSummary, UnspentBatch} from "../../src/ExternalBatches.sol";
import {ExternalChain} from "../../src/ExternalChain.sol";
import {ExternalTransaction} from "../../src/ExternalTransaction.sol";
import {EXTERNAL_CHAIN, IExternalChain} from "../../src/IExternalChain.sol";

/// @notice Exposes the internal functions of the libraries to the Go tests.
contract LibraryHarness {
    bytes32[256] private _storedIds;

    function getOutputs(ExternalChain.Outpoint[] calldata keys) external view returns (IExternalChain.Output[] memory) {
        return _unpackOutputs(ExternalChain.getOutputs(keys));
    }

    function getOutputsById(bytes32[] calldata outputIds) external view returns (IExternalChain.Output[] memory) {
        return _unpackOutputs(ExternalChain.getOutputsById(outputIds));
    }

    function sumSpendable(bytes calldata outpoints, uint32 minConfirmations) external view returns (uint256 value, uint256 mask) {
        return ExternalChain.getPackedOutputs(outpoints).sumSpendable(minConfirmations);
    }

    function storeAndSumSpendable(
        bytes32[] calldata outputIds,
        uint256 minConfirmations
    ) external returns (uint256 value, uint256 mask) {
        uint8 count = uint8(outputIds.length);
        for (uint256 index; index < count; ++index) {
            _storedIds[index] = outputIds[index];
        }
        (value, mask) = ExternalChain.sumStoredSpendable(_storedIds, count, minConfirmations);
        OutputBatch memory batch = ExternalChain.getStoredOutputs(_storedIds, count);
        (uint256 batchValue, uint256 batchMask) = batch.sumSpendable(minConfirmations);
        assert(value == batchValue && mask == batchMask);
    }

    function checkUnspent(bytes32[] calldata outputIds, uint32 readCount) external view returns (bool[] memory answers) {
        UnspentBatch memory batch = ExternalChain.checkUnspent(outputIds);
        answers = new bool[](readCount);
        for (uint256 index; index < readCount; ++index) {
            answers[index] = batch.isUnspent(index);
        }
    }

    function getConfirmations(bytes32[] calldata txids) external view returns (uint256[] memory) {
        return ExternalChain.getConfirmations(txids);
    }

    function observeOutput(bytes32 txid, uint32 vout) external view returns (ExternalChain.Observation memory) {
        return ExternalChain.observeOutput(EXTERNAL_CHAIN.getOutput(txid, vout));
    }

    function getSpendState(ExternalChain.Observation calldata seen) external view returns (ExternalChain.SpendState) {
        return ExternalChain.getSpendState(seen);
    }

    function verifyTransaction(
        bytes calldata transaction,
        ExternalChain.TransactionProof calldata proof
    ) external view returns (bytes32 txid, uint32 confirmations) {
        return ExternalChain.verifyTransaction(transaction, proof);
    }

    function decodeTransaction(bytes calldata data) external pure returns (ExternalTransaction.Transaction memory) {
        return ExternalTransaction.decodeTransaction(data);
    }

    function decodeAddress(string calldata text, ExternalAddress.Network network) external pure returns (bytes memory) {
        return ExternalAddress.decodeAddress(text, network);
    }

    function _unpackOutputs(OutputBatch memory batch) private pure returns (IExternalChain.Output[] memory outputs) {
        outputs = new IExternalChain.Output[](batch.getCount());
        for (uint256 index; index < outputs.length; ++index) {
            OutputSummary summary = batch.getSummary(index);
            outputs[index] = IExternalChain.Output({
                outputId: 0,
                status: summary.getStatus(),
                value: summary.getValue(),
                scriptHash: batch.getScriptHash(index),
                height: summary.getHeight(),
                confirmations: summary.getConfirmations(),
                coinbase: summary.isCoinbase(),
                spentHeight: summary.getSpentHeight()
            });
        }
    }
}
