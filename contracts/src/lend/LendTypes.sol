// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

// Units: a `value` or `collateral` is in satoshis, an `amount` or `debt` is in base units of the
// loan token, and a `price` is in base units of the loan token per coin.

/// @dev Bounds the cost of rechecking a position. It equals the width of `Position.impairedMask`.
uint256 constant MAX_POSITION_DEPOSITS = 32;
/// @dev The lower bound of `getMinConfirmations`.
uint256 constant MIN_CONFIRMATIONS = 6;
uint256 constant SATOSHIS_PER_COIN = 1e8;
/// @dev 100% in basis points.
uint256 constant BPS_SCALE = 10_000;
/// @dev The intervals of 10 minutes that one hour can overlap.
uint256 constant PRICE_RANGE_COUNT = 7;
/// @dev The smallest output that external nodes relay.
uint64 constant MIN_OUTPUT_VALUE = 546;
/// @dev The smallest pay-to-anchor output that they relay.
uint64 constant ANCHOR_VALUE = 240;
/// @dev It covers the smallest output, the anchor and a fee.
uint64 constant MIN_RELEASE_VALUE = 1000;

struct RiskParameters {
    /// Borrowing and releasing keep the debt within this share of the collateral's market value.
    uint16 loanToValueBps;
    /// A position can be liquidated while its debt exceeds this share.
    uint16 liquidationThresholdBps;
    uint16 liquidationBonusBps;
    /// Interest for 365 days.
    uint16 interestRateBps;
    uint32 maxPinAge; // seconds
    uint32 maxPriceAge; // seconds
    uint64 minDepositValue;
}

enum DepositState {
    NONE,
    CREDITED,
    /// The last recorded recheck found the output spent, orphaned or not deep enough.
    IMPAIRED,
    /// Another deposit replaced it in a full position. It counts as zero until it is reinstated.
    EVICTED,
    RELEASED,
    SEIZED,
    /// Its successor, an output for a newer custodian key, has replaced it.
    MIGRATED
}

struct DepositView {
    bytes32 outputId;
    bytes32 txid;
    uint32 vout;
    address account;
    uint64 value;
    uint8 keyVersion;
    DepositState state;
    /// Whether the output is unspent and deep enough at the current pin, whatever `state` records. Until
    /// a migration is mined, its input stands for its output.
    bool spendable;
}

/// @dev Evaluated at the current pin and the last price, even if that is stale.
struct PositionView {
    uint64 collateral;
    uint256 debt;
    uint256 debtLimit;
    /// The part of the debt that exceeds the collateral's market value.
    uint256 badDebt;
    bool liquidatable;
    DepositView[] deposits;
}

enum PayoutStatus {
    /// The block that recorded the payout is not superfinal yet.
    PENDING,
    PAYABLE,
    /// The pinned chain has the payment. For a payout from before version 4, it has any spend of the output.
    PAID,
    /// A reorg removed the output. The payout becomes payable again if the output returns.
    UNPAYABLE,
    /// The spent window has passed, and nobody recorded the outcome: the output is spent, or a reorg has removed it.
    /// If it was paid, `provePayout` makes the payout PAID.
    UNPROVEN,
    /// Another transaction than the payment spent the output.
    STOLEN
}

/// @dev An instruction to spend exactly the output of `deposit`. The external fee and the anchor are deducted from
/// `payeeValue`, and `payeeValue + surplusValue == deposit.value`. For a MIGRATED deposit the payee
/// receives exactly `payeeValue`, and the rest of `deposit.value` is the fee and the anchor.
struct PayoutView {
    DepositView deposit;
    PayoutStatus status;
    uint64 localHeight;
    bytes payeeScript;
    uint64 payeeValue;
    /// The borrower's deposit script. It is empty if `surplusValue` is 0.
    bytes surplusScript;
    uint64 surplusValue;
}

/// @dev The only transaction that pays a payout. A payout from before version 4 has none, and a `feeRate` of 0.
struct PaymentView {
    bytes32 txid;
    /// Serialized without witness data.
    bytes transaction;
    /// Satoshis for each virtual byte, when the payout was created.
    uint16 feeRate;
    uint8 surplusKeyVersion;
}

struct DepositClaim {
    address account;
    uint8 keyVersion;
    bytes32 txid;
    uint32 vout;
}

struct Seizure {
    bytes32 outputId;
    uint256 maxRepayment;
}

/// @dev A call that waits for the timelock. Its id is `keccak256(abi.encode(sender, keccak256(input)))`.
struct Operation {
    address sender;
    uint48 readyAt;
    uint48 expiresAt;
    bytes input;
}

/// @dev Whether the totals include the debt of a position.
enum DebtStatus {
    UNCOUNTED,
    COUNTED,
    /// The account still owes the debt, but it is no asset of the vault until the account borrows again.
    WRITTEN_OFF
}

struct VaultTerms {
    /// A loan keeps the total debt within this amount; 0 is no limit.
    uint96 debtCeiling;
    /// Utilization is the total debt as a share of the assets. From this one to 100%, the premium rises to its maximum.
    uint16 targetUtilizationBps;
    /// Added to `RiskParameters.interestRateBps`.
    uint16 maxPremiumBps;
}

/// @dev The assets of the vault are `poolBalance + totalDebt`. The unvested recovery is deducted from the first, and any
/// rest of it from the second.
struct VaultView {
    /// 0 before `openVault`.
    address vault;
    /// Whether every debt is counted. Until then `totalDebt` is incomplete, and the vault has no shares.
    bool isOpen;
    uint256 poolBalance;
    uint256 totalDebt;
    /// The sum of all write-offs, including debts that were repaid later.
    uint256 writtenOffDebt;
    /// With the premium.
    uint16 interestRateBps;
    VaultTerms terms;
}

struct Registration {
    bool isRegistered;
    bool hasGasGrant;
}

struct GasGrantTerms {
    /// The native tokens of one grant; 0 disables the grants.
    uint96 grantWei;
    /// The collateral that an account needs for its grant.
    uint64 minCollateralValue;
    /// The most grants in one UTC day.
    uint32 maxDailyCount;
}

struct GasGrantsView {
    GasGrantTerms terms;
    uint256 budgetWei;
    /// The grants that today's limit and the budget still allow.
    uint256 remainingCount;
}
