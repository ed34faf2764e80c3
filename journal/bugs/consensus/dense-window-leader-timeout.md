# A healthy leader timed out at 50,000 queries a block

**Found by** the developers, in [one run on 150 VMs](../../measurements/saturation.md#what-each-run-showed). No block came for 702 ms, the leader was replaced, and three transactions failed. **The cause is not known, and nothing was changed.**

**What suffices.** Voters end a term 300 ms after the last proposal, and proposals are 100 ms apart. So any stall of the leader of 200 to 300 ms does it.
The successor's first finalization may take 400 ms across regions, and the two add up to the observed gap.

We stopped the leader of an idle devnet of 4 validators with SIGSTOP:

| Stall | Terms that ended | The leader's log |
|---|---|---|
| 150 ms | 0 of 3 | |
| 250 ms | 1 of 2 | Only `term started` |
| 350 ms | 3 of 3 | Only `term started` |

A log without a cause, as in that run, is therefore what any such stall leaves. The timeout itself works as designed, and no promise was broken.

**What can stall a leader**, from reading the code. None of these was shown to have happened.

| Candidate | Evidence |
|---|---|
| The host takes the VM's CPU time | The VMs were shared. It does not depend on the load. |
| An fsync of the consensus log beside a flush of the index or of Pebble | The index first flushes about a minute after a start, which is near the time of the gap. |
| The collector stops the world while a lookup waits in a major page fault, which Go cannot preempt | The dense load touches new pages, with up to 8 MiB of readahead each. A replaying validator with one core and too little memory had pauses of up to 54 ms. |
| `SelectTransactions` waits for the pool's mutex | `advanceHead` holds it while it applies executed blocks. That work depends on transactions, which the dense window did not increase. |

`BuildPayload` waits for neither execution nor the index, so slow queries alone give empty blocks, not a timeout.

**Not reproduced** by 85 s of the dense load [at full size with 4 validators](../../measurements/mission-runs.md). No test shows this bug, because its trigger is unknown.
