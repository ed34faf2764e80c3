# A follower with a slow clock refused a transaction on the state of a lagging upstream

**Found by** the model that fixed [final errors for executed sends](../rpc/final-error-for-executed-send.md), as a limit of that fix.

**Symptom.** In a unit test, "insufficient funds" for a sender whose funding was final.

**Cause.** A follower's lease shows only that it has the blocks of its upstream. A block timestamp after the request was to exclude a lagging upstream, but a slow clock makes an old block appear that recent.

**Fix.** The refusal needs a [confirmation](frozen-clocks-keep-lease.md), for which the upstream first reaches the height of a quorum. That compares no clocks. The wait for a later timestamp remains as a second condition.
An upstream of 171c36d checks only its lease, which the order of the upgrade excludes.

**Cost.** The refusal waits for the lag of the upstream.

**Test.** `TestLaggingValidatorAndItsFollowerConfirmOnlyTheHeightOfAQuorum`, on real links. It replaces an expected failure in package `rpc`, whose mock contained the defect. `TestFollowerWithASlowClockAnswersOnlyAtAConfirmedHeight` checks a read and a refusal through RPC. The case was not run on separate processes.

**Later.** [Reads now wait for the voted heights of a quorum](../../decisions/read-confirmation.md), which made the wait for a later timestamp unnecessary.
