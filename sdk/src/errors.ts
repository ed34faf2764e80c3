/** A proof is malformed or forged. Another node may have a valid one. */
export class InvalidProofError extends Error {
  override name = "InvalidProofError";
}

/** The signers of a proof belong to an epoch that has ended, and nothing links their block to the end of that epoch. */
export class RetiredEpochError extends InvalidProofError {
  override name = "RetiredEpochError";
}

/** The node lacks the end of an epoch that a proof needs, as one that is catching up does. It is retryable. */
export class MissingEpochError extends InvalidProofError {
  override name = "MissingEpochError";
}

/** The node serves another network than that of the genesis file. */
export class WrongNetworkError extends Error {
  override name = "WrongNetworkError";
}

export function requireValid(condition: unknown, message: string): asserts condition {
  if (!condition) throw new InvalidProofError(message);
}
