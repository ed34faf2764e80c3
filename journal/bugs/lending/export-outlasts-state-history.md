# `lend export` failed on a large loan book

**Found by.** A model that reviewed an earlier fix. It was a known issue.

**Symptom.** 100,000 positions took 85 to 161 s, and nodes keep a state for 100 s by default.

**Cause.** The command compared the whole ledger with the state at one block, and read that state last.

**Fix.** It reads the state first, moves to a later block when the nodes drop one, and remembers the block of each page. The replay of the logs compares each position at that block. Deposits are now compared for each account instead of in total.

**Cost.** The positions and the unspent credits stay in memory. The command still needs the logs of all blocks, because they are the ledger.

**Tests.** `TestExportOutlastsTheStateHistoryWhileTheLoanBookChanges`.
