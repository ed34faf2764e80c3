# `skip-end-scan` never searched the skipped blocks

Found by an independent model reviewer, by reading.

**Symptom.** If an end anchor was in a block that no peer delivered at that time, the node answered from the ended epoch for ever.

**Cause.** The scan moved past those blocks and kept no record of them.

**Fix.** Before the first omission, it saves its position in `end-scan-omitted`. A second scanner continues from there in the background, and an end anchor that it finds suspends the node.
It is deleted once it has reached the height and the epoch of the main scanner. It goes in order, because only the earliest end anchor of an epoch counts.
Beside pruned peers it never gets its first block. So after each failed attempt a third scanner searches the later blocks that the node holds by then, such as its backfilled spent window, for an end of its latest epoch.

**Rejected.** Moving the main scanner back at each start: beside pruned peers, every restart would need the command, and the scan would miss new end anchors meanwhile.

**Elsewhere.** The scanner passes an unread block only in `omitIfWaived`. The scanner for missed blocks starts higher, but the main one still reads what that leaves out.

**Cost.** Beside pruned peers, each attempt downloads the external headers and logs a warning. The interval doubles from 10 s to 6 hours.
It also reads the held blocks again. Blocks that release 0.2.0 skipped left no record.

**Tests.** `TestOmittedBlocksAreSearchedOnceAPeerHasThem` and `TestOmittedBlockThatTheNodeBackfillsIsSearchedAboveAnUnavailableOne`.
