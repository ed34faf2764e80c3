# An executed send failed behind a flood of calls

**Found by** the developers, in the window `all` of `hostile.toml`: 4 and 7 transactions failed in two runs.

**Symptom.** `pin_sendRawTransactionWithProof` returned "the request waited 5s for a worker" for a small transaction that had executed. In the run with a report, only the highest tips were affected.

**Cause.** A proof contains the preceding receipt. The highest tips follow the oldest transactions of a block, and there one of those had up to 2 MB of logs.
A reply of that size was encoded on a read worker as a long task, behind unpaid `eth_call` requests of 5 s from the same address.

**Fix.** The reply to the first send of a transaction is paid for, and the byte budget of a block bounds all such replies. They have their own pool of two workers. Repeated sends are unpaid, and stay with the reads.

**Cost.** Up to two more cores encode receipts while blocks are full of logs.

**Test.** `TestExecutedSendDoesNotWaitForReadWorkers`.
