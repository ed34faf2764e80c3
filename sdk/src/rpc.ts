import { BaseError, type Client, HttpRequestError, type Hash, numberToHex, RpcError, RpcRequestError, TimeoutError } from "viem";

/** A height, a block hash or a tag. */
export type BlockSelector = bigint | number | Hash | "latest" | "superfinal" | "earliest";

export interface WaitOptions {
  /** Ends the wait, which has no timeout of its own. Use `AbortSignal.timeout`. */
  signal?: AbortSignal;
  /** In milliseconds. The default is 500. */
  pollingInterval?: number;
}

/** No receipt yet, not ready, syncing, and overloaded. */
const retryableCodes = [4, 5, -32002, -32005];

export function callMethod<Result>(client: Client, method: string, ...params: unknown[]): Promise<Result> {
  return client.request({ method, params } as never);
}

export function formatBlock(block: BlockSelector = "latest"): string {
  return typeof block === "string" ? block : numberToHex(block);
}

/** Reports whether the same request may succeed later. */
export function isRetryable(error: unknown): boolean {
  const isTemporary = (cause: unknown) =>
    cause instanceof TimeoutError ||
    (cause instanceof HttpRequestError && (cause.status === undefined || cause.status === 429 || cause.status >= 500)) ||
    ((cause instanceof RpcRequestError || cause instanceof RpcError) && retryableCodes.includes(Number(cause.code)));
  return error instanceof BaseError && error.walk(isTemporary) !== null;
}

/** Returns the first result of `getResult` that is not null. It continues after a retryable error. */
export async function pollUntil<Result>(
  getResult: () => Promise<Result | null>,
  { signal, pollingInterval = 500 }: WaitOptions,
): Promise<Result> {
  for (;;) {
    signal?.throwIfAborted();
    try {
      const result = await getResult();
      if (result !== null) return result;
    } catch (error) {
      if (!isRetryable(error)) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, pollingInterval));
  }
}
