# `lend` commands hung beside one dead node of two

**Found by.** An independent model tester (clients).

**Symptom.** With one of two `--rpc` nodes paused, `lend upgrade` never ended. With one down, neither did `claim --wait` of an account without gas. Neither printed anything.

**Cause.** Those commands have no timeout. A read of a paused node never failed, and a send waited for the dead node to confirm the other's refusal.

**Fix.** Each read has a timeout of 30 s. A send whose refusal stays unconfirmed for a minute ends with that refusal and an unknown outcome.
An upgrade needs a second node only for the accounts of version 1, and a verified receipt tells the version.

**Elsewhere.** A send without any refusal still waits through a stall of the network, as a waiting command should.

**Cost.** A lying node can end a waiting command whose transaction takes over a minute.

**Tests.** `TestReadOfAPausedNodeFailsWithoutTheCallersDeadline`, `TestUnconfirmedRefusalEndsAnOperationWithoutADeadline`, `TestUpgradeOfAContractThatListsItsAccountsNeedsNoSecondNode`.
