# A stolen admin shortened the timelock, removed the others or froze deposits

**Found by.** An independent model tester and a model reviewer.

**Symptom.** A thief's change applied after 1.2 delays instead of 2. It could revoke the other admins at once, or order a migration with a fee of 1 satoshi. An operation kept an earlier, shorter delay.

**Cause.** The waits for the guardian's revocation and for the change overlapped. Revoking an admin counted as a reduction of power. A migration's fee had no lower bound.

**Fix.** Revoking another admin, a guardian or a feed that the quorum needs takes the delay, or a second account. Its holder cannot cancel that, or block it by filling the list of operations. Such a delayed revocation, a longer timelock and the upgrade restart every delay. A migration pays at least the lowest fee rate. See [the decision](../../decisions/lend-version-5.md).

**Elsewhere.** A revoked account's operations are canceled, so that they cannot return with the role. A stolen upgrader could lengthen the list of accounts without limit, and no longer can.
The first version of the fix counted the holders of the feed's role. An independent model tester revoked a running feed while another was down, which stopped loans for a delay. Fresh reports now count too (`TestStolenAdminCannotRevokeARunningFeedWhileAnotherIsDown`).

**Cost.** Removing a stolen admin takes two keys. During a rotation, the thief can still charge each old deposit one fee at twice the feeds' rate. A higher rate, which the response to a theft needs, takes another account's pause.

**Tests.** `TestStolenAdminThatRemovesTheGuardianWaitsASecondDelay`, `TestLongerTimelockAppliesToScheduledOperations`, `TestMigrationPaysAtLeastTheLowestFeeRate`, `TestAdminAloneChargesAMigrationAtMostTwiceTheFeedsFeeRate`, `TestStolenUpgraderCannotLengthenTheListOfAccounts`.
