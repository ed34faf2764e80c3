# An index snapshot without a state snapshot blocked replay

**Found by** an independent model tester (core).

**Symptom.** A node had used its quota of state snapshots, but not that of index snapshots. It answered nothing for minutes on a chain of 1,700 empty blocks.

**Cause.** The searches during a download ignored refusals for 2 minutes. After the failure, the node selected the same index again within a second, which stopped replay.

**Fix.** Such a search ends after 10 s of refusals. A missing reply is no refusal, because a poll can time out behind the chunks. After any failed download, replay runs for 20 s, doubling up to 5 minutes, unless all peers have pruned its next payload.

**Cost.** That pause before a download is resumed.

**Test.** `TestReplayResumesIfTheValidatorsServeAnIndexButRefuseTheState`. In the tester's script the node is ready after 17 s.
