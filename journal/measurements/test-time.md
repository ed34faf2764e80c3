# The duration of the tests

## Problem

`make test` took 31 minutes on 16 cores. `.ci/run` took 30 minutes on 32, of which `test/e2e` took 6 and `test/scenario` 12. Most cores were idle for most of that time.

## Changes

| Change | Reason |
|---|---|
| `make test` omits the consensus simulation, `experiments/` and the networks | It then took 232 s and 33 CPU minutes, with a warm build cache, on 16 cores of a VM at a load average of 55. |
| CI runs the consensus simulation beside the unit tests | It took 325 s after them. It is deterministic, so contention cannot change its result. |
| The four `pinbench` tests of `test/e2e` run in parallel, with 10 cores reserved for each | They took 214 s one after the other, and all other tests together 157 s. |
| The slow tests of the output index run in parallel | With the race detector the package took 253 s, and then 159 s, both on the busy VM. |
| A scenario reserves 1.5 cores for each validator, instead of one each and 6 more, and the longest starts first | See below. |

With the old reservations, no order of the seven scenarios that was worked out ended before about 670 s, against the measured 693 s. So their CPU use was measured, once each, at the full 500 tx/s,
restricted to 6 cores of the busy VM at a raised priority. Five passed. `chaos` failed two bounds on failed transactions there, so its reservation was not lowered. `failover` was not measured.

| Scenario | Validators | Mean cores used | Reserved before | Now |
|---|---|---|---|---|
| `reorg` | 4 | 1.9 | 10 | 6 |
| `faults` | 4 | 2.7 | 10 | 6 |
| `custody` | 4 | 4.3 | 10 | 6 |
| `catchup` | 7 | 4.0 | 13 | 10 |
| `split` | 10 | 3.7 | 16 | 15 |
| `chaos` | 16 | 5.1, saturated | 22 | 24 |

Pinning each test to its own cores was rejected: a restarting validator could then not use the cores that its neighbors leave idle.
