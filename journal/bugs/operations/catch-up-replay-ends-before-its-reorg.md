# The catch-up scenario's replay could end before its reorg

**Symptom.** On about 3 cores, the test of `catchup.toml` failed with `resigned_count is 0`. No promise failed. A host that steals 65% of the CPU time leaves the test about that much.

**Cause.** The test was wrong. Its returning validators must still replay when they lead, when the quorum needs them 5 s after their return, and when a reorg comes after 13 s.
The scenario relied on a slow feed for that, and the duration of the replay is the gap divided by the feed's rate. But a busy machine mines only part of the gap in time.

**A wrong guess.** The test already halved the feed's rate on small machines, so we lowered it everywhere. That made the replay *shorter*.
An observer whose backlog grows takes the bodies from other validators, as it should.

Each row is one run with 7 validators and 500 tx/s. The cores are the mean use, beside other tests.

| Feed, kB/s from each of 3 peers | Cores | Missed external blocks | First answer | Missing evidence |
|---|---|---|---|---|
| 280, from an earlier log | Not recorded | 2,045 | 23 s | |
| 280 | 2.8 | 556 | 37 s, but the index after 9 s | `resigned_count` |
| 140 | 3.7 | 694 | 12 s | `reorg_event_count` |
| 45 | Up to 8 | 2,018 | 4 s | `needed_block_count`, `reorg_event_count` |
| **60, with `refuse_bodies`** | Up to 8 | 2,033 | 31 s | None |
| **60, with `refuse_bodies`** | 3.7 | 1,222 | 39 s | None |

**Fix.** `slow_feed` has the key `refuse_bodies`, with which the other validators refuse the group's requests for external blocks. At 60 kB/s, even 500 blocks then take until the fault ends, 23 s after the return.
No minimum, bound, time or seed changed, and the test no longer has a variant of the feed for small machines. The replay is longer on every machine, and now overlaps the next group's faults.

**What the scenario no longer exercises** is a validator that bypasses a slow feed. It never required that. `slowpeers_test.go` of the observer tests it.
