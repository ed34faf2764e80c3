# A node under nohup exited silently at SIGHUP

**Found by** an independent model tester (reports on similar systems).

**Symptom.** It exited with status 0 and no log line.

**Cause.** Installing a handler cancels the inherited setting that ignores the signal.

**Fix.** An ignored SIGHUP gets no handler, and a node logs the cause of its stop.

**Same mistake elsewhere.** Both programs use `process.RunCommand`.

**Cost.** None.

**Tests.** `TestNodeUnderNohupIgnoresHangupAndLogsWhyItStops`.
