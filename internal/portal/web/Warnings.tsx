import { formatCoins, formatTokens } from "./amounts.js";
import type { ViewProps } from "./operations.js";
import { Notice } from "./widgets.js";

export function Warnings({ snapshot, runOperation, isBusy }: ViewProps) {
  const { position, deepReorg, deposits } = snapshot;
  const impairedValue = position.deposits.reduce((sum, deposit) => sum + (deposit.spendable ? 0n : deposit.value), 0n);
  const collateralDeposit = deposits.find(({ credit, payout }) => credit?.spendable && !payout);
  return (
    <>
      {deepReorg && (
        <Notice tone="warning" title="Deep reorg on the external chain">
          The blocks above {deepReorg.forkPoint.height} were replaced.{" "}
          {impairedValue === 0n && "All deposits in your position count as collateral."}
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
          {position.badDebt > 0n && `The debt exceeds the value of the collateral by ${formatTokens(position.badDebt)}.`}
        </Notice>
      )}
      {snapshot.isPaused && (
        <Notice tone="warning" title="Lending is paused">
          You can still repay, and withdraw once you have no debt.
        </Notice>
      )}
      {snapshot.isPriceStale && (
        <Notice tone="warning" title="The price is out of date">
          Loans, and withdrawals from a position with debt, wait for a new price.
        </Notice>
      )}
      {snapshot.needsGasGrant && collateralDeposit && (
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
