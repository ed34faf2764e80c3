# A node removed a borrower from the loan book during an upgrade

**Found by.** An independent model tester (lending).

**Symptom.** A node omitted one account's events. After the upgrade no honest node listed it, and no repetition restored it.

**Cause.** The upgrade stored one node's list, and skipped `addAccounts` once the version was 2.

**Fix.** The list is the union of more nodes than may lie, each of which has reached a block after the replacement of the code. A verified receipt must credit each account, so a liar cannot pad the list.
`--accounts` is listed at every run, which repairs an earlier omission. A single `--rpc` node must prove its list. The command follows the parent hashes from the verified receipt of the upgrade
down to the proxy's `Initialized` event, and checks the receipts of each block whose Bloom filter matches against their root.
The tester's script waits for contract version 2, so it was run as a copy that waits for version 3.

**Elsewhere.** `migrate` and `retire-custodian-key` also acted on one list, and now read it from verified receipts.

**Cost.** Two more transactions. The command fails while too few nodes answer. With one node it downloads every header since the deployment, 864,000 for each day.

**Tests.** `TestOneNodeCannotOmitAnAccountFromAnUpgrade`, `TestRepeatedUpgradeListsAnOmittedAccount`, and `TestOnlyNodeCannotOmitAnAccountFromAnUpgrade`.
