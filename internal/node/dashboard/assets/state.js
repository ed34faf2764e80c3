// The badge and the warnings.

/** @import {Overview} from "./types.js" */
/** @typedef {"ready" | "degraded" | "syncing" | "failed"} Severity */
/** @typedef {{label: string, severity: Severity, warning: string}} State */
import { getElement, setContent } from "./dom.js";
import { formatCount, formatNumber } from "./format.js";

/** @param {Overview} overview */
export function isPinStalled({ lending }) {
  return lending.pinAgeSeconds > lending.maxPinAgeSeconds;
}

/**
 * Returns the reason for which the node refuses reads.
 * @type {(overview: Overview) => State}
 */
function getUnreadyState({ status, quorum }) {
  const { state, stage, secondsLeft } = status.sync;
  const reachedCount = status.validatorPeerCount + 1;
  if (stage === "history_pruned") {
    const warning =
      "This node cannot catch up: its peers have pruned its next block. Connect it to a node that keeps all history.";
    return { label: "history pruned", severity: "failed", warning };
  }
  if (status.validatorIndex >= 0 && reachedCount < quorum) {
    const warning =
      `This node reaches ${formatCount(reachedCount, "validator")}, itself included, and a block needs ${quorum}. ` +
      "The others are down, or this node is cut off, so these values may be old.";
    return { label: "no quorum", severity: "failed", warning };
  }
  if (state === "stalled") {
    const warning = `No new block arrives, so these values may be old. Fewer than ${quorum} validators vote, or this node is cut off.`;
    return { label: "stalled", severity: "failed", warning };
  }
  if (stage === "waiting") {
    const warning = "This node has no block to execute, and no quorum confirms that it is current, so these values may be old.";
    return { label: "waiting", severity: "syncing", warning };
  }
  const warning =
    `This node is catching up or cut off, so these values may be old. It has executed ${status.executedHeight} of ` +
    `${status.orderedHeight} finalized blocks, and indexed ${status.observerTip.height} of ${status.observerHeaderHeight} external blocks. ` +
    `Stage: ${stage}${secondsLeft === null ? "" : `, ${secondsLeft} s left`}.`;
  return { label: "syncing", severity: "syncing", warning };
}

/**
 * Returns the conditions that refuse or delay transactions at a node that answers reads, most severe first.
 * @type {(overview: Overview) => State[]}
 */
function listDegradedStates(overview) {
  const { status, lending } = overview;
  const pinWarning =
    `The pin has not moved for ${formatNumber(lending.pinAgeSeconds)} s, so contracts see an old external chain.` +
    (lending.isDeployed
      ? ` Dolmen Lend refuses claims, loans and releases after ${formatNumber(lending.maxPinAgeSeconds)} s.`
      : "");
  const backlog = formatCount(status.orderedHeight - status.executedHeight, "block");
  /** @type {[isPresent: boolean, label: string, warning: string][]} */
  const conditions = [
    [status.sync.state === "backlog", "backlog", `Execution is ${backlog} behind ordering, so receipts are delayed.`],
    [status.sync.state === "lagging", "lagging", "This node executes blocks after most validators, so its receipts are late."],
    [isPinStalled(overview), "pin stalled", pinWarning],
    [lending.error !== "", "lending unknown", `The state of the pin or of Dolmen Lend is not available: ${lending.error}`],
    [lending.isPaused, "lending paused", "Dolmen Lend is paused, and refuses loans."],
    [lending.isPriceStale, "price stale", "Dolmen Lend has no recent price, and refuses loans."],
  ];
  return conditions.filter(([isPresent]) => isPresent).map(([, label, warning]) => ({ label, severity: "degraded", warning }));
}

/**
 * Returns the warnings that do not change the badge.
 * @param {Overview} overview
 */
function listOtherWarnings({ status, throughputError }) {
  const warnings = [];
  if (!status.syncing && status.validatorIndex >= 0 && status.anchorPublisher.balance === 0) {
    const { address, keyReplaced } = status.anchorPublisher;
    const action = keyReplaced
      ? "Its key was replaced, so make the current key the key_file."
      : `Fund ${address} on the external chain.`;
    warnings.push(`The anchor wallet is empty. ${action}`);
  }
  if (status.anchoredHeight < status.superfinalHeight) {
    warnings.push("A deep reorg removed anchors, and may have removed credited deposits. Superfinal blocks stay superfinal.");
  }
  if (status.externalPeerCount === 0) warnings.push("This node reaches none of its external peers.");
  if (status.anchorConflictCount > 0) warnings.push("A certified anchor contradicts this chain. See pin_getAnchorConflicts.");
  if (status.rulesVersion < status.maxRulesVersion) {
    warnings.push(`Rules version ${status.rulesVersion} has known bugs. Activate version ${status.maxRulesVersion} by a change.`);
  }
  if (throughputError) warnings.push(`Throughput is not available: ${throughputError}`);
  return warnings;
}

/**
 * The badge shows the first of `states`, or "ready".
 * @type {(states: State[], otherWarnings?: string[]) => void}
 */
export function renderStates(states, otherWarnings = []) {
  const { label, severity } = states[0] ?? { label: "ready", severity: "ready" };
  const warnings = [...states.map((state) => state.warning), ...otherWarnings];
  setContent("state", label);
  setContent("warning", warnings.join("\n"));
  getElement("state").className = `badge ${severity}`;
  getElement("warning").hidden = warnings.length === 0;
  document.body.classList.toggle("stale", severity === "syncing" || severity === "failed");
}

/** @param {Overview} overview */
export function renderNodeState(overview) {
  renderStates(overview.status.syncing ? [getUnreadyState(overview)] : listDegradedStates(overview), listOtherWarnings(overview));
}
