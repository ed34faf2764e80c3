import { computeLiquidationPrice, convertToTokens, formatCoins, formatPercent, formatTokens } from "./amounts.js";
import type { Snapshot } from "./snapshot.js";
import { Figure, type Tone } from "./widgets.js";

function classifyPosition({ debt, debtLimit, liquidatable }: Snapshot["position"], isLiquidated: boolean): [string, Tone] {
  if (debt === 0n) return isLiquidated ? ["Liquidated", "danger"] : ["No loan", "neutral"];
  if (liquidatable) return ["Can be liquidated", "danger"];
  return debt > debtLimit ? ["At risk", "warning"] : ["Healthy", "good"];
}

export function Position({ snapshot, isLiquidated }: { snapshot: Snapshot; isLiquidated: boolean }) {
  const { position, parameters, price } = snapshot;
  const { collateral, debt } = position;
  const threshold = convertToTokens(collateral, price, parameters.liquidationThresholdBps);
  const liquidationPrice = computeLiquidationPrice(debt, collateral, parameters.liquidationThresholdBps);
  const health = debt === 0n ? undefined : Number((threshold * 100n) / debt) / 100;
  const [label, tone] = classifyPosition(position, isLiquidated);
  return (
    <section class={`card ${tone}`} id="position">
      <div class="row">
        <h2>Your position</h2>
        <span class="badge">{label}</span>
      </div>
      <dl class="figures">
        <Figure
          name="Collateral"
          value={formatCoins(collateral)}
          hint={`Worth ${formatTokens(convertToTokens(collateral, price))}`}
        />
        <Figure name="Debt" value={formatTokens(debt, "up")} hint={`Limit ${formatTokens(position.debtLimit)}`} />
        <Figure
          name="Health"
          value={health === undefined ? "–" : health > 99 ? "99+" : health.toFixed(2)}
          hint="Liquidation below 1.00"
        />
        <Figure
          name="Liquidation price"
          value={liquidationPrice ? formatTokens(liquidationPrice, "up") : "–"}
          hint={`1 BTC is ${formatTokens(price)}`}
        />
      </dl>
      <progress
        aria-label="Debt as a share of the liquidation threshold"
        value={debt === 0n ? 0 : Math.min(1, Number(debt) / Number(threshold))}
      />
      <dl class="terms">
        <Figure name="Interest a year" value={formatPercent(snapshot.interestRateBps)} />
        <Figure name="Loan-to-value limit" value={formatPercent(parameters.loanToValueBps)} />
        <Figure name="Liquidation threshold" value={formatPercent(parameters.liquidationThresholdBps)} />
        <Figure name="Liquidator's bonus" value={formatPercent(parameters.liquidationBonusBps)} />
      </dl>
    </section>
  );
}
