import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import { createWalletClient, getContract, http, pad, parseAbi, parseAbiItem, publicActions, webSocket } from "viem";
import type { Address, BlockTag, Hex, Transport } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { localhost } from "viem/chains";

import * as harness from "./harness.js";
import { getPinHeight, pollingInterval, precompileAddress, waitUntil } from "./harness.js";

const abi = parseAbi(harness.registerSignatures);
const account = privateKeyToAccount(harness.privateKey);
const bytecode = await harness.compileRegister();
const superfinal = "superfinal" as BlockTag;

interface MerkleProof {
  transaction: Hex;
  height: number;
  transactionIndex: number;
  branch: Hex[];
  coinbasePreimage: Hex;
  coinbaseBranch: Hex[];
}

describe("viem over HTTP, in batches", () => defineTests(http(harness.httpUrl, { batch: true })));

describe("viem over WebSocket", () => {
  const transport = webSocket(harness.webSocketUrl, { reconnect: false });
  after(async () => (await transport({}).value?.getRpcClient())?.close());
  defineTests(transport);
});

function defineTests(transport: Transport) {
  const client = createWalletClient({ account, chain: localhost, transport, pollingInterval }).extend(publicActions);
  const waitForReceipt = (hash: Hex) => client.waitForTransactionReceipt({ hash });
  let address: Address;
  const getRegister = () => getContract({ abi, address, client });
  const storeValue = async (value: bigint) => waitForReceipt(await getRegister().write.storeValue([value]));

  before(async () => {
    address = (await waitForReceipt(await client.deployContract({ abi, bytecode }))).contractAddress!;
  });

  it("estimates gas, sends, and reads the receipt, logs and fee history", async () => {
    const estimate = await getRegister().estimateGas.storeValue([1n]);
    const { status, gasUsed, blockNumber, blockHash, effectiveGasPrice } = await storeValue(1n);
    assert.equal(status, "success");
    assert(gasUsed <= estimate && estimate <= (gasUsed * 110n) / 100n, `gasUsed is ${gasUsed}, and estimate is ${estimate}`);
    const [event] = await getRegister().getEvents.Stored({ value: 1n }, { blockHash });
    assert.deepEqual(event.args, { value: 1n, pinHeight: await getPinHeight(blockNumber) });
    const history = await client.getFeeHistory({ blockCount: 2, blockNumber, rewardPercentiles: [100] });
    assert.equal(history.baseFeePerGas[1] + history.reward![1][0], effectiveGasPrice);
  });

  it("sends each transaction type synchronously", async () => {
    const authority = privateKeyToAccount(generatePrivateKey());
    const authorizationList = [await client.signAuthorization({ account: authority, address })];
    for (const fields of [
      { type: "legacy" },
      { type: "eip2930", accessList: [{ address, storageKeys: [] }] },
      { type: "eip1559" },
      { type: "eip7702", authorizationList },
    ] as const) {
      const receipt = await client.sendTransactionSync({ to: account.address, ...fields });
      const transaction = await client.getTransaction({ hash: receipt.transactionHash });
      assert.deepEqual([receipt.status, receipt.type, transaction.type], ["success", fields.type, fields.type]);
    }
    assert.equal(await client.getCode(authority), `0xef0100${address.slice(2)}`);
  });

  it("decodes revert reasons and classifies refusals", async () => {
    await assert.rejects(getRegister().simulate.storeValue([0n]), /reverted with the following reason:\nvalue is zero/);
    await assert.rejects(storeValue(1001n), /ValueTooLarge\(uint256 value\)\s+\(1001\)/);
    assert.equal((await waitForReceipt(await getRegister().write.storeValue([0n], { gas: 100_000n }))).status, "reverted");
    const to = account.address;
    await assert.rejects(client.sendTransaction({ to, nonce: 0 }), /is lower than the current nonce/);
    await assert.rejects(client.sendTransaction({ to, value: 2n ** 200n }), /exceeds the balance of the account/);
    await assert.rejects(client.sendTransaction({ to, gas: 20_000n }), /provided for the transaction is too low/);
  });

  it("calls with the state and the pin of an earlier block", async () => {
    const { blockNumber } = await storeValue(2n);
    await harness.advancePin();
    await storeValue(3n);
    const { read } = getRegister();
    assert.deepEqual(await Promise.all([read.storedValue({ blockNumber }), read.storedValue()]), [2n, 3n]);
    assert.equal(await read.getPinHeight({ blockNumber }), await getPinHeight(blockNumber));
    assert((await read.getPinHeight({ blockTag: "finalized" })) > (await getPinHeight(blockNumber)));
  });

  it("simulates with overrides, without a deployment, and for an access list", async () => {
    const stateOverride = [{ address, stateDiff: [{ slot: pad("0x0"), value: pad("0x9") }] }];
    assert.equal(await getRegister().read.storedValue({ stateOverride }), 9n);
    assert((await client.readContract({ abi, code: bytecode, functionName: "getPinHeight" })) > 0);
    assert.deepEqual((await client.createAccessList({ to: account.address })).accessList, []);
  });

  it("watches blocks and events", async (test) => {
    const blockNumbers: bigint[] = [];
    const values: unknown[] = [];
    const filter = await getRegister().createEventFilter.Stored({ value: 4n });
    test.after(
      getRegister().watchEvent.Stored({ value: 4n }, { onLogs: (logs) => values.push(...logs.map((log) => log.args.value)) }),
    );
    test.after(client.watchBlockNumber({ emitMissed: true, onBlockNumber: (blockNumber) => blockNumbers.push(blockNumber) }));
    // A polling watcher installs its filter at an unknown time, so the test emits events until one arrives.
    await waitUntil(async () => (await storeValue(4n)) && values.length > 0 && blockNumbers.length >= 3);
    harness.assertConsecutive(blockNumbers);
    assert.equal(values[0], 4n);
    assert.equal((await client.getFilterChanges({ filter }))[0].args.value, 4n);
    assert.deepEqual(await client.getFilterChanges({ filter }), []);
    assert(await client.uninstallFilter({ filter }));
    await assert.rejects(client.getFilterChanges({ filter }), { code: -32000, details: "filter not found" });
  });

  it("reads state and polls logs at the superfinal block", async () => {
    const filter = await getRegister().createEventFilter.Stored({ value: 5n }, { toBlock: superfinal });
    const { blockNumber } = await storeValue(5n);
    const log = await waitUntil(async () => {
      await harness.advancePin();
      return (await client.getFilterChanges({ filter })).at(0);
    });
    assert.equal(log.blockNumber, blockNumber);
    assert((await client.getBlock({ blockTag: superfinal })).number! >= blockNumber);
    assert.equal(await getRegister().read.storedValue({ blockTag: superfinal }), 5n);
  });

  it("decodes a block that contains the system transaction", async () => {
    await harness.waitUntilSuperfinal(1);
    const event = parseAbiItem(harness.anchorAcceptedSignature);
    const [log] = await client.getLogs({ address: precompileAddress, event, fromBlock: "earliest", strict: true });
    assert.equal((await client.getBlock({ blockNumber: log.args.localHeight })).hash, log.args.blockHash);
    const [transaction] = (await client.getBlock({ blockHash: log.blockHash, includeTransactions: true })).transactions;
    assert.deepEqual([transaction.hash, transaction.to], [log.transactionHash, precompileAddress]);
    assert.equal((await client.getTransactionReceipt(transaction)).status, "success");
  });

  it("passes the node's Merkle proof to a contract", async () => {
    const outpoint = await harness.devnet.runCommand("sim", "pay", "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080", "0.1");
    const [txid, vout] = `0x${outpoint}`.split(":");
    const height = await waitUntil(async () => {
      await harness.advancePin();
      const reply = await harness.callMethod<{ outputs: { height: number }[] }>("pin_getOutputs", [{ txid, vout: Number(vout) }]);
      return reply.outputs[0].height;
    });
    const proof = await harness.callMethod<MerkleProof>("pin_getMerkleProof", txid, height);
    assert.equal(await getRegister().read.proveTxid([proof.transaction, proof]), txid);
  });
}
