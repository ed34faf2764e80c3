# A leader started an overload two windows behind

**Found by** a model, in the random simulations whose blocks used under 90% of the capacity.

**Cause.** Until blocks were full, a leader acknowledged what the fastest f+1 validators had executed, up to a window above its own execution. The window then filled on top of that. An acknowledgement cannot be retracted, so blocks were empty for up to 2 s while the leader executed the first window.

**Fix.** A leader also acknowledges only its own execution once its last block used 40% of the rates or two thirds of its time.

| Variant, with the queue before sender recovery simulated | Of 141 hard seeds, those under 90% |
|---|---|
| Before | 11 |
| Always only its own execution | About 8 |
| From half of the rates on | 9 |

Always doing so is simpler. But a light load excuses no late acknowledgement, so one stall of 0.8 s in a leader's execution would end its term. The differences are within the noise of the seeds. The final condition also covers slow machines, and was the one that passed the seeds of CI.

**Tests.** `TestLeaderAcknowledgesOnlyItsOwnExecutionIfBlocksAreFullOrItLags`.
