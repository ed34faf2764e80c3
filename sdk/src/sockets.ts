// Keeps viem's WebSocket usable. viem never checks for the reply to a keepalive, and waits for a handshake without a timeout.

import { type Client, type Transport, WebSocketRequestError, type WebSocketTransport, withTimeout } from "viem";

import { type ErrorFields, isRequestTimeout } from "./retry.js";

type Connection = ReturnType<Transport>;
type SocketConnection = ReturnType<WebSocketTransport>;
type RpcClient = Awaited<ReturnType<NonNullable<SocketConnection["value"]>["getRpcClient"]>>;

/** viem's default delay before it connects again. */
const reconnectDelayMs = 2000;
const openState = 1;
/** The key of a placeholder among viem's open requests, which viem removes whenever an attempt to connect fails. */
const placeholderId = "@pinchain/sdk";
const placeholderTimes = new WeakMap<RpcClient, number>();
const rpcClientByNode = new WeakMap<Connection, RpcClient>();

/** Returns viem's client of the socket. After a timeout, the next call starts another handshake. */
async function getRpcClient(node: Connection): Promise<RpcClient> {
  const connect = async () => {
    const [rpcClient, previous] = [await (node as SocketConnection).value!.getRpcClient(), rpcClientByNode.get(node)];
    // A handshake that completes after its timeout replaces the client in viem's cache. Nobody could close the previous one.
    if (previous && previous !== rpcClient && previous.subscriptions.size === 0) previous.close();
    rpcClientByNode.set(node, rpcClient);
    return rpcClient;
  };
  const errorInstance = new WebSocketRequestError({ details: "the handshake failed", url: rpcClientByNode.get(node)?.url ?? "" });
  return withTimeout(connect, { errorInstance, timeout: node.config.timeout ?? 0 }).catch((error: Error & ErrorFields) => {
    throw error.type === "error" ? errorInstance : error; // Any other error than the socket's event, such as an invalid URL, is final.
  });
}

/** Precedes the requests to `node`. If that is a WebSocket that is not open, it throws a retryable error. */
export async function requireOpenSocket(node: Connection): Promise<void> {
  if (node.config.type !== "webSocket") return;
  const rpcClient = await getRpcClient(node);
  if (rpcClient.socket.readyState === openState) return;
  if (!rpcClient.requests.has(placeholderId)) {
    rpcClient.requests.set(placeholderId, { onResponse: () => undefined });
    placeholderTimes.set(rpcClient, performance.now());
  } else if (performance.now() - placeholderTimes.get(rpcClient)! > reconnectDelayMs + (node.config.timeout || Infinity)) {
    rpcClient.close(); // Its handshake hangs, and viem starts no other until the client has left its cache.
  }
  throw new WebSocketRequestError({ details: "the socket is closed", url: rpcClient.url });
}

/** Follows the timeout of a request of `client` to `node`. viem connects again once the socket is closed, and keeps its subscriptions. */
export async function closeDeadSocket(client: Client, node: Connection): Promise<void> {
  if (node.config.type !== "webSocket") return;
  const { socket } = await getRpcClient(node);
  const probe = client.request({ method: "net_version" }, { retryCount: 0 });
  if (await probe.then(() => false, isRequestTimeout)) socket.close();
}
