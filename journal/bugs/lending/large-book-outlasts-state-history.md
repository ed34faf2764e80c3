# Queries of a large loan book outlasted the state history

**Found by.** A model reviewer, by reading.

**Symptom.** `positions`, `keys` and `reconcile` failed once a read took longer than the 100 s for which nodes keep a state.

**Cause.** All pages were read at one height.

**Fix.** After a failed read, these commands test whether the nodes still have that state, and otherwise continue at a later height. They read the payouts after the positions, so no deposit is missed.

**Elsewhere.** `payouts`, `accounts` and `find` do the same. `migrate` uses verified reads, which have no such limit. `export` compares totals at one height, and still needs archive nodes.

**Cost.** The totals of such a query mix two states.

**Tests.** `TestQueryOfTheLoanBookOutlastsTheStateHistory`.
