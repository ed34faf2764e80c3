# Each second an entry node sent its whole backlog again

Found by an independent model reviewer of the history, as a deleted test. A node with 6 MB of waiting submissions sent all of them to the leader in every retry, and a leader that is behind has to read them.

**Cause.** The byte budget of retries was lost when forwarding was rewritten.

**Fix.** A periodic retry has the first 2 MiB in order of rank, so a sender's lowest nonces go first. A new leader or a new link still gets all that it has room for.

**Cost.** The leader's copies of the rest expire after 5 s, and are sent again once they move up or are late.

**Test.** `TestEveryRetrySpendsItsBudgetOnTheLowestNonces`.
