# `eth_getLogs` over cold history timed out at 2,000 blocks

**Found by** an independent model tester (clients).

**Cause.** Each read of a cold record parsed the ZIP directory of its file, with 1,024 entries. A block with a matching log needs two records. 2,048 small records in memory took 1.7 s, and a read has 5 s.

**Fix.** A store keeps the last 8 parsed directories, and the same records take 9 ms. Each read still opens the file and verifies the entry's checksum, so it detects a deleted or replaced file.

**Second cause.** A scan decompresses the receipts and the payload of each matching block, which takes 0.8 ms for a full one even outside cold files. So 50,000 logs, one in each block, cannot fit in 5 s.

**Second fix.** A log query saves its position after 2.5 s, reserves the memory of its matches, and queues for a worker again. It ends only with its range, its limits, a queue timeout or its connection, and gets no more worker time than a sequence of short queries would.
An error that names a shorter range was rejected, because the documented range would still fail. The request was not repeated on a running node with cold files.

**Cost.** About 2 MB of memory for each of the two stores. A client that needs a deadline for a log query must set its own.

**Tests.** `TestScanReadsTheDirectoryOfAFileOnceAndDetectsItsReplacement`, and `TestLogQueryContinuesAfterTheReadTimeout` with slow payload reads.
