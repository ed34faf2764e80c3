// Package linkproxy forwards TCP connections on loopback, and impairs each direction separately.
//
// It needs no privileges and knows no protocol. A byte stream cannot lose or reorder data, so every
// impairment is a delay, as it is for an application above TCP.
package linkproxy

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/pinchain/pinchain/internal/platform/process"
)

const (
	// maxPortCount routes use 127.0.0.1. Further ones reuse the ports on the following addresses,
	// because a route for each pair of validators would exhaust the ports of one address.
	maxPortCount = 1024
	dialTimeout  = 10 * time.Second
)

// Route is a listener whose connections lead to one target.
type Route struct {
	// Address is the address to dial in place of the target.
	Address string
	// Outbound carries data to the target, and Inbound from it.
	Outbound, Inbound Direction
}

// Proxy is a set of routes.
type Proxy struct {
	lifetime   context.Context
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup
	addresses  []netip.AddrPort
}

// New returns a Proxy without routes.
func New() *Proxy {
	p := &Proxy{}
	p.lifetime, p.stop = context.WithCancelCause(context.Background())
	return p
}

// AddRoute starts forwarding to target. It is not safe for concurrent use.
func (p *Proxy) AddRoute(target string) (*Route, error) {
	address, err := p.selectAddress()
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		return nil, err
	}
	p.addresses = append(p.addresses, address)
	context.AfterFunc(p.lifetime, func() { _ = listener.Close() })
	route := &Route{Address: address.String()}
	p.goroutines.Go(func() {
		for {
			source, err := listener.Accept()
			if err != nil {
				p.stop(err)
				return
			}
			p.goroutines.Go(func() { route.forwardConnection(p.lifetime, source, target) })
		}
	})
	return route, nil
}

func (p *Proxy) selectAddress() (netip.AddrPort, error) {
	if len(p.addresses) >= maxPortCount {
		previous := p.addresses[len(p.addresses)-maxPortCount]
		return netip.AddrPortFrom(previous.Addr().Next(), previous.Port()), nil
	}
	reserved, err := process.ReserveAddresses(1)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.ParseAddrPort(reserved[0])
}

// Err returns the failure that stopped p, such as the limit on open files, or nil while p runs.
func (p *Proxy) Err() error { return context.Cause(p.lifetime) }

// Close ends every listener and connection.
func (p *Proxy) Close() {
	p.stop(net.ErrClosed)
	p.goroutines.Wait()
}

func (r *Route) forwardConnection(ctx context.Context, source net.Conn, targetAddress string) {
	defer source.Close()
	target, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	var directions sync.WaitGroup
	directions.Go(func() { r.Inbound.forwardStream(ctx, target, source) })
	r.Outbound.forwardStream(ctx, source, target)
	directions.Wait()
}
