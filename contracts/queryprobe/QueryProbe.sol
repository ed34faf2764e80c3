// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ExternalChain} from "../src/ExternalChain.sol";
import {EXTERNAL_CHAIN, IExternalChain} from "../src/IExternalChain.sol";
import {LendCollateral} from "../src/lend/LendCollateral.sol";

/// @notice Generates the benchmark's queries with keys from calldata.
contract QueryProbe {
    uint256 private constant OUTPOINT_BYTES = 36;

    /// @param digest The Keccak-256 of two words for each outpoint, in the layout of `getOutputBatch`,
    /// then one word of confirmations for each txid. It does not depend on which queries were batched.
    event QueriesAnswered(bytes32 digest);

    /// @dev A field of a single answer that the digest omits contradicts the other fields.
    error InconsistentAnswer(bytes32 txid);

    /// @notice Audits `accounts` in `lend` unless there are none, then runs the queries.
    /// @param outpoints 36 bytes for each output query: txid, then `vout` big-endian.
    /// @param singleOutpointCount How many leading outpoints get a call each. The rest form one batch.
    /// @param singleTxidCount The same for `txids`.
    function runQueries(
        LendCollateral lend,
        address[] calldata accounts,
        bytes calldata outpoints,
        uint32 singleOutpointCount,
        bytes32[] calldata txids,
        uint32 singleTxidCount
    ) external {
        if (accounts.length != 0) lend.auditPositions(accounts);
        bytes memory outputs = _queryOutputs(outpoints, singleOutpointCount);
        emit QueriesAnswered(keccak256(bytes.concat(outputs, _queryConfirmations(txids, singleTxidCount))));
    }

    function _queryOutputs(bytes calldata outpoints, uint256 singleCount) private view returns (bytes memory) {
        bytes32[] memory singles = new bytes32[](2 * singleCount);
        for (uint256 index; index < singles.length; index += 2) {
            uint32 vout = uint32(bytes4(outpoints[32:OUTPOINT_BYTES]));
            (singles[index], singles[index + 1]) = _queryOutput(bytes32(outpoints), vout);
            outpoints = outpoints[OUTPOINT_BYTES:];
        }
        bytes32[] memory batched;
        if (outpoints.length != 0) batched = ExternalChain.getPackedOutputs(outpoints).words;
        return abi.encodePacked(singles, batched);
    }

    function _queryOutput(bytes32 txid, uint32 vout) private view returns (bytes32 summary, bytes32 scriptHash) {
        IExternalChain.Output memory output = ExternalChain.getOutput(txid, vout);
        bytes32 expectedId;
        if (output.status != IExternalChain.Status.ABSENT) expectedId = bytes28(txid) | bytes32(uint256(vout));
        require(output.outputId == expectedId, InconsistentAnswer(txid));
        uint256 bits = output.value | (uint256(output.height) << 64) | (uint256(output.confirmations) << 96);
        bits |= (uint256(output.spentHeight) << 128) | (uint256(output.status) << 160);
        if (output.coinbase) bits |= 1 << 168;
        return (bytes32(bits), output.scriptHash);
    }

    function _queryConfirmations(bytes32[] calldata txids, uint256 singleCount) private view returns (bytes memory) {
        uint256[] memory singles = new uint256[](singleCount);
        for (uint256 index; index < singleCount; ++index) {
            (uint32 confirmations, bool found) = EXTERNAL_CHAIN.getConfirmations(txids[index]);
            require(found == (confirmations != 0), InconsistentAnswer(txids[index]));
            singles[index] = confirmations;
        }
        uint256[] memory batched;
        if (singleCount < txids.length) batched = ExternalChain.getConfirmations(txids[singleCount:]);
        return abi.encodePacked(singles, batched);
    }
}
