package cometbft

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/blocksync"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/libs/service"
	"github.com/cometbft/cometbft/mempool"
	cmtp2p "github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// node assembles CometBFT's components for one call of Engine.Run.
type node struct {
	*Engine
	logger log.Logger
	fail   context.CancelCauseFunc
	// cleanups release what start has acquired. They run in reverse order.
	cleanups []func() error

	blockStore *store.BlockStore
	stateStore state.Store
	peerSwitch *cmtp2p.Switch
}

// start must be followed by stop, even if it fails.
func (n *node) start(ctx context.Context) error {
	if err := n.openStores(); err != nil {
		return fmt.Errorf("open %s: %w", n.config.Directory, err)
	}
	consensusConfig := newConsensusConfig(n.config.Directory)
	executor, err := n.connectApplication(ctx, consensusConfig)
	if err != nil {
		return err
	}
	return n.startReactors(ctx, consensusConfig, executor)
}

func (n *node) stop() error {
	var err error
	for _, cleanup := range slices.Backward(n.cleanups) {
		err = errors.Join(err, cleanup())
	}
	return err
}

func (n *node) startService(component service.Service) error {
	component.SetLogger(n.logger)
	if err := component.Start(); err != nil {
		return fmt.Errorf("start %s: %w", component, err)
	}
	n.cleanups = append(n.cleanups, component.Stop)
	return nil
}

func (n *node) openStores() error {
	if err := os.MkdirAll(n.config.Directory, 0o700); err != nil {
		return err
	}
	blockDatabase, err := n.openDatabase("blocks")
	if err != nil {
		return err
	}
	stateDatabase, err := n.openDatabase("state")
	if err != nil {
		return err
	}
	n.blockStore = store.NewBlockStore(blockDatabase)
	n.stateStore = state.NewStore(stateDatabase, state.StoreOptions{DiscardABCIResponses: true})
	return nil
}

func (n *node) openDatabase(name string) (dbm.DB, error) {
	backend, err := dbm.NewGoLevelDB(name, n.config.Directory)
	if err != nil {
		return nil, err
	}
	database := &closableDatabase{DB: backend}
	n.cleanups = append(n.cleanups, database.Close)
	return database, nil
}

// loadState returns the stored or genesis state, unless the engine could never resume from it.
func (n *node) loadState() (state.State, error) {
	stored, err := n.stateStore.LoadFromDBOrGenesisDoc(n.genesis)
	if err != nil {
		return state.State{}, err
	}
	if stored.ChainID != n.genesis.ChainID {
		return state.State{}, fmt.Errorf("%s belongs to network %s, expected %s", n.config.Directory, stored.ChainID, n.genesis.ChainID)
	}
	if height, _ := n.config.Application.LastDelivered(); len(n.genesis.Validators) == 1 && int64(height) > n.blockStore.Height() {
		return state.State{}, errkind.Corruptf("%s ends at height %d, below the delivered height %d, and there is no peer to sync from",
			n.config.Directory, n.blockStore.Height(), height)
	}
	return stored, nil
}

// connectApplication runs the handshake, which delivers the stored blocks that the application lacks.
func (n *node) connectApplication(ctx context.Context, consensusConfig *cmtconfig.ConsensusConfig) (*state.BlockExecutor, error) {
	stored, err := n.loadState()
	if err != nil {
		return nil, err
	}
	connections := proxy.NewAppConns(proxy.NewLocalClientCreator(&adapter{
		ctx:                ctx,
		fail:               n.fail,
		application:        n.config.Application,
		logger:             n.logger,
		schedule:           n.schedule,
		pacer:              pacer{interval: n.config.BlockInterval},
		consensusConfig:    consensusConfig,
		initialStateHeight: stored.LastBlockHeight,
	}), proxy.NopMetrics())
	if err := n.startService(connections); err != nil {
		return nil, err
	}
	handshaker := cmtconsensus.NewHandshaker(n.stateStore, stored, n.blockStore, n.genesis)
	handshaker.SetLogger(n.logger)
	if err := handshaker.HandshakeWithContext(ctx, connections); err != nil {
		return nil, fmt.Errorf("replay %s: %w", n.config.Directory, err)
	}
	return state.NewBlockExecutor(n.stateStore, n.logger, connections.Consensus(), &mempool.NopMempool{}, state.EmptyEvidencePool{}, n.blockStore), nil
}

func (n *node) startReactors(ctx context.Context, consensusConfig *cmtconfig.ConsensusConfig, executor *state.BlockExecutor) error {
	replayed, err := n.stateStore.Load()
	if err != nil {
		return err
	}
	n.schedule.proposedHeight.Store(replayed.LastBlockHeight)
	signer, err := openSigner(ctx, n.config, n.fail)
	if err != nil {
		return err
	}
	n.cleanups = append(n.cleanups, signer.directory.Close)
	eventBus := types.NewEventBus()
	if err := n.startService(eventBus); err != nil {
		return err
	}

	machine := cmtconsensus.NewState(consensusConfig, replayed.Copy(), executor, n.blockStore, &mempool.NopMempool{}, state.EmptyEvidencePool{})
	machine.SetLogger(n.logger)
	machine.SetPrivValidator(signer)
	reactor := &consensusReactor{Reactor: cmtconsensus.NewReactor(machine, true), walPath: consensusConfig.WalFile(), fail: n.fail}
	reactor.SetLogger(n.logger)
	reactor.SetEventBus(eventBus)

	// A network that tolerates no fault cannot have advanced without this validator.
	needsBlockSync := n.config.Network.ValidatorSet.MaxFaulty() > 0
	syncReactor := blocksync.NewReactor(needsBlockSync, false, replayed.Copy(), executor, n.blockStore, signer.GetAddress(), 0, blocksync.NopMetrics())
	syncReactor.SetLogger(n.logger)
	if err := n.startSwitch(reactor, syncReactor); err != nil {
		return err
	}
	if !needsBlockSync {
		reactor.SwitchToConsensus(replayed, false)
	}
	return nil
}

func (n *node) startSwitch(reactor *consensusReactor, syncReactor *blocksync.Reactor) error {
	listenAddress, err := resolveAddress(getPeerID(n.config.Network, n.config.Self), n.config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen address: %w", err)
	}
	var transport *cmtp2p.MultiplexTransport
	n.peerSwitch, transport = newSwitch(n.config, n.genesis.ChainID, listenAddress)
	// The block sync reactor finds the consensus reactor by this name.
	n.peerSwitch.AddReactor("CONSENSUS", reactor)
	n.peerSwitch.AddReactor("BLOCKSYNC", syncReactor)
	if err := n.startService(n.peerSwitch); err != nil {
		return err
	}
	// The switch stops reactors in map order, in which block sync could start consensus after its stop.
	n.cleanups = append(n.cleanups, syncReactor.Stop, transport.Close)
	return transport.Listen(*listenAddress)
}
