# A validator adopted the votes in another validator's backup

**Found by** an independent model tester, on real processes.

**Symptom.** After all validators were restored from one backup, or one from a peer's and the leader then crashed, no block followed, and no log named a cause.

**Cause.** A start took every vote in the consensus store as its own. The backup had a complaint about the current leader, so each validator believed that it had complained, and resent a signature that no peer accepted.

**Fix.** A start ignores a logged vote that does not verify under its key. That forgets no own vote. Votes below the finalized view affect nothing, and are not checked.

**Where else I looked.** Votes that peers return in a poll were already verified. The certificates and blocks in a log belong to no key.

**Cost.** One pairing for each vote from the finalized view on, which is about ten at a start.

**Tests.** `TestVotesOfAnotherKeyInTheLogAreIgnored` and `TestRandomRestores`.
