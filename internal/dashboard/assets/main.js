/** @import {Overview} from "./types.js" */
import { describeError, fetchJson } from "./api.js";
import { renderForks } from "./forks.js";
import { LatencyWindow, renderLatency } from "./latency.js";
import { connectLookupForm } from "./lookup.js";
import { renderHeader, renderReorgs, renderState, renderTiles } from "./summary.js";
import { computeRates, renderThroughput } from "./throughput.js";
import { renderValidators } from "./validators.js";

const pollIntervalMs = 1000;
const rateWindowSeconds = 10;
const latencyWindow = new LatencyWindow();

/** @param {Overview} overview */
function renderOverview(overview) {
  const latency = latencyWindow.addSample(overview.status.clockMs, overview.latencies);
  renderHeader(overview);
  renderTiles(overview, computeRates(overview.throughput.slice(-rateWindowSeconds)), latency.receipt);
  renderForks(overview);
  renderValidators(overview);
  renderReorgs(overview);
  renderThroughput(overview.throughput);
  renderLatency(latency);
}

/** @param {unknown} error */
function renderFailure(error) {
  renderState("unreachable", [`The node does not answer, so these values are old: ${describeError(error)}`]);
}

/** A hidden page sends no request. */
async function pollOverview() {
  try {
    if (!document.hidden) await fetchJson("api/overview").then(renderOverview, renderFailure);
  } finally {
    setTimeout(pollOverview, pollIntervalMs);
  }
}

connectLookupForm();
pollOverview();
