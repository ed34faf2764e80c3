# One record proves that a consensus store is current

## Problem

A validator decided whether it had lost votes from four flags, two marker files and the content of its disk. Independent model testers lost verified receipts in three ways:

| Fault | Result |
|---|---|
| A founder is restored from before the network grew, and is cut off | It ran epoch 0 alone. The true chain lacked 11 of 11 receipts. |
| A sole validator keeps only its key | It began a second chain. |
| A validator is restored from files, beside one liar and a partition | It voted twice, and the chain forked. |

Three earlier entries called these unfixable, because a restored node receives the same messages as a restarted one. The proofs assumed that it also reads the same disk. That is true after a block-level snapshot, and false after a copy:
the filesystem gives each new file an identity that no copy tool preserves.

## Rule

A validator without a valid record has lost votes. It replies to no poll and does not count itself, until n-q+f+1 others have replied. If too few exist, it waits for an operator's command.
Two exceptions are gone: that a poll without a notarization shows a new epoch, and that the threshold is at most n, which exempted a sole validator.

The record is a directory that holds its own inode number and birth time, and has the epoch and the store's write count in its name. [Storage](../../docs/operate/storage.md#the-continuity-record) lists what keeps and what loses it.
A permission is a record with count 0. The first write renames it, so it needs no state of its own, and a backup of it is a copy like any other.

## Options

| Option | Why not |
|---|---|
| The ctime of a file that never changes, as the marker of an unused key had | `chown -R` and a container's relabeling change it, so a reboot would need an operator. `rsync -a` into the existing directory skips the unchanged file, and rolls the store back unnoticed. |
| A new file at each start | A backup from the last run has the current name, so a restore in place passes. |
| A counter in a file's content | A restore rolls it back with the store. A name differs: restoring an earlier name must create a file. |
| A synced counter | A second fsync for each vote. An unsynced rename is enough, because a store that is ahead of its record is accepted. |
| The record beside the key only | Keys are mounted read-only, or decrypted into a tmpfs at each boot. |
| The record in the data directory only | It misses a return to an earlier data directory, and an edit of `data_directory` after `pinchain init` would lose the proof of an unused key. So a link beside the key is used where it can be written. |
| `statefile` for the record | The content depends on the inode of the file that is being written. A damaged record reads as a copy, so a checksum adds nothing. |
| A permission that covers later epochs | An operator who does not know of a change would also certify an empty store of the next epoch, in which the key has voted. |
| A devnet that permits its own copies | It would hide a rollback from its user. It refuses to start and names the command instead. |

`HasCompleteLog` stays. It is a quorum's statement that the epoch began after this process did, not a guess about the disk, and it also holds after a snapshot.

## Wrong guesses

- The record was first a regular file, which a backup of hard links [preserved](../measurements/attempts-to-break-the-restore-and-read-rules.md).
- I expected the sole validator's restart to be unaffected. `TestRandomEpochs` halted in many seeds: the replay of its own logged vote completed a certificate before the vote counted as logged, so it reported lost votes.
  The cap on the threshold had hidden that.
- To adopt a node that an earlier release had stopped between two epochs, I opened the previous epoch's store. At a key replacement that store is still open, and the node exited. Only the first engine of a process looks there now.
- Permitted backups of different ages expose each other through certificates, and would wait again. So a permitted start ignores that evidence.

## Cost

- One rename for each write of the log: 26 µs on ext4, in a loop without the store, on a host whose CPUs were 65% busy with other work. The effect on receipt latency was not measured.
- With 4 validators, two lost or restored disks stop blocks until an operator acts, even if all four run. Before, they counted each other's replies.
- A restore of all validators, or a move of their directories to other filesystems at once, needs `resume-from-backup`. One at a time needs nothing.
- A new network needs `start-new-chain` unless a quorum of its keys are unused where they were generated. That includes read-only keys, keys of an earlier release, and a second genesis for the same keys.

## What remains

- A snapshot of a block device, filesystem or virtual machine keeps the record, as does an original whose copy has run elsewhere. There the earlier proof holds, and the validator counts against f.
- The first start of this release must trust the store that it finds. So a whole directory from before the upgrade is adopted again. Its data directory alone is not, because the link exists.
- A filesystem without birth times leaves only the inode number, which a copy may reuse. Only ext4 was tested.

## Where else I looked

| Place | Result |
|---|---|
| Height probes and leases | They already ignore a validator that has lost data. A restored or permitted one now counts as such. |
| The claim that an epoch is open | Only a current node makes it, and a validator with lost votes is never current. |
| The record of a recent scan for end anchors | It is trusted only beside an original continuity record. |
| Replacement keys | Each key has its own record, so a used key that is copied into a fresh directory has none. |
| Checkpoint votes | They sign the results of finalized payloads, so an old disk cannot make them conflict. |

## Tests

`TestRestoredFounderThatIsCutOffGivesNoReceipt`, `TestSoleValidatorWithOnlyItsKeyStartsNoSecondHistory` and `TestRestoredValidatorBesideALiarDoesNotForkTheChain` run real processes.
Without the rule, each gets two verified receipts for one nonce. The simulation now restores both copied backups and snapshots.

A tester's script for the fork made its liar by restarting an unchanged node from a copy. That node now refuses to lie, so two of four validators wait, and the script ends without a verdict.
A copy of the script in which the liar first runs `resume-from-backup` passes, as the third test does.
