package process

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
)

// The range lies below the ephemeral ports of Linux (from 32768), macOS (from 49152) and some
// cloud images (from 16384), so an outgoing connection never takes a reserved port before its listener does.
const (
	firstReservablePort = 10000
	reservablePortCount = 16384 - firstReservablePort
)

var (
	reservationMutex sync.Mutex
	// reservations holds a UDP socket on each reserved port number, as a lock between processes.
	reservations []net.PacketConn
)

// ReserveAddresses returns count loopback TCP addresses on which nothing listens. No other call,
// in any process, returns them while this process lives.
func ReserveAddresses(count int) ([]string, error) {
	addresses := make([]string, 0, count)
	start := rand.IntN(reservablePortCount)
	for offset := 0; offset < reservablePortCount && len(addresses) < count; offset++ {
		address := net.JoinHostPort("127.0.0.1", strconv.Itoa(firstReservablePort+(start+offset)%reservablePortCount))
		if ReserveAddress(address) {
			addresses = append(addresses, address)
		}
	}
	if len(addresses) < count {
		return nil, fmt.Errorf("found %d free loopback ports, expected %d", len(addresses), count)
	}
	return addresses, nil
}

// ReserveAddress is ReserveAddresses for one given address. It reports whether address was free.
func ReserveAddress(address string) bool {
	reservationMutex.Lock()
	defer reservationMutex.Unlock()
	reservation, err := net.ListenPacket("udp", address)
	if err != nil {
		return false
	}
	reservations = append(reservations, reservation)
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}
