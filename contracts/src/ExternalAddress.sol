// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Base58} from "@openzeppelin/contracts/utils/Base58.sol";

/// @notice Converts an address of the external chain to its output script. `sha256(script)` is the script hash of the queries.
/// @dev Decoding costs far more than a query, so do it once and store the hash.
library ExternalAddress {
    /// @dev REGTEST is also the network of the simulator. TESTNET includes signet.
    enum Network {
        MAINNET,
        TESTNET,
        REGTEST
    }

    uint256 private constant MAX_ADDRESS_LENGTH = 90;
    uint256 private constant BASE58_PAYLOAD_BYTES = 25;
    uint256 private constant CHECKSUM_LENGTH = 6;
    uint256 private constant BECH32_RESIDUE = 1;
    uint256 private constant BECH32M_RESIDUE = 0x2bc830a3;
    /// @dev The values of the characters "0" to "9", and "a" to "z", in Bech32. 0xff marks one that it does not use.
    bytes10 private constant DIGIT_VALUES = hex"0fff0a1115141a1e0705";
    bytes26 private constant LETTER_VALUES = hex"1dff180d19090817ff12161f1b13ff010003100b1c0c0e060402";

    error InvalidAddressLength();
    error InvalidAddressCharacter();
    error InvalidAddressChecksum();
    error InvalidWitnessProgram();
    error AddressOfAnotherNetwork();

    /// @notice Takes P2PKH and P2SH in Base58Check, and witness programs of every version (BIP 173 and BIP 350).
    /// It reverts on anything else, including surrounding spaces.
    function decodeAddress(string memory externalAddress, Network network) internal pure returns (bytes memory script) {
        bytes memory text = bytes(externalAddress);
        require(text.length <= MAX_ADDRESS_LENGTH, InvalidAddressLength());
        for (uint8 candidate; candidate <= uint8(type(Network).max); ++candidate) {
            bytes memory prefix = _getBech32Prefix(Network(candidate));
            if (_hasPrefix(text, prefix)) {
                require(Network(candidate) == network, AddressOfAnotherNetwork());
                return _decodeWitnessAddress(text, prefix);
            }
        }
        return _decodeBase58Address(externalAddress, network == Network.MAINNET);
    }

    /// @notice The argument of `getBalance` and `listOutputs` for an address.
    function computeScriptHash(string memory externalAddress, Network network) internal pure returns (bytes32) {
        return sha256(decodeAddress(externalAddress, network));
    }

    function _getBech32Prefix(Network network) private pure returns (bytes memory) {
        if (network == Network.MAINNET) return "bc";
        return bytes(network == Network.TESTNET ? "tb" : "bcrt");
    }

    /// @dev Whether `text` starts with `prefix` in either case, and then the separator.
    function _hasPrefix(bytes memory text, bytes memory prefix) private pure returns (bool) {
        if (text.length <= prefix.length || text[prefix.length] != "1") return false;
        for (uint256 index; index < prefix.length; ++index) {
            if (text[index] | 0x20 != prefix[index]) return false;
        }
        return true;
    }

    /// @dev The payload is | version, 1 | hash, 20 | checksum, 4 |.
    function _decodeBase58Address(string memory text, bool isMainnet) private pure returns (bytes memory) {
        bytes memory decoded = Base58.decode(text);
        require(decoded.length == BASE58_PAYLOAD_BYTES, InvalidAddressLength());
        bytes25 payload = bytes25(decoded);
        bytes32 checksum = sha256(abi.encodePacked(sha256(abi.encodePacked(bytes21(payload)))));
        require(bytes4(checksum) == bytes4(payload << 168), InvalidAddressChecksum());
        (uint8 version, bytes20 hash) = (uint8(payload[0]), bytes20(payload << 8));
        if (version == (isMainnet ? 0x00 : 0x6f)) return abi.encodePacked(hex"76a914", hash, hex"88ac");
        require(version == (isMainnet ? 0x05 : 0xc4), AddressOfAnotherNetwork());
        return abi.encodePacked(hex"a914", hash, hex"87");
    }

    function _decodeWitnessAddress(bytes memory text, bytes memory prefix) private pure returns (bytes memory) {
        require(text.length > prefix.length + 1 + CHECKSUM_LENGTH, InvalidAddressLength());
        uint8[] memory values = _decodeCharacters(text, prefix.length + 1);
        uint8 version = values[0];
        require(_computeResidue(prefix, values) == (version == 0 ? BECH32_RESIDUE : BECH32M_RESIDUE), InvalidAddressChecksum());
        bytes memory program = _packProgram(values);
        uint256 length = program.length;
        bool hasValidLength = version == 0 ? length == 20 || length == 32 : length >= 2 && length <= 40;
        require(version <= 16 && hasValidLength, InvalidWitnessProgram());
        return abi.encodePacked(version == 0 ? 0 : 0x50 + version, uint8(length), program);
    }

    /// @dev Returns the 5-bit values from `start` on. All letters must have the case of the first.
    function _decodeCharacters(bytes memory text, uint256 start) private pure returns (uint8[] memory values) {
        values = new uint8[](text.length - start);
        uint8 firstLetter = text[0] >= "a" ? 0x61 : 0x41;
        for (uint256 index; index < text.length; ++index) {
            uint8 character = uint8(text[index]);
            bool isDigit = character >= 0x30 && character <= 0x39;
            require(isDigit || (character >= firstLetter && character < firstLetter + 26), InvalidAddressCharacter());
            if (index < start) continue;
            values[index - start] = uint8(isDigit ? DIGIT_VALUES[character - 0x30] : LETTER_VALUES[character - firstLetter]);
            require(values[index - start] < 32, InvalidAddressCharacter());
        }
    }

    function _computeResidue(bytes memory prefix, uint8[] memory values) private pure returns (uint256 residue) {
        residue = 1;
        for (uint256 index; index < prefix.length; ++index) residue = _appendValue(residue, uint8(prefix[index]) >> 5);
        residue = _appendValue(residue, 0);
        for (uint256 index; index < prefix.length; ++index) residue = _appendValue(residue, uint8(prefix[index]) & 31);
        for (uint256 index; index < values.length; ++index) residue = _appendValue(residue, values[index]);
    }

    /// @dev One step of the checksum of BIP 173.
    function _appendValue(uint256 residue, uint8 value) private pure returns (uint256 next) {
        next = ((residue & 0x1ffffff) << 5) ^ value;
        if (residue & (1 << 25) != 0) next ^= 0x3b6a57b2;
        if (residue & (1 << 26) != 0) next ^= 0x26508e6d;
        if (residue & (1 << 27) != 0) next ^= 0x1ea119fa;
        if (residue & (1 << 28) != 0) next ^= 0x3d4233dd;
        if (residue & (1 << 29) != 0) next ^= 0x2a1462b3;
    }

    /// @dev Joins the values between the version and the checksum into bytes. At most 4 bits may remain, all zero.
    function _packProgram(uint8[] memory values) private pure returns (bytes memory program) {
        uint256 valueCount = values.length - 1 - CHECKSUM_LENGTH;
        program = new bytes((5 * valueCount) / 8);
        (uint256 bits, uint256 bitCount, uint256 length) = (0, 0, 0);
        for (uint256 index = 1; index <= valueCount; ++index) {
            (bits, bitCount) = ((bits << 5) | values[index], bitCount + 5);
            if (bitCount >= 8) {
                bitCount -= 8;
                program[length] = bytes1(uint8(bits >> bitCount));
                ++length;
                bits &= (1 << bitCount) - 1;
            }
        }
        require(bitCount < 5 && bits == 0, InvalidWitnessProgram());
    }
}
