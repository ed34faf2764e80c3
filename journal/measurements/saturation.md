# Latency and saturation on 150 machines, with a stable leader

Three runs followed [fewer messages](../decisions/message-count.md), [witnesses](../decisions/witnesses.md) and [sender hints](../decisions/sender-hints.md). Each had a new dataset seed and new VMs, and cost 85 to 135 core-hours.
Times are p50 / p99 in ms, and rates are receipts a second. No run broke a promise, and none ran the replay. The manual's comparison with release 0.1.0 on one machine is of `890b82e`.

| Window | `e05398c`, 2.3 million outputs | `81403e4`, 2.3 million | `28fd574`, 41.6 million | Its seconds in the last run |
|---|---|---|---|---|
| Healthy | 258 / 438 | 264 / 422 | 246 / 406 | 0 to 20 |
| Dense | 331 / 598 | | 298 / 1,157 | 21 to 35 |
| Split | 252 / 420 | | 241 / 366 | 36 to 50 |
| 8-block reorg | 259 / 460 | | 239 / 374 | 50 to 62 |
| 49 liars with a delaying leader, from 10 s on | It lost its term in 2 s | 14% failed | 647 / 915 | 72 to 91 |
| 49 paused, from 10 s on | 398 / 547 | | 378 / 526 | 107 to 118 |
| 7,000 mission | 4,326, with 8 leaders in 17 s | 4,112, then 5,750 | 6,537, 6,268, then 4,579 | 157 to 187 |
| 12,000 light | 6,797, with 8 leaders | 11,700, with 5% failed | 422 / 744 | 192 to 207 |
| 5,000 plain | | 290 / 542 | | |
| 14,000 mission | | 6,281, then 4,906 | 4,442, then 5,628 | 210 to 228 |

The lies were `delayed_transactions`, `selective_collector`, `false_attestations` and `false_checkpoint_votes`. The last run also scheduled a key replacement, which never started:
`pinbench host` gave the validator its listen address as its public one. That is fixed.

## What each run showed

**First.** The leader recovered every forwarded signature and scanned its whole pool for each block. Slow VMs refused the transactions of clients with one endpoint.

**Second.** Several Byzantine leaders in a row overshot the deadline. Each ended term lowered the load that excuses a leader, until it was below the mission's own 31%.
Ordinary blocks then counted as full, so nodes refused transactions. The excuse now stays above a light usual load.

At 7,000 tx/s one leader delivered 5,750 while it used 1.6 cores. We found the probable cause by reading: a peer's messages are handled in turn, and each waited 20 ms for a batch of hints.
An entry node that sent more than 50 a second fell behind without bound, and it sent more often as throughput fell. A queued message now skips the batch.

**Third.** The dense window had at most 488 ms for 12 s. Then no block came for 702 ms and the leader was replaced; its log shows no cause.
The floor of the excuse had no upper limit in this run, so it cancelled every step under a heavy load, and the overload changed leaders until 2 s after its end. The limit of 42% came later and has not run at this size.

## What the smaller runs showed

- The smaller work budget had also lowered the caps of a block, to 48 and 12 million. With blocks of 1 s, `reorg.toml` needs up to 15 million of serial work, and three runs of three had refusals. The caps are 56 and 15 million again.
  The figures for hostile users were measured with the lower ones.
- With the higher caps, the pool's test of rising tips made an honest leader miss the deadline. It kept a reserve of budget from the ranked transactions, and then spent it on overdue ones with lower tips, in every block.
  Without a reserve beside overdue transactions, the longest wait fell from 903 to 490 ms; it was 630 ms with the lower caps. This may be a cause of the leader changes below, and has not run on 150 machines.
- A restarted node waited until every known external header was indexed, to find changes of the validator set. Beside a long branch without bodies, a rolling restart in `faults.toml` left no node serving. It now waits only for headers that extend its own tip.

## Why an overload still changes leaders

This is not solved, and what follows is inferred from the code and the logs of term ends.

- The voters have CPU time left: the median VM had 2.5 busy cores at 7,000 tx/s, and 3.0 in the overload.
- A new leader often loses its term after 1.8 to 2.8 s, which is about the earliest that the deadline allows. Its blocks used only 30 to 48% of the budget in that time. It must first validate up to 2 s of backlog, and gets 0.5 s for that.
- Clients tip what the node suggests, and the suggestion rises from three quarters of the budget on. So the newest transactions always outbid the executed ones, and no load excuses their wait.
- A leader proposes empty blocks while it or the network lags in execution, and that time counts against it.
- A report lasts 10 s, so rare misses at different validators add up to the 67 that end a term.
- A quarter of the successors are remote and resign after 1.5 s, which moves the backlog once more.

Two changes were tried in the pool's tests and dropped. Refusing nothing for 4 s after a late term gave 5 changes of leader instead of 2, because the backlog grew.
A longer deadline for higher tips under any heavy load let a leader fill blocks with lower tips. It now applies only after a late term.

The next steps would be a log of each proposal's limit at the leader, and a simulator in which validation costs the leader time. The pool has gained a threshold with each such run, and needs one simpler rule instead.
