// Every client sends through every kind of node during each fault, and what it reports must be what the chain did.
// The portal's own cases run first, while the pruning node passes its retention.

import assert from "node:assert/strict";
import { after, describe, it } from "node:test";
import { setTimeout } from "node:timers/promises";
import { dolmenLendAbi, isPruned, lendActions, parseGenesis, parseOutpoint } from "@pinchain/sdk";
import { JsonRpcProvider, Wallet } from "ethers";
import type { Page } from "playwright-core";
import { type Address, createPublicClient, type Hash, http, keccak256, parseEther, parseGwei, zeroHash } from "viem";
import { generatePrivateKey, type PrivateKeyAccount, privateKeyToAccount } from "viem/accounts";

import { type Lie, startFaultProxy, startLyingProxy } from "../../../test/clients/faultProxy.js";
import { startMixedNetwork } from "../../../test/clients/mixedNetwork.js";
import { buildGoSender, createEthersSender, createSdkSender, createViemSender } from "../../../test/clients/senders.js";
import { pollingInterval, waitTimeoutMs, waitUntil } from "../../../test/clients/wait.js";
import { launchBrowser, saveScreenshot, waitForElement } from "../../node/dashboard/browser/harness.js";
import { clickButton, submitAmount, waitForFigure, waitForOutcome } from "./page.js";
import { TestWallet } from "./wallet.js";

const network = await startMixedNetwork();
after(network.stop);
const browser = await launchBrowser();
after(() => browser.close());
const { deployment, genesisText } = network;
const reference = network.reference.extend(lendActions(parseGenesis(genesisText), deployment));
const lend = { address: deployment.lend, abi: dolmenLendAbi } as const;
const fees = { maxFeePerGas: parseGwei("100"), maxPriorityFeePerGas: 1n };

const retryRead = <Result>(read: () => Promise<Result>) => waitUntil(() => read().catch(() => null));
const readNonce = async (address: Address) =>
  (await retryRead(async () => [await reference.getTransactionCount({ address })]))[0];
const signTransfer = (account: PrivateKeyAccount, nonce: number, to: Address = account.address, value = 0n) =>
  account.signTransaction({ chainId: reference.chain.id, to, value, nonce, gas: 21_000n, ...fees });
const readDebt = async (account: Address) =>
  Number(
    (await retryRead(() => reference.readContract({ ...lend, functionName: "getPosition", args: [account] }))).debt / 10n ** 6n,
  );

let funderNonce = await reference.getTransactionCount(reference.account!);
async function createFundedKey() {
  const key = generatePrivateKey();
  const serializedTransaction = await signTransfer(
    reference.account!,
    funderNonce++,
    privateKeyToAccount(key).address,
    parseEther("1"),
  );
  await retryRead(() => reference.sendRawTransactionSync({ serializedTransaction }));
  return key;
}

/** Opens the page of a new borrower with one bitcoin of collateral. */
async function openBorrowerPage(portalUrl: string) {
  const wallet = new TestWallet();
  wallet.account = privateKeyToAccount(await createFundedKey());
  const { account } = wallet;
  const outpoint = parseOutpoint(
    await network.runCommand("sim", "pay", reference.getDepositAddress({ account: account.address }), "1"),
  );
  await network.runCommand("sim", "mine", "10");
  const claim = { ...lend, functionName: "claimDeposit", args: [account.address, 0, outpoint.txid, outpoint.vout] } as const;
  await retryRead(
    async () => (await reference.getDeposit({ outpoint })) ?? void (await reference.writeContract({ ...claim, account })),
  );
  const page = await (await browser.newContext()).newPage();
  page.setDefaultTimeout(waitTimeoutMs);
  await page.goto(portalUrl);
  await wallet.injectInto(page);
  await clickButton(page, "Connect wallet");
  await waitForFigure(page, "Collateral", "1 BTC");
  return { page, wallet, address: wallet.account.address };
}

await network.runCommand("lend", "configure", "--max-pin-age", "1h");
const createGoSender = await buildGoSender(network.workingDirectory, network.genesisPath);
const rows = await Promise.all(
  network.nodes.map(async ({ kind, url }) => {
    const proxy = await startFaultProxy(url);
    after(proxy.stop);
    const cells = [proxy.url, proxy.url.replace("http", "ws")].flatMap((proxyUrl) =>
      Object.entries({ SDK: createSdkSender, viem: createViemSender, ethers: createEthersSender, Go: createGoSender }).map(
        async ([client, createSender]) => ({
          name: `${client} over ${new URL(proxyUrl).protocol} at the ${kind}`,
          nodeUrl: url,
          createSender: () => createSender(proxyUrl, genesisText),
          account: privateKeyToAccount(await createFundedKey()),
        }),
      ),
    );
    return {
      kind,
      url,
      proxy,
      ...(await openBorrowerPage(await network.startPortal(proxy.url))),
      cells: await Promise.all(cells),
    };
  }),
);
const pruningUrl = network.nodes[1].url;

describe("the portal with a faulty node", async () => {
  const liar = await startLyingProxy(network.referenceUrl);
  const { page, wallet, address } = await network.startPortal(liar.url).then(openBorrowerPage);
  after(() => page.close());
  const closeConnection = () => assert.fail("the node is down");

  async function requireUnknownOutcome(target = page) {
    await waitForElement(target, "#outcome", /Loan: outcome unknown/);
    assert.equal(await target.locator('button[type="submit"]:enabled').count(), 0);
  }

  it(
    "permits no second loan through a lost reply, an outage, a reload and a switch of accounts",
    { timeout: waitTimeoutMs },
    async () => {
      await page.clock.install();
      liar.lie = async (call, askNode) => {
        if (call.method !== "eth_sendRawTransaction") return;
        liar.lie = closeConnection;
        await askNode(call);
        closeConnection();
      };
      await submitAmount(page, "Borrow", "1000", /outcome unknown/, false);
      await waitUntil(async () => (await readDebt(address)) === 1000);
      await page.clock.fastForward("30:00");
      await waitForElement(page, ".notice", /unreachable: no node of the portal answers\.$/);
      await requireUnknownOutcome();
      assert.equal(await page.getByLabel("Amount in DUSD").inputValue(), "");
      await saveScreenshot(page, "outcome-unknown");

      // The node now shows the position, but no evidence of the transaction.
      liar.lie = ({ method }) => (method === "eth_getLogs" ? { result: [] } : undefined);
      await page.reload();
      await waitForFigure(page, "Debt", "1,000.0");
      await requireUnknownOutcome();
      const { account } = wallet;
      await wallet.switchAccount(page);
      await waitForElement(page, "main", "No deposit yet");
      assert.equal(await page.innerText("#outcome"), "");
      await wallet.switchAccount(page, account);
      await waitForFigure(page, "Debt", "1,000.0");
      await requireUnknownOutcome();

      liar.lie = undefined;
      await waitForOutcome(page, /Loan complete/);
      assert.equal(await readDebt(address), 1000);
    },
  );

  it("takes no receipt of an earlier transaction as a success", { timeout: waitTimeoutMs }, async () => {
    let earlierHash: unknown;
    liar.lie = async (call, askNode) => {
      if (call.method === "eth_sendRawTransaction") return { result: (earlierHash ??= (await askNode(call)).result) };
    };
    await submitAmount(page, "Borrow", "500", /Loan complete/);
    await submitAmount(page, "Borrow", "500", /Waiting for the receipt/, false);
    await page.clock.fastForward("01:00");
    await requireUnknownOutcome();
    liar.lie = undefined;
    await clickButton(page, "Cancel the transaction");
    await waitForOutcome(page, /Loan canceled/);
    assert.equal(await readDebt(address), 1500);
  });

  const withholdEvidence: Lie = ({ method }) => ({ pin_getReceiptProof: { result: null }, eth_getLogs: { result: [] } })[method];

  it("does not call a loan canceled whose receipt the only node withholds", { timeout: waitTimeoutMs }, async () => {
    let loanHash: unknown;
    liar.lie = (call, askNode) =>
      call.method === "pin_getReceiptProof" && call.params[0] !== (loanHash ??= call.params[0])
        ? undefined
        : withholdEvidence(call, askNode);
    await submitAmount(page, "Borrow", "500", /Waiting for the receipt/, false);
    await waitUntil(async () => loanHash && (await readDebt(address)) === 2000);
    await page.clock.fastForward("01:00");
    await clickButton(page, "Cancel the transaction");
    await waitForElement(page, "#outcome", "outcome not verified");
    await saveScreenshot(page, "outcome-not-verified");
    await waitForOutcome(page, /may have executed/);
  });

  it("gets a receipt that the first node withholds from the second", { timeout: waitTimeoutMs }, async () => {
    liar.lie = undefined;
    await page.goto(await network.startPortal(liar.url, network.referenceUrl));
    liar.lie = withholdEvidence;
    await submitAmount(page, "Borrow", "500", /Loan complete/);
  });

  it("takes no other error of the wallet as a declined request", { timeout: waitTimeoutMs }, async () => {
    const debt = await readDebt(address);
    liar.lie = async (call, askNode) =>
      call.method === "eth_sendRawTransaction"
        ? askNode(call).then(() => ({ error: { code: -32000, message: "transaction underpriced" } }))
        : undefined;
    await page.goto(await network.startPortal(liar.url));
    const codes = [-32000, -32004, -32601, -32602];
    for (const code of codes) {
      wallet.broadcastErrorCode = code;
      await submitAmount(page, "Borrow", "100", /Loan complete/);
    }
    assert.equal(await readDebt(address), debt + 100 * codes.length);
  });

  it("keeps waiting after a cancellation whose nonce is below the signed one", { timeout: waitTimeoutMs }, async () => {
    const debt = await readDebt(address);
    liar.lie = undefined;
    const cancelLoan = async (nonceOffset: number) => {
      wallet.nextNonceOffset = nonceOffset;
      await submitAmount(page, "Borrow", "100", /Waiting for the receipt/, false);
      await page.clock.fastForward("01:00");
      await clickButton(page, "Cancel the transaction");
      await waitForElement(page, "#outcome", "so it can still execute");
      await requireUnknownOutcome();
    };
    await cancelLoan(2);
    await clickButton(page, "Cancel the transaction");
    await waitForOutcome(page, /Loan complete/);
    await cancelLoan(10);
    await clickButton(page, "Stop waiting");
    await waitForOutcome(page, /Loan: still pending/);
    assert.equal(await readDebt(address), debt + 100);
  });

  it("recovers from false outputs once the node is honest again", { timeout: waitTimeoutMs }, async () => {
    const output = { txid: keccak256("0x"), vout: 0, value: 1 };
    // The page has handled each of them once it asks again.
    const falseOutputs = [
      { ...output, value: 0.5 },
      { ...output, vout: -1 },
      { ...output, txid: output.txid.slice(0, 60) },
      null,
    ];
    liar.lie = async (call, askNode) => {
      const falseOutput = call.method === "pin_listOutputs" && falseOutputs.shift();
      if (!falseOutput) return;
      const result = (await askNode(call)).result as { outputs: object[] };
      return { result: { ...result, outputs: [...result.outputs, falseOutput] } };
    };
    await waitUntil(() => falseOutputs.length === 0);
    liar.lie = undefined;
    await page.reload();
    await waitForFigure(page, "Collateral", "1 BTC");
    assert.equal(await page.locator("[data-outpoint]").count(), 1);
  });
});

it("has a pruning node", async () => {
  await waitUntil(() =>
    createPublicClient({ transport: http(pruningUrl) })
      .getTransaction({ hash: zeroHash })
      .then(() => false, isPruned),
  );
});

/** Each starts its fault, and returns the function that ends it after the sends have begun. */
const faults: Record<string, () => () => Promise<void> | void> = {
  "no fault": () => () => undefined,
  "a lost reply": () => {
    for (const { proxy } of rows) proxy.discardsReplies = true;
    return async () => {
      await setTimeout(1000);
      for (const { proxy } of rows) proxy.closeConnections();
      for (const { proxy } of rows) proxy.discardsReplies = false;
    };
  },
  "a silently dropped connection": () => {
    for (const { proxy } of rows) proxy.silenceConnections();
    return () => undefined;
  },
  "a pause": () => {
    network.setPaused(true);
    return () => setTimeout(5000).then(() => network.setPaused(false));
  },
  "a restart": () => async () => {
    await setTimeout(30);
    await network.killNodes();
    network.startNodes();
  },
};

/** Does what the page says until it shows a final outcome, and returns that. */
async function followPage(page: Page, recovery: Promise<void>): Promise<string> {
  await recovery;
  const closeButton = page.locator("#outcome button", { hasText: "Close" });
  await waitForElement(page, "#outcome button");
  while (!(await closeButton.count())) {
    await page
      .getByRole("button", { name: "Cancel the transaction" })
      .click({ timeout: 1000 })
      .catch(() => undefined);
    await closeButton.waitFor({ timeout: 10_000 }).catch(() => undefined);
  }
  const text = await page.innerText("#outcome");
  await closeButton.click();
  return text;
}

for (const [fault, startFault] of Object.entries(faults)) {
  it(`reports only what the chain did after ${fault}`, { timeout: waitTimeoutMs }, async (test) => {
    const cells = await Promise.all(
      rows
        .flatMap((row) => row.cells)
        .map(async (cell) => {
          const sender = cell.createSender();
          test.after(() => sender.close());
          await sender.connect();
          const nonce = await readNonce(cell.account.address);
          return { ...cell, sender, serializedTransaction: await signTransfer(cell.account, nonce) };
        }),
    );
    let releaseWallets = () => {};
    const faultStart = new Promise<void>((resolve) => (releaseWallets = resolve));
    const debts = await Promise.all(
      rows.map(async ({ page, wallet, address }) => {
        let isSigned = false;
        wallet.beforeBroadcast = () => ((isSigned = true), faultStart);
        await page.getByLabel("Amount in DUSD").fill("1000");
        await clickButton(page, "Borrow DUSD");
        // The page refuses to start while its node is syncing.
        await waitUntil(
          async () =>
            isSigned || ((await page.locator("#outcome .danger").count()) > 0 && (await clickButton(page, "Borrow DUSD"))),
        );
        return readDebt(address);
      }),
    );

    const sentCounts = rows.map(({ wallet }) => wallet.sentCount);
    network.setSlow(true);
    test.after(() => network.setSlow(false));
    const endFault = startFault();
    releaseWallets();
    const faultEnd = endFault();
    // A slow node must not delay the clients of the others.
    const waitForRecovery = async (nodeUrl: string) => {
      await faultEnd;
      await network.waitForNode(nodeUrl);
    };
    await Promise.all([
      ...cells.map(async ({ name, nodeUrl, sender, serializedTransaction }) => {
        const reported = await sender
          .send(serializedTransaction, waitForRecovery(nodeUrl))
          .catch((error: Error) => assert.fail(`${name}: ${error.message}`));
        const { blockHash } = await retryRead(() => reference.getTransactionReceipt({ hash: keccak256(serializedTransaction) }));
        assert.equal(reported, blockHash, name);
      }),
      ...rows.map(async ({ kind, url, page, wallet, address }, index) => {
        const text = await followPage(page, waitForRecovery(url));
        const hasExecuted = (await readDebt(address)) === debts[index] + 1000;
        // If the loan's nonce went to a cancellation whose reply was lost, the page cannot prove that the loan did not use it.
        const cancellationCount = wallet.sentCount - sentCounts[index];
        const failurePattern = cancellationCount > 1 ? /^Loan( canceled|: outcome not verified)/ : /^Loan canceled/;
        assert.match(text, hasExecuted ? /^Loan complete/ : failurePattern, `the portal at the ${kind}`);
        test.diagnostic(`the portal at the ${kind}: ${text.split("\n")[0]}`);
      }),
    ]);
  });
}

it("lets the waits of ethers and viem report a replacement at the pruning node", { timeout: waitTimeoutMs }, async (test) => {
  await Promise.all(rows.map(({ page }) => page.close()));
  await network.waitForNode(pruningUrl);
  const provider = new JsonRpcProvider(pruningUrl, undefined, { pollingInterval });
  test.after(() => provider.destroy());
  const wallet = new Wallet(await createFundedKey(), provider);
  // Nonce 1 follows a gap, so it waits in the pool.
  const original = await wallet.sendTransaction({ to: wallet, nonce: 1, ...fees });
  const ethersWait = assert.rejects(original.wait(), { code: "TRANSACTION_REPLACED" });
  // viem can recognize a replacement only if it has read the original.
  let hasReadOriginal = false;
  const onFetchResponse = async (response: Response) => {
    if ((await response.clone().text()).includes(original.hash)) hasReadOriginal = true;
  };
  const client = createPublicClient({ transport: http(pruningUrl, { onFetchResponse }), pollingInterval });
  const viemWait = client.waitForTransactionReceipt({ hash: original.hash as Hash });
  await waitUntil(() => hasReadOriginal);
  const replacement = await wallet.sendTransaction({
    to: wallet,
    nonce: 1,
    maxFeePerGas: 2n * fees.maxFeePerGas,
    maxPriorityFeePerGas: 2n,
  });
  await wallet.sendTransaction({ to: wallet, nonce: 0 });
  await ethersWait;
  assert.equal((await viemWait).transactionHash, replacement.hash);
});
