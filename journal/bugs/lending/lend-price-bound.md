# The price fell by a factor of 8 in a minute

**Found by.** An independent model tester (lending).

**Symptom.** 100,000, 50,000, 25,000 and 12,500 were accepted within 41 s.

**Cause.** The bound compared with the last price and the start of a fixed period.

**Fix.** Contract version 3 keeps the lowest and highest replaced price of seven 10-minute intervals, and compares with all that are under an hour old.
Rejected: an exact window with monotonic queues, whose gas for one update has no small bound.

**Elsewhere.** The check that `lend price` makes for version 1 now reads the last price from a verified receipt.

**Cost.** Seven storage reads and one write for each update. A price can bind for up to 70 minutes. Prices from before the upgrade do not bind, except the last.

**Tests.** `TestPriceBoundHoldsInEverySlidingHour`.
