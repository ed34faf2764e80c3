/** @import {Overview} from "./types.js" */
import { createElement, setContent } from "./dom.js";
import { formatNumber } from "./format.js";

/** @type {Record<string, string>} */
const descriptionByCause = {
  timeout: "no block was finalized in time",
  transaction: "the leader omitted a transaction",
  pin: "the leader omitted a certified pin",
  anchor: "the leader omitted a deep anchor",
  change: "the leader omitted a signed network change",
  invalid: "the leader signed an invalid or second proposal",
  unreachable: "the leader was not connected",
  resigned: "the leader ended it",
  planned: "it reached its duration",
  unknown: "a quorum complained before this node",
};

/** @param {Overview} overview */
export function renderLeader({ status, validators }) {
  const { term, leader, nextLeader, termEndCause } = status;
  if (term === undefined || leader === undefined || nextLeader === undefined) {
    setContent("leader", createElement("span", { class: "note" }, "This node does not know the leader."));
    return;
  }
  const items = [
    ["Leader", validators[leader].name],
    ["Next", validators[nextLeader].name],
    ["Term", formatNumber(term)],
    [
      "Last term ended",
      termEndCause ? `${termEndCause}: ${descriptionByCause[termEndCause]}` : "none that this node has seen in this epoch",
    ],
  ];
  setContent(
    "leader",
    ...items.map(([label, value]) => createElement("span", {}, createElement("span", { class: "note" }, `${label} `), value)),
  );
}
