import assert from "node:assert/strict";
import { test } from "node:test";
import { LatencyWindow } from "../assets/latency.js";

/** @type {(startMs: number, cumulativeCounts: number[]) => import("../assets/types.js").Latencies} */
function buildLatencies(startMs, cumulativeCounts) {
  const histogram = { count: cumulativeCounts[1], cumulativeCounts };
  const stages = { verified: histogram, finalized: histogram, executed: histogram, certified: histogram };
  return { startMs, bucketSeconds: [1, 3], receipt: histogram, stages };
}

test("quantiles cover the last minute of one process", () => {
  const latencyWindow = new LatencyWindow();
  assert.deepEqual(latencyWindow.addSample(0, buildLatencies(0, [100, 100])).receipt, { median: 0.5, p99: 0.99 });
  assert.deepEqual(latencyWindow.addSample(30_000, buildLatencies(0, [100, 200])).receipt, { median: 2, p99: 2.98 });
  assert.deepEqual(latencyWindow.addSample(61_000, buildLatencies(0, [100, 200])).receipt, {});
  const afterRestart = latencyWindow.addSample(63_000, buildLatencies(62_000, [10, 10]));
  assert.equal(afterRestart.period, "since the node started");
  assert.equal(afterRestart.receipt.median, 0.5);
});
