import { type Hash, type Hex, sha256, toRlp } from "viem";

import { buildCheckpointStatement, type Checkpoint, decodeHeader } from "./blocks.js";
import { requireValid } from "./errors.js";
import type { Genesis } from "./genesis.js";
import { decodeRlp, readBytes, readInteger, readList, readUint32, type RlpItem } from "./rlp.js";
import { readCertificate, ValidatorSet } from "./validatorSet.js";

const maxValidators = 1024;
const payloadFormatPrefix = "0x01";

/** The verified proof of the last block of an epoch. */
interface EpochEnd {
  /** | payload | header | certificate of q validators | */
  item: RlpItem;
  payload: Hex;
  checkpoint: Checkpoint;
  /** The verified hashes of the blocks that are 0, 1, 2 and more pages of headers below the last block. */
  pageHashes: Hash[];
}

/** Returns the fields that a client needs from the payload that ends an epoch. */
function decodeLastPayload(payload: Hex) {
  requireValid(payload.startsWith(payloadFormatPrefix), "the payload does not start with format version 1");
  const fields = readList(decodeRlp(`0x${payload.slice(payloadFormatPrefix.length)}`, "the payload"), "the last payload", 5);
  const [, epoch, , height] = readList(fields[0], "the payload header", 4);
  const [change, certificate] = readList(fields[4], "the signed change", 2, 2);
  const [nextEpoch, , , validators] = readList(change, "the change", 4);
  return {
    epoch: readUint32(epoch, "the payload's epoch"),
    height: readInteger(height, "the payload's height", 8),
    nextEpoch: readUint32(nextEpoch, "the change's epoch"),
    changeHash: sha256(toRlp(change)),
    changeCertificate: readCertificate(certificate),
    // A validator is [name, address, [[public key, proof of possession], identity key]].
    publicKeys: readList(validators, "the list of validators", 1, maxValidators).map((validator) => {
      const [member] = readList(readList(validator, "a validator")[2], "a validator's keys");
      return readBytes(readList(member, "a BLS key")[0], "a public key", 96);
    }),
  };
}

/** The epochs that have been verified from the genesis file. The chain only grows. */
export class EpochChain {
  /** Both are indexed by epoch. The latest epoch has no end. */
  readonly validatorSets: ValidatorSet[];
  readonly ends: EpochEnd[] = [];

  constructor(private readonly genesis: Genesis) {
    this.validatorSets = [new ValidatorSet(genesis.hash, 0, genesis.publicKeys)];
  }

  get latestEpoch(): number {
    return this.ends.length;
  }

  /** Returns the latest known epoch for a height above the last known end. */
  findEpoch(height: bigint): number {
    return this.ends.filter((end) => end.checkpoint.height < height).length;
  }

  /** Verifies `item` as the end of `epoch`, which is at most the latest one. A known end must have the same payload. */
  appendEnd(epoch: number, item: RlpItem): void {
    const name = `the end of epoch ${epoch}`;
    const fields = readList(item, name, 3, 3);
    const payload = readBytes(fields[0], "the payload");
    if (epoch < this.latestEpoch) return requireValid(this.ends[epoch].payload === payload, `${name} differs from the known one`);

    const header = decodeHeader(readBytes(fields[1], "the header"));
    requireValid(header.mixHash === sha256(payload), `the header of ${name} is not that of its payload`);
    const last = decodeLastPayload(payload);
    requireValid(last.epoch === epoch && last.nextEpoch === epoch + 1, `the proof does not end epoch ${epoch}`);
    const previousHeight = this.ends.at(-1)?.checkpoint.height ?? 0n;
    requireValid(last.height > previousHeight, `${name} has height ${last.height}, expected more than ${previousHeight}`);
    const validators = this.validatorSets[epoch];
    const checkpoint = { height: last.height, blockHash: header.hash, changeHash: last.changeHash };
    validators.verifyCertificate(buildCheckpointStatement(checkpoint), readCertificate(fields[2]), validators.quorum);
    const changeStatement = { domain: "pinchain/network-change", body: last.changeHash };
    validators.verifyCertificate(changeStatement, last.changeCertificate, validators.quorum);
    this.ends.push({ item, payload, checkpoint, pageHashes: [header.hash] });
    this.validatorSets.push(new ValidatorSet(this.genesis.hash, epoch + 1, last.publicKeys));
  }

  /** `encoding` is the RLP list of the ends from that of epoch 0 on. */
  appendEncodedEnds(encoding: Hex): void {
    readList(decodeRlp(encoding, "the epoch ends"), "the epoch ends").forEach((item, epoch) => this.appendEnd(epoch, item));
  }

  encodeEnds(): Hex {
    return toRlp(this.ends.map((end) => end.item));
  }
}
