import { useMemo, useState } from "preact/hooks";

import { formatCoins } from "./amounts.js";
import { computeMinClaimValue } from "./depositStatus.js";
import type { ViewProps } from "./operations.js";
import { Notice, QrCode } from "./widgets.js";

function GasHint({ snapshot }: Pick<ViewProps, "snapshot">) {
  const { needsGasGrant, gasBalance, grants, position } = snapshot;
  if (needsGasGrant && grants.remainingCount > 0n && position.collateral < grants.terms.minCollateralValue) {
    return (
      <p class="hint">
        You need no gas: a first deposit of {formatCoins(grants.terms.minCollateralValue)} or more brings enough to start.
      </p>
    );
  }
  if (gasBalance > 0n || (needsGasGrant && grants.remainingCount > 0n)) return null;
  return (
    <Notice tone="warning" title="Your account has no gas">
      No starter gas is available now. You need native tokens to claim, borrow or withdraw.
    </Notice>
  );
}

export function DepositAddress({ session, snapshot, runOperation, isBusy }: ViewProps) {
  const { genesis, client } = session;
  const address = client.getDepositAddress({ account: snapshot.account });
  const qrCode = useMemo(() => <QrCode text={`bitcoin:${address}`} label="QR code of the deposit address" />, [address]);
  const [copyLabel, setCopyLabel] = useState("Copy address");
  const copyAddress = async () => {
    try {
      await navigator.clipboard.writeText(address);
      setCopyLabel("Copied");
    } catch {
      setCopyLabel("The browser refused to copy");
    }
  };
  if (!snapshot.hasNewestKey) {
    return (
      <Notice tone="warning" title="No deposit address is available">
        The contract has a new custodian key. The operator must update this portal.
      </Notice>
    );
  }
  return (
    <section class="card">
      <div class="row">
        <h2>Deposit</h2>
        <span class="badge neutral">Bitcoin {genesis.externalNetwork}</span>
      </div>
      <div class="address">
        {qrCode}
        <div class="stack">
          <code id="deposit-address">{address}</code>
          <button onClick={() => void copyAddress()}>{copyLabel}</button>
        </div>
      </div>
      <p class="hint">
        Send at least {formatCoins(computeMinClaimValue(snapshot))} in one payment. A deposit appears here at {genesis.pinLag + 1}{" "}
        confirmations, and can be claimed at {genesis.pinLag + snapshot.minConfirmations}.
      </p>
      <GasHint snapshot={snapshot} />
      {!snapshot.isRegistered && snapshot.gasBalance > 0n && (
        <button disabled={isBusy} onClick={() => void runOperation("Registration", (operations) => operations.registerAccount())}>
          Register for automatic claims
        </button>
      )}
    </section>
  );
}
