# A paused or starved validator blamed a correct leader for its pin

**Found by** an independent model tester (record of requests), twice.

**Symptom.** A validator that had resumed from SIGSTOP, or was starved, complained about a correct leader, and logged the cause `pin` at the end of the term.
The same timer serves the causes `anchor` and `change`.

**Cause.** Three kinds of the validator's own delay counted as the leader's wait.

| Cause | Fix | Test, which failed without it |
|---|---|---|
| The first poll after a pause counted the whole pause, before the validator had read a message, and even if it had not sent its report yet. | The timers' clock advances by at most 100 ms in a poll. | `TestOwnPauseDoesNotCount` |
| A validator counted as current once it had stored its last verified proposal. Blocks from segments are not verified as proposals, so a whole catch-up counted. | It must also have reached the height that f+1 validators reported at that time. | `TestCatchUpDoesNotCount` |
| A new leader inherited the wait, limited only by the age of its term, which includes the validator's lag and pauses. | The wait restarts when the leader changes. | `TestLagDoesNotChargeASuccessorWithTheWaitOfItsPredecessor` |

`TestLongPollIntervalsDoNotExcuseALeader` and `TestOnlyALeaderThatOmitsCertifiedPinsIsReplaced` check that a leader that omits a pin is still replaced.

**On real processes.** A devnet with terms of 4 s and an external block every 200 ms ran on saturated cores. One validator at a time ran for 1 to 8% of 2.5 s.
Before the fix 2 of 72 such episodes led to the cause `pin`, and after it none of 75, which is too few to prove the fix. Single pauses of 1 to 2 s gave no `pin` in 40 tries, even before the fix: a timeout usually fires first.

**Rejected, by reasoning.** Counting only blocks whose timestamp follows the report. The leader chooses the timestamps, so it could backdate them and keep its term.
Restarting the wait after a long poll interval. A validator that is always slow would never complain.

**Cost.** A validator whose polls are more than 100 ms apart complains later, after about 9 polls without backoff.

**What remains.** A validator that receives attestations on time, but blocks and checkpoint votes over 800 ms late, cannot distinguish that from a leader that omits the pin.
Such a validator's complaint ends no term by itself.
