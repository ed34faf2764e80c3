# Headers of an invalid branch kept a restarted node from answering

Found by an independent model tester (external view).

**Symptom.** After a long invalid branch, a node that restarted without an external peer never answered.

**Cause.** A starting node waits until it has indexed the chain that extends its tip. It took any stored headers for that chain, and without a peer the tip is the external genesis block.

**Fix.** It waits only for a chain that a connected peer has announced, up to its first known invalid block.

**Cost.** None.

**Test.** ~~`TestRestartWithoutAPeerIgnoresTheHeadersOfAnotherBranch`~~, which was an expected failure, and `TestPeerChainsHaveOnlyValidBlocksAnnouncedSinceOpen`.

**Later.** [A rule without timeouts](../../decisions/ended-epochs.md) replaced this mechanism and its tests, and closed what it left open.

**Current tests.** `TestRecordPermitsARestartOnlyOnTheSameDiskAndIsNotRenewedByAnswers`.
