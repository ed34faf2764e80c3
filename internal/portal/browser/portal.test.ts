// Borrowers use the portal, in Chromium on a devnet with a custodian. The tests mine every external block.

import assert from "node:assert/strict";
import { after, it } from "node:test";
import { pinActions } from "@pinchain/sdk";
import type { Page } from "playwright-core";
import { createPublicClient, http } from "viem";

import { startDevnet } from "../../../test/clients/devnet.js";
import { launchBrowser, saveScreenshot, visitPage, waitForElement } from "../../node/dashboard/browser/harness.js";
import { clickButton, requireOutcome, submitAmount, waitForFigure, waitForOutcome } from "./page.js";
import { TestWallet } from "./wallet.js";

const payoutAddress = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";
const markup = '<img src="x" id="injected">';
const newCustodianKey = "0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798";
const pinLag = 3;

const devnet = await startDevnet("--custodian", "--validators", "1");
after(devnet.stop);
const browser = await launchBrowser();
after(() => browser.close());
const node = createPublicClient({ transport: http(devnet.urls[0], { timeout: 0, retryCount: 8 }) }).extend(pinActions);
await devnet.runCommand("sim", "set", "--paused", "--fork-rate", "0", "--transactions-per-block", "0");
await devnet.runCommand("lend", "configure", "--max-pin-age", "1h");

const mineBlocks = (count: number) => devnet.runCommand("sim", "mine", String(count));
const selectDeposit = (outpoint: string) => `[data-outpoint="${outpoint}"]`;

async function submitWithdrawal(page: Page, address: string, value: string, expected: RegExp) {
  await page.getByLabel("Payout address").fill(address);
  await requireOutcome(page, `Withdraw ${value} BTC`, expected);
}

/** Anchors and payments need time to reach the mempool, so each step waits until the page shows the previous one. */
async function mineUntil(page: Page, selector: string, text: string) {
  let { height } = (await node.getPinStatus()).pin;
  while (!(await page.locator(selector, { hasText: text }).count())) {
    await mineBlocks(3);
    height += 3;
    await waitForElement(page, "footer", `external block ${height}`);
  }
}

async function requireNoHorizontalScroll(page: Page) {
  await page.setViewportSize({ width: 320, height: 700 });
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 320);
}

async function connectWallet(page: Page, wallet: TestWallet) {
  await clickButton(page, "Connect wallet");
  await waitForElement(page, ".notice", "This browser has no Ethereum wallet");
  await wallet.injectInto(page);
  await saveScreenshot(page, "welcome");
  wallet.nextError = { code: 4001, message: "rejected" };
  await clickButton(page, "Connect wallet");
  await waitForElement(page, ".notice", "You declined the request");
  await clickButton(page, "Connect wallet");
  const address = await page.innerText("#deposit-address");
  assert.equal(address, await devnet.runCommand("lend", "address", wallet.account.address));
  return address;
}

it("takes a new account without gas from its deposit through a deep reorg to its withdrawal", { timeout: 600_000 }, () =>
  visitPage(browser, devnet.portalUrl, async (page) => {
    const wallet = new TestWallet();
    const address = await connectWallet(page, wallet);
    assert.equal(await node.getBalance(wallet.account), 0n);

    // The first deposit brings the registration and gas, without a transaction of the wallet.
    const first = await devnet.runCommand("sim", "pay", address, "1");
    await mineBlocks(pinLag + 2);
    await waitForElement(page, selectDeposit(first), "5 of 9 confirmations");
    await mineBlocks(4);
    await requireOutcome(page, "Claim", /Claim complete[^]*verified the receipt/);
    await waitForFigure(page, "Collateral", "1 BTC");
    await waitForElement(page, "#balances", "0.01 GAS");
    assert.equal(wallet.sentCount, 0);
    assert.match(await devnet.runCommand("lend", "accounts"), new RegExp(wallet.account.address));

    // The custodian claims the next one.
    const second = await devnet.runCommand("sim", "pay", address, "0.5");
    await mineBlocks(pinLag + 6);
    await waitForFigure(page, "Collateral", "1.5 BTC");

    await submitAmount(page, "Borrow", "1,000", /Enter an amount with digits/);
    await submitAmount(page, "Borrow", "52501", /52501 DUSD would exceed the limit of 52500 DUSD/);
    wallet.nextError = { code: -32603, message: markup };
    await submitAmount(page, "Borrow", "100", new RegExp(`outcome unknown[^]*${markup}`), false);
    assert.equal(wallet.sentCount, 0);
    await clickButton(page, "Cancel the transaction");
    await waitForOutcome(page, /Loan canceled/);
    await submitAmount(page, "Borrow", " 45000 ", /Loan complete/);
    await waitForFigure(page, "Debt", "45,000.0");
    await waitForFigure(page, "Health", "1.33");
    await waitForFigure(page, "Liquidation price", "37,500.0");
    await waitForElement(page, "#position .badge", "Healthy");
    await page.locator(selectDeposit(second)).getByRole("button", { name: "Withdraw" }).click();
    await waitForElement(page, selectDeposit(second), /Repay 10,000\.\d\d DUSD first/);
    await clickButton(page, "Cancel");

    // A reorg removes the credited second deposit, and an unconfirmed third one.
    const third = await devnet.runCommand("sim", "pay", address, "0.25");
    await mineBlocks(pinLag + 3);
    await waitForElement(page, selectDeposit(third), "6 of 9 confirmations");
    await saveScreenshot(page, "portal");
    await devnet.runCommand("sim", "reorg", String(2 * pinLag + 9), "--drop");
    await waitForElement(page, ".notice", "Deep reorg on the external chain");
    await waitForElement(page, ".notice", "0.5 BTC no longer counts as collateral");
    await waitForElement(page, ".notice", "Your position can be liquidated");
    await waitForFigure(page, "Collateral", "1 BTC");
    await waitForFigure(page, "Health", "0.88");
    await waitForFigure(page, "Liquidation price", "56,250.0");
    for (const outpoint of [second, third]) await waitForElement(page, `${selectDeposit(outpoint)} .badge`, "Removed");
    await waitForElement(page, `${selectDeposit(first)} .badge`, "Collateral");

    // The rest runs at the width of a small phone.
    await clickButton(page, "Withdraw");
    await submitWithdrawal(page, markup, "1", new RegExp(`invalid regtest address "${markup}"`));
    await submitWithdrawal(page, "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4", "1", /does not belong to the external network/);
    await submitWithdrawal(page, payoutAddress, "1", /would exceed the limit of 0 DUSD/);
    await requireNoHorizontalScroll(page);
    await saveScreenshot(page, "phone-reorg");
    await submitAmount(page, "Repay", "50000", /takes 45000\.\d+ DUSD, and the account holds 45000 DUSD/);
    await devnet.runCommand("lend", "mint", "10", wallet.account.address);
    await waitForElement(page, "#balances", "45,010.00 DUSD");
    await clickButton(page, "Max");
    await requireOutcome(page, "Repay DUSD", /Repayment complete/);
    await waitForElement(page, "#position .badge", "No loan");
    await submitAmount(page, "Borrow", "1000", /Loan complete/);
    await waitForFigure(page, "Debt", "1,000.0");
    await submitAmount(page, "Repay", await page.innerText('[data-figure="Debt"] .value'), /Repayment complete/);
    await waitForElement(page, "#position .badge", "No loan");

    await submitWithdrawal(page, `bitcoin:${payoutAddress}`, "1", /Withdrawal order complete/);
    await waitForElement(page, selectDeposit(first), `Payout pendingTo ${payoutAddress}`);
    await mineUntil(page, selectDeposit(first), "Paid out");
    const { outputs } = await node.listOutputs({ script: payoutAddress });
    assert.equal(outputs.length, 1);
    await waitForElement(page, selectDeposit(first), `It receives ${outputs[0].value / 1e8} BTC after the external fee`);
    await waitForElement(page, `[data-payment="${outputs[0].txid.slice(2)}"]`);
    await saveScreenshot(page, "phone-paid");
    await page.reload();
    await waitForElement(page, selectDeposit(first), "Paid out");
    await waitForFigure(page, "Collateral", "0 BTC");
    await requireNoHorizontalScroll(page);

    await wallet.switchAccount(page);
    await waitForElement(page, "main", "No deposit yet");
    assert.doesNotMatch(await page.innerText("main"), /Deep reorg/);
    assert.notEqual(await page.innerText("#deposit-address"), address);
  }),
);

it("gives gas after another account's claim, returns a small output, and hides an outdated address", { timeout: 600_000 }, () =>
  visitPage(browser, devnet.portalUrl, async (page) => {
    const wallet = new TestWallet();
    const address = await connectWallet(page, wallet);
    const small = await devnet.runCommand("sim", "pay", address, "0.00005");
    const belowGrant = await devnet.runCommand("sim", "pay", address, "0.0005");
    const dust = await devnet.runCommand("sim", "pay", address, "0.000006");
    await waitForElement(page, "main", "Send at least 0.001 BTC");
    await mineBlocks(pinLag + 6);
    await waitForElement(page, selectDeposit(belowGrant), /Needs gas.*one deposit of 0.001 BTC or more/);
    await waitForElement(page, selectDeposit(dust), "no withdrawal below 0.00001 BTC");
    for (const outpoint of [belowGrant, dust]) assert.equal(await page.locator(`${selectDeposit(outpoint)} button`).count(), 0);
    await saveScreenshot(page, "small-deposits");
    await clickButton(page, "Withdraw");
    await submitWithdrawal(page, payoutAddress, "0.00005", /too few native tokens/);

    // The custodian finds these deposits, which precede the registration, in the node's index.
    const large = await devnet.runCommand("sim", "pay", address, "0.1");
    await mineBlocks(pinLag + 6);
    await waitForElement(page, selectDeposit(large), "Ready to claim");
    await devnet.runCommand("lend", "register", wallet.account.address);
    await waitForFigure(page, "Collateral", "0.1005 BTC");
    await requireOutcome(page, "Get starter gas", /Starter gas complete/);
    await submitWithdrawal(page, payoutAddress, "0.00005", /Withdrawal order complete/);
    await waitForElement(page, selectDeposit(small), "Payout pending");

    // The displayed maximum is accepted, and a liquidation of the whole debt stays visible.
    await page.locator(selectDeposit(belowGrant)).getByRole("button", { name: "Withdraw" }).click();
    await submitAmount(page, "Borrow", "1,000.00 DUSD", /Loan complete/);
    await waitForElement(page, selectDeposit(belowGrant), "The liquidation price becomes 12,500.0");
    await submitAmount(page, "Borrow", /Up to (\S+ DUSD)/.exec(await page.innerText("#loan"))![1], /Loan complete/);
    await devnet.runCommand("lend", "price", "40000");
    await devnet.runCommand("lend", "mint", "5000", "0");
    await devnet.runCommand("lend", "liquidate", large, payoutAddress);
    await waitForElement(page, "#position .badge", "Liquidated");
    await devnet.runCommand("lend", "configure", "--max-pin-age", "1s");
    await waitForElement(page, ".notice", "The network sees no new external blocks");
    await saveScreenshot(page, "liquidated");
    await clickButton(page, "Dismiss");
    await waitForElement(page, "#position .badge", "No loan");

    await devnet.runCommand("lend", "pause");
    await waitForElement(page, ".notice", "Lending is paused");
    await submitAmount(page, "Borrow", "1", /The operator has paused/);
    await devnet.runCommand("lend", "add-custodian-key", newCustodianKey);
    await waitForElement(page, ".notice", "No deposit address is available");
    assert.equal(await page.locator("#deposit-address").count(), 0);
  }),
);
