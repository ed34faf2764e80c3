# `eth_estimateGas` was too low for a delegated sender

Found by an independent model tester (execution). The estimate was 6 gas too low, so the transaction failed and paid its whole limit.

**Cause.** A simulation skipped the check of the sender's code. A transaction loads that code, which is metered.

**Fix.** A simulation runs the check for a delegated sender. The other skipped checks, of the nonce and the gas cap, do no metered work.

**Cost.** One account read for each call.

**Test.** `TestEstimateCoversTheCodeOfADelegatedSender` failed without the fix. The tester's script passed once on the fixed programs, on 4 cores.
