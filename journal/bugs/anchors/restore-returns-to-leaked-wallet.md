# After a restore, the operator was told to fund the wallet of a leaked key

**Found by** an independent model tester (operator tools).

| Symptom | Cause | Fix |
|---|---|---|
| The backup held the leaked `key.json` and its replacement. After a disk loss, `pinchain init`, `pinchain status` and the alert's runbook all named the leaked key's address for funding. | The wallet always uses `key_file`, and nothing reported that a change had replaced that key. | The status has `keyReplaced`. The command, the log and the dashboard then omit the address, and ask for the switch. `pinchain init` prints no address beside replacement keys. |
| The next `new-key` named `key.json.1` again, so its backup overwrote that of the current key. | The runbook renamed the only file that recorded the number. | The runbook links the file instead. For operators who did rename it, the number also exceeds the current epoch. |

**Rejected.** Switching the wallet with the key would strand its coins, because no command withdraws them, and would stop this validator's anchors until the new one is funded.
A number inside the key file would make `171c36d` refuse that file.

**Not covered.** An operator who creates more keys than there are epochs, and renames the last one against the runbook, gets its number again.

**Cost.** One optional field of `pin_getStatus`. Key numbers need not be consecutive.

**Test.** `replaceLeakedKey`, in the end-to-end test of network changes. Its three new assertions failed without the fix.
