package portal

import (
	"context"
	"net/http"
	"time"

	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
)

// slotLimiter runs at most maxActiveRequests requests at once, and divides these slots among client addresses.
// If all are in use, a request aborts one of the address that holds most. It waits if its own address would then hold more.
type slotLimiter struct {
	next           http.Handler
	trustedProxies jsonrpc.TrustedProxies
	clients        *fairshare.Registry
	quota          *fairshare.Quota
	// releases gets a signal for each ended request, which wakes one waiting request.
	releases chan struct{}
}

// clientContextKey selects, in the context that a slotLimiter passes on, the context that ends when the client leaves.
type clientContextKey struct{}

// newSlotLimiter gives next a request context that ends only if the slot is revoked. A request continues after its client
// has left, because otherwise clients with short timeouts would keep the portal at a silent node.
func newSlotLimiter(next http.Handler, trustedProxies jsonrpc.TrustedProxies) *slotLimiter {
	return &slotLimiter{
		next: next, trustedProxies: trustedProxies, clients: fairshare.NewRegistry(),
		quota: fairshare.NewQuota(maxActiveRequests, readTimeout), releases: make(chan struct{}, maxActiveRequests),
	}
}

func (l *slotLimiter) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	ctx, revoke := context.WithCancel(context.WithValue(context.WithoutCancel(request.Context()), clientContextKey{}, request.Context()))
	defer revoke()
	lease := l.quota.NewLease(l.clients.NewClient(l.trustedProxies.FindClientAddress(parseRemoteAddress(request.RemoteAddr), request.Header)), revoke)
	for !lease.Resize(1) {
		select {
		case <-l.releases:
		case <-request.Context().Done():
			http.Error(writer, "the portal is overloaded", http.StatusServiceUnavailable)
			return
		}
	}
	defer l.releaseSlot(lease)
	// A client that sends or reads slowly must not keep the buffers of a revoked slot.
	controller := http.NewResponseController(writer)
	stop := context.AfterFunc(ctx, func() {
		_, _ = controller.SetWriteDeadline(time.Now()), controller.SetReadDeadline(time.Now()) // Only a closed connection fails.
	})
	defer stop()
	l.next.ServeHTTP(writer, request.WithContext(ctx))
	if !stop() {
		panic(http.ErrAbortHandler) // The expired deadlines must not reach the next request of this connection.
	}
}

func (l *slotLimiter) releaseSlot(lease *fairshare.Lease) {
	lease.Release()
	select {
	case l.releases <- struct{}{}:
	default:
	}
}
