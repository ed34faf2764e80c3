# A custodian with an old deployment record was healthy, and surpluses stayed unclaimed

**Found by** independent model testers who followed the manual, and a model reviewer.

**How it showed.** After a key rotation, a custodian with the old `lend.json` claimed no new deposit and reported health. Its alarm for bad debt never ended after a write-off. Each crash benchmark left about 2,650 surpluses unclaimed, some of them below the minimum deposit. The unit file gave the custodian a random metrics port. Step 3 of the followers' setup added a second `[follower]` table, which TOML refuses.

**Cause.** Nothing compared the record with the contract. A written-off debt is still owed, so it was summed too. The custodian claimed only for registered accounts.

**Fix.** Each round compares the record, and a signer reports a payment whose key version its record lacks. The sum of bad debts omits the written-off ones. When a payment is checked, its output to the borrower's address is queued for a claim. The unit names a port, and the manual says to edit the generated section.

**Also checked.** The custodian requires only version 4 of the contract for claims, so it keeps working while a later upgrade waits for the timelock.

**Cost.** Three more reads in a round. The reads of the status are now concurrent.

**Test.** `TestRecordWithoutTheNewestKeyIsAProblem`, `TestBadDebtEndsWithItsWriteOff` and `TestSurplusOfAnUnregisteredAccountIsClaimed` in `internal/lend/custodian`, and `TestPaymentOfAnUnknownKeyVersionIsAProblem` in `internal/lend/signer`.
