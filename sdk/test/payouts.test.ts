import assert from "node:assert/strict";
import { it } from "node:test";
import { createClient, custom, encodeFunctionResult, zeroAddress, zeroHash } from "viem";

import { dolmenLendAbi, type Genesis, lendActions, type PayoutStatus, payoutStatuses } from "../src/index.js";

function encodePayout(status: PayoutStatus) {
  const deposit = {
    outputId: zeroHash,
    txid: zeroHash,
    vout: 0,
    account: zeroAddress,
    value: 1n,
    keyVersion: 0,
    state: 4,
    spendable: true,
  };
  const shares = { payeeScript: "0x", payeeValue: 1n, surplusScript: "0x", surplusValue: 0n } as const;
  const result = { ...shares, deposit, status: payoutStatuses.indexOf(status), localHeight: 1n };
  return encodeFunctionResult({ abi: dolmenLendAbi, functionName: "getPayout", result });
}

/** Waits on a node that gives `replies` in order. A number is the code of an error. */
function waitForPayout(...replies: (PayoutStatus | number)[]) {
  const request = () => {
    const reply = replies.shift() ?? assert.fail("a request after the last reply");
    if (typeof reply === "number") throw Object.assign(new Error(`error ${reply}`), { code: reply });
    return Promise.resolve(encodePayout(reply));
  };
  return createClient({ transport: custom({ request }, { retryCount: 0 }) })
    .extend(lendActions({} as Genesis, { lend: zeroAddress, token: zeroAddress, custodian_keys: [] }))
    .waitForPayout({ outpoint: { txid: zeroHash, vout: 0 }, pollingInterval: 0 });
}

it("waits for a payout through a reorg and retryable errors", async () => {
  assert.equal((await waitForPayout("PENDING", -32002, "UNPAYABLE", -32005, -32603, "PAYABLE", "PAID")).status, "PAID");
});

it("ends the wait for a stolen or unproven payout, and at a final error", async () => {
  for (const status of ["STOLEN", "UNPROVEN"] as const) {
    await assert.rejects(waitForPayout("PAYABLE", status, "PAID"), { name: "PayoutFailedError", status });
  }
  await assert.rejects(waitForPayout(-32602, "PAID"), /error -32602/);
});
