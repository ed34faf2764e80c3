// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";

/// @notice Decodes an external transaction. Authenticate it with `ExternalChain.verifyTransaction`.
library ExternalTransaction {
    struct Input {
        bytes32 txid; // display order
        uint32 vout;
        bytes script;
        uint32 sequence;
    }

    struct Output {
        uint64 value; // satoshis
        bytes script;
    }

    struct Transaction {
        uint32 version;
        Input[] inputs;
        Output[] outputs;
        uint32 lockTime;
    }

    struct Reader {
        bytes data;
        uint256 offset;
    }

    uint256 private constant MIN_INPUT_BYTES = 41;
    uint256 private constant MIN_OUTPUT_BYTES = 9;

    error MalformedTransaction(uint256 offset);

    /// @param data The serialized transaction without witness data.
    function decodeTransaction(bytes memory data) internal pure returns (Transaction memory transaction) {
        Reader memory reader = Reader(data, 0);
        transaction.version = uint32(_readInteger(reader, 4));
        transaction.inputs = new Input[](_readCount(reader, MIN_INPUT_BYTES));
        // An input count of 0 is the marker of the serialization with witness data.
        require(transaction.inputs.length != 0, MalformedTransaction(reader.offset));
        for (uint256 index; index < transaction.inputs.length; ++index) {
            Input memory input = transaction.inputs[index];
            input.txid = bytes32(_readInteger(reader, 32));
            input.vout = uint32(_readInteger(reader, 4));
            input.script = _readBytes(reader, _readCount(reader, 1));
            input.sequence = uint32(_readInteger(reader, 4));
        }
        transaction.outputs = new Output[](_readCount(reader, MIN_OUTPUT_BYTES));
        for (uint256 index; index < transaction.outputs.length; ++index) {
            Output memory output = transaction.outputs[index];
            output.value = uint64(_readInteger(reader, 8));
            output.script = _readBytes(reader, _readCount(reader, 1));
        }
        transaction.lockTime = uint32(_readInteger(reader, 4));
        require(reader.offset == data.length, MalformedTransaction(reader.offset));
    }

    /// @dev Reads a CompactSize, and refuses a count of items that the remaining data cannot hold.
    function _readCount(Reader memory reader, uint256 minItemBytes) private pure returns (uint256 count) {
        count = _readInteger(reader, 1);
        if (count >= 0xfd) {
            // The prefixes 0xfd, 0xfe and 0xff announce 2, 4 and 8 bytes. Only the shortest form is valid.
            uint256 byteCount = 2 << (count - 0xfd);
            count = _readInteger(reader, byteCount);
            require(count >= (byteCount == 2 ? 0xfd : 1 << (4 * byteCount)), MalformedTransaction(reader.offset));
        }
        require(count * minItemBytes <= reader.data.length - reader.offset, MalformedTransaction(reader.offset));
    }

    /// @dev Reads a little-endian integer of at most 32 bytes.
    function _readInteger(Reader memory reader, uint256 byteCount) private pure returns (uint256) {
        return uint256(Bytes.reverseBytes32(bytes32(_readBytes(reader, byteCount))));
    }

    function _readBytes(Reader memory reader, uint256 byteCount) private pure returns (bytes memory) {
        uint256 start = reader.offset;
        reader.offset += byteCount;
        require(reader.offset <= reader.data.length, MalformedTransaction(start));
        return Bytes.slice(reader.data, start, reader.offset);
    }
}
