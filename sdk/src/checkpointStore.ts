// Keeps the verified epochs between runs, so that the keys of an epoch that has ended forge no receipt after a restart.

import type { Hash, Hex } from "viem";

/** Holds one result of `Verifier.exportCheckpoint`. */
export interface CheckpointStore {
  read(): string | null | undefined;
  write(checkpoint: Hex): void;
}

/** The parts of Node.js that the file store uses. The SDK imports no module of it, so that it can be bundled for a browser. */
interface NodeProcess {
  env: Record<string, string | undefined>;
  getBuiltinModule(name: "node:os"): { homedir(): string };
  getBuiltinModule(name: "node:fs"): {
    existsSync(path: string): boolean;
    mkdirSync(path: string, options: { recursive: true }): unknown;
    readFileSync(path: string, encoding: "utf8"): string;
    writeFileSync(path: string, text: string, options: { flush: true }): void;
    renameSync(oldPath: string, newPath: string): void;
  };
}

function openFileStore(node: NodeProcess, genesisHash: Hash): CheckpointStore {
  const files = node.getBuiltinModule("node:fs");
  const getDirectory = () =>
    `${node.env.XDG_STATE_HOME || `${node.getBuiltinModule("node:os").homedir()}/.local/state`}/pinchain/sdk-checkpoints`;
  const getPath = () => `${getDirectory()}/${genesisHash}`;
  return {
    read: () => (files.existsSync(getPath()) ? files.readFileSync(getPath(), "utf8") : undefined),
    write: (checkpoint) => {
      const temporaryPath = `${getPath()}.${crypto.randomUUID()}`;
      files.mkdirSync(getDirectory(), { recursive: true });
      files.writeFileSync(temporaryPath, checkpoint, { flush: true });
      files.renameSync(temporaryPath, getPath());
    },
  };
}

/** Returns a file in the user's state directory on Node.js, and otherwise an item of `localStorage`. */
export function openDefaultStore(genesisHash: Hash): CheckpointStore {
  const { process: node } = globalThis as { process?: Partial<NodeProcess> };
  if (node?.getBuiltinModule) return openFileStore(node as NodeProcess, genesisHash);
  const key = `checkpoint/${genesisHash}`;
  return {
    read: () => JSON.parse(localStorage.getItem(key) ?? "null") as string | null,
    write: (checkpoint) => localStorage.setItem(key, JSON.stringify(checkpoint)),
  };
}
