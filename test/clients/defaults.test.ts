// What a newcomer's tools do on a devnet, without any setting.

import assert from "node:assert/strict";
import { it } from "node:test";
import { JsonRpcProvider, Wallet } from "ethers";
import { createWalletClient, getCreate2Address, http, keccak256, parseAbi, publicActions, zeroHash } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { localhost, mainnet } from "viem/chains";

import * as harness from "./harness.js";

const account = privateKeyToAccount(harness.privateKey);
const transferCount = 15;

/** Sends consecutive transfers. A client polls only after a null receipt, which a stalled machine may cause for a few. */
async function assertNoPolling(sendTransfer: () => Promise<unknown>, countReceiptRequests: () => number) {
  const durations = [];
  let polledCount = 0;
  for (let index = 0; index < transferCount; index++) {
    const [startTime, previousCount] = [performance.now(), countReceiptRequests()];
    await sendTransfer();
    durations.push(Math.round(performance.now() - startTime));
    if (countReceiptRequests() !== previousCount + 1) polledCount++;
  }
  const summary = `milliseconds until each receipt: ${durations.sort((a, b) => a - b).join(" ")}`;
  assert(polledCount <= 2, summary);
  return summary;
}

it("viem gets receipts without polling", async (test) => {
  let requestCount = 0;
  const onFetchRequest = async (request: Request) => {
    if ((await request.clone().text()).includes("eth_getTransactionReceipt")) requestCount++;
  };
  const transport = http(harness.httpUrl, { onFetchRequest });
  const client = createWalletClient({ account, chain: localhost, transport }).extend(publicActions);
  const sendTransfer = async () =>
    client.waitForTransactionReceipt({ hash: await client.sendTransaction({ to: account.address }) });
  test.diagnostic(await assertNoPolling(sendTransfer, () => requestCount));
});

it("ethers gets receipts without polling, and reuses no cached nonce", async (test) => {
  let requestCount = 0;
  const provider = new JsonRpcProvider(harness.httpUrl);
  test.after(() => provider.destroy());
  await provider.on("debug", (event: { action: string; payload?: unknown }) => {
    if (event.action === "sendRpcPayload" && JSON.stringify(event.payload).includes("eth_getTransactionReceipt")) requestCount++;
  });
  const wallet = new Wallet(harness.privateKey, provider);
  const sendTransfer = async () => (await wallet.sendTransaction({ to: wallet })).wait();
  test.diagnostic(await assertNoPolling(sendTransfer, () => requestCount));
});

it("cast run replays a transaction that follows a system transaction", async () => {
  const client = createWalletClient({ account, chain: localhost, transport: http(harness.httpUrl) }).extend(publicActions);
  let receipt;
  // Only this account sends, so index 1 means that the block has a system transaction.
  do {
    [receipt] = await Promise.all([
      client.sendTransactionSync({ to: account.address }),
      harness.devnet.runCommand("sim", "mine"),
    ]);
  } while (receipt.transactionIndex === 0);
  const output = await harness.runProgram("cast", ["run", receipt.transactionHash, "--rpc-url", harness.httpUrl]);
  assert.match(output, /Transaction successfully executed/);
});

it("forge deploys with CREATE2, and viem reads through Multicall3", async () => {
  const flags = ["--broadcast", "--rpc-url", harness.httpUrl, "--private-key", harness.privateKey];
  await harness.runProgram("forge", ["script", "DeployRegister", "--sig", "deployWithSalt()", ...flags]);
  const from = "0x4e59b44847b379578588920cA78FbF26c0B4956C";
  const address = getCreate2Address({ from, salt: zeroHash, bytecode: await harness.compileRegister() });

  const client = createWalletClient({ chain: localhost, transport: http(harness.httpUrl) }).extend(publicActions);
  const multicallAddress = mainnet.contracts.multicall3.address;
  const mainnetCodeHash = "0xd5c15df687b16f2ff992fc8d767b4216323184a2bbc6ee2f9c398c318e770891";
  assert.equal(keccak256((await client.getCode({ address: multicallAddress }))!), mainnetCodeHash);
  const [abi, blockNumber] = [parseAbi(harness.registerSignatures), await client.getBlockNumber()];
  const contracts = (["storedValue", "getPinHeight"] as const).map((functionName) => ({ address, abi, functionName }));
  const results = await client.multicall({ multicallAddress, contracts, blockNumber, allowFailure: false });
  assert.deepEqual(results, [0n, await harness.getPinHeight(blockNumber)]);
});
