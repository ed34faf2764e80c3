import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import { Contract, ContractFactory, EventLog, JsonRpcProvider, Transaction, Wallet, WebSocketProvider } from "ethers";
import type { JsonRpcApiProvider, Overrides } from "ethers";

import * as harness from "./harness.js";
import { getPinHeight, pollingInterval, waitUntil } from "./harness.js";

const bytecode = await harness.compileRegister();
// By default ethers caches a nonce for 250 ms, which is longer than a transaction can take.
const options = { cacheTimeout: -1, pollingInterval };

describe("ethers over HTTP, in batches", () => defineTests(new JsonRpcProvider(harness.httpUrl, harness.chainId, options)));
describe("ethers over WebSocket", () => defineTests(new WebSocketProvider(harness.webSocketUrl, harness.chainId, options)));

function defineTests(provider: JsonRpcApiProvider) {
  const wallet = new Wallet(harness.privateKey, provider);
  let register: Contract;
  const storeValue = async (value: number, overrides: Overrides = {}) =>
    (await (await register.storeValue.send(value, overrides)).wait())!;

  before(async () => {
    const deployed = await new ContractFactory(harness.registerSignatures, bytecode, wallet).deploy();
    register = (await deployed.waitForDeployment()) as Contract;
  });
  after(async () => {
    await provider.getBlockNumber(); // destroy rejects requests in progress, such as the last eth_unsubscribe
    provider.destroy();
  });

  it("estimates gas, sends, and reads the receipt and logs", async () => {
    const estimate = await register.storeValue.estimateGas(1);
    const receipt = await storeValue(1);
    assert(receipt.gasUsed <= estimate);
    const [event] = await register.queryFilter(register.filters.Stored(1));
    assert(event instanceof EventLog);
    assert.deepEqual(event.args.toArray(), [1n, BigInt(await getPinHeight(receipt.blockNumber))]);
    const balances = await Promise.all([-1, 0].map((offset) => provider.getBalance(wallet, receipt.blockNumber + offset)));
    assert.equal(balances[0] - balances[1], receipt.fee);
  });

  it("decodes revert reasons and classifies refusals", async () => {
    await assert.rejects(storeValue(0), { code: "CALL_EXCEPTION", reason: "value is zero" });
    await assert.rejects(register.storeValue.staticCall(1001), { code: "CALL_EXCEPTION", reason: "ValueTooLarge(uint256)" });
    await assert.rejects(storeValue(0, { gasLimit: 100_000 }), { code: "CALL_EXCEPTION", action: "sendTransaction" });
    await assert.rejects(storeValue(1, { nonce: 0 }), { code: "NONCE_EXPIRED" });
    for (const gasLimit of [undefined, 21_000]) {
      await assert.rejects(wallet.sendTransaction({ to: wallet, value: 2n ** 200n, gasLimit }), { code: "INSUFFICIENT_FUNDS" });
    }
  });

  it("replaces a queued transaction", async () => {
    const nonce = await wallet.getNonce();
    const gasPrice = 10n ** 10n;
    await register.storeValue.send(10, { nonce: nonce + 1, gasPrice });
    await assert.rejects(storeValue(11, { nonce: nonce + 1, gasPrice }), { code: "REPLACEMENT_UNDERPRICED" });
    const replacement = await register.storeValue.send(12, { nonce: nonce + 1, gasPrice: 2n * gasPrice });
    await storeValue(13, { nonce });
    await replacement.wait();
    assert.equal(await register.storedValue(), 12n);
  });

  it("calls with the state and the pin of an earlier block", async () => {
    const blockTag = (await storeValue(2)).blockNumber;
    await harness.advancePin();
    await storeValue(3);
    assert.deepEqual(await Promise.all([register.storedValue({ blockTag }), register.storedValue({ blockTag: "safe" })]), [
      2n,
      3n,
    ]);
    assert.equal(await register.getPinHeight({ blockTag }), BigInt(await getPinHeight(blockTag)));
  });

  it("listens to blocks and events", async () => {
    const blockNumbers: number[] = [];
    const values: bigint[] = [];
    await register.on("Stored", (value: bigint) => values.push(value));
    await provider.on("block", (blockNumber: number) => blockNumbers.push(blockNumber));
    await waitUntil(async () => (await storeValue(4)) && values.includes(4n) && blockNumbers.length >= 3);
    await provider.removeAllListeners();
    harness.assertConsecutive(blockNumbers);
  });

  it("recovers the system transaction, and reads the superfinal block", async () => {
    await harness.waitUntilSuperfinal(1);
    const precompile = new Contract(harness.precompileAddress, [harness.anchorAcceptedSignature], provider);
    const [event] = await precompile.queryFilter("AnchorAccepted");
    assert(event instanceof EventLog);
    const [response] = (await provider.getBlock(event.blockHash, true))!.prefetchedTransactions;
    const recomputed = Transaction.from(response);
    assert.deepEqual([recomputed.hash, recomputed.from], [event.transactionHash, response.from]);
    assert.equal((await event.getTransactionReceipt()).status, 1);
    const superfinalBlock = (await provider.send("eth_getBlockByNumber", ["superfinal", false])) as { number: string };
    assert(BigInt(superfinalBlock.number) >= event.args.localHeight);
  });
}
