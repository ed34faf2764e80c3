import { tokenDecimals } from "@pinchain/sdk";
import { useEffect, useState } from "preact/hooks";
import { formatUnits } from "viem";

import {
  addInterestMargin,
  computeLiquidationPrice,
  formatGas,
  formatTokens,
  isFullRepayment,
  parseTokens,
  roundTokens,
} from "./amounts.js";
import type { ViewProps } from "./operations.js";
import type { Snapshot } from "./snapshot.js";

const modes = ["Borrow", "Repay"] as const;
type Mode = (typeof modes)[number];

const selectMin = (first: bigint, second: bigint) => (first < second ? first : second);

function computeMaxAmount(mode: Mode, { position, lendableAmount, balance }: Snapshot): bigint {
  if (mode === "Repay") return balance < position.debt ? roundTokens(balance, "down") : roundTokens(position.debt, "up");
  const amount = selectMin(position.debtLimit - addInterestMargin(position.debt), lendableAmount);
  return amount < 0n ? 0n : roundTokens(amount, "down");
}

/** Returns an empty string while `text` is no amount. */
function previewOperation(mode: Mode, text: string, snapshot: Snapshot): string {
  const { position, parameters } = snapshot;
  try {
    const amount = parseTokens(text);
    if (mode === "Repay" && isFullRepayment(amount, snapshot)) {
      return position.debt > 0n ? "This repays the whole debt, with the interest until it executes." : "";
    }
    const debt = position.debt + (mode === "Borrow" ? amount : -amount);
    const price = computeLiquidationPrice(debt, position.collateral, parameters.liquidationThresholdBps);
    const remainder = mode === "Repay" ? `A debt of ${formatTokens(debt, "up")} remains, and keeps collateral locked. ` : "";
    return remainder + (price ? `The liquidation price becomes ${formatTokens(price, "up")}.` : "");
  } catch {
    return "";
  }
}

export function Loan({ snapshot, runOperation, isBusy, isOutcomeUnknown }: ViewProps & { isOutcomeUnknown: boolean }) {
  const [mode, setMode] = useState<Mode>("Borrow");
  const [text, setText] = useState("");
  // An amount that stayed in the form would invite a second attempt.
  useEffect(() => void (isOutcomeUnknown && setText("")), [isOutcomeUnknown]);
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
          Up to {formatTokens(maxAmount)}. {previewOperation(mode, text, snapshot)}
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
