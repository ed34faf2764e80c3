# Garbage could double the memory of RPC

**Found by** an independent model tester (RPC), as a lead: calls whose replies were not read took a node to 1.9 GB, with a budget of 1 GiB.

**Cause.** The budget holds for live memory. In floods of up to 15,000 connections with unread replies of 1 to 39 MB, the live heap of an otherwise empty validator was 270 to 520 MB.
The collector lets garbage add as much again, so the process peaked at 677 to 1,025 MiB. By calculation, a full budget gives 2 GiB. The 1.9 GB did not repeat; the limit of open files allowed only 5,000 accepted connections.

**Fix.** The node lowers `GOGC` so that the garbage for the budget's live bytes gets at most half of the unused budget. Nothing changes until a third of the budget is in use.

**Result.** With replies of 1 MB, collections started at 600 to 690 MB instead of 750 to 820. The peak fell only from 969 to 952 MiB, in one run each, because that flood uses little over a third of the budget.

**Limit.** `GOGC` stays at least 25, so garbage can exceed the budget by a quarter if all of its three parts are full. That case was not run.

**Cost.** Up to four times the collector's work while the budget is nearly full.

**Tests.** `TestGarbageGetsHalfOfTheUnusedHeapBudget` and `TestRelaxedCollectorYieldsToTheReservedPageCache`.
