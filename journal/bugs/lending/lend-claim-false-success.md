# `lend claim --wait` succeeded without a credit

**Found by.** An independent model tester (clients).

**Symptom.** One node of two answered the estimate with `Error("")`. The command exited with status 0 at 2 of 6 confirmations.

**Cause.** Tied refusals are joined. The command matched the honest one by name, but took its progress text from the first one. An empty text means completion.

**Fix.** It takes the text from the refusal of that name, which is never empty.

**Elsewhere.** A liar's `OutputNotFound` hid an honest `AlreadyCredited`, so the wait never ended. The command now checks for a credit first, with a verified receipt.

**Cost.** None.

**Test.** `TestOneLiarOfTwoNodesCannotDecideTheEndOfAClaim`.
