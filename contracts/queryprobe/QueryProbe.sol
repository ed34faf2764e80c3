// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ExternalChain} from "../src/ExternalChain.sol";
import {EXTERNAL_CHAIN, IExternalChain} from "../src/IExternalChain.sol";
import {LendAudits} from "../src/lend/LendAudits.sol";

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
        LendAudits lend,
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

    /// @dev The queries use the library, as any contract would. The probe's own bookkeeping is in assembly,
    /// so that the benchmark does not mostly measure that.
    function _queryOutputs(bytes calldata outpoints, uint256 singleCount) private view returns (bytes memory) {
        bytes calldata singleOutpoints = outpoints[:singleCount * OUTPOINT_BYTES];
        outpoints = outpoints[singleOutpoints.length:];
        bytes32[] memory singles = new bytes32[](2 * singleCount);
        for (uint256 index; index < singleCount; ++index) {
            bytes32 txid;
            uint32 vout;
            assembly ("memory-safe") {
                let outpoint := add(singleOutpoints.offset, mul(index, OUTPOINT_BYTES))
                txid := calldataload(outpoint)
                vout := shr(224, calldataload(add(outpoint, 32)))
            }
            IExternalChain.Output memory output = ExternalChain.getOutput(txid, vout);
            bool isInconsistent;
            assembly ("memory-safe") {
                let status := mload(add(output, 32))
                isInconsistent := iszero(eq(mload(output), mul(gt(status, 0), or(shl(32, shr(32, txid)), vout))))
                let summary := or(mload(add(output, 64)), shl(160, status))
                summary := or(summary, or(shl(64, mload(add(output, 128))), shl(96, mload(add(output, 160)))))
                summary := or(summary, or(shl(168, mload(add(output, 192))), shl(128, mload(add(output, 224)))))
                let answer := add(singles, shl(6, index))
                mstore(add(answer, 32), summary)
                mstore(add(answer, 64), mload(add(output, 96)))
                mstore(0x40, output) // It was the last allocation, and is not used again.
            }
            if (isInconsistent) revert InconsistentAnswer(txid);
        }
        bytes32[] memory batched;
        if (outpoints.length != 0) batched = ExternalChain.getPackedOutputs(outpoints).words;
        return _joinWords(singles, batched);
    }

    function _queryConfirmations(bytes32[] calldata txids, uint256 singleCount) private view returns (bytes memory) {
        bytes32[] memory singles = new bytes32[](singleCount);
        for (uint256 index; index < singleCount; ++index) {
            bytes32 txid = txids[index];
            (uint32 confirmations, bool found) = EXTERNAL_CHAIN.getConfirmations(txid);
            if (found != (confirmations != 0)) revert InconsistentAnswer(txid);
            singles[index] = bytes32(uint256(confirmations));
        }
        uint256[] memory batched;
        if (singleCount < txids.length) batched = ExternalChain.getConfirmations(txids[singleCount:]);
        bytes32[] memory batchedWords;
        assembly ("memory-safe") {
            batchedWords := batched
        }
        return _joinWords(singles, batchedWords);
    }

    /// @dev `abi.encodePacked(first, second)`, without its loops.
    function _joinWords(bytes32[] memory first, bytes32[] memory second) private pure returns (bytes memory joined) {
        joined = new bytes(32 * (first.length + second.length));
        assembly ("memory-safe") {
            let firstBytes := shl(5, mload(first))
            mcopy(add(joined, 32), add(first, 32), firstBytes)
            mcopy(add(add(joined, 32), firstBytes), add(second, 32), shl(5, mload(second)))
        }
    }
}
