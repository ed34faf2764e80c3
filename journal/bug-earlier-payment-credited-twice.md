# A payment from before the upgrade was credited twice (partly open)

**Found by.** The model that fixed [the second credit of a surplus](bug-surplus-credited-twice.md), as a limit of that fix.

**Symptom.** Two versions of a payment were signed under contract version 2, and one was credited. After `lend upgrade`, a deep reorg pinned the other, and its claim was a second credit.

**Cause.** The custodian registered a version only before it signed it, and the contract skipped the registration of a credited output.

**Fix.** A registration now gives the share's credit to an output that is already credited, or to its last successor. Payments of that output keep their shares, whichever is registered first.
Once a node reports version 3, the custodian registers, for each existing payout, the mined payment and that of every fee of its policy. It also registers what it signed under an older contract, and each mined payment that it did not sign.
It claims nothing in a round in which that failed.

**Still open.** A version whose fee is outside the current policy is unknown until the custodian scans it. If someone claims it first, or any version before the custodian has run after the upgrade, it is a second credit.

| Rejected | Reason |
|---|---|
| Recognizing the version in `claimDeposit` | The precompile does not show the inputs of a transaction. A surplus has the same value for every fee, and hashing 50,000 fees exceeds the gas of a transaction (estimated). |
| Refusing such a claim without its raw transaction | Programs of 171c36d could no longer claim a surplus, or a deposit of the same value. |
| Registering every fee | Two storage slots for each of 50,000 fees, for each payout. |
| Merging two credits afterwards | A borrower could take a loan against the second, and then have it paid out by the copy of a release. |

**Cost.** About nine registered versions for each earlier payout with a surplus or a P2WSH payee, at 64 in a round, and one external block. A lost state file repeats the registrations. Each round reads the contract's version.

**Tests.** `TestVersionsThatWereSignedBeforeTheUpgradeAreCreditedOnce` and `TestRegistrationLinksACreditOfVersion2`. `TestUnknownVersionThatIsClaimedBeforeTheCustodianSeesItIsCreditedOnce` is expected to fail.
