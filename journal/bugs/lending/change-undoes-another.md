# One change silently undid another

**Found by.** An independent model tester.

**Symptom.** A change of the premium removed the debt ceiling, and one of the gas grant reset its limits. Repeating `add-custodian-key` added a duplicate. `revoke` succeeded for an account without the role, and for the last admin.

**Cause.** The calls replaced whole structures with values that had been read earlier, or with the defaults of flags. The other commands checked nothing.

**Fix.** Each term of the vault has its own setter. `configure-gas-grants` keeps the limits that it does not name, and the contract refuses it if they have changed since the read. `add-custodian-key` recognizes the newest keys. The contract refuses both revocations.

**Elsewhere.** The risk parameters already had such a comparison. `renounceRole` also refuses the last admin.

**Cost.** `configure` sends one operation for each term of the vault.

**Tests.** `TestPendingChangesOfVaultTermsSetOnlyWhatTheyName`, `TestChangeOfGasGrantsKeepsTheLimitsThatItDoesNotName`, `TestRepeatedAdditionOfAKeyAddsNoVersion`, `TestRevocationNeedsAHolderAndLeavesAnAdmin`.
