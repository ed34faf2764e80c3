# A failed flush or compaction was retried without end

**Found by** two independent model testers (operator tools; reports on similar systems).

**Symptom.** After a failed table write, or damage that a compaction found, the node logged hundreds of errors a second, later hung, and stayed healthy on `/healthz`.

**Cause.** A background job has no caller that receives its error. No `BackgroundError` listener was set, so Pebble retried at once, and blocked writers when its memtables or level 0 were full.

**Fix.** Every database has that listener. An I/O error ends the process with its cause. Corruption goes to a `kvstore.Monitor`, which ends the node's run so that the store is repaired as at a start.
The process exits instead if the store has no monitor, as the consensus store, or if its compactions still fail 30 s later, because a blocked writer can block the shutdown.

**Same mistake elsewhere.** Corruption that a peer's request found was only logged. A failed table checksum in any read now reaches the monitor.

**Cost.** A transient I/O error in a compaction now costs a restart.

**Tests.** `TestFailedTableWriteEndsTheProcess` and `TestCorruptionThatACompactionFindsReachesTheMonitor`. The crash tests now accept a simulated exit as the report of a flipped bit or a failed read, with the same checks on its error.
