# Review before the release

A model review, by a model that wrote none of the reviewed code. It covers the [saturated leader](../decisions/saturated-leader.md), and every test that changed between commits 28a1140a and 1dce8d18.
It was done mostly by reading. No network of real processes ran for it.

## The transaction path

| Item | Verdict | Reason |
|---|---|---|
| Encoding of `IsSaturated` | Correct | It is the last optional field, and the decoder rejects a trailing `false`. A payload without the claim keeps its bytes and hash. |
| Rules versions 1 to 3 | Unchanged | `checkWindowFields` rejects the claim below version 4. A payload with a change must equal `NewLastChild`, which never has it. |
| The same result everywhere | Correct | Execution, speculation, replay and followers get their meter from `newBlockBudget`. It and the forecast call `BeginPayload`. The selector uses `BeginBlock`, but never asks whether its block is full. The mean uses integers, and its divisor is at least 1. |
| Lost credits | Harmless | A dropped queue or message delays a credit until the sender's retry, which clears `awaitsCredit`. A credit comes when half of the queued items have been taken for validation, so earlier than the comment in `credit.go` says. |
| Locks | No deadlock | `grantCredits` sends under the receiver's mutex, but `Channel.Send` only queues, and ignores an unknown index. |
| Memory | Bounded | `isQueued` has one key for each queued item. `wasExecuted` now rotates at the first sweep after 5 s. |
| A leader drops late batches | Harmless | Entry nodes never draw the leader as a witness. |
| Paused relays | **A bug, fixed** | [See below](#a-censoring-leader-could-prevent-the-relay). |
| What a false claim gains | **More than documented** | [See below](#a-false-claim-raises-the-base-fee-below-40). |

### A censoring leader could prevent the relay

A wait starts with the relay, and `isExcused` read only the last block. If a witness saw a block with room and a full block in one tick, it relayed nothing, so the block with room never counted.
In the monitor's test harness, 30 pairs of an empty and a full block gave these results:

| Ticks | Relays | Wait | Wait with the fix |
|---|---|---|---|
| One for each block | 3 | 2,025 ms | 2,100 ms |
| One for each pair | 0 | 0 | 2,100 ms |

On a network the leader would have to win that race for every pair, at most witnesses. That was not tried.

Commit 1dce8d18 also reads every block since the witness's last relay. `TestFullBlockDoesNotExcuseABlockWithRoomOfTheSameTick` fails without it.
The reviewer wrote that fix, so it has had no independent review. With it, the tests of `inclusion` and seven simulated cases of censorship, backlogs and saturation passed. A wider run of `test/consensus` reached its timeout of 110 s without a result.
Witnesses may now relay somewhat more at the start of an overload, which was not measured.

### A false claim raises the base fee below 40%

The manual said that a liar raises the base fee from 40% of the rates on. Two effects lower that:

- The fee rises once two thirds of the time is in full blocks, so a liar can leave the other blocks empty.
- The mean divides by the number of unacknowledged blocks, and not by their durations. So the work of a block of 200 ms also fills an empty block of 100 ms.

These are 60 s of `BlockMeter` and `ComputeNextBaseFee` alone. Without the claim, the fee falls in each row.

| Repeated blocks | Load | Full blocks | Factor of the base fee |
|---|---|---|---|
| Three at 40%, one empty | 30% | 75% | 2.8 |
| Four at 40%, one empty | 32% | 80% | 5.3 |
| 200 ms at 40%, then 100 ms empty | 26.7% | 100% | 64 |

Worked out from those, the fee rises from 27% on with equal durations, and from 18% on with both effects. The mission load is 19%. Four full blocks in five excuse an omission, which takes a load of 32% or 21%.
The last row has a mean interval of 150 ms, which is at the limit of the `timeout` complaint. The simulated `FalseSaturation` only sets the field and does not shape its blocks, so its two cases do not cover this.

**This remains open**, and lasts for at most the liar's term. The manual now has these figures. Dividing by the durations would remove the second effect, but the window does not store them.

## Changed tests

| Test | Verdict | Reason |
|---|---|---|
| Overload, c9636473 | **Weaker in one respect** | The old workload skips its check for a refusal if a single send is over 4 s late, and the test does not report the skip. So on a slow machine nothing requires a refusal at the gas limit. The other assertions remain, and the new workload always requires a refusal at the work budget. |
| `countLiveChildren`, c9636473 | Stricter | It also counts a zombie that has threads. |
| Separate roles, 80360b6f | **Weaker in one respect** | The assertions are the same, but `retry_refused` applies at all validators. A transient refusal by a healthy one no longer fails the test. The smoke test still runs without retries. The longer start delay asserts nothing. |
| Catch-up scenario, 91f1006f | As strict | No minimum, bound, time or seed changed, and the replay is longer. The workload did change: the returning validators cannot bypass the slow feed, which the scenario never required. |
| Refused transaction, 42d4f0d4 | As strict | The ordinary assertion requires what the expected failure did, and [the manual](../../docs/reference/errors.md) states it. The behavior is reclassified, not fixed. |
| Moved and paid payout, 42d4f0d4 | As strict | The remaining assertion of `UNPROVEN` implies the removed expected failure. This too is reclassified, not fixed. |
| `rpc/fetched_test.go` | As strict | All four refusals of state reads remain. Each other old refusal is now compared with a fast peer's answer, which a stale answer fails. The estimates that left the wallet test are covered there. |
| The liquidator's order and balance | As strict, with a small gap | It has the same deposit counts, and also requires that idle rounds send nothing. The paused round and the last idle round no longer follow a restart; two other rounds do. |
| Batch of liquidations | As strict | Only the calls changed. |
| `ValidationWait` and the capacity | As strict | It is zero in the old cases, and the new term of `computeCapacity` is then never the minimum for the core counts in use. With the claim disabled, `overload of slow validation` fails, as it should. |
| The simulator's read workers | A justified change of the model | Only late batches use the validation workers, as in `Service.receiveOnChannels`. No property or bound changed. |
| The meter's saturation test, 59021af8 | As strict | It follows the constant from 50 to 40%, and checks both sides of it. |
| Last copy of a branch, af5c2e4d | As strict | Only the setup changed, as [its review](../bugs/operations/last-copy-test-kills-before-execution.md#review) says. |
| Upgrades of stored devnets, 11e77690 | Stricter, apart from the pause | They add superfinality proofs and a changed limit. The contract is now upgraded while paused, so only tests without a devnet upgrade an unpaused one. The new archives were not inspected. |
| Metrics, first anchor, `lend payouts`, SDK | Stricter | They add assertions. The metrics test reads the two pages that replaced its old one. |
| Repair, views, user agent, imports and paths | As strict | They moved or follow a new name. |

The reviewer ran the tests of `protocol`, `mempool`, `ordering` and `transactionpath`, the changed tests of the liquidator and of `rpc`, and the three new simulated cases. All passed. The end-to-end tests and the scenario were only read.
