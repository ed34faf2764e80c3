/** @import {Overview, Validator} from "./types.js" */
import { createElement, setContent } from "./dom.js";
import { formatBranchName } from "./format.js";

/** A larger set is drawn as numbered squares, with the names in tooltips. */
const maxNamedValidators = 16;

const labelByState = {
  unknown: "Branch unknown to this node",
  trailing: "Below the other validators of their branch",
  behind: "On the pinned chain, below the pin",
  disconnected: "Not connected to this node",
};

/** @type {(overview: Overview, validator: Validator) => HTMLElement} */
function createValidator({ validators, status }, validator) {
  const index = validators.indexOf(validator);
  const [isSelf, isLeader] = [index === status.validatorIndex, index === status.leader];
  const details = [`${validator.name}, index ${index}`];
  if (isSelf) details.push("this node");
  if (isLeader) details.push("the leader");
  if (validator.tipHeight > 0) details.push(`tip at height ${validator.tipHeight}`);
  const text = validators.length <= maxNamedValidators ? validator.name : String(index);
  return createElement("li", { class: `${isSelf ? "self" : ""} ${isLeader ? "leader" : ""}`, title: details.join(", ") }, text);
}

/** @param {Overview} overview */
export function renderValidators(overview) {
  const { validators, quorum } = overview;
  const branchGroups = overview.branches.map((_, index) => {
    const members = validators.filter((validator) => validator.state === "following" && validator.branchIndex === index);
    const note = members.length >= quorum ? "a quorum" : `${quorum - members.length} short of a quorum`;
    return { label: `Branch ${formatBranchName(index)}`, className: `branch branch-${index}`, members, notes: [note] };
  });
  const stateGroups = Object.entries(labelByState).map(([state, label]) => {
    return { label, className: state, members: validators.filter((validator) => validator.state === state), notes: [] };
  });
  const listClass = validators.length <= maxNamedValidators ? "named" : "numbered";
  const elements = [...branchGroups, ...stateGroups]
    .filter((group) => group.members.length > 0)
    .map(({ label, className, members, notes }) => {
      const note = createElement("span", { class: "note" }, [`${members.length} of ${validators.length}`, ...notes].join(", "));
      const list = createElement("ul", { class: listClass }, ...members.map((validator) => createValidator(overview, validator)));
      return createElement("div", { class: `group ${className}` }, createElement("h3", {}, `${label} `, note), list);
    });
  setContent("validators", ...elements);
  setContent("quorum", `the pin needs ${quorum} on one branch`);
}
