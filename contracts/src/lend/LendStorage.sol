// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {EnumerableSet} from "@openzeppelin/contracts/utils/structs/EnumerableSet.sol";

import {
    DebtStatus,
    DepositState,
    GasGrantTerms,
    Operation,
    PayoutStatus,
    PRICE_RANGE_COUNT,
    Registration,
    RiskParameters,
    VaultTerms
} from "./LendTypes.sol";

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
        /// Whether an impaired deposit was ever evicted. It may return, so a position without deposits may still have collateral.
        bool hasEvictedImpairedDeposit;
        /// In the form of `ExternalChain.getStoredOutputs`. At most MAX_POSITION_DEPOSITS are in use.
        bytes32[256] outputIds;
        /// The debt when it was last changed, and `_getCumulativeRate()` at that time.
        uint128 principal;
        uint64 cumulativeRate;
        DebtStatus debtStatus;
    }

    /// @dev One slot whose values never change, so an output is credited once.
    struct Deposit {
        address account;
        /// The bytes of the txid that the output id omits.
        bytes4 txidSuffix;
        uint56 value;
        uint8 keyVersion;
    }

    /// @dev The payees and values never change.
    struct Payout {
        /// RELEASED, SEIZED or MIGRATED; NONE if the output has no payout.
        DepositState depositState;
        uint64 localHeight;
        uint64 surplusValue;
        uint8 surplusKeyVersion;
        uint56 migrationFee;
        /// Version 3 has written this byte.
        bool reserved;
        /// 0 for a payout from before version 4, which has no fixed payment.
        uint16 feeRate;
        /// PAID or STOLEN once that is recorded, and PENDING until then.
        PayoutStatus outcome;
        /// Whether the fee also suffices for the witness of the cold keys. False before version 5, so that no txid changes.
        bool coversColdKeys;
        /// The block of `outcome`. Until then, the block of the output, or else of its nearest predecessor.
        bytes32 externalBlockHash;
        bytes payeeScript;
    }

    /// @dev The extremes of the prices that were replaced in one interval, and the time at which they stop bounding a price.
    struct PriceRange {
        uint96 lowest;
        uint96 highest;
        uint64 expiresAt;
    }

    /// @dev The price or fee rate that a feeder last reported, or the price that it approved for `forcePrice`.
    struct PriceReport {
        uint96 price;
        uint48 reportedAt;
    }

    /// @dev Recoveries of written-off debt. `amount` falls linearly to 0 between `updatedAt` and `vestedAt`.
    struct UnvestedRecovery {
        uint160 amount;
        uint48 updatedAt;
        uint48 vestedAt;
    }

    /// @dev A pass of `LendCoverage` over `_accounts`.
    struct Coverage {
        /// The lowest price at which the collateral covers each visited debt, and each later loan.
        uint96 minPrice;
        /// The values at the start of the pass.
        uint64 cumulativeRate;
        uint64 reorgCount;
        bool isStarted;
        bool isComplete;
        uint64 nextIndex;
        /// The sum of the visited debts that are not covered.
        uint192 uncoveredDebt;
    }

    IERC20 internal _token;
    /// @dev Version 4 adds these in free bytes of the slot. Satoshis for each virtual byte; 0 selects the default.
    uint16 internal _feeRate;
    uint16 internal _minFeeRate;
    uint16 internal _maxFeeRate;
    /// @dev Also from version 4. Only then do loans and repayments write the totals.
    bool internal _hasVault;
    /// @dev Version 5 adds these two, which fill the slot.
    bool internal _isPriceDisputed;
    /// @dev The start of a grace period without liquidations.
    uint32 internal _unpausedAt;

    /// @dev Its interest rate includes `_premiumBps`.
    RiskParameters internal _parameters;

    // These four share a slot, which only price and parameter updates write.
    uint96 internal _price;
    uint48 internal _priceUpdatedAt;
    /// @dev The interest rate integrated up to `_rateUpdatedAt`, in basis points times seconds.
    uint64 internal _cumulativeRate;
    uint48 internal _rateUpdatedAt;

    /// @dev By key version, in a format of `DepositKeys`.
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

    // Version 3 appends these.

    /// @dev A ring buffer, indexed by the number of the interval.
    PriceRange[PRICE_RANGE_COUNT] internal _priceRanges;
    /// @dev Version 3 has written these slots, and the mappings that they root.
    uint256[8] private _reserved;

    // Version 4 appends these.

    /// @dev Seconds; 0 disables the timelock.
    uint32 internal _timelockDelay;
    /// @dev The number of fresh reports that a price needs. Below 2, each report sets the price.
    uint8 internal _priceQuorum;
    /// @dev From version 5, in free bytes. The feeder whose report alone set the price; 0 for any other price.
    address internal _priceSetter;
    EnumerableSet.Bytes32Set internal _operationIds;
    mapping(bytes32 operationId => Operation) internal _operations;
    /// @dev The price feeds. One whose role precedes version 5 is missing until it reports.
    EnumerableSet.AddressSet internal _feeders;
    mapping(address feeder => PriceReport) internal _priceReports;
    address internal _forcedPriceApprover;
    PriceReport internal _forcedPriceApproval;

    address internal _vault;
    bool internal _isVaultOpen;
    uint16 internal _premiumBps;
    /// @dev The prefix of `_accounts` that `countDebts` has visited.
    uint64 internal _countedAccountCount;
    VaultTerms internal _vaultTerms;
    /// @dev The sums of `principal`, and of `principal * cumulativeRate`, over the COUNTED positions. They share a slot.
    uint96 internal _totalPrincipal;
    uint160 internal _totalWeightedRate;
    uint256 internal _writtenOffDebt;

    /// @dev The keys of `_registrations`, in the order of their registration.
    address[] internal _registeredAccounts;
    mapping(address account => Registration) internal _registrations;
    GasGrantTerms internal _gasGrantTerms;
    /// @dev The UTC day of the last grant, and the number of grants on that day.
    uint32 internal _grantDay;
    uint32 internal _dailyGrantCount;

    // Version 5 appends the rest.

    bool internal _hasVersion5Storage;
    /// @dev A lower bound, because it omits the grants before version 5.
    uint16 internal _adminCount;
    /// @dev The sender of the last `pause`; 0 if that preceded version 5.
    address internal _pauser;
    mapping(address feeder => PriceReport) internal _feeRateReports;
    UnvestedRecovery internal _unvestedRecovery;
    Coverage internal _coverage;
}
