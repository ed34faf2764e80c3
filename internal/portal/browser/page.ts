// What a borrower does in the portal's page.

import assert from "node:assert/strict";
import type { Page } from "playwright-core";

import { waitForElement } from "../../node/dashboard/browser/harness.js";

export const clickButton = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).first().click();
export const waitForFigure = (page: Page, name: string, text: string) =>
  waitForElement(page, `[data-figure="${name}"] .value`, new RegExp(`^${text}`));

/** Requires that the running operation ends with the `expected` text, and closes that. */
export async function waitForOutcome(page: Page, expected: RegExp) {
  await waitForElement(page, "#outcome button", "Close");
  assert.match(await page.innerText("#outcome"), expected);
  await clickButton(page, "Close");
}

export async function requireOutcome(page: Page, buttonName: string, expected: RegExp) {
  await clickButton(page, buttonName);
  await waitForOutcome(page, expected);
}

/** Unless `isFinal` is set, `expected` is a text that the page shows while the operation continues. */
export async function submitAmount(page: Page, mode: string, amount: string, expected: RegExp, isFinal = true) {
  await clickButton(page, mode);
  await page.getByLabel("Amount in DUSD").fill(amount);
  await clickButton(page, `${mode} DUSD`);
  await (isFinal ? waitForOutcome(page, expected) : waitForElement(page, "#outcome", expected));
}
