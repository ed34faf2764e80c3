# A few free calls a second flushed the state cache

**Found by** an independent model tester (limits).

**Symptom.** A validator's state exceeded its cache of 128 MiB, but the part that transactions read fitted. Beside 4 `eth_call`s a second that read absent slots, execution took 3.2 times as long, and was slower than the work rates.

**Cause.** Every word that any reader got from disk entered the cache, which evicts in FIFO order. One call inserted about 23,000 words. The limits on reads count only their own processor time.

**Fix.** A read that no fee pays for uses the caches, but adds nothing to them. In the tester's script, on 3 cores at half of its rate, execution then took 1.1 times as long. Each figure is from one run.

**Elsewhere.** The cache of code had the same fault. So had the pool's read of a sender, since new keys are free: it now caches only a sender with funds.
The interpreter's cache of analyzed programs, and Pebble's block cache, are still shared with calls. They were not measured.

**Cost.** If the state exceeds the cache, a word or a contract that only calls read comes from Pebble each time. The first send of an uncached, funded account reads it twice.

**Test.** `TestUnpaidReadsEvictNothingFromTheCaches`.
