# A tracer panicked, and flooded the log

Found by an independent model tester (limits). `erc7562Tracer` panicked on a stack underflow, and each call logged 12 KB.

**Cause.** The tracer reads operands of an opcode that has failed its stack check. Every recovered panic was logged.

**Fix.** Native tracers get such a failure only from the exit of the frame. Panics are logged once a minute. The test runs every tracer on every opcode with missing and extreme operands, and found no other panic.

**Cost.** A second, different panic within a minute is not logged.

**Test.** Each of `TestTracersAcceptEveryOpcodeWithMissingOrExtremeOperands` and `TestRepeatedPanicsAreLoggedOnce` failed without the fix. The tester's script passed once on the fixed programs, on 4 cores.
