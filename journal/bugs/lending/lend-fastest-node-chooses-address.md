# The fastest node chose the address of `lend address --contract`

**Found by.** An independent model tester (lending).

**Symptom.** Of four nodes, two honest ones were slow and one reported its own custodian key. The command printed an address of that key.

**Cause.** The poll ended after t+1 answers even if they differed, and the earliest answer won the tie.

**Fix.** Only equal answers confirm each other. If the answers still differ after 5 s and none has t+1, the queries that derive addresses refuse. Transactions take the keys from verified receipts, as before.

**Cost.** Beside a liar, the command waits for slower nodes. One liar of two can make those queries refuse.

**Test.** `TestFastestNodeCannotChooseTheCustodianKey`.
