# The proof of a discarded change stopped all restored validators

**Found by** an independent model tester.

**Symptom.** A node that had kept `key.json.epochs/` returned after a restore of the whole network. Every validator exited with `two histories`, and again after each restart.

**Cause.** A valid end that contradicts a node's blocks was always fatal. That is right if the operators restored a network that still runs elsewhere, and the node did not try to tell the two cases apart.

**Fix.** Its links tell them apart, because a handshake proves the peer's key and epoch. The node ignores the end if a quorum of its own epoch is connected, and includes more than n-q validators of the last offered epoch.
An honest validator never returns from a later epoch, so that epoch has then lost more than f validators and has no quorum. Otherwise the node exits as before.
A restored validator postpones the decision until a quorum is connected, because it can neither finalize nor answer before.

**Second find.** Another model tester left a follower running through the restore. Its offer arrived before the first new block, contradicted nothing, and moved the validators into the discarded epoch, where they halted. I had taken that window for a rare one.
Until that block, a restored validator now takes such an end only from a validator that `--absent` did not name, which is how a newer backup arrives. The exception is again an epoch that has a quorum without those validators.

| Rejected | Why |
|---|---|
| Ignore every such end after `resume-from-backup` | A founder that was restored by mistake would run a second history beside the true one, although it has seen the proof. |
| Exit only if the later epoch answers a challenge | A true network that is stalled or cut off gives no answer either. |
| Refuse clients instead of exiting | The validators would still anchor the false history. |

**Elsewhere.** A later change of the restored network reuses the discarded epoch's number. The returning node would then link with its validators, outside the quarantine, and send them its certificates.
So a handshake now covers the epoch's parent payload. That was found by reading, and has `TestHandshakeRefusesAnotherEpochWithTheSameNumber`.

**Remaining.** The validators still exit if the discarded change replaced so many of them that its epoch can run without the restored ones. So does a follower with fewer than q upstreams that asks the returning node for ends.

**Cost.** Nodes of 0.2.0 cannot link with these. No work without such an end. A repeated offer costs no signature check.

**Tests.** `TestDiscardedChangeStopsNoRestoredValidator` runs real processes, which exited without the fix. `TestRestoredValidatorIgnoresAConflictingEndOnlyIfItsLastEpochCannotRun` has both outcomes, and `TestEndBeforeTheFirstBlockAfterARestoreNeedsARestoredSource` the second find.
The tester's script passes in its three variants, one run each.
The second tester's script passes in both variants, and so does that for backups of two epochs.
