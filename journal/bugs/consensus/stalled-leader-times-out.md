# In an overload, one stall of an honest leader ended its term

**Found by** a run of 0b422197 on 150 machines. From 12,000 tx/s on, twelve terms ended by `timeout`, and runs of up to four by `resigned`. Each change sent every entry node's backlog to a new leader.

**Cause.** We replayed the timers on each validator's log of block stages. In the six terms that had no other cause, proposals came steadily, no finalization was more than about 340 ms after the last, and then no proposal came for 300 ms.
The leaders were 90% busy. They usually needed 30 to 130 ms to build a payload, and some needed 370. So a timer that was sized for a crashed leader removed a stalled one.

The resignations had two sources. Validators whose execution had fallen behind took a term of 0.3 to 0.8 s only to resign. And a resignation counts as benign, so a remote successor handed over after eleven blocks.

**Fix.**

- Until 5 s after a full block, a single wait for a proposal or a finalization may be 400 ms longer. The tolerated mean interval is unchanged, so a liar cannot lower the block rate with it. The resending of votes to everyone starts as much later, which also spares a loaded network those messages.
- A remote leader does not hand over in that time.
- A validator announces when it becomes unfit to lead, and the others skip it as they skip an unreachable successor. They skip at most f in a row, so blocks continue if all are unfit. A false announcement skips only the liar.

**Cost.** In an overload, a leader that hangs is replaced 400 ms later, and a remote leader stays until the load falls or its term ends. A stall of over 700 ms still ends a term.

**Tests.** Those of `congestion_test.go` in `simplex`, and `TestCongestionExcusesOneStallButNoSlowerRate`. The simulator's leaders do not stall like this, so only a run on real machines can confirm the size of the margin.
