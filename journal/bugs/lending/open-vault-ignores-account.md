# `open-vault B` gave the pool to A

**Found by.** An independent model tester.

**Symptom.** After `open-vault A` had been scheduled, `open-vault B` executed it.

**Cause.** The command reused any scheduled `openVault` call.

**Fix.** It reuses only a call whose vault has that holder, by a verified read, and otherwise schedules a new one. Resuming a vault that is not yet open compares the holder too. `lend operations` shows it.

**Elsewhere.** `upgrade` also reuses a scheduled call. It now skips one that an earlier release has scheduled, which would install old code.

**Cost.** One verified read for each scheduled vault.

**Tests.** `TestVaultOpensOnlyForTheNamedHolder`, `TestVaultThatIsNotYetOpenIsResumedOnlyForItsHolder`.
