/** @param {number} value */
export function formatNumber(value) {
  return value.toLocaleString("en-US", { maximumFractionDigits: value < 10 ? 1 : 0 });
}

/** @type {(count: number, noun: string) => string} */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number | undefined} seconds */
export function formatDuration(seconds) {
  if (seconds === undefined) return "–";
  return seconds < 1 ? `${formatNumber(seconds * 1000)} ms` : `${seconds.toFixed(2)} s`;
}

/** @param {number} branchIndex */
export function formatBranchName(branchIndex) {
  return String.fromCharCode("A".charCodeAt(0) + branchIndex);
}
