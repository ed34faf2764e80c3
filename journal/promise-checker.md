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
