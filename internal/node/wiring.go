package node

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/anchor/endscan"
	"github.com/pinchain/pinchain/internal/node/epochs"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/executor"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/node/metrics"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/node/peerblocks"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/node/repair"
	"github.com/pinchain/pinchain/internal/node/rpc"
	"github.com/pinchain/pinchain/internal/node/transactionpath"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
)

// validator holds the parts of one node that outlast an epoch, in the order in which data flows through them.
type validator struct {
	config Config
	hooks  Hooks
	logger *slog.Logger
	// network is epoch 0.
	network *protocol.Network
	keyring *keyring
	locator epochs.Locator
	epoch   atomic.Pointer[epoch]
	// engineUse is read-locked while a request reads an engine's store.
	engineUse sync.RWMutex

	observer     *observer.Observer
	transactions *execution.TransactionCache
	path         *transactionpath.Service
	payloads     *payloadlog.Log
	chain        *execution.Chain
	executor     *executor.Executor
	endAnchors   *endscan.Gate
	readiness    *readiness.Monitor
	peerBlocks   peerblocks.Cache
	server       *rpc.Server

	metrics *metrics.Recorder
	// pages is served on the RPC address, and metricsPages on Config.MetricsAddress.
	pages, metricsPages http.ServeMux

	openedStores []io.Closer
	storeMonitor *kvstore.Monitor
}

func (v *validator) getLogger(component string) *slog.Logger {
	return v.logger.With("component", component)
}

func (v *validator) loadIdentity() (err error) {
	if v.network, err = protocol.LoadNetwork(v.config.GenesisFile); err != nil {
		return err
	}
	keys, err := loadKeys(v.config.KeyFile, v.network.IsDevnet())
	if errors.Is(err, fs.ErrNotExist) && v.config.isFollower() {
		keys, err = GenerateProductionKeyFile(v.config.KeyFile)
	}
	if err != nil {
		return err
	}
	v.keyring = newKeyring(v.config, v.network.IsDevnet(), keys, v.logger)
	v.locator, err = v.config.loadLocator(v.network)
	return err
}

func (v *validator) getEpochStore() epochs.Store {
	return epochs.Store{FS: vfs.Default, Directory: v.config.GetEpochDirectory(), CopyDirectory: v.config.getEpochCopyDirectory(), Logger: v.getLogger("epochs")}
}

// loadEpochs follows the opening of the payload log.
func (v *validator) loadEpochs() error {
	if err := v.getEpochStore().RestoreEnds(v.network); err != nil {
		return err
	}
	if err := epochs.CheckLog(v.network.Epochs.Latest().Load(), v.payloads.Last().Load()); err != nil {
		return err
	}
	return v.checkFollowerConfig()
}

func (v *validator) openStores() (err error) {
	// The payload log comes first: it refuses another network's data before anything is written.
	payloadFS := v.storeMonitor.WrapFS(vfs.Default, payloadlog.ErrLogCorrupt)
	if v.payloads, err = payloadlog.Open(payloadFS, v.config.GetPayloadDirectory(), v.config.Sync.ColdDirectory, v.network, v.getLogger("payloads")); err != nil {
		return err
	}
	v.openedStores = append(v.openedStores, v.payloads)
	if err := v.loadEpochs(); err != nil {
		return err
	}

	observerConfig := v.config.BuildObserverConfig(v.network, v.getLogger("observer"))
	observerConfig.FetchFromValidators = func(ctx context.Context, hash chainhash.Hash) ([]byte, error) {
		return v.getEpoch().bodies.FetchBlock(ctx, hash)
	}
	observerConfig.GetNetworkTime = func() (time.Time, bool) { return v.getEpoch().clock.Now(), !v.getEpoch().isFollower() }
	observerConfig.GetScannedHeight = func() bitcoin.Height { return v.endAnchors.GetScannedHeight() }
	v.observer, err = observer.Open(observerConfig)
	if err != nil {
		return err
	}
	v.openedStores = append(v.openedStores, v.observer)
	v.getHistory().RetainViews(0) // No view expires before Executor.RetainViews has run.

	executionConfig := v.config.BuildExecutionConfig(v.network, v.getHistory(), v.getLogger("execution"))
	executionConfig.GetPayloadEntries, executionConfig.ColdDirectory = v.payloads.GetTransactions, v.config.Sync.ColdDirectory
	executionConfig.FS = v.storeMonitor.WrapFS(vfs.Default, repair.ErrDerivedCorrupt)
	v.transactions = executionConfig.Transactions
	v.chain, err = execution.Open(executionConfig)
	if err != nil {
		return err
	}
	v.openedStores = append(v.openedStores, v.chain)
	if err := v.getPayloadHistory().CheckLog(v.chain.Head().Load().Height()); err != nil {
		return err
	}
	v.observer.SetExecutedPin(v.chain.DurablePin())

	isDiskContinuous, err := v.isDiskContinuous()
	if err != nil {
		return err
	}
	v.endAnchors, err = endscan.OpenGate(endscan.GateConfig{
		Config: endscan.Config{
			Network: v.network, Observer: v.observer, Peers: v.config.External.Peers, FS: vfs.Default, Directory: v.config.DataDirectory, Logger: v.getLogger("epochs"),
		},
		IsDiskContinuous: isDiskContinuous,
		IsAnswering:      func() bool { return v.readiness.CheckCurrent() == nil },
	})
	if err != nil {
		return err
	}
	v.readiness = readiness.NewMonitor(readiness.Config{
		BlockInterval: v.config.GetBlockInterval(v.network.Epochs.Latest().Load()), Now: v.config.readClock, CheckEpochs: v.endAnchors.CheckEpochs, CheckEpochEnd: v.endAnchors.CheckEnd,
		GetFinalizedHeight: func() protocol.Height { return v.payloads.Last().Load().Height },
		GetExecutedHeight:  func() protocol.Height { return v.chain.Head().Load().Height() },
	})
	v.metrics = metrics.NewRecorder(v.config.readClock, v.getLogger("metrics"))
	v.executor = &executor.Executor{
		Network: v.network, Payloads: v.payloads, Chain: v.chain, Observer: v.getHistory(), Readiness: v.readiness,
		CheckReadError: v.getPayloadHistory().CheckColdRead, ObserveExecuted: v.metrics.ObserveExecuted,
	}
	return nil
}

func (v *validator) closeStores() (err error) {
	if e := v.getEpoch(); e != nil {
		err = e.engine.Close()
	}
	for _, store := range slices.Backward(v.openedStores) {
		err = errors.Join(err, store.Close())
	}
	return err
}

func (v *validator) wireServer() (err error) {
	current := currentEpoch{v.getEpoch, v.readiness}
	v.server, err = rpc.New(rpc.Config{
		Network: v.network, GetEpoch: v.describeEpoch, Version: Version, Now: v.config.readClock, GetPublisherStatus: v.getPublisherStatus, Logger: v.getLogger("rpc"),
		ListenAddress: v.config.RPC.ListenAddress, AllowedHosts: v.config.RPC.AllowedHosts, AllowedOrigins: v.config.RPC.AllowedOrigins,
		TrustedProxies: v.config.RPC.TrustedProxies,
		Pages:          &v.pages, PeerBlocks: &v.peerBlocks, ObserveSubmission: v.observeSubmission, ListValidators: v.listValidators,
		Finalized: v.payloads.Last(), Chain: v.chain, Checkpoints: current, Pool: v.path.Pool, Observer: v.getHistory(), Mesh: current,
		ListEvidence: v.listEvidence, GetLeadership: v.getLeadership, GetSyncStatus: v.getSyncStatus, GetPayload: v.payloads.GetPayload,
	})
	return err
}

func (v *validator) watchExecutedHeight() (protocol.Height, <-chan struct{}) {
	head, changed := v.chain.Head().Watch()
	return head.Height(), changed
}

func (v *validator) getLastBlock() protocol.Checkpoint {
	head := v.chain.Head().Load()
	return protocol.Checkpoint{Height: head.Height(), BlockHash: head.Hash()}
}

func (v *validator) getExecutedHeader(height protocol.Height) (*types.Header, error) {
	header, err := v.chain.GetHeader(height)
	if err != nil {
		return nil, err
	}
	return header.Header, nil
}

func (v *validator) getExecutedPayloadHash(height protocol.Height) (common.Hash, error) {
	header, err := v.getExecutedHeader(height)
	if err != nil {
		return common.Hash{}, err
	}
	return header.MixDigest, nil
}
