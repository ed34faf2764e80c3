// These tests run the page's list of deposits on a mock node, without a browser.

import assert from "node:assert/strict";
import { it } from "node:test";
import type { Genesis, Outpoint } from "@pinchain/sdk";
import { type Hash, numberToHex, zeroAddress } from "viem";

import { type Deposit, readDeposits } from "../web/deposits.js";
import { describeDeposit } from "../web/depositStatus.js";
import type { Session } from "../web/session.js";
import type { Snapshot } from "../web/snapshot.js";

const pageLength = 100;
const buildOutput = (vout: number, value: number) => ({ txid: numberToHex(1, { size: 32 }), vout, keyVersion: 0, value });

it("finds a deposit after any amount of dust, and keeps a released one", async () => {
  const [released, deposit] = [buildOutput(0, 1000), buildOutput(1, 100_000_000)];
  const unspent = [...Array.from({ length: 12 * pageLength }, (_, index) => buildOutput(2 + index, 2000 + index)), deposit];
  const client = {
    getDepositAddress: () => "address",
    listOutputs: ({ cursor }: { cursor: Hash | null }) => {
      const endIndex = Number(cursor) + pageLength;
      const nextCursor = endIndex < unspent.length ? numberToHex(endIndex) : null;
      return Promise.resolve({ outputs: unspent.slice(Number(cursor), endIndex), nextCursor });
    },
    getDeposit: ({ outpoint }: { outpoint: Outpoint }) => Promise.resolve(outpoint.vout === released.vout ? {} : null),
    getOutputs: () => Promise.resolve({ outputs: [] }),
  };
  const session = { client, deployment: { custodian_keys: ["0x"] }, genesis: {} } as unknown as Session;
  await readDeposits(session, zeroAddress, [released], 1n);
  await readDeposits(session, zeroAddress, [], 1n);
  for (let refreshCount = 0; refreshCount < 4; refreshCount++) {
    const { deposits, hasUnlistedOutputs } = await readDeposits(session, zeroAddress, [], 1n);
    const vouts = deposits.map(({ vout }) => vout);
    assert.deepEqual([vouts.includes(deposit.vout), vouts.includes(released.vout), hasUnlistedOutputs], [true, true, true]);
  }
});

it("offers the withdrawal of an output that the contract refuses to credit", () => {
  const deposit = { ...buildOutput(0, 100_000_000), output: { status: "UNSPENT", confirmations: 6 } } as unknown as Deposit;
  const listActions = (fields: Partial<Snapshot>) => {
    const defaults = { parameters: { minDepositValue: 10_000n }, minConfirmations: 6, gasBalance: 1n };
    const snapshot = { ...defaults, isRetiredByKeyVersion: [false], releasesUnclaimedOutputs: true, ...fields } as Snapshot;
    const { canClaim = false, canWithdraw = false } = describeDeposit(deposit, snapshot, {} as Genesis);
    return { canClaim, canWithdraw };
  };
  assert.deepEqual(listActions({}), { canClaim: true, canWithdraw: false });
  assert.deepEqual(listActions({ isPaused: true }), { canClaim: false, canWithdraw: true });
  assert.deepEqual(listActions({ isRetiredByKeyVersion: [true] }), { canClaim: false, canWithdraw: true });
  assert.deepEqual(listActions({ isPaused: true, releasesUnclaimedOutputs: false }), { canClaim: false, canWithdraw: false });
});
