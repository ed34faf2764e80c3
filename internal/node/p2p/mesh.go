// Package p2p connects every pair of validators with mutually authenticated TLS 1.3 links.
//
// A pair has one link, a TCP connection, in each of two lanes, so bulk data never delays a vote,
// not even in a socket buffer. The validator with the lower index dials, and the other one only if it has moved.
//
// Invariants:
//   - The sender that a handler sees holds that validator's identity key and has the same
//     genesis hash and epoch. Each epoch has its own mesh.
//   - Sending never blocks, and no queue or goroutine is shared between peers.
//   - The messages of one channel and sender arrive in order and at most once. A message in the
//     priority lane is lost only with its link, so resending from OnConnect repairs every loss.
//     A bulk message is also dropped when a queue is full, and any message while its sender exceeds the limit on invalid ones.
//   - Each peer has its own limits on frames, bytes, invalid messages, new links and warnings.
package p2p

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Config describes one validator's end of the mesh.
type Config struct {
	Network *protocol.Network
	// Self is the result of GetFollowerSelf on a follower.
	Self quorum.ValidatorIndex
	// Identity is the private half of the identity key of Self.
	Identity ed25519.PrivateKey
	// ListenAddress may be empty on a follower, which then has no public service.
	ListenAddress string
	// PeerAddresses holds a host:port for each validator index. The entry of Self may be empty.
	// A follower leaves the entries of the validators that it does not dial empty.
	PeerAddresses []string
	// FallbackPeers are validators that a follower dials only while all others refuse its key.
	FallbackPeers []quorum.ValidatorIndex
	// FollowerKeys holds the identity keys of the followers that may connect.
	FollowerKeys []hexutil.Bytes
	// SourceKeys are identity keys that SetGuests admits last. Such a peer only answers this node's requests.
	SourceKeys []hexutil.Bytes
	Logger     *slog.Logger
	Hooks      Hooks
}

// Validate checks that the key and the addresses fit the validator set.
func (c Config) Validate() error {
	validators := c.Network.Validators
	if int(c.Self) > len(validators) {
		return fmt.Errorf("validator index %d is outside the set of %d validators", c.Self, len(validators))
	}
	if len(c.Identity) != ed25519.PrivateKeySize || (!c.isFollower(c.Self) && !ed25519.PublicKey(validators[c.Self].IdentityKey).Equal(c.Identity.Public())) {
		return fmt.Errorf("the identity key is not the identity_key of validator %d", c.Self)
	}
	if len(c.PeerAddresses) != len(validators) {
		return fmt.Errorf("got %d peer addresses, expected one for each of %d validators", len(c.PeerAddresses), len(validators))
	}
	if _, _, err := net.SplitHostPort(c.ListenAddress); err != nil && !c.isFollower(c.Self) {
		return fmt.Errorf("listen address: %w", err)
	}
	for index, address := range c.PeerAddresses {
		if _, _, err := net.SplitHostPort(address); err != nil && index != int(c.Self) && (address != "" || !c.isFollower(c.Self)) {
			return fmt.Errorf("peer address of validator %d: %w", index, err)
		}
	}
	return c.validateFollowers()
}

// isDialer reports whether the node at index opens the links between itself and validator.
func (c Config) isDialer(index, validator quorum.ValidatorIndex) bool {
	return index < validator || c.isFollower(index)
}

func (c Config) dialsPeer(index quorum.ValidatorIndex) bool {
	return int(index) < len(c.PeerAddresses) && c.PeerAddresses[index] != "" && c.isDialer(c.Self, index)
}

// Mesh maintains the links of one validator. OpenChannel, OpenService, OnConnect and OnDisconnect
// must be called before Run; all other methods are safe for concurrent use.
type Mesh struct {
	config        Config
	authenticator *authenticator
	linkTimeout   time.Duration
	// peers is indexed by validator, and is nil at config.Self. The followers come last.
	peers                            []*peer
	followerUpload, followerDownload *rate.Limiter
	// writeBuffers holds *bufio.Writer values, so that an idle link owns none.
	writeBuffers sync.Pool
	goroutines   sync.WaitGroup
	// listenerMutex guards listener, and the changes of isRetired.
	listenerMutex sync.Mutex
	listener      net.Listener
	isRetired     atomic.Bool
	publicService *PublicService
	// openPublicCount is the number of connections for HasOpenPublicRequest.
	openPublicCount atomic.Int64
	// receivingLinkCount is the number of links with isReceivingResponse.
	receivingLinkCount atomic.Int32

	channels                            map[ChannelID]*Channel
	services                            map[ChannelID]*Service
	connectHandlers, disconnectHandlers []func(quorum.ValidatorIndex)
}

// New returns a mesh that opens no socket until Run.
func New(config Config) (*Mesh, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	authenticator, err := newAuthenticator(config)
	if err != nil {
		return nil, err
	}
	mesh := &Mesh{
		config:           config,
		authenticator:    authenticator,
		linkTimeout:      defaultLinkTimeout,
		peers:            make([]*peer, len(config.PeerAddresses)+len(config.FollowerKeys)+MaxGuests),
		followerUpload:   rate.NewLimiter(followerUploadBytesPerSecond, followerBurstBytes),
		followerDownload: rate.NewLimiter(followerDownloadBytesPerSecond, followerBurstBytes),
		writeBuffers:     sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }},
		channels:         make(map[ChannelID]*Channel),
		services:         make(map[ChannelID]*Service),
	}
	for index := range mesh.peers {
		if index != int(config.Self) {
			mesh.peers[index] = newPeer(quorum.ValidatorIndex(index))
		}
	}
	return mesh, nil
}

// OnConnect registers a handler that runs each time a peer becomes reachable in both lanes,
// including after a reconnect. The handler may send, may run concurrently and must not block.
func (m *Mesh) OnConnect(handle func(peer quorum.ValidatorIndex)) {
	m.connectHandlers = append(m.connectHandlers, handle)
}

// OnDisconnect registers a handler that runs after the last priority message of a validator's link, and before
// the first one of its next link. The handler may run concurrently and must not block.
func (m *Mesh) OnDisconnect(handle func(peer quorum.ValidatorIndex)) {
	m.disconnectHandlers = append(m.disconnectHandlers, handle)
}

// ListConnectedPeers returns the validators that have a link in both lanes, in ascending order.
func (m *Mesh) ListConnectedPeers() []quorum.ValidatorIndex {
	return listConnected(m.peers[:len(m.config.PeerAddresses)])
}

func listConnected(peers []*peer) (connected []quorum.ValidatorIndex) {
	for _, peer := range peers {
		if peer != nil && peer.isConnected() {
			connected = append(connected, peer.index)
		}
	}
	return connected
}

// Run listens and dials until ctx ends. It returns after the last handler has returned.
func (m *Mesh) Run(ctx context.Context) error {
	if err := m.startListening(ctx); err != nil {
		return err
	}
	for _, peer := range m.peers {
		for lane := range laneCount {
			if peer != nil && (peer.inherited[lane] != nil || m.config.dialsPeer(peer.index)) {
				m.goroutines.Go(func() {
					if m.continueLink(ctx, peer, lane); m.config.dialsPeer(peer.index) {
						m.maintainLink(ctx, peer, lane)
					}
				})
			}
		}
	}
	m.goroutines.Go(func() { m.dialWhileMoved(ctx) })
	<-ctx.Done()
	err := m.Retire()
	m.goroutines.Wait()
	for _, channel := range m.channels {
		channel.closeQueues()
	}
	return err
}

func (m *Mesh) startListening(ctx context.Context) error {
	m.listenerMutex.Lock()
	defer m.listenerMutex.Unlock()
	if m.isRetired.Load() || (m.config.isFollower(m.config.Self) && (m.config.ListenAddress == "" || m.publicService == nil)) {
		return nil
	}
	listener, err := net.Listen("tcp", m.config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for validators: %w", err)
	}
	m.listener = listener
	m.goroutines.Go(func() { m.acceptLinks(ctx, listener) })
	return nil
}

// Retire frees the listen address for the next epoch's mesh, and stops dialing. The links stay until Run ends.
func (m *Mesh) Retire() error {
	m.listenerMutex.Lock()
	defer m.listenerMutex.Unlock()
	if m.isRetired.Swap(true) || m.listener == nil {
		return nil
	}
	return m.listener.Close()
}

// getPeer returns nil if index is this node or unknown.
func (m *Mesh) getPeer(index quorum.ValidatorIndex) *peer {
	if int(index) >= len(m.peers) {
		return nil
	}
	return m.peers[index]
}

// getLink returns the current link to validator index, or nil.
func (m *Mesh) getLink(index quorum.ValidatorIndex, lane lane) *link {
	if peer := m.getPeer(index); peer != nil {
		return peer.links[lane].Load()
	}
	return nil
}
