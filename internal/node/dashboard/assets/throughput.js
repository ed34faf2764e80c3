/** @import {ThroughputSample} from "./types.js" */
import { createSvgElement, getElement, setContent } from "./dom.js";
import { formatCount, formatNumber } from "./format.js";

const chartSeconds = 60;
// Lengths are in CSS pixels.
const plot = { left: 44, top: 8, height: 140, bottom: 20 };

/**
 * Returns the mean of each count per second.
 * @param {ThroughputSample[]} samples
 */
export function computeRates(samples) {
  /** @param {keyof ThroughputSample} key */
  const computeMean = (key) => samples.reduce((sum, sample) => sum + sample[key], 0) / Math.max(samples.length, 1);
  return { blocks: computeMean("blockCount"), transactions: computeMean("transactionCount"), queries: computeMean("queryCount") };
}

/**
 * Returns the lowest even multiple of a power of ten that is at least `value`.
 * @param {number} value
 */
function computeAxisLimit(value) {
  const step = 2 * 10 ** Math.floor(Math.log10(value));
  return Math.ceil(value / step) * step;
}

/** @param {ThroughputSample[]} samples */
export function renderThroughput(samples) {
  const width = getElement("throughput").clientWidth;
  const height = plot.top + plot.height + plot.bottom;
  const limit = computeAxisLimit(Math.max(1, ...samples.map((sample) => sample.transactionCount)));
  /** @param {number} count */
  const getY = (count) => plot.top + plot.height * (1 - count / limit);
  const barWidth = Math.max((width - plot.left) / chartSeconds, 1);
  const axis = [0, limit / 2, limit].flatMap((count) => [
    createSvgElement("path", { class: "grid", d: `M${plot.left} ${getY(count)}H${width}` }),
    createSvgElement("text", { class: "axis end", x: plot.left - 6, y: getY(count) + 4 }, formatNumber(count)),
  ]);
  axis.push(
    createSvgElement("text", { class: "axis start", x: plot.left, y: height - 4 }, `${chartSeconds} s earlier`),
    createSvgElement("text", { class: "axis end", x: width, y: height - 4 }, "latest block"),
  );
  const bars = samples.map(({ transactionCount, blockCount }, index) => {
    const [x, y] = [width - (samples.length - index) * barWidth, getY(transactionCount)];
    const tooltip = `${formatCount(transactionCount, "transaction")} in ${formatCount(blockCount, "block")}`;
    return createSvgElement(
      "rect",
      { class: "bar", x, y, width: barWidth - 1, height: getY(0) - y },
      createSvgElement("title", {}, tooltip),
    );
  });
  const attributes = { width, height, role: "img", "aria-label": "Transactions in each second" };
  setContent("throughput", createSvgElement("svg", attributes, ...axis, ...bars));
}
