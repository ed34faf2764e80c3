# The execution rules of the transaction path

## Problem

Under rules version 3 each validator estimated the execution backlog from its own stopwatch (`ordering.BacklogMeter`), and withheld its vote above 1 s. On 150 machines, 49 leaders with costly payloads
cut 3,000 receipts a second to between 485 and 1,155, and every honest successor lost its term ([measurement](../measurements/full-scale-at-dc017e0.md)).
The [review](transaction-path-review.md) gives the design that replaces the estimate. This entry has the choices that it left open.

## One meter

`protocol.BlockMeter` does all accounting of a block, and has no input but its arguments. Execution feeds it measured work, the simulator modeled work, and the leader estimates.
Before, there were three copies of the budget rule. The same type runs versions 2 and 3, where it keeps a window that only the leader reads.

## Where the window is kept

| Option | Result |
|---|---|
| Read the paid work from the headers above the acknowledged height | A node that starts from a snapshot lacks them. |
| Put cumulative work in each header, and the acknowledged header in the payload | About 600 more bytes in each payload, and a leader that executes more slowly than the fastest third lacks that header. |
| One storage slot for each height | A stall of execution makes every block read all slots since the stall began. |
| **A list of at most 32 slots in the system account** | Chosen. A block without paid work adds no entry. A 33rd entry merges the oldest two under the later height, which can only keep work in the window longer. |

An epoch starts only after q validators have executed its predecessor's last block, so its first payload acknowledges that block without a certificate. No certificate crosses a boundary, and the step from version 3 needs no migration.

The header had no spare field for the window. It needs only the verdict, so `IsFull` takes the top bit of the elapsed time, which all versions leave zero.

## The lead of a list

The first draft counted work only while both lists had entries left, so that a list which is alone builds no debt. That fails for the case that matters: a leader ends its payload with the entry that exhausts the budget,
so a transaction of 224 ms is usually the last one, finds the other list empty, and would never be charged. Now all work counts, and the difference is limited to half a window, which exceeds the costliest transaction at the default rates.
With entries of 1, 3, 70 and 224 ms in either list, the two lists stay within one entry of each other over 500 full blocks (`TestListsShareTheWorkOfFullBlocksWhateverTheirEntriesCost`).
The price: after an overload that used one list only, the other one goes first for up to 300 ms of work.

Execution does not check that a sender is in one list. A leader that splits a sender only causes nonce errors, which use its own allowance, and the check would add a map write to the serial path of every transaction.

Workers decode and run entries ahead in proportion to the lengths of the lists. In payload order they would finish the tip list first, and the applying goroutine would run the turn list alone, more slowly than the metered schedule.

## Full blocks while execution is stalled

"Every full block raises the base fee" has a case that the review missed. If fewer than f+1 validators can execute, for example while they fetch the blocks of a deep reorg, the window closes and every later block is full and empty.
Five minutes of that would multiply the fee by 2^30. So the fee stays constant for a full block that is over eight windows above its acknowledged height. A stall then raises it by about 39% (4.8 s).
A lying leader cannot reach that lag, because the latest acknowledgement is a duty.

## Defaults

| Limit | Value | Reason |
|---|---|---|
| Cap of the budget | Two intervals | The longest duration of a block. "Half a cap" is then one interval, so a steady load below the rates never fills a block. |
| Window | Six intervals, at least 600 ms | With acknowledgements 3 or 6 blocks late the meter admits the full rate; with 12 it admits half, and with 60 a tenth (`TestSlowAcknowledgementsShrinkBlocksAndMakeThemFull`). |
| Allowance for invalid entries | A quarter of an interval | About 1,000 entries. It is outside the window, so machines that are over four times slower than the rates fall behind under junk. A smaller one would stop the honest blocks that follow a cut. |
| Payload bytes | 1.5 MiB | Computed: a relay of 150 validators sends 11 MB, or 90 ms at 1 Gbit/s. 4 MiB took 240 ms. |
| Byte rate | 24 KiB for each ms | A mission transaction stores about 1,530 bytes, so the old rate capped the chain at 10,700 a second. |
| Serial rate | 75,000 for each ms, as before | 90,000 was tried. With 49 costly leaders among 150 simulated validators, it raised the median wait from 3.4 s to 10 s, and leaders resigned one after another. |

## Costs

- A voter checks one more pairing for each proposal. A follower does not, because it verifies only finalized payloads.
- A node's `consensus.block_interval` no longer applies. Keeping it for epochs that name no interval was rejected: the budget would accrue for 100 ms in each block, whatever the real pace.
- Within the deadline of its duty, a leader can delay acknowledgements. That makes blocks full at about half of the rates, and raises the base fee for as long as the load stays there.

## Calibration

`pinchain calibrate` executes real blocks on a temporary chain, so it follows any later change of the interpreter or the prices. It reports 80% of the slowest of seven workloads; that share is a judgment, not a measurement.
Its state is small and its logs compress well, so it overstates a machine whose state does not fit in memory. The alert covers that case, because it compares the real execution time with the metered work.

Its only runs so far were on 4 cores of a host with a load average above 100, so no figure is recorded. The default rates have not been compared with its result on an idle machine.
