# Judging each lie by a single term

## Problem

`TestHonestValidatorsTolerateEachLie` repeated a term with an unexpected outcome until most terms were right. A validator complains 200 ms after a missed proposal, so
a busy machine ends terms by itself. But the repetition also excused timeouts that a lie causes: a liar that removed an honest leader in 4 of 5 terms passed in 6% of the runs.

## Options

| Option | Result |
|---|---|
| Allow no repetition | With four networks on 5 cores, 26 of 27 terms were right, which fails about two runs in three. |
| Repeat only after a measured stall | Tried earlier: a probe lost 6 ms in a term that a timeout ended. Counting the kernel's run-queue delay instead would excuse every term on a slow host, which is the old test. Not built. |
| A longer `block_interval` | The margins of 200 and 400 ms are absolute, so they stay. |
| Wider margins, and no repetition | Chosen. |

The new setting `consensus.extra_timeout` lengthens the timeouts and the inclusion deadline. Networks with round trips above 150 ms need it too. The test sets 1.2 s, which
makes the two margins four times as wide, and the inclusion deadline 1.85 s. The liars keep the delays that they compute from the default limits.

## What the repetition had hidden

- `twins` ended by `resigned` on all three honest validators, not by `invalid`. A twin resigns when it sees the other's notarization, which can precede every voter's proof. That is the documented
  behavior, so the test accepts both causes. It still requires the log of conflicting votes.
- Once no cause at all was found. The test read only the start of the very next term, at once. It now waits for the first later term of every honest validator. Whether that term had been skipped, or was logged late, is unknown.
- `withheld_shards` and `padded_payloads` ended a term by `timeout` even with the wider margins, with four networks on 4 cores. The test has always allowed that.

## Runs and cost

All four networks ran at once on 4 cores, a third of what the test reserves.

| Run | Beside it | Result |
|---|---|---|
| 1 | Compilation | Three lists passed. `twins` failed as above. |
| 2 | Race tests and the linter | One list passed. One found no cause, as above. In one, another program took the liar's port. In one, the pin had a reorg of depth 1, which the test forbids. |
| 3, the final form | Two benchmark tests | All passed, in 115 to 184 s for each list. |

The reorg of run 2 needs an external branch of 4 blocks. A starved simulator node that kept mining would explain it, but that was not confirmed, and the check is unchanged.

The cost: this test no longer runs on the default timeouts, and does not see a lie that delays blocks by less than the extra time. `test/consensus`, `failover.toml` and `lying-leaders.toml` run on the defaults.

## Rejected

An independent review found the new test less strict, and both it and `consensus.extra_timeout` were reverted. The limits under test had grown by up to 1.2 s,
so a lie that delays an honest leader by 0.2 to 0.6 s in every term, which always failed the old test, always passed the new one. The liars also kept computing their delays from the default limits.
The repetition of terms therefore remains. A wrong term now needs two further right ones, which makes the test about as strict as a single term for a fault that shows in most terms.
