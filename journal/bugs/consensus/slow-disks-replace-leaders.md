# Slow disks replaced honest leaders, and silenced a single slow validator

**Found by** the developers and an independent model tester (core), after [blocks on slow disks had transactions again](../transactions/slow-sync-empties-blocks.md).

**Symptom.** One run each, with 4 validators, 100 transactions a second and a `slow_disk` fault of 59 s:

| Sync time | Result | Before | After |
|---|---|---|---|
| 80 ms on all | Changes of leader | 9 | 1, at the onset |
| 200 ms on all | Changes of leader | 7 | 1, at the onset |
| 500 ms on all | Changes of leader, longest gap | 7, 14 s | 3 at the onset, 8 s |
| 500 ms on one | Polls that found it syncing, of 600 | 541 | 0 |

**Cause.** The deadlines assumed fast disks, although a transaction waits for up to 16 syncs in a row. The backoff hid that for 10 s of each term, after which the inclusion deadline loses one doubling.

The single validator had two causes. Single blocks queued behind a slow delivery, and cost the later ones another round of syncs. And it probed its peers every 1.5 s, which left 3.5 s of a lease for its lag.

**Fix.** Each validator adds multiples of its log's median sync time above 20 ms to its deadlines. Finalized blocks wait in memory until the running delivery ends, and then share one.
A validator that has certified a block in the last 5 s probes every 250 ms while under half of its lease remains.

**What did not suffice.** The shared delivery alone, and with faster probes only directly after a new certificate, which left 347 of 600 polls unready: such a node certifies in batches that are 1 to 3 s apart.
A median of 15 syncs instead of 7 adapted so late that the onset at 500 ms stopped blocks for 11 s.

**Cost.** With slow disks a faulty leader has the longer deadlines too: 1.6 s instead of 650 ms for inclusion, at 80 ms. The leader still changes at the onset, and often once when the disks recover, because the deadline then shrinks before the waits do.

**Tests.** `TestDeadlinesFollowTheMedianSyncTime`, `TestSlowLogWritesLengthenTheTimeout`, `TestBlocksThatAreFinalizedDuringADeliveryShareTheNextOne` and `TestValidatorWithASteadyLagBelowTheLeaseDurationKeepsAnswering`.
