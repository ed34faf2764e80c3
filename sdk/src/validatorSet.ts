import { bls12_381 } from "@noble/curves/bls12-381.js";
import { concat, type Hex, hexToBytes, numberToHex, stringToHex } from "viem";

import { requireValid } from "./errors.js";
import { readBytes, readList, type RlpItem } from "./rlp.js";

const signatureSuite = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/** The aggregate signature of the validators in the bitmap `signers`. */
export interface Certificate {
  signers: Hex;
  signature: Hex;
}

export interface Statement {
  domain: string;
  body: Hex;
}

export function readCertificate(item: RlpItem | undefined): Certificate {
  const [signers, signature] = readList(item, "the certificate", 2, 2);
  return { signers: readBytes(signers, "the signer bitmap"), signature: readBytes(signature, "the signature", 48) };
}

/**
 * The validators of one epoch. It does not repeat the check of their proofs of possession: no node starts from a
 * genesis file, and no honest validator certifies a change, that has an invalid one.
 */
export class ValidatorSet {
  /** f+1: any group of this size contains an honest validator. */
  readonly weakQuorum: number;
  /** q: any two groups of this size share an honest validator. */
  readonly quorum: number;
  /** Decompression is slow, so a key is decoded at its first use. */
  readonly #decodedKeys = new Map<number, InstanceType<typeof bls12_381.G2.Point>>();

  constructor(
    private readonly genesisHash: Hex,
    readonly epoch: number,
    private readonly publicKeys: readonly Hex[],
  ) {
    const maxFaulty = Math.floor((publicKeys.length - 1) / 3);
    this.weakQuorum = maxFaulty + 1;
    this.quorum = Math.floor((publicKeys.length + maxFaulty) / 2) + 1;
  }

  /** Throws an InvalidProofError unless at least `threshold` validators signed `statement`. */
  verifyCertificate(statement: Statement, certificate: Certificate, threshold: number): void {
    const signers = this.#listSigners(certificate);
    requireValid(signers.length >= threshold, `certificate has ${signers.length} signers, expected at least ${threshold}`);
    const domain = stringToHex(`${statement.domain}\0`);
    const message = concat([domain, this.genesisHash, numberToHex(this.epoch, { size: 4 }), statement.body]);
    requireValid(
      this.#isSignedBy(message, certificate.signature, signers),
      `aggregate signature does not match the ${statement.domain} statement`,
    );
  }

  #listSigners(certificate: Certificate): number[] {
    const bitmap = hexToBytes(certificate.signers);
    const byteCount = Math.ceil(this.publicKeys.length / 8);
    requireValid(bitmap.length === byteCount, `signer bitmap has ${bitmap.length} bytes, expected ${byteCount}`);
    const signers = [...Array(8 * byteCount).keys()].filter((index) => bitmap[index >> 3] & (1 << (index & 7)));
    requireValid(
      signers.every((index) => index < this.publicKeys.length),
      `a signer index is outside the set of ${this.publicKeys.length} validators`,
    );
    return signers;
  }

  #isSignedBy(message: Hex, signature: Hex, signers: number[]): boolean {
    const scheme = bls12_381.shortSignatures;
    try {
      const publicKey = scheme.aggregatePublicKeys(signers.map((index) => this.#decodeKey(index)));
      return scheme.verify(hexToBytes(signature), scheme.hash(hexToBytes(message), signatureSuite), publicKey);
    } catch {
      return false; // The library throws for a point that is outside its group.
    }
  }

  #decodeKey(index: number) {
    const key = this.#decodedKeys.get(index) ?? bls12_381.G2.Point.fromBytes(hexToBytes(this.publicKeys[index]));
    this.#decodedKeys.set(index, key);
    return key;
  }
}
