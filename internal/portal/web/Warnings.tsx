import { useState } from "preact/hooks";
import type { Address } from "viem";

import { formatCoins, formatTokens } from "./amounts.js";
import { canClaimWithGrant } from "./depositStatus.js";
import type { ViewProps } from "./operations.js";
import type { Session } from "./session.js";
import type { Snapshot } from "./snapshot.js";
import { readStoredValue, storeValue } from "./storage.js";
import { Notice } from "./widgets.js";

/** Returns the deposits that liquidators have seized, until the borrower dismisses the notice about them. */
export function useLiquidations({ genesis, deployment }: Session, account: Address, snapshot?: Snapshot) {
  const storageKey = `liquidations/${genesis.hash}/${deployment.lend}/${account}`;
  const [dismissedIds, setDismissedIds] = useState(() => readStoredValue<string[]>(storageKey) ?? []);
  const seized = snapshot?.deposits.filter(({ credit }) => credit?.state === "SEIZED") ?? [];
  return {
    seizedDeposits: seized.filter(({ id }) => !dismissedIds.includes(id)),
    dismissLiquidations: () => {
      const ids = seized.map(({ id }) => id);
      storeValue(storageKey, ids);
      setDismissedIds(ids);
    },
  };
}

export function Warnings(props: ViewProps & ReturnType<typeof useLiquidations>) {
  const { snapshot, runOperation, isBusy, seizedDeposits, dismissLiquidations } = props;
  const { position, deepReorg, deposits } = snapshot;
  const impairedValue = position.deposits.reduce((sum, deposit) => sum + (deposit.spendable ? 0n : deposit.value), 0n);
  const collateralDeposit = deposits.find(({ credit, payout }) => credit?.spendable && !payout);
  return (
    <>
      {seizedDeposits.length > 0 && (
        <div class="notice danger row" role="alert">
          <div>
            <strong>Your position was liquidated</strong>A liquidator repaid debt and took deposits of{" "}
            {formatCoins(seizedDeposits.reduce((sum, { value }) => sum + value, 0))}. Any surplus returns to your deposit address.
          </div>
          <button onClick={dismissLiquidations}>Dismiss</button>
        </div>
      )}
      {deepReorg &&
        deposits.some(({ output, payout }) => payout?.status !== "PAID" && output.height <= deepReorg.newPin.height) && (
          <Notice tone="warning" title="Deep reorg on the external chain">
            The blocks above {deepReorg.forkPoint.height} were replaced.{" "}
            {impairedValue === 0n && position.deposits.length > 0 && "All deposits in your position count as collateral."}
          </Notice>
        )}
      {impairedValue > 0n && (
        <Notice tone="danger" title={`${formatCoins(impairedValue)} no longer counts as collateral`}>
          A credited deposit is missing from the external chain, or has lost its confirmations.
        </Notice>
      )}
      {position.liquidatable && (
        <Notice tone="danger" title="Your position can be liquidated">
          Repay debt or add collateral now.{" "}
          {position.badDebt > 0n && `The debt exceeds the value of the collateral by ${formatTokens(position.badDebt, "up")}.`}
        </Notice>
      )}
      {snapshot.isPaused && (
        <Notice tone="warning" title="Lending is paused">
          You can still repay, and withdraw once you have no debt.
        </Notice>
      )}
      {snapshot.isPinStale && (
        <Notice tone="warning" title="The network sees no new external blocks">
          Claims, loans, withdrawals and liquidations wait until it has caught up. You can still repay.
        </Notice>
      )}
      {snapshot.isPriceStale && (
        <Notice tone="warning" title="The price is out of date">
          Loans, and withdrawals from a position with debt, wait for a new price.
        </Notice>
      )}
      {canClaimWithGrant(snapshot, 0) && collateralDeposit && (
        <div class="notice info row">
          Your deposit entitles you to starter gas for your first transactions.
          <button
            disabled={isBusy}
            onClick={() => void runOperation("Starter gas", (operations) => operations.requestGasGrant(collateralDeposit))}
          >
            Get starter gas
          </button>
        </div>
      )}
    </>
  );
}
