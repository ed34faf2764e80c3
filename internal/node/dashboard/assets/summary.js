// The header, the row of main values and the reorg table.

/** @import {Overview, Reorg} from "./types.js" */
import { createElement, createTable, setContent } from "./dom.js";
import { findBranchIndex } from "./forks.js";
import { formatCount, formatDuration, formatNumber } from "./format.js";
import { isPinStalled } from "./state.js";

/** The blocks by which the pin may trail the lagged tip before it is highlighted. */
const maxPinDelay = 2;

/** @param {Overview} overview */
export function renderHeader({ status, validators, externalNetwork, version }) {
  const name = validators[status.validatorIndex]?.name ?? "follower";
  const { firstRetainedHeight } = status.sync;
  const history = firstRetainedHeight > 0 ? ` · pruned below block ${formatNumber(firstRetainedHeight)}` : "";
  document.title = `Pinchain: ${name}`;
  setContent(
    "identity",
    `${name} · chain ID ${status.chainId} · epoch ${status.epoch} · ${externalNetwork} · v${version}${history}`,
  );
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
export function renderTiles(overview, rates, receiptLatency) {
  const { status, pinLag } = overview;
  const pinDistance = status.observerTip.height - status.pin.height;
  const pinBranchIndex = findBranchIndex(overview.branches, status.pin.hash);
  let pinNote = `${formatCount(Math.abs(pinDistance), "block")} ${pinDistance < 0 ? "above" : "below"} the tip`;
  if (pinBranchIndex !== 0) pinNote = pinBranchIndex < 0 ? "not in this node’s headers" : "on another branch than the tip";
  const isPinHighlighted = pinBranchIndex !== 0 || pinDistance > pinLag + maxPinDelay || isPinStalled(overview);
  const isAnchorOrphaned = status.anchoredHeight < status.superfinalHeight;
  const superfinalNote = isAnchorOrphaned
    ? `anchored only to ${formatNumber(status.anchoredHeight)}`
    : `${formatCount(status.certifiedHeight - status.superfinalHeight, "block")} behind`;
  const latencyNote =
    receiptLatency.median === undefined ? "no recent receipts" : `median ${formatDuration(receiptLatency.median)}`;
  const peerNote = formatCount(status.externalPeerCount, "external peer");
  const tipValue = overview.isObserverTipKnown ? formatNumber(status.observerTip.height) : "unknown";
  // A quorum had a tip at least pinLag above the pin.
  const isObserverBehind = overview.isObserverTipKnown && overview.isCertifiedKnown && pinDistance < pinLag - maxPinDelay;
  const isTipHighlighted = isObserverBehind || status.externalPeerCount === 0;
  setContent(
    "tiles",
    overview.isCertifiedKnown
      ? createTile("Finalized block", formatNumber(status.certifiedHeight), `${formatNumber(rates.blocks)} blocks/s`)
      : createTile("Finalized block", formatNumber(status.orderedHeight), "no certificate since the start"),
    overview.isSuperfinalKnown
      ? createTile("Superfinal block", formatNumber(status.superfinalHeight), superfinalNote, isAnchorOrphaned)
      : createTile("Superfinal block", "unknown", "until the node is ready"),
    overview.isCertifiedKnown
      ? createTile("Pin", formatNumber(status.pin.height), pinNote, isPinHighlighted)
      : createTile("Pin", "unknown", "until the first certificate"),
    createTile("External tip", tipValue, isObserverBehind ? `behind the validators, ${peerNote}` : peerNote, isTipHighlighted),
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
  setContent(
    "reorg-count",
    reorgs.length < reorgCount ? `${reorgs.length} of ${formatNumber(reorgCount)}: the latest, and the last deep ones` : "",
  );
  if (reorgs.length === 0) {
    const text = status.syncing ? "Not available while the node refuses reads." : "The pin has never switched branch.";
    setContent("reorgs", createElement("p", { class: "note" }, text));
    return;
  }
  setContent(
    "reorgs",
    createTable(["Kind", "Depth", "Local block", "Fork point", "Old pin", "New pin"], reorgs.toReversed().map(createReorgCells)),
  );
}
