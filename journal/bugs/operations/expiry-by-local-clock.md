# A change's expiry came from the proposer's clock

**Found by** an independent model reviewer, from the code.

**Symptom.** With a slow clock on the proposer's machine, a short `--valid-for` gives a change that has already expired. With a fast one, its signatures stay valid for longer than asked.

**Cause.** `network propose` added the duration to the local time, but validators compare the expiry with block timestamps.

**Fix.** It adds the duration to the timestamp of the latest block. A node that is not current has no recent block, so the local clock then remains the best estimate.

**Same mistake elsewhere.** The other `network` commands use the local clock only for timeouts.

**Cost.** Two more requests to the node.

**Test.** `TestExpiryCountsFromTheLatestBlock`.
