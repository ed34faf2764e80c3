# Two lying nodes made `MultiClient` report a final refusal

**Found by** an independent model tester (clients).

**How it showed.** Two of seven nodes answered every send with "insufficient funds", and submitted it later. 6 of 200 sends ended with that error, and all 6 executed.

**Cause.** A send ended at its second error that was not retryable, whatever the number of validators, and whether the error described the transaction or only the node (4444, HTTP 403).
The error did not say that the transaction could still execute.

**Fix.** After two such errors, the client sends to all remaining nodes at once. It returns a refusal when all have rejected, or when f+1 have called the transaction invalid and each other node has
failed or had at least 3 s. A URL that is listed twice counts once. If the context ends first, the error is retryable and only quotes the refusal.
No number of refusals proves that a signed transaction never executes, so every error of a send, also of a single `Client`, wraps `ErrOutcomeUnknown` and names the hash and nonce.

**Rejected.** Counting f+1 refusals alone: a new client knows only the genesis set's f, followers are not bounded by f, and 50 requests in a row are slow.

**Also checked.** The two copies of the error path, in the loop and after the context's end, now share one function.

**Cost.** An invalid transaction takes one request at every node instead of two in all, and its refusal takes 3 s longer if a node is paused. With fewer than f+1 nodes reachable and one unreachable, it waits for the context.

**Tests.** `TestOneHonestNodeDeliversTheReceiptWhateverTheOthersAnswer` and `TestRefusalIsNotFinalWhileOnlyFaultyNodesMayHaveGivenIt` in `client` fail without the fix.
`TestSendEndsWithAConfirmedErrorABadRouteOrClose` asserted two requests and the bare text; it now asserts one request at each node and the whole new text.
