package process

import (
	"runtime/debug"
	"sync"
)

var getInitialGCPercent = sync.OnceValue(func() int {
	percent := debug.SetGCPercent(-1)
	debug.SetGCPercent(percent)
	return percent
})

// SetGCRelaxed doubles GOGC, or restores it. That halves the collector's work, and adds the size of the
// live heap to the process's memory.
func SetGCRelaxed(isRelaxed bool) {
	percent := getInitialGCPercent()
	if isRelaxed {
		percent *= 2
	}
	debug.SetGCPercent(percent)
}
