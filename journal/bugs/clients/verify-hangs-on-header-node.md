# One unresponsive header node stopped `pinchain verify`

**Found by** an independent model tester (operations).

**Symptom.** With one of two `--header-rpc` nodes paused, the command hung. With it stopped, the command failed.

**Cause.** Requests to those nodes had no timeout, and the first error of a connection ended the check.

**Fix.** Each request has a timeout of 30 s, after which that node gets no other. A node that is unreachable at the start is reported and omitted. Headers verify by hash, so omitting a source cannot make a wrong history pass.

**Cost.** A paused node delays the check by 30 s, and a page of headers must arrive in that time.

**Test.** `TestUnresponsiveHeaderNodeCostsOneTimeout`.
