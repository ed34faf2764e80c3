# A slow validator estimates gas on a state before the receipts that it has returned (fixed)

**Found by** an independent model tester, with stock viem and ethers on a validator whose execution a temporary build delayed.

**Symptom.** A wallet deployed a contract, waited for the receipt, and called the contract. The call ran out of gas at 21,510, and needed 43,491.
A lag of 0.5 s was enough. At 2 s, all three calls after the deployment failed for both clients, and paid for their gas.

**Cause.** The receipt came from the [fetched blocks](../../decisions/slow-validators.md), and the estimate from the executed state, in which the address had no code. Only an estimate that failed was repeated on a later state.

**Fix.** An estimate first waits until the node has executed the sender's transactions in the fetched blocks. A sender without any waits for nothing.

| Option | Result |
|---|---|
| Add a margin | None covers a contract that does not exist yet. |
| Wait only if the recipient has no code | It misses a slot that the previous transaction cleared: 21,579 gas against 43,491. |
| Treat it like a failed estimate | That was refused once the lease had ended, from a lag of 5 s on. |
| **Wait for the sender's last block** | Chosen. Each transaction of a sequence then takes the validator's lag: 2.1 s at 2 s, and 13.1 s at 13 s. |

The same test showed that an account that had just been funded could send nothing from a lag of 5 s on. Its estimate fails on the old state, and its nonce is 0, so both needed a lease.
They now wait for the execution of the fetched blocks, which have already confirmed the request.

**Test.** `TestSlowNodeExecutesTheFetchedBlocksOnWhichAWalletCallDependsBeforeItAnswers`.
