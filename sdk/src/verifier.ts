import { bytesToHex, concat, type Hash, type Hex } from "viem";

import { buildCheckpointStatement, decodeHeader } from "./blocks.js";
import { EpochChain } from "./epochs.js";
import { requireValid, RetiredEpochError } from "./errors.js";
import { type Genesis, parseGenesis } from "./genesis.js";
import { decodeReceiptProof, extractReceipt, type ReceiptProof, type VerifiedReceipt } from "./receiptProof.js";

/** Checks receipt proofs against the validators of a genesis file, and those of the later epochs that it has verified. */
export class Verifier {
  readonly genesis: Genesis;
  /** @internal */
  readonly epochs: EpochChain;
  readonly #checkpointEpoch: number;

  /**
   * @param genesisText The content of the genesis file, from a trusted source.
   * @param checkpoint A result of `exportCheckpoint`, or the file from `pinchain verify --export-checkpoint`.
   *   The keys of the epochs that ended before it can forge no receipt.
   */
  constructor(genesisText: string, checkpoint?: Hex | Uint8Array) {
    this.genesis = parseGenesis(genesisText);
    this.epochs = new EpochChain(this.genesis);
    if (checkpoint !== undefined) this.importCheckpoint(checkpoint);
    this.#checkpointEpoch = this.epoch;
  }

  /** The latest verified epoch. The network may be in a later one. */
  get epoch(): number {
    return this.epochs.latestEpoch;
  }

  /** Returns the verified epochs. Store the result, and pass it to the next verifier. */
  exportCheckpoint(): Hex {
    return concat([this.#buildCheckpointPrefix(), this.epochs.encodeEnds()]);
  }

  /** @internal Verifies the epochs of `checkpoint`, and adds those that are new. */
  importCheckpoint(checkpoint: string | Uint8Array): void {
    const encoding = typeof checkpoint === "string" ? checkpoint.trim().toLowerCase() : bytesToHex(checkpoint);
    const prefix = this.#buildCheckpointPrefix();
    requireValid(
      encoding.startsWith(prefix),
      `the checkpoint does not start with format version 1 and genesis hash ${this.genesis.hash}`,
    );
    this.epochs.appendEncodedEnds(`0x${encoding.slice(prefix.length)}`);
  }

  /** Verifies a proof offline. It must contain the ends of the epochs that this verifier lacks. */
  async verifyReceipt(transactionHash: Hash, encoding: string | Uint8Array): Promise<VerifiedReceipt> {
    const proof = decodeReceiptProof(encoding);
    if (proof.epoch < this.#checkpointEpoch) {
      throw new RetiredEpochError(`the signers' epoch is ${proof.epoch}, and that of the checkpoint is ${this.#checkpointEpoch}`);
    }
    return this.verifyDecodedProof(transactionHash, proof);
  }

  /** @internal It accepts the signers of an ended epoch for the heights of that epoch. */
  async verifyDecodedProof(transactionHash: Hash, proof: ReceiptProof): Promise<VerifiedReceipt> {
    if (proof.epochEnds !== "0x") this.epochs.appendEncodedEnds(proof.epochEnds);
    const headers = proof.headers.map(decodeHeader);
    const last = headers.reduce((parent, header, index) => {
      requireValid(
        header.parentHash === parent.hash,
        `header ${index} has parent hash ${header.parentHash}, expected ${parent.hash}`,
      );
      return header;
    });
    requireValid(proof.epoch <= this.epoch, `the proof's epoch is ${proof.epoch}, and the latest known one is ${this.epoch}`);
    const blockEpoch = this.epochs.findEpoch(last.number);
    requireValid(
      proof.epoch >= blockEpoch,
      `block ${last.number} is certified by epoch ${proof.epoch}, expected epoch ${blockEpoch}`,
    );
    const checkpoint = { height: last.number, blockHash: last.hash, changeHash: proof.changeHash };
    const validators = this.epochs.validatorSets[proof.epoch];
    const statement = buildCheckpointStatement(checkpoint, proof.epoch > blockEpoch);
    validators.verifyCertificate(statement, proof.certificate, validators.weakQuorum);
    return extractReceipt(proof, headers[0], transactionHash);
  }

  #buildCheckpointPrefix(): Hex {
    return concat(["0x01", this.genesis.hash]);
  }
}
