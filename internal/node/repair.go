package node

import (
	"log/slog"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/internal/node/epochs"
	"github.com/pinchain/pinchain/internal/node/repair"
)

func (c Config) getRepairPaths() repair.Paths {
	return repair.Paths{
		GenesisFile: c.GenesisFile, KeyFile: c.KeyFile, DataDirectory: c.DataDirectory, DerivedDirectory: c.DerivedDirectory, ColdDirectory: c.Sync.ColdDirectory,
		PayloadDirectory: c.GetPayloadDirectory(), CheckpointDirectory: c.GetCheckpointDirectory(), ChainDirectory: c.getChainDirectory(), IndexDirectory: c.getIndexDirectory(),
	}
}

func newRepairer(config Config, logger *slog.Logger) *repair.Repairer {
	isSoleValidator := func() bool {
		v := &validator{config: config, logger: logger}
		return v.loadIdentity() == nil && epochs.LoadEnds(config.GetEpochDirectory(), v.network) == nil && v.isSoleValidator()
	}
	return repair.NewRepairer(config.getRepairPaths(), isSoleValidator, logger)
}

func (v *validator) newCleaner() repair.Cleaner {
	return repair.Cleaner{Paths: v.config.getRepairPaths(), Chain: v.chain, Retention: v.config.BuildRetention(v.network.Epochs), GetSyncStatus: v.getSyncStatus}
}

func (v *validator) getPayloadHistory() repair.History {
	return repair.History{
		Paths: v.config.getRepairPaths(), Payloads: v.payloads, IsSoleValidator: v.isSoleValidator, MayHavePeers: v.mayHaveHistoryPeers, Logger: v.logger,
	}
}

// mayHaveHistoryPeers reports whether a node outside the validator set can connect and supply payloads.
func (v *validator) mayHaveHistoryPeers() bool {
	return len(v.config.Follower.AllowedKeys) > 0 ||
		slices.ContainsFunc(epochs.ListFormerKeys(v.network.Epochs.Latest().Load()), func(key hexutil.Bytes) bool { return !v.keyring.hasIdentity(key) })
}

func (v *validator) isSoleValidator() bool {
	latest := v.network.Epochs.Latest().Load()
	if v.config.isFollower() || len(latest.Validators) > 1 {
		return false
	}
	_, signer, err := v.keyring.selectKeys(latest)
	return err == nil && signer != nil
}
