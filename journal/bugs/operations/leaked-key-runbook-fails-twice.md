# The runbook for a leaked key failed at its second use

**Found by** a model; which one was not recorded. This entry is reconstructed from commit `96dc355`.

**Symptom.** At the second replacement, `ln key.json retired-key-1.json` failed, so the node kept the wallet of the leaked key.

**Cause.** The step [kept the old key](../anchors/runbook-destroys-wallet-key.md) under the number of the new key's file. It also renames that file, so `new-key` uses the same number again.

**Fix.** The name of the retired key has the time instead.

**Cost.** None.

**Test.** None: only the runbook changed.
