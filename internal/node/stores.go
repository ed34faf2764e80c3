package node

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/pinchain/pinchain/internal/node/consensus/continuity"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// JoinDataDirectory returns the path of name in the data directory.
func (c Config) JoinDataDirectory(name string) string { return filepath.Join(c.DataDirectory, name) }

// GetPayloadDirectory returns the directory of the payload log.
func (c Config) GetPayloadDirectory() string { return c.JoinDataDirectory("payloads") }

// GetCheckpointDirectory returns the directory of the checkpoint certificates.
func (c Config) GetCheckpointDirectory() string { return c.JoinDataDirectory("checkpoints") }

// GetEpochDirectory returns the directory of the proofs that epochs have ended.
func (c Config) GetEpochDirectory() string { return c.JoinDataDirectory("epochs") }

func (c Config) getEpochCopyDirectory() string { return c.KeyFile + ".epochs" }

func (c Config) getConsensusDirectory(epoch quorum.Epoch) string {
	if epoch == 0 {
		return c.JoinDataDirectory("consensus")
	}
	return c.JoinDataDirectory(fmt.Sprintf("consensus-%d", epoch))
}

// LocateContinuity returns the files which prove that the consensus stores have the votes of keys.
func (c Config) LocateContinuity(keys protocol.ValidatorKeys) continuity.Files {
	return continuity.Locate(c.KeyFile, c.DataDirectory, keys.Validator().IdentityKey)
}

// GetExternalDirectory returns the directory of the external headers and bodies.
func (c Config) GetExternalDirectory() string { return c.JoinDataDirectory("external") }

func (c Config) getIndexDirectory() string { return filepath.Join(c.DerivedDirectory, "index") }

func (c Config) getChainDirectory() string { return filepath.Join(c.DerivedDirectory, "chain") }

// BuildObserverConfig returns the observer's configuration, without FetchFromValidators.
func (c Config) BuildObserverConfig(network *protocol.Network, logger *slog.Logger) observer.Config {
	return observer.Config{
		Params: network.ExternalParams, SpentWindow: network.External.SpentWindow, GenesisPin: network.External.Pin(),
		Directory: c.GetExternalDirectory(), Archive: c.External.Archive, RetainsPinnedBodies: c.BuildRetention(network.Epochs) == nil,
		IndexDirectory: c.getIndexDirectory(), IndexCacheBytes: uint64(c.Cache.IndexMiB) << 20, KeepsUndoLog: true,
		SpareBodyCount: observer.DefaultSpareBodyCount,
		Peers:          c.External.Peers, Name: c.Name, Logger: logger,
	}
}

// BuildExecutionConfig returns the executed chain's configuration, with a new transaction cache.
func (c Config) BuildExecutionConfig(network *protocol.Network, views execution.Views, logger *slog.Logger) execution.Config {
	return execution.Config{
		Network: network, Directory: c.getChainDirectory(), CacheBytes: int64(c.Cache.StateMiB) << 20,
		Transactions: execution.NewTransactionCache(network), Views: views, Logger: logger,
		CountHistoryBlocks: func(height protocol.Height) uint64 { return c.countHistoryBlocks(network.Epochs, height) },
	}
}
