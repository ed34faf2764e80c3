import { findRefusal, InvalidProofError } from "@pinchain/sdk";
import { BaseError, HttpRequestError, InsufficientFundsError, UserRejectedRequestError } from "viem";

const maxMessageLength = 400;
export const noGasMessage = "The account has too few native tokens to pay for gas.";

/** Returns the cause of `error` in words for a borrower. A node or a wallet can choose part of the text. */
export function describeError(error: unknown): string {
  const refusal = findRefusal(error);
  if (refusal) return refusal.reason;
  if (error instanceof InvalidProofError) return `The node sent an invalid proof, so the outcome is unknown: ${error.message}.`;
  if (!(error instanceof BaseError)) return (error instanceof Error ? error.message : String(error)).slice(0, maxMessageLength);
  if (error.walk((cause) => cause instanceof UserRejectedRequestError)) return "You declined the request in your wallet.";
  if (error.walk((cause) => cause instanceof InsufficientFundsError)) return noGasMessage;
  const prefix = error.walk((cause) => cause instanceof HttpRequestError) ? "The network is unreachable: " : "";
  return prefix + (error.details || error.shortMessage).slice(0, maxMessageLength);
}
