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
