# One key set the price, and a revoked feed's fee rate stayed

**Found by.** An independent model tester and a model reviewer.

**Symptom.** With default flags the deployer could force any price at once. After a stolen feed was revoked, a release of 100,000 satoshis still paid its fee of 42,600.

**Cause.** A quorum of 1 waived the second account for a forced price. The fee rate had no quorum, and no record of who had set it.

**Fix.** Under a timelock, a forced price always needs a second account. The fee rate is the median of fresh reports, with the price's quorum. A revocation recomputes both without that feed, and disputes a price that has lost its reports. The default quorum is a majority of the feeds, and a public network refuses roles that one key controls.

**Elsewhere.** Renouncing the role has the same effect, or a thief could keep its price that way. `configure`, `grant`, `add-custodian-key` and `upgrade` apply the same refusals. On `regtest` they only warn, because rehearsals use one key.

**Cost.** Every feed needs a source of fee rates. A price costs 2.6% more work.

**Tests.** `TestStolenFeedMovesNeitherThePriceNorTheFeeRate`, `TestSoleFeedsPriceAndFeeRateEndWithItsRole`, `TestAdminThatIsTheSoleFeedCannotForceAPriceUnderATimelock`, `TestPublicNetworkRefusesEachWayForOneKeyToTakeTheFunds`.
