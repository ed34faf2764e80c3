// Servers on loopback that stand between a client and a node.

import { once } from "node:events";
import { createServer as createHttpServer } from "node:http";
import { type AddressInfo, connect, createServer, type Server, type Socket } from "node:net";
import { json } from "node:stream/consumers";

async function listen(server: Server): Promise<string> {
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Forwards TCP, so its faults apply to HTTP and WebSocket alike. */
export async function startFaultProxy(nodeUrl: string) {
  const links = new Set<{ sockets: Socket[]; isSilent: boolean }>();
  const faults = { discardsReplies: false };
  const server = createServer((client) => {
    const node = connect(Number(new URL(nodeUrl).port), new URL(nodeUrl).hostname);
    const link = { sockets: [client, node], isSilent: false };
    links.add(link);
    client.on("data", (data) => link.isSilent || node.write(data));
    node.on("data", (data) => link.isSilent || faults.discardsReplies || client.write(data));
    for (const socket of link.sockets) socket.unref().on("error", () => undefined);
    node.on("close", () => link.isSilent || client.end());
    client.on("close", () => links.delete(link) && node.destroy());
  });
  const closeConnections = () => links.forEach((link) => link.sockets[0].destroy());
  return Object.assign(faults, {
    url: await listen(server),
    /** The open connections forward nothing more, not even their end. New ones work. */
    silenceConnections: () => links.forEach((link) => (link.isSilent = true)),
    closeConnections,
    /** It ends the clients' attempts to connect again, which would keep the process alive. */
    stop: () => {
      server.close();
      closeConnections();
    },
  });
}

export interface Call {
  id: number;
  method: string;
  params: unknown[];
}
export type Reply = { result?: unknown; error?: { code: number; message: string } };
/** Returns the reply to one call, or nothing for the honest one. An exception closes the connection. */
export type Lie = (call: Call, askNode: (call: Partial<Call>) => Promise<Reply>) => Promise<Reply | void> | Reply | void;

/** Forwards JSON-RPC over HTTP, and lets `lie` answer each call of a batch. */
export async function startLyingProxy(nodeUrl: string) {
  const proxy: { lie?: Lie } = {};
  const askNode = async (call: Partial<Call>) => {
    const body = JSON.stringify({ jsonrpc: "2.0", id: 1, ...call });
    return (await (
      await fetch(nodeUrl, { method: "POST", headers: { "Content-Type": "application/json" }, body })
    ).json()) as Reply;
  };
  const answerCall = async (call: Call) => ({
    ...((await proxy.lie?.(call, askNode)) ?? (await askNode(call))),
    jsonrpc: "2.0",
    id: call.id,
  });
  const answerBody = (body: unknown) =>
    Array.isArray(body) ? Promise.all((body as Call[]).map(answerCall)) : answerCall(body as Call);
  const server = createHttpServer((request, response) => {
    json(request)
      .then<unknown>(answerBody)
      .then(
        (reply) => response.setHeader("Content-Type", "application/json").end(JSON.stringify(reply)),
        () => response.destroy(),
      );
  });
  server.on("connection", (socket) => socket.unref());
  return Object.assign(proxy, { url: await listen(server) });
}
