import { coinDecimals, tokenDecimals } from "@pinchain/sdk";
import { formatUnits, parseUnits } from "viem";

const satoshisPerCoin = 10n ** BigInt(coinDecimals);
const bpsScale = 10_000n;
const unitsPerCent = 10n ** BigInt(tokenDecimals - 2);
const secondsPerYear = 365n * 24n * 3600n;
/** The time for which a displayed amount stays sufficient, although the debt grows. */
const quoteSeconds = 600n;

function formatDecimal(units: bigint, decimals: number, options: Intl.NumberFormatOptions): string {
  return new Intl.NumberFormat("en-US", options).format(formatUnits(units, decimals) as `${number}`);
}

/**
 * Rounds to cents, but shows a smaller amount in full, so that a remaining debt never reads as zero. What the borrower
 * has or may take is rounded down, and what the borrower owes is rounded up, so that each can be typed back.
 */
export function formatTokens(amount: bigint, rounding: "down" | "up" = "down"): string {
  const rounded = roundTokens(amount, rounding);
  return `${formatDecimal(rounded, tokenDecimals, { minimumFractionDigits: 2, maximumFractionDigits: tokenDecimals })} DUSD`;
}

export function roundTokens(amount: bigint, rounding: "down" | "up"): bigint {
  return amount < unitsPerCent ? amount : ((amount + (rounding === "up" ? unitsPerCent - 1n : 0n)) / unitsPerCent) * unitsPerCent;
}

export function formatCoins(satoshis: bigint | number): string {
  return `${formatDecimal(BigInt(satoshis), coinDecimals, { maximumFractionDigits: coinDecimals })} BTC`;
}

export const formatGas = (wei: bigint) => `${formatDecimal(wei, 18, { maximumSignificantDigits: 3 })} GAS`;
export const formatPercent = (bps: number) => `${bps / 100}%`;
export const shortenHex = (hex: string) => `${hex.slice(0, 6)}…${hex.slice(-4)}`;

/**
 * It accepts every result of `formatTokens`, and never rounds. Without a point after it, a comma is refused, because it
 * separates thousands in some countries and decimals in others.
 */
export function parseTokens(text: string): bigint {
  const amount = text.replace(/DUSD\s*$/i, "").trim();
  const number = /^\d{1,3}(,\d{3})+\.\d+$/.test(amount) ? amount.replaceAll(",", "") : amount;
  if (!/^(\d{1,30}\.?\d*|\.\d+)$/.test(number))
    throw new Error("Enter an amount with digits and an optional point, such as 1250.75.");
  if ((number.split(".")[1] ?? "").replace(/0+$/, "").length > tokenDecimals) {
    throw new Error(`An amount has at most ${tokenDecimals} decimal places.`);
  }
  return parseUnits(number, tokenDecimals);
}

/** Returns `shareBps` of the market value of `collateral`, as the contract computes it. */
export function convertToTokens(collateral: bigint, price: bigint, shareBps = Number(bpsScale)): bigint {
  return (collateral * price * BigInt(shareBps)) / (satoshisPerCoin * bpsScale);
}

/** Returns the lowest price at which the position is safe, or undefined if it has no debt or no collateral. */
export function computeLiquidationPrice(debt: bigint, collateral: bigint, thresholdBps: number): bigint | undefined {
  const divisor = collateral * BigInt(thresholdBps);
  return debt === 0n || divisor === 0n ? undefined : (debt * satoshisPerCoin * bpsScale + divisor - 1n) / divisor;
}

/** Returns `debt` plus 0.01%, which covers the interest until a transaction executes. */
export function addInterestMargin(debt: bigint): bigint {
  return debt === 0n ? 0n : debt + debt / bpsScale + 1n;
}

interface Debt {
  position: { debt: bigint };
  interestRateBps: number;
}

/** Returns an upper bound of the interest during `quoteSeconds`. */
export function computeQuoteInterest({ position, interestRateBps }: Debt): bigint {
  return (position.debt * BigInt(interestRateBps) * quoteSeconds) / (bpsScale * secondsPerYear) + 1n;
}

/** Reports whether `amount` covers the debt, or a debt that the page has just displayed and `balance` covers the rest. */
export function isFullRepayment(amount: bigint, snapshot: Debt & { balance: bigint }): boolean {
  const { debt } = snapshot.position;
  return amount >= debt || (amount > 0n && amount + computeQuoteInterest(snapshot) >= debt && snapshot.balance >= debt);
}
