package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/concurrency"
)

const (
	probeTimeout = 2 * time.Second
	// A suspended validator gets no new requests. Its suspension grows by suspensionFactor each time
	// that it passes a probe and then delivers no receipt.
	minSuspension    = 500 * time.Millisecond
	maxSuspension    = time.Minute
	suspensionFactor = 16
	// maxSelectionDraws bounds the search for an available validator.
	maxSelectionDraws = 64
)

var errNotConnected = errors.New("no connection to the validator")

// entry is a generator's view of one validator.
type entry struct {
	index int
	url   string
	// connections are set once. Each reconnects by itself.
	connections []atomic.Pointer[client.Client]
	isAvailable atomic.Bool
	// suspensions carries a duration for each change of isAvailable to false.
	suspensions chan time.Duration
	// lastReceiptAt is the time of the last verified receipt, in Unix nanoseconds.
	lastReceiptAt atomic.Int64
}

func newEntry(index int, url string, connectionCount int) *entry {
	return &entry{index: index, url: url, connections: make([]atomic.Pointer[client.Client], connectionCount), suspensions: make(chan time.Duration, 1)}
}

// maintainAvailability makes e available whenever it is not suspended and has passed a probe.
func (e *entry) maintainAvailability(ctx context.Context, verifier *client.Verifier) {
	for delay, suspension := time.Duration(0), time.Duration(0); concurrency.Sleep(ctx, delay); {
		if delay = minSuspension; !e.probeStatus(ctx, verifier) {
			continue
		}
		previousReceiptAt := e.lastReceiptAt.Load()
		e.isAvailable.Store(true)
		select {
		case delay = <-e.suspensions:
		case <-ctx.Done():
		}
		if e.lastReceiptAt.Load() == previousReceiptAt {
			delay = min(max(delay, suspensionFactor*suspension), maxSuspension)
		}
		suspension = delay
	}
}

func (e *entry) probeStatus(ctx context.Context, verifier *client.Verifier) (isReady bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	for index := range e.connections {
		connection := &e.connections[index]
		if connection.Load() == nil {
			dialed, err := client.DialWithVerifier(ctx, e.url, verifier)
			if err != nil {
				return false
			}
			connection.Store(dialed)
		}
		if status, err := connection.Load().GetStatus(ctx); err != nil || status.Syncing || status.Late {
			return false
		}
	}
	return true
}

func (e *entry) suspend(duration time.Duration) {
	if e.isAvailable.CompareAndSwap(true, false) {
		e.suspensions <- duration
	}
}

func (e *entry) selectConnection() (*client.Client, error) {
	if connection := e.connections[rand.IntN(len(e.connections))].Load(); connection != nil {
		return connection, nil
	}
	return nil, errNotConnected
}

func (e *entry) closeConnections() {
	for index := range e.connections {
		if connection := e.connections[index].Load(); connection != nil {
			connection.Close()
		}
	}
}

// selectEntry returns the validator to which a sender goes. Each account has a fixed order of
// preference, so its consecutive nonces meet in one mempool. With failover, the selection skips
// excluded and all unavailable validators, as long as another one exists.
func (g *generator) selectEntry(a arrival, excluded *entry) *entry {
	random := rand.New(rand.NewPCG(g.Plan.seed, uint64(a.sender)))
	group := a.stage.entryGroup
	home := g.entries[group[a.stage.entries.selectIndex(random.Float64())]]
	if !a.stage.Clients.Failover {
		return home
	}
	for candidate, drawCount := home, 0; drawCount < maxSelectionDraws; drawCount++ {
		if candidate != excluded && candidate.isAvailable.Load() {
			return candidate
		}
		candidate = g.entries[group[random.IntN(len(group))]]
	}
	if excluded == nil {
		return home
	}
	return g.entries[group[rand.IntN(len(group))]]
}
