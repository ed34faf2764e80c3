# An overload with a slow leader, on one machine

## Method

On 150 machines, the leader is the limit and the other validators have time to spare. With 7 validators of one core, all are equally busy with their clients, and terms end by `timeout` or `acknowledgement` instead.
So [a patch](slow-leader.patch) burns CPU time for each transaction that a leader validates, and an eighth of that for each copy that it receives. The runs used the same loops through a build overlay, with a log of the leader's traffic.

```sh
git apply journal/measurements/slow-leader.patch && make build
VALIDATION_TIME=450us bin/pinbench run journal/measurements/slow-leader.toml --cores 1
```

[The scenario](slow-leader.toml) has the mission's links and mix. It offers 2,400 tx/s for 35 s, which is about what its rates admit, and pauses the leader after 15 s of that. We did not measure the peak with a ramp; the best 5 s had 1,700 tx/s.
The runs had 12 cores of a shared host, which was 58 to 95% busy. The figures of traffic are means over the leaders' seconds in the overload, and receipts are those of its last 30 s.

## A leader that validates slowly

| Code | Honest leaders replaced | Receipts a second | Highest tips: p99 of the best and the worst 5 s, s | Relays a second | Inbound, MB/s |
|---|---|---|---|---|---|
| 77351c8d, three runs | 11, 12, 11 | 798, 827, 790 | 2.4 to 27 | 4,000 to 4,600 | 5.2 to 5.6 |
| With the debt, the wider claim and validation by tip | 4 | 1,123 | 0.8 to 10 | 1,219 | 2.6 |
| Also a slower order counter and fewer relays | 0 | 1,193 | 0.9 to 1.7 | 505 | 2.1 |
| The same without validation by tip | 8 | 1,117 | 2.6 to 11 | 861 | 2.7 |
| With it again, four runs | 1, 0, 1, 1 | 1,365 to 1,503 | 0.8 to 3.4 | 120 to 388 | 1.7 to 2.2 |
| Also for a closed window | 0 | 1,466 | 0.9 to 2.2 | 164 | 1.6 |
| Also retries after 2 s, two runs | 0, 0 | 1,593, 1,518 | 0.8 to 4.1 | 147, 229 | 1.5, 1.6 |

Of the base's 34 replacements, 33 had the cause `transaction`, as on 150 machines. Its leaders received 19 transactions for each one that they validated.
Other commits made execution cheaper between these rows, so the receipts overstate the gain of this work. We did not profile a new leader's first second.

The base did not recover within the 15 s after the overload. Of the last three runs, two had no failure after 5 s, and one after 7.5 s. In each, the successor of the paused leader was far from the others, and handed over once blocks had room.

## Machines that are all slower than the rates

These runs have `EXECUTION_TIME=700us`, `VALIDATION_TIME=200us`, an overload of 1,500 tx/s and 250 otherwise. Blocks then reach about 30% of the rates.

| Code | Honest leaders replaced | Receipts a second | Highest tips, s | Relays a second |
|---|---|---|---|---|
| 77351c8d | 2 | 566 | 0.9 to 3.2 | 1,686 |
| Before the changes for a closed window | 3 | 643 | 1.0 to 2.7 | 2,096 |
| With them and the local floor for acknowledgements, two runs | 0, 0 | 720, 712 | 0.8 to 2.1 | 140, 177 |

## Without the patch

A tester's script runs 28 validators on 7 cores at a twelfth of the rates, and offers 3,500 transfers a second.

| Code | Honest leaders replaced | Executed a second | Longest wait of the highest tip |
|---|---|---|---|
| 77351c8d | 13 | 1,471 | 5.0 s |
| After | 0 | 3,440 | 1.9 s |

The peak rose from 2,924 to 3,843 meanwhile, so that load is barely an overload now.
With 7 validators of one core at the default rates, which is a quarter of the speed that they assume, two runs of intermediate commits each lost four leaders to `timeout`. The load generator was late in both, and we did not repeat them.
