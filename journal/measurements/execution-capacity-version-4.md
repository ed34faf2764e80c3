# Execution and capacity with hints in the payload

These runs follow [the change of hints and prices](../decisions/hints-in-payload.md). Unless stated, they ran on an otherwise idle VM of 32 AMD EPYC cores, and alternated with `dc017e0` three times.

## The executor alone

`BenchmarkExecuteMission` has blocks of 1,000 mission transactions or 300 plain ones. `experiments/comparison` has the others: 100 calls a block, or 2,000 transfers among a million holders.
All have hints, and neither build is profile-guided. The rows ran at the same time on disjoint vCPUs, so they shared caches and memory bandwidth.

| Workload | vCPUs | tx/s, `dc017e0` | tx/s, now | CPU µs a transaction, before; now (medians) |
|---|---|---|---|---|
| Mission mix | 2 | 9,400 to 11,200 | 15,200 to 19,300 | 183; 104 |
| | 4 | 14,100 to 17,200 | 28,000 to 30,500 | 216; 120 |
| | 8 | 15,800 to 21,800 | 32,000 to 44,200 | 207; 131 |
| | 16 | 13,900 to 17,700 | 24,600 to 28,100 | 244; 144 |
| Plain mix | 4 | 10,800 to 16,000 | 27,200 to 31,700 | 265; 129 |
| Uniswap V2: transfers and swaps in turn | 4 | 15,900 to 18,100 | 28,500 to 41,600 | 111; 65 |
| Safe, two signatures | 4 | 4,100 to 4,600 | 5,300 to 6,600 | 310; 196 |
| ERC-4337 bundle of four | 4 | 1,400 to 1,800 | 2,000 to 2,600 | 757; 475 |
| ERC-20 transfers | 4 | 40,600 to 47,700 | 73,000 to 81,400 | 77; 44 |

**16 cores are slower than 8**, in both builds, although both use 8 workers. The 16-core row also had more neighbors, because it ran first. We have no profile of it.

On 4 shared vCPUs of an Intel Xeon, in one pair of runs, the same transfers reached 53,900 a second, and go-ethereum's block import 7,900: **6.8 times as many**.
go-ethereum also maintains a state trie, and recovers each sender. On the EPYC its setup exceeded our timeout in all three runs.

```
go test -C experiments ./comparison -run '^$' -bench Transfers -benchtime 1x
go test -C experiments ./comparison -run '^$' -bench 'Pool|Wallet|Bundle' -benchtime 40x -packages NODE_MODULES
```

## Four validators of 4 cores

The dataset had 4 million outputs, and there was no link delay. The build of `e4054674` was profile-guided. It predates the cheaper submissions of the same day.

| Load | `dc017e0` | `e4054674` |
|---|---|---|
| 6,000/s through two other validators: cores of the voter, over the whole run of 23 s | 1.56, 1.59, 1.58 | 1.24, 1.30, 1.30 |
| The same: cores of the leader | 1.79, 1.81, 1.83 | 1.52, 1.68, 1.63 |
| The same: p99, ms | 246, 236, 242 | 179, 180, 182 |
| The same: MiB that a validator wrote | 311 to 353 | 680 to 708 |
| 9,000/s for 9 s, one run: p99 | 332 ms | |
| 14,000/s for 7 s, two runs | | 13,200 and 11,800 receipts a second; over 1% failed |
| 16,000/s for 17 s, two runs | | 11,600 and 12,600 receipts a second; over 1% failed |
| Light mix at 18,000/s for 14 s, one run | | A p99 of 282 ms, on 3.1 cores |
| Plain mix at 10,000/s for 10 s, one run | | A p99 of 214 ms, on 2.7 cores |

**The budget admits 16,000 mission transactions a second, but four validators that also serve the clients do not sustain 14,000.** They used 3.7 cores.
The voter's CPU time is 0.81 of the release's and the leader's 0.90, against a required 0.55. In two of the new runs the leader changed, so we took the busier of the two validators without clients as the leader.
The new runs also wrote 370 MiB more, of which the hints explain 13. We did not find that writer, and its CPU time is in these figures. A later run with a smaller dataset wrote only 13% more than before the change.

## Each change by itself

On 4 shared vCPUs of an Intel Xeon, in three alternating rounds of 100 blocks of the mission mix:

| Build | CPU µs a transaction | Kept |
|---|---|---|
| Before | 155, 162, 163 | |
| One multiplication for both sums of a batch, with weights at four offsets; no SHA-256 and no cache entry for a payload's transactions | 155, 152, 157 | Yes |
| The second row, with state keys compared inline | 154, 161, 158 | No |
| The second row, guided by a new profile of a voter | 155, 155, 152 | No: `make build` stays unguided |

The single multiplication takes 41, 35 and 26 µs a signature in batches of 300, 1,000 and 2,048, against 43, 36 and 31.

## Distance from the roofline

A voter on that Xeon took 206 µs a transaction at 3,500 a second, before these changes. No stage has a large gain left that we know how to take.

| Stage | µs | Floor | What remains |
|---|---|---|---|
| Signatures | 38 | About 8 | Portable field arithmetic. We write no curve arithmetic. |
| BLS, 11 ms a block | 31 | | It does not grow with the load |
| Output index | 24 | 12 | Cold keys |
| Opcodes and frames; state and overlay | 19; 18 | 3; 7 | Dispatch; dependent cache misses |
| Storage | 16 | 5 | Pebble's skip list takes 6. Coalesced writes and append-only bodies were not built. |
| Queries and their digest; decoding; `KECCAK256` | 10; 9; 8 | 3; 2; 5 | |

## The costliest second

`BenchmarkWorkSurvey` and `BenchmarkExecute` on that Xeon, in single runs that differ by about 10%:

| ns for a unit of work | Before | After |
|---|---|---|
| Random reads of the context; random stack operations, both not translated | 15.9; 14.5 | 17.0; 15.6, with unchanged code and prices |
| An empty transaction with wrong hints; with none; with correct ones | About 15.6, computed; 11.2; about 6, computed | 14.7; 11.4; 13.1 |
| Logs; `KECCAK256`; calls | 9.0; 8.8; 10.4 | 13.1; 12.5; 13.1 |
| Cold outputs by stored ids, at 45 an item; singly | | 9.8; 8.4 |

So the costliest second is unchanged, at over 5 s on this machine, where the EPYC measured 2.9 s. **It misses the required 2.4 s**, and more kinds of work are now near it.
We did not repeat the survey on an EPYC.
