# `callTracer` counted reverted logs

Found by an independent model tester (reports). After a caught revert with two logs, the next log had index 2, and 0 in its receipt.

**Cause.** The trace had its own counter, which no revert restored.

**Fix.** The counter is saved at the entry of each frame, and restored if the frame reverts.

**Cost.** None.

**Test.** `TestTraceIndexesLogsWithoutThoseOfRevertedFrames` failed without the fix. The tester's script passed once on the fixed programs, on 4 cores.
