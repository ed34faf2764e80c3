package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/anchor/anchoring"
	"github.com/pinchain/pinchain/internal/node/bodyexchange"
	"github.com/pinchain/pinchain/internal/node/checkpoint"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/epochs"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/networktime"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/peertips"
	"github.com/pinchain/pinchain/internal/node/pin"
	"github.com/pinchain/pinchain/internal/node/quarantine"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/node/statesync"
	"github.com/pinchain/pinchain/internal/node/transactionpath"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// epoch holds the parts of a node that depend on the validator set. The node builds them anew for each epoch.
type epoch struct {
	network *protocol.Network
	roster  epochs.Roster
	keys    protocol.ValidatorKeys
	self    quorum.ValidatorIndex
	// signer, collectors and anchors are nil on a follower.
	signer     *quorum.Signer
	mesh       *p2p.Mesh
	collectors *collectors.Service
	clock      *networktime.Clock
	bodies     *bodyexchange.Exchange
	tips       *peertips.Exchange
	quarantine *quarantine.Service

	pins        *pin.Service
	ordering    transactionpath.Ordering
	engine      consensus.Engine
	checkpoints *checkpoint.Tracker
	prober      *readiness.Prober
	changes     *epochs.Service
	syncer      *statesync.Syncer
	anchors     *anchoring.Service
	// importedCoins passes from each epoch to the next.
	importedCoins *anchoring.ImportedCoins
}

func (e *epoch) isFollower() bool { return e.signer == nil }

// getEpoch returns the parts of the current epoch.
func (v *validator) getEpoch() *epoch { return v.epoch.Load() }

// enterLatestEpoch builds the parts of the latest known epoch, and makes them current. Of the earlier ones, only the mesh may run.
func (v *validator) enterLatestEpoch() error {
	e := &epoch{network: v.network.Epochs.Latest().Load()}
	if _, err := protocol.GetRules(e.network.GetRulesVersion()); err != nil {
		return fmt.Errorf("epoch %d activated rules version %d at height %d, but this binary implements 1..%d: install a release that has it, and restart the node",
			e.network.Epoch(), e.network.GetRulesVersion(), e.network.GetFirstHeight(), protocol.GetMaxRulesVersion())
	}
	v.applyBlockInterval(e.network)
	for _, step := range []func(*epoch) error{v.storeParentPayload, v.wireMesh, v.wireQuarantine, v.wireTransactionPath, v.wireCheckpoints, v.wireProber, v.wireAnchoring, v.wireOrdering} {
		if err := step(e); err != nil {
			return err
		}
	}
	if previous := v.epoch.Swap(e); previous != nil {
		v.path.EnterEpoch(e.network, e.self, e.mesh)
	}
	return nil
}

func (v *validator) applyBlockInterval(network *protocol.Network) {
	interval, configured := v.config.GetBlockInterval(network), v.config.Consensus.BlockInterval.Duration
	if interval != configured && configured != protocol.DefaultBlockInterval {
		v.logger.Warn("consensus.block_interval has no effect in this epoch: change the interval with `pinchain network propose --block-interval`",
			"configured", configured, "epoch_interval", interval)
	}
	v.readiness.SetBlockInterval(interval)
}

// storeParentPayload leaves any gap below the epoch's parent to the syncer, because no engine serves an earlier epoch.
func (v *validator) storeParentPayload(e *epoch) error {
	parent := e.network.GetParentPayload()
	if v.path != nil && v.payloads.Last().Load().Hash == parent.ParentHash {
		v.path.FinalizePayload(parent)
	}
	return v.payloads.SkipTo(parent)
}

func (v *validator) wireMesh(e *epoch) (err error) {
	if e.keys, e.signer, err = v.keyring.selectKeys(e.network); err != nil {
		return err
	}
	e.roster = v.locator.GetRoster(e.network)
	config := p2p.Config{Network: e.network, Identity: e.keys.Identity, Logger: v.getLogger("p2p"), Hooks: v.hooks.Mesh}
	if e.isFollower() {
		e.self = p2p.GetFollowerSelf(e.network)
		config.PeerAddresses, config.FallbackPeers = v.config.selectUpstreams(e.network.Epoch(), e.roster)
	} else {
		e.self, config.PeerAddresses, config.FollowerKeys = e.signer.Index(), e.roster.Addresses, v.config.Follower.AllowedKeys
		config.SourceKeys = v.omitRefusedKeys(epochs.ListFormerKeys(e.network))
	}
	config.Self, config.ListenAddress = e.self, v.getListenAddress(e)
	if e.mesh, err = p2p.New(config); err != nil {
		return err
	}
	if !e.isFollower() {
		e.collectors = collectors.NewService(e.mesh, e.network.ValidatorSet, e.self)
	}
	e.bodies = bodyexchange.New(e.mesh, v.observer.GetRawBlock)
	e.tips = peertips.New(e.mesh, len(e.network.Validators), v.observer.Headers(), v.observer.Tip().Load)
	var previousClock *networktime.Clock
	if previous := v.getEpoch(); previous != nil {
		previousClock = previous.clock
	}
	e.clock = networktime.New(networktime.Config{
		Network: e.network, Self: e.self, Mesh: e.mesh, ReadLocalClock: v.config.readClock, Logger: v.getLogger("clock"),
	}, previousClock)
	return nil
}

// wireTransactionPath builds the path and its pool in the first epoch. Both outlast it.
func (v *validator) wireTransactionPath(e *epoch) error {
	if v.path == nil {
		v.path = transactionpath.NewService(mempool.Config{
			Network: e.network, Self: e.self, BlockInterval: v.config.Consensus.BlockInterval.Duration, Now: time.Now, Logger: v.getLogger("mempool"),
			NextLeaders:      func(count int) []quorum.ValidatorIndex { return v.getEpoch().engine.NextLeaders(count) },
			GetNetworkHeight: func() protocol.Height { return v.readiness.GetHeights().Network },
		}, e.mesh, v.chain, v.transactions)
		v.metrics.RegisterPool(v.path)
	}
	if version := e.network.GetRulesVersion(); version < protocol.MinWindowRulesVersion {
		v.logger.Warn("the network's rules have no execution window, so an overload or a lying leader can delay receipts: activate a later version",
			"rules_version", version, "min_rules_version", protocol.MinWindowRulesVersion)
	}
	e.mesh.OnConnect(v.path.ObserveConnection)
	return nil
}

func (v *validator) wireCheckpoints(e *epoch) (err error) {
	config := checkpoint.Config{
		Network: e.network, Signer: e.signer, Mesh: e.mesh, Directory: v.config.GetCheckpointDirectory(), ListGaps: v.chain.ListGaps,
		Readiness: v.readiness, GetTopology: e.collectors.GetTopology, WatchExecuted: v.watchExecutedHeight, GetHeader: v.getExecutedHeader,
		GetFinalized: v.payloads.Last().Load, Logger: v.getLogger("checkpoint"), Retention: v.config.BuildRetention(v.network.Epochs),
		FindRecordedBlock: v.chain.FindRecordedBlock,
		FetchAncestorHash: func(ctx context.Context, height protocol.Height) (common.Hash, error) {
			return e.syncer.History.FetchAncestorHash(ctx, height)
		},
	}
	var previousChanges *epochs.Service
	if previous := v.getEpoch(); previous != nil {
		e.checkpoints, previousChanges = previous.checkpoints.NewSuccessor(config), previous.changes
	} else {
		config.FS = v.storeMonitor.WrapFS(vfs.Default, checkpoint.ErrStoreCorrupt)
		if e.checkpoints, err = checkpoint.Open(config); err != nil {
			return err
		}
		v.openedStores = append(v.openedStores, e.checkpoints)
	}
	e.changes = epochs.New(epochs.Config{
		Network: e.network, Self: e.self, Mesh: e.mesh, Store: v.getEpochStore(), Logger: v.getLogger("epochs"),
		Addresses: e.roster.Addresses, SeedAddresses: v.config.Validators.SeedAddresses, RetiredKeys: v.listRetiredKeys(e.network),
		FormerAddresses: v.locator.ListFormerAddresses(e.network), Locator: v.locator,
		Finalized: v.payloads.Last(), QuorumCertified: e.checkpoints.QuorumCertified(), GetHeader: v.getExecutedHeader, FindIdentity: func(identityKey []byte) ed25519.PrivateKey {
			if e.changes.CanSkipRecovery() {
				v.keyring.recordNextKey(v.network, identityKey)
			}
			return v.keyring.findIdentity(identityKey)
		},
		GetProgress: func() (protocol.Height, bool) {
			return v.chain.Head().Load().Height(), v.readiness.CheckCurrent() == nil
		},
		IsQuorumAhead:   v.readiness.IsQuorumAhead,
		Restore:         e.findRestore(),
		RetainedBlocks:  v.config.BuildRetention(v.network.Epochs).CountSteadyBlocks(),
		ExternalArchive: v.config.External.Archive, AllowedFollowers: v.config.Follower.AllowedKeys,
		ReportHistory: func() pinapi.HistoryReport { return e.syncer.History.ReportHistory().FormatRanges() },
	}, previousChanges)
	return nil
}

func (v *validator) wireProber(e *epoch) error {
	e.prober = readiness.NewProber(readiness.ProberConfig{
		Network: e.network, Self: e.self, Identity: e.keys.Identity, Mesh: e.mesh, Monitor: v.readiness,
		GetTopology: e.collectors.GetTopology, GetFinalized: v.payloads.Last().Load, GetPayloadHash: v.getExecutedPayloadHash, Logger: v.getLogger("readiness"),
		GetLastBlock: v.getLastBlock, FindRecordedBlock: v.chain.FindRecordedBlock,
		WatchVotedHeight: func() (consensus.VotedHeight, <-chan struct{}) { return e.engine.WatchVotedHeight() },
	})
	return nil
}

func (v *validator) wireAnchoring(e *epoch) (err error) {
	e.importedCoins = &anchoring.ImportedCoins{Key: v.keyring.original.Anchor.PubKey()}
	if previous := v.getEpoch(); previous != nil {
		e.importedCoins = previous.importedCoins
	}
	if e.isFollower() {
		return nil
	}
	// The wallet keeps its key when the validator's is replaced, because that key holds the coins.
	e.anchors, err = anchoring.New(anchoring.Config{
		Network: e.network, Self: e.self, Key: v.keyring.original.Anchor, Settings: v.config.Anchor, FS: vfs.Default, Directory: v.config.JoinDataDirectory("anchor"),
		Observer: v.observer, Mesh: e.mesh, Chain: v.chain, ImportedCoins: e.importedCoins, Logger: v.getLogger("anchor"),
		Checkpoints: cmp.Or(v.hooks.AnchorCheckpoints, e.checkpoints.QuorumCertified()), IsKeyReplaced: !e.keys.Identity.Equal(v.keyring.original.Identity),
	})
	return err
}

func (v *validator) wireOrdering(e *epoch) (err error) {
	e.syncer = v.newSyncer(e)
	e.pins = pin.NewService(pin.Config{
		Network: e.network, Signer: e.signer, Mesh: e.mesh, Observer: v.observer, Finalized: v.payloads.Last(), Logger: v.getLogger("pin"),
	})
	e.ordering = v.path.NewOrdering(transactionpath.Epoch{
		Network: e.network, Self: e.self, Log: v.payloads, Executor: measuredExecutor{v.chain, v.metrics},
		Pins: e.pins, Anchors: e.anchors, Changes: e.changes, Acknowledgements: e.checkpoints.GetAcknowledgements(), GetNetworkTime: e.clock.Now,
		GetCertified: e.checkpoints.Certified().Load,
	})
	e.engine, err = v.hooks.NewEngine(v.getParts(e))
	return err
}

// waitForGenesis exempts a follower, which does not vote and has no corrected clock.
func (v *validator) waitForGenesis(ctx context.Context, e *epoch) error {
	if e.isFollower() {
		return nil
	}
	return e.clock.WaitForGenesis(ctx, time.UnixMilli(int64(v.network.Timestamp)), v.readiness.HasChainStarted)
}

func (v *validator) listEpochServices(e *epoch) serviceTable {
	services := serviceTable{
		"clock": e.clock.Run,
		"consensus": func(ctx context.Context) error {
			if err := v.waitForGenesis(ctx, e); err != nil {
				return err
			}
			return v.runConsensus(ctx, e)
		},
		"execution":  e.syncer.Run,
		"checkpoint": e.checkpoints.Run,
		"readiness":  e.prober.Run,
	}
	if v.hooks.RunService != nil {
		services["hook"] = func(ctx context.Context) error { return v.hooks.RunService(ctx, v.getParts(e)) }
	}
	if !e.isFollower() {
		services["pin"], services["anchor"], services["collectors"] = e.pins.Run, e.anchors.Run, e.collectors.Run
		services["quarantine"] = e.quarantine.Run
	}
	return services
}
