# A fee replacement got `nonce too low` for an unused nonce

**Found by** an independent model tester (record check).

**How it showed.** In a congestion with a rising base fee, wallets replaced their pending transactions. In two runs, 6 of 15 errors `nonce too low: ... is already in a block` named a transaction that never executed.
Stock clients take that text to mean that the nonce is used.

**Cause.** The pool gave this final error if an unexecuted payload held the original. That payload may not be finalized, and execution may leave the transaction out.
The RPC server repeats the check after a later block, but by then the original could be in another payload.

**Fix.** That case is `ErrNonceOrdered`, with the retryable code -32005. The server still repeats the check first, so the usual answer is the true `nonce too low` or an acceptance.
A fee that is too low for a replacement is reported first, because that holds whatever execution decides.

**Also checked.** The other sources of `nonce too low` use executed state.

**Cost.** None measured. Such a replacement needs a retry.

**Tests.** `TestNonceIsTooLowOnlyAfterItsExecution` fails without the fix. `TestFeeBumpReplacesUnlessOrdered` asserted the false error, and now asserts the new one.
The tester's script made about 16,400 replacements afterwards, with no false refusal and none of the new errors.
