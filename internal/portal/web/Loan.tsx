import { tokenDecimals } from "@pinchain/sdk";
import { useState } from "preact/hooks";
import { formatUnits } from "viem";

import { addInterestMargin, computeLiquidationPrice, formatGas, formatTokens, parseTokens } from "./amounts.js";
import type { ViewProps } from "./operations.js";
import type { Snapshot } from "./snapshot.js";

const modes = ["Borrow", "Repay"] as const;
type Mode = (typeof modes)[number];

function computeMaxAmount(mode: Mode, { position, poolBalance, balance }: Snapshot): bigint {
  const debt = addInterestMargin(position.debt);
  const [amount, limit] = mode === "Borrow" ? [position.debtLimit - debt, poolBalance] : [debt, balance];
  return amount < 0n ? 0n : amount < limit ? amount : limit;
}

/** Returns an empty string while `text` is no amount. */
function previewLiquidationPrice(mode: Mode, text: string, { position, parameters }: Snapshot): string {
  try {
    const debt = position.debt + (mode === "Borrow" ? 1n : -1n) * parseTokens(text);
    const price = debt > 0n && computeLiquidationPrice(debt, position.collateral, parameters.liquidationThresholdBps);
    return price ? `The liquidation price becomes ${formatTokens(price)}.` : "";
  } catch {
    return "";
  }
}

export function Loan({ snapshot, runOperation, isBusy }: ViewProps) {
  const [mode, setMode] = useState<Mode>("Borrow");
  const [text, setText] = useState("");
  const maxAmount = computeMaxAmount(mode, snapshot);
  const submitForm = async (event: Event) => {
    event.preventDefault();
    const hasSucceeded = await (mode === "Borrow"
      ? runOperation("Loan", (operations) => operations.borrowTokens(parseTokens(text)))
      : runOperation("Repayment", (operations) => operations.repayDebt(parseTokens(text))));
    if (hasSucceeded) setText("");
  };
  const selectMode = (selected: Mode) => {
    setMode(selected);
    setText("");
  };
  return (
    <section class="card" id="loan">
      <div class="tabs">
        {modes.map((name) => (
          <button key={name} aria-pressed={name === mode} onClick={() => selectMode(name)}>
            {name}
          </button>
        ))}
      </div>
      <form onSubmit={(event) => void submitForm(event)}>
        <label for="amount">Amount in DUSD</label>
        <div class="field">
          <input
            id="amount"
            inputMode="decimal"
            autocomplete="off"
            placeholder="0.00"
            value={text}
            onInput={(event) => setText(event.currentTarget.value)}
          />
          <button type="button" onClick={() => setText(formatUnits(maxAmount, tokenDecimals))}>
            Max
          </button>
        </div>
        <p class="hint">
          Up to {formatTokens(maxAmount)}. {previewLiquidationPrice(mode, text, snapshot)}
        </p>
        <button class="primary" type="submit" disabled={isBusy}>
          {mode} DUSD
        </button>
      </form>
      <p class="hint" id="balances">
        In your wallet: {formatTokens(snapshot.balance)} and {formatGas(snapshot.gasBalance)}
      </p>
    </section>
  );
}
