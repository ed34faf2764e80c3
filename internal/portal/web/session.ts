import { type Deployment, dolmenLendAbi, lendActions, loanTokenAbi, pinActions, receiptActions, Verifier } from "@pinchain/sdk";
import { createPublicClient, defineChain, http } from "viem";

interface PageConfig {
  genesisText: string;
  deployment: Deployment;
  hasSponsor: boolean;
}

/** Longer than the portal takes to try seven silent nodes. It also ends a request on a dead connection. */
const requestTimeoutMs = 30_000;

export type Session = Awaited<ReturnType<typeof openSession>>;

/** Connects to the network through the portal, with the epochs that this browser has verified before. */
export async function openSession() {
  const response = await fetch("config.json");
  if (!response.ok) throw new Error(`The portal refused its configuration: ${await response.text()}`);
  const { genesisText, deployment, hasSponsor } = (await response.json()) as PageConfig;
  const verifier = new Verifier(genesisText);
  const { genesis } = verifier;
  const chain = defineChain({
    id: genesis.chainId,
    name: `Pinchain ${genesis.chainId}`,
    nativeCurrency: { name: "Pinchain gas", symbol: "GAS", decimals: 18 },
    rpcUrls: { default: { http: [new URL("rpc", location.href).href] } },
  });
  const verifiedReceipts = receiptActions(verifier);
  /** Its requests start at the node that is `nodeOffset` after the portal's current one. Without one, a second node confirms each nonce. */
  const createNodeClient = (nodeOffset?: number) => {
    const fetchOptions = nodeOffset === undefined ? {} : { headers: { "Pinchain-Node-Offset": String(nodeOffset) } };
    const transport = http(undefined, { batch: true, timeout: requestTimeoutMs, fetchOptions });
    return createPublicClient({ chain, transport, ccipRead: false })
      .extend(pinActions)
      .extend(verifiedReceipts)
      .extend(lendActions(genesis, deployment));
  };
  return {
    genesis,
    deployment,
    hasSponsor,
    client: createNodeClient(0),
    createNodeClient,
    lend: { address: deployment.lend, abi: dolmenLendAbi } as const,
    token: { address: deployment.token, abi: loanTokenAbi } as const,
  };
}
