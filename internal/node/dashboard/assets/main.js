/** @import {Overview} from "./types.js" */
import { describeError, fetchJson, startPolling } from "./api.js";
import { renderForks } from "./forks.js";
import { LatencyWindow, renderLatency } from "./latency.js";
import { renderLeader } from "./leader.js";
import { connectLookupForm } from "./lookup.js";
import { renderNodeState, renderStates } from "./state.js";
import { renderHeader, renderReorgs, renderTiles } from "./summary.js";
import { computeRates, renderThroughput } from "./throughput.js";
import { renderValidators } from "./validators.js";

const rateWindowSeconds = 10;
/** A reply takes up to a second while a validator does not report its tip. */
const replyTimeoutMs = 2000;
const latencyWindow = new LatencyWindow();

/** @param {Overview} overview */
function renderOverview(overview) {
  const latency = latencyWindow.addSample(overview.status.clockMs, overview.latencies);
  renderHeader(overview);
  renderNodeState(overview);
  renderTiles(overview, computeRates(overview.throughput.slice(-rateWindowSeconds)), latency.receipt);
  renderForks(overview);
  renderLeader(overview);
  renderValidators(overview);
  renderReorgs(overview);
  renderThroughput(overview.throughput);
  renderLatency(latency);
}

/** @param {unknown} error */
function renderFailure(error) {
  const warning = `The node does not answer, so these values are old: ${describeError(error)}`;
  renderStates([{ label: "unreachable", severity: "failed", warning }]);
}

async function refreshOverview() {
  const timer = setTimeout(renderFailure, replyTimeoutMs, `no reply in ${replyTimeoutMs} ms`);
  await fetchJson("api/overview")
    .finally(() => clearTimeout(timer))
    .then(renderOverview, renderFailure);
}

connectLookupForm();
startPolling(refreshOverview);
