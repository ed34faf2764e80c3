# A trace ran for minutes

Found by an independent model tester (limits). `erc7562Tracer` on code without jumps ran for over 200 s, against a limit of 5 s.

**Cause.** A simulation checked its context only at a jump, a frame or a hash, and a tracer can make each opcode slow.

**Fix.** Every trace checks the context at each opcode. Without a tracer, the gas limit bounds the time between two checks. The tracer of `eth_createAccessList` takes constant time for an opcode.

**Cost.** One atomic read for each traced opcode.

**Test.** `TestTraceStopsInCodeWithoutJumps` failed without the fix. The tester's script passed once on the fixed programs, on 4 cores.
