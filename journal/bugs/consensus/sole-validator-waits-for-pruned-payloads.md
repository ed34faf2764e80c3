# A sole pruning validator hung after damage to its blocks

**Found by** an independent model tester (operator tools).

**Symptom.** The node moved its chain aside, with the intact state, and waited for payload 1 without a message.

**Cause.** The repair assumed that the payload log or a peer allows a recomputation.

**Fix.** Before a repair and at each start, a sole validator checks its log and cold files for the payloads that execution needs. If some are missing, it exits and names them.
If it allows followers or has former validators, those can supply payloads, so it logs a warning and waits.

**Cost.** None.

**Test.** `TestSoleValidatorStopsAndKeepsTheStoresThatItCannotRecompute`.
