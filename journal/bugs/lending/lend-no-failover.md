# `pinchain lend` failed with its first node

**Found by.** Three independent model testers.

**Symptom.** With the first `--rpc` node paused, cut off or syncing, every command failed although the others were healthy.

**Cause.** Only sends failed over. The first connection had the whole timeout, and served every read.

**Fix.** `lend.NodeGroup` asks further nodes after a failure or after 1 s, and checks a refusal with the others. The sender ignores a node that is behind its last receipt.

**Elsewhere.** A false refusal, deployment record, nonce or gas estimate from the first node also stopped a command. The custodian has its own rotation of nodes.

**Cost.** A paused node adds 1 s to a command, and at least 250 ms to each transaction and refusal; 5 s if only one other node is given.

**Tests.** `TestFaultyFirstNodeCannotPreventAnOperation`.
