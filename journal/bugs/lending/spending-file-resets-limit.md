# A zeroed file or a step of the clock reset the daily limit

**Found by** an independent model tester (custody), with real processes. A model reviewer found the clock step by reading.

**How it showed.** A signer with a limit of 1.5 signed 1 coin, had its `spending` file zeroed, started without a warning, and signed another coin. A step of the system clock by 24 hours erased the total too, for good.

**Cause.** Everything after the last newline counted as a torn write, and no line had a checksum. Ages were differences of the system clock.

**Fix.** A header holds the length and the checksum of the confirmed lines, and is updated after each line is synced. A charge expires after 24 hours of the monotonic clock, or when the median time of the scanned Bitcoin tip is 24 hours past it. Files of 0.2.0 are read, and converted at the next charge.

**Also checked.** Replacing the whole file at each charge would write about 20 GB for the 18,500 payments of one crash. The custodian's fee ledger is the same code. Its `stale pin` alarm compared the chain's time with the system clock: it now uses the node's last block, plus the monotonic time without a newer one. The other ages of both services were monotonic already. A file of 0.2.0 that is truncated after its first line cannot be detected.

**Cost.** Two synchronous writes for each charge, instead of one. After a restart a charge counts about an hour longer.

**Test.** `TestEveryTruncatedZeroedOrAlteredFileIsRefused` and `TestNoStepOfTheSystemClockChangesWhenAChargeExpires` in `internal/lend/spending`, and `TestAgeOfThePinIsMeasuredWithTheChainsTime` in `internal/lend/custodian`.
