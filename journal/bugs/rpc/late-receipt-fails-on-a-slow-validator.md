# viem and ethers report an error for a transaction that succeeds, on a slow validator (fixed)

**Found by** an independent model tester, on a validator with a lag of 8 s. A nonce gap delayed the transaction by 3 or 7 s, as higher tips would.

**Symptom.** `waitForTransactionReceipt` and `wait` threw "node is syncing" in all four attempts.

**Cause.** A node holds a request for a receipt for 2 s. After a `null`, both clients search for a replacement: ethers reads the nonce at `latest`, and viem reads the transaction and then each full block.
The fetched blocks served none of these, and neither client survives that error. The benchmark's wallets had not shown it.

**Fix.** The fetched blocks answer `eth_getTransactionCount` at `latest`, `eth_getTransactionByHash`, and any block by height or hash. The senders of a full block are recovered at its first request.

**Test.** `TestSlowNodeGivesAWalletTheAnswersOfAFasterPeer`.
