# A wrong clock at the external peer kept a validator from answering, also after its correction

**Found by** an independent model tester.

**How it showed.** A validator with a correct clock, whose only external peer was 2 hours ahead, refused every client until a restart.

**Cause.** The [correction by the peers' clocks](fast-clock-refuses-clients.md) used the reading of the handshake for the life of the connection.

**Fix.** While a peer's clock differs from the local one by 5 s or more, the node reads it again every 15 s. The refusal says whose clocks it uses.

**What remains.** While all external peers are ahead by more than the protected period, a starting node refuses. That looks exactly like a slow local clock beside peers that lag, in which case an answer could be wrong. So does a fast clock that the node and its only peer share.

**Test.** `TestCorrectionEndsOnceThePeersClockIsRight` fails without the fix.
