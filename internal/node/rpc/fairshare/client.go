// Package fairshare divides a server's resources among its clients: a Quota divides a quantity such as
// memory, a Pool the time of workers, and a Throttle the CPU time outside them.
//
// All divide first among network addresses, and then among the connections of one address. So more
// connections take nothing from another address, and the clients behind one proxy are still separate.
// None limits a client while the resource is not exhausted.
package fairshare

import (
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common/lru"
)

const (
	// maxAddresses bounds a Registry. A forgotten address starts again without usage.
	maxAddresses = 32768
	// ipv6PrefixBits is the length of the prefix that one IPv6 host usually controls.
	ipv6PrefixBits = 64
)

// Client is one connection. It is safe for concurrent use and needs no release.
type Client struct {
	address, connection *accounts
	// hasRunTask is set once a task of the client has ended.
	hasRunTask atomic.Bool
}

// GetKeys returns comparable values that identify the address and the connection of c.
func (c *Client) GetKeys() (address, connection any) { return c.address, c.connection }

// accounts maps each Quota and scheduler to its state for one address or connection.
type accounts struct{ byResource sync.Map }

// getAccount returns the state that resource keeps in owner. The caller holds the mutex of resource.
func getAccount[Account any](owner *accounts, resource any) *Account {
	account, exists := owner.byResource.Load(resource)
	if !exists {
		account = new(Account)
		owner.byResource.Store(resource, account)
	}
	return account.(*Account)
}

// Registry groups clients by address. It is safe for concurrent use.
type Registry struct {
	mutex     sync.Mutex
	addresses lru.BasicLRU[netip.Addr, *accounts]
}

// NewRegistry returns an empty Registry.
func NewRegistry() *Registry {
	return &Registry{addresses: lru.NewBasicLRU[netip.Addr, *accounts](maxAddresses)}
}

// NewClient returns a new connection of address. The zero address stands for the process itself.
func (r *Registry) NewClient(address netip.Addr) *Client {
	if address = address.Unmap(); address.Is6() {
		address = netip.PrefixFrom(address, ipv6PrefixBits).Masked().Addr()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	shared, exists := r.addresses.Get(address)
	if !exists {
		shared = new(accounts)
		r.addresses.Add(address, shared)
	}
	return &Client{address: shared, connection: new(accounts)}
}
