import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import type { Duplex } from "node:stream";
import { describe, it, mock, type TestContext } from "node:test";
import { createClient, webSocket } from "viem";

import { getConnection, pollUntil } from "../src/wait.js";

// viem logs each handshake that the end of a test resets.
mock.method(console, "error", () => undefined);

/** Answers each request with "1". It supports one text frame of under 126 bytes in each chunk, which is enough for a wait. */
function answerRequests(socket: Duplex): void {
  socket.on("data", (frame: Buffer) => {
    if (frame[0] !== 0x81) return void socket.end();
    const text = Buffer.from(frame.subarray(6, 6 + (frame[1] & 0x7f)).map((byte, index) => byte ^ frame[2 + (index % 4)]));
    const reply = JSON.stringify({ jsonrpc: "2.0", id: (JSON.parse(text.toString()) as { id: number }).id, result: "1" });
    socket.write(Buffer.concat([Buffer.from([0x81, reply.length]), Buffer.from(reply)]));
  });
}

type Behavior = "answers" | "sends no reply" | "sends no handshake";

/** Returns the result of a wait at a server whose first connections have `behaviors`. Later ones work. */
async function waitAtServer(test: TestContext, behaviors: Behavior[]) {
  const sockets: Duplex[] = [];
  const server = createServer().on("upgrade", (request, socket) => {
    const behavior = behaviors[sockets.push(socket.on("error", () => undefined)) - 1] ?? "answers";
    if (behavior === "sends no handshake") return;
    const key = `${request.headers["sec-websocket-key"]}258EAFA5-E914-47DA-95CA-C5AB0DC85B11`;
    const accept = createHash("sha1").update(key).digest("base64");
    socket.write(`HTTP/1.1 101 OK\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: ${accept}\r\n\r\n`);
    if (behavior === "answers") answerRequests(socket);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const url = `ws://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const client = createClient({ transport: webSocket(url, { timeout: 500, retryCount: 0 }) });
  test.after(async () => {
    (await client.transport.getRpcClient()).close();
    server.close();
    sockets.forEach((socket) => socket.destroy());
  });
  const options = { pollingInterval: 10, signal: AbortSignal.timeout(60_000) };
  return pollUntil(client, [getConnection(client)], (nodeClient) => nodeClient.request({ method: "net_version" }), options);
}

describe("a wait over a WebSocket", { concurrency: true }, () => {
  const cases: Record<string, Behavior[]> = {
    "its connection is dead": ["sends no reply"],
    "its first handshake hangs": ["sends no handshake"],
    "viem's new handshake hangs, and then its own": ["sends no reply", "sends no handshake", "sends no handshake"],
  };
  for (const [fault, behaviors] of Object.entries(cases)) {
    it(`connects again if ${fault}`, async (test) => assert.equal(await waitAtServer(test, behaviors), "1"));
  }
});

it("retries a refused connection, but not an invalid URL", async () => {
  const waitAtUrl = (url: string, timeoutMs: number) => {
    const client = createClient({ transport: webSocket(url) });
    return pollUntil(client, [getConnection(client)], () => assert.fail("connected"), { signal: AbortSignal.timeout(timeoutMs) });
  };
  const server = createServer();
  await once(server.listen(0, "127.0.0.1"), "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  await assert.rejects(waitAtUrl(`ws://127.0.0.1:${port}`, 1000), { name: "TimeoutError" });
  await assert.rejects(waitAtUrl("ws://", 60_000), SyntaxError);
});
