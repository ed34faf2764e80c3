// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {IExternalChain} from "./IExternalChain.sol";

/// @dev One output in one word, in the layout of `IExternalChain.getOutputBatch`.
type OutputSummary is uint256;

/// @dev The answers of a batch of output queries: a summary and a script hash for each.
struct OutputBatch {
    bytes32[] words;
}

/// @dev The answers of a batch of `isUnspent` queries.
struct UnspentBatch {
    uint256 count;
    bytes32[] bitmap;
}

using OutputSummaries for OutputSummary global;
using OutputBatches for OutputBatch global;
using UnspentBatches for UnspentBatch global;

/// @notice Field access for `OutputSummary`. The fields are those of `IExternalChain.Output`.
library OutputSummaries {
    function getValue(OutputSummary summary) internal pure returns (uint64) {
        return uint64(OutputSummary.unwrap(summary));
    }

    function getHeight(OutputSummary summary) internal pure returns (uint32) {
        return uint32(OutputSummary.unwrap(summary) >> 64);
    }

    function getConfirmations(OutputSummary summary) internal pure returns (uint32) {
        return uint32(OutputSummary.unwrap(summary) >> 96);
    }

    function getSpentHeight(OutputSummary summary) internal pure returns (uint32) {
        return uint32(OutputSummary.unwrap(summary) >> 128);
    }

    function getStatus(OutputSummary summary) internal pure returns (IExternalChain.Status) {
        return IExternalChain.Status(uint8(OutputSummary.unwrap(summary) >> 160));
    }

    function isCoinbase(OutputSummary summary) internal pure returns (bool) {
        return (OutputSummary.unwrap(summary) >> 168) & 1 != 0;
    }
}

/// @notice Element access for `OutputBatch`. An `index` out of range reverts.
library OutputBatches {
    /// @dev The confirmations that a coinbase output needs before it can be spent.
    uint256 internal constant COINBASE_MATURITY = 100;

    error BatchTooLargeForMask(uint256 count);

    function getCount(OutputBatch memory batch) internal pure returns (uint256) {
        return batch.words.length / 2;
    }

    function getSummary(OutputBatch memory batch, uint256 index) internal pure returns (OutputSummary) {
        return OutputSummary.wrap(uint256(batch.words[2 * index]));
    }

    function getScriptHash(OutputBatch memory batch, uint256 index) internal pure returns (bytes32) {
        return batch.words[2 * index + 1];
    }

    /// @notice Sums the spendable outputs of a batch of at most 256: those that are unspent, have
    /// `minConfirmations`, and are mature if they are coinbase outputs.
    /// @return value The sum in satoshis.
    /// @return excludedMask Bit `index` is set if that output is not spendable.
    function sumSpendable(
        OutputBatch memory batch,
        uint256 minConfirmations
    ) internal pure returns (uint256 value, uint256 excludedMask) {
        if (batch.words.length > 2 * 256) revert BatchTooLargeForMask(getCount(batch));
        bytes32[] memory words = batch.words;
        uint256 unspent = uint256(IExternalChain.Status.UNSPENT);
        assembly ("memory-safe") {
            let start := add(words, 32)
            let end := add(start, shl(5, mload(words)))
            for { let cursor := start } lt(cursor, end) { cursor := add(cursor, 64) } {
                let summary := mload(cursor)
                let confirmations := and(shr(96, summary), 0xffffffff)
                let immature := and(shr(168, summary), lt(confirmations, COINBASE_MATURITY))
                if or(or(xor(byte(11, summary), unspent), immature), lt(confirmations, minConfirmations)) {
                    excludedMask := or(excludedMask, shl(shr(6, sub(cursor, start)), 1))
                    continue
                }
                value := add(value, and(summary, 0xffffffffffffffff))
            }
        }
    }
}

/// @notice Element access for `UnspentBatch`.
library UnspentBatches {
    error BatchIndexOutOfRange(uint256 index, uint256 count);

    function isUnspent(UnspentBatch memory batch, uint256 index) internal pure returns (bool) {
        require(index < batch.count, BatchIndexOutOfRange(index, batch.count));
        return (uint256(batch.bitmap[index / 256]) >> (index % 256)) & 1 != 0;
    }
}
