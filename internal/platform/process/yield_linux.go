package process

import "golang.org/x/sys/unix"

// YieldCore lets a thread that waits for this core run first, also one of another process. Without it, that thread waits
// for the end of a time slice, which takes milliseconds. If none waits, the call takes under a microsecond.
func YieldCore() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
