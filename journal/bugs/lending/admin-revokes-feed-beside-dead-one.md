# A stolen admin revoked a running feed soon after another had stopped

**Found by.** An independent model tester (clients).

**Symptom.** The revocation applied at once. The price then stayed disputed through a crash, and no loan could be liquidated.

**Cause.** A feed counted as spare while a quorum of others had fresh reports. The report of a stopped feed is fresh for an hour.

**Fix.** The contract cannot tell a stopped feed from a quiet one, so every feed with a fresh report is protected.

**Cost.** The immediate revocation of a stolen feed needs an admin and a guardian, or two admins.

**Tests.** `TestStolenAdminCannotRevokeARunningFeedWhileAnotherIsDown`. Three other tests of stolen keys now expect the second account.
