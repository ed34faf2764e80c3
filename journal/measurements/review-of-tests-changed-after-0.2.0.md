# Review of the tests that changed after 0.2.0

A model that wrote none of the changes read every hunk since e5b9a898 that changes or removes a line of an existing test, simulation or harness. The verdicts are model-labelled, and come from reading, except where a run is named.
No scenario file, seed or benchmark mix changed. The table omits changes that only follow a new name or signature, or only add assertions.

| Test | Change | Verdict |
|---|---|---|
| `TestScenarioLieContinuesUntilItHasItsEvidence` | A second lie and a longer run, which gave the first lie 33 s instead of 30 | Weaker; restored. The new form is a test of its own. |
| Portal in a browser: full repayment | It typed the debt, so no test clicked Max | Weaker; restored. It does both. |
| `TestMigrationCountsInFullUnlessTheSignersRecordHasItsKeys` | A doubled limit admitted a charge of 1.8 fees | Weaker; restored. The account's share is exactly the fee. |
| Vault invariants: withdrawals | Any revert with `CoverageUnknown` passed | Weaker; restored. The call is repeated after a complete pass. |
| Commands against a lying node | They ran at contract versions 3 and 5, no longer at 4 | Weaker; restored |
| `TestSignedPaymentHasTheFeeRateOfItsCreation` | The cold keys replaced the signers | Weaker; restored. It has both. |
| `TestNodeWithAnyDamagedFileRepairsItselfOrStops` | It no longer damaged a payload file of the sole validator | Weaker; restored. Such a file is put back after its round. |
| Path case "5 leaders hang while bots outbid everyone" | Its expected failure is gone, although other seeds fail | Stricter at its seed. A second case restores the expected failure. |
| Fault injector | A lie that lacks evidence postpones later lies | Justified: a run that used to pass is unchanged. The windows do not move, so a postponed lie can meet the next window's limits instead of its own. |
| `failover`, `catchup` | 12 cores instead of 8; evidence from the log and from healthy validators; a later term's resignation counts | Justified: load, limits and minimum counts are unchanged, and the index must still be behind. |
| Overload at the gas limit, benchmark with separate roles, path case "costly leader", payload files, custodian's alarms, released rules | Fewer exemptions | Stricter |
| First start of a key, restores beside a validator that is down, `TestNoBlockPrecedesTheGenesisTime`, twins | They name the absent validator, or start all | Justified: the old start rule was the bug, and the assertions on forks remain. In a run of the restore beside a liar, the voting states equal those at e5b9a898. |
| ~~`TestPermissionCoversOneEpochAndNoBackup`~~ | A permission covers later epochs | Justified: the old rule was a bug. Earlier epochs and backups stay excluded. |
| `TestStateReadsOverlapOnceTheyWaitForTheDisk` | It reads the device through a file of its own | As strict |
| Consensus simulation | An unused key starts with a current log | As strict: as before, it votes at once. The restore seeds cover the first start. |
| `TestStoreOfAnEarlierReleaseIsAdoptedOnce` | A write between the starts | Justified: the first write now creates the record. |
| Relays' share of the validation; a new leader's backlog | One peer instead of three; the leader first learns its term | Justified: the first asserted the bug, and a new test covers several peers. The assertions are the same. |
| Daily limits of the signer and the custodian | Higher limits; the model has an account's share | Justified: the same payments pass and fail. |
| Timelock, roles, migration fees, vesting, grace period, disputed price, deposits to a paused vault | They follow contract version 5 | Justified: each new delay or refusal is asserted. |
| Portal: wallet errors, confirmations, small deposits, large replies | New expected results | Justified: the old ones were the bugs. |
| Script index, filter cursor, skipped transaction, verified log indices, signet | New error kind, text, byte limit, index and block count | As strict |
| `TestCheckerImportsNoNodeLogic` | It permits `httptransport` | Justified: the client imports it, and it has no node logic. |
