import { Address, NETWORK, OutScript, TEST_NETWORK } from "@scure/btc-signer";
import { bytesToHex, concat, type Hash, type Hex, hexToBytes, numberToHex, slice } from "viem";

import type { Outpoint } from "./pinTypes.js";

const regtest = { ...TEST_NETWORK, bech32: "bcrt" };
export const externalNetworks = { mainnet: NETWORK, signet: TEST_NETWORK, testnet4: TEST_NETWORK, regtest, retarget: regtest };
export type ExternalNetwork = keyof typeof externalNetworks;

/** The output types that external nodes relay, and so the only ones that a payout can have. */
const payableTypes = ["pkh", "sh", "wpkh", "wsh", "tr"];

function tryDecodeAddress(address: string, network: ExternalNetwork) {
  try {
    return Address(externalNetworks[network]).decode(address);
  } catch {
    return undefined;
  }
}

/** Returns the output script of a P2PKH, P2SH, P2WPKH, P2WSH or P2TR address of `network`. */
export function decodeExternalAddress(text: string, network: ExternalNetwork): Hex {
  const address = text.trim();
  const decoded = tryDecodeAddress(address, network);
  if (decoded && payableTypes.includes(decoded.type)) return bytesToHex(OutScript.encode(decoded));
  if (decoded) throw new Error(`address "${address}" is not P2PKH, P2SH, P2WPKH, P2WSH or P2TR`);
  if (Object.keys(externalNetworks).some((other) => tryDecodeAddress(address, other as ExternalNetwork))) {
    throw new Error(`address "${address}" does not belong to the external network ${network}`);
  }
  const prefix = externalNetworks[network].bech32;
  throw new Error(
    `invalid ${network} address "${address}": expected a Bech32 (${prefix}1...) or Base58 address with a valid checksum`,
  );
}

/** Returns the address of an output script, or undefined if it has none. */
export function encodeExternalAddress(script: Hex, network: ExternalNetwork): string | undefined {
  try {
    return Address(externalNetworks[network]).encode(OutScript.decode(hexToBytes(script)));
  } catch {
    return undefined;
  }
}

/** Parses TXID:VOUT, with an optional 0x prefix. */
export function parseOutpoint(text: string): Outpoint {
  const match = /^(?:0x)?([\da-f]{64}):(\d{1,10})$/.exec(text.trim().toLowerCase());
  if (!match || Number(match[2]) >= 2 ** 32) {
    throw new Error(`invalid output "${text}": expected TXID:VOUT, with a txid of 64 hex digits and a decimal index`);
  }
  return { txid: `0x${match[1]}`, vout: Number(match[2]) };
}

/** Returns the key by which contracts know an output: the first 28 bytes of the txid, and the index. */
export function computeOutputId({ txid, vout }: Outpoint): Hash {
  return concat([slice(txid, 0, 28), numberToHex(vout, { size: 4 })]);
}
