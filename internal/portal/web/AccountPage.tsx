import { useEffect, useErrorBoundary, useRef, useState } from "preact/hooks";
import type { Address, WalletClient } from "viem";

import { DepositAddress } from "./DepositAddress.js";
import { DepositList } from "./DepositList.js";
import { describeError } from "./errors.js";
import { Loan } from "./Loan.js";
import { OperationStatus, useOperations } from "./OperationStatus.js";
import { type OperationRunner, Operations } from "./operations.js";
import { Position } from "./Position.js";
import type { Session } from "./session.js";
import { readSnapshot, type Snapshot } from "./snapshot.js";
import { useLiquidations, Warnings } from "./Warnings.js";
import { Notice } from "./widgets.js";

const refreshIntervalMs = 1000;
/** After this time without an answer, the page says that its figures may be old. */
const slowRefreshMs = 15_000;

/** Polls the account's state while the page is visible. */
function useSnapshot(session: Session, account: Address) {
  const [snapshot, setSnapshot] = useState<Snapshot>();
  const [problem, setProblem] = useState("");
  const refreshes = useRef({ startedCount: 0, shownIndex: 0 }).current;
  const refreshSnapshot = async () => {
    const index = ++refreshes.startedCount;
    const timer = setTimeout(() => setProblem("The network answers slowly."), slowRefreshMs);
    try {
      const next = await readSnapshot(session, account);
      // The refresh after an operation can overtake a periodic one. Heights would let one false reply freeze the page.
      if (index > refreshes.shownIndex) setSnapshot(next);
      refreshes.shownIndex = Math.max(refreshes.shownIndex, index);
      setProblem("");
    } catch (error) {
      setProblem(describeError(error));
    }
    clearTimeout(timer);
  };
  useEffect(() => {
    let isMounted = true;
    void (async () => {
      while (isMounted) {
        if (!document.hidden) await refreshSnapshot();
        await new Promise((resolve) => setTimeout(resolve, refreshIntervalMs));
      }
    })();
    return () => void (isMounted = false);
  }, []);
  return { snapshot, problem, refreshSnapshot };
}

/** Its parent must give each account its own instance. */
export function AccountPage({ session, wallet, account }: { session: Session; wallet: WalletClient; account: Address }) {
  const { snapshot, problem, refreshSnapshot } = useSnapshot(session, account);
  const operation = useOperations(session, wallet, account, refreshSnapshot);
  const liquidations = useLiquidations(session, account, snapshot);
  // A node can send values that the page cannot display. The next snapshot may be valid.
  const [renderError, resetRenderError] = useErrorBoundary() as [unknown, () => void];
  useEffect(resetRenderError, [snapshot]);
  const isReadable = snapshot && !renderError;
  const problemText = renderError ? "The node sent invalid data." : problem;
  const problemNotice = problemText && (
    <Notice tone="danger" title={isReadable ? "These figures may be out of date" : "Your position cannot be read"}>
      {problemText}
    </Notice>
  );
  if (!isReadable) {
    return (
      <main>
        {problemNotice || <p class="card hint">Reading your position…</p>}
        <OperationStatus {...operation} />
      </main>
    );
  }

  const runOperation: OperationRunner = (title, operate) =>
    operation.runTask(title, (reportProgress) =>
      operate(new Operations(session, operation.tracker, snapshot, title, reportProgress)),
    );
  const props = { session, snapshot, runOperation, isBusy: operation.isBusy };
  return (
    <>
      <main>
        {problemNotice}
        <Warnings {...props} {...liquidations} />
        <Position snapshot={snapshot} isLiquidated={liquidations.seizedDeposits.length > 0} />
        <div class="columns">
          <DepositAddress {...props} />
          <Loan {...props} isOutcomeUnknown={operation.unknownRecord !== undefined} />
        </div>
        <DepositList {...props} />
        <OperationStatus {...operation} />
      </main>
      <footer>
        <span>
          Pinchain block {snapshot.localHeight} · external block {snapshot.pin.height}
        </span>
        <a href="licences.gen.txt">Licences</a>
      </footer>
    </>
  );
}
