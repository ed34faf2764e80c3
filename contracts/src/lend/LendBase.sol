// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";

import {LendStorage} from "./LendStorage.sol";
import {RiskParameters} from "./LendTypes.sol";

/// @notice What `DolmenLend` and `LendModule` both use. The module's events and errors are part of the ABI of `DolmenLend`.
abstract contract LendBase is LendStorage {
    event ParametersUpdated(RiskParameters parameters);
    event CustodianKeyAdded(uint8 indexed keyVersion, bytes publicKey);
    event KeyRetirementUpdated(uint8 indexed keyVersion, bool retired);
    event MaxPriceChangeUpdated(uint16 maxChangeBps);
    event PriceUpdated(uint256 price);
    /// @notice The search for `outputId` needs another call of `searchPayments`.
    event SearchSuspended(bytes32 indexed outputId);

    error InvalidParameter(string name);
    error ParametersChanged();
    error InvalidCustodianKey();
    error PriceChangeTooLarge(uint256 price, uint256 referencePrice);
    error SearchRequired();
    error UnknownKeyVersion(uint8 keyVersion);

    function _addAccount(address account) internal {
        if (_isListed[account]) return;
        _isListed[account] = true;
        _accounts.push(account);
    }

    /// @dev The interest rate integrated up to now, in basis points times seconds.
    function _getCumulativeRate() internal view returns (uint64) {
        return SafeCast.toUint64(_cumulativeRate + _parameters.interestRateBps * (block.timestamp - _rateUpdatedAt));
    }

    function _getTxid(bytes32 outputId) internal view returns (bytes32) {
        return bytes32(bytes28(outputId)) | (bytes32(_deposits[outputId].txidSuffix) >> 224);
    }

    function _getCustodianKey(uint8 keyVersion) internal view returns (bytes memory) {
        require(keyVersion < _custodianKeys.length, UnknownKeyVersion(keyVersion));
        return _custodianKeys[keyVersion];
    }

    function _buildDepositScript(address account, uint8 keyVersion) internal view returns (bytes memory) {
        bytes32 commitment = keccak256(abi.encode(block.chainid, address(this), account, keyVersion));
        bytes memory witnessScript = bytes.concat(hex"20", commitment, hex"7521", _getCustodianKey(keyVersion), hex"ac");
        return bytes.concat(hex"0020", sha256(witnessScript));
    }
}
