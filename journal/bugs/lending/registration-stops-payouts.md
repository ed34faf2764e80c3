# A new account after a restart stopped all payouts on pruned nodes

**Found by** an independent model tester (lending).

**How it showed.** After a clean restart and one new line in the accounts file, a release stayed unpaid for over 100 external blocks, with `cannot resolve anchors: pruned history unavailable`.

**Cause.** The search for the new account's deposits lowered the only cursor by 144 blocks. The scan treated that as a reorg and deleted the accepted anchors, whose headers were pruned.

**Fix.** The state lists ranges of blocks to search again, and that search only adds deposits. The cursor no longer moves back, except in a reorg.

**Also checked.** The lower cursor also deleted mined payments and waiting claims until it had returned. Nothing else in the custodian lowers it.

**Cost.** The search fetches one block at a time. The state file has two new fields, which are empty in an old file; its format version stays 2.

**Test.** `TestRegistrationAfterARestartNeedsNoPrunedHeaders` in `internal/lend/custodian` fails without the fix.
