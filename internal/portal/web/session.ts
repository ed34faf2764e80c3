import { type Deployment, dolmenLendAbi, lendActions, loanTokenAbi, pinActions, receiptActions, Verifier } from "@pinchain/sdk";
import { createPublicClient, defineChain, type Hex, http } from "viem";

import { readStoredValue, storeValue } from "./storage.js";

interface PageConfig {
  genesisText: string;
  deployment: Deployment;
  hasSponsor: boolean;
}

/** Longer than the portal takes to try all of its nodes. */
const requestTimeoutMs = 70_000;

export type Session = Awaited<ReturnType<typeof openSession>>;

/** Connects to the network through the portal, with the epochs that this browser has verified before. */
export async function openSession() {
  const response = await fetch("config.json");
  if (!response.ok) throw new Error(`The portal refused its configuration: ${await response.text()}`);
  const { genesisText, deployment, hasSponsor } = (await response.json()) as PageConfig;
  const { genesis } = new Verifier(genesisText);
  const checkpointKey = `checkpoint/${genesis.hash}`;
  const verifier = new Verifier(genesisText, readStoredValue<Hex>(checkpointKey));
  const chain = defineChain({
    id: genesis.chainId,
    name: `Pinchain ${genesis.chainId}`,
    nativeCurrency: { name: "Pinchain gas", symbol: "GAS", decimals: 18 },
    rpcUrls: { default: { http: [new URL("rpc", location.href).href] } },
  });
  const transport = http(undefined, { batch: true, timeout: requestTimeoutMs });
  const client = createPublicClient({ chain, transport, ccipRead: false })
    .extend(pinActions)
    .extend(receiptActions(verifier))
    .extend(lendActions(genesis, deployment));
  return {
    genesis,
    deployment,
    hasSponsor,
    client,
    lend: { address: deployment.lend, abi: dolmenLendAbi } as const,
    token: { address: deployment.token, abi: loanTokenAbi } as const,
    /** Another tab may have stored more epochs, whose encoding is longer. */
    storeCheckpoint: () => {
      const checkpoint = verifier.exportCheckpoint();
      if (checkpoint.length > (readStoredValue<Hex>(checkpointKey) ?? "").length) storeValue(checkpointKey, checkpoint);
    },
  };
}
