# A restart disconnected the admitted joiners

**Found by** a model's review of the documents, which told operators to run `check` again.

**Symptom and cause.** The keys that `check` had admitted were only in memory, so a joiner's catch-up stopped when its validators restarted.

**Fix.** They are stored in `epochs/N.guests`, and loaded with the epoch. A damaged file only logs a warning. The previous release ignores the file.

**Not changed.** A follower whose upstream validators are all removed dials every current one, and stops unless one lists its key. Admitting it without that would let a removed operator grant access to the others' nodes.
No fix keeps the promise that a validator serves only the followers that it lists: once the removed nodes stop, only the current validators have new blocks, and none of them may serve this one.
So the commands [now refuse such a change](../operations/change-stops-a-follower.md).

The signatures of an abandoned change [now expire](abandoned-change-stays-valid.md).

**Cost.** One synced write for each `check`.

**Test.** `TestJoinerStaysAdmittedAfterARestart`.
