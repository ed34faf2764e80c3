# A validator with a fast clock refused every client

**Found by** an independent model tester.

**How it showed.** After a step of 2 hours forward, a validator voted but refused all reads and sends, and recommended `skip-end-scan`.

**Cause.** The gate compared external timestamps with the local wall clock. A slow clock had the opposite fault: it made an old tip look recent.

**Fix.** The gate moves the local clock into the range of the external peers' clocks. A jump of the wall clock cannot be told from a suspension of the machine, so it counts as elapsed time until a new handshake has read the peers' clocks; a second connection does that. Evidence is kept as a local time, and is compared by its age.

**Rejected.** The validators' median: the gate exists to distrust them. The boot clock: it also stops in a paused virtual machine.

**Cost.** A step forward beyond the protected period closes the gate for about a second. A correction backward needs a clock from every configured peer, so a fast clock beside a dead peer still refuses. The refusal now shows the time. A node whose external peers all report an old time now believes them.

**Test.** `TestAgeOfTheTipFollowsTheClocksOfTheExternalPeers` fails without the fix, in both directions. `TestLocalClockIsCorrectedOnlyIntoTheRangeOfThePeers` covers the range.
