// The borrower's transactions. Each is simulated first, so that a refusal costs no gas and has a cause.

import { decodeExternalAddress, findRefusal, tokenDecimals, type VerifiedReceipt } from "@pinchain/sdk";
import { type Abi, type Address, BaseError, formatUnits, type Hash, type WalletClient } from "viem";

import { addInterestMargin } from "./amounts.js";
import type { Deposit } from "./deposits.js";
import { describeError, noGasMessage } from "./errors.js";
import type { Session } from "./session.js";
import type { Snapshot } from "./snapshot.js";

const receiptTimeoutMs = 120_000;
/** The pin can move between the estimate and the execution. This covers recording a change of every deposit of a position. */
const gasMargin = 150_000n;
/** EIP-3326: the wallet does not know the chain. */
const unknownChainCode = 4902;

interface ContractCall {
  address: Address;
  abi: Abi;
  functionName: string;
  args: unknown[];
}

export class Operations {
  constructor(
    private readonly session: Session,
    private readonly wallet: WalletClient,
    private readonly snapshot: Snapshot,
    private readonly reportProgress: (text: string) => void,
  ) {}

  borrowTokens(amount: bigint) {
    return this.callLend("borrow", amount);
  }

  /** An amount of at least the displayed debt repays all of it, with the interest since. */
  async repayDebt(amount: bigint) {
    const { account, position, balance } = this.snapshot;
    const { client, token, lend } = this.session;
    const [payment, maxAmount] =
      amount < position.debt ? [amount, amount] : [position.debt, addInterestMargin(position.debt) || amount];
    if (payment > balance) {
      const [paymentText, balanceText] = [payment, balance].map((units) => formatUnits(units, tokenDecimals));
      throw new Error(`This repayment takes ${paymentText} DUSD, and the account holds ${balanceText} DUSD.`);
    }
    const allowance = await client.readContract({ ...token, functionName: "allowance", args: [account, lend.address] });
    if (payment > 0n && allowance < maxAmount) await this.replaceAllowance(allowance, maxAmount);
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
        await this.sendCall(buildApproval(0n), "Clear your earlier approval in your wallet.");
      }
    }
    await this.sendCall(buildApproval(amount), "Approve the tokens in your wallet.");
  }

  withdrawDeposit(deposit: Deposit, payoutAddress: string) {
    const script = decodeExternalAddress(payoutAddress, this.session.genesis.externalNetwork);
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
  async requestGasGrant({ keyVersion, txid, vout }: Deposit) {
    const { account } = this.snapshot;
    const { client, lend } = this.session;
    await client.simulateContract({ ...lend, functionName: "claimFirstDeposit", args: [account, keyVersion, txid, vout] });
    this.reportProgress("The portal is paying for your first claim.");
    const response = await fetch("first-claim", {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify({ account, keyVersion, txid, vout }),
    });
    const reply = (await response.json()) as { transactionHash?: Hash; error?: string };
    if (!reply.transactionHash) throw new Error(`The first claim failed: ${reply.error}.`);
    return this.waitForReceipt(reply.transactionHash);
  }

  private callLend(functionName: string, ...args: unknown[]) {
    return this.sendCall({ ...this.session.lend, functionName, args }, "Confirm the transaction in your wallet.");
  }

  private async sendCall(call: ContractCall, prompt: string): Promise<VerifiedReceipt> {
    const { client } = this.session;
    const request = { ...call, account: this.snapshot.account };
    const estimate = await client.estimateContractGas(request);
    if (this.snapshot.gasBalance === 0n) throw new Error(noGasMessage);
    await this.selectChain();
    this.reportProgress(prompt);
    const hash = await this.wallet.writeContract({ ...request, chain: client.chain, gas: estimate + estimate / 4n + gasMargin });
    const receipt = await this.waitForReceipt(hash);
    if (receipt.status === "success") return receipt;
    // A receipt has no revert data. Repeating the call on its block's state usually reproduces it.
    const cause = await client.simulateContract({ ...request, blockNumber: receipt.blockNumber }).then(() => "", describeError);
    throw new Error(`The transaction failed in block ${receipt.blockNumber}. ${cause || "It may have run out of gas."}`);
  }

  private async selectChain(): Promise<void> {
    const { chain } = this.session.client;
    if ((await this.wallet.getChainId()) === chain.id) return;
    this.reportProgress(`Switch your wallet to ${chain.name}.`);
    try {
      await this.wallet.switchChain(chain);
    } catch (error) {
      if (!(error instanceof BaseError && "code" in error && error.code === unknownChainCode)) throw error;
      await this.wallet.addChain({ chain });
      await this.wallet.switchChain(chain);
    }
  }

  private async waitForReceipt(hash: Hash): Promise<VerifiedReceipt> {
    this.reportProgress("Waiting for the receipt.");
    try {
      return await this.session.client.waitForVerifiedReceipt({ hash, signal: AbortSignal.timeout(receiptTimeoutMs) });
    } catch (error) {
      throw new Error(`Transaction ${hash} has no verified receipt, and may still execute. ${describeError(error)}`);
    } finally {
      this.session.storeCheckpoint();
    }
  }
}

/** Runs one operation at a time, and shows its outcome under `title`. It resolves to whether the operation succeeded. */
export type OperationRunner = (title: string, operate: (operations: Operations) => Promise<VerifiedReceipt>) => Promise<boolean>;

export interface ViewProps {
  session: Session;
  snapshot: Snapshot;
  runOperation: OperationRunner;
  isBusy: boolean;
}
