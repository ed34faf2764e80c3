// Sends a transaction through the wallet, and finds its outcome. An account has one at a time.
//
// Invariants:
//   - The outcome is unknown from the request to the wallet until the wallet declines it, or until a verified receipt shows
//     the transaction, or a cancellation with at least its nonce. No error or timeout ends that state, and the page sends
//     nothing else during it. Only after a cancellation with a lower nonce can the borrower end it.
//   - The wallet gets one request for each transaction, so its error is about that request.
//   - A receipt counts only if the account has signed its transaction, and that has the record's random tag.

import { isPruned, type VerifiedReceipt } from "@pinchain/sdk";
import {
  type Address,
  BaseError,
  bytesToHex,
  concat,
  formatTransactionRequest,
  type Hash,
  type Hex,
  isAddressEqual,
  isHash,
  keccak256,
  numberToHex,
  pad,
  parseTransaction,
  recoverTransactionAddress,
  serializeTransaction,
  type TransactionRequest,
  type TransactionSerialized,
  type WalletClient,
} from "viem";

import { describeError, isDeclined, noGasMessage } from "./errors.js";
import type { Session } from "./session.js";
import { type Outcome, RecordStore, type TransactionRecord } from "./transactionRecord.js";

const pollingIntervalMs = 500;
/** After this many polls without an outcome, the page asks the portal's next node. */
const pollsPerNode = 4;
const tagBytes = 16;
/** The search for a transaction without a known hash covers this many blocks, which is the limit of one `eth_getLogs`. */
const logRangeBlocks = 2_000_000;
/** Bounds the proofs of one search. The transaction is normally the first candidate. */
const maxCandidates = 64;
/** A transfer to an account with EIP-7702 code runs that code. */
const cancellationGas = 100_000n;
/** EIP-3326: the wallet does not know the chain. */
const unknownChainCode = 4902;

type Client = Session["client"];

export function describeReceipt(title: string, { blockNumber }: VerifiedReceipt): Outcome {
  return { tone: "good", title: `${title} complete`, text: `Final in block ${blockNumber}. This browser verified the receipt.` };
}

/** Returns the call data of a cancellation. Neither it nor `tag` contains the other, so no receipt can pass as both. */
const buildCancellationData = (tag: Hex) => keccak256(tag);

const ignorePruned = (error: Error) => (isPruned(error) ? null : Promise.reject(error));

export class TransactionTracker {
  readonly store;

  /** @param signal It aborts when the page leaves the account. */
  constructor(
    private readonly session: Session,
    private readonly wallet: WalletClient,
    private readonly account: Address,
    readonly signal: AbortSignal,
  ) {
    this.store = new RecordStore(session, account);
  }

  /** Returns once the wallet has the request. `waitForOutcome` does not depend on its reply, which may never come. */
  async submitTransaction(title: string, call: { to: Address; data: Hex; gas: bigint }): Promise<TransactionRecord> {
    const { client } = this.session;
    const address = this.account;
    const [pendingNonce, nonce, priorHeight, gasBalance, { maxFeePerGas }] = await Promise.all([
      client.getTransactionCount({ address, blockTag: "pending" }),
      this.readConfirmedNonce(),
      client.getBlockNumber({ cacheTime: 0 }),
      client.getBalance({ address }),
      client.estimateFeesPerGas(),
    ]);
    if (gasBalance === 0n || gasBalance < call.gas * maxFeePerGas) throw new Error(noGasMessage);
    this.signal.throwIfAborted();
    if (pendingNonce > nonce || this.store.readPendingRecord()) {
      throw new Error("Another transaction of this account is waiting. Check its result in your wallet before you continue.");
    }
    const tag = bytesToHex(crypto.getRandomValues(new Uint8Array(tagBytes)));
    const data = concat([call.data, tag]);
    const record = {
      title,
      tag,
      to: call.to,
      data,
      nonce,
      submitTimeMs: Date.now(),
      priorHeight: Number(priorHeight),
      cancellationHashes: [],
    };
    this.store.storeRecord(record);
    void this.requestTransaction({ ...call, data, nonce }).then(
      (hash) => this.store.updateRecord(tag, { hash }),
      (error) => {
        const text = describeError(error);
        const outcome = { tone: "danger", title: `${title} not completed`, text } as const;
        this.store.updateRecord(tag, isDeclined(error) ? { outcome } : { walletError: text });
      },
    );
    return record;
  }

  /** Sends an empty transaction with the account's next nonce. Once that has executed, no pending one with that nonce can. */
  async cancelTransaction({ tag }: TransactionRecord): Promise<void> {
    const { client } = this.session;
    const [nonce, fees] = await Promise.all([this.readConfirmedNonce(), client.estimateFeesPerGas()]);
    await this.selectChain();
    const hash = await this.requestTransaction({
      to: this.account,
      data: buildCancellationData(tag),
      nonce,
      gas: cancellationGas,
      // A replacement in a node's pool must raise both fees.
      maxFeePerGas: 2n * fees.maxFeePerGas + 1n,
      maxPriorityFeePerGas: 2n * fees.maxPriorityFeePerGas + 1n,
    });
    this.store.updateRecord(tag, { cancellationHashes: [...(this.store.readRecord()?.cancellationHashes ?? []), hash] });
  }

  /** Ends the wait for a transaction whose nonce is too high to reach with cancellations. */
  abandonTransaction({ tag, title, nonce }: TransactionRecord): void {
    const text = `It can still execute once this account has sent ${nonce} transactions in total. To prevent that, move to another account before then.`;
    this.store.updateRecord(tag, { outcome: { tone: "warning", title: `${title}: still pending`, text } });
  }

  private readConfirmedNonce(): Promise<number> {
    return this.session.createNodeClient().getTransactionCount({ address: this.account });
  }

  /** viem's `sendTransaction` would repeat the request under another method after some errors, and report only that one's. */
  private requestTransaction(request: TransactionRequest): Promise<Hash> {
    const chainId = numberToHex(this.session.client.chain.id);
    const transaction = { ...formatTransactionRequest({ ...request, from: this.account }), chainId };
    return this.wallet.request({ method: "eth_sendTransaction", params: [transaction] }, { retryCount: 0 });
  }

  async selectChain(reportProgress?: (text: string) => void): Promise<void> {
    const { chain } = this.session.client;
    if ((await this.wallet.getChainId()) === chain.id) return;
    reportProgress?.(`Switch your wallet to ${chain.name}.`);
    try {
      await this.wallet.switchChain(chain);
    } catch (error) {
      if (!(error instanceof BaseError && "code" in error && error.code === unknownChainCode)) throw error;
      await this.wallet.addChain({ chain });
      await this.wallet.switchChain(chain);
    }
  }

  /** It has no timeout. It returns undefined if another tab has already shown the outcome, and removed the record. */
  async waitForOutcome(tag: Hex, observeRecord: (record: TransactionRecord) => void): Promise<Outcome | undefined> {
    const readRecord = () => {
      this.signal.throwIfAborted();
      const record = this.store.readRecord();
      return record?.tag === tag ? record : undefined;
    };
    // A poll can take as long as an outage, during which the wallet may still reply.
    let poll: Promise<void> | undefined;
    let { client } = this.session;
    for (let record = readRecord(), pollCount = 0; record; record = readRecord()) {
      if (record.outcome) return record.outcome;
      observeRecord(record);
      const endOfInterval = new Promise((resolve) => setTimeout(resolve, pollingIntervalMs));
      if (!poll && ++pollCount % pollsPerNode === 0) client = this.session.createNodeClient(pollCount / pollsPerNode);
      poll ??= this.findOutcome(client, record)
        .then((outcome) => outcome && this.store.updateRecord(tag, { outcome }))
        .catch(() => undefined) // No error is evidence of an outcome.
        .finally(() => (poll = undefined));
      await Promise.race([poll, endOfInterval]);
      if (this.store.readPendingRecord()) await endOfInterval;
    }
    return undefined;
  }

  private async findOutcome(client: Client, record: TransactionRecord): Promise<Outcome | undefined> {
    const { title, tag } = record;
    // The cancellations are read first, so that the search for the transaction covers every block before them.
    const cancellations = [];
    for (const hash of record.cancellationHashes) {
      const cancellation = await this.findExecution(client, [hash], buildCancellationData(tag));
      if (cancellation) cancellations.push(cancellation);
    }
    const execution =
      (await this.findExecution(client, record.hash ? [record.hash] : [], tag)) ??
      (await this.findExecution(client, await this.searchLogs(client, record), tag));
    if (execution) return this.describeExecution(client, record, execution.receipt);
    const nonce = await this.updateNonce(client, record);
    if (cancellations.length === 0) return undefined;
    const replacement = cancellations.find((cancellation) => cancellation.nonce === nonce);
    if (replacement) {
      const text = `It did not execute. This browser verified the cancellation in block ${replacement.receipt.blockNumber}. If your wallet still shows the request, reject it.`;
      return { tone: "neutral", title: `${title} canceled`, text };
    }
    const highestNonce = Math.max(...cancellations.map((cancellation) => cancellation.nonce));
    if (highestNonce < nonce) {
      this.store.updateRecord(tag, { lowCancellationNonce: highestNonce });
      return undefined;
    }
    const text =
      "It is no longer pending, but it may have executed: another transaction preceded the cancellation, and the node has no " +
      "receipt of this one. Check your debt, your balance and your wallet's history.";
    return { tone: "warning", title: `${title}: outcome not verified`, text };
  }

  /** Returns the verified execution of one of `hashes` that the account has signed, and whose call data contains `marker`. */
  private async findExecution(client: Client, hashes: Hash[], marker: Hex) {
    for (const hash of hashes.filter(isHash)) {
      const receipt = await client.getVerifiedReceipt({ hash }).catch(ignorePruned);
      if (!receipt) continue;
      const nonce = await this.findSignedNonce(receipt.serializedTransaction, marker);
      if (nonce !== undefined) return { receipt, nonce };
    }
    return undefined;
  }

  /** Returns undefined unless the account has signed the transaction, and its call data contains `marker`. */
  private async findSignedNonce(serializedTransaction: TransactionSerialized, marker: Hex): Promise<number | undefined> {
    const { data, nonce = 0 } = parseTransaction(serializedTransaction);
    // A smart account wraps the call data in its own.
    if (!data?.includes(marker.slice(2))) return undefined;
    return isAddressEqual(await recoverTransactionAddress({ serializedTransaction }), this.account) ? nonce : undefined;
  }

  /** Returns the nonce of `record`, which it replaces with that of the signed transaction if the node has that. */
  private async updateNonce(client: Client, { tag, hash, nonce, isNonceSigned }: TransactionRecord): Promise<number> {
    if (isNonceSigned || !hash) return nonce;
    const signedNonce = await client
      .getTransaction({ hash })
      .then(({ input, ...fields }) => this.findSignedNonce(serializeTransaction({ ...fields, data: input }), tag))
      .catch(() => undefined); // The wallet's hash may be a node's invention.
    if (signedNonce !== undefined) this.store.updateRecord(tag, { nonce: signedNonce, isNonceSigned: true });
    return signedNonce ?? nonce;
  }

  /**
   * Returns the transactions since the record's that have emitted an event about the account. One of them is the record's if
   * the wallet has lost the node's reply, or has replaced the transaction with higher fees.
   */
  private async searchLogs(client: Client, { to, nonce, priorHeight }: TransactionRecord): Promise<Hash[]> {
    if ((await client.getTransactionCount({ address: this.account })) <= nonce) return [];
    const latestHeight = Number(await client.getBlockNumber({ cacheTime: 0 }));
    const [fromBlock, toBlock] = [
      numberToHex(priorHeight + 1),
      numberToHex(Math.min(latestHeight, priorHeight + logRangeBlocks)),
    ];
    const filter = { address: to, topics: [null, pad(this.account)], fromBlock, toBlock };
    const logs =
      latestHeight > priorHeight ? await client.request({ method: "eth_getLogs", params: [filter] }).catch(ignorePruned) : [];
    return [...new Set(logs?.map((log) => log.transactionHash as Hash))].slice(0, maxCandidates);
  }

  private async describeExecution(
    client: Client,
    { title, to, data }: TransactionRecord,
    receipt: VerifiedReceipt,
  ): Promise<Outcome> {
    if (receipt.status === "success") return describeReceipt(title, receipt);
    // A receipt has no revert data. Repeating the call on its block's state usually reproduces it.
    const cause = await client
      .call({ account: this.account, to, data, blockNumber: receipt.blockNumber })
      .then(() => "", describeError);
    const text = `The transaction failed in block ${receipt.blockNumber}. ${cause || "It may have run out of gas."}`;
    return { tone: "danger", title: `${title} not completed`, text };
  }
}
