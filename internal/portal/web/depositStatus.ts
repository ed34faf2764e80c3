import { encodeExternalAddress, type ExternalNetwork, type Genesis, type PayoutStatus } from "@pinchain/sdk";

import { formatCoins } from "./amounts.js";
import type { Deposit } from "./deposits.js";
import type { Snapshot } from "./snapshot.js";
import type { Tone } from "./widgets.js";

const coinbaseMaturity = 100;
/** The contract refuses to release less, in satoshis, because external nodes would not relay the payment. */
const minReleaseValue = 1000;

export interface DepositStatus {
  label: string;
  tone: Tone;
  detail: string;
  /** The share of the required confirmations that the output has. */
  progress?: number;
  /** The external transaction that pays a withdrawal. */
  paymentTxid?: string;
  canClaim?: boolean;
  canReinstate?: boolean;
  canWithdraw?: boolean;
}

const payoutStatuses: Record<PayoutStatus, DepositStatus> = {
  PENDING: {
    label: "Payout pending",
    tone: "info",
    detail: "The order is being anchored, which takes about 12 external blocks.",
  },
  PAYABLE: {
    label: "Payout in progress",
    tone: "info",
    detail: "The custodian signs the payment, and waits for it to be mined.",
  },
  PAID: { label: "Paid out", tone: "neutral", detail: "The payment is mined." },
  UNPAYABLE: { label: "Payout suspended", tone: "danger", detail: "A reorg removed the deposit. It is paid if it returns." },
  UNPROVEN: {
    label: "Payout unproven",
    tone: "warning",
    detail: "The deposit is gone, but no payment is recorded. Check the payout address.",
  },
  STOLEN: {
    label: "Stolen",
    tone: "danger",
    detail: "Another transaction than the payment spent the deposit. Contact the operator.",
  },
};

function describePayout({ credit, payout, payment }: Deposit, network: ExternalNetwork): DepositStatus | undefined {
  if (!payout) return undefined;
  const status = payoutStatuses[payout.status];
  if (credit?.state === "MIGRATED" && payout.status !== "STOLEN") {
    return { label: "Moved", tone: "neutral", detail: "A deposit under a newer custodian key has replaced this one." };
  }
  if (credit?.state === "SEIZED") {
    const surplus = payout.surplusValue > 0n ? ` ${formatCoins(payout.surplusValue)} returns to your deposit address.` : "";
    return {
      label: "Liquidated",
      tone: "danger",
      detail: `A liquidator repaid debt and took this deposit.${surplus} ${status.detail}`,
    };
  }
  const payee = encodeExternalAddress(payout.payeeScript, network) ?? payout.payeeScript;
  const amount = payment ? ` It receives ${formatCoins(payment.payeeValue)} after the external fee.` : "";
  return { ...status, detail: `To ${payee}.${amount} ${status.detail}`, paymentTxid: payment?.txid.slice(2) };
}

/** Reports whether the portal's sponsor can get the account its starter gas, with `addedValue` more satoshis of collateral. */
export function canClaimWithGrant({ needsGasGrant, grants, position }: Snapshot, addedValue: number): boolean {
  return (
    needsGasGrant && grants.remainingCount > 0n && position.collateral + BigInt(addedValue) >= grants.terms.minCollateralValue
  );
}

/** Returns the smallest deposit that the account can claim. Without gas, that is one that brings starter gas. */
export function computeMinClaimValue({ parameters, gasBalance, needsGasGrant, grants, position }: Snapshot): bigint {
  const grantValue =
    gasBalance === 0n && needsGasGrant && grants.remainingCount > 0n ? grants.terms.minCollateralValue - position.collateral : 0n;
  return grantValue > parameters.minDepositValue ? grantValue : parameters.minDepositValue;
}

export function describeDeposit(deposit: Deposit, snapshot: Snapshot, { externalNetwork, pinLag }: Genesis): DepositStatus {
  const { minDepositValue } = snapshot.parameters;
  const payoutStatus = describePayout(deposit, externalNetwork);
  if (payoutStatus) return payoutStatus;
  const { credit, output } = deposit;
  if (credit?.spendable && credit.state === "EVICTED") {
    const detail = "Your position was full, and a larger deposit replaced this one.";
    return { label: "Not collateral", tone: "warning", detail, canReinstate: true, canWithdraw: true };
  }
  if (credit?.spendable) return { label: "Collateral", tone: "good", detail: "It counts toward your limit.", canWithdraw: true };
  if (output.status === "ABSENT") {
    const detail = `The external chain no longer shows this output${credit ? ", so it does not count as collateral" : ""}. It returns if its transaction is mined again.`;
    return { label: "Removed", tone: "danger", detail };
  }
  if (output.status !== "UNSPENT") {
    return { label: "Spent", tone: "danger", detail: "The output was spent without a withdrawal. Contact the operator." };
  }
  const requiredCount = Math.max(output.coinbase ? coinbaseMaturity : 0, snapshot.minConfirmations);
  if (output.confirmations < requiredCount || credit) {
    // The page counts as a block explorer does. The contract counts up to the pin, which is pinLag blocks lower.
    const [count, displayedRequiredCount] = [output.confirmations + pinLag, requiredCount + pinLag];
    const label = `${count} of ${displayedRequiredCount} confirmations`;
    const detail = credit ? "A reorg moved this deposit. It counts again once it is confirmed." : "Waiting for external blocks.";
    return { label, tone: credit ? "warning" : "info", detail, progress: count / displayedRequiredCount };
  }
  if (deposit.value < minDepositValue && deposit.value < minReleaseValue) {
    const detail = `It cannot be collateral, and the external chain relays no withdrawal below ${formatCoins(minReleaseValue)}.`;
    return { label: "Too small", tone: "neutral", detail };
  }
  if (deposit.value < minDepositValue) {
    const detail = `It is below the minimum of ${formatCoins(minDepositValue)}, so it cannot be collateral.`;
    return { label: "Too small", tone: "warning", detail, canWithdraw: true };
  }
  const canWithdraw = snapshot.releasesUnclaimedOutputs;
  if (snapshot.isRetiredByKeyVersion[deposit.keyVersion]) {
    const detail = "It pays an address whose custodian key is retired, so it cannot be collateral.";
    return { label: "Old address", tone: "warning", detail, canWithdraw };
  }
  if (snapshot.isPaused) {
    return { label: "Claims paused", tone: "warning", detail: "It can be claimed once lending has resumed.", canWithdraw };
  }
  if (snapshot.gasBalance === 0n && !canClaimWithGrant(snapshot, deposit.value)) {
    const minValue = computeMinClaimValue(snapshot);
    const grant =
      minValue > deposit.value ? `, or make one deposit of ${formatCoins(minValue)} or more, which brings starter gas` : "";
    return {
      label: "Needs gas",
      tone: "warning",
      detail: `To claim or withdraw it, get native tokens from another account${grant}.`,
    };
  }
  return { label: "Ready to claim", tone: "good", detail: "Claim it to use it as collateral.", canClaim: true };
}
