# The programs needed a processor with ADX

**Found by** an independent model tester (reports on similar systems).

**Symptom.** Every command exited with SIGILL on an emulated Haswell processor.

**Cause.** blst selects its instructions at run time only with `-D__BLST_PORTABLE__`.

**Fix.** `make build` and `make dist` set that flag.

**Same mistake elsewhere.** A module cannot set the C flags of a dependency, so a plain `go build` or `go install` needs the flag in `CGO_CFLAGS`.

**Cost.** Not measured.

**Tests.** None in the repository, because the check needs an emulator.
