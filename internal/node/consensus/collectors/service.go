package collectors

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// probeBytes is the size of a Probe on p2p.ChannelProbe: its fields in order, big-endian.
var probeBytes = binary.Size(Probe{})

// Service runs a Locator on a mesh. It is safe for concurrent use.
type Service struct {
	channel   *p2p.Channel
	startedAt time.Time
	topology  watch.Value[Topology]

	mutex   sync.Mutex
	locator *Locator
}

// NewService registers with mesh, which must not run yet.
func NewService(mesh *p2p.Mesh, set *quorum.Set, self quorum.ValidatorIndex) *Service {
	s := &Service{startedAt: time.Now(), locator: NewLocator(set, self, 0)}
	s.topology.Store(NewTopology(set.Size()))
	s.channel = mesh.OpenChannel(p2p.ChannelConfig{ID: p2p.ChannelProbe, MaxMessageBytes: probeBytes, Handle: s.receiveProbe})
	return s
}

// GetTopology returns the latest measurements.
func (s *Service) GetTopology() Topology { return s.topology.Load() }

// Run probes the peers until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		s.mutex.Lock()
		now := time.Since(s.startedAt)
		s.locator.SendProbes(now, s.sendProbe)
		s.topology.Store(s.locator.BuildTopology(now))
		s.mutex.Unlock()
		concurrency.Sleep(ctx, ProbeInterval)
	}
	return nil
}

func (s *Service) sendProbe(to quorum.ValidatorIndex, probe Probe) {
	message, _ := binary.Append(nil, binary.BigEndian, probe) // A Probe has a fixed size.
	s.channel.Send(to, message)
}

func (s *Service) receiveProbe(from quorum.ValidatorIndex, message []byte) {
	var probe Probe
	if _, err := binary.Decode(message, binary.BigEndian, &probe); err != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.locator.AddProbe(time.Since(s.startedAt), from, probe)
}
