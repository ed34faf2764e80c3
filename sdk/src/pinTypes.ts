// The results of the pin_ methods. External hashes are in the order that block explorers display, and values are in satoshis.

import type { Hash, Hex } from "viem";

export interface ExternalBlock {
  height: number;
  hash: Hash;
}

export interface Pin extends ExternalBlock {
  work: Hex;
  reorgCount: number;
}

/** The block whose pin answered a query. */
export interface AnswerAtPin {
  localHeight: number;
  pin: Pin;
}

export interface Outpoint {
  txid: Hash;
  vout: number;
}

export interface Output {
  outputId: Hash;
  status: "ABSENT" | "UNSPENT" | "RECENTLY_SPENT" | "UNSPENDABLE";
  value: number;
  scriptHash: Hash;
  height: number;
  confirmations: number;
  coinbase: boolean;
  spentHeight: number;
}

export interface ScriptBalance extends AnswerAtPin {
  scriptHash: Hash;
  value: number;
  outputCount: number;
}

export interface OutputPage extends AnswerAtPin {
  scriptHash: Hash;
  outputs: (Outpoint & Output)[];
  /** It is null on the last page. */
  nextCursor: Hash | null;
}

export interface SpenderAtPin extends AnswerAtPin {
  status: Output["status"];
  /** It is null unless `status` is RECENTLY_SPENT. */
  spender: { txid: Hash; inputIndex: number; height: number; confirmations: number } | null;
}

/** The fields of pin_getStatus that concern a client. */
export interface NodeStatus {
  genesisHash: Hash;
  chainId: number;
  epoch: number;
  rulesVersion: number;
  validatorCount: number;
  quorum: number;
  syncing: boolean;
  syncingReason?: string;
  late: boolean;
  certifiedHeight: number;
  certifiedHash: Hash;
  superfinalHeight: number;
  anchoredHeight: number;
  anchorCount: number;
  anchorConflictCount: number;
  pin: Pin;
  observerTip: ExternalBlock;
  clockMs: number;
}

export interface MerkleProof {
  transaction: Hex;
  height: number;
  transactionIndex: number;
  branch: Hash[];
  coinbasePreimage: Hash;
  coinbaseBranch: Hash[];
}

export interface Finality {
  height: number;
  hash: Hash;
  level: "finalized" | "superfinal";
  anchored: boolean;
}

export interface Reorg {
  index: number;
  localHeight: number;
  oldPin: ExternalBlock;
  newPin: ExternalBlock;
  forkPoint: ExternalBlock;
  depth: number;
  /** Whether it can have removed an output that had the confirmation depth. */
  deep: boolean;
}

export interface Anchor extends Outpoint {
  index: number;
  localHeight: number;
  blockHash: Hash;
  externalHeight: number;
  pinHeight: number;
  orphaned: boolean;
}

export interface BlockSummary {
  height: number;
  hash: Hash;
  timestampMs: number;
  pin: Pin;
  transactionCount: number;
  gasUsed: number;
  queryCount: number;
}

export interface ExternalHealth {
  blockIntervalMs: number;
  tipAgeMs: number;
  peerProblems: { peer: number; kind: string; detail: string }[];
}

export interface ValidatorActivity {
  connected: boolean;
  votedHeight: number;
  proposedHeight: number;
  checkpointHeight: number;
  successionIndex: number;
}

export interface Epoch {
  epoch: number;
  firstHeight: number;
  changeHash: Hash;
  rulesVersion: number;
  limits: Record<string, number>;
  validators: { name: string; address: string; blsPublicKey: Hex; blsPossessionProof: Hex; identityKey: Hex }[];
}

export interface Equivocation {
  validatorIndex: number;
  view: number;
  votes: { kind: string; view: number; height: number; digest: Hash; signature: Hex }[];
}
