# A surplus that paid a part of the fee blocked a key's retirement

**Found by** an independent model tester (clients).

**Symptom.** `lend retire-custodian-key` refused permanently after a small liquidation, although its surplus was paid and released.

**Cause.** The guard recognized a surplus only by its full value. If the payee's share cannot pay the fee, the surplus is the only output and pays the rest.

**Fix.** The guard also accepts a deposit whose txid is that of the payment with this single output.

**Second cause.** A surplus that the fee reduces below 721 satoshis can be neither claimed nor released, so no deposit records it, and the command still needed `--force`.
That stayed open at first, on the wrong estimate of one paid read for each of the 175 possible values.

**Second fix.** The guard computes those 175 txids, and queries them with one `getOutputBatch`. It ignores the surplus if one is pinned.

**Cost.** One more verified read for each paid surplus without a deposit.

**Tests.** `TestRetirementAcceptsASurplusThatPaidTheFee`, `TestRetirementIgnoresASurplusThatTheFeeMadeTooSmall` and `TestRetirementWaitsForAReducedSurplusThatCanBeRecorded`.
