// The Go client's tests export each proof that they verify or forge. The SDK must reach the same verdicts.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { it } from "node:test";
import { createClient, custom, getAddress, type Hash, type Hex, type RpcTransactionReceipt, zeroAddress, zeroHash } from "viem";

import { InvalidProofError, parseGenesis, receiptActions, RetiredEpochError, Verifier, WrongNetworkError } from "../src/index.js";

interface Vector {
  Name: string;
  Genesis: object;
  GenesisHash: Hash;
  Checkpoint?: Hex;
  TransactionHash: Hash;
  Proof: string;
  RecertifiedProof: string | null;
  EpochEnds: Hex[] | null;
  HeaderByHeight: Record<number, Hex> | null;
  Receipt: RpcTransactionReceipt | null;
  ExpectedCause: string;
}

function exportVectors(): Vector[] {
  const directory = mkdtempSync(join(tmpdir(), "pinchain-vectors-"));
  try {
    execFileSync("go", ["test", "-count=1", "-run", "^TestVectors|^TestForgedReceipt|^TestProofAssembled", "./client"], {
      cwd: join(import.meta.dirname, "../.."),
      env: { ...process.env, PROOF_VECTOR_DIRECTORY: directory },
      encoding: "utf8",
    });
    return readdirSync(directory).map((name) => JSON.parse(readFileSync(join(directory, name), "utf8")) as Vector);
  } finally {
    rmSync(directory, { recursive: true });
  }
}

const vectors = exportVectors();
const findVector = (name: string) => vectors.find((vector) => vector.Name.endsWith(name)) ?? assert.fail(`no vector ${name}`);
const createVerifier = (vector: Vector, checkpoint = vector.Checkpoint) =>
  new Verifier(JSON.stringify(vector.Genesis), checkpoint);

function connectToNode(
  vector: Vector,
  verifier = createVerifier(vector),
  status = { genesisHash: vector.GenesisHash, epoch: 0 },
) {
  const handlers: Record<string, (...params: number[]) => unknown> = {
    pin_getStatus: () => status,
    pin_getReceiptProof: () => vector.Proof,
    pin_getRecertifiedReceiptProof: () => vector.RecertifiedProof,
    pin_getEpochProofs: (epoch, count) => vector.EpochEnds?.slice(epoch, epoch + count) ?? [],
    pin_getHeaders: (height, count) =>
      Array.from({ length: count }, (_, offset) => vector.HeaderByHeight?.[height + offset]).filter(Boolean),
  };
  const request = ({ method, params }: { method: string; params: number[] }) => Promise.resolve(handlers[method](...params));
  return createClient({ transport: custom({ request }) }).extend(receiptActions(verifier));
}

it("has vectors of both verdicts", () => {
  assert(vectors.filter((vector) => vector.Receipt).length >= 13);
  assert(vectors.filter((vector) => !vector.Receipt).length >= 75);
});

for (const vector of vectors) {
  it(`${vector.Name}: ${vector.ExpectedCause || "accepted"}`, async () => {
    const result = connectToNode(vector).getVerifiedReceipt({ hash: vector.TransactionHash });
    const expected = vector.Receipt;
    if (!expected) {
      return assert.rejects(
        result,
        (error) => error instanceof InvalidProofError && error.message.includes(vector.ExpectedCause),
      );
    }
    const isCreation = expected.contractAddress !== zeroAddress;
    const location = {
      transactionHash: expected.transactionHash,
      transactionIndex: Number(expected.transactionIndex),
      blockHash: expected.blockHash,
      blockNumber: BigInt(expected.blockNumber),
      blockTimestamp: 1_700_000_007n,
    };
    assert.deepEqual(await result, {
      ...location,
      status: expected.status === "0x1" ? "success" : "reverted",
      gasUsed: BigInt(expected.gasUsed),
      cumulativeGasUsed: BigInt(expected.cumulativeGasUsed),
      effectiveGasPrice: BigInt(expected.effectiveGasPrice),
      to: isCreation ? null : getAddress("0xaa".padEnd(42, "0")),
      contractAddress: isCreation ? getAddress(expected.contractAddress as Hex) : null,
      logs: expected.logs.map(({ address, topics, data }) => ({
        ...location,
        address: getAddress(address),
        topics,
        data,
        logIndex: null,
        removed: false,
      })),
    });
  });
}

it("refuses retired keys once a node has reported the next epoch, also after a restart from the checkpoint", async () => {
  const vector = { ...findVector("retired_keys_within_their_epoch"), Checkpoint: undefined };
  const hash = vector.TransactionHash;
  const verifier = createVerifier(vector);
  const staleNode = connectToNode(vector, verifier);
  assert(await staleNode.getVerifiedReceipt({ hash }));
  await connectToNode(findVector("two_changes"), verifier, { genesisHash: vector.GenesisHash, epoch: 1 }).syncEpochs();
  await assert.rejects(staleNode.getVerifiedReceipt({ hash }), RetiredEpochError);
  assert.equal(verifier.exportCheckpoint(), findVector("retired_keys_within_their_epoch").Checkpoint);
  await assert.rejects(createVerifier(vector, verifier.exportCheckpoint()).verifyReceipt(hash, vector.Proof), RetiredEpochError);
});

it("refuses a node or a checkpoint of another network", async () => {
  const vector = findVector("index_0_of_1");
  const node = connectToNode(vector, undefined, { genesisHash: zeroHash, epoch: 0 });
  await assert.rejects(node.getVerifiedReceipt({ hash: vector.TransactionHash }), WrongNetworkError);
  assert.throws(() => createVerifier(vector, findVector("old_receipt_with_headers").Checkpoint), /genesis hash/);
});

it("accepts no other receipt from a proof with a changed or missing byte", async () => {
  const vector = findVector("index_2_of_300");
  const verifier = createVerifier(vector);
  const proof = Buffer.from(vector.Proof, "base64");
  const expected = await verifier.verifyReceipt(vector.TransactionHash, proof);
  for (let offset = 0; offset < proof.length; offset += offset < 16 ? 1 : 211) {
    for (const mutated of [proof.with(offset, proof[offset] ^ (1 << (offset % 8))), proof.subarray(0, offset)]) {
      await verifier.verifyReceipt(vector.TransactionHash, mutated).then(
        (receipt) => assert.deepEqual(receipt, expected),
        (error) => assert(error instanceof InvalidProofError, `offset ${offset}: ${error}`),
      );
    }
  }
});

it("hashes a genesis file independently of its formatting, and refuses an unknown key", () => {
  const { Genesis, GenesisHash } = findVector("index_0_of_1");
  const text = JSON.stringify(Genesis, null, 2).replace(/(?<=0x)\w+/g, (digits) => digits.toUpperCase());
  assert.equal(parseGenesis(`\ufeff${text.replaceAll("\n", "\r\n")}\r\n`).hash, GenesisHash);
  assert.throws(() => parseGenesis(text.replace("pin_lag", "pinlag")), /genesis.external.pinlag is not a known key/);
});
