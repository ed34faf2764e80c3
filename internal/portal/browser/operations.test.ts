// These tests run the page's transactions on a mock token, without a browser.

import assert from "node:assert/strict";
import { it } from "node:test";
import { dolmenLendAbi, loanTokenAbi } from "@pinchain/sdk";
import { decodeFunctionData, type Hex, zeroAddress } from "viem";

import { Operations } from "../web/operations.js";
import type { Session } from "../web/session.js";
import type { Snapshot } from "../web/snapshot.js";
import type { TransactionTracker } from "../web/transactions.js";

interface Call {
  functionName: string;
  args: [string, bigint];
}

/** Returns the transactions of a repayment of 100 units, after an earlier one has left an allowance of 1. */
async function listRepaymentCalls(canReplaceAllowance: boolean): Promise<string[]> {
  const sentCalls: string[] = [];
  let allowance = 1n;
  const client = {
    readContract: () => Promise.resolve(allowance),
    estimateContractGas: ({ functionName, args }: Call) =>
      functionName === "approve" && !canReplaceAllowance && allowance > 0n && args[1] > 0n
        ? Promise.reject(new Error("the allowance is not zero"))
        : Promise.resolve(50_000n),
  };
  const tracker = {
    selectChain: () => Promise.resolve(),
    submitTransaction: (_: string, { data }: { data: Hex }) => {
      const { functionName, args } = decodeFunctionData({ abi: [...loanTokenAbi, ...dolmenLendAbi], data }) as unknown as Call;
      if (functionName === "approve") allowance = args[1];
      sentCalls.push(`${functionName} ${args[1]}`);
      return Promise.resolve({});
    },
    waitForOutcome: () => Promise.resolve({ tone: "good" }),
  } as unknown as TransactionTracker;
  const session = {
    client,
    token: { abi: loanTokenAbi },
    lend: { abi: dolmenLendAbi, address: zeroAddress },
  } as unknown as Session;
  const snapshot = {
    account: zeroAddress,
    position: { debt: 1000n },
    interestRateBps: 500,
    balance: 1000n,
    gasBalance: 1n,
  } as unknown as Snapshot;
  await new Operations(session, tracker, snapshot, "Repayment", () => undefined).repayDebt(100n);
  return sentCalls;
}

it("clears a remaining allowance only if the token does not replace it", async () => {
  assert.deepEqual(await listRepaymentCalls(true), ["approve 100", "repay 100"]);
  assert.deepEqual(await listRepaymentCalls(false), ["approve 0", "approve 100", "repay 100"]);
});
