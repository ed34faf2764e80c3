// The loop behind every action that waits: it polls the nodes of a client until one has the result.

import { type Client, createClient, type FallbackTransport, type Transport } from "viem";

import { FailureTracker } from "./failures.js";
import { isRequestTimeout, isRetryable } from "./retry.js";
import { closeDeadSocket, requireOpenSocket } from "./sockets.js";

export interface WaitOptions {
  /** Ends the wait, which has no timeout of its own. Use `AbortSignal.timeout`. */
  signal?: AbortSignal;
  /** In milliseconds. The default is 500. */
  pollingInterval?: number;
}

export type NodeConnection = ReturnType<Transport>;

/** Returns null while there is no result. Every request of `client` ends with the wait. */
type Poll<Result> = (client: Client, node: NodeConnection) => Promise<Result | null>;

/** The time after which a wait for a verified result asks one more node. */
const hedgeDelayMs = 1000;

/** Returns the connection through which `client` sends its requests. */
export function getConnection(client: Client): NodeConnection {
  return { config: client.transport, request: client.request, value: client.transport };
}

/** Returns the members of a `fallback` transport, or else `connection` itself. */
export function listNodes(connection: NodeConnection): NodeConnection[] {
  if (connection.config.type !== "fallback") return [connection];
  return (connection as ReturnType<FallbackTransport>).value!.transports.flatMap(listNodes);
}

/** Returns a client of `node` that starts and repeats no request after `signal` has aborted. */
export function connectToNode(client: Client, node: NodeConnection, signal?: AbortSignal): Client {
  const request = ((args, options) => node.request(args, { ...options, signal })) as NodeConnection["request"];
  return createClient({ chain: client.chain, ccipRead: client.ccipRead, transport: () => ({ ...node, request }) });
}

function sleep(durationMs: number, signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const endSleep = () => {
      clearTimeout(timer);
      signal.removeEventListener("abort", endSleep);
      resolve();
    };
    const timer = setTimeout(endSleep, signal.aborted ? 0 : durationMs);
    signal.addEventListener("abort", endSleep);
  });
}

/**
 * Returns the first result that is not null. It starts with `nodes[0]`, adds another node each `hedgeDelayMs`, and moves the
 * one with the result to the front of `nodes`. It reports each error that is not retryable to `failures`, which decides when
 * the wait throws. Until then it also polls the nodes that have failed, because they may get the result later.
 */
export async function pollUntil<Result>(
  client: Client,
  nodes: NodeConnection[],
  poll: Poll<Result>,
  { signal: callerSignal, pollingInterval = 500 }: WaitOptions,
  failures = new FailureTracker<NodeConnection>(nodes.length),
): Promise<Result> {
  callerSignal?.throwIfAborted();
  const controller = new AbortController();
  const { signal } = controller;
  const forwardAbort = () => controller.abort(callerSignal?.reason);
  callerSignal?.addEventListener("abort", forwardAbort);

  const pollNode = async (node: NodeConnection, index: number) => {
    if (index > 0) await sleep(index * hedgeDelayMs, signal);
    const nodeClient = connectToNode(client, node, signal);
    for (; ; await sleep(pollingInterval, signal)) {
      signal.throwIfAborted();
      try {
        await requireOpenSocket(node);
        const result = await poll(nodeClient, node);
        if (result !== null) return { result, node };
      } catch (error) {
        if (!isRetryable(error)) failures.recordFailure(node, error);
        if (isRequestTimeout(error)) {
          const members = listNodes(node);
          await Promise.allSettled(members.map((member) => closeDeadSocket(connectToNode(client, member, signal), member)));
        }
      }
      failures.throwIfFinal();
    }
  };
  try {
    const { result, node } = await new Promise<Awaited<ReturnType<typeof pollNode>>>((resolve, reject) => {
      signal.addEventListener("abort", () => reject(signal.reason as Error));
      nodes.forEach((member, index) => void pollNode(member, index).then(resolve, reject));
    });
    nodes.unshift(...nodes.splice(nodes.indexOf(node), 1));
    return result;
  } finally {
    callerSignal?.removeEventListener("abort", forwardAbort);
    controller.abort();
  }
}
