import { externalChainAbi, externalChainAddress } from "@pinchain/sdk";
import { type Address, getContract } from "viem";

import { addInterestMargin } from "./amounts.js";
import { readDeposits } from "./deposits.js";
import type { Session } from "./session.js";

const contractVersion = 4;
/** That version lacks `getMinConfirmations` and `isPriceDisputed`, and behaves as if they returned these. */
const version4Values = [6n, false] as const;
/** A deep reorg is shown until the pin is this many external blocks above it, if it is among the last `recentReorgCount`. */
const reorgNoticeBlocks = 144;
const recentReorgCount = 32;

export type Snapshot = Awaited<ReturnType<typeof readSnapshot>>;

/** Reads all that the page shows from one block. */
export async function readSnapshot(session: Session, account: Address) {
  const { client } = session;
  const { pin, localHeight } = await client.getOutputs({ outpoints: [] });
  const atBlock = { blockNumber: BigInt(localHeight) };
  const lend = getContract({ ...session.lend, client }).read;
  const version = await lend.getVersion(atBlock);
  if (version < contractVersion) {
    throw new Error(
      `The contract has version ${version}, and the portal needs ${contractVersion}. Its operator must upgrade it.`,
    );
  }
  const [
    position,
    parameters,
    [price, priceAge],
    vault,
    isPaused,
    keyVersion,
    registration,
    grants,
    balance,
    gasBalance,
    reorgs,
    { movedAt },
    [{ timestampMs }],
    [minConfirmations, isPriceDisputed],
    isRetiredByKeyVersion,
  ] = await Promise.all([
    lend.getPosition([account], atBlock),
    lend.getParameters(atBlock),
    lend.getPrice(atBlock),
    lend.getVault(atBlock),
    lend.paused(atBlock),
    lend.getKeyVersion(atBlock),
    lend.getRegistration([account], atBlock),
    lend.getGasGrants(atBlock),
    client.readContract({ ...session.token, functionName: "balanceOf", args: [account], ...atBlock }),
    client.getBalance({ address: account, ...atBlock }),
    client.getReorgs({ firstIndex: Math.max(0, pin.reorgCount - recentReorgCount), count: recentReorgCount }),
    client.readContract({ address: externalChainAddress, abi: externalChainAbi, functionName: "getPin", ...atBlock }),
    client.getBlockSummaries({ firstHeight: localHeight, count: 1 }),
    version === contractVersion
      ? version4Values
      : Promise.all([lend.getMinConfirmations(atBlock), lend.isPriceDisputed(atBlock)]),
    Promise.all(session.deployment.custodian_keys.map((_, index) => lend.isKeyRetired([index], atBlock))),
  ]);
  const inPosition = position.deposits.map((deposit) => ({
    txid: deposit.txid,
    vout: deposit.vout,
    keyVersion: deposit.keyVersion,
    value: Number(deposit.value),
  }));
  const belowCeiling = vault.terms.debtCeiling - addInterestMargin(vault.totalDebt);
  return {
    ...(await readDeposits(session, account, inPosition, atBlock.blockNumber)),
    account,
    pin,
    localHeight,
    position,
    parameters,
    price,
    /** At the pin. */
    minConfirmations: Number(minConfirmations),
    isPriceStale: isPriceDisputed || price === 0n || priceAge > parameters.maxPriceAge,
    interestRateBps: vault.interestRateBps,
    isPinStale: Math.floor(timestampMs / 1000) - Number(movedAt) > parameters.maxPinAge,
    /** What the pool's balance and the debt ceiling leave for a new loan. */
    lendableAmount: vault.terms.debtCeiling > 0n && belowCeiling < vault.poolBalance ? belowCeiling : vault.poolBalance,
    isPaused,
    isRetiredByKeyVersion,
    /** Whether the contract releases an output that it refuses to credit, and not only one below the minimum. */
    releasesUnclaimedOutputs: version > contractVersion,
    /** Whether the portal's deployment record has the contract's newest custodian key. */
    hasNewestKey: keyVersion < session.deployment.custodian_keys.length,
    isRegistered: registration.isRegistered,
    grants,
    /** Whether the account should get its first claim from the portal's sponsor. */
    needsGasGrant: session.hasSponsor && !registration.hasGasGrant && gasBalance < grants.terms.grantWei,
    balance,
    gasBalance,
    deepReorg: reorgs.findLast((reorg) => reorg.deep && reorg.newPin.height + reorgNoticeBlocks > pin.height),
  };
}
