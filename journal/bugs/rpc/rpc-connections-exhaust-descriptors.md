# Idle connections made a validator exit

Found by an independent model tester (reports). With a limit of 4,096 open files, 4,200 RPC connections made the next store fail.

**Cause.** Only memory bounded the connections.

**Fix.** RPC connections get at most a quarter of `RLIMIT_NOFILE`, under the existing rule that reclaims idle ones. The listeners for metrics and profiles had no bound either, and get a sixteenth each, as does that of the custodian. The validator port was already bounded.

**Cost.** The full 19,000 connections need a limit of about 78,000.

**Test.** `TestConnectionsLeaveMostDescriptorsToTheStores` failed without the fix. The tester's script passed once on the fixed programs, on 4 cores.
