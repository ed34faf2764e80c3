// Finds the outputs of an account. The contract lists those in its position, and the node the unspent ones of its
// addresses. Neither lists an output that was paid out, or removed before its credit, so the browser remembers each.

import { computeOutputId, type Outpoint } from "@pinchain/sdk";
import type { Address, Hash } from "viem";

import type { Session } from "./session.js";
import { readStoredValue, storeValue } from "./storage.js";

const maxPagesPerAddress = 5;
/** Bounds the reads of one refresh, because anyone can pay dust to an address. */
const maxOutputsOutsidePosition = 64;

interface KnownOutput extends Outpoint {
  keyVersion: number;
  /** In satoshis. */
  value: number;
}

export type Deposit = Awaited<ReturnType<typeof readDeposits>>["deposits"][number];

async function listUnspentOutputs({ client }: Session, account: Address, keyVersion: number, block: bigint) {
  const script = client.getDepositAddress({ account, keyVersion });
  const outputs: KnownOutput[] = [];
  let cursor: Hash | null = null;
  for (let pageCount = 0; pageCount === 0 || (cursor && pageCount < maxPagesPerAddress); pageCount++) {
    const page = await client.listOutputs({ script, cursor, block });
    outputs.push(...page.outputs.map(({ txid, vout, value }) => ({ txid, vout, keyVersion, value })));
    cursor = page.nextCursor;
  }
  return outputs;
}

function removeDuplicates(outputs: KnownOutput[]): KnownOutput[] {
  return [...new Map(outputs.map((output) => [computeOutputId(output), output])).values()];
}

/** Returns the account's deposits at `blockNumber`, the most recently discovered first. */
export async function readDeposits(session: Session, account: Address, inPosition: KnownOutput[], blockNumber: bigint) {
  const { client, deployment, genesis } = session;
  const storageKey = `outputs/${genesis.hash}/${deployment.lend}/${account}`;
  const remembered = readStoredValue<KnownOutput[]>(storageKey) ?? [];
  const lists = deployment.custodian_keys.map((_, keyVersion) => listUnspentOutputs(session, account, keyVersion, blockNumber));
  const unspent = (await Promise.all(lists)).flat().sort((first, second) => second.value - first.value);
  const candidates = removeDuplicates([...inPosition, ...unspent, ...remembered]);
  const selected = candidates.slice(0, inPosition.length + maxOutputsOutsidePosition);
  const rememberedIds = remembered.map(computeOutputId);
  selected.sort(
    (first, second) => rememberedIds.indexOf(computeOutputId(first)) - rememberedIds.indexOf(computeOutputId(second)),
  );
  storeValue(storageKey, selected);

  const readRecords = async (outpoint: Outpoint) => {
    const credit = await client.getDeposit({ outpoint, blockNumber });
    const hasPayout = credit && ["RELEASED", "SEIZED", "MIGRATED"].includes(credit.state);
    return { credit, payout: hasPayout ? await client.getPayout({ outpoint, blockNumber }) : null };
  };
  const [{ outputs }, records] = await Promise.all([
    client.getOutputs({ outpoints: selected, block: blockNumber }),
    Promise.all(selected.map(readRecords)),
  ]);
  return {
    deposits: selected.map((known, index) => ({
      ...known,
      id: computeOutputId(known),
      output: outputs[index],
      ...records[index],
    })),
    hasUnlistedOutputs: removeDuplicates([...inPosition, ...unspent]).length > selected.length,
  };
}
