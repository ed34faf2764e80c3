# A start without the block store overwrote the state

**Found by** an independent model tester, on real processes. A model's review found three similar steps.

**Symptom.** A pruning sole validator was started once while `derived/chain/blocks` was missing. It replaced the only copy of the state by the genesis state, and then exited.

**Cause.** Opening the chain repaired it before anything had checked that a crash could explain what it found. An empty block store imported the genesis over `state` and deleted a snapshot's `state-N`. An old block store undid up to 1,024 states, and an old state deleted every later block.

**Fix.** The chain reads both heights first. A difference of up to `MaxRewindBlocks` is a crash, and so is a state at height 0 without a block. Anything else is corruption, which leaves both stores as they are, and creates no empty one in place of a missing one.
Package `repair` then moves the chain aside only if it can be recomputed, and otherwise exits.

**Where else I looked.** The payload log, the certificate store and the consensus store delete nothing when they open. The output index can always be recomputed from the external chain.

**Cost.** The state database is opened twice. A node whose state alone is more than 72 blocks old now recomputes its chain or takes a snapshot, where it used to execute only the missing blocks.

**Test.** `TestStoresThatDoNotFitAreReportedAndKept`.
