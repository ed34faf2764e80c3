// Decides when the errors of several nodes end a wait.

import { isAcceptanceRuledOut } from "./retry.js";

/** The errors of one wait that are not retryable, and the nodes that may have accepted its transaction. */
export class FailureTracker<Node> {
  private readonly errorByNode = new Map<Node, unknown>();
  private readonly nodesWithOpenSend = new Set<Node>();
  /** A finished send may have been accepted by each of these. */
  private readonly acceptingNodes = new Set<Node>();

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
   * node that may have accepted the transaction: the others validate it as a new one, so their errors say nothing about it.
   */
  throwIfFinal(): void {
    if (2 * this.errorByNode.size <= this.nodeCount || this.nodesWithOpenSend.size > 0) return;
    const failedNodes = [...this.errorByNode.keys()];
    if ([...this.acceptingNodes].some((node) => !this.hasFailed(node))) return;
    const failedAcceptingNodes = failedNodes.filter((node) => this.acceptingNodes.has(node));
    throw this.errorByNode.get(failedAcceptingNodes.at(-1) ?? failedNodes.at(-1)!);
  }
}
