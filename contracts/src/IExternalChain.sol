// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

/// @dev Address of the precompile. It also emits the system events.
IExternalChain constant EXTERNAL_CHAIN = IExternalChain(address(0x0B7C));

/// @notice Reads the external proof-of-work chain at the executing block's pin.
/// @dev Txids and block hashes are in the order that block explorers display. Confirmations are
/// `pin.height - height + 1`. Malformed input reverts.
interface IExternalChain {
    /// @dev ABSENT means "never existed on the pinned chain, or left the spent window".
    enum Status {
        ABSENT,
        UNSPENT,
        RECENTLY_SPENT,
        UNSPENDABLE
    }

    /// @dev Every field of an ABSENT output is zero, including `outputId`.
    struct Output {
        bytes32 outputId;
        Status status;
        uint64 value; // satoshis
        bytes32 scriptHash; // sha256(script)
        uint32 height;
        uint32 confirmations;
        bool coinbase;
        uint32 spentHeight; // 0 unless RECENTLY_SPENT
    }

    /// @dev An unspent output.
    struct ListedOutput {
        bytes32 outputId;
        bytes32 txid;
        uint32 vout;
        uint64 value; // satoshis
        uint32 height;
        uint32 confirmations;
        bool coinbase;
    }

    /// @dev `status` is that of the output. The other fields are zero unless it is RECENTLY_SPENT.
    struct Spender {
        Status status;
        bytes32 txid;
        uint32 inputIndex;
        uint32 height;
        uint32 confirmations;
    }

    struct Pin {
        uint32 height;
        bytes32 blockHash;
        uint256 work;
        uint64 movedAt; // block.timestamp of the local block that last moved the pin
        uint64 reorgCount;
    }

    struct Reorg {
        uint64 localHeight;
        bytes32 oldPinHash;
        uint32 oldPinHeight;
        bytes32 newPinHash;
        uint32 newPinHeight;
        bytes32 forkHash;
        uint32 forkHeight;
        uint32 depth; // oldPinHeight - forkHeight
        bool deep; // depth >= confirmation_depth
    }

    /// @notice The pin switched to a branch that does not contain the previous pin.
    event ExternalReorg(uint64 indexed index, Reorg reorg);
    /// @notice An anchor reached the confirmation depth; `localHeight` and its ancestors are superfinal.
    event AnchorAccepted(uint64 indexed localHeight, bytes32 blockHash, bytes32 txid, uint32 vout, uint32 externalHeight);
    /// @notice A reorg removed an accepted anchor. The superfinal height does not fall.
    event AnchorOrphaned(uint64 indexed localHeight, bytes32 blockHash, bytes32 txid, uint32 vout, uint32 externalHeight);
    /// @notice A deep anchor with a valid certificate contradicts this chain's history.
    event AnchorConflict(uint64 indexed localHeight, bytes32 blockHash, bytes32 txid, uint32 vout, uint32 externalHeight);

    /// @notice Compares all 32 bytes of `txid`.
    function getOutput(bytes32 txid, uint32 vout) external view returns (Output memory);

    /// @param outputId The first 28 bytes of the txid, then `vout` big-endian.
    function getOutputById(bytes32 outputId) external view returns (Output memory);

    function isUnspent(bytes32 outputId) external view returns (bool);

    /// @notice A transaction is found while any of its outputs is not ABSENT.
    function getConfirmations(bytes32 txid) external view returns (uint32 confirmations, bool found);

    /// @param outpoints 36 bytes for each query: txid, then `vout` big-endian.
    /// @return packed Two words for each query: the summary, then the script hash. Summary bits:
    /// value 0-63, height 64-95, confirmations 96-127, spentHeight 128-159, status 160-167, coinbase 168.
    function getOutputBatch(bytes calldata outpoints) external view returns (bytes32[] memory packed);

    /// @return packed The layout of `getOutputBatch`.
    function getOutputByIdBatch(bytes32[] calldata outputIds) external view returns (bytes32[] memory packed);

    /// @return bitmap Bit `i % 256` of word `i / 256` is the answer for `outputIds[i]`.
    function isUnspentBatch(bytes32[] calldata outputIds) external view returns (uint256[] memory bitmap);

    /// @return confirmations 0 for a transaction that is not found.
    function getConfirmationsBatch(bytes32[] calldata txids) external view returns (uint256[] memory confirmations);

    /// @notice Sums the spendable outputs among the ids in `count` consecutive storage slots of `account`:
    /// those that are unspent, have `minConfirmations`, and are mature if they are coinbase outputs.
    /// @dev It reads the current values of the slots, and does not add them to the access list.
    /// @return value The sum in satoshis.
    /// @return excludedMask Bit `i` is set if the output in slot `firstSlot + i` is not spendable.
    function sumStoredSpendable(
        address account,
        bytes32 firstSlot,
        uint8 count,
        uint256 minConfirmations
    ) external view returns (uint256 value, uint256 excludedMask);

    /// @notice Sums the unspent outputs of a script that have `minConfirmations`, including immature coinbase outputs.
    /// Its gas does not depend on their number. Needs rules version 4.
    /// @param scriptHash sha256(script). `ExternalAddress` computes it from an address.
    /// @return value The sum in satoshis.
    function getBalance(bytes32 scriptHash, uint32 minConfirmations) external view returns (uint64 value, uint64 outputCount);

    /// @notice Lists the unspent outputs of a script by height, txid and vout. Needs rules version 4.
    /// @param cursor Zero for the first page, `bytes32(bytes4(height))` to start at a height, or an earlier `nextCursor`.
    /// @param count From 1 to 100. The gas depends on it, and not on the length of `outputs`.
    /// @return outputs Fewer than `count` only at the end.
    /// @return nextCursor Zero after the last output.
    function listOutputs(
        bytes32 scriptHash,
        bytes32 cursor,
        uint8 count
    ) external view returns (ListedOutput[] memory outputs, bytes32 nextCursor);

    /// @notice The input that spent an output within the spent window. Needs rules version 4.
    function getSpender(bytes32 outputId) external view returns (Spender memory);

    function getPin() external view returns (Pin memory);

    /// @notice When the pin recovered from its last stall, which is a time of over `maxAge` seconds between two moves.
    /// It has caught up once none of its last 6 headers is dated over 10 s before the end of that stall. Needs rules version 3.
    /// @return The `block.timestamp` of that move; `type(uint64).max` until then, and 0 if there was no stall.
    function getPinCaughtUpAt(uint64 maxAge) external view returns (uint64);

    /// @notice The number of blocks for which a spent output stays visible. Needs rules version 3.
    function getSpentWindow() external view returns (uint32);

    /// @notice Reverts if `height` is above the pin.
    /// @return blockHash The hash of the pinned chain's block at `height`.
    /// @return header Its 80-byte header.
    function getHeader(uint32 height) external view returns (bytes32 blockHash, bytes memory header);

    /// @notice True for the pin and its ancestors.
    function isOnPinnedChain(bytes32 blockHash) external view returns (bool);

    /// @notice Reverts unless `index < getPin().reorgCount`.
    function getReorg(uint64 index) external view returns (Reorg memory);

    /// @notice The highest superfinal local block. It never falls.
    function getSuperfinalHeight() external view returns (uint64);
}
