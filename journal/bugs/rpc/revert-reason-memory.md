# Reverting calls took unbounded memory

Found by an independent model tester (limits). Calls that revert with a reason of 4.9 MB took a validator to 10 GB in 4 s, without funds.

**Cause.** A result was reserved and encoded on a read worker. An error was encoded afterwards, to 39 MB, and reserved only then.

**Fix.** `encodeResult` treats a revert as a result: it reserves eight bytes of JSON for each byte of data, and encodes the error object on the worker. Truncating the reason was rejected, because it changes the message and leaves the hex data unreserved.
The other error texts are fixed, or limited to 512 bytes. Traces already reserve their reasons.

On 32 busy cores, that fix alone still grew the node by 4.7 GB. `json.Marshal` grows its buffer by small steps while it escapes, and keeps it in a pool. The reply is now written into one buffer.
One run then peaked at 3.4 GB, and fell to 0.7 GB between peaks; the script allows 4 GiB for garbage. The machine had a load of 190, which delays the collector.

An independent model tester (limits) found that the first such buffer had a capacity of up to four times the length that the budget counts. It now has the exact size.

**Cost.** A large revert can get -32005.

**Test.** `TestRevertIsReservedBeforeItLeavesItsWorker` failed without the fix. `TestRevertAllocatesAtMostItsReservation` fails with `json.Marshal`. The tester's script passed once on the fixed programs, on 4 cores.
