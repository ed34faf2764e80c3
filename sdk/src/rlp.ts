// Typed access to untrusted RLP. Every failure is an InvalidProofError.

import { fromRlp, type Hex, hexToBigInt, isHex, size } from "viem";

import { InvalidProofError, requireValid } from "./errors.js";

export type RlpItem = Hex | readonly RlpItem[];

export function decodeRlp(encoding: Hex, name: string): RlpItem {
  requireValid(isHex(encoding), `${name} is not hex`);
  try {
    return fromRlp(encoding);
  } catch (cause) {
    throw new InvalidProofError(`${name} is not valid RLP`, { cause });
  }
}

export function readList(item: RlpItem | undefined, name: string, minCount = 0, maxCount = Infinity): readonly RlpItem[] {
  requireValid(typeof item === "object", `${name} is not a list`);
  requireValid(
    item.length >= minCount && item.length <= maxCount,
    `${name} has ${item.length} items, expected ${minCount}..${maxCount}`,
  );
  return item;
}

export function readBytes(item: RlpItem | undefined, name: string, byteCount?: number): Hex {
  requireValid(typeof item === "string", `${name} is not a byte string`);
  requireValid(byteCount === undefined || size(item) === byteCount, `${name} has ${size(item)} bytes, expected ${byteCount}`);
  return item;
}

export function readInteger(item: RlpItem | undefined, name: string, maxByteCount = 32): bigint {
  const bytes = readBytes(item, name);
  requireValid(size(bytes) <= maxByteCount && !bytes.startsWith("0x00"), `${name} is no integer of up to ${maxByteCount} bytes`);
  return bytes === "0x" ? 0n : hexToBigInt(bytes);
}

export function readUint32(item: RlpItem | undefined, name: string): number {
  return Number(readInteger(item, name, 4));
}

/** Returns the byte string that represents `value` in RLP. */
export function encodeInteger(value: bigint | number): Hex {
  const digits = BigInt(value) === 0n ? "" : value.toString(16);
  return `0x${digits.length % 2 === 1 ? "0" : ""}${digits}`;
}
