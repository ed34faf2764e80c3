# A truncated or missing table made the node exit at every start

**Found by** an independent model tester (operator tools).

**Symptom.** With one table of the state, the blocks or the certificates truncated or deleted, the node exited at every start instead of restoring the store.

**Cause.** Only errors that Pebble marks as corruption counted as damage. Its consistency check does not mark its errors, nor does a missing manifest or format marker.

**Fix.** `kvstore` classifies those as corruption, at a start and in background jobs. Counting every error without an error number was rejected, because a held lock or a newer format is no damage.
Pebble has no error value for a wrong size, so that case matches its text; the test fails if the text changes.

**Same mistake elsewhere.** All five Pebble stores open through the same function.

**Cost.** None.

**Test.** `TestDamageToAnyFileIsHarmlessOrReportedAndSalvaged`.
