# A `recover` command of root stopped a node of another user

**Found by** an independent model tester, as a lead from the code.

**Symptom.** After root had run `pinchain recover skip-end-scan` with umask 077, a node of another user could not read the request, and exited at its start.

**Cause.** The commands write into the node's directories as whoever runs them.

**Fix.** Every `recover` command, and `network new-key`, first compares its user with the owner of the node's lock file or, without one, of its key. It refuses another user, and names the right one.
Changing the owner afterward was rejected: each writer would have to list its files, and root would write in directories that another user controls.

**Same mistake elsewhere.** `pinchain node` itself, run once as root, also leaves files of root. It has no such check, because an operator may change the node's user.

**Cost.** None.

**Test.** `TestOnlyTheUserOfANodeWritesItsFiles`.
