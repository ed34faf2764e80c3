# Comparison with the baseline

[The baseline](baseline.md) was measured on other machines and without faults. These runs compare it with commit `e5bcbaf` on one machine and one dataset.

## Method

A 32-core AMD EPYC VM that ran nothing else, with the data on its disk. Four validators had 4 cores each, and `pinbench`, its link proxy and the simulator
had the other 16. The data and the region delays were those of `scenarios/mission.toml`, with 41.6 million unspent outputs. Memory was not limited, so the page
cache was larger than on a 16 GiB validator. The newer `pinbench` drove both binaries. Every run is listed, and each passed all its checks.

```sh
MISSION="scenarios/mission.toml --validators 4 --dir DIR"
BASELINE="--pinchain BASELINE_CHECKOUT/bin/pinchain --cometbft --template old"
pinbench prepare $MISSION
pinbench prepare $MISSION $BASELINE
```

## One of four validators killed, at 200 tx/s

The versions alternated, the baseline first. After a 30 s warm-up, the windows are 20 s healthy, the 10 s after the kill (onset), and the next 20 s (steady).

```sh
pinbench run $MISSION --cores 4 --seed SEED --set load.rate=200 --set duration=50s --set drain=45s \
  --set 'groups.faulty={count=49,shuffled=true}' --set 'fault=[{kind="kill",group="faulty",at="20s",duration="30s"}]' \
  --set 'window=[{name="healthy",to="20s"},{name="onset",from="20s",to="30s"},{name="steady",from="30s"}]'    # with and without $BASELINE
```

Times are in milliseconds. No transaction failed. Cores and memory are those of the validator that used the most.

| Seed | Killed validator | Version | Healthy p50 / p99 | Onset p50 / p99 | Steady p50 / p99 | Longest block gap | Cores, healthy | MiB |
|---|---|---|---|---|---|---|---|---|
| 11 | 1 | baseline | 301 / 523 | 739 / 1,877 | 713 / **1,878** | 1,658 | 1.64 | 4,190 |
| 11 | 1 | `e5bcbaf` | 239 / 464 | 370 / 544 | 369 / **556** | 351 | 0.31 | 1,692 |
| 12 | 0 | baseline | 290 / 493 | 791 / 1,805 | 756 / **1,894** | 1,801 | 1.12 | 4,256 |
| 12 | 0 | `e5bcbaf` | 235 / 458 | 302 / 497 | 299 / **454** | 399 | 0.34 | 1,705 |
| 13 | 2 | baseline | 303 / 528 | 758 / 1,853 | 758 / **2,014** | 1,800 | 1.43 | 4,237 |
| 13 | 2 | `e5bcbaf` | 245 / 468 | 377 / 637 | 374 / **542** | 501 | 0.33 | 1,681 |

**With f down, the median p99 fell from 1,894 to 542 ms: 3.5 times**, and 3.4 to 4.2 times by pair. That meets the required factor of 2 and misses the goal of 5.
The healthy p99 fell by only 11%.

The VM's host had other tenants. Its CPUs waited for a total of 66, 2 and 107 s in the baseline's three runs. The run with the least waiting has the median steady p99.

## Throughput

One run of each command, on `e5bcbaf`. The setting was 4 queries a transaction, but the mix produced **6.7**.

```sh
pinbench run $MISSION --cores 4 --seed 21 --set load.rate=6000 --set load.queries.per_transaction=4 --set warm_up=15s --set duration=40s \
  --set 'window=[{name="6000",max={p99_ms=2000}}]'
pinbench run $MISSION --cores 4 --seed 22 --set load.rate=6000 --set load.queries.per_transaction=4 --set warm_up=8s --set duration=55s \
  --set 'phase=[{at="11s",load={rate=8000}},{at="22s",load={rate=10000}},{at="33s",load={rate=12000}},{at="44s",load={rate=15000}}]' \
  --set 'window=[{name="s",every="11s"}]'
```

| Offered tx/s | Window | Receipts/s | Queries/s | p50 | p99 | Failed | Cores |
|---|---|---|---|---|---|---|---|
| **6,000** | 40 s | 6,014 | 40,446 | 298 ms | **542 ms** | 0 | 2.0 |
| 6,000 | 11 s step | 6,099 | 41,035 | 274 ms | 491 ms | 0 | 1.8 |
| 8,000 | 11 s step | 7,791 | 52,145 | 311 ms | 549 ms | 0 | 2.15 |
| 10,000 | 11 s step | 9,850 | 65,866 | 358 ms | 570 ms | 0 | 2.65 |
| 12,000 | 11 s step | 12,004 | 80,136 | 396 ms | 622 ms | 0 | 3.0 |
| 15,000 | 11 s step | 13,141 | 89,650 | 930 ms | **4,519 ms** | 858 | 3.6 |

The required 6,000 tx/s at a p99 under 2 s is met. **The goal of 15,000 is missed.** An 11 s step is too short to show that 12,000 is sustained.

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

This load is 15 times the 200 tx/s that the baseline sustained on separate VMs. The baseline's limit was not measured again here, and is probably higher,
because it used under 2 of its 4 cores.
