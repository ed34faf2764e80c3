# Comparison with the baseline

These runs compare [the baseline](baseline.md) with commit `f25369b` on one machine, with one `pinbench` and one dataset.

| Measure | Baseline | `f25369b` | Factor; required 2, goal 5 |
|---|---|---|---|
| Highest sustained load, three runs | 700, 850, 850 tx/s | 7,000 to 8,000 tx/s | **8.2 or more** |
| p99 with f down at 850 tx/s, three runs | 2,955 ms, infinite, 3,180 ms | 606, 588, 562 ms | 4.9 in the worst pair, and 5.4 between medians |
| The same at 700 tx/s, one run of an earlier commit | 2,534 ms | 582 ms | **4.4** |

The baseline did not sustain 850 tx/s in the runs with the fault, even before it. So that row flatters the new version, and **the goal of 5 for latency is not shown**.

## Method

A 32-core AMD EPYC (Zen 3) VM that ran nothing else, with the data on its disk. Four validators had 4 cores each, and `pinbench`, its link proxy and the simulator
had the other 16. Data, mix and region delays were those of `scenarios/mission.toml`: 41.6 million unspent outputs and 86 queries a transaction. Memory was not limited.

The baseline cannot run today's contracts. So the `pinbench` of commit `919b5b1` drove both binaries, with that commit's contracts and client. The versions alternated, the baseline
first. Each run's check of its record was suspended until its series had ended.

```sh
MISSION="scenarios/mission.toml --validators 4 --dir DIR"          # in a checkout of 919b5b1
NODE="--pinchain BASELINE/bin/pinchain --cometbft --template old"  # or: --pinchain NEW/bin/pinchain --template new
pinbench prepare $MISSION $NODE
pinbench run $MISSION $NODE --cores 4 --seed SEED --set 'required_checks=[]' OPTIONS
```

## Highest sustained load

The load rose in steps of 12 s, after a warm-up at the first rate of 20 s (baseline) or 10 s. A step is sustained if its p99 is under 2 s and nothing fails. Such a step can hide a slowly
growing backlog. No check failed. Cells are p50 / p99 in milliseconds, and receipts a second.

```sh
--set load.rate=550 --set warm_up=20s --set duration=60s --set drain=4s --set 'window=[{name="s",every="12s"}]' \
  --set 'phase=[{at="12s",load={rate=700}},{at="24s",load={rate=850}},{at="36s",load={rate=1000}},{at="48s",load={rate=1200}}]'
```

| Version | Offered | Seed 61 | Seed 62 | Seed 63 |
|---|---|---|---|---|
| baseline | 550 | 1,148 / 1,598; 582 | 372 / 658; 551 | 370 / 603; 567 |
| | 700 | **627 / 1,000; 704** | 413 / 657; 698 | 616 / 990; 697 |
| | 850 | 1,710 / 2,505; 723 | **867 / 1,398; 802** | **750 / 1,302; 814** |
| | 1,000 | 3,086 / infinite; 759 | 2,821 / infinite; 747 | 2,193 / infinite; 808 |
| | 1,200 | 3,700 / infinite; 762 | infinite; 662 | 2,645 / infinite; 904 |
| `f25369b` | 5,000 | 318 / 568; 4,990 | 327 / 557; 4,974 | 308 / 551; 4,937 |
| | 6,000 | 386 / 608; 5,872 | 378 / 628; 5,889 | 352 / 596; 6,003 |
| | 7,000 | 493 / 762; 6,978 | 415 / 648; 7,046 | 418 / 644; 6,924 |
| | 8,000 | 1,074 / 1,714; 7,160 | 491 / 808; 7,916 | 661 / 1,604; 7,860 |

All three met the rule at 8,000, the last step, but seed 61 was falling behind. So the factor uses 7,000 against 850. The 200 tx/s of [the first measurement](baseline.md) came from other VMs, and
had made it look like 15.

## One of four validators killed

The load was the median of the baseline's limits. The windows are 10 s healthy, the 10 s after the kill (onset), and the next 20 s (steady).

```sh
--set load.rate=850 --set warm_up=20s --set duration=40s --set drain=6s --set 'groups.faulty={count=49,shuffled=true}' \
  --set 'fault=[{kind="kill",group="faulty",at="10s",duration="30s"}]' \
  --set 'window=[{name="healthy",to="10s"},{name="onset",from="10s",to="20s"},{name="steady",from="20s"}]'
```

| Seed | Version | Healthy p50 / p99 | Onset p50 / p99 | Steady p50 / p99 | Failed | Longest block gap | Cores, steady | MiB |
|---|---|---|---|---|---|---|---|---|
| 64 | baseline | 1,691 / 2,293 | 1,538 / 2,636 | 1,665 / **2,955** | 0 | 1,933 | 2.69 | 5,541 |
| 64 | `f25369b` | 328 / 541 | 405 / 898 | 397 / **606** | 0 | 749 | 0.82 | 1,975 |
| 65 | baseline | 3,591 / infinite | 6,422 / infinite | 3,801 / **infinite** | 8,202 | 2,130 | 2.97 | 4,910 |
| 65 | `f25369b` | 246 / 774 | 377 / 649 | 379 / **588** | 0 | 700 | 0.70 | 2,033 |
| 66 | baseline | 2,158 / 2,687 | 3,043 / infinite | 1,951 / **3,180** | 230 | 1,819 | 2.91 | 5,402 |
| 66 | `f25369b` | 244 / 488 | 373 / 554 | 376 / **562** | 0 | 449 | 0.67 | 2,010 |

The VM's CPUs waited for the host's for 515 s in this series, against 4 s in the steps. **All six runs failed the check that the killed validator recovers**: it restarts at the
end, and had only the 6 s of the drain. Only the first two failures of each report were kept, so these runs prove nothing about the promises.

### Earlier runs

A rehearsal on another Zen 3 VM used a commit shortly after `69e8dba`. The baseline sustained 700 tx/s (p99 937 ms) and not 850 (2,969 ms). The new version sustained its last step, 7,000 (702 ms).
With 20 s to recover from the kill it passed every check, and the baseline's validator did not recover.

| Load | Version | Healthy p99 | Onset p99 | Steady p99 |
|---|---|---|---|---|
| 700 tx/s, the rehearsal | baseline; new | 1,757; 508 | 2,558; 698 | 2,534; 582 |
| 200 tx/s, seed 11 | baseline; `e5bcbaf` | 523; 464 | 1,877; 544 | 1,878; 556 |
| 200 tx/s, seed 12 | baseline; `e5bcbaf` | 493; 458 | 1,805; 497 | 1,894; 454 |
| 200 tx/s, seed 13 | baseline; `e5bcbaf` | 528; 468 | 1,853; 637 | 2,014; 542 |

## Throughput

Commit `f25369b` with its own `pinbench`, on the VM of the comparison; one run each. The setting is 4 queries a transaction, but the mix produces **6.7**. No check failed.

```sh
pinbench run $MISSION --cores 4 --seed 70 --set load.rate=RATE --set load.queries.per_transaction=4 --set warm_up=15s --set duration=30s \
  --set drain=5s --set 'window=[{name="w"}]' --set 'required_checks=[]'
```

| Offered tx/s | Receipts/s | Queries/s | p50 | p99 | Failed | Send lag p99 | Cores |
|---|---|---|---|---|---|---|---|
| 6,000 | 6,019 | 40,170 | 266 ms | 467 ms | 0 | 12 ms | 1.78 |
| **12,000** | 11,908 | 79,348 | 487 ms | **851 ms** | 0 | 120 ms | 3.28 |
| 15,000 | 11,194 | 75,997 | 3,107 ms | infinite | 184,276 | 2,792 ms | 3.69 |

**The goal of 15,000 is missed.** The validators' CPU is the limit, and its profile is flat: decoding with sender recovery takes 27%, the EVM 17%, RPC 10%, allocation and collection 11%, and Pebble 8%.
Sorting a block's state records before the memtable cut their writing from 3.8, 3.7 and 3.1 s to 2.6, 2.4 and 2.2 s for 600,000 transactions. That is about 1% of a validator.

### A regression that was not one

`e5bcbaf` had given 13,141 receipts a second of 15,000, and `69e8dba` 9,116, each in one run on its own VM. The rows below are from Zen 3 VMs, with windows of 10 or 15 s.

| VM | Commit | Offered | Receipts/s | p99 |
|---|---|---|---|---|
| 1, data in memory | `e5bcbaf` | 12,000; 15,000 | 10,115; 10,912 | infinite |
| | `69e8dba` | 12,000 | 12,121 | 677 and 779 ms |
| | `69e8dba` | 15,000 | 14,939 | 1,150 and 945 ms |
| | `69e8dba` without latency routing and hedging | 15,000 | 13,091 | infinite |
| | The node of `69e8dba` with the `pinbench` of `e5bcbaf` | 15,000 | 8,942 | infinite |
| 2 | The rehearsal's | 15,000; 18,000 | 6,669; 7,478 | infinite |
| 3, three runs | `1bb1b9d` with the old client | 15,000; 15,000; 18,000 | 10,484; 10,306; 10,172 | infinite |
| | `1bb1b9d` | The same | 10,895; 9,148; 11,099 | infinite |
| 4, on disk; in memory | `da78a1c` | 13,000 | 12,728; 12,835 | infinite (102 refused) to 993 ms; 1,292 to 1,615 ms |
| | `da78a1c`, two runs of each | 15,000 | 9,790, 11,746; 10,784, 10,310 | infinite |

So on one machine the newer commit was faster, and it held 15,000 once, for 20 s. That load is at the limit, and past it throughput falls. On VM 2 [the generator collapsed](../decisions/client-routing.md#the-generators-collapse),
which probably also explains the 9,116. On VM 4 each validator saw 6 to 8 views of honest leaders time out; whether the link proxy's delays caused that is not known. The disk was a wrong guess: it was under 20% busy.

## Mission load through a reorg

One run on `e5bcbaf`. No transaction failed, and a validator used at most 2,459 MiB.

```sh
pinbench run $MISSION --cores 4 --seed 23 --set warm_up=15s --set duration=50s \
  --set 'fault=[{kind="reorg",at="16s",depth=8}]' --set 'phase=[{at="35s",load={clients={read_rate=1000}}}]' \
  --set 'window=[{name="healthy",to="15s"},{name="reorg",from="15s",to="35s",max={p99_ms=1000}},{name="reads",from="35s"}]'
```

| Window | Receipts/s | Queries/s | Queries a block | p50 | p99 | Longest block gap | Pin delay p99 | Cores |
|---|---|---|---|---|---|---|---|---|
| Healthy | 2,992 | 255,664 | 51,824 | 276 ms | 502 ms | 355 ms | 333 ms | 1.8 |
| 8-block reorg | 3,007 | 255,999 | 51,717 | 275 ms | 504 ms | 378 ms | 464 ms | 1.9 |
| With 1,000 reads a second | 3,051 | 281,781 | 55,615 | 277 ms | 521 ms | 382 ms | 353 ms | 1.95 |

The reads had a p99 of 10 ms.
