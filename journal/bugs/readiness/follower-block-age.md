# Old timestamps or a fast clock stopped a follower

**Found by** two independent model testers (code review; clients).

**Symptom.** A follower at the network's height refused all requests while a faulty leader advanced the timestamps of empty payloads by 1 ms, or while its own clock was a minute ahead.

**Cause.** It renewed its lease only for a block under a minute old by its own clock, which is its bound on an upstream that delays blocks. Voters accepted an empty payload of any age, and nothing corrects a follower's clock.

**Fix.** Validators do not vote for an empty payload that is over 30 s old. When new blocks appear 40 s old, the follower asks every validator's public service for its signed status.
The (f+1)-th lowest height of the current ones is at least that of an honest one. Once the follower has certified it, the minute counts from that request, on one clock.

**Rejected.** Taking the clock offset from the first block, or from an upstream: a lying upstream could then serve history of any age.

**Cost.** Beyond the tolerated skew, clocks that differ by over 30 s can now stop empty blocks too. A follower with a fast clock must reach f+1 validators, and opens a connection to each every 40 s.

**Tests.** ~~`TestFollowerIsCurrentAtAnyTimestampThatVotersAccept`~~, ~~`TestFollowerWithAFastClockAnswersForAMinuteAfterEachConfirmation`~~ and ~~`TestCurrentHeightNeedsAnHonestCurrentValidator`~~.

**Later.** The bound on a block's age and these tests are gone. [Reads now wait for the voted heights of a quorum](../../decisions/read-confirmation.md), also on a follower.

**Current tests.** `TestFollowerAcceptsOnlyAFreshProofOfAQuorum` and `TestReadAtAFollowerOfOneLyingUpstreamCoversAVerifiedReceipt`.
