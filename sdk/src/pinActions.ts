import type { Client, Hash, Hex } from "viem";

import type * as pin from "./pinTypes.js";
import { type BlockSelector, callMethod, formatBlock } from "./rpc.js";

interface AtBlock {
  /** The default is "latest". */
  block?: BlockSelector;
}

interface ScriptQuery extends AtBlock {
  /** An external address, or the SHA-256 of an output script in hex. */
  script: string;
}

interface IndexRange {
  firstIndex: number;
  count: number;
}

interface HeightRange {
  firstHeight: number;
  count: number;
}

/** A decorator for `client.extend`. Each result is the unverified statement of the node that answers. */
export function pinActions(client: Client) {
  const call = <Result>(name: string, ...params: unknown[]) => callMethod<Result>(client, `pin_${name}`, ...params);
  return {
    getPinStatus: () => call<pin.NodeStatus>("getStatus"),
    getPin: ({ block }: AtBlock = {}) => call<pin.Pin | null>("getPin", formatBlock(block)),
    getOutputs: ({ outpoints, block }: { outpoints: readonly pin.Outpoint[] } & AtBlock) =>
      call<pin.AnswerAtPin & { outputs: pin.Output[] }>(
        "getOutputs",
        outpoints.map(({ txid, vout }) => ({ txid, vout })),
        formatBlock(block),
      ),
    getConfirmations: ({ txids, block }: { txids: readonly Hash[] } & AtBlock) =>
      call<pin.AnswerAtPin & { confirmations: number[] }>("getConfirmations", txids, formatBlock(block)),
    /** Sums the unspent outputs. It is not named getBalance, which viem has for the native token. */
    getScriptBalance: ({ script, minConfirmations = 1, block }: ScriptQuery & { minConfirmations?: number }) =>
      call<pin.ScriptBalance>("getBalance", script, minConfirmations, formatBlock(block)),
    /** Lists unspent outputs, oldest first. For consistent pages, pass the first one's `localHeight` as `block`. */
    listOutputs: ({ script, cursor = null, count = 100, block }: ScriptQuery & { cursor?: Hash | null; count?: number }) =>
      call<pin.OutputPage>("listOutputs", script, cursor, count, formatBlock(block)),
    getSpender: ({ outputId, block }: { outputId: Hash } & AtBlock) =>
      call<pin.SpenderAtPin>("getSpender", outputId, formatBlock(block)),
    getMerkleProof: ({ txid, externalHeight, block }: { txid: Hash; externalHeight: number } & AtBlock) =>
      call<pin.MerkleProof | null>("getMerkleProof", txid, externalHeight, formatBlock(block)),
    getFinality: ({ block }: AtBlock = {}) => call<pin.Finality | null>("getFinality", formatBlock(block)),
    getReorgs: ({ firstIndex, count }: IndexRange) => call<pin.Reorg[]>("getReorgs", firstIndex, count),
    getAnchors: ({ firstIndex, count }: IndexRange) => call<pin.Anchor[]>("getAnchors", firstIndex, count),
    getAnchorConflicts: ({ firstIndex, count }: IndexRange) => call<pin.Anchor[]>("getAnchorConflicts", firstIndex, count),
    getExternalHealth: () => call<pin.ExternalHealth>("getExternalHealth"),
    getValidators: () => call<pin.ValidatorActivity[]>("getValidators"),
    getEquivocations: () => call<pin.Equivocation[]>("getEquivocations"),
    getEpoch: () => call<pin.Epoch>("getEpoch"),
    getEpochProofs: ({ firstEpoch, count }: { firstEpoch: number; count: number }) =>
      call<Hex[]>("getEpochProofs", firstEpoch, count),
    getHeaders: ({ firstHeight, count }: HeightRange) => call<Hex[]>("getHeaders", firstHeight, count),
    getBlockSummaries: ({ firstHeight, count }: HeightRange) => call<pin.BlockSummary[]>("getBlockSummaries", firstHeight, count),
    /** Returns the base64 that `Verifier.verifyReceipt` takes. */
    getReceiptProof: ({ hash }: { hash: Hash }) => call<string | null>("getReceiptProof", hash),
    getRecertifiedReceiptProof: ({ hash }: { hash: Hash }) => call<string | null>("getRecertifiedReceiptProof", hash),
  };
}
