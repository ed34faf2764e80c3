# Cold files of an earlier database were executed unchecked

**Found by** a model's review of the journal, which had recorded it as a limit of the [checksums](../../measurements/attempts-to-break-history-anchors-and-queries.md).

**Symptom and cause.** The payload log has checksums only of the cold files that it wrote itself. After the loss of that log, or an upgrade from `dc017e0`, a file of a discarded history passed. The node executed up to 1,024 wrong payloads for each such file, and exited at the next right one.

**Fix.** Before execution reads from a file without checksums, the log follows the files up to a payload that it has stored itself, and checks that each file's last payload is the parent of the next. One history wrote each file, so two records of it are enough.
The highest file that fails counts as unreadable, and is fetched from peers along the hash chain. That repeats until the whole range is linked.

**Rejected.** The same check in every read, which would give one RPC request unbounded work. A block already has fingerprints of its transactions.

**Remaining.** If a gap or the end of the log follows the files, no hash exists to check them against. The node then still exits once a later block contradicts them. That was [fixed later](foreign-cold-files-before-a-gap.md).

**Elsewhere.** Backfill also reads such files, and checks each payload and block against its hash, as it does a peer's reply.

**Cost.** Two reads for each such file, once for each start that executes them.

**Test.** `TestColdFilesOfADiscardedHistoryAreReplacedBeforeAnyIsExecuted`.
