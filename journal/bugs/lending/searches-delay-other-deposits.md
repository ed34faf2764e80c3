# Outputs that resemble an earlier surplus delayed other deposits

**Found by** an independent model tester (lending), in the [search for earlier payments](earlier-payment-credited-twice.md).

**Symptom.** Eight outputs below the minimum deposit cost the custodian 281 transactions, and another user's credit took 74 s instead of 19 s.

**Cause.** The contract searches before it checks a claim, and the custodian completed each search before its next claim.

**Fix.** The custodian sends one step of a search in a round. It sends none for a small output whose transaction is no payment, because the claim would be refused anyway.

**Failed.** The first form took a payment whose registration was complete for another transaction, and so dropped a small version that replaces a credit. A second tester found that by reading.

**Cost.** The longest search takes 32 rounds. A claimable output with the value of an earlier surplus still costs the custodian that many transactions, once.

**Tests.** ~~`TestSmallVersionIsClaimedAfterItsSearch`~~ and ~~`TestOutputsThatResembleAnEarlierSurplusDelayNoOtherDeposit`~~.

**Current tests.** `TestFloodOfRegistrationsDelaysNoRecentDepositAndIsAProblem`. A payout now has [one txid](../../decisions/lend-version-4.md), so the versions of a payment and their tests are gone.
