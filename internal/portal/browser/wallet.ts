import { isRetryable } from "@pinchain/sdk";
import type { Page } from "playwright-core";
import { type BaseError, createWalletClient, type Hex, http, numberToHex } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { localhost } from "viem/chains";

import { waitUntil } from "../../../test/clients/wait.js";

interface Request {
  method: string;
  params: Record<string, unknown>[];
}

/** It runs in the page. A function would not survive the transpiler, which adds calls of its own helpers. */
const providerScript = `window.ethereum = {
  listeners: {},
  on(name, listener) { this.listeners[name] = listener; },
  async request(request) {
    const reply = await window.requestFromWallet(request);
    if (reply.error) throw Object.assign(new Error(reply.error.message), reply.error);
    return reply.result;
  },
};`;

/** An EIP-1193 wallet with a new key. Like a real one, it starts on another chain, and must be told the network's URL. */
export class TestWallet {
  account = privateKeyToAccount(generatePrivateKey());
  /** If set, the next request to connect or to send fails with it. */
  nextError?: { code: number; message: string };
  sentCount = 0;
  /** The code with which it reports a failed broadcast. */
  broadcastErrorCode = -32603;
  /** It is added to the nonce of the next transaction. */
  nextNonceOffset = 0;
  /** If set, it runs between the signature of a transaction and its broadcast. */
  beforeBroadcast?: () => Promise<void>;
  private isConnected = false;
  private chainId = numberToHex(1);
  private readonly urlByChainId = new Map<Hex, string>();

  async injectInto(page: Page): Promise<void> {
    await page.exposeFunction("requestFromWallet", (request: Request) => this.answerRequest(request));
    await page.addInitScript(providerScript);
    await page.reload();
  }

  async switchAccount(page: Page, account = privateKeyToAccount(generatePrivateKey())): Promise<void> {
    this.account = account;
    await page.evaluate(`window.ethereum.listeners.accountsChanged(["${this.account.address}"])`);
  }

  private async answerRequest({ method, params }: Request): Promise<{ result?: unknown; error?: object }> {
    if (this.nextError && ["eth_requestAccounts", "eth_sendTransaction"].includes(method)) {
      const error = this.nextError;
      this.nextError = undefined;
      return { error };
    }
    this.isConnected ||= method === "eth_requestAccounts";
    switch (method) {
      case "eth_requestAccounts":
      case "eth_accounts":
        return { result: this.isConnected ? [this.account.address.toLowerCase()] : [] };
      case "eth_chainId":
        return { result: this.chainId };
      case "wallet_addEthereumChain":
        this.urlByChainId.set(params[0].chainId as Hex, (params[0].rpcUrls as string[])[0]);
        return { result: null };
      case "wallet_switchEthereumChain":
        if (!this.urlByChainId.has(params[0].chainId as Hex)) return { error: { code: 4902, message: "unknown chain" } };
        this.chainId = params[0].chainId as Hex;
        return { result: null };
      case "eth_sendTransaction": {
        const { to, data, gas } = params[0] as Record<string, Hex>;
        const transport = http(this.urlByChainId.get(this.chainId), { timeout: 0, retryCount: 8 });
        const client = createWalletClient({ account: this.account, transport });
        this.sentCount++;
        try {
          // Like most wallets, it chooses the nonce and the fees itself. Only its broadcast is meant to fail at a node that is syncing.
          const prepareRequest = () => client.prepareTransactionRequest({ chain: localhost, to, data, gas: BigInt(gas) });
          const request = await waitUntil(() =>
            prepareRequest().catch((error: Error) => (isRetryable(error) ? null : Promise.reject(error))),
          );
          const serializedTransaction = await client.signTransaction({ ...request, nonce: request.nonce + this.nextNonceOffset });
          this.nextNonceOffset = 0;
          await this.beforeBroadcast?.();
          return {
            result: await client.request(
              { method: "eth_sendRawTransaction", params: [serializedTransaction] },
              { retryCount: 0 },
            ),
          };
        } catch (error) {
          return { error: { code: this.broadcastErrorCode, message: (error as BaseError).shortMessage } };
        }
      }
      default:
        return { error: { code: 4200, message: `${method} is not supported` } };
    }
  }
}
