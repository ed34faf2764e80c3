# `recover-deposits` was slow, fragile, and succeeded without searching

**Found by** an independent model tester (incidents), with real processes.

**How it showed.** With an empty list of accounts it exited with 0. One disconnect ended its search, and each run began again. One binary PSBT, or in 6 of 8 runs one with high-S signatures, stopped all sweeps. It sent 256 transactions for each block, so 100,000 deposits needed 65 hours.

**Cause.** It called the scan once, returned at the first bad file, and read only base64. Package psbt counts the hash type against the 72 bytes of a DER signature, so it refuses half of the high-S ones. The limit of 256 kept the connection's queue from overflowing. The list of accounts was split only at LF.

**Fix.** It fails without accounts or without any deposit. The search retries, and is cached beside the PSBTs. A bad file fails only its own deposit. Signatures are normalized before psbt parses them. Deposits are signed in parallel, in batches that are sent at once. Each peer gets a window of 256 transactions, which pings acknowledge, so what a lost connection swallowed is repeated without waiting for a block.

**Also checked.** The lead that it misses a migration or a surplus that is mined meanwhile was true: it now sweeps the new deposits of each block. The signers and `lend sign-psbt` share the reader of PSBTs. A cache inside the directory of the PSBTs was rejected, because scripts sign every file there. One that is mined after the command has ended needs another run.

**Cost.** None. In one run on 3 cores of a busy machine, with three cold keys and a test peer that disconnected after each 15,000 requests, the first of 100,000 sweeps arrived after 2.8 s and the last after 70 s. Signing and writing the files took that time.

**Test.** The tests of `internal/lend/recovery`, and `TestBinaryPSBTWithALongSignatureIsRead` in `internal/lend/keystore`.
