# Open: a lying node makes its hash log grow without end

**Found by** an independent model tester (custodian).

**Symptom.** The custodian's file for that node grows by about 2 GB a day.

**Cause.** Before the first accepted anchor, a log starts at any height that the node calls its first. No anchor ever contradicts a log far above the chain. No fix has been tried.

**Test.** `TestHashLogThatStartsAboveEveryAnchorStopsGrowing` is expected to fail.
