// The wallet cohort of pinbench imitates viem and ethers. Its Go test and this one compare their requests with the same file.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { it, type TestContext } from "node:test";
import { JsonRpcProvider, Wallet } from "ethers";
import { createWalletClient, http, publicActions } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { localhost } from "viem/chains";

import * as harness from "./harness.js";

interface Call {
  id: number;
  method: string;
  params?: unknown[];
}

interface Trace {
  name: string;
  library: "viem" | "ethers";
  /** The node returns "method not found" for eth_fillTransaction. */
  lacksFill?: boolean;
  /** The node returns null for this many requests for the receipt. */
  nullReceiptCount?: number;
  /** The requests of one step are concurrent. A request is the methods of its batch, in order, with spaces between them. */
  steps: string[][];
}

const tracePath = join(harness.checkoutDirectory, "internal/testtools/bench/load/testdata/wallet-calls.json");
const traces = JSON.parse(await readFile(tracePath, "utf8")) as Trace[];

/** Starts a proxy of the devnet that behaves as `trace` says, and appends each request to `requests`. */
async function startProxy(test: TestContext, trace: Trace, requests: string[]) {
  let receiptRequestCount = 0;
  const answerCall = async ({ id, method, params = [] }: Call) => {
    if (method === "eth_fillTransaction" && trace.lacksFill) {
      return { jsonrpc: "2.0", id, error: { code: -32601, message: "method not found" } };
    }
    if (method !== "eth_getTransactionReceipt")
      return { jsonrpc: "2.0", id, result: await harness.callMethod(method, ...params) };
    const receipt = await harness.waitUntil(() => harness.callMethod(method, ...params));
    return { jsonrpc: "2.0", id, result: receiptRequestCount++ < (trace.nullReceiptCount ?? 0) ? null : receipt };
  };
  const server = createServer((request, response) => {
    void json(request).then(async (body) => {
      const calls = [body as Call | Call[]].flat();
      requests.push(calls.map((call) => call.method).join(" "));
      const replies = await Promise.all(calls.map(answerCall));
      response.setHeader("Content-Type", "application/json").end(JSON.stringify(Array.isArray(body) ? replies : replies[0]));
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  test.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

const account = privateKeyToAccount(harness.privateKey);

async function sendWithViem(url: string) {
  const client = createWalletClient({ account, chain: localhost, transport: http(url, { timeout: 300_000 }) }).extend(
    publicActions,
  );
  await client.waitForTransactionReceipt({ hash: await client.sendTransaction({ to: account.address }) });
}

async function sendWithEthers(url: string) {
  const provider = new JsonRpcProvider(url);
  await (await new Wallet(harness.privateKey, provider).sendTransaction({ to: account.address })).wait();
  provider.destroy();
}

for (const trace of traces) {
  it(`${trace.library} makes the requests of pinbench: ${trace.name}`, async (test) => {
    const requests: string[] = [];
    await { viem: sendWithViem, ethers: sendWithEthers }[trace.library](await startProxy(test, trace, requests));
    const steps = trace.steps.map((step) => requests.splice(0, step.length).sort());
    if (trace.library === "ethers" && trace.nullReceiptCount) {
      // The last step also has eth_blockNumber if the previous two took longer than ethers caches that result.
      assert.deepEqual(steps.slice(0, -1), trace.steps.slice(0, -1));
    } else {
      assert.deepEqual([...steps, ...requests], trace.steps);
    }
  });
}
