# The promise checker

## Problem

A run counts only if all nine promises hold and every answer is right. Comparing validators with each other cannot show that: they run the same code and
would share a wrong answer. The checker needs references of its own, for 900,000 transactions, 60 million queries and 40 million outputs in a 5-minute run.

It was written from the protocol documents, the Solidity sources and the RPC interface, by a model that had not written the node.

## Decisions

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When to fetch blocks | After the run, from the honest validators in turn | During the run: it loads the validators that are being measured, and compares receipts with a copy made before a power loss. |
| External model | For each output, the blocks on any branch that create and spend it | A map with undo data: that is the index's own idea, and could share its reorg bugs. |
| Which outputs to keep | Those in a 128 MiB Bloom filter, filled by a first pass | All: 40 million at 72 bytes, before the maps. An exact key set: random absent keys make it grow with the run. |
| Contract model | Plain Go that predicts each log byte for byte | A second EVM: it would repeat a bug in the bytecode or in the library's assembly. |
| Receipts | An 8-byte fingerprint at the height and index that the receipt states | A map by transaction hash: 8.1 million entries in 45 minutes. |
| Time of finality | The first honest poll that shows the block | The block's timestamp: a leader picks it, and it precedes execution. |

## Wrong first versions

- `blocks_continue` counted every block during which the latest observer tips differed. Polls are not simultaneous, so an ordinary reorg looked like a split:
  a test with one block in a split counted 7. The simulator must now be split too.
- The pin's limits were suspended until the first poll after a heal, but the recovery was measured from the last poll before it. A recovery of 30.1 s passed.
- The check that a pin has 3 descendants trusted the polled tips. A descendant that is mined and orphaned between two polls would have been a false violation.
  This was found by reading. The check now skips a pin that is already orphaned.

The models and the node did not disagree: not in 20 seeds of the random workload against the real execution layer, and not in a 4-validator run with
reorgs of 8, 25 and 20 blocks, a split and withheld blocks (4,738 receipts, 100,338 queries, 141 credits, 57 anchors).

## Cost

`BenchmarkCheck` with 5 minutes and 40 million outputs, `GOMAXPROCS=6`, on a shared 32-core VM. The first version took 103 s and 4.4 GiB at a load average of 26.
Its profile, with the benchmark's own setup divided out:

| Part | CPU time | Change |
|---|---|---|
| Loading external blocks, in parallel | 173 s | |
| of which HTTP, JSON and base64 | 51 s | The simulator sends raw bytes. |
| of which cache misses in the filter | 36 s | The txid alone selects the filter word. |
| Everything sequential | 68 s | |
| of which calldata queries | 17 s | They run in the background, because they depend only on the pin. |
| of which deposit rechecks | 21 s | None. A cache of collateral values would make the model less naive. |

With the three changes it took 111 s, but at a load average near 100. So their gain is not measured, alone or together, and the aim of one minute is not shown.

## Second independent check

A model that had written none of the code repeated the check at `c0c54df`, after the multi-node client, `sumStoredSpendable`, the staged recovery, the pruning of headers and the
pipelined replay. Each row is one run with a new seed, on a 32-core AMD EPYC VM that ran up to three of them at once. All passed. `catchup.toml` ran without its latency bounds, as in CI.

| Scenario | Validators | Seed | Offered tx/s | Faults | Transactions | Receipts | Query answers | Credits |
|---|---|---|---|---|---|---|---|---|
| `lost-disks.toml` | 16 | 8101 | 500 | 36 | 68,272 | 84,613 | 1,466,638 | 5,819 |
| `lost-disks.toml`, over HTTP | 4 | 8102 | 300 | 14 | 40,915 | 51,463 | 906,684 | 3,520 |
| `split.toml`, 30% duplicated | 10 | 8103 | 300 | 7 | 34,325 | 43,790 | 715,033 | 3,248 |
| `chaos.toml` | 16 | 8104 | 500 | 40 | 70,523 | 75,713 | 1,537,492 | 6,230 |
| `catchup.toml` | 7 | 8105 | 500 | 15 | 63,026 | 66,456 | 1,347,360 | 6,267 |
| `overload.toml` | 4 | 8106 | up to 6,000 | 0 | 46,106 | 52,917 | 959,875 | 4,549 |

| Promise | Evidence |
|---|---|
| The nine promises | The runs include 13 branch switches of the pin, 609 anchors, 352 blocks in a split and 5 pin recoveries. Five runs were replayed from genesis. |
| A hedged or repeated send executes once | A transaction has several receipts if several nodes answered. Each matched the final chain. |
| A shed transaction does not execute | The overload shed 80,621. The chain held exactly as many transactions as had receipts. |
| `sumStoredSpendable` equals single queries | The loan model queries each deposit by itself. It predicted every log through reorgs of 16 and 24 blocks that removed credits, and 100 spent deposits. |
| A restarted validator signs no conflicting votes | In 268 starts, all 315 log lines of equivocation named a liar. One came 5 s after the lie had ended, from a validator that had been paused. |
| Pruning gives an error, never "not found" | A temporary test sent 4,156 transfers, half of them twice, to 4 validators that retained 512 blocks, through an empty disk, a kill of all and forged receipts. Every balance counted each once. Of 2,376 lookups, 542 returned the original receipt, and the rest a retryable error for a pruned height. |

No run had 150 validators, a power loss or the mission's dataset.

### Findings

Both came from reading. No run showed either.

- **A finalized transaction could be reported as refused.** `MultiClient` took every "syncing" or "overloaded" reply to mean that the node had not accepted the transaction. But both
  also follow an eviction, or a missing certificate for an executed one. A caller that shed it and repeated the operation would have paid twice. Those replies now carry the hash.
  Code 4 for them was not built: the client would then neither leave that node nor shrink its window. A liar can still deny an acceptance, which the docs now say.
- **A lost disk counts against f also while the network advances.** Two quorums share f+1 validators, which can be f liars and the returning one. With 4 validators, two replies without
  certificates and then a finalization of view 100 made a scripted machine vote in view 101. The promises hold, because that is f+1 faults, but the docs claimed no condition.

With at most f liars and lost disks together, the staged recovery is safe. An honest signer of every earlier notarization has replied, so none is above H+1. A finalized view from H+2 on has no
nullification, so the validator never passed it, and its lost votes above it only nullify. A report of a stall by f+1 peers includes an honest one, but liars can cause such a stall. The lost
disk then counts against f.

### Tests that were weakened, and restored

- Below 32 cores, the catch-up scenario mined a gap of 600, then 1,100 blocks instead of 2,000, because the gap had delayed the next reorg on 2 cores. The full gap is back, and passed
  one run on 2 cores. That overlap was not fixed as such, so it may recur on a slower machine.
- `TestHonestValidatorsTolerateEachLie` started up to three networks until the liar had told its lies. That hid [a real fault](simplex.md#a-restart-that-was-too-quick-to-be-noticed).

The list of packages that the checker may import gained `concurrency`, `watch` and `protocol/listtrie`, which the public client imports. None holds a protocol rule that the checker judges.

## Third independent check

A model that had written none of the code repeated the check at `f20aeaf`, after the stage timeouts, the oldest-first selection, the validation inbox and the client's routing changes.
It used a temporary recorder, fault injector and checker of its own. From `pinbench` it took only the lying validator. Half of the senders used plain JSON-RPC, and half `MultiClient`.
Three more sent bursts of up to 4,000 transactions with 16 million gas each, which filled payloads and caused overload refusals. Every node was polled for reads throughout.

Up to f validators at a time were killed, paused, cut off in one or both directions, restarted on an empty or old disk, or lying. Each run ended with a kill of all. External blocks came once a
second, with reorgs of 3 to 20 blocks, splits and withheld blocks. The runs shared 8 cores of an AMD EPYC VM, two at a time, with their files in RAM. All three passed.

| Validators | Seed | Validator faults | Blocks | Transactions | Receipts | Answers to a contract | Credits |
|---|---|---|---|---|---|---|---|
| 4 | 9104 | 23 | 1,431 | 122,417 | 132,352 | 250,032 | 2,353 |
| 7 | 9107 | 53 | 1,788 | 234,600 | 258,661 | 862,928 | 3,128 |
| 10, with `sync.route = "snapshot"` | 9110 | 54 | 1,463 | 119,943 | 130,966 | 340,256 | 2,436 |

| Promise | Evidence |
|---|---|
| `agreement`, `replay` | Every node served the same hash for every block. Three nodes of each run replayed to the last state root. Every query answer equalled a model of the external blocks. |
| `no_loss`, one execution | Every receipt matched the final chain, no nonce repeated or was skipped, and 9,749 balances equalled the sum of the transfers. |
| `pin_monotonic`, `reorg_visible` | The pin switched branch 40 times, 24 of them deep, and each event was right in every field. So were 61 `AnchorOrphaned` events. |
| `credit_once` | Of 68,361 claims, exactly the valid first ones were credited. The others included 1,600 at 5 confirmations. |
| `superfinal` | All 385 accepted anchors were deep, and every reported height followed from them. |
| `blocks_continue`, `pin_recovery` | 900 blocks in 15 splits. The longest gap, apart from the kill of all, was 1.1 s, and the longest pin recovery 0.4 s. |
| A node that is behind refuses reads | No answer was more than 4.9 s out of date. 7,639 reads were refused. |
| A refusal without a hash means "not accepted" | None of 7,059 such transactions executed after its nonce was reused. |
| A lost disk causes no conflicting votes | All equivocation evidence, and every forged receipt, came from a validator that had been a liar. |

The checker detected each of 24 corruptions of the third record, at least one for every check. No run had 150 validators, a power loss, pruning, a follower, a loan or the custodian.
Only the product's client verified signatures.

### Findings

No promise was violated at that commit. Of seven earlier runs, two failed for the first reason below, and one for the second.

- **The checker's first rule for the pin's lag was wrong.** It allowed 1 s for its own poll of the simulator, which stalled for longer. The rule now has no tolerance: it fails if a poll that started after the block still lacked the third descendant.
- **Four validators built with `-race` once finalized nothing for 11 s**, at `a6b021f` on overcommitted cores. One was restarting, and a second took 8 s for a read, so more than f were faulty. The same seed without `-race` had a gap of 1.1 s. No data race was reported.
- **Two bounds of `mission-faults.toml` had been weakened, and are restored.** Recovery after the ramp was measured from 15 s instead of 10 s, which hid refusals until 13 s in one run. Recovery after lies had lost its bound of 1 s.
- **A rewritten forwarding test no longer covered the first forwarding.** The package's tests passed with a fanout of 0, because retries made up for it. A new test covers it.
- **Liars can get honest leaders excluded.** In the consensus simulation, 49 liars let only 51 honest validators decode their payloads, and never the next leader. In each 40 s, 29 to 64 views of honest leaders were nullified, and at most one of a liar.
  That predates the stage timeouts: 33 to 44 at `0fba7df`. The worst p99 was 1.4 s, and 1.9 s before.
- **Claimed ages give liars a bounded advantage**: three quarters of a full payload, for which they pay, and two thirds of a leader's validation instead of one third. Rising ages also make each insertion into
  the inbox move a peer's whole queue. In a microbenchmark, 4 MB/s of such batches cut the validation of honest transactions from 28,400 to 16,200 a second.

## Fourth independent check

A reviewer who wrote none of the stable leader's code used a separate client, written in JavaScript, with its own Bitcoin peer client and output model.
It ran 7 validators, a follower and a custodian on 6 cores of a shared 32-core VM. 100 accounts sent claims, racing duplicate claims, loans, rechecks, releases and transfers, and `pinchain lend` made one liquidation.

The faults, in order: the leader killed; the leader and the follower paused for 13 s; the leader wiped; an old disk; four pairs of liars, one of them leading, with 12 lies told;
a 4/3 split while the custodian loses its state; a reorg of 14 blocks; every disk wiped in turn, with reorgs of 5 and 13 blocks; all validators killed.

| Check | Rule | Checked at `a2c9500` | At `0b2f386` |
|---|---|---|---|
| `agreement` | All 8 nodes end with the same blocks, and each polled hash is one of them | 17,280 | 25,842 |
| Query answers | `pin_getOutputs` and each emitted collateral equal the model at the block's pin | 29,335 | 19,358 |
| `replay` | `pinchain replay` of two wiped validators ends at the chain's last hash | 2 | 2 |
| `no_loss` | Each receipt equals the final one, and no transaction executes twice | 49,668 | 32,114 |
| `pin_monotonic` | More height, more work and 3 descendants | 1,624 | 2,762 |
| `credit_once` | Once, unspent, with 6 confirmations and the right value | 241 | 309 |
| `reorg_visible` | Each branch switch has its event, first in its block | 3 | 3 |
| `superfinal` | It never falls, and never passes an anchor with 6 confirmations that the client found itself | 4,055 | 3,605 |
| `blocks_continue` | Longest gap, except while all were killed | 0.7 s | 2.8 s |
| `pin_recovery` | From the return of `sim heal` | 10 ms | 134 ms |
| Read freshness | No block or null receipt that is 6 s out of date | 8,559 | 7,477 |
| Payouts | Each is paid to its payee, and only after a deep anchor | 210 | 285 |

Each check must also fail on a corrupted record. The client verifies no signature, so it ignores the liars' receipts. The first run included the fix of the lag detection.

### Findings

No promise was violated. Three failures were faults of the client:

- In a trial run it misspelled `RECENTLY_SPENT`, and stopped before the last payments were pinned.
- At `0b2f386` it reported a pin with 2 descendants. Its poll had missed the third, which a reorg orphaned at once. The simulator served that block afterward, and the same record then passed. The client now fetches announced and orphaned tips.

The review of the tests that changed since release 0.1.0 found these:

| Change | Outcome |
|---|---|
| A slow validator "with f stopped" became "with f-1 stopped" | Restored. It failed, and [the detection is fixed](readiness.md). |
| A censor that requests every batch got 1,650 ms instead of 1,400 | Restored. It failed, and the pool is fixed. |
| An overload test gained a warm-up | Removed. A cold estimate still overfills the first proposals, so the test bounds that cut and allows none later. |
| The tests of a hot sender's refusal and of the client's move and hedge budgets were deleted or loosened | Restored, with the budgets. |
| The catch-up scenario required a syncing validator to lead | Removed, because such a leader now resigns. Its quorum window still requires receipts. |

The custodian's acceptance of an anchor on its certificate alone is safe with f liars: q signatures include honest ones, and the anchor's depth and the receipt's link to it are still checked.
It gives up protection against q stolen keys together with one lying node, which can claim that the headers are pruned. Release 0.1.0 stopped there, unless the stolen keys anchored first.
