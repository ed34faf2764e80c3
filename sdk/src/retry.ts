// The one place that classifies errors. It uses no instanceof, because the application's viem may be another copy
// than the SDK's: `require` loads its CommonJS build.

/** The fields by which an error or one of its causes is classified. */
export interface ErrorFields {
  name?: string;
  /** Every error of viem has it. */
  shortMessage?: string;
  details?: string;
  code?: unknown;
  status?: number;
  type?: string;
  raw?: unknown;
  data?: unknown;
  cause?: unknown;
}

/** No receipt yet, not ready, syncing, overloaded, and a local failure of the node. */
const retryableCodes: unknown[] = [4, 5, -32002, -32005, -32603];
/** Not ready, refused, syncing, overloaded, malformed, and two errors of Node.js before a connection exists. */
const unacceptedCodes: unknown[] = [5, -32000, -32002, -32005, -32602, "ECONNREFUSED", "ENOTFOUND"];
/** The refusals that no later block and no copy in another node's mempool can make false. */
const permanentRefusalPattern =
  /nonce too low|invalid sender|intrinsic gas too low|floor data gas|oversized data|type not supported|priority fee per gas higher/;
const prunedHistoryCode = 4444;
const connectionErrorNames: unknown[] = ["TimeoutError", "WebSocketRequestError", "SocketClosedError"];

/** Returns the first of `error` and its nested causes that satisfies `isMatch`. */
export function findCause(error: unknown, isMatch: (cause: ErrorFields) => boolean): ErrorFields | undefined {
  const visited = new Set<unknown>();
  for (let cause = error; cause && typeof cause === "object" && !visited.has(cause); cause = (cause as ErrorFields).cause) {
    if (isMatch(cause)) return cause;
    visited.add(cause);
  }
  return undefined;
}

function isTemporary({ name, shortMessage, code, status, cause }: ErrorFields): boolean {
  if (name === "MissingEpochError") return true;
  // This excludes the TimeoutError of an expired AbortSignal.
  if (shortMessage === undefined) return false;
  if (status !== undefined && (status === 408 || status === 429 || status >= 500)) return true;
  // viem passes on the error event of a WebSocket as the cause of an UnknownRpcError.
  const isSocketEvent = (cause as ErrorFields | undefined)?.type === "error";
  const isUnreachable = name === "HttpRequestError" && status === undefined;
  return isSocketEvent || isUnreachable || connectionErrorNames.includes(name) || retryableCodes.includes(code);
}

/** Reports whether the same request may succeed later. */
export function isRetryable(error: unknown): boolean {
  return findCause(error, isTemporary) !== undefined;
}

/** Reports whether the error of a send shows that this attempt did not reach the node's mempool. */
export function isAcceptanceRuledOut(error: unknown): boolean {
  // A node that had accepted the transaction returns its hash as `data`.
  if (findCause(error, ({ data }) => Boolean(data))) return false;
  const isRejectedStatus = (status = 0) => status >= 400 && status < 500 && status !== 408;
  return findCause(error, ({ code, status }) => unacceptedCodes.includes(code) || isRejectedStatus(status)) !== undefined;
}

/** Reports whether the error of a send shows that the transaction can never execute, provided that the node is honest. */
export function isPermanentRefusal(error: unknown): boolean {
  return findCause(error, ({ code, details = "" }) => code === -32000 && permanentRefusalPattern.test(details)) !== undefined;
}

/** Reports whether a node has deleted the blocks that could hold the answer. */
export function isPruned(error: unknown): boolean {
  return findCause(error, ({ code }) => code === prunedHistoryCode) !== undefined;
}

export function isRequestTimeout(error: unknown): boolean {
  return findCause(error, ({ name, shortMessage }) => name === "TimeoutError" && shortMessage !== undefined) !== undefined;
}
