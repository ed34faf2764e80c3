// The Go client's tests export each proof that they verify or forge. The SDK must reach the same verdicts.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { describe, it, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  createClient,
  custom,
  fallback,
  getAddress,
  type Hash,
  type Hex,
  HttpRequestError,
  keccak256,
  RpcRequestError,
  type RpcTransactionReceipt,
  TimeoutError,
  type Transport,
  zeroAddress,
  zeroHash,
} from "viem";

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

type Handlers = Record<string, (...params: number[]) => unknown>;

function createTransport(vector: Vector, overrides: Handlers = {}) {
  const handlers: Handlers = {
    pin_getStatus: () => ({ genesisHash: vector.GenesisHash, epoch: 0 }),
    pin_getReceiptProof: () => vector.Proof,
    pin_getRecertifiedReceiptProof: () => vector.RecertifiedProof,
    pin_getEpochProofs: (epoch, count) => vector.EpochEnds?.slice(epoch, epoch + count) ?? [],
    pin_getHeaders: (height, count) =>
      Array.from({ length: count }, (_, offset) => vector.HeaderByHeight?.[height + offset]).filter(Boolean),
    ...overrides,
  };
  const request = ({ method, params }: { method: string; params: number[] }) => Promise.resolve(handlers[method](...params));
  return custom({ request }, { retryCount: 0 });
}

// The vectors have different histories for one genesis file, so they must not share a store.
const createReceiptClient = (transport: Transport, verifier: Verifier) =>
  createClient({ transport }).extend(receiptActions(verifier, { checkpointStore: null }));

function connectToNode(
  vector: Vector,
  verifier = createVerifier(vector),
  status = { genesisHash: vector.GenesisHash, epoch: 0 },
) {
  return createReceiptClient(createTransport(vector, { pin_getStatus: () => status }), verifier);
}

const rejectWithCode = (code: number) => Promise.reject(Object.assign(new Error(`error ${code}`), { code }));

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
    const { serializedTransaction, ...receipt } = (await result) ?? assert.fail("no receipt");
    assert.equal(keccak256(serializedTransaction), expected.transactionHash);
    assert.deepEqual(receipt, {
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

it("remembers an ended epoch in the next run by default", async (test) => {
  process.env.XDG_STATE_HOME = mkdtempSync(join(tmpdir(), "pinchain-state-"));
  test.after(() => rmSync(process.env.XDG_STATE_HOME!, { recursive: true }));
  const startRun = (vector: Vector, overrides?: Handlers) =>
    createClient({ transport: createTransport(vector, overrides) }).extend(
      receiptActions(new Verifier(JSON.stringify(vector.Genesis))),
    );
  const forged = findVector("retired_keys_within_their_epoch");
  assert(await startRun(forged).getVerifiedReceipt({ hash: forged.TransactionHash }));
  await startRun(findVector("two_changes"), {
    pin_getStatus: () => ({ genesisHash: forged.GenesisHash, epoch: 1 }),
  }).syncEpochs();
  await assert.rejects(startRun(forged).getVerifiedReceipt({ hash: forged.TransactionHash }), RetiredEpochError);
});

it("continues an interrupted download of headers", async () => {
  const vector = findVector("old_receipt_with_headers");
  const counts: number[] = [];
  const getHeaders = (height: number, count: number) =>
    counts.push(count) === 2
      ? rejectWithCode(-32002)
      : Array.from({ length: count }, (_, offset) => vector.HeaderByHeight?.[height + offset]);
  const client = createReceiptClient(createTransport(vector, { pin_getHeaders: getHeaders }), createVerifier(vector));
  await client.waitForVerifiedReceipt({ hash: vector.TransactionHash, pollingInterval: 0 });
  assert.deepEqual(counts, [1000, 200, 200]);
});

it("waits for a receipt while a pruning node does not know the transaction, or a node lacks the end of an epoch", async () => {
  const vector = findVector("two_changes");
  let [proofCount, endCount] = [0, 0];
  const transport = createTransport(vector, {
    pin_getReceiptProof: () => (++proofCount === 1 ? rejectWithCode(4444) : vector.Proof),
    pin_getEpochProofs: (epoch) => (++endCount === 1 ? [] : [vector.EpochEnds?.[epoch]]),
  });
  await createReceiptClient(transport, createVerifier(vector)).waitForVerifiedReceipt({
    hash: vector.TransactionHash,
    pollingInterval: 0,
  });
  assert.equal(proofCount, 3);
});

const faultyNodes: Record<string, Handlers> = {
  "has missed an epoch": { pin_getReceiptProof: () => rejectWithCode(-32002), pin_getEpochProofs: () => [] },
  "withholds the receipt": { pin_getReceiptProof: () => null },
  "forges a proof": { pin_getReceiptProof: () => "AAAA" },
  "never answers": { pin_getStatus: () => new Promise(() => undefined) },
};
for (const [fault, overrides] of Object.entries(faultyNodes)) {
  it(`gets the receipt from the second node of a fallback transport if the first ${fault}`, async () => {
    const vector = findVector("two_changes");
    const client = createReceiptClient(
      fallback([createTransport(vector, overrides), createTransport(vector)]),
      createVerifier(vector),
    );
    assert.equal((await client.waitForVerifiedReceipt({ hash: vector.TransactionHash })).transactionHash, vector.TransactionHash);
  });
}

it("ends a wait once most nodes have failed finally", async () => {
  const vector = findVector("two_changes");
  const nodes = ["forges a proof", "forges a proof", "never answers"].map((fault) => createTransport(vector, faultyNodes[fault]));
  const client = createReceiptClient(fallback(nodes), createVerifier(vector));
  await assert.rejects(client.waitForVerifiedReceipt({ hash: vector.TransactionHash }), InvalidProofError);
});

const sendVector = findVector("index_0_of_1");
const refuseSend = () => rejectWithCode(-32000);
const rejectWithReply = (error: { code: number; message?: string; data?: Hash }) =>
  Promise.reject(new RpcRequestError({ body: {}, error: { message: "failed send", ...error }, url: "" }));

/** Returns the result of a send through one node for each of `sends`. Each has the receipt once all have been asked. */
async function sendThroughNodes(sends: (() => unknown)[], isExecuted: boolean) {
  const { serializedTransaction } = await createVerifier(sendVector).verifyReceipt(sendVector.TransactionHash, sendVector.Proof);
  const askedIndexes = new Set<number>();
  const transports = sends.map((send, index) =>
    createTransport(sendVector, {
      pin_sendRawTransactionWithProof: () => askedIndexes.add(index) && send(),
      pin_getReceiptProof: () => (isExecuted && askedIndexes.size === sends.length ? sendVector.Proof : null),
    }),
  );
  const client = createReceiptClient(fallback(transports), createVerifier(sendVector));
  return client.sendRawTransactionVerified({ serializedTransaction, pollingInterval: 10, signal: AbortSignal.timeout(60_000) });
}

/** Returns a handler that calls `first` once, and `later` afterward. */
function chainHandlers(first: () => unknown, later: () => unknown) {
  let callCount = 0;
  return () => (++callCount === 1 ? first() : later());
}

describe("a send through three nodes", { concurrency: true }, () => {
  const acceptingSends: Record<string, () => unknown> = {
    "holds the request": () => new Promise(() => undefined),
    "returns code 4": () => rejectWithReply({ code: 4 }),
    "returns code -32002 with the hash": () => rejectWithReply({ code: -32002, data: sendVector.TransactionHash }),
    "times out": () => Promise.reject(new TimeoutError({ body: {}, url: "" })),
    "loses the connection": () => Promise.reject(new HttpRequestError({ url: "" })),
  };
  for (const [behavior, send] of Object.entries(acceptingSends)) {
    it(`ignores two refusals if the first node ${behavior}`, async () => {
      const firstSend = chainHandlers(send, () => rejectWithCode(-32002));
      assert.equal(
        (await sendThroughNodes([firstSend, refuseSend, refuseSend], true)).transactionHash,
        sendVector.TransactionHash,
      );
    });
  }

  const unacceptingSends: Record<string, () => unknown> = {
    refuses: refuseSend,
    "is overloaded": () => rejectWithCode(-32005),
    "is down": () =>
      Promise.reject(new HttpRequestError({ url: "", cause: Object.assign(new Error(), { code: "ECONNREFUSED" }) })),
  };
  for (const [behavior, send] of Object.entries(unacceptingSends)) {
    it(`throws the refusal of the majority if the first node ${behavior}`, () =>
      assert.rejects(sendThroughNodes([send, refuseSend, refuseSend], false), { code: -32000 }));
  }

  const createFailingSend = () =>
    chainHandlers(acceptingSends["returns code 4"], () => rejectWithReply({ code: -32000, message: "nonce too low" }));
  it("throws the error of the node that had accepted", () =>
    assert.rejects(sendThroughNodes([createFailingSend(), refuseSend, refuseSend], false), /nonce too low/));

  it("outlasts one node that accepts and then refuses", async () => {
    const sends = [createFailingSend(), () => rejectWithCode(-32005), () => sendVector.Proof];
    assert.equal((await sendThroughNodes(sends, false)).transactionHash, sendVector.TransactionHash);
  });
});

describe("a send through three nodes, of which the first never answers", () => {
  const holdRequest = () => new Promise(() => undefined);

  it("throws a permanent refusal of the others at once", () => {
    const refuseNonce = () => rejectWithReply({ code: -32000, message: "nonce too low: next nonce 1, tx nonce 0" });
    return assert.rejects(sendThroughNodes([holdRequest, refuseNonce, refuseNonce], false), /nonce too low/);
  });

  /** Returns the result of a send whose third node refuses it, and calls `resend` for the next attempt, over 2 minutes later. */
  function sendPastExpiry(test: TestContext, resend: () => unknown) {
    let nowMs = 0;
    test.mock.method(performance, "now", () => nowMs);
    const refuseAndAdvanceClock = () => {
      void setTimeout(100).then(() => (nowMs = 130_000));
      return refuseSend();
    };
    const checkAndResend = () => (nowMs > 0 ? resend() : rejectWithReply({ code: -32000, message: "early resend" }));
    return sendThroughNodes([holdRequest, refuseSend, chainHandlers(refuseAndAdvanceClock, checkAndResend)], false);
  }

  it("throws another refusal if the others repeat it after the first node's copy has expired", async (test) => {
    const resend = test.mock.fn(refuseSend);
    await assert.rejects(sendPastExpiry(test, resend), { code: -32000 });
    assert.equal(resend.mock.callCount(), 1);
  });

  it("returns the receipt if the transaction has become valid by then", async (test) => {
    assert.equal((await sendPastExpiry(test, () => sendVector.Proof)).transactionHash, sendVector.TransactionHash);
  });
});

it("ends a wait at its signal during a request or a sleep, and sends nothing afterward", async () => {
  const vector = findVector("two_changes");
  for (const createReply of [() => new Promise(() => undefined), () => null, () => rejectWithCode(-32005)]) {
    const [controller, reason] = [new AbortController(), new Error("aborted by the caller")];
    let sendCount = 0;
    const send = () => {
      sendCount++;
      setImmediate(() => controller.abort(reason));
      return createReply();
    };
    const transport = createTransport(vector, { pin_sendRawTransactionWithProof: send });
    const client = createReceiptClient(
      (options) => custom(transport(options), { retryDelay: 20 })(options),
      createVerifier(vector),
    );
    const options = { signal: controller.signal, pollingInterval: 3_600_000 };
    await assert.rejects(client.sendRawTransactionVerified({ serializedTransaction: "0x00", ...options }), reason);
    await setTimeout(100);
    assert.equal(sendCount, 1);
  }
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
