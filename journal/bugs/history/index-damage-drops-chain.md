# One flipped bit in the output index took the last copy of receipts out of service

**Found by** an independent model tester (operator tools).

**Symptom.** The validator with the longest retention moved its intact `chain` aside, took a snapshot, and answered 4444 for blocks that it should retain.

**Cause.** The repair did not tell a damaged index from a wrong result, after which both directories are suspect.

**Fix.** A failed read of a table has its own error, and only the index is then moved. The checksum precedes every answer, so no block depends on the damaged record.

**Cost.** None.

**Test.** `TestRepairOfTheOutputIndexKeepsTheChain`. In the tester's script the receipt is still served.
