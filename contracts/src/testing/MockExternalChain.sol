// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";

import {ExternalChain} from "../ExternalChain.sol";
import {EXTERNAL_CHAIN, IExternalChain} from "../IExternalChain.sol";
import {CHEATCODES} from "./Cheatcodes.sol";
import {StoredOutputReader} from "./StoredOutputReader.sol";

/// @dev Deploys the mock at the address of the precompile, with the pin at height 0. Call it once in `setUp`.
function installMockExternalChain() returns (MockExternalChain chain) {
    CHEATCODES.etch(address(EXTERNAL_CHAIN), type(MockExternalChain).runtimeCode);
    CHEATCODES.allowCheatcodes(address(EXTERNAL_CHAIN));
    chain = MockExternalChain(address(EXTERNAL_CHAIN));
    chain.setSpentWindow(1024);
    chain.mineBlocks(1);
}

/// @notice An external chain for forge tests. Its last block is the pin.
/// @dev It validates nothing, its headers have no proof of work, and its gas differs from the precompile's.
contract MockExternalChain is IExternalChain, StoredOutputReader {
    /// @dev A creation or a spend counts only while its block is on the pinned chain.
    struct OutputRecord {
        bytes32 txid;
        bytes32 scriptHash;
        bytes32 blockHash;
        bytes32 spendingBlockHash;
        uint64 value;
        bool coinbase;
        bool unspendable;
        uint32 spendingInputIndex;
        bytes32 spendingTxid;
    }

    uint256 private constant CONFIRMATION_DEPTH = 6;
    uint256 private constant MAX_SCRIPT_BYTES = 10_000;
    uint256 private constant MAX_LISTED_OUTPUTS = 100;
    uint256 private constant OUTPOINT_BYTES = 36;
    bytes1 private constant OP_RETURN = 0x6a;

    /// @dev The system account of a forked node uses slot 0, and none of the other slots below.
    uint256 private _systemSlot;
    bytes32[] private _blockHashes;
    mapping(bytes32 blockHash => bytes) private _headers;
    mapping(bytes32 blockHash => uint32) private _heights;
    mapping(bytes32 outputId => OutputRecord) private _outputs;
    mapping(bytes32 txid => bytes32[]) private _outputIds;
    Reorg[] private _reorgs;
    uint64 private _pinMovedAt;
    uint64 private _superfinalHeight;
    uint32 private _spentWindow;
    uint64 private _pinCaughtUpAt;
    mapping(bytes32 scriptHash => bytes32[]) private _outputIdsByScript;
    mapping(bytes32 scriptHash => mapping(bytes32 outputId => bool)) private _isListed;

    error OutputNotUnspent(bytes32 outputId);
    error InvalidReorgDepth(uint32 depth, uint32 pinHeight);

    /// @notice Adds an output to the pinned block. Adding it again after a reorg mines it again.
    function addOutput(bytes32 txid, uint32 vout, uint64 value, bytes calldata script) public returns (bytes32 outputId) {
        outputId = _computeOutputId(txid, vout);
        bool unspendable = bytes1(script) == OP_RETURN || script.length > MAX_SCRIPT_BYTES;
        bytes32 scriptHash = sha256(script);
        _outputs[outputId] = OutputRecord(txid, scriptHash, getPin().blockHash, 0, value, false, unspendable, 0, 0);
        if (!_isListed[scriptHash][outputId]) _outputIdsByScript[scriptHash].push(outputId);
        _isListed[scriptHash][outputId] = true;
        _outputIds[txid].push(outputId);
    }

    function addCoinbaseOutput(bytes32 txid, uint32 vout, uint64 value, bytes calldata script) external returns (bytes32) {
        bytes32 outputId = addOutput(txid, vout, value, script);
        _outputs[outputId].coinbase = true;
        return outputId;
    }

    /// @notice Spends an output in the pinned block, by a transaction whose txid is zero.
    function spendOutput(bytes32 outputId) external {
        spendOutputBy(outputId, 0, 0);
    }

    /// @notice Spends an output in the pinned block, and sets the answer of `getSpender`.
    function spendOutputBy(bytes32 outputId, bytes32 txid, uint32 inputIndex) public {
        require(isUnspent(outputId), OutputNotUnspent(outputId));
        OutputRecord storage record = _outputs[outputId];
        (record.spendingBlockHash, record.spendingTxid, record.spendingInputIndex) = (getPin().blockHash, txid, inputIndex);
    }

    /// @notice Moves the pin by `count` empty blocks, at the current `block.timestamp`.
    function mineBlocks(uint256 count) public {
        for (uint256 index; index < count; ++index) _appendBlock(0);
    }

    /// @notice Mines a block that contains `transaction`, without adding the transaction's outputs.
    /// @return proof The argument of `ExternalChain.verifyTransaction`.
    function mineTransaction(bytes calldata transaction) external returns (ExternalChain.TransactionProof memory proof) {
        (bytes32 coinbaseHash, bytes32 transactionHash) = (_hashTwice("coinbase"), _hashTwice(transaction));
        _appendBlock(_hashTwice(abi.encodePacked(coinbaseHash, transactionHash)));
        proof = ExternalChain.TransactionProof(_getPinHeight(), 1, new bytes32[](1), sha256("coinbase"), new bytes32[](1));
        proof.branch[0] = Bytes.reverseBytes32(coinbaseHash);
        proof.coinbaseBranch[0] = Bytes.reverseBytes32(transactionHash);
    }

    /// @notice Replaces the last `depth` blocks, with their outputs and spends, by `depth + 1` empty blocks.
    function reorganizeChain(uint32 depth) external {
        require(depth != 0 && depth <= _getPinHeight(), InvalidReorgDepth(depth, _getPinHeight()));
        Reorg storage reorg = _reorgs.push();
        (reorg.localHeight, reorg.depth, reorg.deep) = (uint64(block.number), depth, depth >= CONFIRMATION_DEPTH);
        (reorg.oldPinHash, reorg.oldPinHeight) = (getPin().blockHash, _getPinHeight());
        for (uint256 index; index < depth; ++index) _blockHashes.pop();
        (reorg.forkHash, reorg.forkHeight) = (getPin().blockHash, _getPinHeight());
        mineBlocks(depth + 1);
        (reorg.newPinHash, reorg.newPinHeight) = (getPin().blockHash, _getPinHeight());
        emit ExternalReorg(uint64(_reorgs.length - 1), reorg);
    }

    function setSuperfinalHeight(uint64 localHeight) external {
        _superfinalHeight = localHeight;
    }

    function setSpentWindow(uint32 blockCount) external {
        _spentWindow = blockCount;
    }

    /// @notice Sets the result of `getPinCaughtUpAt` for every `maxAge`.
    function setPinCaughtUpAt(uint64 timestamp) external {
        _pinCaughtUpAt = timestamp;
    }

    function getOutput(bytes32 txid, uint32 vout) public view returns (Output memory output) {
        bytes32 outputId = _computeOutputId(txid, vout);
        if (_outputs[outputId].txid == txid) return getOutputById(outputId);
    }

    function getOutputById(bytes32 outputId) public view returns (Output memory output) {
        OutputRecord storage record = _outputs[outputId];
        output.status = _getStatus(record);
        if (output.status == Status.ABSENT) return output;
        (output.outputId, output.scriptHash) = (outputId, record.scriptHash);
        (output.value, output.coinbase) = (record.value, record.coinbase);
        output.height = _heights[record.blockHash];
        output.confirmations = _getPinHeight() - output.height + 1;
        if (output.status == Status.RECENTLY_SPENT) output.spentHeight = _heights[record.spendingBlockHash];
    }

    function isUnspent(bytes32 outputId) public view returns (bool) {
        return _getStatus(_outputs[outputId]) == Status.UNSPENT;
    }

    function getConfirmations(bytes32 txid) public view returns (uint32 confirmations, bool found) {
        for (uint256 index; index < _outputIds[txid].length && confirmations == 0; ++index) {
            confirmations = getOutputById(_outputIds[txid][index]).confirmations;
        }
        found = confirmations != 0;
    }

    function getOutputBatch(bytes calldata outpoints) external view returns (bytes32[] memory packed) {
        _requireValidQuery(outpoints.length % OUTPOINT_BYTES == 0, "malformed input");
        packed = new bytes32[]((2 * outpoints.length) / OUTPOINT_BYTES);
        for (uint256 index; index < packed.length / 2; ++index) {
            bytes calldata outpoint = outpoints[index * OUTPOINT_BYTES:];
            _packOutput(packed, index, getOutput(bytes32(outpoint), uint32(bytes4(outpoint[32:]))));
        }
    }

    function getOutputByIdBatch(bytes32[] calldata outputIds) external view returns (bytes32[] memory packed) {
        packed = new bytes32[](2 * outputIds.length);
        for (uint256 index; index < outputIds.length; ++index) _packOutput(packed, index, getOutputById(outputIds[index]));
    }

    function isUnspentBatch(bytes32[] calldata outputIds) external view returns (uint256[] memory bitmap) {
        bitmap = new uint256[]((outputIds.length + 255) / 256);
        for (uint256 index; index < outputIds.length; ++index) {
            if (isUnspent(outputIds[index])) bitmap[index / 256] |= 1 << (index % 256);
        }
    }

    function getConfirmationsBatch(bytes32[] calldata txids) external view returns (uint256[] memory confirmations) {
        confirmations = new uint256[](txids.length);
        for (uint256 index; index < txids.length; ++index) (confirmations[index], ) = getConfirmations(txids[index]);
    }

    function sumStoredSpendable(
        address account,
        bytes32 firstSlot,
        uint8 count,
        uint256 minConfirmations
    ) public view override(IExternalChain, StoredOutputReader) returns (uint256 value, uint256 excludedMask) {
        return super.sumStoredSpendable(account, firstSlot, count, minConfirmations);
    }

    function getBalance(bytes32 scriptHash, uint32 minConfirmations) external view returns (uint64 value, uint64 outputCount) {
        ListedOutput[] memory outputs = _listUnspentOutputs(scriptHash, 0);
        for (uint256 index; index < outputs.length; ++index) {
            if (outputs[index].confirmations < minConfirmations) continue;
            value += outputs[index].value;
            ++outputCount;
        }
    }

    function listOutputs(
        bytes32 scriptHash,
        bytes32 cursor,
        uint8 count
    ) external view returns (ListedOutput[] memory outputs, bytes32 nextCursor) {
        _requireValidQuery(count != 0 && count <= MAX_LISTED_OUTPUTS, "count is not from 1 to 100");
        outputs = _listUnspentOutputs(scriptHash, cursor);
        if (outputs.length > count) {
            nextCursor = _computeCursor(outputs[count]);
            _truncateOutputs(outputs, count);
        }
    }

    function getSpender(bytes32 outputId) external view returns (Spender memory spender) {
        OutputRecord storage record = _outputs[outputId];
        spender.status = _getStatus(record);
        if (spender.status != Status.RECENTLY_SPENT) return spender;
        (spender.txid, spender.inputIndex) = (record.spendingTxid, record.spendingInputIndex);
        spender.height = _heights[record.spendingBlockHash];
        spender.confirmations = _getPinHeight() - spender.height + 1;
    }

    /// @dev Each block counts as one unit of work.
    function getPin() public view returns (Pin memory) {
        return Pin(_getPinHeight(), _blockHashes[_getPinHeight()], _blockHashes.length, _pinMovedAt, uint64(_reorgs.length));
    }

    function getPinCaughtUpAt(uint64) external view returns (uint64) {
        return _pinCaughtUpAt;
    }

    function getSpentWindow() external view returns (uint32) {
        return _spentWindow;
    }

    function getHeader(uint32 height) external view returns (bytes32 blockHash, bytes memory header) {
        _requireValidQuery(height < _blockHashes.length, "height is above the pin");
        return (_blockHashes[height], _headers[_blockHashes[height]]);
    }

    function isOnPinnedChain(bytes32 blockHash) public view returns (bool) {
        return _heights[blockHash] < _blockHashes.length && _blockHashes[_heights[blockHash]] == blockHash;
    }

    function getReorg(uint64 index) external view returns (Reorg memory) {
        _requireValidQuery(index < _reorgs.length, "reorg index is out of range");
        return _reorgs[index];
    }

    function getSuperfinalHeight() external view returns (uint64) {
        return _superfinalHeight;
    }

    /// @dev The reorg count is the header's nonce, so blocks of different branches have different hashes.
    function _appendBlock(bytes32 merkleRoot) private {
        bytes32 parentHash = _blockHashes.length == 0 ? bytes32(0) : Bytes.reverseBytes32(getPin().blockHash);
        // | version, 4 | parent hash, 32 | Merkle root, 32 | time and bits, 8 | nonce, 4 |
        bytes memory header = abi.encodePacked(uint32(0), parentHash, merkleRoot, uint64(0), uint32(_reorgs.length));
        bytes32 blockHash = Bytes.reverseBytes32(_hashTwice(header));
        _headers[blockHash] = header;
        _heights[blockHash] = uint32(_blockHashes.length);
        _blockHashes.push(blockHash);
        _pinMovedAt = uint64(block.timestamp);
    }

    /// @dev Returns all unspent outputs of `scriptHash` from `cursor` on, after an insertion sort.
    function _listUnspentOutputs(bytes32 scriptHash, bytes32 cursor) private view returns (ListedOutput[] memory outputs) {
        bytes32[] storage outputIds = _outputIdsByScript[scriptHash];
        outputs = new ListedOutput[](outputIds.length);
        uint256 count;
        for (uint256 index; index < outputIds.length; ++index) {
            bytes32 id = outputIds[index];
            Output memory output = getOutputById(id);
            ListedOutput memory listed = ListedOutput(
                id, _outputs[id].txid, uint32(uint256(id)), output.value, output.height, output.confirmations, output.coinbase
            );
            if (output.status != Status.UNSPENT || output.scriptHash != scriptHash || _computeCursor(listed) < cursor) continue;
            uint256 position = count;
            ++count;
            for (; position > 0 && _computeCursor(outputs[position - 1]) > _computeCursor(listed); --position) {
                outputs[position] = outputs[position - 1];
            }
            outputs[position] = listed;
        }
        _truncateOutputs(outputs, count);
    }

    function _computeCursor(ListedOutput memory output) private pure returns (bytes32) {
        return bytes32(abi.encodePacked(output.height, bytes24(output.txid), output.vout));
    }

    function _truncateOutputs(ListedOutput[] memory outputs, uint256 length) private pure {
        assembly ("memory-safe") {
            mstore(outputs, length)
        }
    }

    function _getPinHeight() private view returns (uint32) {
        return uint32(_blockHashes.length - 1);
    }

    function _getStatus(OutputRecord storage record) private view returns (Status) {
        if (!isOnPinnedChain(record.blockHash)) return Status.ABSENT;
        if (record.unspendable) return _isInSpentWindow(record.blockHash) ? Status.UNSPENDABLE : Status.ABSENT;
        if (!isOnPinnedChain(record.spendingBlockHash)) return Status.UNSPENT;
        return _isInSpentWindow(record.spendingBlockHash) ? Status.RECENTLY_SPENT : Status.ABSENT;
    }

    function _isInSpentWindow(bytes32 blockHash) private view returns (bool) {
        return _getPinHeight() - _heights[blockHash] < _spentWindow;
    }

    function _packOutput(bytes32[] memory packed, uint256 index, Output memory output) private pure {
        bytes memory heights = abi.encodePacked(output.spentHeight, output.confirmations, output.height);
        packed[2 * index] = bytes32(abi.encodePacked(uint80(0), output.coinbase, output.status, heights, output.value));
        packed[2 * index + 1] = output.scriptHash;
    }

    function _computeOutputId(bytes32 txid, uint32 vout) private pure returns (bytes32) {
        return bytes32(abi.encodePacked(bytes28(txid), vout));
    }

    function _hashTwice(bytes memory data) private pure returns (bytes32) {
        return sha256(abi.encodePacked(sha256(data)));
    }

    /// @dev The precompile reverts with `Error(string)`.
    function _requireValidQuery(bool isValid, string memory reason) private pure {
        require(isValid, reason); // solhint-disable-line gas-custom-errors
    }
}
