# A rise of the mempool minimum stopped anchoring, and dust slowed it

**Found by** an independent model tester, with mock peers.

**Symptoms.** Miners required 60 sat/vB, and the peers' `feefilter` rose to 40. No anchor was mined in 100 blocks, full wallets were logged as empty, and a restart changed nothing.
Separately, with 60 outputs of 546 satoshis in each wallet, 22 of 80 blocks had an anchor instead of 68.

**Cause.** A replacement's fee came from the previous fee alone: at most twice that. Below the peers' minimum, the publisher took this for a lack of funds and signed nothing, so the fee never rose.
And all fees were amounts for an anchor with one input. The estimate skipped every other anchor, while the oldest coin, however small, forced a second input.

**Rule.** Every version pays at least the current base *rate*, for its actual inputs. Only a wallet that cannot pay the minimum signs nothing.

| Trigger | Before | After |
|---|---|---|
| The filter rises above twice the pending fee: 1, 4 and 16 validators, at 20 and 40 sat/vB | 4 of 6 cases skip turns, and 2 of those have no anchor in 16 blocks | An anchor within 7 blocks |
| The same without a filter, as behind btcd or `forcerelay` | Within 7 blocks | Within 7 blocks |
| The operator raises `min_fee_rate` while an anchor is pending | Nothing is signed | An anchor within 2 blocks |
| Other validators have found a higher rate | A turn is spent on twice the old fee | The base fee |
| A replacement has several inputs | Its doubled fee is scaled for the inputs again (by reading) | It doubles |
| A junk anchor at almost no fee, which a child pays for | The sampled rate is 0.004 sat/vB instead of 2 | An anchor whose change is spent in its own block is not sampled |

Blocks with an anchor, of 40, when miners require 20 sat/vB (`TestSmallCoinsDoNotSlowAnchoring`, a seeded simulation):

| Each wallet holds | Before | After |
|---|---|---|
| One large coin | 34 | 34 |
| That and 60 coins of 546 satoshis | 20 | 34 |
| That and 60 coins of 1,500 | 39 | 34 |
| 200 coins of 4,000 | 8, at a mean fee of 26,308 | 32, at 9,069 |

| Rejected | Why |
|---|---|
| Raise a replacement only to the peers' minimum | It is one line and ends the halt, but leaves the last three triggers. |
| Skip only coins below the cost of their input | Slightly larger coins still add an input, which lowers the highest rate that `max_fee` buys by a quarter. |
| Double from the highest earlier version instead of the last (on paper) | A former escalator would then wait until it may jump straight to `max_fee`. |

**A wrong guess.** The first test for the fourth trigger, a simulation of 16 validators, also passed on the old code. The test now sets the estimate directly.

**Cost.** Small coins stay in a wallet while a large one exists, and each costs one lookup for every external block. The sample is no longer limited to 16 anchors, because junk could fill it; a block's size bounds its lookups.

**What remains.** A market above `max_fee` stops anchoring, as that setting says. An escalator with too few funds delays the next one by its term, like a faulty one. A restarted validator finds the market rate again by doubling.

**Where else I looked.** The custodian had the opposite mistake: it derived a replacement from the filter and not from its last fee. The withdrawal command takes the higher of both.
Both programs paid exactly the filter; see [transaction relay](../../decisions/transaction-relay.md).

**Tests.** `feespike_test.go` in `anchoring`, with a property test over random fee changes, and the tests of replacements and junk anchors in `publisher`.
