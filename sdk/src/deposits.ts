import { type Address, concat, encodeAbiParameters, type Hex, keccak256, parseAbiParameters, sha256, size } from "viem";

import { encodeExternalAddress } from "./addresses.js";
import type { Genesis } from "./genesis.js";

/** The content of the deployment record `lend.json`. It must come from the operator, because it determines the deposit addresses. */
export interface Deployment {
  lend: Address;
  token: Address;
  /** By key version: a compressed public key, or the script of two quorums. */
  custodian_keys: readonly Hex[];
}

export interface DepositOwner {
  genesis: Pick<Genesis, "chainId" | "externalNetwork">;
  deployment: Deployment;
  account: Address;
  /** The default is the newest one of `deployment`. */
  keyVersion?: number;
}

const singleKeyBytes = 33;

/** Returns the P2WSH output script of a deposit address. It asks no node. */
export function buildDepositScript({ genesis, deployment, account, keyVersion }: DepositOwner): Hex {
  keyVersion ??= deployment.custodian_keys.length - 1;
  const keys = deployment.custodian_keys[keyVersion] as Hex | undefined;
  if (!keys) throw new Error(`keyVersion is ${keyVersion}, but the deployment has ${deployment.custodian_keys.length} keys`);
  const types = parseAbiParameters("uint256, address, address, uint8");
  const commitment = keccak256(encodeAbiParameters(types, [BigInt(genesis.chainId), deployment.lend, account, keyVersion]));
  // <commitment> OP_DROP <key> OP_CHECKSIG, or the Miniscript and_v(v:sha256(sha256(commitment)),keys).
  const witnessScript =
    size(keys) === singleKeyBytes
      ? concat(["0x20", commitment, "0x7521", keys, "0xac"])
      : concat(["0x82012088a820", sha256(commitment), "0x88", keys]);
  return concat(["0x0020", sha256(witnessScript)]);
}

export function getDepositAddress(owner: DepositOwner): string {
  return encodeExternalAddress(buildDepositScript(owner), owner.genesis.externalNetwork) as string;
}
