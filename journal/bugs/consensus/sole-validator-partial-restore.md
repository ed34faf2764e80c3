# The documented restore of a sole validator did not resume it

**Found by** an independent model tester (operator tools).

**Symptom.** With an older `data/payloads`, the node stalled without a message. With all of `data/`, it ordered a second history below its executed blocks, and then exited.

**Cause.** The exit message and the documents named only the payload log. The other stores were ahead of it, and no peer has the payloads between.

**Fix.** Both name everything that must come from one backup. A sole validator whose log ends below its executed block exits at once with that message.

**Cost.** None.

**Test.** `TestCorruptionOutsideDerivedDataDoesNotDiscardIt`.
