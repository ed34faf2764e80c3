# Valid transactions of restricted senders were no longer forwarded

Found by an independent model tester (core). During a restriction, blocks were empty for 12 s while about 40 valid transactions waited. The highest tip waited for 28 s.

**Cause.** A restricted entry ranks as blocked, so the timeout for nonce gaps ended its retries after 10 s, and the leader's copy expired. The leader also chose the exempt entry by age alone.

**Fix.** The timeout applies only to entries that would be blocked without the restriction. The exempt entry is the one with the highest tip, and the oldest in every fifth block.
In one run of the tester's script, the longest pause was 123 ms, and the highest tip waited for 39 ms.

**Cost.** Each retry visits the pool's accounts once more. The exempt entry still yields to older entries of the arrival share, so in an overload a recent higher tip can leave four blocks in five without one.

**Test.** `TestRestrictedEntryIsRetriedAfterTheGapTimeout` and ~~`TestExemptEntriesFollowTheirTipsExceptInTheArrivalShare`~~ failed without the fix.

**Current tests.** `TestExemptEntriesAlternateBetweenTheHighestTipAndTheOldest`.
