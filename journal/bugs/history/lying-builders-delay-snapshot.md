# Lying builders delayed a snapshot

**Symptom.** After the rewrite of the search, the fault `snapshot` of `catchup.toml` took 34 s instead of 9 s. Once it ended by replay, and the run failed with `snapshot_count is 0`.

**Cause.** Two of the four builders corrupted their replies. A third honest one was asked only by chance or after 10 s, and by then the next fault had emptied two honest disks.

**Fix.** The search adds builders at once if too few send a valid reply, or if none is still building and there is no certificate.
The first condition alone was not enough: a corrupt reply often decodes, with a false signature. With it, one run took 9 s and one failed as above.

**Tests.** `TestBuildersAreAddedAtOnceIfTooFewSendAValidReply` and `TestBuildersAreAddedAtOnceIfAllHaveSignedWithoutACertificate`.
