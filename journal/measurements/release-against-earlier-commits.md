# Release 0.2.0 against earlier commits

Every run was on an otherwise idle VM with 32 AMD EPYC vCPUs, whose host has other tenants. *Steal* is the share of the VM's CPU time that the host withheld, from `vmstat 5`.

## Against dc017e0

The previous release and commit `1dce8d18` alternated three times, the older one first, with seeds 5221 to 5223 and default settings. Each used its own `pinbench`, and built its own dataset of 5.3 million outputs.
Four validators had 4 cores each, and each served a quarter of the clients. There was no link delay. Every run passed every check that it exercised, and none replayed.

```sh
SCENARIO=release-against-dc017e0.toml   # in this directory
make build && bin/pinbench prepare $SCENARIO --dir $PWD/dataset
bin/pinbench run $SCENARIO --cores 4 --dir $PWD/dataset --seed SEED --report report.json
```

In [the scenario](release-against-dc017e0.toml), the window of 12,000 tx/s lasts 60 s, that of 6,000 lasts 22 s, that of 3,000 lasts 6 s, and the others 13 s. Each cell has the three runs. A p99 is infinite if over 1% of the transactions failed.

| Offered tx/s | Measure | `dc017e0` | `1dce8d18` |
|---|---|---|---|
| 3,000 | p99, ms | 179, 161, 159 | 158, 151, 153 |
| 6,000 | p99, ms | 227, 224, 236 | 191, 190, 183 |
| | Cores of the busiest validator | 2.48, 2.34, 2.50 | 2.05, 1.98, 1.88 |
| 8,000 | p99, ms | 315, 264, 316 | 227, 209, 208 |
| 9,000 | p99, ms | Infinite, 304, infinite | 437, 249, 223 |
| 10,000 | p99, ms | Infinite in all | 229, 236, 222 |
| 12,000 | p99, ms | Infinite in all | 278, 618, 300 |
| | Failed transactions, of about 720,000 | 246,105, 210,326, 243,330 | 0, **1,475**, 0 |
| | Receipts a second | 8,122, 8,780, 8,411 | 11,986, 11,965, 11,974 |
| 14,000 | p99, ms | Infinite in all | Infinite in all |
| | Receipts a second | 8,048, 8,460, 7,829 | 13,665, 13,609, 13,438 |
| 16,000 | p99, ms | Infinite in all | Infinite in all |
| | Receipts a second | 7,550, 8,330, 7,593 | 15,437, 14,312, 13,444 |
| The whole run | Changes of leader in the windows | 1, 3, 1 | 0, 0, 0 |
| | Bytes for a receipt, of the validator that wrote most | 3,822, 3,991, 3,872 | 1,749, 1,997, 1,928 |
| | Steal, %: mean | 0.2, 0.0, 0.1 | 0.3, 0.1, 0.1 |
| | Steal, %: highest in 5 s | 6, 1, 4 | 14, 4, 3 |

| Target | Required | The three pairs | Result |
|---|---|---|---|
| Highest load at a p99 under 1 s, as a ratio | 2 | 1.5, 1.33, 1.5 | **Miss** |
| CPU time at 6,000 tx/s, as a ratio | 0.55 | 0.83, 0.85, 0.75 | **Miss** |
| Bytes written for a transaction | 2,000 | 1,749, 1,997, 1,928 | Met, narrowly |

- The release held 12,000 tx/s for 60 s in every run, but 0.2% of the transactions failed in the second. We did not keep the logs that would show why.
- The loads of `dc017e0` were held for only 13 s, which favors it. No load between 12,000 and 14,000 was tried.
- At 14,000 tx/s, 5 to 6% of the transactions failed, with 3.4 to 3.7 of a validator's 4 cores busy.
- The CPU time includes serving the clients. The report names only the busiest validator of a window, so it does not separate voter and leader.
- The bytes are an average over about 10,000 tx/s. At a lower load, the Bitcoin blocks add more to each transaction.

## Against the baseline

[The baseline](baseline.md), `fe7363d`, and `1dce8d18` alternated three times, the baseline first, with seeds 5231 to 5233. Four validators had 4 cores each, and the dataset had 41.3 million outputs.

Today's `pinbench` cannot start the baseline, which rejects the key `consensus.seed_addresses`. So each commit ran with **its own `pinbench`, client and contracts**.
The baseline's has neither link delays nor faults. These runs therefore have no link delay, unlike [the earlier comparison](baseline-comparison.md), and the shell paused validator 3 with `SIGSTOP` from 10 s to 40 s after the warm-up.

```sh
make build && bin/pinbench prepare release-against-baseline-loads.toml --dir $PWD/dataset
OPTIONS="--cores 4 --dir $PWD/dataset --seed SEED"
bin/pinbench run release-against-baseline-pause.toml $OPTIONS --name pause
bin/pinbench run release-against-baseline-loads.toml $OPTIONS --name loads --set duration=48s --set load.rate=RATE1 \
  --set 'phase=[{at="12s",load={rate=RATE2}},{at="24s",load={rate=RATE3}},{at="36s",load={rate=RATE4}}]'
```

The check of the first run's record was suspended until the second run's load had ended. **The host disturbed two of the six rounds**, one of each commit. Each cell has the three seeds.

| Steal, % | Baseline | `1dce8d18` |
|---|---|---|
| Mean | **6.0**, 0.0, 0.0 | 0.4, **11.4**, 0.1 |
| Highest in 5 s | **25**, 0, 0 | 3, **51**, 3 |

### Highest sustained load

As in the earlier comparison, a step of 12 s is sustained if its p99 is under 2 s and no transaction fails. All six runs passed their checks.

| Commit | Offered tx/s | p99, ms | Failed transactions | Receipts a second |
|---|---|---|---|---|
| Baseline | 400 | 1,267, 404, 471 | 0 | 412, 407, 395 |
| | 550 | 794, 428, 445 | 0 | 540, 549, 545 |
| | 700 | Infinite, 829, 607 | 396, 0, 0 | 473, 698, 688 |
| | 850 | Infinite, 1,134, 1,100 | 2,906, 0, 0 | 579, 815, 804 |
| `1dce8d18` | 8,000 | 231, infinite, 203 | 0, 39,256, 0 | 7,988, 5,747, 7,992 |
| | 10,000 | 281, infinite, 260 | 0, 74,825, 0 | 9,959, 7,468, 9,875 |
| | 12,000 | 685, 335, 279 | 0, 1, 0 | 11,735, 11,971, 11,968 |
| | 14,000 | Infinite in all | 23,132, 1,732, 12,074 | 12,466, 13,877, 12,882 |

**The factor is 14 in the one undisturbed pair: 12,000 against 850 tx/s.** It is 22 in the first pair, where the baseline was disturbed. In the second, the release sustained no step by that rule:
its generator was over 4 s late in the first two steps, and one transaction failed in the third. 850 was the baseline's last step. It failed at 1,000 in the rehearsal below and in all three runs of the earlier comparison.

### One of four validators paused, at 550 tx/s

| p99, ms | Baseline | `1dce8d18` |
|---|---|---|
| Before the pause | Infinite, 464, 460 | 133, 127, 127 |
| Its first 10 s | Infinite, 3,146, 3,404 | 138, 130, 132 |
| The next 17 s | Infinite, 3,384, 2,045 | 135, 127, 128 |

The factor of the last row is 27 and 16. The baseline's first run failed `blocks_continue`, with 13 s without a block before the pause, so it gives no factor. The other five runs passed their checks.

Two things favor the release here. Its leader never changed, so the paused validator was not its leader, while the baseline's proposer changes with each block. And link delays would add to both latencies, which lowers the ratio: the earlier comparison had them, and found 4.4 to 4.9.

### The rehearsal

One pair with commit `f49ca26d` and seed 5211 ran on another VM, with at most 1% steal, and passed its checks. It used the loads of the scenario file.
The baseline sustained 550 tx/s (p99 1,257 ms) and not 700 (2,549 ms), and `f49ca26d` sustained 12,000 (301 ms) and not 14,400. With the pause, the p99 of the last window was 4,481 against 129 ms.

## Go benchmarks

These runs are of commit `3e2198db`, shortly before `1dce8d18`, without a guiding profile. The four benchmarks ran at the same time, each with `GOMAXPROCS=4` on 4 vCPUs of its own, so they shared caches and memory bandwidth.
The steal was 0.04% on average, and at most 4%.

```sh
go test -C experiments ./comparison -run '^$' -bench Transfers -benchtime 1x
go test ./internal/node/execution/meter -run '^$' -bench WorkSurvey -benchtime 3x
go test ./internal/node/execution/meter -run '^$' -bench CostliestBlock -benchtime 1x
go test -C experiments ./pebbleindex -run '^$' -bench Index -benchtime 1x -index.outputs 40000000 -index.blocks 128 -index.stores shards
```

| Measure | Required | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| ERC-20 transfers a second: Pinchain; go-ethereum | | 63,533; 10,131 | 70,978; 9,286 | 71,139; 10,136 |
| Their ratio | 6 | 6.3 | 7.6 | 7.0 |
| Highest CPU time for a unit of work, ns | | 14.6, `KECCAK256` of nothing | 19.4, cold `SLOAD` | 15.9, `KECCAK256` of nothing |
| That, for one second's 320 million units | 2.4 s | **4.7 s** | **6.2 s** | **5.1 s** |
| The costliest block, ms | 500 | **531** | **661**, in 653 of the 684 cases | Not run, for lack of time |
| 50,000 uniform lookups, ms: in one batch; singly | 40 | 25; **62** | 30; **65** | 33; **59** |
| A reorg of 8 blocks, ms | 100 | 51 | 54 | 50 |

- go-ethereum also maintains a state trie and recovers each sender, while Pinchain's payloads have sender hints.
- **The costliest work is now hashing, and is worse than the 2.9 s and 330 ms that we last reported.** Those figures preceded [the lower prices](../decisions/hints-in-payload.md), and the first was a low octile of many runs, not the highest case of one.
  `KECCAK256` of nothing took 14.5 to 15.9 ns a unit in every run, and filled the costliest block in both. The seven costliest blocks of each run all had that opcode.
- Cold `SLOAD` was below 12 ns in run 1. Its blocks have little work, so their fixed cost and the noise show.
- **5 of the survey's 348 cases fail**, so it exits with an error: `BALANCE/unpaid`, `MULMOD/chained`, and the three with transactions of 120 KB. A block of theirs exhausts the work budget, and the benchmark requires that no transaction is skipped.
  The costliest second may therefore be higher than the table says.
