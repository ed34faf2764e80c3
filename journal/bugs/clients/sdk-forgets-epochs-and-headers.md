# The SDK forgot ended epochs and downloaded headers

**Found by** an independent model reviewer, in the journal and the manual.

**Symptom.** Unless the application stored a checkpoint, each run accepted a receipt that retired keys had forged. Each attempt at an old receipt downloaded its epoch's headers from the start.

**Cause.** The verifier had no store, and the descent kept its position in local variables.

**Fix.** `receiptActions` loads and stores the verified epochs by default, in a file or in `localStorage`, and verifies them when it loads them. The portal's own store is deleted. The verifier keeps the hash at each page of 1,000 headers, as the Go client does.

**Cost.** A file in the user's state directory once a network has a second epoch, and two signature checks for each epoch at the start. A client's first contact is still [unprotected](../../decisions/ended-epochs.md).

**Tests.** "remembers an ended epoch in the next run by default" and "continues an interrupted download of headers" in `sdk/test/verifier.test.ts`.
