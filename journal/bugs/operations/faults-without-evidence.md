# Scenarios failed because a fault had no evidence

## Problem

A fault ran at a fixed time for a fixed duration, and its evidence was checked afterwards. Any timeout, late pin or random draw in between failed the run, although every promise held.
CI failed that way on `junk_payloads is 2, expected at least 3`.

## Margins

Each scenario ran once with the arguments of its test, on 8 cores shared with one or two others. These minimums were missed or nearly missed. All others were met at least twice over, or do not depend on timing.

| Scenario | Evidence | Observed, required | What it depended on |
|---|---|---|---|
| `catchup` | `orphaned_anchor_count` | **0**, 1 | 16 blocks of 250 ms had no anchor: two publishers were catching up, and two had just restarted. |
| `failover` | `stale_replies`; `corrupt_replies`, `slow_replies` | 1, 1; 2, 1 | A fetcher asks a peer that has once failed or lost a hedge only if the others fail. |
| `failover` | `junk_payloads`; `censorship`, `late_proposals`, each invalid proposal | 5, 3; 1 or 2, 1 | The liar's term lasts until it has lied. |
| `catchup` | `snapshot_count`: missed local blocks | 139 and the age of the backup, 128 | The block rate |

`false_receipts` is also 1 of 1, but only because the client then avoids the liar: a quarter of the accounts prefer that node.
Reading the code found two more races. `leader_count` came from a second query, and a split's evidence from a single request with a timeout of 1.5 s.

## Fix

No minimum was lowered, and no bound, load, seed or start time changed. A fault changes only if its evidence would be missing: [the manual](../../../docs/testing/scenarios.md#faults-that-lack-evidence) has the rules.
The leaders are selected again until the count agrees, and a status is requested for 4.5 s.

| Reproduction, one run each | Before | After |
|---|---|---|
| A lie of 2 s that needs 3 invalid proposals, each of which ends the term | `unknown_pin is 1` | 3, after 6 resignations and 1.7 s more. It is now `TestScenarioLieContinuesUntilItHasItsEvidence`. |
| In a split, `corrupt_replies` and then `stale_replies` on one validator | `stale_replies is 0` | 2, after two rounds of refusals |

## Delayed faults halted the network

With all scenarios packed onto 8 cores instead of 32, `catchup` halted for good, with every peer connected. Its logs are gone. A `rejoin` waits for the previous catch-up of its validator, and on 2 cores the faults were tens of seconds late.
So the empty disks of one group can meet the old disks of another, and 4 of 7 validators without their votes must wait for an operator. Two overlapping faults with empty disks gave the same symptom.
A `rejoin` that loses votes now waits until fewer than f others have such a loss, and that pair of faults passes.

## The replay ended before its reorg

On 2 cores `catchup` had `reorg_event_count` 0: only 837 blocks of the gap were mined in time, so the replay ended at 41 s, before the late pin had followed the reorg of 37 s.
That reorg now requires an event, and so reaches the pin. This alone did not help. On a small machine the test also halves the rate of the slow feed: the replay then ended at 55 s, and the run passed. One run each.

## Rejected

- Delaying a reorg until the tip has an anchor. The reorg of `catchup` must fall into a replay, and a deeper one is no easier.
- Delaying all later faults. The load and the windows have fixed times.

## Limits

- A handback takes about 1.7 s with 4 validators, so a 2 s lie of `failover` has time for one.
- On several hosts no process sees all counts, so a lie is not extended.
- `failed_count = 0` and the liveness promises still need a host that runs the validators. They check the product, so they stay.
