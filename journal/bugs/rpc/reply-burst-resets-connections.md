# A block's replies reset the connections of waiting senders

**Found by** an independent model tester.

**How it showed.** Of 3,000 concurrent synchronous sends, 106 to 142 got a TCP reset after they had executed. New connections also closed quiet subscribers.

**Cause.** Each small reply charged a write buffer of 288 KiB to the connections' budget, which then revoked the largest connections. A connection that waited for a block or a notification also counted as idle, and one with a header counted as larger than a new one.

**Fix.** Write buffers have a budget of their own, and a reply without one is written directly. A connection with a call or a subscription is not idle. An ordinary header is part of a connection's fixed charge.

**Cost.** 32 MiB more memory at most. An address whose connections are all in use gets no new one. Another address still takes its share from it.

**Test.** `TestRepliesToAllConnectionsAtOnceCloseNone` and `TestNewConnectionsCloseNoneWithACallOrASubscription` fail without the fix.
