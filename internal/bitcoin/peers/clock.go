package peers

import (
	"slices"
	"time"
)

// peerClock is the clock that a peer reported in its last handshake. It outlasts the connection.
type peerClock struct {
	// reportedTime arrived at arrivalTime, which has a monotonic reading.
	reportedTime, arrivalTime time.Time
}

// getCurrentTime returns the time against which header timestamps are judged. Without Config.GetNetworkTime, it
// corrects a slow local clock to the earliest clock of the peers, so one honest peer bounds the correction.
func (s *Set) getCurrentTime() time.Time {
	if s.config.GetNetworkTime != nil {
		if networkTime, isAvailable := s.config.GetNetworkTime(); isAvailable {
			return networkTime
		}
	}
	var peerTimes []time.Time
	for _, p := range s.peers {
		if clock := p.clock.Load(); clock != nil {
			peerTimes = append(peerTimes, clock.reportedTime.Add(time.Since(clock.arrivalTime)))
		}
	}
	localTime := time.Now()
	if len(peerTimes) == 0 {
		return localTime
	}
	return slices.MaxFunc([]time.Time{localTime, slices.MinFunc(peerTimes, time.Time.Compare)}, time.Time.Compare)
}
