# `eth_getLogs` over cold history timed out at 2,000 blocks

**Found by** an independent model tester (clients).

**Cause.** Each read of a cold record parsed the ZIP directory of its file, with 1,024 entries. A block with a matching log needs two records. 2,048 small records in memory took 1.7 s, and a read has 5 s.

**Fix.** A store keeps the last 8 parsed directories, and the same records take 9 ms. Each read still opens the file and verifies the entry's checksum, so it detects a deleted or replaced file.

**Second cause.** A scan decompresses the receipts and the payload of each matching block, which takes 0.8 ms for a full one even outside cold files. So 50,000 logs, one in each block, cannot fit in 5 s.

**Failed attempt.** A log query saved its position after 2.5 s, and queued for a worker again. That removed the documented limit of 5 s, and a few such queries held the workers for long reads until others got -32005.
It was in no release, and is undone. The running time is a limit beside those of the range and the result, as in `171c36d`. A query that waits 5 s for a worker still gets -32005. The request was not repeated on a running node with cold files.

**Cost.** About 2 MB of memory for each of the two stores. A query with matches in more than about 6,000 full blocks needs a shorter range.

**Tests.** `TestScanReadsTheDirectoryOfAFileOnceAndDetectsItsReplacement`, and `TestLogQueryEndsAtTheReadTimeout`, which replaces the test of that attempt.
