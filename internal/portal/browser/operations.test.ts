// These tests run the page's transactions on a mock token, without a browser.

import assert from "node:assert/strict";
import { it } from "node:test";
import type { WalletClient } from "viem";

import { Operations } from "../web/operations.js";
import type { Session } from "../web/session.js";
import type { Snapshot } from "../web/snapshot.js";

interface Call {
  functionName: string;
  args: [string, bigint];
}

/** Returns the transactions of a repayment of 100 units, after an earlier one has left an allowance of 1. */
async function listRepaymentCalls(canReplaceAllowance: boolean): Promise<string[]> {
  const sentCalls: string[] = [];
  let allowance = 1n;
  const client = {
    chain: { id: 1337 },
    readContract: () => Promise.resolve(allowance),
    estimateContractGas: ({ functionName, args }: Call) =>
      functionName === "approve" && !canReplaceAllowance && allowance > 0n && args[1] > 0n
        ? Promise.reject(new Error("the allowance is not zero"))
        : Promise.resolve(50_000n),
    waitForVerifiedReceipt: () => Promise.resolve({ status: "success" }),
  };
  const wallet = {
    getChainId: () => Promise.resolve(client.chain.id),
    writeContract: ({ functionName, args }: Call) => {
      if (functionName === "approve") allowance = args[1];
      sentCalls.push(`${functionName} ${args[1]}`);
      return Promise.resolve("0x");
    },
  };
  const session = { client, token: {}, lend: {}, storeCheckpoint: () => undefined } as unknown as Session;
  const snapshot = { position: { debt: 1000n }, balance: 1000n, gasBalance: 1n } as Snapshot;
  await new Operations(session, wallet as unknown as WalletClient, snapshot, () => undefined).repayDebt(100n);
  return sentCalls;
}

it("clears a remaining allowance only if the token does not replace it", async () => {
  assert.deepEqual(await listRepaymentCalls(true), ["approve 100", "repay 100"]);
  assert.deepEqual(await listRepaymentCalls(false), ["approve 0", "approve 100", "repay 100"]);
});
