// Derives recent quantiles from the node's cumulative histograms, as Prometheus would.

/** @import {Histogram, Latencies} from "./types.js" */
import { createElement, createTable, setContent } from "./dom.js";
import { formatDuration } from "./format.js";

const windowMs = 60_000;
/** A shorter window holds too few blocks for a quantile. */
const minWindowMs = 20_000;
const labelByStage = {
  verified: "Proposed to verified",
  finalized: "Verified to finalized",
  executed: "Finalized to executed",
  certified: "Executed to certified",
};

/** @typedef {{median?: number, p99?: number}} Quantiles In seconds; absent without observations. */
/** @typedef {{period: string, receipt: Quantiles, stages: [label: string, quantiles: Quantiles][]}} LatencySummary */

/**
 * Returns the quantiles of the observations that `latest` has and `earlier` lacks, interpolated within their buckets.
 * @type {(bucketSeconds: number[], latest: Histogram, earlier?: Histogram) => Quantiles}
 */
function computeQuantiles(bucketSeconds, latest, earlier) {
  const totalCount = latest.count - (earlier?.count ?? 0);
  if (totalCount <= 0) return {};
  const bounds = [0, ...bucketSeconds];
  const counts = [0, ...latest.cumulativeCounts.map((count, index) => count - (earlier?.cumulativeCounts[index] ?? 0))];
  /** @param {number} rank */
  const interpolateRank = (rank) => {
    const index = counts.findIndex((count) => count >= rank);
    if (index < 0) return bounds.at(-1);
    const fraction = (rank - counts[index - 1]) / (counts[index] - counts[index - 1]);
    return bounds[index - 1] + fraction * (bounds[index] - bounds[index - 1]);
  };
  return { median: interpolateRank(0.5 * totalCount), p99: interpolateRank(0.99 * totalCount) };
}

/** Keeps the histograms of the last minute. */
export class LatencyWindow {
  /** @type {{timeMs: number, latencies: Latencies}[]} */
  #samples = [];

  /**
   * Returns the summary since the oldest kept sample or, while that is too recent, since the start of the node.
   * @type {(timeMs: number, latencies: Latencies) => LatencySummary}
   */
  addSample(timeMs, latencies) {
    this.#samples = this.#samples.filter((sample) => {
      return sample.latencies.startMs === latencies.startMs && sample.timeMs < timeMs && sample.timeMs >= timeMs - windowMs;
    });
    const oldest = this.#samples.find((sample) => sample.timeMs <= timeMs - minWindowMs);
    this.#samples.push({ timeMs, latencies });
    const { bucketSeconds, receipt, stages } = latencies;
    return {
      period: oldest ? `last ${Math.round((timeMs - oldest.timeMs) / 1000)} s` : "since the node started",
      receipt: computeQuantiles(bucketSeconds, receipt, oldest?.latencies.receipt),
      stages: Object.entries(labelByStage).map(([stage, label]) => {
        return [label, computeQuantiles(bucketSeconds, stages[stage], oldest?.latencies.stages[stage])];
      }),
    };
  }
}

/** @param {LatencySummary} summary */
export function renderLatency({ period, receipt, stages }) {
  /** @type {typeof stages} */
  const entries = [...stages, ["Submission to receipt", receipt]];
  const maxSeconds = Math.max(Number.MIN_VALUE, ...entries.map(([, { p99 }]) => p99 ?? 0));
  /** @type {(className: string, seconds?: number) => HTMLElement} */
  const createBar = (className, seconds = 0) => {
    const bar = createElement("i", { class: className });
    bar.style.width = `${(100 * seconds) / maxSeconds}%`;
    return bar;
  };
  const rows = entries.map(([label, { median, p99 }]) => {
    const bars = createElement("div", { class: "range" }, createBar("p99", p99), createBar("median", median));
    return [label, bars, formatDuration(median), formatDuration(p99)];
  });
  setContent("latency", createTable(["Stage", "", "Median", "p99"], rows));
  setContent("latency-period", `on this node, ${period}`);
}
