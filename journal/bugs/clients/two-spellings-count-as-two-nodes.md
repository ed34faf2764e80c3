# Two spellings of one URL counted as two nodes

**Found by** a model reviewer, by reading.

**How it showed.** `http://host` and `ws://HOST:80/` gave one node two votes in a lending query or a refusal.

**Cause.** The check compared strings.

**Fix.** It compares the normalized host, port, path and query.

**What remains.** Two names of one machine. A node's own statement of its identity would not help, because a liar can give two.

**Test.** `TestOtherSpellingOfAURLIsRefused` fails without the fix.
