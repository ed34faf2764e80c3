# A hung key store looked healthy, and a working one failed

**Found by** an independent model tester (incidents), with real processes.

**How it showed.** A signer whose key command never answered kept `/healthz` at 200. A command that signed at once, but left a process with its standard error, failed every payout.

**Cause.** The custodian cancels its other requests at the quorum, and the signer recorded nothing after a cancellation. `exec.ErrWaitDelay`, which follows only a successful exit, counted as a failure.

**Fix.** A cancellation ends only the wait behind other requests. The reply is read after `exec.ErrWaitDelay`.

**Also checked.** The custodian's single keys use the same key store, and are not canceled.

**Cost.** A hung key store holds its signer for 10 s at a time. A command that leaves a process with a pipe takes 1 s longer. All signers now count most payments against their limits.

**Test.** `TestKeyStoreIsJudgedAlthoughTheCustodianCancelsItsRequest` in `internal/lend/signer`, and `TestCommandStoreMayReplyWithAPartialOrFinalPSBT` in `internal/lend/keystore`.
