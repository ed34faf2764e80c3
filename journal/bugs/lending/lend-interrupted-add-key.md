# No command repaired the record after an interrupted `add-custodian-key`

**Found by.** An independent model tester (clients), as a lead from reading the code.

**Symptom.** The transaction executed, but the command ended before it wrote the deployment record. Every command of the rotation then refused that record, including a repetition.

**Cause.** The command required a current record.

**Fix.** If a verified read shows that the given key is all that the record lacks, the command writes the record and adds no key.

**Cost.** None.

**Test.** `TestRepeatedAddCustodianKeyCompletesTheRecord`.
