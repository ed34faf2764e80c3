# The custodian missed thefts from accounts that it learned of later

**Found by.** A model that reviewed an earlier fix. It was a known issue.

**Symptom.** `/healthz` stayed silent after the theft of an evicted or unclaimed deposit, or of one beyond the spent window, unless the account had been registered before.

**Cause.** The scan watched only registered accounts. For a new one it asked the nodes, which list only unspent outputs.

**Fix.** The custodian also watches each account that ever had a credit, from the new view `listCreditedAccounts`. Any new account schedules a pass over all blocks since the genesis pin, which serves all accounts that are new by then.

| Rejected | Reason |
|---|---|
| Recognizing the custody keys in each witness | It would cover unknown accounts too. But the input's script and amount are not in the block, so a miner could invent a theft with an input that needs no signature. |
| Following the contract's events | Pruning nodes lack them, and unclaimed deposits have none. |

**Elsewhere.** The same pass finds an old deposit whose search a flood of registrations delays without end. It also finds a theft between the pin and the tip, which a search missed.

**Cost.** While accounts keep arriving, the pass takes an eleventh of the custodian's time, and a stranger can keep it running with registrations. The first version failed the health check for ever beside a pruned Bitcoin node, as a reviewer noticed; it now skips the blocks that no peer serves. Its duration was not measured with full blocks. Credited accounts cost a verified read only if one of them is not registered.

**Tests.** `TestTheftIsReportedAlthoughItsAccountWasUnknownAtThatTime`, `TestOutputOfAnUnregisteredBorrowerIsWatchedAndIsClaimedAfterItsRegistration`, `TestHistoryScanClaimsAnOldDepositDuringAFlood`, `TestHistoryScanReadsWhatAPrunedPeerServesAndIsNoProblem`. The tests of the searches pause the pass, or it would find their deposits for them.
