# Anyone who reached a signer's port could stall payouts

**Found by** an independent model reviewer, by reading.

**How it showed.** A request for an unknown receipt held the signer's only lock while it asked every node. Idle connections could fill the listener. Requests for old, paid payouts counted against the daily limit again.

**Cause.** The port had no authentication, on the ground that a request cannot choose what is signed.

**Fix.** The custodian signs each request and its Bitcoin height with its gas key. `--custodian` names the accepted accounts, and is required off loopback. Receipts are read outside the lock, signatures are cached, and a new connection replaces the oldest of 256 unauthorized ones.

**Also checked.** A shared token was rejected, because one stolen signer would hold it, and the port has no TLS. A dishonest signer can repeat a request at another for 30 Bitcoin blocks, which asks only for a payment that the custodian wanted.

**Cost.** One ECDSA signature and one recovery for each request. Signers on other addresses need the new flag.

**Test.** `TestOnlyACurrentRequestOfACustodianIsServed` and `TestRequestForAnUnknownReceiptDelaysNoPayment` in `internal/lend/signer`.
