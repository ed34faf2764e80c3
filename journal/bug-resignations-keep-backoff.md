# Faulty leaders between resignations stop blocks for 25 s (open)

**Found by** the developers, in one run of `lying-leaders.toml` with 16 validators.

**Symptom.** Five liars led in turn, and each honest leader resigned after about one block. In a later round of the liars, three terms each timed out after 8 s. `blocks_continue` failed with a gap of 25 s.

**Cause.** The timeouts double with each failed term after f, and only a planned end or a term of over 5 s resets that count. So the same f leaders count again in each round if every honest term between them is short.

**Not fixed.** No fix was tried. A reset at a resignation would also let a faulty leader hold back the backoff of a slow network. Counting distinct leaders avoids that, but needs runs of the consensus simulation.

**Test.** `TestFaultyLeadersBetweenResignationsAtMostQuadrupleTheTimeout`, an expected failure.
