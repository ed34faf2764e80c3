# One signer with a cut-off node stopped all payouts

**Found by** an independent model tester (custody), with real processes.

**How it showed.** Of 3 signers, one had a Bitcoin node that lagged by 8 blocks, and another a cut-off Pinchain node. A release stayed unpaid for over 100 blocks and 10 announcements, while the two working signers reported health.

**Cause.** The cut-off signer answered 410, "cannot prove the announcement". The custodian then replaced the announcement for all signers, before the lagging one saw it superfinal, and so on for ever.

**Fix.** A new announcement replaces nothing. The custodian asks each signer about the same announcement until that signer itself answers 410, and keeps asking while a new one is not superfinal.

**Also checked.** Answering 503 for retryable errors was rejected as the fix: a dishonest signer can send 410, and a node that has lost a certificate for good answers with a retryable error too. A lying node of the custodian can still replace an announcement that is not superfinal yet, but only after every other node has had a round.

**Cost.** While no quorum signs and a signer answers 410, the custodian pays for one announcement in about 12 Bitcoin blocks.

**Test.** `TestSignerThatProvesNothingDoesNotRestartTheWaitOfALaggingOne` in `internal/lend/custodian`.
