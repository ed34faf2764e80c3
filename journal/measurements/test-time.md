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

## Second round

CI had grown to 34 to 42 minutes: `test/consensus` 568 s, the forge tests 290 s, the clients 126 s, `test/e2e` 330 to 390 s and `test/scenario` 890 s.
Only 8 of the 32 cores were available for these measurements, each a single run, so **the new total of about 25 minutes is an estimate**.

| Change | Measurement |
|---|---|
| Every test of `test/consensus` runs in parallel, including the 22 compilations of planted bugs | 353 s and 29 CPU minutes on 8 cores, at the lowest priority beside a scenario. Its test processes took up to 4 GB. |
| A quadratic scan [left the simulator](../bugs/operations/simulator-rereads-empty-blocks.md) | `TestReorgToGenesis` with the race detector: 149 s before, 4 s after |
| The generated files are checked in a clone, beside the tests | 55 to 63 s that ran before everything else |
| The simulation, the linters and forge run in the background, the first two at the lowest priority. The client tests follow the unit tests at once. | Not measured. The unit tests also lose less processor time. |
| `test/scenario` builds the programs once | Each test linked them, beside running scenarios. |
| Scenarios start in the order of cores times duration, and the duration now includes the overrides. `failover` reserves 8 cores instead of 16. | A model of the pool with the measured durations gives 935 s for the order by duration with 16 cores, 765 s with 8, and 703 s with both changes. |

### Starved runs

Both packages of networks ran with the concurrency of 32 cores on 8, with up to 17% steal.

| Package | Time | Failures |
|---|---|---|
| `test/e2e` | 522 s, 61 CPU minutes | One case, `costly_payloads`: timeouts ended 5 of 6 terms before a transaction's deadline did, and receipts took 7 to 32 s. It now has its own network with 16 reserved cores, and passed twice on 8, with receipts after 9 and 10 s. |
| `test/scenario` | 915 s, 97 CPU minutes | 2 of 14. `failover` had 547 failed transactions from `costly_payloads` on, while three other scenarios ran. `catchup` [halted](../bugs/operations/faults-without-evidence.md#delayed-faults-halted-the-network). |

`failover` passed on 8 cores that it shared with two lighter scenarios. It fails somewhere below that, so a host that steals most of the processor time can still fail it.
The upgrade tests passed while another process held the recorded port of the validator with the replaced key.
The overload test of `test/e2e` passed too, but it has failed on 2 cores, where its generator hardly reaches an overload.

Rejected: running the simulation beside the networks at an idle priority, and 2 instead of 3 cores for a network of `test/e2e`. Both add contention to tests with timeouts, and the estimate meets the limit without them.

A full run of `.ci/run` at 7912008f took 28.5 minutes on 32 cores with warm caches and up to 22% steal. About 4 of them were [one failing test](../bugs/operations/last-copy-test-kills-before-execution.md); everything else passed.

## Third round: repetition under starvation

Three runs of CI in a row had failed, each in another test. So each test ran by itself in a network namespace, with 4 to 8 others on 8 cores of a busy VM with up to 21% steal.
A network of `test/e2e` then had about one core, and a scenario about a third of its reservation, as on a host that steals 65% of the CPU time.
In the runs *with stalls*, a script also suspended one random process of the test at a time, for 250 ms on average and at most 1 s, about 60% of the time. That exposes a test that waits for one node and assumes the same of the others.

| Suite | Runs of a test, package or file | Failures |
|---|---|---|
| `test/e2e`, every test | 128 | 1 |
| `test/e2e`, with stalls | 94 | 0 |
| `test/scenario` at 500 tx/s, every test | 18 | 4 |
| Packages with timers, sockets or processes, with `-race` | 54 | 0 |
| Some of those, with stalls | 18 | 0 |
| Browser, SDK and client tests, every file | 14 | 0 |
| Some of those, with stalls | 2 | 0 |
| On 2 cores: `test/e2e` | 12 | 1 |
| On 2 cores: `test/scenario` | 13 | 0 |

Three of the four failures of scenarios are `catchup` before its fix, two of them with an attempt that made it worse. No test failed after its change.

| Failure | Cause | Change |
|---|---|---|
| The overload test on 2 cores: nothing was refused | The generator was late, and offered less than the gas limit admits. A starved run passed with only 211 refusals, none of them for full blocks. | The old workload keeps its assertions, but needs a refusal only if the generator was at most 4 s late. A second workload always needs one: 750 tx/s against a work rate for about 150. On 2 cores it had 1,451 refusals. |
| The benchmark with separate roles: 2 transactions had no receipt | Stock clients start 1 s after the restart of their only validator, and the scenario let them abandon what it refused while it caught up. | They retry, and every receipt is still required. With the restart 2 s later the old test failed and the new one passed, once each. The roles have 45 instead of 30 s to start, because they took 16. |
| `catchup` | [Its replay ended too early](../bugs/operations/catch-up-replay-ends-before-its-reorg.md). | The other validators refuse to shorten it. |
| `split`, with 10 validators on 1.3 cores | Blocks stopped for 13 s, with under a tenth of the reserved cores. | None. It passed on 3.3. |

Reading found one more race, which no run showed: `ps` reports a killed process as a zombie once its main thread has exited, while other threads may still hold its directory lock. The tests now wait for those.

`.ci/run` now lets the networks reserve 27 of 32 cores, through `PINCHAIN_TEST_CORES`. Worked out from the measured durations, that adds about 4 minutes. Half of the cores would add about 17, and exceed the 35 minutes that CI may take.

**Limits.** One to six runs of a test find only frequent failures. `test/consensus`, the forge tests and a few packages that only compute were not repeated.
On under 2 shared cores, `costly_payloads` passed only after 3 of the 4 terms that may end by a timeout; it reserves 16. On 2 cores, only the tests in the table's last two rows ran; the others had less CPU time than that, but saw 6 to 8 cores.
