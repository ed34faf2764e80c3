package peerstest

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const packetBytes = 1500

// Link is an in-memory network whose bandwidth toward the client all peers share. It works inside
// a testing/synctest bubble.
type Link struct {
	limiter   *rate.Limiter
	byteCount atomic.Int64
	peers     map[string]*Peer
}

// NewLink returns a Link without peers. It advances the bubble's clock, which starts before any genesis block.
func NewLink(bitsPerSecond int) *Link {
	time.Sleep(time.Until(time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)))
	return &Link{limiter: rate.NewLimiter(rate.Limit(bitsPerSecond/8), packetBytes), peers: make(map[string]*Peer)}
}

// Dial is a peers.DialFunc.
func (l *Link) Dial(_ context.Context, _, address string) (net.Conn, error) {
	client, server := net.Pipe()
	l.peers[address].acceptSocket(limitedSocket{server, l})
	return client, nil
}

// CountBytes returns the number of bytes that the peers have sent.
func (l *Link) CountBytes() int { return int(l.byteCount.Load()) }

type limitedSocket struct {
	net.Conn
	link *Link
}

func (s limitedSocket) Write(data []byte) (int, error) {
	for packet := range slices.Chunk(data, packetBytes) {
		if err := s.link.limiter.WaitN(context.Background(), len(packet)); err != nil {
			return 0, err
		}
		s.link.byteCount.Add(int64(len(packet)))
		if _, err := s.Conn.Write(packet); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
