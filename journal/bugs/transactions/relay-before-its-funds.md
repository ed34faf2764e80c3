# A relay that arrived before its funds waited for the next sweep

## Problem

A witness can execute a transfer before the leader does, and then relay a transaction that this transfer funds. The leader keeps such a relay. The rebuilt pool read a blocked
sender again only in its sweep, once a second, while witnesses complain after 650 ms. So an entry node that timed a late transaction could make honest witnesses blame an honest leader.

The old pool read such a sender promptly. Its test, ~~`TestRelayThatArrivesBeforeTheLeaderSeesItsFundsDoesNotFrameIt`~~, was deleted without a replacement. A review of the deleted tests found that.

## Fix

After each block, the pool reads again every account that blocks a late entry. `MaxSenderReads` bounds those reads, as it does for the sweep.
`TestLeaderProposesARelayInTheBlockAfterItsFundsArrive` fails without the fix. It shows the leader's delay; the complaint follows from the constants and was not reproduced.

## Remaining

A lying validator could make those reads cost 1,024 a block. [They now have a payer](liars-take-the-validation.md).
