import assert from "node:assert/strict";
import { before, describe, it } from "node:test";
import { keccak256, toFunctionSelector } from "viem";
import type { Hex, RpcBlock, RpcLog, RpcTransactionReceipt } from "viem";

import * as harness from "./harness.js";
import { runProgram } from "./harness.js";

const keyFlags = ["--private-key", harness.privateKey];

describe("cast and forge over HTTP", () => defineTests(harness.httpUrl));
describe("cast and forge over WebSocket", () => defineTests(harness.webSocketUrl));

function defineTests(url: string) {
  const runCast = (...args: string[]) => runProgram("cast", [...args, "--rpc-url", url]);
  const runForge = (...args: string[]) => runProgram("forge", [...args, "--rpc-url", url]);
  let address: string;
  const storeValue = async (...args: string[]) =>
    JSON.parse(await runCast("send", address, "storeValue(uint256)", ...args, ...keyFlags, "--json")) as RpcTransactionReceipt;

  before(async () => {
    address = /Deployed to: (\w+)/.exec(await runForge("create", "Register", "--broadcast", ...keyFlags))![1];
  });

  it("estimates gas, sends, and reads the receipt and logs", async () => {
    const estimate = await runCast("estimate", address, "storeValue(uint256)", "1");
    const receipt = await storeValue("1");
    assert(BigInt(receipt.gasUsed) <= BigInt(estimate));
    assert.match(await runCast("receipt", receipt.transactionHash), /status +1 \(success\)/);
    const logs = await runCast(
      "logs",
      "Stored(uint256 indexed,uint32)",
      "1",
      "--address",
      address,
      "--from-block",
      "0",
      "--json",
    );
    assert.deepEqual(JSON.parse(logs), receipt.logs);
    for (const flag of ["--legacy", "--sync", "--access-list"]) assert.equal((await storeValue("2", flag)).status, "0x1");
  });

  it("shows revert reasons and refusals", async () => {
    for (const command of ["call", "estimate"]) {
      await assert.rejects(
        runCast(command, address, "storeValue(uint256)", "0"),
        /error code 3: execution reverted: value is zero/,
      );
    }
    assert.equal((await storeValue("0", "--gas-limit", "100000")).status, "0x0");
    await assert.rejects(storeValue("1", "--nonce", "0"), /error code -32000: nonce too low/);
  });

  it("calls at an earlier block and with overrides", async () => {
    const blockNumber = BigInt((await storeValue("3")).blockNumber);
    await harness.advancePin();
    const pinHeight = await runCast("call", address, "getPinHeight()", "--block", String(blockNumber));
    assert.equal(Number(pinHeight), await harness.getPinHeight(blockNumber));
    assert.equal(await runCast("call", address, "storedValue()(uint256)", "--override-state", `${address}:0x0:0x9`), "9");
  });

  it("traces the external queries of an earlier transaction and call", async () => {
    const { transactionHash, blockNumber, gasUsed } = await storeValue("4");
    await harness.advancePin();
    const options = JSON.stringify({ tracer: "callTracer" });
    const call = JSON.stringify({ to: address, data: toFunctionSelector("getPinHeight()") });
    const expectedAnswer = await runCast("call", harness.precompileAddress, "getPin()", "--block", String(BigInt(blockNumber)));
    for (const request of [
      ["debug_traceTransaction", transactionHash],
      ["debug_traceCall", call, blockNumber],
    ]) {
      const { calls } = JSON.parse(await runCast("rpc", ...request, options)) as { calls: { to: Hex; output: Hex }[] };
      assert.deepEqual([calls[0].to, calls[0].output], [harness.precompileAddress, expectedAnswer]);
    }
    const trace = JSON.parse(await runCast("rpc", "debug_traceTransaction", transactionHash)) as {
      gas: number;
      structLogs: { op: string }[];
    };
    assert.equal(trace.gas, Number(gasUsed));
    assert(trace.structLogs.some((step) => step.op === "SSTORE"));
  });

  it("recomputes the hashes of the system transaction and its block", async () => {
    await harness.waitUntilSuperfinal(1);
    const logs = await runCast("logs", "--address", harness.precompileAddress, "--from-block", "earliest", "--json");
    const [{ blockHash, transactionHash }] = JSON.parse(logs) as RpcLog[];
    assert(blockHash && transactionHash);
    assert.match(await runCast("block", blockHash, "--full"), new RegExp(transactionHash));
    assert.equal(keccak256((await runCast("block", blockHash, "--raw")) as Hex), blockHash);
    assert.equal(keccak256((await runCast("tx", transactionHash, "--raw")) as Hex), transactionHash);
    const superfinalBlock = JSON.parse(await runCast("rpc", "eth_getBlockByNumber", "superfinal", "false")) as RpcBlock;
    assert(Number(superfinalBlock.number) >= 1);
  });

  it("runs fork tests that query the precompile and its mock", async () => {
    assert.match(await runForge("test"), /2 passed; 0 failed/);
  });

  it("broadcasts a script that queries the precompile", async () => {
    const output = await runForge("script", "DeployRegister", "--broadcast", "--skip-simulation", ...keyFlags);
    assert.equal(await runCast("call", /contract Register (\w+)/.exec(output)![1], "storedValue()(uint256)"), "42");
  });
}
