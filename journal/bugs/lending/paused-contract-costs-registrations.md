# A paused contract cost the custodian two transactions in each round

**Found by.** An independent model tester (lending fixes), as a lead that a test confirmed.

**Symptom.** With a paused contract of version 2 and an unclaimed surplus, the custodian spent gas in every round.

**Cause.** Below version 3 a registration never completes, so each attempt to claim repeats its two verified reads. They preceded the claim, which a pause or a stale pin refuses for any length of time.

**Fix.** A call without a transaction checks for both first. A node that lies about them delays the claim only in its own rounds, as it could before.

**Cost.** One `eth_call` for each attempt to claim an output whose transaction has the form of a payment.

**Test.** ~~`TestPausedContractCostsNoRegistrations`~~.

**Current tests.** `TestBacklogIsClaimedInBatchesThatAPauseDoesNotWaste`. A payout now has [one txid](../../decisions/lend-version-4.md), so the versions of a payment and their tests are gone.
