import { encodeExternalAddress, type ExternalNetwork, type PayoutStatus } from "@pinchain/sdk";

import { formatCoins } from "./amounts.js";
import type { Deposit } from "./deposits.js";
import type { Tone } from "./widgets.js";

export const minConfirmations = 6;
const coinbaseMaturity = 100;

export interface DepositStatus {
  label: string;
  tone: Tone;
  detail: string;
  /** The share of the required confirmations that the output has. */
  progress?: number;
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

function describePayout({ credit, payout }: Deposit, network: ExternalNetwork): DepositStatus | undefined {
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
  return { ...status, detail: `To ${payee}. ${status.detail}` };
}

export function describeDeposit(deposit: Deposit, minDepositValue: bigint, network: ExternalNetwork): DepositStatus {
  const payoutStatus = describePayout(deposit, network);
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
  const requiredCount = output.coinbase ? coinbaseMaturity : minConfirmations;
  if (output.confirmations < requiredCount || credit) {
    const label = `${output.confirmations} of ${requiredCount} confirmations`;
    const detail = credit ? "A reorg moved this deposit. It counts again once it is confirmed." : "Waiting for external blocks.";
    return { label, tone: credit ? "warning" : "info", detail, progress: output.confirmations / requiredCount };
  }
  if (deposit.value < minDepositValue) {
    const detail = `It is below the minimum of ${formatCoins(minDepositValue)}, so it cannot be collateral.`;
    return { label: "Too small", tone: "warning", detail, canWithdraw: true };
  }
  return { label: "Ready to claim", tone: "good", detail: "Claim it to use it as collateral.", canClaim: true };
}
