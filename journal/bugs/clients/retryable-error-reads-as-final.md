# viem and ethers reported "insufficient funds" for a funded account

**Found by** an independent model tester, through a follower whose only validator was paused.

**Cause.** A node that cannot confirm its state returns a retryable error, which quoted the unconfirmed refusal. Both libraries classify a send's error by its text, whatever its code.

**The same mistake elsewhere.** Code 4 quoted the reason for which execution had skipped a transaction, and code -32005 said `nonce too high`.

**Fix.** Every retryable error of a send passes one function, which rewords the phrases that the two libraries match. The cause stays readable.

**Cost.** A program that looked for those phrases in a retryable error must use the code.

**Test.** `TestRetryableErrorOfASendDoesNotReadAsAFinalOne`.
