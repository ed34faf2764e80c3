# One borrower could use up the daily limit

**Found by** an independent model reviewer, by reading.

**How it showed.** A borrower's own releases could reach the signers' limit, or its small payouts the custodian's limit of fees. Every other payout then waited for 24 hours.

**Cause.** The ledger had one total, and served whoever came first.

**Fix.** One account may use nine tenths of what the other accounts have left.

**Also checked.** Exempting the first payment of an account would let one deposit of exactly the limit stop the others. Offsetting the day's new deposits would raise what a malicious upgrade can take. Accounts are free, so k accounts that together own the limit still leave only 10^-k of it. No share can prevent that while the total is bounded, and the signer then reports `refused by the daily limit`.

**Cost.** The largest payment is nine tenths of the limit, instead of all of it. Three tests whose limit equalled one payment got a limit that admits the same payments and refuses the same ones.

**Test.** `TestOneAccountCannotUseUpTheLimit` and `TestLedgerAgreesWithANaiveSumAcrossRestarts` in `internal/lend/spending`.
