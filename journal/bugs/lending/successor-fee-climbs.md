# A payment reached the maximum fee while its parent awaited a signer

**Found by.** An independent model tester (lending).

**Symptom.** A successor was released while the signer of the old key had not approved its migration. The release was replaced with ever higher fees, although no peer had its input.

**Cause.** Every payment that was not mined counted as one with too low a fee.

**Fix.** The custodian signs no payment of a successor until it has sent the migration or seen it mined.
Rejected: holding the fee until the migration is mined. A migration's fee is fixed, so the rising fee of its child is what gets both mined.

**Elsewhere.** The only other parent that the custodian sends is a payment with a credited output. Payouts of that output read `UNPAYABLE` until it is mined, and are not sent.

**Cost.** A custodian without the old key pays a successor only once its migration is mined.

**Test.** ~~`TestPaymentWaitsUntilTheMigrationOfItsInputIsSent`~~.

**Current tests.** `TestSuccessorIsPaidOnlyAfterItsMigrationIsMined`.
