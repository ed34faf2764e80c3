import { type Client, type Hash, numberToHex } from "viem";

/** A height, a block hash or a tag. */
export type BlockSelector = bigint | number | Hash | "latest" | "superfinal" | "earliest";

export function callMethod<Result>(client: Client, method: string, ...params: unknown[]): Promise<Result> {
  return client.request({ method, params } as never);
}

export function formatBlock(block: BlockSelector = "latest"): string {
  return typeof block === "string" ? block : numberToHex(block);
}
