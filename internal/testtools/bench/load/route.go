package load

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client"
)

// regionTimeout is the time without a serving node after which users leave their region.
const regionTimeout = time.Second

// regionHealth tracks whether any entry node of a region serves. It is safe for concurrent use.
type regionHealth struct {
	mutex sync.Mutex
	// serving ends when timer fires.
	serving context.Context
	timer   *time.Timer
}

// markServing keeps the region in use for regionTimeout.
func (h *regionHealth) markServing() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.timer != nil && h.timer.Stop() {
		h.timer.Reset(regionTimeout)
		return
	}
	serving, cancel := context.WithCancel(context.Background())
	h.serving, h.timer = serving, time.AfterFunc(regionTimeout, cancel)
}

// getServingContext returns a context that has ended, or ends, when the region fails.
func (h *regionHealth) getServingContext() context.Context {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.serving
}

// getRoute returns the nodes to which the sender of a may go, and a context that ends when it must
// ask again. Each account has one home node.
func (g *generator) getRoute(a arrival) (client.Route, context.Context) {
	regionIndex, home := g.Plan.getHome(a)
	clients, route, validity := a.stage.Clients, client.Route{NodeIndexes: a.stage.entryGroup}, context.Background()
	if !clients.Failover || g.Plan.getCohort(a).hasOneEndpoint() {
		return client.Route{NodeIndexes: []int{home}}, validity
	}
	if serving := g.regions[regionIndex].getServingContext(); len(g.regions) > 1 && serving.Err() == nil {
		route.NodeIndexes, validity = a.stage.regionEntries[regionIndex], serving
	}
	if !clients.LatencyRouting || clients.EntrySkew > 0 || len(g.regions) > 1 {
		route.PreferredIndex = &home
	}
	return route, validity
}

// sendOnRoute is MultiClient.SendTransactionVerified, which it starts again when the route of a changes.
func (g *generator) sendOnRoute(ctx context.Context, a arrival, transaction *types.Transaction, options client.SendOptions) (*types.Receipt, error) {
	for {
		var validity context.Context
		options.Route, validity = g.getRoute(a)
		sendContext, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(validity, cancel)
		receipt, err := g.getClients(a).nodes.SendTransactionVerified(sendContext, transaction, options)
		stop()
		cancel()
		if ctx.Err() != nil || validity.Err() == nil || !errors.Is(err, context.Canceled) {
			return receipt, err
		}
		// The failed region may have accepted the transaction.
		if options.ShouldAbandon(context.DeadlineExceeded, true) {
			return nil, err
		}
	}
}
