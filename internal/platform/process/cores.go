package process

import (
	"os"
	"runtime"
)

// CountCores returns the number of goroutines that can compute at once. Size worker pools with it:
// GOMAXPROCS is higher after AddSchedulerHeadroom.
func CountCores() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU()) }

// AddSchedulerHeadroom raises GOMAXPROCS above the core count, unless the environment or a CPU quota
// has set it. While all of its processors are busy, Go polls the network and preempts a goroutine only
// every 10 ms. With spare ones the kernel schedules, and it favors a thread that has just woken.
// See journal/decisions/execution-speed.md.
func AddSchedulerHeadroom() {
	const spareProcessorCount = 4
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) == runtime.NumCPU() {
		runtime.GOMAXPROCS(runtime.NumCPU() + spareProcessorCount)
	}
}
