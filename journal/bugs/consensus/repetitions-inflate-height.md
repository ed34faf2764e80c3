# Restarts during an epoch's end halted the network for good

**Found by** an independent model tester (core), as a regression of the fix for [stale leases](../readiness/stale-lease-after-peer-restart.md).

**Symptom.** The end of an epoch waited for validators that were still executing, and f+1 validators restarted. All then executed the last block, but none signed its checkpoint.

**Cause.** The recovery reported the consensus height of its highest finalization, which counts the repetitions of the last payload. The restarted validators answered probes with that height, and no validator signs a block far below the network's.

**Fix.** The recovery reports the height in that block's payload, or the end of the payload log if the block is delivered.

**Cost.** A validator that has lost data answers probes one round trip later, once it has that block.

**Test.** `TestRecoveredHeightOmitsTheRepetitionsOfTheLastPayload`.
