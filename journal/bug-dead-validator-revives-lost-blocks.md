# A stopped validator makes lost blocks count as missing again

**Found by** an independent model tester (catch-up). **Open.**

**Symptom.** All four validators had concluded that the first blocks were lost. After one was killed, the others returned to `backfilling`, and `network check` refused its removal.

**Cause.** Each poll replaces the last one, and an offline validator that does not prune counts as a holder of every block.

**Not attempted.** Remembering the last report of each validator. That report can be outdated if the validator has restored a backup since, and the guard protects the last copy of a block.

**Test.** `TestLostBlocksStayLostWhileAValidatorIsOffline` is expected to fail.
