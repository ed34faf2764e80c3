# A backup from before a key replacement made the node exit

Found by an independent model tester (operator).

**Symptom.** Every start ended with `anchor wallet ...: belongs to genesis G and script A, expected G and B`.

**Cause.** The wallet file is a cache, but that of another key was a fatal error.

**Fix.** It is rebuilt like a damaged one. A file of another network or format version is still refused.

**Cost.** One scan of the retained external blocks.

**Test.** `TestWalletFileOfAnotherKeyIsRebuilt`. With the fix disabled, each named test failed. The tester's scenario passes with it.
