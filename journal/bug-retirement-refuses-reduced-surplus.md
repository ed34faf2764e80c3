# A surplus that paid a part of the fee blocked a key's retirement

**Found by** an independent model tester (clients).

**Symptom.** `lend retire-custodian-key` refused permanently after a small liquidation, although its surplus was paid and released.

**Cause.** The guard recognized a surplus only by its full value. If the payee's share cannot pay the fee, the surplus is the only output and pays the rest.

**Fix.** The guard also accepts a deposit whose txid is that of the payment with this single output.

**Cost.** None.

**Still open.** A surplus that the fee reduces below 721 satoshis can be neither claimed nor released, so no deposit records it and the command needs `--force`.
Finding it takes up to 175 verified reads for each small surplus, each a paid transaction, and anyone can create such surpluses. That was not built.

**Tests.** `TestRetirementAcceptsASurplusThatPaidTheFee`, and the expected failure `TestRetirementIgnoresASurplusThatTheFeeMadeTooSmall`.
