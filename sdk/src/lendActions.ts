import type { Address, Client, Hash } from "viem";
import { readContract } from "viem/actions";

import { dolmenLendAbi } from "./abis.gen.js";
import { computeOutputId } from "./addresses.js";
import { type Deployment, getDepositAddress } from "./deposits.js";
import type { Genesis } from "./genesis.js";
import type { Outpoint } from "./pinTypes.js";
import { depositStates, findRefusal } from "./refusals.js";
import { getConnection, pollUntil, type WaitOptions } from "./wait.js";

export const payoutStatuses = ["PENDING", "PAYABLE", "PAID", "UNPAYABLE", "UNPROVEN", "STOLEN"] as const;
export type PayoutStatus = (typeof payoutStatuses)[number];
export type DepositState = (typeof depositStates)[number];

interface OutputQuery {
  outpoint: Outpoint;
  /** The default is the latest block. */
  blockNumber?: bigint;
}

/** A payout has reached a status from which it does not become PAID by itself. */
export class PayoutFailedError extends Error {
  override name = "PayoutFailedError";

  constructor(
    readonly outputId: Hash,
    readonly status: PayoutStatus,
  ) {
    super(`the payout of output ${outputId} is ${status}`);
  }
}

/** Returns null if `read` fails with the contract's error `absenceName`. */
async function readOptional<Result>(read: Promise<Result>, absenceName: string): Promise<Result | null> {
  try {
    return await read;
  } catch (error) {
    if (findRefusal(error)?.name === absenceName) return null;
    throw error;
  }
}

/** Returns a decorator for `client.extend`. Its reads are the unverified statements of the node that answers. */
export function lendActions(genesis: Genesis, deployment: Deployment) {
  const contract = { abi: dolmenLendAbi, address: deployment.lend };
  const buildQuery = ({ outpoint, blockNumber }: OutputQuery) => ({
    ...contract,
    args: [computeOutputId(outpoint)] as const,
    blockNumber,
  });

  async function getDeposit(client: Client, query: OutputQuery) {
    const read = readContract(client, { ...buildQuery(query), functionName: "getDeposit" });
    const deposit = await readOptional(read, "UnknownDeposit");
    return deposit && { ...deposit, state: depositStates[deposit.state] };
  }

  async function getPayout(client: Client, query: OutputQuery) {
    const payout = await readOptional(readContract(client, { ...buildQuery(query), functionName: "getPayout" }), "UnknownPayout");
    return payout && { ...payout, status: payoutStatuses[payout.status] };
  }

  async function getPaidPayout(client: Client, outpoint: Outpoint) {
    const payout = await getPayout(client, { outpoint });
    if (payout?.status === "STOLEN" || payout?.status === "UNPROVEN") {
      throw new PayoutFailedError(payout.deposit.outputId, payout.status);
    }
    return payout?.status === "PAID" ? payout : null;
  }

  return (client: Client) => {
    // The first answer of several nodes would let any of them decide, so these waits keep the order of a fallback transport.
    const nodes = [getConnection(client)];
    return {
      /** Returns null for an output that was never credited. */
      getDeposit: (query: OutputQuery) => getDeposit(client, query),
      /** Returns null for an output that was not released, seized or migrated. */
      getPayout: (query: OutputQuery) => getPayout(client, query),
      getDepositAddress: (owner: { account: Address; keyVersion?: number }) =>
        getDepositAddress({ genesis, deployment, ...owner }),
      /** Waits until anyone has claimed the output. */
      waitForCredit: ({ outpoint, ...options }: { outpoint: Outpoint } & WaitOptions) =>
        pollUntil(client, nodes, (nodeClient) => getDeposit(nodeClient, { outpoint }), options),
      /** Waits until the payout is PAID. Throws a PayoutFailedError if it is STOLEN or UNPROVEN. */
      waitForPayout: ({ outpoint, ...options }: { outpoint: Outpoint } & WaitOptions) =>
        pollUntil(client, nodes, (nodeClient) => getPaidPayout(nodeClient, outpoint), options),
    };
  };
}
