import { coinDecimals, tokenDecimals } from "@pinchain/sdk";
import { formatUnits, parseUnits } from "viem";

const satoshisPerCoin = 10n ** BigInt(coinDecimals);
const bpsScale = 10_000n;

function formatDecimal(units: bigint, decimals: number, options: Intl.NumberFormatOptions): string {
  return new Intl.NumberFormat("en-US", options).format(formatUnits(units, decimals) as `${number}`);
}

/** Rounds to cents, but shows a smaller amount in full, so that a remaining debt never reads as zero. */
export function formatTokens(amount: bigint): string {
  const maximumFractionDigits = amount < 10n ** BigInt(tokenDecimals - 2) ? tokenDecimals : 2;
  return `${formatDecimal(amount, tokenDecimals, { minimumFractionDigits: 2, maximumFractionDigits })} DUSD`;
}

export function formatCoins(satoshis: bigint | number): string {
  return `${formatDecimal(BigInt(satoshis), coinDecimals, { maximumFractionDigits: coinDecimals })} BTC`;
}

export const formatGas = (wei: bigint) => `${formatDecimal(wei, 18, { maximumSignificantDigits: 3 })} GAS`;
export const formatPercent = (bps: number) => `${bps / 100}%`;
export const shortenHex = (hex: string) => `${hex.slice(0, 6)}…${hex.slice(-4)}`;

/** It never rounds, and refuses a comma, which separates thousands in some countries and decimals in others. */
export function parseTokens(text: string): bigint {
  const number = text.trim();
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
