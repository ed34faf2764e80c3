# `eth_newFilter` returned null for an unknown hash in `toBlock`

Found by an independent model tester, as a lead, and reproduced on four processes.

**Symptom.** The reply had neither a filter ID nor an error.

**Cause.** The cursor of filters and subscriptions passed on the error that stands for a null result.

**Fix.** It returns `header not found`, as `eth_getLogs` does.

**Cost.** None.

**Test.** `TestUnknownLastBlockRefusesAFilterAndASubscription` failed without the fix.
