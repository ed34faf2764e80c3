# A returning node waited 2 minutes for the snapshot of a pruned block

Found by an independent model tester.

**Symptom.** With `retained_blocks = 512`, a second returning validator needed 124 s instead of 5 s.

**Cause.** The peers still offered the signed snapshot that the first one had leased, but had pruned its block, without which no download can begin.

**Fix.** A validator lists such a snapshot only for a peer that asks for that very height, as a running download does. A node that resumes a download of the index takes the payload from its own log, where it stored it at the start.

**Rejected.** Keeping the blocks of leased snapshots: pruning removes only the lowest range, so a faulty validator could stop it by renewing a lease.

**Remaining.** A node that restarts during the download of the state, whose block the peers have pruned since, still waits for the timeout.

**Cost.** None.

**Tests.** `TestSearchSkipsTheSnapshotOfAPrunedBlock` and `TestSkipTargetInTheOwnLogNeedsNoPeer`.
In the tester's script, the second validator now refused its clients for 3 s.
