// A devnet with one node of each kind that a client can meet. The test owns their processes, and can pause or restart them.

import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { type Deployment, pinActions } from "@pinchain/sdk";
import { createWalletClient, type Hex, http, publicActions } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { localhost } from "viem/chains";

import { executable, runAtExit, startDevnet } from "./devnet.js";
import { waitUntil } from "./wait.js";

/** The slow validator is stopped for the first duration in each cycle, and runs for the second. */
const slowCycleMs = [150, 150];

const isRunning = (pid: number) => {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
};

export async function startMixedNetwork() {
  // With shorter blocks, the pruning node could delete a receipt before a slow client has read it.
  const devnet = await startDevnet("--outputs", "1000");
  const cwd = join(devnet.workingDirectory, "devnet");
  const readDevnetFile = (name: string) => readFile(join(cwd, name), "utf8");
  const children = new Set<ChildProcess>();
  const startChild = (stderr: "ignore" | "pipe", ...args: string[]) => {
    const child = spawn(executable, args, { cwd: devnet.workingDirectory, stdio: ["ignore", "ignore", stderr] });
    children.add(child.on("exit", () => children.delete(child)));
    return child;
  };
  const killChildren = (victims: ChildProcess[]) =>
    Promise.all(victims.map(async (child) => child.kill("SIGKILL") && once(child, "exit")));
  runAtExit(() => children.forEach((child) => child.kill("SIGKILL")));

  /** Each key of `valueByKey` replaces its first occurrence in the configuration of `source`. */
  const writeConfig = async (directory: string, source: string, valueByKey: Record<string, unknown>) => {
    let text = await readDevnetFile(`${source}/node.toml`);
    for (const [key, value] of Object.entries(valueByKey))
      text = text.replace(new RegExp(`^${key} = .*$`, "m"), `${key} = ${JSON.stringify(value)}`);
    await writeFile(join(cwd, directory, "node.toml"), text);
  };
  // The follower has its own loopback address, at which the port of validator 3 is free.
  const followerUrl = devnet.urls[3].replace("127.0.0.1", "127.0.0.2");
  await devnet.runCommand(
    "init",
    "--dir",
    "devnet/follower",
    "--name",
    "follower",
    "--address",
    "127.0.0.2:1",
    "--external-network",
    "regtest",
    "--external-peer",
    "127.0.0.2:2",
  );
  const identityKey = /"identity_key": *"(\w+)"/.exec(await readDevnetFile("follower/validator.json"))?.[1];
  await writeConfig("follower", "validator-3", { name: "follower", listen_address: "", upstream: ["validator-0"] });
  await writeFile(
    join(cwd, "follower/node.toml"),
    (await readDevnetFile("follower/node.toml")).replace(new URL(devnet.urls[3]).host, new URL(followerUrl).host),
  );
  await writeConfig("validator-0", "validator-0", { allowed_keys: [identityKey] });
  await writeConfig("validator-1", "validator-1", { retained_blocks: 512, history: "100s" });
  const nodes = [
    { kind: "archive", directory: "validator-0", url: devnet.urls[0] },
    { kind: "pruning node", directory: "validator-1", url: devnet.urls[1] },
    { kind: "slow validator", directory: "validator-2", url: devnet.urls[2] },
    { kind: "follower", directory: "follower", url: followerUrl },
  ];

  let nodeProcesses: ChildProcess[] = [];
  const startNodes = () =>
    (nodeProcesses = nodes.map(({ directory }) => startChild("ignore", "node", "--config", `devnet/${directory}/node.toml`)));
  const connectClient = (url: string, privateKey?: Hex) =>
    createWalletClient({
      account: privateKey && privateKeyToAccount(privateKey),
      chain: localhost,
      transport: http(url, { timeout: 0 }),
    })
      .extend(publicActions)
      .extend(pinActions);
  const waitForNode = (url: string) =>
    waitUntil(() =>
      connectClient(url)
        .getBlockNumber({ cacheTime: 0 })
        .catch(() => null),
    );
  // The devnet keeps validator 3, which no fault touches, and which shows what the chain did.
  const replacedPids = devnet.validatorPids.slice(0, 3);
  replacedPids.forEach((pid) => process.kill(pid));
  await waitUntil(() => !replacedPids.some(isRunning));
  startNodes();
  await Promise.all(nodes.map(({ url }) => waitForNode(url)));

  let [isPaused, isSlow, isStopped] = [false, false, false];
  void (async () => {
    while (!isStopped) {
      if (isSlow) nodeProcesses[2].kill("SIGSTOP");
      await setTimeout(slowCycleMs[0]);
      if (!isPaused) nodeProcesses[2].kill("SIGCONT");
      await setTimeout(slowCycleMs[1]);
    }
  })();
  return {
    nodes,
    runCommand: devnet.runCommand,
    workingDirectory: devnet.workingDirectory,
    genesisPath: join(cwd, "genesis.json"),
    genesisText: await readDevnetFile("genesis.json"),
    deployment: JSON.parse(await readDevnetFile("lend.json")) as Deployment,
    referenceUrl: devnet.urls[3],
    /** A client of validator 3, with a funded account. */
    reference: connectClient(devnet.urls[3], `0x${(await readDevnetFile("accounts/0.key")).trim()}`),
    waitForNode,
    setPaused: (shouldPause: boolean) => {
      isPaused = shouldPause;
      nodeProcesses.forEach((child) => child.kill(shouldPause ? "SIGSTOP" : "SIGCONT"));
    },
    /** The slow validator is an ordinary one until this is set. */
    setSlow: (shouldBeSlow: boolean) => {
      isSlow = shouldBeSlow;
    },
    killNodes: () => killChildren(nodeProcesses),
    startNodes,
    /** Returns the URL of a new portal in front of `nodeUrls`. A portal does not start while its nodes are syncing. */
    startPortal: (...nodeUrls: string[]) =>
      waitUntil(async () => {
        const { stderr } = startChild("pipe", "portal", "--listen", "127.0.0.1:0", ...nodeUrls.flatMap((url) => ["--rpc", url]));
        for await (const line of createInterface(stderr!)) {
          const url = /serving the portal.* url=(\S+)/.exec(line)?.[1];
          if (url) return (stderr!.resume(), url);
          console.error(line);
        }
      }),
    stop: async () => {
      isStopped = true;
      await killChildren([...children]);
      await devnet.stop();
    },
  };
}

export type MixedNetwork = Awaited<ReturnType<typeof startMixedNetwork>>;
