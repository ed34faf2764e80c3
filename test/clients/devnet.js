import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const executable = fileURLToPath(new URL("../../bin/pinchain", import.meta.url));

/**
 * After an exception outside a test, the test runner ends the process without an "exit" event.
 * @param {() => void} cleanUp
 */
export function runAtExit(cleanUp) {
  process.on("exit", cleanUp).on("uncaughtExceptionMonitor", cleanUp);
}

/**
 * Starts bin/pinchain's devnet on free ports, in the subdirectory "devnet" of a new temporary `workingDirectory`.
 * @param {string[]} flags
 */
export async function startDevnet(...flags) {
  const workingDirectory = await mkdtemp(join(tmpdir(), "pinchain-"));
  const child = spawn(executable, ["devnet", "--rpc", "", ...flags], {
    cwd: workingDirectory,
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exited = once(child, "exit");
  runAtExit(() => child.kill());
  /** @type {number[]} */
  const validatorPids = [];
  let portalUrl = "";
  let isReady = false;
  for await (const line of createInterface(child.stdout)) {
    const match = /^validator-\d+ +\S+ +(\d+)$/.exec(line);
    if (match) validatorPids.push(Number(match[1]));
    portalUrl ||= /^Portal +(\S+)$/.exec(line)?.[1] ?? "";
    isReady = line.startsWith("The devnet is ready");
    if (isReady) break;
  }
  assert(isReady, "the devnet exited before it was ready");
  child.stdout.resume();
  /** @type {{rpc_urls: string[]}} */
  const endpoints = JSON.parse(await readFile(join(workingDirectory, "devnet/endpoints.json"), "utf8"));
  return {
    workingDirectory,
    urls: endpoints.rpc_urls,
    portalUrl,
    validatorPids,
    /** @param {string[]} args */
    runCommand: async (...args) => (await promisify(execFile)(executable, args, { cwd: workingDirectory })).stdout.trim(),
    stop: async () => {
      child.kill();
      await exited;
      await rm(workingDirectory, { recursive: true });
    },
  };
}
