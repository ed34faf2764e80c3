# A damaged cold file or payload log made the node exit at every start

**Found by** an independent model tester (operator tools), and by a model's review of the documents.

**Symptom.** A node that had to execute a payload of a damaged cold file exited at every start, although its peers held the payload. A damaged payload log did the same, until the operator gave up all its data.

**Cause.** Execution treated the unavailable payload as fatal. The payload log had no repair.

**Fix.** Execution and backfill fetch the payloads of an unreadable file along the hash chain from the next readable one, and the file is written again. Until then the node keeps voting.
A damaged payload log is rebuilt from its intact records and its cold files, with gaps that backfill fills. A lost tail is the same as an old disk. The only validator of a network still exits, because nobody could fill a gap.

**Same mistake elsewhere.** Backfill of blocks retried an unreadable payload file for ever, and now repairs it too. Files of receipts are read only for requests, which get -32002.
A damaged consensus store still ends the process: to vote without its record is the operator's decision.

**Cost.** The rebuild copies the whole log outside the cold directory, and the node is down meanwhile. Its speed on a large log was not measured.

**Tests.** `TestReplayFetchesThePayloadsOfUnreadableColdFiles`, `TestSalvageLeavesAGapOnlyForTheDamagedPayload` and `TestValidatorRepairsThreeDamagedStoresInOneStart`.
