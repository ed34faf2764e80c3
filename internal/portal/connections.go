package portal

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"sync"

	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
)

// connectionLimiter divides the connections of a server among client addresses. At the limit, a new connection closes one of
// the address that holds most. It is closed itself if its own address would then hold more.
type connectionLimiter struct {
	trustedProxies jsonrpc.TrustedProxies
	clients        *fairshare.Registry
	quota          *fairshare.Quota
	// leases maps each open net.Conn to its *fairshare.Lease.
	leases sync.Map
}

type leaseContextKey struct{}

// limitConnections must follow the assignment of server.Handler.
func limitConnections(server *http.Server, limit int, trustedProxies jsonrpc.TrustedProxies) {
	l := &connectionLimiter{trustedProxies: trustedProxies, clients: fairshare.NewRegistry(), quota: fairshare.NewQuota(int64(limit), readTimeout)}
	server.ConnContext, server.ConnState, server.Handler = l.addConnection, l.releaseClosedConnection, l.identifyClients(server.Handler)
}

// parseRemoteAddress returns the zero address for a listener without IP addresses.
func parseRemoteAddress(text string) netip.Addr {
	remote, _ := netip.ParseAddrPort(text)
	return remote.Addr()
}

func (l *connectionLimiter) addConnection(ctx context.Context, added net.Conn) context.Context {
	closeConnection := func() { _ = added.Close() } // It fails only if the connection is closed.
	lease := l.quota.NewLease(l.clients.NewClient(parseRemoteAddress(added.RemoteAddr().String())), closeConnection)
	if l.leases.Store(added, lease); !lease.Resize(1) {
		closeConnection()
	}
	return context.WithValue(ctx, leaseContextKey{}, lease)
}

func (l *connectionLimiter) releaseClosedConnection(connection net.Conn, state http.ConnState) {
	if state != http.StateClosed {
		return
	}
	if lease, isOpen := l.leases.LoadAndDelete(connection); isOpen {
		lease.(*fairshare.Lease).Release()
	}
}

// identifyClients charges each connection to the client of its latest request, which differs behind a trusted proxy.
func (l *connectionLimiter) identifyClients(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		address := l.trustedProxies.FindClientAddress(parseRemoteAddress(request.RemoteAddr), request.Header)
		request.Context().Value(leaseContextKey{}).(*fairshare.Lease).Transfer(l.clients.NewClient(address))
		next.ServeHTTP(writer, request)
	})
}
