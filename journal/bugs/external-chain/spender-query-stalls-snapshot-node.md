# `getSpender` stalled a node after a snapshot

Found by an independent model tester.

**Symptom.** Beside pruning validators and pruned external peers, a node installed two snapshots, stopped at the first query after each, and did not answer within 110 s.

**Cause.** A snapshot has no spenders, so the node needs the bodies of its spent window. The others deleted each body as it left their own, later window.

**Fix.** Pruning counts from the oldest pin that is being exported, which a lease holds for 10 minutes after the last request, and keeps 256 more bodies, because a snapshot can start that far below the executed pin.
A wait for a body is logged every 30 s, with the remedy.

**Not changed.** The backfill still goes from the highest body down, since a reorg is likeliest to make that one unobtainable. Execution requests the body that it needs directly.
A node that needs longer than the lease and those 256 blocks to fetch its window still needs an unpruned peer or another snapshot.

**Cost.** A pruning node keeps up to 256 MB more, and the bodies that arrive while it serves a snapshot.

**Test.** `TestPruningKeepsSpareBodiesAndTheWindowOfAnExportedPin`.
