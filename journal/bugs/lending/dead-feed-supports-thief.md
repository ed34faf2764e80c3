# A stolen feed and the last report of a dead one kept an old price

**Found by.** An independent model tester (clients).

**Symptom.** One of three feeds stopped, and the market fell from 50,000 to 26,000. The thief of a second feed's key reported 50,000, and borrowed 349,000 DUSD against bitcoin worth 260,000.

**Cause.** A report counted in full for an hour. The dead feed and the thief were the majority, and only an even number of reports could be a dispute.

**Fix.** The reports alone cannot tell this from one thief beside two quiet, honest feeds. Only a new report can. So a report that differs from the median by over 5% disputes the price, unless a quorum has agreed with it since a minute before that report. Running feeds answer a dispute in their next round, and an outvoted feed repeats its report every 15 s. Such a report is deleted once a quorum of later reports agrees with the price, so it cannot undo a move.

| Rejected | Reason |
|---|---|
| Only the deletion | The thief can hold the old price from the start, so that there is no move. |
| Only the dispute | The tester's script still took its loan, because its feed had died seconds earlier. |
| The newest reports of a quorum must agree | One thief could always be the newest, and stop all liquidations. |

**Elsewhere.** The same pair can hold the fee rate at the dead feed's last report for an hour. That was an honest rate, and a child raises a fee that is too low.

**Cost.** One stolen key can dispute the price once a minute, until the other feeds' next round, which takes 3 s by default. So can the first report of a sudden move of 5%. With two fresh reports, a gap of 5% can now be a dispute, instead of 20%. The thief can still hold the price for about a minute after the dead feed's last report.

**Tests.** `TestStolenFeedCannotUseTheLastReportOfADeadFeed`, `TestLastReportOfADeadFeedDisputesNoLaterPrice`. `TestStolenFeedCannotHoldThePriceRightAfterTheLastReportOfADeadFeed` is expected to fail.
