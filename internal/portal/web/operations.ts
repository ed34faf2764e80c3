// The borrower's transactions. Each is simulated first, so that a refusal costs no gas and has a cause.

import { findRefusal, tokenDecimals } from "@pinchain/sdk";
import { type Abi, type Address, encodeFunctionData, formatUnits, type Hash } from "viem";

import { addInterestMargin, isFullRepayment } from "./amounts.js";
import type { Deposit } from "./deposits.js";
import { noGasMessage } from "./errors.js";
import { parsePayoutAddress } from "./payoutAddress.js";
import type { Session } from "./session.js";
import type { Snapshot } from "./snapshot.js";
import type { Outcome } from "./transactionRecord.js";
import { describeReceipt, type TransactionTracker } from "./transactions.js";

/** For the sponsor's claim, which the contract accepts only once. A transaction of the wallet has no timeout. */
const firstClaimTimeoutMs = 120_000;
/** The pin can move between the estimate and the execution. This covers recording a change of every deposit of a position. */
const gasMargin = 150_000n;
const approvalTitle = "Token approval";

/** It is undefined if another tab has shown it. */
type OperationResult = Promise<Outcome | undefined>;

interface ContractCall {
  address: Address;
  abi: Abi;
  functionName: string;
  args: unknown[];
}

export class Operations {
  constructor(
    private readonly session: Session,
    private readonly tracker: TransactionTracker,
    private readonly snapshot: Snapshot,
    private readonly title: string,
    private readonly reportProgress: (text: string) => void,
  ) {}

  borrowTokens(amount: bigint) {
    return this.callLend("borrow", amount);
  }

  /** An amount that is the displayed debt repays all of it, with the interest since. */
  async repayDebt(amount: bigint) {
    const { account, position, balance } = this.snapshot;
    const { client, token, lend } = this.session;
    const [payment, maxAmount] = isFullRepayment(amount, this.snapshot)
      ? [position.debt, addInterestMargin(position.debt) || amount]
      : [amount, amount];
    if (payment > balance) {
      const [paymentText, balanceText] = [payment, balance].map((units) => formatUnits(units, tokenDecimals));
      throw new Error(`This repayment takes ${paymentText} DUSD, and the account holds ${balanceText} DUSD.`);
    }
    const allowance = await client.readContract({ ...token, functionName: "allowance", args: [account, lend.address] });
    if (payment > 0n && allowance < maxAmount) {
      const approval = await this.replaceAllowance(allowance, maxAmount);
      if (approval?.tone !== "good") return approval;
    }
    return this.callLend("repay", account, maxAmount);
  }

  /** It first clears `allowance` if the token refuses to replace it, as Tether's does. */
  private async replaceAllowance(allowance: bigint, amount: bigint) {
    const { client, token, lend } = this.session;
    const buildApproval = (value: bigint): ContractCall => ({ ...token, functionName: "approve", args: [lend.address, value] });
    if (allowance > 0n) {
      try {
        await client.estimateContractGas({ ...buildApproval(amount), account: this.snapshot.account });
      } catch {
        const clearing = await this.sendCall(approvalTitle, buildApproval(0n), "Clear your earlier approval in your wallet.");
        if (clearing?.tone !== "good") return clearing;
      }
    }
    return this.sendCall(approvalTitle, buildApproval(amount), "Approve the tokens in your wallet.");
  }

  withdrawDeposit(deposit: Deposit, payoutAddress: string) {
    const script = parsePayoutAddress(payoutAddress, this.session.genesis.externalNetwork);
    return deposit.credit
      ? this.callLend("requestRelease", deposit.id, script)
      : this.callLend("releaseSmallOutput", deposit.keyVersion, deposit.txid, deposit.vout, script);
  }

  reinstateDeposit(deposit: Deposit) {
    return this.callLend("reinstateDeposit", deposit.id);
  }

  registerAccount() {
    return this.callLend("registerAccounts", [this.snapshot.account]);
  }

  /** An account with a little gas pays by itself if the contract refuses its grant. */
  async claimDeposit(deposit: Deposit) {
    const { account, needsGasGrant, gasBalance } = this.snapshot;
    if (needsGasGrant) {
      try {
        return await this.requestGasGrant(deposit);
      } catch (error) {
        if (gasBalance === 0n || !findRefusal(error)) throw error;
      }
    }
    return this.callLend("claimDeposit", account, deposit.keyVersion, deposit.txid, deposit.vout);
  }

  /** Has the portal's sponsor send `claimFirstDeposit`. */
  async requestGasGrant({ keyVersion, txid, vout }: Deposit): OperationResult {
    const { account } = this.snapshot;
    const { client, lend } = this.session;
    await client.simulateContract({ ...lend, functionName: "claimFirstDeposit", args: [account, keyVersion, txid, vout] });
    this.reportProgress("The portal is paying for your first claim.");
    const signal = AbortSignal.timeout(firstClaimTimeoutMs);
    const body = JSON.stringify({ account, keyVersion, txid, vout });
    let cause = "The page got no verified receipt.";
    try {
      const response = await fetch("first-claim", {
        method: "POST",
        headers: { "Content-Type": "application/json" },
        body,
        signal,
      });
      const { transactionHash: hash, error } = (await response.json()) as { transactionHash?: Hash; error?: string };
      if (hash) return describeReceipt(this.title, await client.waitForVerifiedReceipt({ hash, signal }));
      if (response.status < 500)
        return { tone: "danger", title: `${this.title} not completed`, text: `The portal refused: ${error}.` };
      cause = `The portal reports: ${error}.`;
    } catch {
      // The sponsor may have sent the claim.
    }
    const text = `${cause} The claim may still execute, and this page then shows it. It cannot execute twice.`;
    return { tone: "warning", title: `${this.title}: outcome unknown`, text };
  }

  private callLend(functionName: string, ...args: unknown[]) {
    return this.sendCall(this.title, { ...this.session.lend, functionName, args }, "Confirm the transaction in your wallet.");
  }

  private async sendCall(title: string, call: ContractCall, prompt: string): OperationResult {
    const estimate = await this.session.client.estimateContractGas({ ...call, account: this.snapshot.account });
    if (this.snapshot.gasBalance === 0n) throw new Error(noGasMessage);
    await this.tracker.selectChain(this.reportProgress);
    const gas = estimate + estimate / 4n + gasMargin;
    const { tag } = await this.tracker.submitTransaction(title, { to: call.address, data: encodeFunctionData(call), gas });
    return this.tracker.waitForOutcome(tag, ({ hash }) => this.reportProgress(hash ? "Waiting for the receipt." : prompt));
  }
}

/**
 * Runs one operation at a time, and shows its outcome under `title`. It resolves to whether to clear its form.
 * `operate` may throw only while no transaction of it can execute.
 */
export type OperationRunner = (title: string, operate: (operations: Operations) => OperationResult) => Promise<boolean>;

export interface ViewProps {
  session: Session;
  snapshot: Snapshot;
  runOperation: OperationRunner;
  isBusy: boolean;
}
