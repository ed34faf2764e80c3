package process

import (
	"math"
	"net"
	"syscall"

	"golang.org/x/net/netutil"
)

// GetConnectionLimit returns the number of descriptors that the clients of the main listener may hold: a quarter
// of RLIMIT_NOFILE. The remainder is reserved for stores and peers, whose failure to open a file stops the process.
func GetConnectionLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid resource or address.
	return int(min(limit.Cur, math.MaxInt32)) / 4
}

// LimitMonitoringListener bounds the connections of a listener for metrics or profiles to a quarter of GetConnectionLimit.
func LimitMonitoringListener(listener net.Listener) net.Listener {
	return netutil.LimitListener(listener, GetConnectionLimit()/4)
}
