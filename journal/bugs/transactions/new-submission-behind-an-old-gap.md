# A node that was catching up did not resend new submissions

**Found by** random seed 958 of the simulation: a transaction waited 5 s while blocks had room.

**Cause.** A node resent transactions behind a nonce gap only for 10 s after their sender's last progress. After a pause of 10 s it has seen no progress, and takes every new nonce for a gap. It forwarded such a transaction to the leader that it remembered, and not again to the current one.

**Fix.** The 10 s also run from each submission's own arrival. The [budget for such resends](gapped-retries-fill-the-link.md) bounds the traffic.

**Test.** `TestNewSubmissionBehindAnOldGapReachesANewLeader`.
