// The clients of the fault matrix. Each sends one transfer as its manual describes, and returns what it reports.

import { execFile, spawn } from "node:child_process";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { Verifier, receiptActions } from "@pinchain/sdk";
import { JsonRpcProvider, type Provider, WebSocketProvider } from "ethers";
import { createPublicClient, type Hash, type Hex, http, keccak256, webSocket } from "viem";

import { pollingInterval, waitTimeoutMs, waitUntil } from "./wait.js";

export interface Sender {
  /** Makes a request, so that the fault meets an open connection. */
  connect(): Promise<unknown>;
  /** Returns the hash of the block that the client reports. `recovery` resolves once the fault is over. */
  send(serializedTransaction: Hex, recovery: Promise<void>): Promise<Hash | undefined>;
  close(): Promise<unknown> | void;
}

/** Shorter than the default of viem, so that a fault can be short. */
const requestTimeoutMs = 4000;
/** viem shares a WebSocket among the clients with one URL and one setting of keepAlive. */
let socketCount = 0;

function createViemClient(url: string) {
  const transport = url.startsWith("ws")
    ? webSocket(url, { keepAlive: { interval: 30_000 + socketCount++ }, timeout: requestTimeoutMs })
    : http(url, { timeout: requestTimeoutMs });
  const client = createPublicClient({ transport, pollingInterval, cacheTime: 0 });
  const close = async () => "getRpcClient" in client.transport && (await client.transport.getRpcClient()).close();
  return { client, connect: () => waitUntil(() => client.getChainId().catch(() => null)), close };
}

export function createSdkSender(url: string, genesisText: string): Sender {
  const { client, ...connection } = createViemClient(url);
  const { sendRawTransactionVerified, waitForVerifiedReceipt } = client.extend(receiptActions(new Verifier(genesisText)));
  const send = async (serializedTransaction: Hex) => {
    const options = { pollingInterval, signal: AbortSignal.timeout(waitTimeoutMs) };
    const [waited, sent] = await Promise.all([
      waitForVerifiedReceipt({ hash: keccak256(serializedTransaction), ...options }),
      sendRawTransactionVerified({ serializedTransaction, ...options }),
    ]);
    return waited.blockHash === sent.blockHash ? sent.blockHash : undefined;
  };
  return { ...connection, send };
}

/** Builds the program in gosender/ into `outputDirectory`, and returns a function that starts it as a sender. */
export async function buildGoSender(outputDirectory: string, genesisPath: string) {
  await promisify(execFile)("go", ["build", "-o", outputDirectory, "./gosender"], { cwd: import.meta.dirname });
  return (url: string): Sender => {
    const child = spawn(join(outputDirectory, "gosender"), [url, genesisPath], { stdio: ["pipe", "pipe", "inherit"] });
    const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
    const readLine = async () => (await lines.next()).value as Hash | undefined;
    return {
      connect: readLine,
      send: (serializedTransaction) => (child.stdin.end(`${serializedTransaction}\n`), readLine()),
      close: () => void child.kill(),
    };
  };
}

interface StockClient extends Omit<Sender, "send"> {
  broadcast(serializedTransaction: Hex): Promise<unknown>;
  waitForBlockHash(hash: Hash): Promise<string | undefined>;
}

/** The text of the errors with which the node refuses a transaction, or cannot answer for it. */
const finalErrorPattern = /nonce|insufficient|underpriced|pruned/i;

/**
 * A stock client retries little and need not detect a dead connection. So after the fault its application connects again,
 * and sends the same bytes. No attempt may end with a final error.
 */
function createStockSender(createStockClient: () => StockClient): Sender {
  const clients = [createStockClient()];
  const checkError = ({ details, shortMessage, error }: { details?: string; shortMessage?: string; error?: Error }) => {
    const text = details ?? error?.message ?? shortMessage ?? "";
    if (finalErrorPattern.test(text)) throw new Error(`the client reported a final error: ${text}`);
    return null;
  };
  const send = async (serializedTransaction: Hex, recovery: Promise<void>) => {
    await Promise.all([Promise.race([clients[0].broadcast(serializedTransaction).catch(checkError), recovery]), recovery]);
    const resend = async (client: StockClient) => {
      await client.broadcast(serializedTransaction);
      return client.waitForBlockHash(keccak256(serializedTransaction));
    };
    return (await waitUntil(() => {
      clients.unshift(createStockClient());
      return Promise.race([resend(clients[0]).catch(checkError), setTimeout(requestTimeoutMs)]);
    })) as Hash;
  };
  return {
    connect: () => clients[0].connect(),
    send,
    close: () => Promise.allSettled(clients.map(async (client) => client.close())),
  };
}

export const createViemSender = (url: string) =>
  createStockSender(() => {
    const { client, ...connection } = createViemClient(url);
    return {
      ...connection,
      broadcast: (serializedTransaction) => client.sendRawTransaction({ serializedTransaction }),
      waitForBlockHash: async (hash) => (await client.waitForTransactionReceipt({ hash, timeout: requestTimeoutMs })).blockHash,
    };
  });

export const createEthersSender = (url: string) =>
  createStockSender(() => {
    const provider: Provider = url.startsWith("ws")
      ? new WebSocketProvider(url)
      : new JsonRpcProvider(url, undefined, { pollingInterval });
    return {
      connect: () => provider.getNetwork(),
      broadcast: (serializedTransaction) => provider.broadcastTransaction(serializedTransaction),
      // The waits of ethers poll in the background, where any failed request ends the process.
      waitForBlockHash: async (hash) => (await provider.getTransactionReceipt(hash))?.blockHash,
      close: () => provider.destroy(),
    };
  });
