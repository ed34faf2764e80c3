# A snapshot onto an epoch's last payload could stop the node

**Found by** a model's reading of the code; confirmed only by a package test.

**Symptom and cause.** Once the log ended the epoch, every delivery had to repeat the last payload. If a snapshot had moved the log there while earlier payloads were queued, their delivery failed, which stops the engine.

**Fix.** A delivery below the last payload is ignored, as it already was after any other skip. Voting still accepts only the repetition. There is no cost.

**Test.** `TestDeliveryContinuesAfterASkipToTheLastPayload`.
