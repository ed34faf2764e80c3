import assert from "node:assert/strict";
import { it } from "node:test";
import { encodeErrorResult, zeroAddress } from "viem";

import { decodeExternalAddress, decodeRefusal, encodeExternalAddress, loanTokenAbi, parseOutpoint } from "../src/index.js";

const keyHash = "751e76e8199196d454941c45d1b3a323f1433bd6";
const publicKey = "79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798";

it("converts between each payable address type and its script", () => {
  for (const [network, address, script] of [
    ["mainnet", "1BgGZ9tcN4rm9KBzDn7KprQz87SZ26SAMH", `0x76a914${keyHash}88ac`],
    ["mainnet", "3CNHUhP3uyB9EUtRLsmvFUmvGdjGdkTxJw", `0xa914${keyHash}87`],
    ["regtest", "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080", `0x0014${keyHash}`],
    ["mainnet", "bc1p0xlxvlhemja6c4dqv22uapctqupfhlxm9h8z3k2e72q4k9hcz7vqzk5jj0", `0x5120${publicKey}`],
  ] as const) {
    assert.equal(decodeExternalAddress(` ${address}\r\n`, network), script);
    assert.equal(encodeExternalAddress(script, network), address);
  }
  assert.equal(decodeExternalAddress("BC1QW508D6QEJXTDG4Y5R3ZARVARY0C5XW7KV8F3T4", "mainnet"), `0x0014${keyHash}`);
  assert.equal(encodeExternalAddress("0x6a", "mainnet"), undefined);
});

it("names the cause of a refused address", () => {
  for (const [address, cause] of [
    ["bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080", /does not belong to the external network mainnet/],
    ["bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t5", /valid checksum/],
    ["bc1pfeessrawgf", /is not P2PKH/],
    ["", /invalid mainnet address/],
  ] as const) {
    assert.throws(() => decodeExternalAddress(address, "mainnet"), cause);
  }
});

it("parses an outpoint in either letter case, and refuses an index above 32 bits", () => {
  assert.deepEqual(parseOutpoint(` 0X${publicKey.toUpperCase()}:4294967295\n`), { txid: `0x${publicKey}`, vout: 2 ** 32 - 1 });
  assert.throws(() => parseOutpoint(`${publicKey}:4294967296`), /expected TXID:VOUT/);
});

it("explains a refusal with its amounts", () => {
  const data = encodeErrorResult({
    abi: loanTokenAbi,
    errorName: "ERC20InsufficientBalance",
    args: [zeroAddress, 1_500_000n, 2_000_001n],
  });
  assert.equal(decodeRefusal(data)?.reason, "The account holds 1.5 DUSD, but needs 2.000001 DUSD.");
  assert.equal(decodeRefusal("0x12345678"), undefined);
});
