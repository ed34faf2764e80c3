# The snapshot route waited for a snapshot that peers refused

**Found by** an independent model tester (core).

**Symptom.** With `route = "snapshot"`, a validator executed nothing for minutes after its third short outage.

**Cause.** Replay was suspended without a limit, and the node had used its quota of snapshots.

**Fix.** Replay resumes once the validators still refuse after 10 s. The search continues.

The first form also counted a refusal by the few selected builders. Two lying ones among them then made a node replay although enough honest ones had not been asked,
which failed `TestValidatorsReturnAtOnceDespiteCorruptAndSlowPeers` once. Only a poll that asked every validator counts now.

**Same mistake elsewhere.** A search that times out and a failed download now resume replay too.

**Cost.** Such a node may catch up by replay.

**Tests.** `TestSnapshotRouteReplaysIfTheValidatorsRefuse`, ~~`TestSnapshotFailsOnlyAfterEveryValidatorWasAskedToBuildIt`~~.

**Current tests.** `TestBuilderThatRefusesIsReplacedAtOnce` and `TestSearchFailsIfTooFewValidatorsHoldTheSnapshot`.
