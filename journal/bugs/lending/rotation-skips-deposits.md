# A key rotation skipped deposits for good

**Found by** an independent model tester (lending).

**How it showed.** A deposit to the new key's address was mined between `add-custodian-key` and the custodian's restart. It was never claimed.

**Cause.** Only a change of the accounts repeated the search, although the scripts depend on the keys too.

**Fix.** The state holds the number of keys. When it rises, the custodian searches back to the genesis pin, newest first, 144 blocks in a round, and resumes after a restart.
A search of 144 blocks was rejected, because the restart may be later. An old state file of a deployment with several keys causes one search, which finds the deposits that were skipped.

**Also checked.** The other inputs of a script are the chain ID and the contract. A state file with other values is refused.

**Cost.** Each rotation downloads the external blocks since the genesis pin. With only pruned peers, `/healthz` reports that the search fails.

**Test.** `TestDepositsToANewKeyAreClaimedHoweverLateTheCustodianLearnsOfIt` in `internal/lend/custodian` fails without the fix.
