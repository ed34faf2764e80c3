# A new custodian key stopped every holder of the old record

**Found by.** An independent model tester (lending), by reading.

**Symptom.** After `add-custodian-key`, every command with the old deployment record failed, also `repay` and `price`.

**Cause.** The check required equal lists of keys.

**Fix.** A record whose keys are a prefix of the contract's serves every command that needs no newer key.

**Elsewhere.** `add-custodian-key` now writes the record from verified reads.

**Cost.** That command sends a transaction for each key, and two more.

**Tests.** `TestRecordWithoutTheNewestKeyServesAllButNewAddresses`.
