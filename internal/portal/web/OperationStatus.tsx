import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import type { Address, WalletClient } from "viem";

import { describeError } from "./errors.js";
import type { Session } from "./session.js";
import type { Outcome, TransactionRecord } from "./transactionRecord.js";
import { TransactionTracker } from "./transactions.js";

/** The page calls the outcome unknown once the wallet has failed, or after this time without a receipt. */
const slowOutcomeMs = 15_000;
const storageIntervalMs = 500;

type Task = (reportProgress: (text: string) => void) => Promise<Outcome | undefined>;

/** Runs one task at a time. While it has none, it resumes a stored transaction, which may be another tab's or an earlier visit's. */
export function useOperations(session: Session, wallet: WalletClient, account: Address, refreshSnapshot: () => Promise<void>) {
  const controller = useMemo(() => new AbortController(), []);
  const tracker = useMemo(() => new TransactionTracker(session, wallet, account, controller.signal), []);
  const [outcome, setOutcome] = useState(() => tracker.store.readRecord()?.outcome);
  const [unknownRecord, setUnknownRecord] = useState<TransactionRecord>();
  const [isBusy, setIsBusy] = useState(() => tracker.store.readPendingRecord() !== undefined);
  const isRunning = useRef(false);

  const runTask = async (title: string, task: Task): Promise<boolean> => {
    if (isRunning.current) return false;
    isRunning.current = true;
    setIsBusy(true);
    tracker.store.clearOutcome();
    const reportProgress = (text: string) => setOutcome({ tone: "info", title, text });
    reportProgress("Checking with the contract.");
    let result: Outcome | undefined;
    try {
      result = await task(reportProgress);
    } catch (error) {
      result = { tone: "danger", title: `${title} not completed`, text: describeError(error) };
    }
    if (controller.signal.aborted) return false;
    setUnknownRecord(undefined);
    if (result && result.tone !== "danger") await refreshSnapshot();
    isRunning.current = false;
    setIsBusy(false);
    setOutcome(result);
    return !result || result.tone === "good";
  };

  useEffect(() => {
    const checkStorage = () => {
      const record = tracker.store.readPendingRecord();
      const isSlow = record && (record.walletError !== undefined || Date.now() - record.submitTimeMs > slowOutcomeMs);
      setUnknownRecord(isSlow ? record : undefined);
      if (!record) return;
      void runTask(record.title, (reportProgress) =>
        tracker.waitForOutcome(record.tag, () => reportProgress("It is pending. Waiting for the receipt.")),
      );
    };
    checkStorage();
    const timer = setInterval(checkStorage, storageIntervalMs);
    return () => {
      clearInterval(timer);
      controller.abort();
    };
  }, []);

  const closeOutcome = () => {
    tracker.store.clearOutcome();
    setOutcome(undefined);
  };
  return { tracker, outcome, unknownRecord, isBusy, runTask, closeOutcome };
}

function UnknownOutcome({ record, tracker }: { record: TransactionRecord; tracker: TransactionTracker }) {
  const [cancellationText, setCancellationText] = useState("");
  const cancelTransaction = () => {
    setCancellationText("Confirm the cancellation in your wallet.");
    tracker.cancelTransaction(record).then(
      () => setCancellationText("Waiting for the receipt of the cancellation."),
      (error) => setCancellationText(`The cancellation is not confirmed: ${describeError(error)}`),
    );
  };
  const walletText =
    record.walletError === undefined
      ? "If your wallet shows the request, confirm or reject it there."
      : `Your wallet reported: ${record.walletError}`;
  return (
    <div class="notice warning stack">
      <div>
        <strong>{record.title}: outcome unknown</strong>
        Do not repeat it: it may have executed, or may still execute. This page keeps checking, also after a reload.
      </div>
      <p>
        {record.hash ? (
          <>
            Transaction <code>{record.hash}</code>
          </>
        ) : (
          walletText
        )}
      </p>
      <p>{cancellationText || "A cancellation costs a little gas, and stops the transaction unless that executes first."}</p>
      {record.lowCancellationNonce !== undefined && (
        <p>
          The transaction has nonce {record.nonce}, and your cancellation had only {record.lowCancellationNonce}, so it can still
          execute. Cancel again until this page shows an outcome: each cancellation uses one nonce.
        </p>
      )}
      <button onClick={cancelTransaction}>Cancel the transaction</button>
      {record.lowCancellationNonce !== undefined && (
        <button onClick={() => tracker.abandonTransaction(record)}>Stop waiting</button>
      )}
    </div>
  );
}

export function OperationStatus({ tracker, outcome, unknownRecord, isBusy, closeOutcome }: ReturnType<typeof useOperations>) {
  return (
    <div id="outcome" aria-live="polite">
      {unknownRecord ? (
        <UnknownOutcome key={unknownRecord.tag} record={unknownRecord} tracker={tracker} />
      ) : (
        outcome && (
          <div class={`notice row ${outcome.tone}`}>
            <div>
              <strong>{outcome.title}</strong>
              {outcome.text}
            </div>
            {!isBusy && <button onClick={closeOutcome}>Close</button>}
          </div>
        )
      )}
    </div>
  );
}
