# A slow validator's estimate ignored a receipt of a sender with code

**Found by** an independent model tester.

**How it showed.** An EIP-7702 account whose code had run `CREATE` deployed a contract. The estimate for a call of it was 21,000 instead of 43,105.

**Cause.** The node found a sender's transactions in the fetched blocks by consecutive nonces. Anyone can raise the nonce of an account with code.

**Fix.** For a sender with code, an estimate waits for all fetched blocks.

**Elsewhere.** The other user of that search, the nonce query, already checked for code.

**Cost.** Such senders always wait for execution at a slow validator.

**Test.** `TestSlowNodeEstimatesForASenderWithCodeOnlyAfterAllFetchedBlocks` fails without the fix.
