# `status` of a removed validator said that its wallet was empty

**Found by** an independent model tester (the operator's tools).

**Symptom.** After `--remove`, `pinchain status` printed "0 satoshis" for a wallet of about 1 BTC, at the step before the manual has the key destroyed.

**Cause.** A follower runs no anchor publisher, and the command printed the empty status as a known balance.

**Fix.** On a follower the row says that the balance is unknown, and names `withdraw-anchor-wallet`.

**Same mistake elsewhere.** The dashboard shows the wallet only for a validator. `pin_getStatus` marks the case with an empty address. The gauge `anchor_wallet_satoshis` is still 0 on a follower.

**Cost.** None.

**Test.** `TestStatusShowsNoGenesisValuesAfterARestart`.
