//go:build !linux

package process

// YieldCore does nothing on this operating system.
func YieldCore() {}
