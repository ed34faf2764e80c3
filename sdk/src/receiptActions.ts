import { type Client, type Hash, type Hex, keccak256 } from "viem";

import { decodeHeader } from "./blocks.js";
import { type CheckpointStore, openDefaultStore } from "./checkpointStore.js";
import { MissingEpochError, RetiredEpochError, WrongNetworkError } from "./errors.js";
import { FailureTracker } from "./failures.js";
import { pinActions } from "./pinActions.js";
import { decodeReceiptProof, type VerifiedReceipt } from "./receiptProof.js";
import { isPruned } from "./retry.js";
import { decodeRlp } from "./rlp.js";
import { callMethod } from "./rpc.js";
import type { Verifier } from "./verifier.js";
import { connectToNode, getConnection, listNodes, type NodeConnection, pollUntil, type WaitOptions } from "./wait.js";

const maxPageLength = 1000n;
/** In the error of a node that has a receipt, but no certificate for it. */
const missingCertificateText = "the nearest certificate for block";

/** Requests and verifies the proofs of one node. */
class ReceiptReader {
  private readonly node;

  constructor(
    client: Client,
    private readonly verifier: Verifier,
  ) {
    this.node = pinActions(client);
  }

  async syncEpochs(): Promise<void> {
    const { genesisHash, epoch } = await this.node.getPinStatus();
    if (genesisHash !== this.verifier.genesis.hash) {
      throw new WrongNetworkError(`the node's genesis hash is ${genesisHash}, expected ${this.verifier.genesis.hash}`);
    }
    await this.fetchEpochs(epoch);
  }

  /** The signers of the proof suffice if no end of their epoch was known before the request. */
  async requestReceipt(hash: Hash, requestProof: () => Promise<string | null>): Promise<VerifiedReceipt | null> {
    const knownEpoch = this.verifier.epoch;
    const encoding = await requestProof().catch(async (error: Error) => {
      const isRecertifiable = error.message.includes(missingCertificateText);
      const recertified = isRecertifiable && (await this.node.getRecertifiedReceiptProof({ hash }).catch(() => null));
      if (!recertified) throw error;
      return recertified;
    });
    if (encoding === null) return null;
    const { receipt, epoch } = await this.verifyProof(hash, encoding);
    if (epoch >= knownEpoch) return receipt;

    const last = this.verifier.epochs.ends[epoch].checkpoint;
    if (last.height - receipt.blockNumber > maxPageLength) {
      const recertified = await this.node
        .getRecertifiedReceiptProof({ hash })
        .then((proof) => this.verifyProof(hash, proof ?? ""))
        .catch(() => null); // The headers can still prove the receipt.
      if (recertified && recertified.epoch >= knownEpoch) return recertified.receipt;
    }
    if (await this.isAncestor(receipt, epoch)) return receipt;
    throw new RetiredEpochError(
      `block ${receipt.blockNumber} is no ancestor of block ${last.height}, which ends the epoch of its signers`,
    );
  }

  private async verifyProof(hash: Hash, encoding: string) {
    const proof = decodeReceiptProof(encoding);
    await this.fetchEpochs(proof.epoch);
    return { receipt: await this.verifier.verifyDecodedProof(hash, proof), epoch: proof.epoch };
  }

  private async fetchEpochs(targetEpoch: number): Promise<void> {
    for (let epoch = this.verifier.epoch; epoch < targetEpoch; epoch = this.verifier.epoch) {
      const encodings = await this.node.getEpochProofs({ firstEpoch: epoch, count: 1 });
      if (!encodings?.length) throw new MissingEpochError(`the node does not prove the end of epoch ${epoch}`);
      this.verifier.epochs.appendEnd(epoch, decodeRlp(encodings[0], `the end of epoch ${epoch}`));
    }
  }

  /** Descends from the end of `epoch`. It starts at the nearest page that an earlier call has verified, at any node. */
  private async isAncestor(receipt: VerifiedReceipt, epoch: number): Promise<boolean> {
    const { checkpoint, pageHashes } = this.verifier.epochs.ends[epoch];
    if (receipt.blockNumber > checkpoint.height) return false;
    let pageIndex = Math.min(pageHashes.length - 1, Number((checkpoint.height - receipt.blockNumber) / maxPageLength));
    let [height, blockHash] = [checkpoint.height - BigInt(pageIndex) * maxPageLength, pageHashes[pageIndex]];
    while (height > receipt.blockNumber) {
      const count = height - receipt.blockNumber < maxPageLength ? height - receipt.blockNumber : maxPageLength;
      height -= count;
      const encodings = await this.node.getHeaders({ firstHeight: Number(height + 1n), count: Number(count) });
      if (encodings?.length !== Number(count)) return false;
      for (const header of encodings.map(decodeHeader).reverse()) {
        if (header.hash !== blockHash) return false;
        blockHash = header.parentHash;
      }
      if (count === maxPageLength) pageHashes[++pageIndex] = blockHash;
    }
    return blockHash === receipt.blockHash;
  }
}

/** Adds the stored epochs to `verifier`, and stores those that only `verifier` has. A failure does not affect any receipt. */
function mergeCheckpoint(verifier: Verifier, store: CheckpointStore): void {
  const reportFailure = (verb: string, error: unknown) =>
    console.warn(`@pinchain/sdk cannot ${verb} its stored checkpoint, so it may forget an ended epoch: ${String(error)}`);
  let stored;
  try {
    stored = store.read();
    if (stored) verifier.importCheckpoint(stored);
  } catch (error) {
    reportFailure("read", error);
  }
  try {
    const checkpoint = verifier.exportCheckpoint();
    if (verifier.epoch > 0 && checkpoint !== stored) store.write(checkpoint);
  } catch (error) {
    reportFailure("write", error);
  }
}

export interface ReceiptOptions {
  /** Keeps the verified epochs between runs. The default is a file on Node.js, and `localStorage` in a browser. null keeps none. */
  checkpointStore?: CheckpointStore | null;
}

/** Returns a decorator for `client.extend`, whose receipts `verifier` has checked. Clients may share a verifier. */
export function receiptActions(
  verifier: Verifier,
  { checkpointStore = openDefaultStore(verifier.genesis.hash) }: ReceiptOptions = {},
) {
  let mergedEpoch: number | undefined;
  const storeNewEpochs = () => {
    if (checkpointStore && mergedEpoch !== verifier.epoch) mergeCheckpoint(verifier, checkpointStore);
    mergedEpoch = verifier.epoch;
  };
  storeNewEpochs();
  return (client: Client) => {
    const connection = getConnection(client);
    const nodes = listNodes(connection);
    const checkedNodes = new Set<NodeConnection>();
    const syncEpochs = async (nodeClient: Client, node: NodeConnection) => {
      await new ReceiptReader(nodeClient, verifier).syncEpochs().finally(storeNewEpochs);
      checkedNodes.add(node);
    };
    const pollReceipt = async (
      nodeClient: Client,
      node: NodeConnection,
      hash: Hash,
      requestProof = () => callMethod<string | null>(nodeClient, "pin_getReceiptProof", hash),
    ) => {
      if (!checkedNodes.has(node)) await syncEpochs(nodeClient, node);
      return new ReceiptReader(nodeClient, verifier).requestReceipt(hash, requestProof).finally(storeNewEpochs);
    };
    return {
      /**
       * Checks the network of each node, and verifies the epochs that it reports. It throws if all nodes fail.
       * The first request for a receipt does so too, for the node that it asks.
       */
      syncEpochs: async () => {
        const results = await Promise.allSettled(nodes.map((node) => syncEpochs(connectToNode(client, node), node)));
        if (results.every((result) => result.status === "rejected")) throw results[0].reason;
      },
      /** Returns null if the node reports no receipt. That absence is not proven. */
      getVerifiedReceipt: ({ hash }: { hash: Hash }) => pollReceipt(client, connection, hash),
      /** For a transaction that a wallet has sent. A reverted transaction has a receipt too. */
      waitForVerifiedReceipt: ({ hash, ...options }: { hash: Hash } & WaitOptions) => {
        // A pruning node answers so for a transaction that it has not seen yet, because the wallet used another node.
        const ignorePruned = (error: Error) => (isPruned(error) ? null : Promise.reject(error));
        return pollUntil(client, nodes, (nodeClient, node) => pollReceipt(nodeClient, node, hash).catch(ignorePruned), options);
      },
      /** Resends after each retryable error. After any error the transaction may still execute, at most once. */
      sendRawTransactionVerified: ({ serializedTransaction, ...options }: { serializedTransaction: Hex } & WaitOptions) => {
        const hash = keccak256(serializedTransaction);
        const failures = new FailureTracker<NodeConnection>(nodes.length);
        const request = { method: "pin_sendRawTransactionWithProof", params: [serializedTransaction] };
        // A retry inside viem would hide from `failures` that the previous attempt may have been accepted.
        const requestOptions = nodes.length > 1 ? { retryCount: 0 } : {};
        const poll = (nodeClient: Client, node: NodeConnection) => {
          // A node that has refused the transaction still gets its receipt if another node's copy executes.
          if (failures.hasFailed(node)) return pollReceipt(nodeClient, node, hash);
          const send = (): Promise<string | null> => nodeClient.request(request as never, requestOptions);
          return pollReceipt(nodeClient, node, hash, () => failures.trackSend(node, send));
        };
        return pollUntil(client, nodes, poll, options, failures);
      },
    };
  };
}
