import { type Client, type Hash, type Hex, keccak256 } from "viem";

import { type Checkpoint, decodeHeader } from "./blocks.js";
import { requireValid, RetiredEpochError, WrongNetworkError } from "./errors.js";
import { pinActions } from "./pinActions.js";
import { decodeReceiptProof, type VerifiedReceipt } from "./receiptProof.js";
import { decodeRlp } from "./rlp.js";
import { callMethod, pollUntil, type WaitOptions } from "./rpc.js";
import type { Verifier } from "./verifier.js";

const maxPageLength = 1000n;
/** In the error of a node that has a receipt, but no certificate for it. */
const missingCertificateText = "the nearest certificate for block";

/** Requests and verifies the proofs of one node. */
class ReceiptReader {
  private readonly node;
  private hasCheckedNode = false;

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
    this.hasCheckedNode = true;
  }

  /** The signers of the proof suffice if no end of their epoch was known before the request. */
  async requestReceipt(hash: Hash, requestProof: () => Promise<string | null>): Promise<VerifiedReceipt | null> {
    if (!this.hasCheckedNode) await this.syncEpochs();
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
    if (await this.isAncestor(receipt, last)) return receipt;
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
      requireValid(encodings?.length, `the node does not prove the end of epoch ${epoch}`);
      this.verifier.epochs.appendEnd(epoch, decodeRlp(encodings[0], `the end of epoch ${epoch}`));
    }
  }

  private async isAncestor(receipt: VerifiedReceipt, { height, blockHash }: Checkpoint): Promise<boolean> {
    while (height > receipt.blockNumber) {
      const count = height - receipt.blockNumber < maxPageLength ? height - receipt.blockNumber : maxPageLength;
      height -= count;
      const encodings = await this.node.getHeaders({ firstHeight: Number(height + 1n), count: Number(count) });
      if (encodings?.length !== Number(count)) return false;
      for (const header of encodings.map(decodeHeader).reverse()) {
        if (header.hash !== blockHash) return false;
        blockHash = header.parentHash;
      }
    }
    return blockHash === receipt.blockHash;
  }
}

/** Returns a decorator for `client.extend`, whose receipts `verifier` has checked. Clients may share a verifier. */
export function receiptActions(verifier: Verifier) {
  return (client: Client) => {
    const reader = new ReceiptReader(client, verifier);
    const getVerifiedReceipt = ({ hash }: { hash: Hash }) =>
      reader.requestReceipt(hash, () => pinActions(client).getReceiptProof({ hash }));
    return {
      /** Checks the node's network, and verifies the epochs that it reports. The first request for a receipt does so too. */
      syncEpochs: () => reader.syncEpochs(),
      /** Returns null if the node reports no receipt. That absence is not proven. */
      getVerifiedReceipt,
      /** For a transaction that a wallet has sent. A reverted transaction has a receipt too. */
      waitForVerifiedReceipt: ({ hash, ...options }: { hash: Hash } & WaitOptions) =>
        pollUntil(() => getVerifiedReceipt({ hash }), options),
      /** Resends after each retryable error. After any error the transaction may still execute, at most once. */
      sendRawTransactionVerified: ({ serializedTransaction, ...options }: { serializedTransaction: Hex } & WaitOptions) => {
        const requestProof = () => callMethod<string | null>(client, "pin_sendRawTransactionWithProof", serializedTransaction);
        return pollUntil(() => reader.requestReceipt(keccak256(serializedTransaction), requestProof), options);
      },
    };
  };
}
