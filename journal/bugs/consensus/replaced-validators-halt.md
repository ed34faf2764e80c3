# Replacing every validator halted the network for good

**Found by** an independent model tester (core).

**Symptom.** One change moved all validators to new machines with `--replace`. The new nodes missed the last second of the epoch, and never executed another block. Meanwhile they served `null` for verified receipts.

**Cause.** Only the old nodes held those payloads, and a replaced key could not connect, because it may have leaked. The wrong answers had the [cause of the stale lease](../readiness/stale-lease-after-peer-restart.md).

**Fix.** A validator accepts the links of every former key that is not in `follower.refused_keys`. It fetches payloads, blocks, certificates and external bodies over them, all of which verify by hash or signature. It still ignores every request and message of a replaced key. A stricter readiness check could not help, because a node can fall behind after it.

**Cost.** A leaked key can hold two links to each validator, within the bandwidth share of the removed keys, and can delay a fetch that no validator answered. No format changes.

**Test.** `TestReplacedValidatorServesTheLastBlocksButCannotFollow`.
