const requestTimeoutMs = 10_000;
const pollIntervalMs = 1000;

/**
 * Returns the JSON reply of the node. The message of a failure is the node's own, if it sent one.
 * @param {string} path Relative to the page, so that a proxy may serve it under a prefix.
 */
export async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(requestTimeoutMs) });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * Calls `refresh` now and after each interval, until `signal` aborts. A hidden page sends no request.
 * @type {(refresh: () => Promise<void>, signal?: AbortSignal) => Promise<void>}
 */
export async function startPolling(refresh, signal) {
  if (signal?.aborted) return;
  try {
    if (!document.hidden) await refresh();
  } finally {
    setTimeout(() => startPolling(refresh, signal), pollIntervalMs);
  }
}
