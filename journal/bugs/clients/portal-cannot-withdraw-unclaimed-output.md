# The portal offered no withdrawal of an output that could not be claimed

**Found by.** An independent model tester (clients).

**Symptom.** A deposit to a retired key, or one during a pause, read "Ready to claim". The claim was refused, and the row had no other button.

**Cause.** The page knew only the minimum value as a reason to release an unclaimed output. Contract version 5 added the other two.

**Fix.** The page reads which keys are retired, and offers the withdrawal instead of the claim in both cases.

**Elsewhere.** `lend release` already did.

**Cost.** One read for each key version at each refresh.

**Tests.** "offers the withdrawal of an output that the contract refuses to credit" in `internal/portal/browser/deposits.test.ts`.
