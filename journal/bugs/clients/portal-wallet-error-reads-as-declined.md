# The portal called an executed loan not completed after an error of the wallet

**Found by.** An independent model tester (clients).

**Symptom.** The wallet reported a lost reply as -32000. The page said "Loan not completed", and one more click borrowed again.

**Cause.** After four error codes, viem's `sendTransaction` repeats the request as `wallet_sendTransaction`. The wallet refused that with 4200, which the page took as proof that nothing was sent. A node could also reply 4001 itself, which a wallet may pass on.

**Fix.** The page sends one `eth_sendTransaction` itself. The portal treats a reply with any positive code that nodes do not use as lost, so the wallet gets another node's reply or an unknown outcome. A list of the three codes of EIP-1193 was not enough: a second tester found that viem converts 5000 to 4001.

**Elsewhere.** The cancellation used the same function of viem.

**Cost.** None.

**Tests.** `TestNodeCannotMakeAWalletReportASendAsDeclined`, and "takes no other error of the wallet as a declined request" in `internal/portal/browser/faults.test.ts`.
