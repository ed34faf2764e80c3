// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";

import {DepositState, PRICE_RANGE_COUNT, RiskParameters} from "./LendTypes.sol";

// The whole layout is in one contract.
// solhint-disable max-states-count

/// @notice All storage of Dolmen Lend, except the namespaced storage of its OpenZeppelin bases.
/// @dev An upgrade may only append variables, or use the free bytes of a slot.
abstract contract LendStorage {
    /// @dev A recheck reads the first slot, and one slot for each deposit. Values come from the precompile.
    /// The debt has its own slot, so that loans and repayments do not conflict with parallel audits.
    struct Position {
        /// Bit `index` is set while `outputIds[index]` is recorded as IMPAIRED.
        uint32 impairedMask;
        uint8 depositCount;
        /// Whether a deposit of the account was ever migrated.
        bool hasMigrations;
        /// In the form of `ExternalChain.getStoredOutputs`. At most MAX_POSITION_DEPOSITS are in use.
        bytes32[256] outputIds;
        /// The debt when it was last changed, and `_getCumulativeRate()` at that time.
        uint128 principal;
        uint64 cumulativeRate;
    }

    /// @dev One slot whose values never change, so an output is credited once.
    struct Deposit {
        address account;
        /// The bytes of the txid that the output id omits.
        bytes4 txidSuffix;
        uint56 value;
        uint8 keyVersion;
    }

    /// @dev Only `isIndexed` and `externalBlockHash` ever change.
    struct Payout {
        /// RELEASED, SEIZED or MIGRATED; NONE if the output has no payout.
        DepositState depositState;
        uint64 localHeight;
        uint64 surplusValue;
        uint8 surplusKeyVersion;
        uint56 migrationFee;
        /// Whether `_earlierPayoutIds` has the payout.
        bool isIndexed;
        /// The block in which the contract last saw the output, or else its nearest predecessor.
        bytes32 externalBlockHash;
        bytes payeeScript;
    }

    /// @dev The extremes of the prices that were replaced in one interval, and the time at which they stop bounding a price.
    struct PriceRange {
        uint96 lowest;
        uint96 highest;
        uint64 expiresAt;
    }

    IERC20 internal _token;
    RiskParameters internal _parameters;

    // These four share a slot, which only price and parameter updates write.
    uint96 internal _price;
    uint48 internal _priceUpdatedAt;
    /// @dev The interest rate integrated up to `_rateUpdatedAt`, in basis points times seconds.
    uint64 internal _cumulativeRate;
    uint48 internal _rateUpdatedAt;

    /// @dev Compressed secp256k1 public keys, by key version.
    bytes[] internal _custodianKeys;
    mapping(address account => Position) internal _positions;
    mapping(bytes32 outputId => Deposit) internal _deposits;
    mapping(bytes32 outputId => Payout) internal _payouts;
    /// @dev The keys of `_payouts`, in the order of their creation.
    bytes32[] internal _payoutOutputIds;

    // Version 2 appends these.

    /// @dev 0 until an upgrade from version 1 is complete, and then 2.
    uint8 internal _version;
    /// @dev The least ratio of the lower to the higher of two prices of one period.
    uint16 internal _minPriceRatioBps;
    // Version 2 has written the next 18 bytes of this slot.

    /// @dev Every account that was ever credited, and the members of that list.
    address[] internal _accounts;
    mapping(address account => bool) internal _isListed;
    mapping(uint8 keyVersion => bool) internal _isKeyRetired;
    /// @dev The output that the migration to `outputId` spends; 0 for a claimed output.
    mapping(bytes32 outputId => bytes32) internal _predecessorIds;

    // Version 3 appends the rest.

    /// @dev A ring buffer, indexed by the number of the interval.
    PriceRange[PRICE_RANGE_COUNT] internal _priceRanges;
    /// @dev The share of a payout, the payee's or the surplus, that an output of a registered payment or its successor
    /// pays; otherwise 0. At most one output of a share is unspent at any pin.
    mapping(bytes32 outputId => bytes32 shareId) internal _shareIds;
    /// @dev The output that holds the single credit of a share; 0 before the first claim.
    mapping(bytes32 shareId => bytes32 outputId) internal _creditedOutputIds;
    /// @dev The inverse of `_predecessorIds`, only for the outputs of a share.
    mapping(bytes32 outputId => bytes32) internal _successorIds;
    /// @dev The output that had the credit of a share before its registration, or 0. The payments of its payout
    /// may already have shares, which are derived from its id.
    mapping(bytes32 shareId => bytes32 outputId) internal _earlierCreditIds;
    /// @dev The first payouts, which `_earlierPayoutIds` covers. Once it is complete, they include all from before the upgrade.
    uint64 internal _earlierPayoutCount;
    bool internal _isPayoutIndexComplete;
    /// @dev The releases and seizures among those, by the SHA-256 hash of each P2WSH script that they pay.
    mapping(bytes32 scriptHash => bytes32[]) internal _earlierPayoutIds;
    /// @dev The index in `_earlierPayoutIds` at which the search for the payout of `outputId` continues.
    mapping(bytes32 outputId => uint256) internal _payoutCursors;
    /// @dev The index of the version at which `_registerNextVersion` continues.
    mapping(bytes32 inputId => mapping(bytes32 targetId => uint256)) internal _versionCursors;
}
