// Finds the outputs of an account. The contract lists those in its position, and the node the unspent ones of its
// addresses. Neither lists an output that was paid out, or removed before its credit, so the browser remembers each.

import { computeOutputId, type Outpoint } from "@pinchain/sdk";
import { RawTx } from "@scure/btc-signer";
import { type Address, type Hash, hexToBytes, isHash } from "viem";

import type { Session } from "./session.js";
import { readStoredValue, storeValue } from "./storage.js";

/** These bound the reads of one refresh, because anyone can pay dust to an address. */
const maxPagesPerRefresh = 5;
const maxUnspentOutputs = 64;
const maxRememberedOutputs = 64;

interface KnownOutput extends Outpoint {
  keyVersion: number;
  /** In satoshis. */
  value: number;
  /** It is set once the contract has a record of the output. */
  hasCredit?: boolean;
}

/** The largest unspent outputs of one address. A pass over all of them can take several refreshes. */
interface AddressScan {
  /** It is null at the start of a pass. */
  cursor: Hash | null;
  currentOutputs: KnownOutput[];
  previousOutputs: KnownOutput[];
}

export type Deposit = Awaited<ReturnType<typeof readDeposits>>["deposits"][number];

const scanByAddress = new Map<string, AddressScan>();
const compareValues = (first: KnownOutput, second: KnownOutput) => second.value - first.value;

/** Continues the scan of one address. It keeps one output more than the page lists, which shows that there are more. */
async function listUnspentOutputs({ client }: Session, account: Address, keyVersion: number, block: bigint) {
  const script = client.getDepositAddress({ account, keyVersion });
  const scan = scanByAddress.get(script) ?? { cursor: null, currentOutputs: [], previousOutputs: [] };
  scanByAddress.delete(script); // After a failure the scan starts again, because a node chooses the cursor.
  let { cursor, currentOutputs } = scan;
  for (let pageCount = 0; pageCount === 0 || (cursor && pageCount < maxPagesPerRefresh); pageCount++) {
    const page = await client.listOutputs({ script, cursor, block });
    const outputs = page.outputs.map(({ txid, vout, value }) => ({ txid, vout, keyVersion, value })).filter(isValidOutput);
    currentOutputs = [...currentOutputs, ...outputs].sort(compareValues).slice(0, maxUnspentOutputs + 1);
    cursor = page.nextCursor;
  }
  scanByAddress.set(
    script,
    cursor ? { ...scan, cursor, currentOutputs } : { cursor, currentOutputs: [], previousOutputs: currentOutputs },
  );
  return cursor ? [...currentOutputs, ...scan.previousOutputs] : currentOutputs;
}

/** A node chooses the outputs, and the node refuses a whole query that has a malformed one. */
function isValidOutput(output: Partial<KnownOutput> | null): boolean {
  const isBelow = (value: unknown, limit: number) =>
    Number.isInteger(value) && (value as number) >= 0 && (value as number) < limit;
  return (
    typeof output?.txid === "string" &&
    isHash(output.txid) &&
    isBelow(output.vout, 2 ** 32) &&
    isBelow(output.value, Number.MAX_SAFE_INTEGER) &&
    isBelow(output.keyVersion, 2 ** 8)
  );
}

/** Keeps the first of each id, so that the current answer corrects a remembered one. */
function removeDuplicates(outputs: KnownOutput[]): KnownOutput[] {
  const outputById = new Map<Hash, KnownOutput>();
  for (const output of outputs) if (!outputById.has(computeOutputId(output))) outputById.set(computeOutputId(output), output);
  return [...outputById.values()];
}

/** Returns the account's deposits at `blockNumber`, the most recently discovered first. */
export async function readDeposits(session: Session, account: Address, inPosition: KnownOutput[], blockNumber: bigint) {
  const { client, deployment, genesis } = session;
  const storageKey = `outputs/${genesis.hash}/${deployment.lend}/${account}`;
  const stored = readStoredValue<KnownOutput[]>(storageKey);
  const remembered = Array.isArray(stored) ? stored.filter(isValidOutput) : [];
  const lists = deployment.custodian_keys.map((_, keyVersion) => listUnspentOutputs(session, account, keyVersion, blockNumber));
  const unspent = removeDuplicates([...inPosition, ...(await Promise.all(lists)).flat().sort(compareValues)]);
  const listed = unspent.slice(0, inPosition.length + maxUnspentOutputs);
  // Dust displaces no payout and no liquidation.
  const ranked = [...remembered.filter(({ hasCredit }) => hasCredit), ...remembered.toSorted(compareValues)];
  const selected = removeDuplicates([...listed, ...ranked]).slice(0, listed.length + maxRememberedOutputs);
  const rememberedIds = remembered.map(computeOutputId);
  selected.sort(
    (first, second) => rememberedIds.indexOf(computeOutputId(first)) - rememberedIds.indexOf(computeOutputId(second)),
  );

  const readRecords = async (outpoint: Outpoint) => {
    const credit = await client.getDeposit({ outpoint, blockNumber });
    const hasPayout = credit && ["RELEASED", "SEIZED", "MIGRATED"].includes(credit.state);
    if (!hasPayout) return { credit, payout: null, payment: null };
    const [payout, payment] = await Promise.all([
      client.getPayout({ outpoint, blockNumber }),
      client.readContract({ ...session.lend, functionName: "getPayment", args: [computeOutputId(outpoint)], blockNumber }),
    ]);
    // A payout from before contract version 4 has no fixed payment.
    if (payment.transaction === "0x") return { credit, payout, payment: null };
    const [payeeOutput] = RawTx.decode(hexToBytes(payment.transaction)).outputs as { amount: bigint }[];
    return { credit, payout, payment: { txid: payment.txid, payeeValue: payeeOutput.amount } };
  };
  const [{ outputs }, records] = await Promise.all([
    client.getOutputs({ outpoints: selected, block: blockNumber }),
    Promise.all(selected.map(readRecords)),
  ]);
  storeValue(
    storageKey,
    selected.map((known, index) => ({ ...known, hasCredit: records[index].credit !== null })),
  );
  return {
    deposits: selected.map((known, index) => ({
      ...known,
      id: computeOutputId(known),
      output: outputs[index],
      ...records[index],
    })),
    hasUnlistedOutputs: unspent.length > listed.length,
  };
}
