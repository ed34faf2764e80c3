// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

/// @notice The keys of one key version, and the witness script of a deposit under them.
/// @dev `keys` is a compressed public key, or else a policy: the script of the Miniscript `or_d(multi(k,...),multi(m,...))`,
///
///     OP_k <n signer keys> OP_n OP_CHECKMULTISIG OP_IFDUP OP_NOTIF OP_m <r cold keys> OP_r OP_CHECKMULTISIG OP_ENDIF
library DepositKeys {
    uint256 private constant KEY_BYTES = 33;
    uint256 private constant MAX_QUORUM_KEYS = 15;
    /// @dev OP_1 to OP_16 are this plus the number.
    uint256 private constant NUMBER_OPCODE_BASE = 0x50;
    /// @dev The longest signature with a low S value, its hash type and its length.
    uint256 private constant SIGNATURE_BYTES = 73;

    /// @dev For one key it is `<commitment> OP_DROP <key> OP_CHECKSIG`, and else `and_v(v:sha256(sha256(commitment)),policy)`.
    function buildWitnessScript(bytes memory keys, bytes32 commitment) internal pure returns (bytes memory) {
        if (keys.length == KEY_BYTES) return bytes.concat(hex"20", commitment, hex"7521", keys, hex"ac");
        return bytes.concat(hex"82_0120_88_a8_20", sha256(bytes.concat(commitment)), hex"88", keys);
    }

    /// @param coversColdKeys Whether the bound also holds for the witness of the cold keys.
    /// @return An upper bound of the bytes that the signer keys' witness adds to a transaction, with the marker and the flag.
    function getWitnessSize(bytes storage keys, bool coversColdKeys) internal view returns (uint256) {
        // Each sum is: marker, flag and item count; the items before the script; the script's length and the script.
        uint256 length = keys.length;
        if (length == KEY_BYTES) return 3 + SIGNATURE_BYTES + (1 + 69);
        uint256 threshold = uint8(keys[0]) - NUMBER_OPCODE_BASE;
        uint256 signatureBytes = threshold * SIGNATURE_BYTES;
        if (coversColdKeys) {
            uint256 coldKeyCount = uint8(keys[length - 3]) - NUMBER_OPCODE_BASE;
            uint256 coldThreshold = uint8(keys[length - 4 - coldKeyCount * (1 + KEY_BYTES)]) - NUMBER_OPCODE_BASE;
            // The signers' `multi` then takes `threshold + 1` empty items.
            signatureBytes = Math.max(signatureBytes, coldThreshold * SIGNATURE_BYTES + threshold + 1);
        }
        return 3 + (1 + signatureBytes + 33) + (3 + 39 + length);
    }

    /// @dev No key may appear twice. It does not check that a key is on the curve.
    function isValid(bytes calldata keys) internal pure returns (bool) {
        if (keys.length == KEY_BYTES) return _isCompressedKey(keys);
        // The array has the x coordinates of the keys that have been read, and then zeros.
        bytes32[] memory coordinates = new bytes32[](2 * MAX_QUORUM_KEYS);
        bytes calldata rest = _skipMultisig(keys, coordinates);
        if (bytes2(rest) != 0x7364) return false;
        rest = _skipMultisig(rest[2:], coordinates);
        return rest.length == 1 && rest[0] == 0x68;
    }

    /// @return What follows the `multi` at the start of `script`, or nothing if that is malformed.
    function _skipMultisig(bytes calldata script, bytes32[] memory coordinates) private pure returns (bytes calldata) {
        uint256 offset = 1;
        uint256 keyCount;
        for (; offset + KEY_BYTES < script.length && uint8(script[offset]) == KEY_BYTES; offset += 1 + KEY_BYTES) {
            bytes calldata key = script[offset + 1:offset + 1 + KEY_BYTES];
            if (++keyCount > MAX_QUORUM_KEYS || !_isCompressedKey(key)) return script[:0];
            if (!_insertCoordinate(coordinates, bytes32(key[1:]))) return script[:0];
        }
        if (offset + 2 > script.length) return script[:0];
        (uint256 thresholdOpcode, uint256 countOpcode) = (uint8(script[0]), uint8(script[offset]));
        bool hasValidCounts = NUMBER_OPCODE_BASE < thresholdOpcode &&
            thresholdOpcode <= countOpcode &&
            countOpcode == NUMBER_OPCODE_BASE + keyCount;
        return hasValidCounts && script[offset + 1] == 0xae ? script[offset + 2:] : script[:0];
    }

    /// @return false if `coordinate` is 0 or already in `coordinates`.
    function _insertCoordinate(bytes32[] memory coordinates, bytes32 coordinate) private pure returns (bool) {
        uint256 index;
        while (coordinates[index] != 0 && coordinates[index] != coordinate) ++index;
        if (coordinates[index] == coordinate) return false;
        coordinates[index] = coordinate;
        return true;
    }

    function _isCompressedKey(bytes calldata key) private pure returns (bool) {
        return key[0] == 0x02 || key[0] == 0x03;
    }
}
