# Faulty leaders between resignations stopped blocks for 25 s

**Found by** the developers, in one run of `lying-leaders.toml` with 16 validators.

**Symptom.** Five liars led in turn, and each honest leader resigned after about one block. In a later round of the liars, three terms each timed out after 8 s. `blocks_continue` failed with a gap of 25 s.

**Cause.** The timeouts doubled with each failed term after f, and only a planned end or a term of over 5 s reset that count. So the same f leaders counted again in each round if every honest term between them was short.

**Fix.** Failures are counted for each leader. One doubles the timeouts only if more than f leaders have failed as often, so an honest one is among them. The two early doublings count distinct leaders.
A fast term that ends by resignation halves the timeouts while at most f leaders have failed. A faulty leader cannot use that to hold back the backoff of a slow network, in which more than f fail.

**Rejected.** A plain set of failed leaders lets the faulty ones double the timeout again and again once one honest leader has failed.

**Cost.** Beyond the first round of leaders, a slow network needs f more failed terms in each round for its further doublings. Only a network of 4 or 5 validators gets that far before the maximum.

**Tests.** `TestFaultyLeadersBetweenResignationsAtMostQuadrupleTheTimeout`, `TestEachFailureThatFaultyLeadersCannotExplainDoublesTheTimeoutOnce`, `TestRepeatedFailuresOfOneLeaderDoNotLengthenTheTimeout`
and `TestFastTermThatEndsByResignationUndoesADoublingThatFaultyLeadersExplain`. The longest gap in [the later runs](lying-leaders-miss-bounds.md) was about 3 s.
