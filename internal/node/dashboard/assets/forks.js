// Draws the external chain: one column for each listed height, and one lane for each branch.

/** @import {Block, Branch, Overview} from "./types.js" */
import { createSvgElement, getElement, setContent } from "./dom.js";
import { formatBranchName, formatCount } from "./format.js";

// Lengths are in CSS pixels.
const minColumnWidth = 30;
const laneHeight = 66;
const blockSize = 20;
const margin = { left: 24, right: 130, top: 40, bottom: 50 };
const digitWidth = 7;

/**
 * @typedef {object} Layout
 * @property {number[]} heights The heights that have a column, ascending.
 * @property {number} columnWidth
 * @property {(height: number) => number} getX
 * @property {(branchIndex: number) => number} getY
 * @property {number} width
 * @property {number} height
 */

/** @param {Branch} branch */
const getTip = (branch) => branch.blocks[branch.blocks.length - 1];

/** @type {(branches: Branch[], blockHash: string) => number} */
export function findBranchIndex(branches, blockHash) {
  return branches.findIndex((branch) => branch.blocks.some((block) => block.hash === blockHash));
}

/**
 * Returns the lane of each branch, below its parent's. Branches share a lane if their heights do not overlap.
 * @param {Branch[]} branches
 * @param {number[]} validatorCounts A branch with validators has a label, which takes the rest of its lane.
 */
function assignLanes(branches, validatorCounts) {
  /** @type {{lane: number, first: number, last: number}[]} */
  const spans = [];
  for (const [index, branch] of branches.entries()) {
    const first = branch.fork?.height ?? 0;
    const last = index === 0 || validatorCounts[index] > 0 ? Infinity : getTip(branch).height;
    const overlapping = spans.filter((span) => span.first < last && first < span.last);
    let lane = branch.fork ? spans[findBranchIndex(branches, branch.fork.hash)].lane + 1 : 0;
    while (overlapping.some((span) => span.lane === lane)) lane++;
    spans.push({ lane, first, last });
  }
  return spans.map((span) => span.lane);
}

/** @type {(branches: Branch[], lanes: number[], availableWidth: number) => Layout} */
function computeLayout(branches, lanes, availableWidth) {
  const heights = [...new Set(branches.flatMap((branch) => branch.blocks.map((block) => block.height)))].sort((a, b) => a - b);
  const columnByHeight = new Map();
  let lastColumn = 0;
  for (const [index, height] of heights.entries()) {
    if (index > 0) lastColumn += Math.min(height - heights[index - 1], 2); // Omitted heights take one empty column.
    columnByHeight.set(height, lastColumn);
  }
  const columnWidth = Math.max(
    Math.floor((availableWidth - margin.left - margin.right) / Math.max(lastColumn, 1)),
    minColumnWidth,
  );
  return {
    heights,
    columnWidth,
    getX: (height) => margin.left + columnByHeight.get(height) * columnWidth,
    getY: (branchIndex) => margin.top + lanes[branchIndex] * laneHeight,
    width: margin.left + lastColumn * columnWidth + margin.right,
    height: margin.top + Math.max(...lanes, 1) * laneHeight + margin.bottom,
  };
}

/** @param {Layout} layout */
function drawAxis(layout) {
  const elements = [];
  let previousX = Infinity;
  for (const height of layout.heights.toReversed()) {
    const x = layout.getX(height);
    if (previousX - x < (String(height).length + 1) * digitWidth) continue;
    previousX = x;
    elements.push(
      createSvgElement("path", { class: "grid", d: `M${x} ${margin.top}V${layout.height - 18}` }),
      createSvgElement("text", { class: "axis", x, y: layout.height - 4 }, String(height)),
    );
  }
  return elements;
}

/** @type {(branches: Branch[], branchIndex: number, layout: Layout) => SVGElement[]} */
function drawLinks(branches, branchIndex, layout) {
  const { fork, blocks } = branches[branchIndex];
  const y = layout.getY(branchIndex);
  const elements = blocks.slice(1).flatMap((block, index) => {
    const [startX, endX] = [layout.getX(blocks[index].height), layout.getX(block.height)];
    const omittedCount = block.height - blocks[index].height - 1;
    const link = createSvgElement("path", { class: omittedCount > 0 ? "link omitted" : "link", d: `M${startX} ${y}H${endX}` });
    if (omittedCount === 0) return [link];
    return [link, createSvgElement("text", { class: "axis", x: (startX + endX) / 2, y: y - 7 }, `+${omittedCount}`)];
  });
  if (fork) {
    const forkY = layout.getY(findBranchIndex(branches, fork.hash));
    const [forkX, endX] = [layout.getX(fork.height), layout.getX(blocks[0].height)];
    const x = (forkX + endX) / 2;
    elements.push(createSvgElement("path", { class: "link", d: `M${forkX} ${forkY}H${x - 5}q5 0 5 5V${y - 5}q0 5 5 5H${endX}` }));
  }
  return elements;
}

/**
 * Returns the CSS class and the text of the marker above `block`, if it has one.
 * @type {(block: Block, overview: Overview) => [string, string] | undefined}
 */
function selectMarker(block, { status, reorgs }) {
  if (block.hash === status.pin.hash) return ["pin", block.hash === status.observerTip.hash ? "pin, tip" : "pin"];
  if (block.hash === status.observerTip.hash) return ["tip", "tip"];
  if (block.confirmations === 0 && reorgs.some((reorg) => reorg.oldPin.hash === block.hash)) return ["old-pin", "old pin"];
}

/** @type {(className: string, text: string) => SVGElement} */
function drawMarker(className, text) {
  const width = text.length * 6 + 12;
  return createSvgElement(
    "g",
    { class: `marker ${className}` },
    createSvgElement("rect", { x: -width / 2, y: -34, width, height: 17, rx: 4 }),
    createSvgElement("path", { d: "M-5 -18h10l-5 6z" }),
    createSvgElement("text", { y: -22 }, text),
  );
}

/**
 * Returns the shapes of `block` around the origin.
 * @type {(block: Block, overview: Overview, layout: Layout) => SVGElement[]}
 */
function drawBlock(block, overview, layout) {
  const { confirmations, anchor } = block;
  let depthClass = confirmations > 0 ? "pinned" : "unpinned";
  if (confirmations >= overview.confirmationDepth) depthClass = "confirmed";
  const square = { x: -blockSize / 2, y: -blockSize / 2, width: blockSize, height: blockSize, rx: 4 };
  const elements = [createSvgElement("rect", { class: `block ${depthClass}`, ...square })];
  const tooltip = [`Block ${block.height}, ${formatCount(confirmations, "confirmation")} at the pin`, block.hash.slice(2)];
  const marker = selectMarker(block, overview);
  if (marker) elements.push(drawMarker(...marker));
  if (anchor) {
    const digits = String(anchor.localHeight);
    const maxLength = Math.floor(layout.columnWidth / digitWidth);
    const label = digits.length > maxLength ? `…${digits.slice(1 - maxLength)}` : digits;
    tooltip.push(`${anchor.orphaned ? "Orphaned anchor" : "Anchor"} of local block ${digits}`, anchor.txid.slice(2));
    elements.push(
      createSvgElement("path", { class: anchor.orphaned ? "anchor orphaned" : "anchor", d: "M0 -6l6 6-6 6-6-6z" }),
      createSvgElement("text", { class: "anchor-label", y: 23 }, label),
    );
  }
  return [createSvgElement("title", {}, tooltip.join("\n")), ...elements];
}

/** @type {(overview: Overview, branchIndex: number, validatorCount: number, layout: Layout) => SVGElement} */
function drawBranch(overview, branchIndex, validatorCount, layout) {
  const branch = overview.branches[branchIndex];
  const y = layout.getY(branchIndex);
  const elements = drawLinks(overview.branches, branchIndex, layout);
  for (const block of branch.blocks) {
    const transform = `translate(${layout.getX(block.height)} ${y})`;
    elements.push(createSvgElement("g", { transform }, ...drawBlock(block, overview, layout)));
  }
  if (validatorCount > 0) {
    const label = `${formatBranchName(branchIndex)}: ${formatCount(validatorCount, "validator")}`;
    const members = overview.validators.filter((member) => member.state === "following" && member.branchIndex === branchIndex);
    const tipHeight = Math.max(...members.map((member) => member.tipHeight));
    const x = layout.getX(getTip(branch).height) + blockSize - 4;
    elements.push(createSvgElement("text", { class: "branch-label", x, y: y + 4 }, label));
    if (tipHeight < getTip(branch).height) {
      elements.push(createSvgElement("text", { class: "branch-label", x, y: y + 18 }, `at height ${tipHeight}`));
    }
  }
  const colorClass = branchIndex === 0 || validatorCount > 0 ? `branch-${branchIndex}` : "abandoned";
  return createSvgElement("g", { class: `branch ${colorClass}` }, ...elements);
}

/** @param {Overview} overview */
export function renderForks(overview) {
  const following = overview.validators.filter((validator) => validator.state === "following");
  const validatorCounts = overview.branches.map(
    (_, index) => following.filter(({ branchIndex }) => branchIndex === index).length,
  );
  const layout = computeLayout(
    overview.branches,
    assignLanes(overview.branches, validatorCounts),
    getElement("forks").clientWidth,
  );
  // Later branches are painted first, so that the block at each fork covers the link that leaves it.
  const branches = validatorCounts.map((count, index) => drawBranch(overview, index, count, layout)).reverse();
  const pinText = overview.isCertifiedKnown ? ` and the pin at ${overview.status.pin.height}` : "";
  const description = `The tip is at height ${overview.status.observerTip.height}${pinText}`;
  const attributes = { width: layout.width, height: layout.height, role: "img", "aria-label": description };
  setContent("forks", createSvgElement("svg", attributes, ...drawAxis(layout), ...branches));
  setContent("confirmed-label", `${overview.confirmationDepth} or more confirmations at the pin`);
}
