# A genesis time in the future throttled the chain

Found by an independent model tester (reports).

**Symptom.** With `timestamp_ms` 8 hours ahead, the network ran at 1% of its capacity, without a warning.

**Cause.** Each block could advance the time by only 1 ms, and the work budget accrues with that time.

**Fix.** A validator starts consensus only when its corrected clock reaches the genesis time, and until then warns with both times. No block exists, so a wrong file can be created again. The wait ends if the network has blocks, so one that an earlier release started keeps running.

Refusing the file was rejected: the one clock that a starting node has may be the wrong one.

**Cost.** Such a network has no blocks before its genesis time.

**Test.** `TestWaitForGenesisEndsAtTheGenesisTimeOrWithTheFirstBlock`, and `TestNoBlockPrecedesTheGenesisTime` with processes. Each failed without the wait. The tester's script expects blocks at once, so it now times out; the second test replaces it.
