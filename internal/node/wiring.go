package node

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/anchor/anchoring"
	"github.com/pinchain/pinchain/internal/node/bodyexchange"
	"github.com/pinchain/pinchain/internal/node/checkpoint"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/duty"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/metrics"
	"github.com/pinchain/pinchain/internal/node/networktime"
	"github.com/pinchain/pinchain/internal/node/ordering"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/node/pin"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/node/rpc"
	"github.com/pinchain/pinchain/internal/node/statesync"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// validator holds the parts of one node, in the order in which data flows through them.
type validator struct {
	config  Config
	hooks   Hooks
	logger  *slog.Logger
	network *protocol.Network
	keys    protocol.ValidatorKeys
	self    quorum.ValidatorIndex
	// signer, collectors and anchors are nil on a follower.
	signer     *quorum.Signer
	mesh       *p2p.Mesh
	collectors *collectors.Service
	clock      *networktime.Clock

	observer     *observer.Observer
	pins         *pin.Service
	transactions *execution.TransactionCache
	pool         *mempool.Pool
	duties       *duty.Tracker
	application  consensus.Application
	engine       consensus.Engine
	payloads     *payloadlog.Log
	chain        *execution.Chain
	readiness    *readiness.Monitor
	checkpoints  *checkpoint.Tracker
	syncer       *statesync.Syncer
	anchors      *anchoring.Service
	server       *rpc.Server

	validatorNames []string
	metrics        *metrics.Recorder
	// pages is served on the RPC address, and metricsPages on Config.MetricsAddress.
	pages, metricsPages http.ServeMux

	openedStores []io.Closer
}

// certifiedChain implements rpc.Checkpoints.
type certifiedChain struct {
	*checkpoint.Tracker
	*readiness.Monitor
}

func (v *validator) getLogger(component string) *slog.Logger {
	return v.logger.With("component", component)
}

func (v *validator) loadIdentity() (err error) {
	if v.network, err = protocol.LoadNetwork(v.config.GenesisFile); err != nil {
		return err
	}
	loadKey := v.loadValidatorIdentity
	if v.config.isFollower() {
		loadKey = v.loadFollowerIdentity
	}
	if err := loadKey(); err != nil {
		return err
	}
	v.mesh, err = p2p.New(p2p.Config{
		Network: v.network, Self: v.self, Identity: v.keys.Identity, FollowerKeys: v.config.Follower.AllowedKeys, Logger: v.getLogger("p2p"),
		ListenAddress: v.config.Validators.ListenAddress, PeerAddresses: v.config.Validators.PeerAddresses, Hooks: v.hooks.Mesh,
	})
	if err == nil && !v.config.isFollower() {
		v.collectors = collectors.NewService(v.mesh, v.network.ValidatorSet, v.self)
	}
	return err
}

func (v *validator) loadValidatorIdentity() (err error) {
	if v.keys, err = loadKeys(v.config.KeyFile, v.network.IsDevnet()); err != nil {
		return err
	}
	if v.signer, err = v.network.ValidatorSet.NewSigner(v.keys.BLS); err != nil {
		return fmt.Errorf("%s and %s: %w", v.config.KeyFile, v.config.GenesisFile, err)
	}
	v.self = v.signer.Index()
	return v.loadPeers()
}

func (v *validator) openStores() (err error) {
	// The payload log comes first: it refuses another network's data before anything is written.
	if v.payloads, err = payloadlog.Open(vfs.Default, v.config.GetPayloadDirectory(), v.config.Sync.ColdDirectory, v.network, v.getLogger("payloads")); err != nil {
		return err
	}
	v.openedStores = append(v.openedStores, v.payloads)

	bodies := bodyexchange.New(v.mesh, func(hash chainhash.Hash) ([]byte, error) { return v.observer.GetRawBlock(hash) })
	observerConfig := v.config.BuildObserverConfig(v.network, v.getLogger("observer"))
	observerConfig.FetchFromValidators = bodies.FetchBlock
	v.observer, err = observer.Open(observerConfig)
	if err != nil {
		return err
	}
	v.openedStores = append(v.openedStores, v.observer)
	v.getHistory().RetainViews(0) // No view expires before retainViews has run.

	executionConfig := v.config.BuildExecutionConfig(v.network, v.getHistory(), v.getLogger("execution"))
	executionConfig.GetPayloadEntries, executionConfig.ColdDirectory = v.payloads.GetTransactions, v.config.Sync.ColdDirectory
	v.transactions = executionConfig.Transactions
	v.chain, err = execution.Open(executionConfig)
	if err != nil {
		return err
	}
	v.openedStores = append(v.openedStores, v.chain)
	v.observer.SetExecutedPin(v.chain.DurablePin())

	v.readiness = readiness.NewMonitor(readiness.Config{
		BlockInterval: v.config.Consensus.BlockInterval.Duration, Now: v.config.readClock,
		GetFinalizedHeight: func() protocol.Height { return v.payloads.Last().Load().Height },
		GetExecutedHeight:  func() protocol.Height { return v.chain.Head().Load().Height() },
	})
	v.checkpoints, err = checkpoint.Open(checkpoint.Config{
		Network: v.network, Signer: v.signer, Mesh: v.mesh, Directory: v.config.GetCheckpointDirectory(),
		Readiness: v.readiness, GetTopology: v.collectors.GetTopology, WatchExecuted: v.watchExecutedHeight, GetHeader: v.getExecutedHeader,
		GetFinalized: v.payloads.Last().Load, Now: v.config.readClock, Logger: v.getLogger("checkpoint"), RetainedBlocks: v.config.Sync.RetainedBlocks,
	})
	if err != nil {
		return err
	}
	v.openedStores = append(v.openedStores, v.checkpoints)
	return nil
}

func (v *validator) closeStores() (err error) {
	for _, store := range slices.Backward(v.openedStores) {
		err = errors.Join(err, store.Close())
	}
	return err
}

func (v *validator) wireServices() (err error) {
	v.clock = networktime.New(networktime.Config{
		ValidatorSet: v.network.ValidatorSet, Mesh: v.mesh, ReadLocalClock: v.config.readClock, Logger: v.getLogger("clock"),
	})
	v.metrics = metrics.NewRecorder(v.config.readClock)
	v.pins = pin.NewService(pin.Config{
		Network: v.network, Signer: v.signer, Mesh: v.mesh, Observer: v.observer, Finalized: v.payloads.Last(), Logger: v.getLogger("pin"),
	})
	listNextLeaders := func(count int) []quorum.ValidatorIndex { return v.engine.NextLeaders(count) }
	v.pool = mempool.New(mempool.Config{
		Network: v.network, Self: v.self, BlockInterval: v.config.Consensus.BlockInterval.Duration, Now: time.Now, Logger: v.getLogger("mempool"),
		NextLeaders:      listNextLeaders,
		GetNetworkHeight: func() protocol.Height { return v.readiness.GetHeights().Network },
	}, v.mesh, v.chain, v.transactions)
	getPublisherStatus, err := v.wireAnchoring()
	if err != nil {
		return err
	}
	v.syncer = v.newSyncer()
	v.duties = duty.NewTracker(duty.Config{
		Self: v.self, Pins: v.pins, Anchors: v.anchors, GetTransactionWait: v.pool.GetInclusionWait, NextLeaders: listNextLeaders,
	})
	v.application = &ordering.Application{
		Network: v.network, Log: v.payloads, Pins: v.pins, Anchors: v.anchors, Mempool: v.pool, Executor: measuredExecutor{v.chain, v.metrics}, Now: v.clock.Now,
		ObserveProposal: v.duties.ObserveProposal,
	}
	v.engine, err = v.hooks.NewEngine(v.getParts())
	if err != nil {
		return err
	}
	v.openedStores = append(v.openedStores, v.engine)
	v.server, err = rpc.New(rpc.Config{
		Network: v.network, GetEpoch: v.describeEpoch, Version: Version, Now: v.config.readClock, GetPublisherStatus: getPublisherStatus, Logger: v.getLogger("rpc"),
		ListenAddress: v.config.RPC.ListenAddress, AllowedHosts: v.config.RPC.AllowedHosts, AllowedOrigins: v.config.RPC.AllowedOrigins,
		Pages: &v.pages, ObserveSubmission: v.observeSubmission, ListValidators: v.listValidators,
		Finalized: v.payloads.Last(), Chain: v.chain, Checkpoints: certifiedChain{v.checkpoints, v.readiness}, Pool: v.pool, Observer: v.getHistory(), Mesh: v.mesh,
		ListEvidence: v.engine.ListEvidence, GetLeadership: v.engine.GetLeadership, GetSyncStatus: v.syncer.GetStatus, GetPayload: v.payloads.GetPayload,
	})
	return err
}

func (v *validator) wireAnchoring() (getStatus func() pinapi.PublisherStatus, err error) {
	if v.config.isFollower() {
		return func() pinapi.PublisherStatus { return pinapi.PublisherStatus{} }, nil
	}
	v.anchors, err = anchoring.New(anchoring.Config{
		Network: v.network, Self: v.self, Key: v.keys.Anchor, Settings: v.config.Anchor, FS: vfs.Default, Directory: v.config.JoinDataDirectory("anchor"),
		Observer: v.observer, Mesh: v.mesh, Chain: v.chain, Logger: v.getLogger("anchor"),
		Checkpoints: cmp.Or(v.hooks.AnchorCheckpoints, v.checkpoints.QuorumCertified()),
	})
	return v.anchors.GetStatus, err
}

func (v *validator) watchExecutedHeight() (protocol.Height, <-chan struct{}) {
	head, changed := v.chain.Head().Watch()
	return head.Height(), changed
}

func (v *validator) getExecutedHeader(height protocol.Height) (*types.Header, error) {
	header, err := v.chain.GetHeader(height)
	if err != nil {
		return nil, err
	}
	return header.Header, nil
}

func (v *validator) listValidators() (validators []pinapi.ValidatorActivity) {
	for index, activity := range v.engine.ListActivity() {
		validators = append(validators, pinapi.ValidatorActivity{
			VotedHeight: uint64(activity.VotedHeight), ProposedHeight: uint64(activity.ProposedHeight),
			CheckpointHeight: uint64(v.checkpoints.GetSignedHeight(quorum.ValidatorIndex(index))),
		})
	}
	for _, peer := range v.mesh.ListConnectedPeers() {
		validators[peer].Connected = true
	}
	if !v.config.isFollower() {
		for index, leader := range v.engine.NextLeaders(len(validators)) {
			validators[leader].SuccessionIndex = index
		}
	}
	return validators
}
