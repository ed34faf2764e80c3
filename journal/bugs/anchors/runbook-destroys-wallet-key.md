# The runbook destroyed a key that controlled coins

Found by a review of the documented promises.

**Symptom.** "Leaked key" overwrote `key.json`, and "Remove a validator" destroyed it, whatever the anchor wallet held.

**Cause.** One seed gives the signing key and the wallet key, and the steps considered only the first.

**Fix.** The steps now spend the old wallet first, and keep a key that controls coins. A [command that withdraws them](../../decisions/anchor-wallet-withdrawal.md) came later.

**Cost.** A retired key with coins has to be kept secret.

**Test.** None: only the runbook changed.
