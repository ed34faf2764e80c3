# `client.Dial` forgot an ended epoch

**Found by** a model reviewer, by reading.

**How it showed.** After a restart, a program accepted receipts that retired keys had signed, although its earlier run had seen their epoch end.

**Cause.** Only `OpenVerifier` stored the epoch.

**Fix.** `Dial` stores it where `pinchain lend` does. `pinchain verify` uses no store, because it must be able to compare histories.

**First attempt.** Starting from the stored epoch as from a checkpoint, as `OpenVerifier` does, made `VerifyReceipt` refuse exported proofs of earlier epochs. Four end-to-end tests showed that.

**What remains.** A program without any writable directory still stores nothing, so that it keeps working.

**Test.** `TestDialRemembersAnEndedEpoch` fails without the fix.
