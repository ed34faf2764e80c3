# Four validators against dc017e0

## Method

[The scenario](four-validators-against-dc017e0.toml) ran with `--cores 4` on an otherwise idle VM of 32 EPYC cores, with at most 1% steal. Commits `dc017e0` and `2a275fdf` alternated, three times each,
with seeds 9101 to 9103 and default settings. Each built its own dataset of 4 million outputs. There is no link delay, and each validator serves a quarter of the clients.
The windows last 10 to 25 s, not the 60 s of the capacity targets. Every run kept every promise that it exercised. None replayed.

## Results

Each cell has the three runs. "Failed" means that over 1% of the transactions got no receipt.

| Load | Measure | `dc017e0` | `2a275fdf` |
|---|---|---|---|
| 3,000/s | p99, ms | 175, 160, 164 | 151, 154, 155 |
| 3,000/s, one leader with `costly_payloads` | p99, ms | 1,635, 1,704, 1,927 | 1,504, 1,509, 1,595 |
| 6,000/s | p99, ms | 234, 218, 219 | 183, 183, 190 |
| | Cores of the busiest validator | 2.47, 2.53, 2.58 | 1.99, 1.88, 2.01 |
| 8,000/s | p99, ms | 317, 319, 299 | 205, 205, 217 |
| 10,000/s | p99, ms | Failed in all | 228, 226, 234 |
| 12,000/s | p99, ms | Failed in all | 280, 280, 286 |
| | Receipts a second | 8,691, 8,318, 8,808 | 11,978, 12,028, 12,001 |
| 20,000/s | Receipts a second | 8,060, 7,330, 7,941 | 10,358, 9,990, 9,450 |
| | The same, as a share of the run's best window | 90%, 88%, 90% | 86%, 83%, 79% |
| | Changes of leader | 2, 4, 1 | 4, 4, 5 |
| | p99 of the highest tips, ms | 2,897, 4,863, 2,522 | Failed, 5,513, failed |
| 3,000/s, from 5 s after that | Failed transactions | 0, 0, 0 | 0, 81, 146 |
| The whole run | Bytes that a validator wrote for a transaction, from the offered and failed counts | About 4,000 | About 1,800 |

## Conclusions

- The sustained load is 1.5 times that of the release, against a required 2. The default budget ends at 12,400 a second, while the busiest validator still has 0.7 to 0.9 cores left.
- The CPU time at 6,000 a second is 0.74 to 0.81 of the release's, against a required 0.55. This figure includes the serving of clients, so it is not that of a pure voter.
- **An overload that saturates the cores is handled worse than by the release.** The validators used 3.85 cores, and more leaders were replaced. We have no profile. The likely cause is the one that the simulation shows:
  each validator also serves 5,000 requests a second, so it executes below the network's rates, and as a leader it resigns. The generator was also up to 370 ms late, against 83 ms beside the release.
  The next steps are a profile of this window, cheaper refusals, and a leader that sheds its clients' load before it resigns.

## Commit 7912008f

The same method, with seeds 9301 to 9303. This commit has the intake that yields to execution, credit for resends, and hints in the payload. They were not separated.
**The host took up to 45% of the CPU time during its third run**, and at most 2% in the two other runs that recorded it. By the host's count, the CPUs waited 1,146 s in that run and under 19 s in each of the other five. Every run kept every promise that it exercised.

| Load | Measure | `dc017e0` | `7912008f` |
|---|---|---|---|
| 3,000/s | p99, ms | 175, 158, 163 | 151, 150, 150 |
| 3,000/s, one leader with `costly_payloads` | p99, ms | 2,199, 1,974, 1,921 | 1,528, 1,425, 1,557; 3 failed in the first |
| 6,000/s | p99, ms | 239, 236, 215 | 177, 174, 223 |
| | Cores of the busiest validator | 2.60, 2.53, 2.40 | 1.84, 1.68, 1.99 |
| 8,000/s | p99, ms | 332, 307, 289 | 204, 205, failed |
| 10,000/s | p99, ms | Failed in all | 245, 225, failed |
| 12,000/s | p99, ms | Failed in all | 287, 279, failed |
| 20,000/s | Receipts a second | 7,312, 6,873, 8,381 | 11,975, 13,587, 6,045 |
| | Changes of leader | 4, 3, 2 | 0, 0, 2 |
| | p99 of the highest tips, ms | 4,147, 4,858, 3,864 | 885, 817, failed |
| 3,000/s, from 5 s after that | Failed transactions | 2, 21, 0 | 0, 0, 1 |
| The whole run | Bytes that a validator wrote for a receipt | 3,780, 3,790, 3,670 | 2,120, 1,870, 2,060 |

On a quiet host the regression in this overload is gone. The sustained load and the CPU time still miss their targets, and the bytes now miss theirs in two runs of three, probably through the hints and the script index.
