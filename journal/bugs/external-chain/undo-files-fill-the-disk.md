# Undo files and useless builds of the script index filled the disk

Found by a model, in a [run of `catchup-full.toml`](../../measurements/catch-up-runs.md) on seven machines.

**Symptom.** Five minutes into a burst of 30 external blocks a second, the serving validators had 2 to 5 GB free of 15, and lost 25 MB more each second. We deleted their undo files by hand, or all five would have exited.
Each also built its script index up to twice in vain, and during those builds the pin stalled for over 10 s.

**Causes.**

- Undo files take 0.8 MB for each full block, and only the pruning of local blocks deleted them. They only make a very deep reorg faster, but a node exited before it gave them up.
- While the script index followed a distant pin, it held an exporter of the output index, in case it needed a build. That kept up to 4 GB of replaced tables.
- When it lost the pin, it built at that old pin. The build became obsolete within seconds, and its short duration was taken as the period in which the pin must slow down. So the next build began at once.

**Fix.** Below 2 GiB of free space, the observer deletes its oldest undo files. Below 1 GiB, a background build of the script index stops, as held snapshots already did.
The follower opens an exporter only for a build, and at the latest pin. If the pin has moved over 2,048 blocks since the index last reached it, the build is deferred without an attempt.

**Rejected.** Making the observer wait for the script index in a burst. It would delay the pin for every user, and the pin can still jump after a halt of the local chain.

**Where else.** Snapshot chunks are deleted once the node is current, and bodies are bounded by their readers' lag. A merge of the script index and a build that a block awaits cannot be given up, and can still fill the disk.

**Cost.** After a disk was nearly full, a reorg below the remaining undo files rebuilds the output index.

**Tests.** `TestUndoFilesYieldToAFullDisk`, in which the script index also lags behind pruning; `TestIndexThatLosesTheTargetIsBuiltOnceAtTheLatestPin`; `TestBackgroundBuildYieldsToAFullDiskAndResumes`; `TestBuildThatABlockAwaitsUsesTheReservedDiskSpace`.
In the next run, no validator fell below 2.1 GB, and those whose logs we read built the script index once, after the burst.
