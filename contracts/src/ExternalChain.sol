// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";

import {OutputBatch, UnspentBatch} from "./ExternalBatches.sol";
import {EXTERNAL_CHAIN, IExternalChain} from "./IExternalChain.sol";

/// @notice Typed batch queries, permanent spent answers and Merkle proofs. For other queries,
/// call `EXTERNAL_CHAIN` directly.
/// @dev No function builds an `outputId` from a txid: an id omits 4 bytes of the txid, so 2^32
/// txids would name one output. Take it from `getOutput` or `observeOutput`, which compare all 32.
library ExternalChain {
    struct Outpoint {
        bytes32 txid;
        uint32 vout;
    }

    /// @dev Evidence that the block `blockHash` created the spendable output `outputId`.
    struct Observation {
        bytes32 outputId;
        bytes32 blockHash;
    }

    enum SpendState {
        UNSPENT,
        SPENT,
        /// The observed block is not on the pinned chain, and the output is ABSENT.
        ORPHANED
    }

    /// @dev Branches list sibling hashes from the leaf to the root, in display order.
    struct TransactionProof {
        uint32 height;
        uint32 transactionIndex;
        bytes32[] branch;
        /// A single SHA-256 of the block's coinbase transaction without witness data, not reversed.
        bytes32 coinbasePreimage;
        bytes32[] coinbaseBranch;
    }

    /// @dev The size of an inner Merkle node's preimage.
    uint256 private constant INNER_NODE_BYTES = 64;
    uint256 private constant HEADER_MERKLE_ROOT_OFFSET = 36;
    uint256 private constant OUTPOINT_BYTES = 36;
    /// @dev The size of an `IExternalChain.Output`.
    uint256 private constant OUTPUT_BYTES = 256;

    error OutputNotObservable(IExternalChain.Status status);
    error AmbiguousTransactionLength();
    error InvalidMerkleProof();

    /// @notice `EXTERNAL_CHAIN.getOutput`, without the compiler's validation and copy of each field.
    function getOutput(bytes32 txid, uint32 vout) internal view returns (IExternalChain.Output memory output) {
        (address precompile, bytes4 selector) = (address(EXTERNAL_CHAIN), IExternalChain.getOutput.selector);
        uint256 voutWord = vout;
        assembly ("memory-safe") {
            // The reply has the layout of a memory struct, and overwrites the input.
            mstore(output, selector)
            mstore(add(output, 4), txid)
            mstore(add(output, 36), voutWord)
            let isSuccessful := staticcall(gas(), precompile, output, 68, output, OUTPUT_BYTES)
            if iszero(and(isSuccessful, eq(returndatasize(), OUTPUT_BYTES))) {
                returndatacopy(mload(0x40), 0, returndatasize())
                revert(mload(0x40), returndatasize())
            }
        }
    }

    /// @notice `getOutputById` for each of `outputIds`, in one call.
    function getOutputsById(bytes32[] memory outputIds) internal view returns (OutputBatch memory) {
        return OutputBatch(_queryWords(IExternalChain.getOutputByIdBatch.selector, outputIds));
    }

    /// @notice `getOutputsById` for the first `count` of `storedIds`, with one SLOAD for each. The caller
    /// keeps `count`, so it can share a slot with other fields. Unused elements cost nothing.
    function getStoredOutputs(bytes32[256] storage storedIds, uint8 count) internal view returns (OutputBatch memory) {
        bytes32[] memory outputIds = new bytes32[](count);
        assembly ("memory-safe") {
            let slot := storedIds.slot
            let last := add(outputIds, shl(5, mload(outputIds)))
            for { let cursor := outputIds } lt(cursor, last) { slot := add(slot, 1) } {
                cursor := add(cursor, 32)
                mstore(cursor, sload(slot))
            }
        }
        return getOutputsById(outputIds);
    }

    /// @notice `getStoredOutputs(storedIds, count).sumSpendable(minConfirmations)`, but several times faster,
    /// because the precompile reads the ids. It allocates no memory, so its cost does not grow in a loop.
    function sumStoredSpendable(
        bytes32[256] storage storedIds,
        uint8 count,
        uint256 minConfirmations
    ) internal view returns (uint256 value, uint256 excludedMask) {
        (address precompile, bytes4 selector) = (address(EXTERNAL_CHAIN), IExternalChain.sumStoredSpendable.selector);
        uint256 countWord = count;
        assembly ("memory-safe") {
            // The input is above the free memory pointer, and the reply in the scratch space.
            let input := mload(0x40)
            mstore(input, selector)
            mstore(add(input, 4), address())
            mstore(add(input, 36), storedIds.slot)
            mstore(add(input, 68), countWord)
            mstore(add(input, 100), minConfirmations)
            let isSuccessful := staticcall(gas(), precompile, input, 132, 0, 64)
            if iszero(and(isSuccessful, eq(returndatasize(), 64))) {
                returndatacopy(input, 0, returndatasize())
                revert(input, returndatasize())
            }
            value := mload(0)
            excludedMask := mload(32)
        }
    }

    /// @notice `getOutput` for each of `outpoints`, in one call.
    function getOutputs(Outpoint[] memory outpoints) internal view returns (OutputBatch memory) {
        bytes memory packed = new bytes(outpoints.length * OUTPOINT_BYTES);
        for (uint256 index; index < outpoints.length; ++index) {
            (bytes32 txid, uint256 vout) = (outpoints[index].txid, outpoints[index].vout);
            assembly ("memory-safe") {
                let entry := add(add(packed, 32), mul(index, OUTPOINT_BYTES))
                mstore(add(entry, 4), vout)
                mstore(entry, txid)
            }
        }
        return getPackedOutputs(packed);
    }

    /// @notice `getOutputs` for outpoints of 36 bytes each: txid, then `vout` big-endian.
    function getPackedOutputs(bytes memory outpoints) internal view returns (OutputBatch memory) {
        uint256 pointer;
        assembly ("memory-safe") {
            pointer := outpoints
        }
        return OutputBatch(_queryBatch(IExternalChain.getOutputBatch.selector, pointer, outpoints.length));
    }

    /// @notice `isUnspent` for each of `outputIds`, in one call.
    function checkUnspent(bytes32[] memory outputIds) internal view returns (UnspentBatch memory) {
        return UnspentBatch(outputIds.length, _queryWords(IExternalChain.isUnspentBatch.selector, outputIds));
    }

    /// @notice The confirmations of each of `txids`, or 0 for one that is not found, in one call.
    function getConfirmations(bytes32[] memory txids) internal view returns (uint256[] memory confirmations) {
        bytes32[] memory words = _queryWords(IExternalChain.getConfirmationsBatch.selector, txids);
        assembly ("memory-safe") {
            confirmations := words
        }
    }

    /// @notice Returns what a contract stores in order to call `getSpendState` at any later pin.
    /// @param output An UNSPENT or RECENTLY_SPENT answer from the executing block.
    function observeOutput(IExternalChain.Output memory output) internal view returns (Observation memory) {
        require(
            output.status == IExternalChain.Status.UNSPENT || output.status == IExternalChain.Status.RECENTLY_SPENT,
            OutputNotObservable(output.status)
        );
        (bytes32 blockHash, ) = EXTERNAL_CHAIN.getHeader(output.height);
        return Observation(output.outputId, blockHash);
    }

    /// @notice Tells a spent output from an orphaned one, also after the spent window: an output that
    /// is ABSENT although its block is on the pinned chain was spent.
    /// @dev UNSPENT and SPENT are exact. Observe an output again if a reorg moves it to another
    /// block, or it reads ORPHANED once its spend there has left the spent window.
    function getSpendState(Observation memory observation) internal view returns (SpendState) {
        IExternalChain.Status status = EXTERNAL_CHAIN.getOutputById(observation.outputId).status;
        if (status == IExternalChain.Status.UNSPENT) return SpendState.UNSPENT;
        if (status == IExternalChain.Status.RECENTLY_SPENT) return SpendState.SPENT;
        return EXTERNAL_CHAIN.isOnPinnedChain(observation.blockHash) ? SpendState.SPENT : SpendState.ORPHANED;
    }

    /// @notice Reverts unless the pinned chain contains `transaction` at the position in `proof`.
    /// @dev The Merkle tree hashes leaves and inner nodes alike, which permits two forgeries. An inner
    /// node can pass as a 64-byte transaction, so that length is refused. A mined 64-byte transaction
    /// can pass as an inner node above a forged leaf, so the coinbase branch bounds the tree's depth.
    /// @param transaction The serialized transaction without witness data.
    function verifyTransaction(
        bytes memory transaction,
        TransactionProof memory proof
    ) internal view returns (bytes32 txid, uint32 confirmations) {
        require(transaction.length != INNER_NODE_BYTES, AmbiguousTransactionLength());
        (, bytes memory header) = EXTERNAL_CHAIN.getHeader(proof.height);
        bytes32 root = _getMerkleRoot(header);
        bytes32 leaf = _hashTwice(transaction);
        require(
            proof.branch.length == proof.coinbaseBranch.length &&
                _computeRoot(leaf, proof.transactionIndex, proof.branch) == root &&
                _computeRoot(sha256(abi.encodePacked(proof.coinbasePreimage)), 0, proof.coinbaseBranch) == root,
            InvalidMerkleProof()
        );
        return (Bytes.reverseBytes32(leaf), EXTERNAL_CHAIN.getPin().height - proof.height + 1);
    }

    /// @notice Reverts unless `branch` leads from `txid` to the Merkle root of the pinned block at `height`.
    /// @dev It lacks the two defenses of `verifyTransaction`. Use it only for a `txid` that the precompile
    /// once reported, which is neither an inner node nor a forged leaf.
    function verifyTxid(
        bytes32 txid,
        uint32 height,
        uint32 transactionIndex,
        bytes32[] memory branch
    ) internal view returns (bytes32 blockHash) {
        bytes memory header;
        (blockHash, header) = EXTERNAL_CHAIN.getHeader(height);
        bytes32 root = _computeRoot(Bytes.reverseBytes32(txid), transactionIndex, branch);
        require(root == _getMerkleRoot(header), InvalidMerkleProof());
    }

    function _getMerkleRoot(bytes memory header) private pure returns (bytes32 root) {
        assembly ("memory-safe") {
            root := mload(add(add(header, 32), HEADER_MERKLE_ROOT_OFFSET))
        }
    }

    /// @dev `node` and the result are in wire order.
    function _computeRoot(bytes32 node, uint256 index, bytes32[] memory branch) private pure returns (bytes32) {
        require(index >> branch.length == 0, InvalidMerkleProof());
        for (uint256 level; level < branch.length; ++level) {
            bytes32 sibling = Bytes.reverseBytes32(branch[level]);
            if ((index >> level) & 1 == 0) {
                node = _hashTwice(abi.encodePacked(node, sibling));
            } else {
                // A right child that equals its sibling is the padding of an odd level.
                require(node != sibling, InvalidMerkleProof());
                node = _hashTwice(abi.encodePacked(sibling, node));
            }
        }
        return node;
    }

    function _hashTwice(bytes memory data) private pure returns (bytes32) {
        return sha256(abi.encodePacked(sha256(data)));
    }

    function _queryWords(bytes4 selector, bytes32[] memory keys) private view returns (bytes32[] memory) {
        uint256 pointer;
        assembly ("memory-safe") {
            pointer := keys
        }
        return _queryBatch(selector, pointer, keys.length << 5);
    }

    /// @dev Calls a function that takes one dynamic argument and returns an array of words. It copies
    /// both in bulk, where the compiler's ABI coder would loop over the elements.
    /// @param argument The memory address of the argument's length word, which `byteCount` bytes follow.
    function _queryBatch(
        bytes4 selector,
        uint256 argument,
        uint256 byteCount
    ) private view returns (bytes32[] memory words) {
        address precompile = address(EXTERNAL_CHAIN);
        assembly ("memory-safe") {
            // | selector, 4 | offset, 32 | length, 32 | content, zero-padded to whole words |
            words := mload(0x40)
            mstore(words, selector)
            mstore(add(words, 4), 32)
            mcopy(add(words, 36), argument, add(byteCount, 32))
            mstore(add(add(words, 68), byteCount), 0)
            if iszero(staticcall(gas(), precompile, words, add(68, and(add(byteCount, 31), not(31))), 0, 0)) {
                returndatacopy(words, 0, returndatasize())
                revert(words, returndatasize())
            }
            // Without its offset word, the reply has the layout of a memory array.
            let size := sub(returndatasize(), 32)
            returndatacopy(words, 32, size)
            mstore(0x40, add(words, size))
        }
    }
}
