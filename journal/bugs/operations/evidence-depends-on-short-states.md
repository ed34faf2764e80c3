# Fault tests could fail, or check less, on a busy host

**Found by** an independent model reviewer, by reading the tests. None of these had failed in CI in this form.

| Test | Cause | Change |
|---|---|---|
| `failover` | A lie of 2 s could be extended only until 2 s before the next. That is time for one return of the leadership, so a second timeout left it without evidence. | A lie of the leaders postpones the following ones while it lacks evidence. They keep their durations. A run that has its evidence in time is unchanged. |
| `failover` | It reserved 8 cores, although its costly lies load every validator. | It reserves 12. A model of the pool of 27 cores gives the scenarios 799 s with 8, 860 s with 12, and 1,026 s with 16, which CI cannot afford. |
| `catchup`: `resigned_count` | One poll had to see the cause of a term's end before the next term ended. | It comes from the validator's log, and a later term of that validator counts too. |
| `catchup`: `needed_block_count` | A sample of the network was dropped unless the replaying validator answered in the same poll. | Healthy validators supply the blocks, and any later status confirms that the index was behind. It still needs two samples in the outage of 4 s. |
| `catchup`: `resumed_count` | The interruption came up to a poll late, and a download lasts only a few polls. | The harness checks every 10 ms. That narrows the race, but a harness that stalls for the whole download can still miss it. |
| The overload at the gas limit | It omitted its check for a refusal if the generator was over 4 s late. | It then repeats the overload at an eighth of the rate and of the gas limit, and requires the refusal there. In one starved run the full size had a lag of 77 s and no refusal, and the small one 794 refusals. |
| The benchmark with separate roles | Every client retried refusals, which would hide those of a healthy validator. | `clients.retry_group` limits that to the restarted and the paused validator. After its pause of 30 blocks, the latter may rightly be syncing. |

**Left as it is.** `checkMostTerms` still repeats a term that ends for another cause. A stalled host and a missed lie both show as a timeout, so a rule that ignored timeouts would be weaker, and one that failed on them intermittent.

**Starved runs.** Several tests shared 3 cores of a busy host, and a scenario's validators each used a fifth to a half of a core. `catchup` passed 2 of 3 runs; in the third the validator missed only 417 of the required 500 external blocks.
`failover` ran once. Every fault had its evidence, but 2 transactions failed at the kill at 65 s, and the only refusals of the run were those of syncing validators. The costly leader lost its first term for the expected cause in 3 of 3 runs.

**Tests.** `TestLieOfLeadersMayPostponeLaterOnesButNoOtherFault`, `TestScenarioLieWaitsForTheEvidenceOfAnEarlierOne` and `TestResignationIsFoundAlthoughLaterTermsHaveEnded`.

**Still sensitive to an overloaded host.** One CI run at a load average near 180 on 32 cores failed two tests. In the benchmark with separate roles, the validators were not ready within 45 s; they took 23 s at about 140. In `catchup`, the two validators with empty disks voted after 12.5 and 14.7 s, when their snapshots were already installed, so `early_voter_count` was 0. Two later runs had those votes after 1.9 to 2.4 s, and the snapshots after 9.8 s or more. The failed run's logs were not kept, so the cause of the late votes is unknown.
