// The format of a receipt proof, and the part of its check that follows the certificate.

import {
  type Address,
  bytesToHex,
  getAddress,
  getContractAddress,
  type Hash,
  type Hex,
  keccak256,
  type Log,
  recoverTransactionAddress,
  type TransactionSerialized,
  zeroHash,
} from "viem";

import type { Header } from "./blocks.js";
import { InvalidProofError, requireValid } from "./errors.js";
import { findListValue } from "./listTrie.js";
import { decodeRlp, readBytes, readInteger, readList, readUint32 } from "./rlp.js";
import { readCertificate } from "./validatorSet.js";

const formatVersion = 1;
const maxHeaders = 1024;
const maxNodes = 27;

/** Its `logIndex` is null, because that depends on every earlier receipt of the block. */
export type VerifiedLog = Omit<Log<bigint, number, false>, "logIndex"> & { logIndex: null };

/** Every field is proven, or derived from proven data. */
export interface VerifiedReceipt {
  transactionHash: Hash;
  /** The signed transaction, whose hash is `transactionHash`. */
  serializedTransaction: TransactionSerialized;
  transactionIndex: number;
  blockHash: Hash;
  blockNumber: bigint;
  blockTimestamp: bigint;
  status: "success" | "reverted";
  gasUsed: bigint;
  cumulativeGasUsed: bigint;
  effectiveGasPrice: bigint;
  to: Address | null;
  contractAddress: Address | null;
  logs: VerifiedLog[];
}

export type ReceiptProof = ReturnType<typeof decodeReceiptProof>;

function decodeBase64(text: string): Uint8Array {
  try {
    return Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
  } catch (cause) {
    throw new InvalidProofError("the proof is not base64", { cause });
  }
}

/** `encoding` holds the bytes of a proof, or their base64 as in JSON-RPC. */
export function decodeReceiptProof(encoding: string | Uint8Array) {
  const bytes = encoding instanceof Uint8Array ? encoding : decodeBase64(encoding);
  requireValid(bytes[0] === formatVersion, `the proof does not start with format version ${formatVersion}`);
  const [block, index, nodes, epochEnds] = readList(decodeRlp(bytesToHex(bytes.subarray(1)), "the proof"), "the proof", 3, 4);
  const [certificate, headers, epoch, changeHash] = readList(block, "the block proof", 2, 4);
  return {
    certificate: readCertificate(certificate),
    /** From the receipt's block to the certified block. */
    headers: readList(headers, "the list of headers", 1, maxHeaders).map((header) => readBytes(header, "a header")),
    /** The epoch of the signers. */
    epoch: readUint32(epoch ?? "0x", "the epoch"),
    changeHash: readBytes(changeHash ?? zeroHash, "the change hash", 32),
    index: readUint32(index, "the index"),
    nodes: readList(nodes, "the list of trie nodes", 0, maxNodes).map((node) => readBytes(node, "a trie node")),
    epochEnds: readBytes(epochEnds ?? "0x", "the epoch ends"),
  };
}

/** Splits a transaction or receipt in the encoding of EIP-2718. */
function decodeEnvelope(encoding: Hex, name: string) {
  const firstByte = parseInt(encoding.slice(2, 4), 16);
  const type = firstByte < 0x80 ? firstByte : 0;
  return { type, fields: readList(decodeRlp(type === 0 ? encoding : `0x${encoding.slice(4)}`, name), name, 4) };
}

function decodeTransaction(encoding: Hex, baseFee: bigint) {
  const { type, fields } = decodeEnvelope(encoding, "the transaction");
  // After the chain ID of a typed transaction: nonce, tip, fee cap, gas and recipient. Types 0 and 1 have one price for both.
  const [nonce, ...rest] = fields.slice(type === 0 ? 0 : 1);
  const [tip, feeCap, , to] = type < 2 ? [rest[0], ...rest] : rest;
  const [maxPrice, offeredPrice] = [readInteger(feeCap, "the fee cap"), baseFee + readInteger(tip, "the tip")];
  return {
    nonce: readInteger(nonce, "the nonce"),
    to: to === "0x" ? null : getAddress(readBytes(to, "the recipient", 20)),
    effectiveGasPrice: offeredPrice < maxPrice ? offeredPrice : maxPrice,
  };
}

function decodeReceipt(encoding: Hex) {
  const [status, cumulativeGasUsed, , logs] = decodeEnvelope(encoding, "the receipt").fields;
  return {
    status: status === "0x01" ? ("success" as const) : ("reverted" as const),
    cumulativeGasUsed: readInteger(cumulativeGasUsed, "the cumulative gas"),
    logs: readList(logs, "the logs").map((log) => {
      const [address, topics, data] = readList(log, "a log", 3, 3);
      return {
        address: getAddress(readBytes(address, "a log's address", 20)),
        topics: readList(topics, "a log's topics").map((topic) => readBytes(topic, "a topic", 32)) as VerifiedLog["topics"],
        data: readBytes(data, "a log's data"),
      };
    }),
  };
}

/** Returns the receipt of `expectedHash` in the block of `header`, which the caller has authenticated. */
export async function extractReceipt(proof: ReceiptProof, header: Header, expectedHash: Hash): Promise<VerifiedReceipt> {
  const { index } = proof;
  const nodeByHash = new Map(proof.nodes.map((node) => [keccak256(node), node]));
  const encoding = findListValue(nodeByHash, header.transactionsRoot, index, `transaction ${index}`);
  const transactionHash = keccak256(encoding);
  requireValid(
    transactionHash === expectedHash.toLowerCase(),
    `proof is for transaction ${transactionHash}, expected ${expectedHash}`,
  );
  const findReceipt = (receiptIndex: number, name: string) =>
    decodeReceipt(findListValue(nodeByHash, header.receiptsRoot, receiptIndex, `${name} ${receiptIndex}`));
  const receipt = findReceipt(index, "receipt");
  const precedingGas = index === 0 ? 0n : findReceipt(index - 1, "preceding receipt").cumulativeGasUsed;
  const { nonce, to, effectiveGasPrice } = decodeTransaction(encoding, header.baseFee);
  const serializedTransaction = encoding as TransactionSerialized;
  const creator = to ? null : await recoverTransactionAddress({ serializedTransaction });
  const location = {
    transactionHash,
    transactionIndex: index,
    blockHash: header.hash,
    blockNumber: header.number,
    blockTimestamp: header.timestamp,
  };
  return {
    ...receipt,
    ...location,
    serializedTransaction,
    logs: receipt.logs.map((log) => ({ ...log, ...location, logIndex: null, removed: false })),
    gasUsed: receipt.cumulativeGasUsed - precedingGas,
    effectiveGasPrice,
    to,
    contractAddress: creator && getContractAddress({ from: creator, nonce }),
  };
}
