import { decodeRefusal, findRefusal } from "@pinchain/sdk";
import { BaseError, HttpRequestError, InsufficientFundsError, isHex, RpcRequestError, TimeoutError } from "viem";

const maxMessageLength = 400;
export const noGasMessage = "The account has too few native tokens to pay for gas.";
/** EIP-1193: the user has rejected the request. */
const userRejectionCode = 4001;
/** EIP-1193: that, or the wallet does not permit the account or support the method. It has then sent nothing. */
const declinedCodes: unknown[] = [userRejectionCode, 4100, 4200];

const hasCode = (error: unknown, codes: unknown[]) =>
  error instanceof BaseError && error.walk((cause) => codes.includes((cause as { code?: unknown } | undefined)?.code)) !== null;

/** Reports whether an error of the wallet proves that it has not sent the transaction. */
export const isDeclined = (error: unknown) => hasCode(error, declinedCodes);

/** The details of an HTTP error are the JSON encoding of the reply's text. */
function decodeDetails(details: string): string {
  try {
    const text: unknown = JSON.parse(details);
    return typeof text === "string" ? text : details;
  } catch {
    return details;
  }
}

function describeViemError(error: BaseError): string {
  const reply = error.walk((cause) => cause instanceof RpcRequestError);
  const refusal = reply instanceof RpcRequestError && isHex(reply.data) && decodeRefusal(reply.data);
  if (refusal) return refusal.reason;
  if (hasCode(error, [userRejectionCode])) return "You declined the request in your wallet.";
  if (error.walk((cause) => cause instanceof InsufficientFundsError)) return noGasMessage;
  const details = decodeDetails(error.details || error.shortMessage).trim();
  const isUnreachable = error.walk((cause) => cause instanceof HttpRequestError || cause instanceof TimeoutError);
  return isUnreachable ? `The network is unreachable: ${details.replace(/\.?$/, ".")}` : details;
}

/** Returns the cause of `error` in words for a borrower. A node or a wallet can choose part of the text. */
export function describeError(error: unknown): string {
  const refusal = findRefusal(error);
  if (refusal) return refusal.reason;
  const message = error instanceof BaseError ? describeViemError(error) : error instanceof Error ? error.message : String(error);
  return message.slice(0, maxMessageLength);
}
