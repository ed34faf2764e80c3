import { useState } from "preact/hooks";

import {
  computeLiquidationPrice,
  computeQuoteInterest,
  convertToTokens,
  formatCoins,
  formatTokens,
  shortenHex,
} from "./amounts.js";
import type { Deposit } from "./deposits.js";
import { describeDeposit } from "./depositStatus.js";
import type { ViewProps } from "./operations.js";
import type { Snapshot } from "./snapshot.js";

type RowProps = ViewProps & { deposit: Deposit };

/** Returns the effect of the withdrawal on the loan, or an empty string if it has none. */
function previewWithdrawal(deposit: Deposit, snapshot: Snapshot): string {
  const { position, parameters, price } = snapshot;
  const isCollateral = position.deposits.some(({ outputId, spendable }) => outputId === deposit.id && spendable);
  const collateral = position.collateral - (isCollateral ? BigInt(deposit.value) : 0n);
  const limit = convertToTokens(collateral, price, parameters.loanToValueBps);
  if (position.debt > limit) {
    const repayment = position.debt - limit + (limit > 0n ? computeQuoteInterest(snapshot) : 0n);
    const [debtText, repaymentText] = [position.debt, repayment].map((amount) => formatTokens(amount, "up"));
    return `Repay ${repaymentText} first: your debt is ${debtText}, and the remaining collateral allows ${formatTokens(limit)}.`;
  }
  const liquidationPrice = computeLiquidationPrice(position.debt, collateral, parameters.liquidationThresholdBps);
  return isCollateral && liquidationPrice ? `The liquidation price becomes ${formatTokens(liquidationPrice, "up")}.` : "";
}

function WithdrawalForm({ deposit, snapshot, runOperation, isBusy }: RowProps) {
  const preview = previewWithdrawal(deposit, snapshot);
  const [address, setAddress] = useState("");
  const submitForm = (event: Event) => {
    event.preventDefault();
    void runOperation("Withdrawal order", (operations) => operations.withdrawDeposit(deposit, address));
  };
  return (
    <form onSubmit={submitForm}>
      <label for={deposit.id}>Payout address</label>
      <input
        id={deposit.id}
        autocomplete="off"
        spellcheck={false}
        value={address}
        onInput={(event) => setAddress(event.currentTarget.value)}
      />
      <p class="hint">The whole deposit is paid to this address, less the external fee. The order cannot be canceled.</p>
      {preview && <p class="notice warning">{preview}</p>}
      <button class="primary" type="submit" disabled={isBusy}>
        Withdraw {formatCoins(deposit.value)}
      </button>
    </form>
  );
}

function DepositRow(props: RowProps) {
  const { deposit, session, snapshot, runOperation, isBusy } = props;
  const [isWithdrawing, setIsWithdrawing] = useState(false);
  const status = describeDeposit(deposit, snapshot, session.genesis);
  const outpoint = `${deposit.txid.slice(2)}:${deposit.vout}`;
  return (
    <li class={`deposit ${status.tone}`} data-outpoint={outpoint}>
      <div>
        <strong>{formatCoins(deposit.value)}</strong>
        <details>
          <summary>Deposit {shortenHex(outpoint)}</summary>
          <code>{outpoint}</code>
        </details>
      </div>
      <div class="stack">
        <span class="badge">{status.label}</span>
        {status.progress !== undefined && <progress aria-label="Confirmations" value={status.progress} />}
        <span class="hint">{status.detail}</span>
        {status.paymentTxid && (
          <details data-payment={status.paymentTxid}>
            <summary>Payment {shortenHex(status.paymentTxid)}</summary>
            <code>{status.paymentTxid}</code>
          </details>
        )}
      </div>
      <div class="actions">
        {status.canClaim && (
          <button
            class="primary"
            disabled={isBusy}
            onClick={() => void runOperation("Claim", (operations) => operations.claimDeposit(deposit))}
          >
            Claim
          </button>
        )}
        {status.canReinstate && (
          <button
            disabled={isBusy}
            onClick={() => void runOperation("Reinstatement", (operations) => operations.reinstateDeposit(deposit))}
          >
            Use as collateral
          </button>
        )}
        {status.canWithdraw && (
          <button onClick={() => setIsWithdrawing(!isWithdrawing)}>{isWithdrawing ? "Cancel" : "Withdraw"}</button>
        )}
      </div>
      {status.canWithdraw && isWithdrawing && <WithdrawalForm {...props} />}
    </li>
  );
}

export function DepositList(props: ViewProps) {
  const { deposits, hasUnlistedOutputs } = props.snapshot;
  return (
    <section class="card">
      <h2>Deposits and payouts</h2>
      {deposits.length === 0 ? (
        <p class="hint">No deposit yet. This page watches your address.</p>
      ) : (
        <ul class="deposits">
          {deposits.map((deposit) => (
            <DepositRow key={deposit.id} {...props} deposit={deposit} />
          ))}
        </ul>
      )}
      {hasUnlistedOutputs && <p class="hint">Your address has more outputs than this page lists.</p>}
    </section>
  );
}
