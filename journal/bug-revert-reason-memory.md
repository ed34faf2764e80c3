# Reverting calls took unbounded memory

Found by an independent model tester (limits). Calls that revert with a reason of 4.9 MB took a validator to 10 GB in 4 s, without funds.

**Cause.** A result was reserved and encoded on a read worker. An error was encoded afterwards, to 39 MB, and reserved only then.

**Fix.** `encodeResult` treats a revert as a result: it reserves eight bytes of JSON for each byte of data, and encodes the error object on the worker. Truncating the reason was rejected, because it changes the message and leaves the hex data unreserved.
The other error texts are fixed, or limited to 512 bytes. Traces already reserve their reasons.

**Cost.** A large revert can get -32005.

**Test.** `TestRevertIsReservedBeforeItLeavesItsWorker` failed without the fix. The tester's script passed once on the fixed programs, on 4 cores.
