# After an outage, one faulty leader stopped blocks for 16 s

**Found by** a simulation written with the fix of [a partly connected leader](paused-leaders-raise-timeout.md).

**Symptom and cause.** Terms that finalize nothing raise the timeout to 16 s. It halved only after 4 s of blocks, so the first leader after an outage could finalize a few blocks and then withhold its payloads for all of it. The promise is 10 s.

**Fix.** A block that is finalized within the base timeout of its proposal lowers the timeout to at most 8 s. A faulty leader can make a slow block look fast by showing it late, but only to validators outside the block's quorum, which cannot end a term.

**Result.** The simulated gap fell from 16 to 8.1 s. `TestBlocksContinueOnSlowLinksBesideFalseComplaints` still passes with message delays of 3 s.

**The second fix.** If the first leader after the outage finalized no block at all, the validators still waited 16 s. They cannot tell that from the outage by its blocks, but they probe each other every second.
The timeout is now at most 8 s while a quorum answers within a quarter of that. This replaces the first fix.

**Cost.** A network with short round trips that needs over 8 s for one stage of a block, for lack of bandwidth or CPU time, now makes no progress. That limit was 16 s.
We rejected lowering the timeout only at the moment when the round trips shorten, because an outage of the processors shows no such moment.

**Tests.** `TestFaultyLeaderAfterAnOutageStopsBlocksForUnderTenSeconds`, which was an expected failure, `TestLeaderThatFinalizesNothingAfterAnOutageStopsBlocksForUnderTenSeconds` and `TestOnlySlowLinksKeepTheLongestTimeout`.
