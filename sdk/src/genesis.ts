import { type Hex, isHex, sha256, size, stringToHex, toRlp } from "viem";

import { type ExternalNetwork, externalNetworks } from "./addresses.js";
import { encodeInteger, type RlpItem } from "./rlp.js";

/** What a client needs from a genesis file. */
export interface Genesis {
  /** The SHA-256 of the RLP of all fields. It identifies the network. */
  hash: Hex;
  chainId: number;
  externalNetwork: ExternalNetwork;
  /** The least number of external blocks above the pin. */
  pinLag: number;
  /** The BLS public keys of the validators of epoch 0. */
  publicKeys: Hex[];
}

interface GenesisFile {
  format_version: number;
  chain_id: number;
  external: { network: ExternalNetwork; pin_lag: number };
  validators: { bls_public_key: Hex }[];
}

/** Returns the RLP item of the JSON `value` at `path`. An absent value encodes as zero, as in the node. */
type Encoder = (value: unknown, path: string) => RlpItem;

function requireField(condition: unknown, path: string, expected: string): asserts condition {
  if (!condition) throw new Error(`${path} is not ${expected}`);
}

const encodeNumber: Encoder = (value, path) => {
  value ??= 0;
  const isValid =
    typeof value === "string" ? /^(\d+|0x[\da-f]+)$/i.test(value) : Number.isSafeInteger(value) && Number(value) >= 0;
  requireField(isValid, path, "an integer below 2^53, or an integer in a string");
  return encodeInteger(BigInt(value as string | number));
};

const encodeText: Encoder = (value, path) => {
  requireField(typeof value === "string", path, "a string");
  return stringToHex(value);
};

function createHexEncoder(byteCount?: number): Encoder {
  return (value, path) => {
    const hex = typeof value === "string" ? value.toLowerCase() : (value ?? "0x");
    const isValid = isHex(hex) && hex.length % 2 === 0 && (byteCount === undefined || size(hex) === byteCount);
    requireField(isValid, path, `${byteCount ?? "whole"} bytes in hex`);
    return hex;
  };
}

function createListEncoder(encodeElement: Encoder): Encoder {
  return (value, path) => {
    value ??= [];
    requireField(Array.isArray(value), path, "a list");
    return value.map((element, index) => encodeElement(element, `${path}[${index}]`));
  };
}

/** The encoding omits trailing zeros among the last `optionalCount` fields. */
function createObjectEncoder(encoderByKey: Record<string, Encoder>, optionalCount = 0): Encoder {
  return (value, path) => {
    requireField(typeof value === "object" && value !== null, path, "an object");
    for (const key of Object.keys(value)) requireField(Object.hasOwn(encoderByKey, key), `${path}.${key}`, "a known key");
    const fields = value as Record<string, unknown>;
    const items = Object.entries(encoderByKey).map(([key, encode]) => encode(fields[key], `${path}.${key}`));
    const requiredCount = items.length - optionalCount;
    while (items.length > requiredCount && items.at(-1) === "0x") items.pop();
    return items;
  };
}

function buildGenesisEncoder(): Encoder {
  const encodeHash = createHexEncoder(32);
  const mapToNumbers = (...keys: string[]) => Object.fromEntries(keys.map((key) => [key, encodeNumber]));
  const optionalLimits = ["block_interval_ms", "window_ms", "total_work_per_ms", "serial_work_per_ms", "stored_bytes_per_ms"];
  const encodeKeys = createObjectEncoder({
    bls_public_key: createHexEncoder(96),
    bls_possession_proof: createHexEncoder(48),
    identity_key: createHexEncoder(32),
  });
  const encodeAccountFile = createObjectEncoder({ name: encodeText, sha256: encodeHash });
  const encoderByKey: Record<string, Encoder> = {
    ...mapToNumbers("format_version", "chain_id", "timestamp_ms"),
    evm_fork: encodeText,
    external: createObjectEncoder({
      network: encodeText,
      pin_hash: encodeHash,
      ...mapToNumbers("pin_height", "pin_work", "pin_lag", "confirmation_depth", "spent_window"),
    }),
    limits: createObjectEncoder(
      mapToNumbers("gas", "transaction_count", "transaction_bytes", ...optionalLimits),
      optionalLimits.length,
    ),
    validators: createListEncoder((value, path) => {
      const [publicKey, possessionProof, identityKey] = encodeKeys(value, path) as Hex[];
      return [[publicKey, possessionProof], identityKey];
    }),
    accounts: createListEncoder(
      createObjectEncoder({
        address: createHexEncoder(20),
        ...mapToNumbers("balance", "nonce"),
        code: createHexEncoder(),
        storage: createListEncoder(createObjectEncoder({ key: encodeHash, value: encodeHash })),
      }),
    ),
    account_file: (value, path) => (value ? encodeAccountFile(value, path) : []),
    rules_version: encodeNumber,
  };
  return createObjectEncoder(encoderByKey, 1);
}

/** Parses the text of a genesis file, which must come from a trusted source. */
export function parseGenesis(text: string): Genesis {
  const file = JSON.parse(text.trim()) as GenesisFile;
  const hash = sha256(toRlp(buildGenesisEncoder()(file, "genesis")));
  requireField(file.format_version === 1, "genesis.format_version", "1");
  requireField(Object.hasOwn(externalNetworks, file.external.network), "genesis.external.network", "a known network");
  requireField(file.validators?.length, "genesis.validators", "a list of at least one validator");
  return {
    hash,
    chainId: Number(file.chain_id),
    externalNetwork: file.external.network,
    pinLag: Number(file.external.pin_lag),
    publicKeys: file.validators.map((validator) => validator.bls_public_key.toLowerCase() as Hex),
  };
}
