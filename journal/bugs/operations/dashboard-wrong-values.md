# The dashboard and `pinchain status` showed wrong heights, badges and texts

**Found by** an independent model tester (dashboard).

| Symptom | Cause | Fix |
|---|---|---|
| Observers that were cut off counted toward "a quorum" at the tip. | Only a tip below the pin was behind, and the pin had stopped with them. | A validator over one block below another on its branch is listed apart. A branch's label has its validators' height if that is below its last header. |
| After a restart without a quorum: block 0, superfinal 0 and the genesis pin. | `pin_getStatus` reports zero until the first certificate, and both printed it. | Both show "unknown". |
| A green badge with a truncated `lend.json`. | Every read error meant "not deployed". | Only a missing file does. Any error changes the badge. |
| A green badge for 10 s while the node was paused. | Only the request's timeout changed it. | It changes after 2 s without a reply. |
| "Not since this node started" after a change of validators; "1 block below the tip" for a pin on another branch; "syncing" without a quorum. | The texts ignored the epoch, the branch and the state. | They use them. |

**Cost.** None. The JSON of `pin_getStatus` is unchanged.

**Tests.** `TestValidatorBelowTheOthersIsNotCountedAtTheirTip`, `TestNodeWithoutACertificateDrawsNoPin`, `TestStatusShowsNoGenesisValuesAfterARestart`, and the browser tests `checkUnknownValues`, `checkMissingReply` and `checkStalledPin`.
