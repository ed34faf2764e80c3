import { decodeErrorResult, formatUnits, type Hex } from "viem";

import { dolmenLendAbi, loanTokenAbi } from "./abis.gen.js";
import { findCause } from "./retry.js";

export const tokenDecimals = 6;
export const coinDecimals = 8;
export const depositStates = ["NONE", "CREDITED", "IMPAIRED", "EVICTED", "RELEASED", "SEIZED", "MIGRATED"] as const;

/** An error of Dolmen Lend or its token. */
export interface Refusal {
  /** The name of the Solidity error. */
  name: string;
  /** Its cause, for a borrower. */
  reason: string;
}

type Argument = bigint | number | string;
const formatTokens = (amount: Argument) => `${formatUnits(BigInt(amount), tokenDecimals)} DUSD`;
const formatCoins = (value: Argument) => `${formatUnits(BigInt(value), coinDecimals)} BTC`;

const explanations: Record<string, ((...values: Argument[]) => string) | undefined> = {
  AlreadyCredited: (_, account) => `The deposit was already credited to ${account}.`,
  CollateralTooSmallForGrant: (collateral, minimum) =>
    `Starter gas needs ${formatCoins(minimum)} of collateral, and the account would have ${formatCoins(collateral)}.`,
  DebtCeilingExceeded: (_, ceiling) => `All loans together would exceed the debt ceiling of ${formatTokens(ceiling)}.`,
  DebtLimitExceeded: (debt, limit) =>
    `A debt of ${formatTokens(debt)} would exceed the limit of ${formatTokens(limit)} that the collateral allows.`,
  DepositNotSpendable: () => "The deposit is spent, removed by a reorg, or not confirmed deeply enough.",
  DepositTooSmall: (value, minimum) => `The deposit of ${formatCoins(value)} is below the minimum of ${formatCoins(minimum)}.`,
  DisputedPrice: () => "The price feeds contradict the contract's price. Loans resume with a new price. Repayments still work.",
  ERC20InsufficientAllowance: (_, allowance, needed) =>
    `The contract may take ${formatTokens(allowance)} from the account, but needs ${formatTokens(needed)}.`,
  ERC20InsufficientBalance: (_, balance, needed) =>
    `The account holds ${formatTokens(balance)}, but needs ${formatTokens(needed)}.`,
  EnforcedPause: () => "The operator has paused claims, loans, and withdrawals from positions with debt. Repayments still work.",
  GasAlreadyGranted: () => "The account has already had its starter gas.",
  GasGrantsExhausted: () => "No starter gas is left today. Try again tomorrow, or get native tokens from another account.",
  InsufficientConfirmations: (count, required) => `The deposit has ${count} of ${required} required confirmations.`,
  InsufficientLiquidity: (_, balance) => `The pool can lend only ${formatTokens(balance)} now.`,
  InvalidPayeeScript: () => "The payout address is not P2PKH, P2SH, P2WPKH, P2WSH or P2TR.",
  KeyRetired: (keyVersion) =>
    `The deposit pays an address of custodian key ${keyVersion}, which is retired. Contact the operator.`,
  NoDebt: () => "The account has no debt.",
  NotDepositOwner: (owner) => `The deposit belongs to ${owner}.`,
  OutputNotFound: () => "The network does not see this output. It is too recent, does not exist, or was spent long ago.",
  OutputSpent: (height) => `The output was spent in external block ${height}.`,
  PinCatchingUp: () =>
    "The network is catching up with the external chain. Loans and withdrawals resume in a few external blocks.",
  PositionFull: () => "The position is full. Only its owner can add a deposit, which must be larger than the smallest one.",
  ScriptMismatch: (account) => `The output does not pay the deposit address of ${account}.`,
  StalePin: (age, maxAge) => `The network has seen no new external block for ${age} s, and the limit is ${maxAge} s.`,
  StalePrice: (age, maxAge) => `The price is ${age} s old, and the limit is ${maxAge} s. Wait for the price feed.`,
  UnexpectedDepositState: (state) => `The deposit is ${depositStates[Number(state)]?.toLowerCase()}.`,
  UnknownDeposit: () => "The output was never credited.",
  ZeroAmount: () => "The amount is zero.",
};

/** Returns undefined if `data` is no error of Dolmen Lend or its token. */
export function decodeRefusal(data: Hex): Refusal | undefined {
  try {
    const { errorName, args } = decodeErrorResult({ abi: [...dolmenLendAbi, ...loanTokenAbi], data });
    const values = (args ?? []) as readonly Argument[];
    const reason = explanations[errorName]?.(...values) ?? `The contract refused with ${errorName}(${values.join(", ")}).`;
    return { name: errorName, reason };
  } catch {
    return undefined;
  }
}

/** Returns the refusal in an error of viem's `readContract`, `simulateContract` or `writeContract`, if it has one. */
export function findRefusal(error: unknown): Refusal | undefined {
  const revert = findCause(error, ({ name }) => name === "ContractFunctionRevertedError");
  return revert?.raw ? decodeRefusal(revert.raw as Hex) : undefined;
}
