import { decodeExternalAddress, type ExternalNetwork } from "@pinchain/sdk";
import type { Hex } from "viem";

/** Returns the output script of an address, or of a BIP 21 URI such as a QR code has. */
export function parsePayoutAddress(text: string, network: ExternalNetwork): Hex {
  const [, address = text, query] = /^\s*bitcoin:([^?]*)(?:\?(.*))?$/is.exec(text) ?? [];
  // A withdrawal pays the whole deposit, so it cannot honor a request for an amount.
  const unsupported = [...new URLSearchParams(query).keys()].find((name) => /^(amount$|req-)/i.test(name));
  if (unsupported) {
    throw new Error(
      `The link has the parameter ${unsupported}, but a withdrawal pays the whole deposit. Enter only the address.`,
    );
  }
  return decodeExternalAddress(address, network);
}
