# The price feed reported frozen sources as fresh

**Found by** an independent model reviewer, by reading.

**How it showed.** Sources that kept serving an old price were reported at each heartbeat, with `/healthz` at 200. With two answering sources, one alone lowered the price. A forced or foreign price stayed for up to 10 minutes beside a healthy feed.

**Cause.** The feed read no timestamp, took the lower of two values however far apart, and compared only with its own last report.

**Fix.** A source may name its timestamp, which is compared with the chain's time. Without one, it fails once its value has not changed for `--max-source-age` of the monotonic clock. A median that the missing sources could move by over 2% is not reported. The feed answers each change of the contract's price that deviates from its own, and a lasting difference is a problem.

**Also checked.** Taking the value nearest to the contract's price was rejected, because a liar could then hold the price through a crash. Fee rates stay constant for long and differ between sources, so only their timestamps are checked.

**Cost.** A rehearsal with a fixed price needs `--max-source-age 0`. Two disagreeing feeds under a quorum of 1 overwrite each other in every round.

**Test.** `TestFrozenSourcesAreNotReported`, `TestOneOfTwoAnsweringSourcesCannotMoveThePrice` and `TestForeignPriceIsAnsweredOnceAndBecomesAProblem` in `internal/lend/pricefeed`.
