# Lenders could leave until the next sweep after a theft

**Found by.** A model that reviewed an earlier fix. It was a known issue.

**Symptom.** The vault refuses redemptions only once someone has audited the victim's position. The custodian knew of the theft, but audited after its next sweep, which pauses for ten times its own duration: about 10 minutes with a million deposits.

**Cause.** Only the sweep named the accounts to audit.

**Fix.** The custodian looks up the account of each theft when the pin reaches it, and audits it in that round.

**Still open.** Everyone sees a theft 3 Bitcoin blocks before the pin does, and a crash before the feeds report it. No contract that pays a redemption at once can use that knowledge.

| Option | Why not |
|---|---|
| Check the whole book again at each new pin | It closes only the seconds between the pin and the audit. The first redemption after each Bitcoin block would pay for the book: about 1,400 transactions of up to 13 million gas for a million deposits. |
| Let the custodian close the vault | One hot key could then freeze the lenders' funds. |
| Pay redemptions after a delay, at the later value | It would work, but it is no longer ERC-4626, and a deployed vault cannot be upgraded. |

**Cost.** One read for each theft.

**Tests.** `TestPositionIsAuditedInTheFirstRoundAfterThePinReachesItsTheft`. `TestLenderCannotRedeemAfterATheftThatThePinHasNotReached` is expected to fail.
