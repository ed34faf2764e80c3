// Importing this module starts a devnet for the importing test file.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { delimiter, join } from "node:path";
import { after } from "node:test";
import { promisify } from "node:util";
import type { Hex } from "viem";

import { startDevnet } from "./devnet.js";
import { pollingInterval, waitTimeoutMs, waitUntil } from "./wait.js";

export { pollingInterval, waitUntil };
export const chainId = 1337;
export const precompileAddress = "0x0000000000000000000000000000000000000b7c";
export const checkoutDirectory = join(import.meta.dirname, "../..");

export const devnet = await startDevnet();
after(devnet.stop);
export const httpUrl = devnet.urls[0];
export const webSocketUrl = httpUrl.replace("http", "ws");
export const privateKey: Hex = `0x${(await readFile(join(devnet.workingDirectory, "devnet/accounts/0.key"), "utf8")).trim()}`;

// The launchers in node_modules/.bin exit with status 0 when forge or cast fails, so the tests run the binaries.
const foundryDirectories = ["forge", "cast"].map((tool) =>
  join(checkoutDirectory, `node_modules/@foundry-rs/${tool}-${process.platform}-${process.arch.replace("x64", "amd64")}/bin`),
);

/** Returns the standard output of `program`, or throws an error that contains both outputs. */
export async function runProgram(program: string, args: string[], cwd = join(import.meta.dirname, "project")) {
  const env = {
    ...process.env,
    PATH: [...foundryDirectories, process.env.PATH].join(delimiter),
    TMPDIR: devnet.workingDirectory,
    FOUNDRY_SOLC: join(checkoutDirectory, "tools/solc.js"),
    FOUNDRY_OFFLINE: "true",
    FOUNDRY_NO_STORAGE_CACHING: "true",
  };
  try {
    return (await promisify(execFile)(program, args, { cwd, env, timeout: waitTimeoutMs })).stdout.trim();
  } catch (error) {
    const { message, stdout } = error as Error & { stdout: string };
    throw new Error(message + stdout);
  }
}

export async function compileRegister() {
  return (await runProgram("forge", ["inspect", "Register", "bytecode"])) as Hex;
}

export const registerSignatures = [
  "function storedValue() view returns (uint256)",
  "function storeValue(uint256 value)",
  "function getPinHeight() view returns (uint32)",
  "function proveTxid(bytes transaction, (uint32 height, uint32 transactionIndex, bytes32[] branch, bytes32 coinbasePreimage, bytes32[] coinbaseBranch) proof) view returns (bytes32)",
  "event Stored(uint256 indexed value, uint32 pinHeight)",
  "error ValueTooLarge(uint256 value)",
] as const;

export const anchorAcceptedSignature =
  "event AnchorAccepted(uint64 indexed localHeight, bytes32 blockHash, bytes32 txid, uint32 vout, uint32 externalHeight)";

/** Calls a JSON-RPC method without any of the clients under test. */
export async function callMethod<Result>(method: string, ...params: unknown[]): Promise<Result> {
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
  const response = await fetch(httpUrl, { method: "POST", headers: { "Content-Type": "application/json" }, body });
  const reply = (await response.json()) as { result: Result; error?: unknown };
  assert.ifError(reply.error);
  return reply.result;
}

export async function getPinHeight(blockNumber?: bigint | number) {
  return (await callMethod<{ height: number }>("pin_getPin", blockNumber ? `0x${blockNumber.toString(16)}` : "latest")).height;
}

export async function advancePin() {
  const previousHeight = await getPinHeight();
  await devnet.runCommand("sim", "mine");
  await waitUntil(async () => (await getPinHeight()) > previousHeight);
}

/** Mines until the superfinal height has reached `blockNumber`. The chain then has a system transaction. */
export async function waitUntilSuperfinal(blockNumber: bigint | number) {
  await waitUntil(async () => {
    await advancePin();
    return (await callMethod<{ superfinalHeight: number }>("pin_getStatus")).superfinalHeight >= blockNumber;
  });
}

export function assertConsecutive(blockNumbers: (bigint | number)[]) {
  const offsets = blockNumbers.map((blockNumber) => Number(blockNumber) - Number(blockNumbers[0]));
  assert.deepEqual(offsets, [...offsets.keys()]);
}
