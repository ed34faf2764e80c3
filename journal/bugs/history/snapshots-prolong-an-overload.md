# Snapshots for slow nodes prolonged an overload

**Found by** a run on 150 machines, at 9,000 to 28,000 transactions a second.

**Symptom.** About 19 slow machines fell behind and requested snapshots of the state. One installed a snapshot, was 450 blocks behind again, and requested the next.
So 63 validators at a time hashed the state for 5 to 12 s every 25 s, which was 15% of a leader's CPU profile. Honest leaders timed out, more nodes fell behind, and the network did not recover.

**Cause.** A server hashed and read chunks at full speed under any load. A requester compared a snapshot with the replay of its current lag, and ignored that the chain grew faster than it executed.

**Fix.** Builds and chunk reads share one budget of CPU time: an eighth of a core on a validator that leads or is busy, which means a backlog or full blocks, and a thirty-second on a busy leader or next leader.
A requester whose first builders are late asks 2f+2 instead of 2f+1, so that f+1 remain without the faulty ones and the leader. A network of 4 has too few for that, so its leader has the budget of any validator.
A node whose lag arose while it was running requests a snapshot only once that lag has decreased by 128 blocks, unless its execution stalls or its index is far behind.

**Failed attempt.** The first version gave every leader a thirty-second of a core. `catchup.toml` then failed with 4 validators: beside a liar, the snapshot needs the leader's signature, and has about 10 s before the next fault.

**Rejected on paper.**

- A full pause on the leader. A term can last indefinitely, and while several validators are behind, the leader's signature may be needed.
- Slowing an idle next leader. With 7 validators, only 2 of the 4 builders would be fast, and 3 must sign.
- The pacer of the script index, which sleeps as long as one goroutine has worked. Chunks are served concurrently, and on a busy host elapsed time overstates the work. The budget is charged by bytes, like the upload limit, and shares its code.
- Comparing the rates of the last 10 s. The lag of one slow node varied between 190 and 280 blocks, so it often seemed faster than the chain.

**Same mistake elsewhere.** Backfill has only its upload limit, which is a quarter of that of snapshots.

**Cost.** By calculation, a state of 350 MB takes a busy validator 56 s to hash, and a busy leader 224 s. A requester that needs that leader's signature fails some attempts, until its doubling timeout suffices.
A slow node stays behind until the load falls, and takes one snapshot after each restart or change of epoch. The fix has not run on 150 machines.

**Tests.** `TestBuildsAndChunksUseOnlyTheBudgetOfTheLoad`, `TestLeaderDelaysNoSnapshotWhileFValidatorsNeverSign`, `TestSlowNodeRequestsASnapshotOnlyOnceItIsFasterThanTheChain`, `TestSlowNodeRequestsOneSnapshotAfterAnAbsence` and `TestSlowNodeRequestsASnapshotThatItNeeds`.

**An intermittent crash of its test.** Under `-race`, 4 of 12 runs of the package crashed inside the race detector. Several goroutines of one `synctest` bubble selected on timers with a delay of 0, which the runtime then fires on their own threads. The pacer now starts no timer if it need not wait.
