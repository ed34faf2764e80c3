import { concat, type Hash, type Hex, keccak256, numberToHex, zeroHash } from "viem";

import { decodeRlp, readBytes, readInteger, readList } from "./rlp.js";
import type { Statement } from "./validatorSet.js";

/** The result of executing one block. `changeHash` is zero unless the block ends an epoch. */
export interface Checkpoint {
  height: bigint;
  blockHash: Hash;
  changeHash: Hash;
}

/** Validators of a later epoch than the block's sign it as an ancestor. */
export function buildCheckpointStatement({ height, blockHash, changeHash }: Checkpoint, isAncestor = false): Statement {
  return {
    domain: isAncestor ? "pinchain/ancestor" : "pinchain/checkpoint",
    body: concat([numberToHex(height, { size: 8 }), blockHash, changeHash === zeroHash ? "0x" : changeHash]),
  };
}

export type Header = ReturnType<typeof decodeHeader>;

export function decodeHeader(encoding: Hex) {
  const fields = readList(decodeRlp(encoding, "a header"), "a header", 15);
  return {
    hash: keccak256(encoding),
    parentHash: readBytes(fields[0], "parentHash", 32),
    transactionsRoot: readBytes(fields[4], "transactionsRoot", 32),
    receiptsRoot: readBytes(fields[5], "receiptsRoot", 32),
    number: readInteger(fields[8], "the block number", 8),
    timestamp: readInteger(fields[11], "timestamp", 8),
    /** The SHA-256 of the payload from which the block derives. */
    mixHash: readBytes(fields[13], "mixHash", 32),
    baseFee: readInteger(fields[15] ?? "0x", "baseFee"),
  };
}
