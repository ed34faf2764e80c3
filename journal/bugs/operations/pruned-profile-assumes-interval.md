# `init --profile pruned` kept a day only at 100 ms blocks

**Found by** an independent model tester, as a lead from the code.

**Symptom.** The profile always wrote 864,000 blocks. That is half a day at 50 ms, and ten days of disk at 1 s.

**Cause.** It divided by the node's default interval, although the interval is a limit of the network.

**Fix.** It uses the interval of a genesis file in the directory, or the new flag `--block-interval`, because the first operators run `init` before that file exists.

**Limit.** `sync.retained_blocks` is a count, so it does not follow a later change of the interval.

**Cost.** None.

**Test.** `TestPrunedProfileKeepsADayAtTheBlockIntervalOfTheNetwork`.
