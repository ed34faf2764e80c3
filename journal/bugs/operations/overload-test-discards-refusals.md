# The overload test discarded a run that had its refusals

**Found by** a run of CI on a starved host.

**Cause.** After a late generator, the test ignored its first run and required a refusal in a smaller one. The first had 408 refusals, and the second none.
The smaller run had 1,091 on free cores. Of six that shared 3 cores, one had none. Probably the nodes took a stall of the host for an outage, whose backlog they admit; that was not traced.

**Fix.** The smaller run follows only if the late first one had no refusal. A refusal is still always required.

**Test.** `TestOverloadIsRefusedExplicitlyAndEveryTransactionIsAnswered`.
