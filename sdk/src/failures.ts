// Decides when the errors of several nodes end a wait.

import { isAcceptanceRuledOut, isPermanentRefusal } from "./retry.js";

/** A node drops a transaction after 2 minutes in its mempool. The margin covers a request that was still in transit. */
const acceptanceLifetimeMs = 130_000;

/** The errors of one wait that are not retryable, and the nodes that may have accepted its transaction. */
export class FailureTracker<Node> {
  private readonly errorByNode = new Map<Node, unknown>();
  private readonly nodesWithOpenSend = new Set<Node>();
  /** A finished send may have been accepted by each of these. */
  private readonly acceptingNodes = new Set<Node>();
  /** The `performance.now()` at which most nodes had first failed. */
  private majorityFailureTime?: number;
  private haveAcceptancesExpired = false;

  constructor(private readonly nodeCount: number) {}

  /** Keeps the first error of `node`. */
  recordFailure(node: Node, error: unknown): void {
    if (!this.hasFailed(node)) this.errorByNode.set(node, error);
  }

  hasFailed(node: Node): boolean {
    return this.errorByNode.has(node);
  }

  /** Runs `send`, and records whether `node` may have accepted the transaction. */
  async trackSend<Result>(node: Node, send: () => Promise<Result>): Promise<Result> {
    this.nodesWithOpenSend.add(node);
    try {
      const result = await send();
      this.acceptingNodes.add(node);
      return result;
    } catch (error) {
      if (!isAcceptanceRuledOut(error)) this.acceptingNodes.add(node);
      throw error;
    } finally {
      this.nodesWithOpenSend.delete(node);
    }
  }

  /**
   * Throws once most nodes have failed, so that one dishonest node among several cannot end the wait. They must include each
   * node that may have accepted the transaction: the others validate it as a new one, so their errors say nothing about its copy.
   * That node may never answer again. It is not needed if the refusals are permanent, or are repeated after its copy has expired.
   */
  throwIfFinal(): void {
    const errors = [...this.errorByNode.values()];
    if (!this.isMajority(errors)) return;
    const permanentErrors = errors.filter(isPermanentRefusal);
    if (this.isMajority(permanentErrors)) throw permanentErrors.at(-1);

    const mayBePending = this.nodesWithOpenSend.size > 0 || [...this.acceptingNodes].some((node) => !this.hasFailed(node));
    if (!mayBePending || this.haveAcceptancesExpired) {
      const failedAcceptingNodes = [...this.errorByNode.keys()].filter((node) => this.acceptingNodes.has(node));
      throw failedAcceptingNodes.length > 0 ? this.errorByNode.get(failedAcceptingNodes.at(-1)!) : errors.at(-1);
    }
    this.majorityFailureTime ??= performance.now();
    if (performance.now() - this.majorityFailureTime >= acceptanceLifetimeMs) {
      this.haveAcceptancesExpired = true;
      this.errorByNode.clear(); // Every node gets the transaction again, because it may have become valid.
    }
  }

  private isMajority(errors: unknown[]): boolean {
    return 2 * errors.length > this.nodeCount;
  }
}
