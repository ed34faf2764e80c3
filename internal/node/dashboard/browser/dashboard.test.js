// The subtests share one devnet, and run in order. The external chain advances only on request.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { startDevnet } from "../../../../test/clients/devnet.js";
import { launchBrowser, saveScreenshot, visitPage, waitForElement } from "./harness.js";

/** @import {BrowserContextOptions, Page} from "playwright-core" */
/** @import {Overview} from "../assets/types.js" */
/** @typedef {Awaited<ReturnType<typeof startDevnet>>} Devnet */
/** @typedef {(page: Page, devnet: Devnet) => Promise<void>} PageTest */

const markup = `<img src="x" onerror="document.title='injected'">`;

/** @type {(page: Page, query: string, expected: string | RegExp) => Promise<void>} */
async function checkLookup(page, query, expected) {
  await page.getByRole("searchbox").fill("");
  await page.getByRole("searchbox").fill(query);
  await page.getByRole("button", { name: "Look up" }).click();
  await waitForElement(page, "#lookup-result", expected);
}

/** @type {(text: string, digitCount: number) => string} */
function findHexValue(text, digitCount) {
  return new RegExp(`0x[0-9a-fA-F]{${digitCount}}\\b`).exec(text)?.[0] ?? assert.fail(`no ${digitCount} hex digits in ${text}`);
}

/** @type {(page: Page) => Promise<Overview>} */
async function fetchOverview(page) {
  return (await page.request.get(new URL("api/overview", page.url()).href)).json();
}

/**
 * Mines `count` blocks, and waits until the page shows the pin 3 blocks below the new tip.
 * @type {(page: Page, devnet: Devnet, count: number, ...flags: string[]) => Promise<void>}
 */
async function mineAndPin(page, devnet, count, ...flags) {
  const tipHeight = Number(/(\d+):[0-9a-f]{64}/.exec(await devnet.runCommand("sim", "mine", String(count), ...flags))?.[1]);
  await waitForElement(page, ".tile", `Pin${(tipHeight - 3).toLocaleString("en-US")}3 blocks below`);
}

/**
 * Mines until 3 of the last 14 pinned blocks hold an accepted anchor.
 * @type {PageTest}
 */
async function mineUntilAnchored(page, devnet) {
  for (let blockCount = 0; blockCount < 200; blockCount++) {
    await devnet.runCommand("sim", "mine");
    await setTimeout(500);
    const { blocks } = (await fetchOverview(page)).branches[0];
    if (blocks.filter((block) => block.anchor && block.confirmations <= 14).length >= 3) return mineAndPin(page, devnet, 1);
  }
  assert.fail("expected 3 recent anchors within 200 external blocks");
}

/** @type {PageTest} */
async function checkHealthyNetwork(page, devnet) {
  await waitForElement(page, "#state", "ready");
  await mineUntilAnchored(page, devnet);
  await waitForElement(page, "#forks .anchor");
  await waitForElement(page, "#forks .marker.pin");
  await waitForElement(page, "#forks .marker.tip");
  await waitForElement(page, "#validators .branch-0", "4 of 4, a quorum");
  await waitForElement(page, ".tile", /Superfinal block[1-9]/);
  await waitForElement(page, ".tile", "3 blocks below the tip");
  await waitForElement(page, "#latency tr", /Verified to finalized[\d.]+ m?s/);
  await waitForElement(page, "#reorgs", "never switched branch");
  await saveScreenshot(page, "healthy");
}

/** @type {PageTest} */
async function checkLookups(page, devnet) {
  const outpoint = await devnet.runCommand("sim", "pay", await devnet.runCommand("lend", "address"), "1.5");
  await checkLookup(page, outpoint, "ABSENT");
  await mineAndPin(page, devnet, 10);
  await devnet.runCommand("lend", "claim", outpoint);
  const transactionHash = findHexValue(await devnet.runCommand("lend", "borrow", "2000"), 64);
  await waitForElement(page, ".tile", /Receipt p99[\d.]+ m?s/);
  await page
    .locator("#throughput .bar", { hasText: /^[1-9]/ })
    .first()
    .waitFor();

  await checkLookup(page, ` ${outpoint.toUpperCase()} `, /StatusUNSPENTValue1.5 coin/);
  await checkLookup(page, outpoint.split(":")[0], /External transaction.*Confirmations[67]/);
  await checkLookup(page, transactionHash, /Outcomesucceeded.*Finalityfinalized/);
  await checkLookup(page, "ab".repeat(32), "is in no finalized block");
  const account = findHexValue(await devnet.runCommand("lend", "position"), 40);
  await checkLookup(page, account, /Collateral1.5 coinDebt2000.*credited/);
  await saveScreenshot(page, "loan");

  await checkLookup(page, transactionHash, "Finalityfinalized");
  await devnet.runCommand("sim", "set", "--paused=false", "--block-interval", "500ms");
  await waitForElement(page, "#lookup-result", "Finalitysuperfinal").finally(() => devnet.runCommand("sim", "set", "--paused"));
  await mineAndPin(page, devnet, 1);
}

/** @type {PageTest} */
async function checkSlowLookup(page) {
  const [fastHash, slowHash] = ["aa".repeat(32), "bb".repeat(32)];
  await page.route(`**/api/lookup?query=${fastHash}`, (route) =>
    route.fulfill({ json: { title: "Transaction", rows: [["Finality", "superfinal"]] } }),
  );
  await page.route(`**/api/lookup?query=${slowHash}`, () => {});
  await checkLookup(page, fastHash, "superfinal");
  await page.getByRole("searchbox").fill(slowHash);
  assert.equal(await page.locator("#lookup-result").isVisible(), false);
  await page.getByRole("button", { name: "Look up" }).click();
  await setTimeout(2500); // Two refresh intervals of the first result.
  assert.doesNotMatch(await page.locator("#lookup-result").innerText(), /superfinal/);
}

/** @type {PageTest} */
async function checkStalledPin(page, devnet) {
  await waitForElement(page, "#state.degraded", "pin stalled");
  await waitForElement(page, "#warning", "Dolmen Lend refuses claims, loans and releases");
  await waitForElement(page, ".tile.highlighted", "3 blocks below the tip");
  await assert.rejects(devnet.runCommand("lend", "borrow", "1"), /the pin last moved/);
  await saveScreenshot(page, "stalled-pin");
  await mineAndPin(page, devnet, 1);
  await waitForElement(page, "#state.ready", "ready");
  await devnet.runCommand("lend", "pause");
  await waitForElement(page, "#state.degraded", "lending paused");
  const deploymentPath = join(devnet.workingDirectory, "devnet", "lend.json");
  const deployment = await readFile(deploymentPath);
  await writeFile(deploymentPath, "");
  await waitForElement(page, "#state.degraded", "lending unknown").finally(() => writeFile(deploymentPath, deployment));
  await devnet.runCommand("lend", "unpause");
}

/**
 * The warning has the text of the short timeout, so the test fails if only the timeout of the request changes the badge.
 * @type {PageTest}
 */
async function checkMissingReply(page) {
  await waitForElement(page, ".tile");
  await page.route("**/api/overview", () => {});
  await waitForElement(page, "#warning", "no reply in 2000 ms");
  await waitForElement(page, "#state.failed", "unreachable");
}

/** @type {PageTest} */
async function checkOpenLookup(page) {
  await checkLookup(page, "ab".repeat(32), "is in no finalized block");
  await page.reload();
  await waitForElement(page, "#lookup-result", "is in no finalized block");
  await page.route("**/api/**", () => {});
  await waitForElement(page, "#state.failed", "unreachable");
  assert.notEqual(await page.locator("#lookup-result").evaluate((element) => getComputedStyle(element).opacity), "1");
}

/** @type {PageTest} */
async function checkLatencyTableFits(page) {
  await waitForElement(page, "#latency tr", /Verified to finalized[\d.]+ m?s/);
  assert.ok(await page.locator("#latency").evaluate((element) => element.scrollWidth <= element.clientWidth), "the table is cut");
}

/** @type {PageTest} */
async function checkUnknownValues(page) {
  const overview = await fetchOverview(page);
  await page.route("**/api/overview", (route) => route.fulfill({ json: overview }));
  const { height, hash } = overview.branches[0].blocks.at(-3) ?? assert.fail("expected 3 blocks");
  overview.status.pin = { height: height + 1, hash: `0x${"ab".repeat(32)}`, reorgCount: 0 };
  overview.branches.push({ fork: { height, hash }, blocks: [{ ...overview.status.pin, confirmations: 1, anchor: null }] });
  overview.validators[3].state = "trailing";
  delete overview.status.termEndCause;
  await waitForElement(page, ".tile.highlighted", "on another branch than the tip");
  await waitForElement(page, "#validators .trailing", "1 of 4validator-3");
  await waitForElement(page, "#leader", "in this epoch");
  overview.status.observerTip.height = overview.status.pin.height;
  await waitForElement(page, ".tile.highlighted", /External tip.*behind the validators/);
  overview.status.maxRulesVersion++;
  await waitForElement(page, "#warning", `Activate version ${overview.status.maxRulesVersion}`);
  Object.assign(overview, { isCertifiedKnown: false, isSuperfinalKnown: false, isObserverTipKnown: false });
  Object.assign(overview.status, { syncing: true, certifiedHeight: 0, superfinalHeight: 0, orderedHeight: 90 });
  Object.assign(overview.status.sync, { state: "syncing", stage: "waiting" });
  await waitForElement(page, "#tiles", /Finalized block90.*Superfinal blockunknown.*Pinunknown.*External tipunknown/);
  await waitForElement(page, "#state", "waiting");
}

/**
 * Edits the reply, because a devnet reaches these states only after minutes or under load.
 * @type {PageTest}
 */
async function checkRareStates(page) {
  const overview = await fetchOverview(page);
  await page.route("**/api/overview", (route) => route.fulfill({ json: overview }));
  for (const state of ["backlog", "lagging", "syncing", "stalled"]) {
    overview.status.syncing = state === "syncing" || state === "stalled";
    overview.status.sync.state = state;
    await waitForElement(page, "#state:not(.ready)", state);
  }
  Object.assign(overview.status.sync, { stage: "history_pruned", firstRetainedHeight: 2048 });
  await waitForElement(page, "#state.failed", "history pruned");
  await waitForElement(page, "#identity", "pruned below block 2,048");
}

/** @type {PageTest} */
async function checkMarkupStaysText(page) {
  await checkLookup(page, markup, "<img src=");
  const overview = await fetchOverview(page);
  overview.validators[0].name = markup;
  await page.route("**/api/overview", (route) => route.fulfill({ json: overview }));
  await waitForElement(page, "#validators li", markup);
  assert.equal(await page.locator("img[src=x]").count(), 0);
}

/** @type {PageTest} */
async function checkSplit(page, devnet) {
  await devnet.runCommand("sim", "split", "--fork-depth", "3", "validator-2,validator-3");
  await devnet.runCommand("sim", "mine", "6", "--group", "0");
  await devnet.runCommand("sim", "mine", "4", "--group", "1");
  await waitForElement(page, "#validators .branch-0", "2 of 4, 1 short of a quorumvalidator-0validator-1");
  await waitForElement(page, "#validators .branch-1", "2 of 4, 1 short of a quorumvalidator-2validator-3");
  await waitForElement(page, "#forks .branch-label", "B: 2 validators");
  await waitForElement(page, ".tile.highlighted", "9 blocks below the tip");
  await saveScreenshot(page, "split");
  await devnet.runCommand("sim", "heal");
  await waitForElement(page, "#validators .branch-0", "4 of 4");
  await waitForElement(page, ".tile", "3 blocks below the tip");
}

/**
 * One attestation is fewer than f+1, so the observer does not fetch the minority's branch.
 * @type {PageTest}
 */
async function checkSmallMinority(page, devnet) {
  await devnet.runCommand("sim", "split", "validator-3");
  await devnet.runCommand("sim", "mine", "2", "--group", "1");
  await mineAndPin(page, devnet, 12, "--group", "0");
  await waitForElement(page, "#validators .branch-1", "1 of 4, 2 short of a quorumvalidator-3");
  await waitForElement(page, "#forks .branch-label", "B: 1 validator");
  await saveScreenshot(page, "minority");
  await devnet.runCommand("sim", "heal");
  await mineAndPin(page, devnet, 1);
  await waitForElement(page, "#validators .branch-0", "4 of 4");
}

/** @type {PageTest} */
async function checkDeepReorg(page, devnet) {
  await devnet.runCommand("sim", "reorg", "5");
  await waitForElement(page, "#reorgs .badge", "shallow");
  await mineUntilAnchored(page, devnet);
  await devnet.runCommand("sim", "reorg", "22", "--drop");
  await waitForElement(page, "#reorgs td:has(.deep) + td", /^19$/);
  await waitForElement(page, "#forks .abandoned .marker.old-pin");
  await waitForElement(page, "#forks .abandoned .anchor.orphaned");
  await waitForElement(page, ".tile.highlighted", "anchored only to");
  await waitForElement(page, "#warning", "A deep reorg removed anchors");
  await saveScreenshot(page, "deep-reorg");
  await devnet.runCommand("sim", "reorg", "60");
  await waitForElement(page, "#reorgs td:has(.deep) + td", /^57$/);
  await waitForElement(page, "#forks .axis", /^\+\d+$/);
  await saveScreenshot(page, "omitted-heights");
}

/** @type {PageTest} */
async function checkDeepReorgStaysListed(page, devnet) {
  const { reorgCount } = (await fetchOverview(page)).status.pin;
  for (let addedCount = 1; addedCount <= 9; addedCount++) {
    await devnet.runCommand("sim", "reorg", "5");
    await page.waitForResponse(async (response) => {
      return response.url().endsWith("api/overview") && (await response.json()).status.pin.reorgCount === reorgCount + addedCount;
    });
  }
  await waitForElement(page, "#reorg-count", `of ${reorgCount + 9}`);
  assert.deepEqual(await page.locator("#reorgs td:has(.deep) + td").allInnerTexts(), ["57", "19"]);
}

/**
 * Replaces the reply's validators, because 150 processes do not fit every test machine.
 * @type {PageTest}
 */
async function checkLargeValidatorSet(page) {
  const overview = await fetchOverview(page);
  overview.quorum = 100;
  overview.validators = Array.from({ length: 150 }, (_, index) => ({
    name: `validator-${index}`,
    state: index % 30 === 11 ? "disconnected" : "following",
    branchIndex: index < 105 ? 0 : 1,
    tipHeight: overview.status.pin.height,
  }));
  await page.route("**/api/overview", (route) => route.fulfill({ json: overview }));
  await waitForElement(page, "#validators .branch-0", "101 of 150, a quorum");
  await waitForElement(page, "#validators .disconnected", "5 of 150");
  assert.equal(await page.locator("#validators li").count(), 150);
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "the page scrolls horizontally");
  await saveScreenshot(page, `150-validators-${page.viewportSize()?.width}`);
}

/** @type {PageTest} */
async function checkHiddenPageSendsNothing(page, devnet) {
  await mineAndPin(page, devnet, 1);
  await checkLookup(page, "ab".repeat(32), "is in no finalized block");
  await waitForElement(page, "#state", "ready");
  const requestCount = await page.evaluate(async () => {
    Object.defineProperty(document, "hidden", { value: true });
    const hiddenAt = performance.now();
    await new Promise((resolve) => window.setTimeout(resolve, 3000));
    return performance.getEntriesByType("resource").filter((entry) => entry.startTime > hiddenAt && entry.name.includes("/api/"))
      .length;
  });
  assert.equal(requestCount, 0);
}

/** @type {PageTest} */
async function checkLeaderChange(page, devnet) {
  await waitForElement(page, "#leader", /Leader (validator-\d)Next (?!\1)validator-\dTerm [1-9]/);
  await waitForElement(page, "#validators .leader");
  const { leader = assert.fail("no leader") } = (await fetchOverview(page)).status;
  const browser = page.context().browser() ?? assert.fail("no browser");
  process.kill(devnet.validatorPids[leader], "SIGSTOP");
  await visitPage(browser, devnet.urls[(leader + 1) % devnet.urls.length], async (otherPage) => {
    await waitForElement(
      otherPage,
      "#leader",
      new RegExp(`Leader validator-[^${leader}].*Last term ended (timeout|unreachable): `),
    );
  }).finally(() => process.kill(devnet.validatorPids[leader], "SIGCONT"));
}

/** @type {PageTest} */
async function checkFailures(page, devnet) {
  process.kill(devnet.validatorPids[3], "SIGKILL");
  await waitForElement(page, "#validators .disconnected", "validator-3");
  process.kill(devnet.validatorPids[2], "SIGKILL");
  await waitForElement(page, "#state.failed", "no quorum");
  await waitForElement(page, "#warning", "reaches 2 validators, itself included, and a block needs 3");
  await saveScreenshot(page, "no-quorum");
  process.kill(devnet.validatorPids[0], "SIGKILL");
  await waitForElement(page, "#state", "unreachable");
}

test("the dashboard of a devnet", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const devnet = await startDevnet();
  context.after(devnet.stop);
  await devnet.runCommand("sim", "set", "--paused", "--fork-rate", "0");
  /** @type {(name: string, check: PageTest, options?: BrowserContextOptions) => Promise<void>} */
  const runSubtest = (name, check, options) =>
    context.test(name, () => visitPage(browser, devnet.urls[0], (page) => check(page, devnet), options));

  await runSubtest("shows the tip, the pin, anchors and heights", checkHealthyNetwork);
  await runSubtest("looks up transactions, outputs and loans, and updates an open result", checkLookups);
  await runSubtest("never shows an earlier result under a new query", checkSlowLookup);
  await runSubtest("repeats a lookup after a reload, and dims it while the node is unreachable", checkOpenLookup);
  await runSubtest("shows every latency at 320 px", checkLatencyTableFits, { viewport: { width: 320, height: 640 } });
  await runSubtest("names each state in which the node is behind", checkRareStates);
  await runSubtest("shows no value that the node does not know", checkUnknownValues);
  await runSubtest("is not green while a reply is overdue", checkMissingReply);
  await runSubtest("is not green while loans are refused", checkStalledPin);
  await runSubtest("keeps markup in queries and names as text", checkMarkupStaysText);
  await runSubtest("groups validators by branch during a split", checkSplit);
  await runSubtest("shows a minority on a branch that the node lacks", checkSmallMinority);
  await runSubtest("shows deep reorgs and their orphaned anchors", checkDeepReorg);
  await runSubtest("lists deep reorgs behind many shallow ones", checkDeepReorgStaysListed);
  await runSubtest("fits 150 validators", checkLargeValidatorSet);
  await runSubtest("fits a narrow screen", checkLargeValidatorSet, {
    viewport: { width: 400, height: 800 },
    colorScheme: "dark",
  });
  await runSubtest("sends no request while hidden", checkHiddenPageSendsNothing);
  await runSubtest("shows the leader, and why the last term ended", checkLeaderChange);
  await runSubtest("reports lost validators, a lost quorum and its own node's exit", checkFailures);
});
