import { useEffect, useRef, useState } from "preact/hooks";
import type { Address, WalletClient } from "viem";

import { DepositAddress } from "./DepositAddress.js";
import { DepositList } from "./DepositList.js";
import { describeError } from "./errors.js";
import { Loan } from "./Loan.js";
import { type OperationRunner, Operations } from "./operations.js";
import { Position } from "./Position.js";
import type { Session } from "./session.js";
import { readSnapshot, type Snapshot } from "./snapshot.js";
import { Warnings } from "./Warnings.js";
import { Notice, type Tone } from "./widgets.js";

const refreshIntervalMs = 1000;
/** After this time without an answer, the page says that its figures may be old. */
const slowRefreshMs = 15_000;

interface Outcome {
  tone: Tone;
  title: string;
  text: string;
}

/** Polls the account's state while the page is visible. */
function useSnapshot(session: Session, account: Address) {
  const [snapshot, setSnapshot] = useState<Snapshot>();
  const [problem, setProblem] = useState("");
  const latestHeight = useRef(0);
  const refreshSnapshot = async () => {
    const timer = setTimeout(() => setProblem("The network answers slowly."), slowRefreshMs);
    try {
      const next = await readSnapshot(session, account);
      // The refresh after an operation can overtake a periodic one.
      if (next.localHeight >= latestHeight.current) setSnapshot(next);
      latestHeight.current = Math.max(latestHeight.current, next.localHeight);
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
  const [outcome, setOutcome] = useState<Outcome>();
  const problemNotice = problem && (
    <Notice tone="danger" title={snapshot ? "These figures may be out of date" : "Your position cannot be read"}>
      {problem}
    </Notice>
  );
  if (!snapshot) return <main>{problemNotice || <p class="card hint">Reading your position…</p>}</main>;

  const isBusy = outcome?.tone === "info";
  const runOperation: OperationRunner = async (title, operate) => {
    const reportProgress = (text: string) => setOutcome({ tone: "info", title, text });
    reportProgress("Checking with the contract.");
    try {
      const receipt = await operate(new Operations(session, wallet, snapshot, reportProgress));
      await refreshSnapshot();
      setOutcome({
        tone: "good",
        title: `${title} complete`,
        text: `Final in block ${receipt.blockNumber}. This browser verified the receipt.`,
      });
      return true;
    } catch (error) {
      setOutcome({ tone: "danger", title: `${title} not completed`, text: describeError(error) });
      return false;
    }
  };
  const props = { session, snapshot, runOperation, isBusy };
  return (
    <>
      <main>
        {problemNotice}
        <Warnings {...props} />
        <Position snapshot={snapshot} />
        <div class="columns">
          <DepositAddress {...props} />
          <Loan {...props} />
        </div>
        <DepositList {...props} />
        <div id="outcome" aria-live="polite">
          {outcome && (
            <div class={`notice row ${outcome.tone}`}>
              <div>
                <strong>{outcome.title}</strong>
                {outcome.text}
              </div>
              {!isBusy && <button onClick={() => setOutcome(undefined)}>Close</button>}
            </div>
          )}
        </div>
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
