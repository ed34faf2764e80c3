# Payouts that a signer had not approved blocked all later ones

**Found by** an independent model tester (lending).

**How it showed.** A signer refused four large payouts after 8 s each, or timed out on one. It was never asked about another user's small payout.

**Cause.** Every round started at the lowest index and had 30 s. A timeout suspended the whole key for a minute.

**Fix.** The account, and within it the payout, for which a signer failed last goes last. A timeout suspends only its payout. Once a key's failures have taken a second, its other payouts wait for the next round.
Concurrent requests were rejected, because a signer may be one device.

**Also checked.** Claims had the same fixed order: see [the lost state's bug](lost-state-stops-claims.md).

**Cost.** While a signer hangs and has several open payouts, each round takes 10 s longer.

**Test.** `TestPayoutThatTheSignerDoesNotApproveDelaysNoOtherForLong` in `internal/lend/custodian` fails without the fix, for a refusal and for a timeout.
