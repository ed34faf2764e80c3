# A test liar told no lie about proposals after a network change

**Found by** the first run of `mission-faults-one-machine.toml`, with 7 validators, 25 transactions a second and a small dataset. The bug is in `pinbench`, not in the node.

**Symptom.** Every promise held, but five faults after the key replacement had no evidence: the leader never equivocated, and never withheld, delayed or corrupted a proposal.

**Cause.** The liar remembered a payload by its chain height, and looked it up by the height in the consensus header, which counts from the start of the epoch.

**Fix.** It converts the height. In a run of one minute with a key replacement, all five lies were then told.

**Test.** The evidence of `lying-proposals` in that scenario. CI does not run it.

**The run's other failures.** It has not been repeated.

- Two liars proposed 7 junk payloads, and the scenario requires 10. It expects five consecutive liars, which needs 16 validators.
- 64 hostile wallets sent too rarely to observe their nonces. The light form now has 4 wallets.
- Without a bound in the light form, one region had a p99 of 35 s beside the censoring liars. Its only entry validator forged receipts, and the generator leaves a region only when no validator there serves.
