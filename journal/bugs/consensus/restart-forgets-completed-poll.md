# A new validator that restarted before its first vote could halt the network

Found by two end-to-end tests, after the fix for [replaced disks](replaced-disk-votes-twice.md). With one of four validators down, another that had reported itself ready was restarted, and blocks stopped for good.

**Cause.** A new consensus store counts as lost until enough others have replied. Only the first vote recorded that they had, and the node was ready before it.

**Fix.** The end of the poll writes its certificates and clears the mark in one batch. Those certificates bound every lost vote. A validator that has lost data is `syncing` until its recovery ends.

**Cost.** One sync, and readiness up to 10 blocks later on an empty disk.

**Test.** `TestCompletedPollOutlastsARestartBeforeTheFirstVote` and `TestValidatorThatLostDataIsNotReadyDuringItsRecovery`.
