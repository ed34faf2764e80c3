// The header, the warnings, the row of main values and the reorg table.

/** @import {Overview, Reorg} from "./types.js" */
import { createElement, createTable, getElement, setContent } from "./dom.js";
import { formatCount, formatDuration, formatNumber } from "./format.js";

/** The blocks by which the pin may trail the lagged tip before it is highlighted. */
const maxPinDelay = 2;

/** @type {(state: "ready" | "syncing" | "unreachable", warnings: string[]) => void} */
export function renderState(state, warnings) {
  setContent("state", state);
  setContent("warning", warnings.join("\n"));
  getElement("state").className = `badge ${state}`;
  getElement("warning").hidden = warnings.length === 0;
  getElement("overview").classList.toggle("stale", state !== "ready");
}

/** @param {Overview} overview */
function listWarnings({ status, throughputError }) {
  const warnings = [];
  if (status.syncing) {
    warnings.push(
      `This node is catching up or cut off, so these values may be old. It has executed ${status.executedHeight} of ` +
        `${status.orderedHeight} finalized blocks, and indexed ${status.observerTip.height} of ${status.observerHeaderHeight} external blocks. ` +
        `Stage: ${status.sync.stage}${status.sync.secondsLeft === null ? "" : `, ${status.sync.secondsLeft} s left`}.`,
    );
  } else if (status.anchorPublisher.balance === 0) {
    warnings.push(`The anchor wallet is empty. Fund ${status.anchorPublisher.address} on the external chain.`);
  }
  if (status.anchoredHeight < status.superfinalHeight) {
    warnings.push("A deep reorg removed anchors, and may have removed credited deposits. Superfinal blocks stay superfinal.");
  }
  if (status.externalPeerCount === 0) warnings.push("This node reaches none of its external peers.");
  if (status.anchorConflictCount > 0) warnings.push("A certified anchor contradicts this chain. See pin_getAnchorConflicts.");
  if (throughputError) warnings.push(`Throughput is not available: ${throughputError}`);
  return warnings;
}

/** @param {Overview} overview */
export function renderHeader(overview) {
  const { status, validators, externalNetwork, version } = overview;
  const name = validators[status.validatorIndex]?.name ?? "follower";
  document.title = `Pinchain: ${name}`;
  setContent("identity", `${name} · chain ID ${status.chainId} · ${externalNetwork} · v${version}`);
  renderState(status.syncing ? "syncing" : "ready", listWarnings(overview));
}

/** @type {(label: string, value: string, note: string, isHighlighted?: boolean) => HTMLElement} */
function createTile(label, value, note, isHighlighted = false) {
  const children = [
    createElement("dt", {}, label),
    createElement("dd", { class: "value" }, value),
    createElement("dd", { class: "note" }, note),
  ];
  return createElement("div", { class: isHighlighted ? "tile highlighted" : "tile" }, ...children);
}

/**
 * @param {Overview} overview
 * @param {{blocks: number, transactions: number, queries: number}} rates Per second.
 * @param {{median?: number, p99?: number}} receiptLatency In seconds.
 */
export function renderTiles({ status, pinLag }, rates, receiptLatency) {
  const pinDistance = status.observerTip.height - status.pin.height;
  const pinNote = `${formatCount(Math.abs(pinDistance), "block")} ${pinDistance < 0 ? "above" : "below"} the tip`;
  const isAnchorOrphaned = status.anchoredHeight < status.superfinalHeight;
  const superfinalNote = isAnchorOrphaned
    ? `anchored only to ${formatNumber(status.anchoredHeight)}`
    : `${formatCount(status.certifiedHeight - status.superfinalHeight, "block")} behind`;
  const latencyNote =
    receiptLatency.median === undefined ? "no recent receipts" : `median ${formatDuration(receiptLatency.median)}`;
  const peerNote = formatCount(status.externalPeerCount, "external peer");
  setContent(
    "tiles",
    createTile("Finalized block", formatNumber(status.certifiedHeight), `${formatNumber(rates.blocks)} blocks/s`),
    createTile("Superfinal block", formatNumber(status.superfinalHeight), superfinalNote, isAnchorOrphaned),
    createTile("Pin", formatNumber(status.pin.height), pinNote, pinDistance > pinLag + maxPinDelay),
    createTile("External tip", formatNumber(status.observerTip.height), peerNote, status.externalPeerCount === 0),
    createTile("Transactions/s", formatNumber(rates.transactions), `${formatNumber(rates.queries)} queries/s`),
    createTile("Receipt p99", formatDuration(receiptLatency.p99), latencyNote),
  );
}

/** @param {Reorg} reorg */
function createReorgCells({ deep, depth, localHeight, forkPoint, oldPin, newPin }) {
  const badge = deep
    ? createElement("span", { class: "badge deep", title: "Credited deposits and anchors may be gone" }, "deep")
    : createElement("span", { class: "badge", title: "No credited deposit or anchor was removed" }, "shallow");
  return [badge, ...[depth, localHeight, forkPoint.height, oldPin.height, newPin.height].map(formatNumber)];
}

/** @param {Overview} overview */
export function renderReorgs({ reorgs, status }) {
  const { reorgCount } = status.pin;
  setContent("reorg-count", reorgs.length < reorgCount ? `last ${reorgs.length} of ${formatNumber(reorgCount)}` : "");
  if (reorgs.length === 0) {
    const text = status.syncing ? "Not available while the node is syncing." : "The pin has never switched branch.";
    setContent("reorgs", createElement("p", { class: "note" }, text));
    return;
  }
  setContent(
    "reorgs",
    createTable(["Kind", "Depth", "Local block", "Fork point", "Old pin", "New pin"], reorgs.toReversed().map(createReorgCells)),
  );
}
