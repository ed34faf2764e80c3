# Pruning made a lagging script index rebuild, again and again

Found by a model, in a run of `catchup-full.toml` on seven machines.

**Symptom.** Pruning deleted a body that the script index had not applied. Each rebuild took about 5 minutes and held 10 GB, and the next began when it ended. One disk filled, and the chain halted.

**Cause.** Pruning counted only from the executed pin. So did the floor of the output index, below which the changes of a block cannot be listed. A build ran to its end even when its result was already too old to follow the pin.

**Fix.**

- `findPruneHorizon` lists every reader of old bodies: execution with the spender tables, exported snapshots, the script index and the scan for end anchors. The script index counts from its last written file, where a restart resumes, and from the fork if that file ends in an orphaned block. The floor of the output index waits for it too.
- A reader holds bodies only while it is at most 2,048 blocks behind. Beyond that a build is faster than following, and a catch-up of 20,000 blocks would keep 30 GB.
- A build that no query awaits is abandoned once the pin has moved that far. The next waits until the pin moves an eighth as fast, or a block has a query, which stops the pin. A build no longer runs at half speed while the pin moves away, and releases the output index before its final merge.

**Rejected.** Holding bodies for any lag, which trades the rebuild for an unbounded disk. Making execution wait for the index, which would slow every block for a query that few use.

**The restart after a reorg** was [fixed earlier](restart-after-reorg-rebuilds-script-index.md). That fix needs the bodies and outputs above the fork, which pruning now keeps for it.

**Remaining.** A build still keeps the replaced tables of the output index during its scan, at most one copy of it. While a build is deferred, clients' queries by address fail with a retryable error. The runs at full size found [further causes](undo-files-fill-the-disk.md).

**Cost.** Up to 768 more bodies with the default window, and their spent outputs, while a reader lags.

**Tests.** `TestPruningKeepsTheBodiesThatALaggingScriptIndexNeeds`, `TestPruningWaitsForTheScriptIndexAndThenContinues`, `TestPruningKeepsTheBodiesThatTheEndScanHasNotRead`, `TestResumeHeightIsThatOfTheSavedLayersUnlessABuildIsFaster` and `TestObsoleteBuildIsAbandonedAndRepeatedOnceTheTargetSlowsDown`.
`TestPruningKeepsRecentAndOrphanedBodies` now waits for the script index before it compares the same set of bodies.
On 4 processes with a spent window of 10, a pruning validator replayed 1,500 missed external blocks. It rebuilt the index without the fix, and did not with it. Both ended with 339 bodies. One run each.
The tester's script for the restart after a reorg passes, with a receipt after 181 ms. `TestRestartAfterAReorgKeepsTheScriptIndex` adds deeper reorgs.
