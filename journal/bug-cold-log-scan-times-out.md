# `eth_getLogs` over cold history timed out at 2,000 blocks

**Found by** an independent model tester (clients).

**Cause.** Each read of a cold record parsed the ZIP directory of its file, with 1,024 entries. A block with a matching log needs two records. 2,048 small records in memory took 1.7 s, and a read has 5 s.

**Fix.** A store keeps the last 8 parsed directories, and the same records take 9 ms. Each read still opens the file and verifies the entry's checksum, so it detects a deleted or replaced file.

**Limit.** A scan still decompresses the receipts and the payload of each matching block, so a long range of full blocks can exceed the 5 s. The request itself was not repeated on a running node.

**Cost.** About 2 MB of memory for each of the two stores.

**Test.** `TestScanReadsTheDirectoryOfAFileOnceAndDetectsItsReplacement`.
