# The query trace named the wrong outputs, and panicked on `listOutputs`

**Found by** an independent model tester.

**How it showed.** Two `sumStoredSpendable` calls of one block both showed the ids of the second. A `listOutputs` call with a count above 3 ended `replay --trace-queries` with a panic.

**Cause.** The tracer kept the precompile's buffer of ids. The formatter took every `uint8` for a status, and did not descend into lists.

**Fix.** The tracer copies the ids. The formatter recognizes a status by its field's name, and formats the elements of lists.

**Elsewhere.** A call has no other slice, and the interface no other `uint8` in a result.

**Cost.** One copy of the ids for each traced call, only in a replay with that flag.

**Test.** `TestTraceKeepsTheStoredIDsOfEachCall` and `TestTraceFormatsAListOfOutputs` fail without the fix.
