import assert from "node:assert/strict";
import { it } from "node:test";
import { HttpRequestError } from "viem";

import { formatTokens, isFullRepayment, parseTokens } from "../web/amounts.js";
import { describeError } from "../web/errors.js";
import { parsePayoutAddress } from "../web/payoutAddress.js";

const amounts = Array.from({ length: 40 }, (_, exponent) => [3n ** BigInt(exponent), 10n ** BigInt(exponent % 16) - 1n]).flat();

it("parses every displayed amount, as at most a limit and at least a debt", () => {
  for (const amount of amounts) {
    const [limit, debt] = [parseTokens(formatTokens(amount)), parseTokens(formatTokens(amount, "up"))];
    assert(limit <= amount && amount <= debt && debt - limit <= 10_000n && (amount === 0n || limit > 0n), `amount ${amount}`);
  }
  for (const text of ["1,000", "1,5", "1.000,50", "10,00.5", "DUSD"]) assert.throws(() => parseTokens(text), /Enter an amount/);
});

it("takes a debt that was displayed a minute ago as a full repayment, if the balance covers the interest", () => {
  const displayed = 45_000_000_000n;
  const snapshot = { position: { debt: displayed + 4281n }, interestRateBps: 500, balance: 2n * displayed };
  assert(isFullRepayment(displayed, snapshot));
  assert(!isFullRepayment(displayed - 100_000n, snapshot));
  assert(!isFullRepayment(displayed, { ...snapshot, balance: displayed }));
});

it("accepts a bitcoin: URI as the payout address, unless it requests what a withdrawal cannot do", () => {
  const address = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";
  for (const text of [` bitcoin:${address}\n`, `bitcoin:${address}?label=Savings`, `bitcoin:${address}`.toUpperCase()]) {
    assert.equal(parsePayoutAddress(text, "regtest"), parsePayoutAddress(address, "regtest"));
  }
  for (const name of ["amount", "req-other"]) {
    assert.throws(() => parsePayoutAddress(`bitcoin:${address}?${name}=1`, "regtest"), new RegExp(`parameter ${name}`));
  }
});

it("shows the text of an HTTP error without its JSON encoding", () => {
  const error = new HttpRequestError({ url: "/rpc", status: 502, details: JSON.stringify("no node of the portal answers\n") });
  assert.equal(describeError(error), "The network is unreachable: no node of the portal answers.");
});
