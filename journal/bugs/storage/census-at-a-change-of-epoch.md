# Three faults of the census at a change of epoch

**Found by** an independent model tester who tried to break the [census](../../decisions/census.md), on real processes.

## A power loss before a new key's first vote halted three of four validators

This was a regression. The key had no record until its first write, so it waited for a validator that stayed down.

**Fix.** A node that answers the probe of `network check` as ready knows that the next epoch has not begun, so it writes the key's record then. The test is `TestOnlyAKeyOutsideTheEpochGetsItsRecordBeforeAChange`.

The same halt at a new network's first block ended with the [lower number of replies](../../decisions/census.md#failed-attempts) for an unused key.

**Cost.** A rollback to between that probe and the first vote now looks like a power loss, as every later one does. No rule can separate the two.

## Backups from both sides of a change never gave a block

The census led the older backups into the later epoch, where their permission was void.

**Fix.** An unused permission also covers later epochs, without its absent validators. It was limited to one epoch when it let a validator vote at once. Now the census applies there too.

**Changed test.** ~~`TestPermissionCoversOneEpochAndNoBackup`~~ is now `TestPermissionCoversNoEarlierEpochAndNoBackup`.

## A returning node imposed a discarded change on a restored network

The end of an epoch travels outside the mesh, and so past the quarantine. A node accepted any end above its own height, stored it, and stopped for good. Its receipts since the restore were lost.

**Fix, in part.** Timestamps never fall along a chain, so an end that is older than the node's last payload is of another history. The node does not store it, exits, and names the step that works. The test is `TestEndThatIsOlderThanALowerPayloadIsOfAnotherHistory`.

**Rejected.** Ignoring that end. It is also what tells wrongly restored validators that the true network still runs, and a halt is better than a second history. So the restored network still stops until the operators clear the returning node.
