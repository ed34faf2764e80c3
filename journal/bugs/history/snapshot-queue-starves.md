# Faulty validators could keep every fresh snapshot from being built

**Found by** a model's reading of the code; confirmed only by a package test.

**Symptom and cause.** The quota of builds is for each peer, but all share one core and one queue. Within their quotas, 49 validators can request about twice what that core hashes at 40 million outputs. Each snapshot would be too old once its turn came, and unbuilt ones never expired.

**Fix.** The highest requested snapshot is built first, and an unbuilt one expires like any other. There is no cost.

**Limit.** Under such an attack each validator still builds only about every second height, so f+1 matching signatures may take several heights. That was not measured. Replay continues meanwhile.

**Test.** ~~`TestHighestSnapshotIsBuiltFirstAndAnUnbuiltOneExpires`~~.

**Current tests.** `TestBuildsAlternateBetweenTheHighestAndTheEarliest`.
