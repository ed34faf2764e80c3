import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";

/** Only ends a stuck test. No test asserts speed. */
export const waitTimeoutMs = 300_000;
export const pollingInterval = 100;

/** Returns the first truthy result of `getValue`. */
export async function waitUntil<Value>(getValue: () => Value | Promise<Value>): Promise<NonNullable<Value>> {
  for (const deadline = Date.now() + waitTimeoutMs; Date.now() < deadline; await setTimeout(pollingInterval)) {
    const value = await getValue();
    if (value) return value;
  }
  assert.fail(`no truthy result in ${waitTimeoutMs} ms from ${getValue.toString()}`);
}
