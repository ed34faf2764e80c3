// Package rpc serves the Ethereum JSON-RPC methods and the pin_ methods, over HTTP and WebSocket
// on one port.
//
// Invariants:
//   - Every read goes through a snapshot, which hides the blocks above the certified height. Only a fetchedReader sees later ones.
//   - While the node is not current, only its status, sends and fetchedReaders may answer. The other methods
//     return a retryable error, never old state or "not found".
//   - An answer that a later block can change needs a snapshot that a quorum confirmed after the request arrived.
//   - Every read runs on a worker of one pool, which bounds the cores that reads take from execution.
//     The status methods need no worker.
//   - A large result is encoded only after its memory is reserved in the budget of package jsonrpc.
package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/semaphore"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/peerblocks"
	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof"
)

// DefaultListenAddress accepts connections from this machine only.
const DefaultListenAddress = "127.0.0.1:8545"

// Checkpoints is the part of checkpoint.Tracker and readiness.Monitor that the server needs.
type Checkpoints interface {
	Certified() *watch.Value[protocol.CertifiedCheckpoint]
	FindCertificate(height protocol.Height) (protocol.CertifiedCheckpoint, error)
	CertifyAncestor(height protocol.Height) (protocol.CertifiedCheckpoint, quorum.Epoch, error)
	CheckCurrent() error
	CheckFollowing() error
	WaitForConfirmation(ctx context.Context, arrivalTime time.Time) error
	IsLagging() bool
}

// Observer is the part of observer.Observer that the server needs.
type Observer interface {
	GetHistoricalView(ctx context.Context, pinHash chainhash.Hash) (bitcoin.View, error)
	GetRawBlock(hash chainhash.Hash) ([]byte, error)
	ExpectsPinnedBody(height bitcoin.Height) bool
	GetStatus() observer.Status
}

// Mesh is the part of p2p.Mesh that the server needs.
type Mesh interface {
	ListConnectedPeers() []quorum.ValidatorIndex
}

// Config holds the settings and dependencies of a Server.
type Config struct {
	Network *protocol.Network
	// GetEpoch is safe for concurrent use.
	GetEpoch func() Epoch
	// ListenAddress is a TCP host and port. Empty selects DefaultListenAddress.
	ListenAddress string
	// AllowedHosts lists the names that a Host header may have, beside localhost and IP addresses.
	// "*" allows all.
	AllowedHosts []string
	// AllowedOrigins lists the web origins, such as "https://app.example", whose pages may call the
	// server. "*" allows all. A request without an Origin header is always allowed.
	AllowedOrigins []string
	// TrustedProxies is the argument of jsonrpc.ParseTrustedProxies.
	TrustedProxies []string
	// Version is the program version in web3_clientVersion.
	Version string
	// Now is the clock in pin_getStatus, and that of Checkpoints.
	Now func() time.Time
	// GetSyncStatus is statesync.Syncer.GetStatus.
	GetSyncStatus func() pinapi.SyncStatus
	// GetPublisherStatus is anchoring.Service.GetStatus.
	GetPublisherStatus func() pinapi.PublisherStatus
	// GetPayload is payloadlog.Log.GetPayload.
	GetPayload func(protocol.Height) (*protocol.SealedPayload, error)
	// Pages serves the GET and HEAD requests that pass the Host check. It must change no state.
	Pages http.Handler
	// ObserveSubmission receives the outcome of each synchronous send. Unless err is set, submission is done.
	ObserveSubmission func(receivedAt time.Time, submission *mempool.Submission, err error)

	// Finalized is the last ordered payload. No result is read from it.
	Finalized    *watch.Value[*protocol.SealedPayload]
	Chain        *execution.Chain
	Checkpoints  Checkpoints
	PeerBlocks   *peerblocks.Cache
	Pool         *mempool.Pool
	Observer     Observer
	Mesh         Mesh
	ListEvidence func() ([]consensus.Evidence, error)
	// GetLeadership is consensus.Engine.GetLeadership.
	GetLeadership  func() consensus.Leadership
	ListValidators func() []pinapi.ValidatorActivity
	Logger         *slog.Logger
}

// Server is the JSON-RPC endpoint of one node.
type Server struct {
	config    Config
	listener  *net.TCPListener
	transport *jsonrpc.Server
	// startingHeight is the executed height at the start of the node.
	startingHeight protocol.Height

	workers          *fairshare.Pool
	subscriptions    *fairshare.Quota
	filters          *filterTable
	certifiedWaiters *heightWaiters
	provers          *heightCache[*receiptproof.Prover]
	blockProofs      *heightCache[receiptproof.BlockProof]
	ancestorProofs   *heightCache[receiptproof.BlockProof]
	// ancestorThrottle divides the rate at which ancestorProofs builds values among the clients.
	ancestorThrottle *fairshare.Throttle
	// ancestorBuilt signals the end of each such build.
	ancestorBuilt watch.Value[struct{}]
	// receiptWorkers encodes the large reply to the first send of an executed transaction. Its fee pays for that work, and
	// the budget of a block bounds it, so it does not queue behind reads.
	receiptWorkers *fairshare.Pool
	// Each has maxConfirmationWaiters permits. A refused send can wait for a whole lease, so reads must not queue behind it.
	// Likewise, a fetchedReader must not queue behind the reads that wait for execution.
	confirmationWaiters, refusalWaiters, fetchedWaiters *semaphore.Weighted
	// headNotifications has the encodings that all newHeads subscriptions share.
	headNotifications *heightCache[json.RawMessage]
	// absenceHeights has, for each transaction that was recently in the mempool, a height up to which no block has it.
	absenceHeights *lru.Cache[common.Hash, protocol.Height]
	// sendTimes has the time of each recent eth_sendRawTransaction.
	sendTimes       *lru.Cache[common.Hash, time.Time]
	lastBacklogTime atomic.Pointer[time.Time]
	pauses          pauseDetector
	// storeUse is read-locked by each request that may use a store. Run locks it permanently.
	storeUse sync.RWMutex

	// lifetime ends when the server begins to stop, and cancels every request.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// failure carries the first error that must stop the node.
	failure chan error
}

// New binds the listen address. The caller must call Run, which releases it.
func New(config Config) (*Server, error) {
	if err := validateAccessLists(config); err != nil {
		return nil, err
	}
	proxies, err := jsonrpc.ParseTrustedProxies(config.TrustedProxies)
	if err != nil {
		return nil, fmt.Errorf("rpc.trusted_proxies: %w", err)
	}
	s := &Server{
		config:           config,
		startingHeight:   config.Chain.Head().Load().Height(),
		workers:          fairshare.NewPool(countReadWorkers()),
		receiptWorkers:   fairshare.NewPool(receiptWorkerCount),
		subscriptions:    fairshare.NewQuota(maxSubscriptions, 0),
		filters:          newFilterTable(),
		certifiedWaiters: newHeightWaiters(),
		absenceHeights:   lru.NewCache[common.Hash, protocol.Height](maxAbsenceHeights),
		sendTimes:        lru.NewCache[common.Hash, time.Time](maxSendTimes),
		pauses:           pauseDetector{getTime: config.Now},
		failure:          make(chan error, 1),
	}
	s.provers, s.blockProofs = newHeightCache(s.buildProver), newHeightCache(s.buildBlockProof)
	s.ancestorProofs, s.ancestorThrottle = newHeightCache(s.buildAncestorProof), newAncestorThrottle()
	s.confirmationWaiters = semaphore.NewWeighted(maxConfirmationWaiters)
	s.fetchedWaiters = semaphore.NewWeighted(maxConfirmationWaiters)
	s.refusalWaiters = semaphore.NewWeighted(maxConfirmationWaiters)
	s.workers.SetYieldCondition(s.observeBacklog)
	s.headNotifications = newHeightCache(s.encodeHeader)
	s.transport = jsonrpc.NewServer(s.workers, fairshare.NewThrottle(countTransportCores()), config.Logger)
	s.transport.SetTrustedProxies(proxies)
	for namespace, api := range map[string]any{"eth": ethAPI{s}, "pin": pinAPI{s}, "debug": debugAPI{s}, "net": netAPI{s}, "web3": web3API{s}} {
		if err := s.RegisterAPI(namespace, api); err != nil {
			return nil, err
		}
	}
	listener, err := net.Listen("tcp", cmp.Or(config.ListenAddress, DefaultListenAddress))
	if err != nil {
		return nil, fmt.Errorf("RPC listen address: %w", err)
	}
	s.listener = listener.(*net.TCPListener)
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	return s, nil
}

// RegisterAPI serves the exported methods of api in namespace, in place of any with the same names.
func (s *Server) RegisterAPI(namespace string, api any) error {
	return s.transport.RegisterAPI(namespace, api)
}

// DialInProcess returns a connection without a socket, under the same limits as any other.
func (s *Server) DialInProcess() *ethrpc.Client { return s.transport.DialInProcess() }

// GetMemoryUsage returns the bytes that connections, requests and replies hold of their budget.
func (s *Server) GetMemoryUsage() int64 { return s.transport.GetMemoryUsage() }

// Address returns the bound host and port.
func (s *Server) Address() string { return s.listener.Addr().String() }

// Run serves requests until ctx ends, the listener fails, or a request reads corrupt data.
// No request uses a store after it returns.
func (s *Server) Run(ctx context.Context) error {
	transportCtx, stopTransport := context.WithCancel(context.WithoutCancel(ctx))
	var group sync.WaitGroup
	defer group.Wait()
	defer stopTransport()
	group.Go(func() { s.reportFailure(s.transport.Serve(transportCtx, s.listener, s.newHandler())) })
	group.Go(s.runHeartbeat)
	err := s.followCertified(ctx)
	s.endLifetime()
	s.storeUse.Lock()
	return err
}

func (s *Server) followCertified(ctx context.Context) error {
	for {
		certified, changed := s.config.Checkpoints.Certified().Watch()
		s.certifiedWaiters.advanceHeight(certified.Height)
		s.observeBacklog()
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		case err := <-s.failure:
			return fmt.Errorf("RPC server: %w", err)
		}
	}
}

// observeBacklog reports whether a finalized block has waited for the execution of its parent within backlogWindow.
func (s *Server) observeBacklog() bool {
	now := time.Now()
	if s.config.Finalized.Load().Height > s.config.Chain.Head().Load().Height()+1 {
		s.lastBacklogTime.Store(&now)
	}
	last := s.lastBacklogTime.Load()
	return last != nil && now.Sub(*last) < backlogWindow
}

func (s *Server) reportFailure(err error) {
	select {
	case s.failure <- err:
	default:
	}
}
