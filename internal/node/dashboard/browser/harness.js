// Drives a headless Chromium. CHROMIUM overrides its path, and SCREENSHOT_DIRECTORY makes the tests save screenshots.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { chromium } from "playwright-core";

/** @import {Browser, BrowserContextOptions, Page} from "playwright-core" */

/** Only ends a stuck test. No test asserts speed. */
const waitTimeoutMs = 120_000;

export function launchBrowser() {
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  // The resolver rule keeps the browser's own background requests on this machine.
  const args = ["--disable-gpu", "--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"];
  return chromium.launch({ executablePath, args });
}

/**
 * Runs `usePage` on the page at `url`, and fails on a script error, a policy violation or a request to another origin.
 * @type {(browser: Browser, url: string, usePage: (page: Page) => Promise<void>, options?: BrowserContextOptions) => Promise<void>}
 */
export async function visitPage(browser, url, usePage, options = {}) {
  const page = await browser.newPage({ viewport: { width: 1280, height: 720 }, ...options });
  page.setDefaultTimeout(waitTimeoutMs);
  /** @type {string[]} */
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => {
    if (message.type() === "error" && !/\/(api\/|rpc$)/.test(message.location().url)) problems.push(message.text());
  });
  page.on("request", (request) => {
    if (new URL(request.url()).origin !== url) problems.push(`request to ${request.url()}`);
  });
  try {
    await page.goto(url);
    await usePage(page);
  } finally {
    await page.close();
    assert.deepEqual(problems, []);
  }
}

/** @type {(page: Page, selector: string, text?: string | RegExp) => Promise<void>} */
export function waitForElement(page, selector, text) {
  return page.locator(selector, { hasText: text }).first().waitFor();
}

/** @type {(page: Page, name: string) => Promise<void>} */
export async function saveScreenshot(page, name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  // Hiding the caret would inject a style, which the page's policy refuses.
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`), fullPage: true, caret: "initial" });
}
