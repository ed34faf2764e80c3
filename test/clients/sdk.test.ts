import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import { createWalletClient, encodeFunctionData, http, keccak256, parseEventLogs, publicActions } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { localhost } from "viem/chains";

import * as sdk from "../../sdk/src/index.js";
import { advancePin, devnet, httpUrl, pollingInterval, privateKey, waitUntil } from "./harness.js";

const readDevnetFile = (name: string) => readFile(join(devnet.workingDirectory, "devnet", name), "utf8");
const verifier = new sdk.Verifier(await readDevnetFile("genesis.json"));
const deployment = JSON.parse(await readDevnetFile("lend.json")) as sdk.Deployment;
const account = privateKeyToAccount(privateKey);
const client = createWalletClient({ account, chain: localhost, transport: http(httpUrl, { timeout: 0 }) })
  .extend(publicActions)
  .extend(sdk.pinActions)
  .extend(sdk.receiptActions(verifier))
  .extend(sdk.lendActions(verifier.genesis, deployment));
const lend = { address: deployment.lend, abi: sdk.dolmenLendAbi };

it("derives a deposit address, and verifies the receipt of its claim", async () => {
  const address = client.getDepositAddress({ account: account.address });
  assert.equal(address, await devnet.runCommand("lend", "address"));
  const outpoint = sdk.parseOutpoint(await devnet.runCommand("sim", "pay", address, "0.5"));
  assert.equal(await client.getDeposit({ outpoint }), null);
  assert.equal(await client.getPayout({ outpoint }), null);
  const credit = client.waitForCredit({ outpoint, pollingInterval });
  await devnet.runCommand("sim", "mine", "9");
  await waitUntil(async () => (await client.getConfirmations({ txids: [outpoint.txid] })).confirmations[0] >= 6);
  const { outputs } = await client.getOutputs({ outpoints: [outpoint] });
  assert.equal(outputs[0].outputId, sdk.computeOutputId(outpoint));

  await advancePin();
  const claim = { ...lend, functionName: "claimDeposit", args: [account.address, 0, outpoint.txid, outpoint.vout] } as const;
  const request = await client.prepareTransactionRequest({ to: lend.address, data: encodeFunctionData(claim) });
  const receipt = await client.sendRawTransactionVerified({ serializedTransaction: await client.signTransaction(request) });
  const reported = await client.getTransactionReceipt({ hash: receipt.transactionHash });
  for (const field of ["status", "blockHash", "gasUsed", "effectiveGasPrice", "transactionIndex"] as const) {
    assert.equal(receipt[field], reported[field], field);
  }
  const [event] = parseEventLogs({ abi: lend.abi, eventName: "DepositCredited", logs: receipt.logs });
  assert.equal(event.args.value, 50_000_000n);
  assert.equal((await credit).state, "CREDITED");
  await assert.rejects(client.simulateContract(claim), (error) => sdk.findRefusal(error)?.name === "AlreadyCredited");
  await assert.rejects(client.waitForPayout({ outpoint, signal: AbortSignal.timeout(1) }), { name: "TimeoutError" });
});

it("sends the parameters that each pin_ method takes", async () => {
  const script = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";
  const outpoint = sdk.parseOutpoint(await devnet.runCommand("sim", "pay", script, "0.25"));
  await devnet.runCommand("sim", "mine", "9");
  const { localHeight, outputs } = await waitUntil(async () => {
    const page = await client.listOutputs({ script });
    return page.outputs[0]?.confirmations >= 6 ? page : null;
  });
  const [block, [{ txid, outputId, height }]] = [BigInt(localHeight), outputs];
  assert.equal(txid, outpoint.txid);
  assert.equal((await client.getScriptBalance({ script, block })).value, 25_000_000);
  assert.equal((await client.getScriptBalance({ script, minConfirmations: 100_000, block })).value, 0);
  assert.deepEqual((await client.listOutputs({ script, block: localHeight })).outputs, outputs);
  assert.equal((await client.getSpender({ outputId, block })).status, "UNSPENT");
  assert.equal((await client.getMerkleProof({ txid, externalHeight: height, block }))?.height, height);
  const [summary] = await client.getBlockSummaries({ firstHeight: localHeight, count: 1 });
  assert.deepEqual(await client.getPin({ block: summary.hash }), summary.pin);
  assert.equal((await client.getFinality({ block }))?.hash, summary.hash);
  assert.deepEqual(
    (await client.getHeaders({ firstHeight: localHeight, count: 1 })).map((header) => keccak256(header)),
    [summary.hash],
  );
  assert.equal((await client.getEpoch()).validators.length, (await client.getValidators()).length);
  assert.equal((await client.getExternalHealth()).blockIntervalMs, 2000);
  for (const listRecords of [client.getReorgs, client.getAnchors, client.getAnchorConflicts]) {
    assert.deepEqual(await listRecords({ firstIndex: 100_000, count: 1 }), []);
  }
  assert.deepEqual(await client.getEquivocations(), []);
});
