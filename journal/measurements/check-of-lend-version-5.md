# Check of Dolmen Lend with contract version 5

A model ran these checks on real processes, on 2 cores of a shared 32-core VM whose load average was often above 150. It also wrote the last fixes, so this is no independent review.

## The testers' scripts

All 27 scripts about custody, incidents and the manual's responses pass, and so do 17 of earlier releases about lending, and 7 about its commands and the portal. Three further ones about lending no longer fit the product, and were not run.
One run failed because the deployment timed out on the busy host, and nine because a concurrent test held their ports. Each passed at its second run. Most ran before the last fixes of the liquidator, the portal and the revocation of feeds; the upgrade and two scripts of the liquidator ran again afterward.

Four scripts needed an adaptation, because `mint` now waits for the timelock. Each copy shows its bug with release 0.2.0.

| Script | Change |
|---|---|
| `custody/liquidator-refused-without-bonus`, `custody/unpause-liquidates-before-claim`, `incidents/liquidator-overestimates-repayment` | It deploys without a timelock. Unchanged, the second one passes too, but its liquidator then has no tokens. |
| `manual/revoked-pauser-leaves-pause` | It repeats `mint` after the delay, and waits 7 s for the grace period after the pause. The delay is 20 s. |

## Upgrade from 0.2.0

The programs of 0.2.0 ran 4 validators, 3 signers, the custodian and 3 feeds. The deployment had three loans, a vault with two lenders, a paid release, and an open release and seizure. It was upgraded by the changelog's steps, up to rules version 5.

- The positions and token balances were unchanged, and `reconcile` agreed with both payouts still open.
- They were then paid, and the surplus was claimed. A repayment, a loan, a redemption and a release succeeded.
- `reconcile` and `export` exited with 0, all seven services were healthy, and `mint` and `withdraw-gas` waited for the timelock.

## Sweep of 100,000 deposits

`recover-deposits` had three cold keys, and a mock peer that disconnected after each 7,000 transactions. The first sweep arrived after 2 s and the last after 102 s, through 14 disconnects and before any block. It sent 100,352 messages, and exited with 0 once all were mined.
So signing and writing the files set the rate, about 1,000 a second, and not the peer. A Bitcoin block holds about 4,500 such sweeps.

A surplus or a migration that is mined in place of a sweep is swept in the same run, if the deployment record has its key version: `TestSurplusAndMigrationToANewerKeyAreSweptIfTheyWinTheRace`.

## Work of the mission's transactions

`TestMixOfTheMissionCostsAtMostThreePercentMoreWorkThanInVersion4` measures units of the work meter for one transaction in its own block, on positions of 5 deposits, without a vault or a price quorum.

| | Check | Borrow | Repay | Claim | Audit of 10 | Liquidate | Price |
|---|---|---|---|---|---|---|---|
| Version 4 | 15,195 | 20,027 | 17,843 | 19,236 | 22,880 | 30,461 | 17,926 |
| Version 5 | 15,192 | 20,066 | 17,833 | 19,241 | 22,846 | 30,537 | 18,848 |
| Share, % | 30 | 25 | 20 | 10 | 4 | 0.8 | 0.2 |

The mix costs under 0.1% more. The price alone costs 5% more. It is a feed's first report, which also stores the feed that set the price.
