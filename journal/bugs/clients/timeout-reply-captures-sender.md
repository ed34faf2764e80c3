# A node that reported a timeout at once kept a sender for ever

**Found by** an independent model tester (clients).

**How it showed.** One of four nodes answered each send at once with code 4. Every send that selected it made about 32 attempts there, none elsewhere, and failed after 60 s.

**Cause.** A timeout suspends no node, so the sender stayed. Each attempt restarted the hedge timer, so no hedge started.

**Fix.** After a timeout the sender moves to another node, and the node's latency estimate rises.

**Also checked.** Overload refusals, the other error that suspends no node. After a second one the sender selected its node again, and so returned to a preferred node every time. It now takes the alternative.

**Cost.** After a true timeout of 20 s, a second node holds a copy of the transaction.

**Test.** `TestPreferredNodeCannotCaptureASenderWithImmediateErrors` in `client` fails without the fix.
