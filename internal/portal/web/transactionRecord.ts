// The last transaction that the page asked a wallet to send for an account. It is stored before the wallet sees it, so
// a reload, another tab and a return to the account all know that it may execute.

import { type Address, type Hash, type Hex, isHex } from "viem";

import type { Session } from "./session.js";
import { readStoredValue, storeValue } from "./storage.js";
import type { Tone } from "./widgets.js";

export interface Outcome {
  tone: Tone;
  title: string;
  text: string;
}

export interface TransactionRecord {
  title: string;
  /** The random bytes that end the call data. No earlier transaction has them. */
  tag: Hex;
  to: Address;
  data: Hex;
  /** The one that the page requested, unless `isNonceSigned`. A wallet may choose another. */
  nonce: number;
  /** `nonce` is from the signed transaction. */
  isNonceSigned?: boolean;
  /** The highest nonce of an executed cancellation, if that is below `nonce`. */
  lowCancellationNonce?: number;
  submitTimeMs: number;
  /** No block up to this one has the transaction. */
  priorHeight: number;
  /** As the wallet reports it. It may be a node's statement. */
  hash?: Hash;
  /** The wallet failed, and may have sent the transaction. */
  walletError?: string;
  /** Of each cancellation that the wallet has reported. */
  cancellationHashes: Hash[];
  /** It is set once the transaction can no longer execute, or the borrower has ended the wait. */
  outcome?: Outcome;
}

export class RecordStore {
  private readonly key;

  constructor({ genesis, deployment }: Session, account: Address) {
    this.key = `transaction/${genesis.hash}/${deployment.lend}/${account}`;
  }

  readRecord(): TransactionRecord | undefined {
    const record = readStoredValue<TransactionRecord>(this.key);
    return isHex(record?.tag) && Array.isArray(record.cancellationHashes) ? record : undefined;
  }

  readPendingRecord(): TransactionRecord | undefined {
    const record = this.readRecord();
    return record?.outcome ? undefined : record;
  }

  storeRecord(record: TransactionRecord): void {
    storeValue(this.key, record);
  }

  /** It does nothing if the record of `tag` has an outcome, or was replaced. */
  updateRecord(tag: Hex, fields: Partial<TransactionRecord>): void {
    const record = this.readPendingRecord();
    if (record?.tag === tag) this.storeRecord({ ...record, ...fields });
  }

  clearOutcome(): void {
    if (this.readRecord()?.outcome) storeValue(this.key, null);
  }
}
