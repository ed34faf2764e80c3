package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/checkpoint"
	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/epochs"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/shardstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

const restorationPollInterval = time.Second

// errDerivedCorrupt is the kind of store of every errkind.ErrCorrupt that names no other.
var errDerivedCorrupt = errors.New("derived data")

// storeRepairer decides how the node reacts to the error that ended a run. It deletes nothing.
type storeRepairer struct {
	config Config
	logger *slog.Logger
	// isRepaired has the kinds of store that this process has repaired. Damage that recurs indicates failing hardware.
	isRepaired map[error]bool
	// replayError is why the last run's payloads do not allow a recomputation of the chain, or nil.
	replayError error
}

// repairStore returns nil if the node can run again after cause, and otherwise the error with which it exits.
func (r storeRepairer) repairStore(ctx context.Context, cause error) error {
	storeKind, repair := errDerivedCorrupt, r.quarantineDerivedData
	switch {
	case (errors.Is(cause, payloadlog.ErrLogCorrupt) || errors.Is(cause, errkind.ErrIrreplaceable)) && r.isOnlyValidator():
		return r.config.describeSoleRestore(errkind.MarkIrreplaceable(cause))
	case errors.Is(cause, payloadlog.ErrLogCorrupt):
		storeKind, repair = payloadlog.ErrLogCorrupt, r.salvagePayloads
	case errors.Is(cause, errkind.ErrIrreplaceable):
		return fmt.Errorf("%w; check the disk, move %s and %s aside, and restart the node to catch up from its peers; "+
			"if no other validator holds the chain, keep both, and restore a backup instead",
			cause, r.config.DataDirectory, r.config.DerivedDirectory)
	case errors.Is(cause, checkpoint.ErrStoreCorrupt):
		storeKind, repair = checkpoint.ErrStoreCorrupt, r.salvageCertificates
	case errors.Is(cause, shardstore.ErrTableCorrupt):
		storeKind, repair = shardstore.ErrTableCorrupt, r.quarantineIndex
	case r.replayError != nil:
		return fmt.Errorf("%w; %w", cause, r.replayError)
	}
	if r.isRepaired[storeKind] {
		return fmt.Errorf("%w; the damage recurred after a repair, so check the disk", cause)
	}
	r.isRepaired[storeKind] = true
	network, err := protocol.LoadNetwork(r.config.GenesisFile)
	if err != nil {
		return errors.Join(cause, err)
	}
	r.logger.Error("discarding corrupt data, to restore it", "store", storeKind, "cause", cause)
	damagedDirectory, err := repair(ctx, network)
	if err != nil {
		return fmt.Errorf("%w; the repair failed: %w", cause, err)
	}
	r.logger.Warn("moved the damaged store aside", "directory", damagedDirectory)
	return nil
}

func (c Config) describeSoleRestore(cause error) error {
	return fmt.Errorf("%w; the network has no other validator, so restore %s, %s, %s.epochs and any sync.cold_directory from one backup, which loses the later blocks; "+
		"keep the current ones, which may be the only copy, and then run `pinchain recover resume-from-backup`",
		cause, c.DataDirectory, c.DerivedDirectory, c.KeyFile)
}

// checkSoleValidatorLog refuses a partial restore, after which no peer could supply the missing payloads.
func (v *validator) checkSoleValidatorLog() error {
	logHeight, executedHeight := v.payloads.Last().Load().Height, v.chain.Head().Load().Height()
	if executedHeight > logHeight && v.isSoleValidator() {
		return v.config.describeSoleRestore(fmt.Errorf("the payload log ends at height %d, below the executed block %d", logHeight, executedHeight))
	}
	err := v.checkSoleReplay(executedHeight)
	if err != nil && v.mayHaveHistoryPeers() {
		v.logger.Warn("this node catches up only if a follower or former validator supplies payloads", "otherwise", err)
		return nil
	}
	return err
}

// mayHaveHistoryPeers reports whether a node outside the validator set can connect and supply payloads.
func (v *validator) mayHaveHistoryPeers() bool {
	return len(v.config.Follower.AllowedKeys) > 0 ||
		slices.ContainsFunc(epochs.ListFormerKeys(v.network.Epochs.Latest().Load()), func(key hexutil.Bytes) bool { return !v.keyring.hasIdentity(key) })
}

// checkSoleReplay fails if this node is the only validator, and lacks a payload above executedHeight in its log and its cold files.
// The services must not be running.
func (v *validator) checkSoleReplay(executedHeight protocol.Height) error {
	if !v.isSoleValidator() {
		return nil
	}
	if err := v.payloads.CheckColdFiles(); err != nil {
		return err
	}
	for _, gap := range v.payloads.ListGaps().AddSet(v.payloads.GetColdLoss().Heights).RemoveRange(gaps.Range{First: 1, Last: executedHeight}) {
		if !v.hasColdPayloads(gap) {
			return v.config.describeMissingPayloads(gap)
		}
	}
	return nil
}

// checkSoleColdRead replaces a failed read of a cold file, which the syncer would retry, by a fatal error if no peer can supply the payloads.
func (v *validator) checkSoleColdRead(err error) error {
	if unreadable, isUnreadable := errors.AsType[*coldstore.UnreadableError](err); isUnreadable && v.isSoleValidator() && !v.mayHaveHistoryPeers() {
		return v.config.describeMissingPayloads(unreadable.Heights)
	}
	return err
}

// describeMissingPayloads names the cold files first, because an unmounted disk cannot be distinguished from deleted files.
func (c Config) describeMissingPayloads(heights gaps.Range) error {
	return c.describeSoleRestore(fmt.Errorf("the chain cannot be recomputed without the pruned or lost payloads %d to %d; "+
		"if sync.cold_directory (%q) had them, mount its disk or copy its files from a backup, and restart the node, which loses no block; "+
		"continue only if no cold file has them", heights.First, heights.Last, c.Sync.ColdDirectory))
}

func (v *validator) hasColdPayloads(gap gaps.Range) bool {
	for height := gap.First; height <= gap.Last; height++ {
		if foundHeight, _ := v.payloads.FindColdPayload(gaps.Range{First: height, Last: height}); foundHeight != height {
			return false
		}
	}
	return true
}

func (v *validator) isSoleValidator() bool {
	latest := v.network.Epochs.Latest().Load()
	if v.config.isFollower() || len(latest.Validators) > 1 {
		return false
	}
	_, signer, err := v.keyring.selectKeys(latest)
	return err == nil && signer != nil
}

func (r storeRepairer) isOnlyValidator() bool {
	v := &validator{config: r.config, logger: r.logger}
	return v.loadIdentity() == nil && epochs.LoadEnds(r.config.GetEpochDirectory(), v.network) == nil && v.isSoleValidator()
}

func (r storeRepairer) salvagePayloads(ctx context.Context, network *protocol.Network) (string, error) {
	return payloadlog.SalvageLog(ctx, vfs.Default, r.config.GetPayloadDirectory(), r.config.Sync.ColdDirectory, network, r.logger)
}

func (r storeRepairer) salvageCertificates(ctx context.Context, network *protocol.Network) (string, error) {
	return checkpoint.SalvageStore(ctx, vfs.Default, r.config.GetCheckpointDirectory(), network, r.logger)
}

// quarantineIndex keeps the chain, whose blocks may be the last copy.
func (r storeRepairer) quarantineIndex(context.Context, *protocol.Network) (string, error) {
	return durablefs.QuarantineDirectory(vfs.Default, r.config.getIndexDirectory())
}

// quarantineDerivedData also moves the index, which may have caused a wrong result and has no views at old pins.
func (r storeRepairer) quarantineDerivedData(context.Context, *protocol.Network) (string, error) {
	damagedDirectory, err := durablefs.QuarantineDirectory(vfs.Default, r.config.getChainDirectory())
	if err == nil {
		_, err = durablefs.QuarantineDirectory(vfs.Default, r.config.getIndexDirectory())
	}
	return damagedDirectory, err
}

// removeReplacedData deletes the quarantined derived data once the node holds everything that it is configured to retain.
func (v *validator) removeReplacedData(ctx context.Context) error {
	for concurrency.Sleep(ctx, restorationPollInterval) {
		if status := v.getSyncStatus(); status.Stage == pinapi.StageCurrent && v.hasRetainedBlocks() {
			return errors.Join(durablefs.RemoveQuarantined(vfs.Default, v.config.getChainDirectory()), durablefs.RemoveQuarantined(vfs.Default, v.config.getIndexDirectory()))
		}
	}
	return nil
}

func (v *validator) hasRetainedBlocks() bool {
	missingHeight, retainedCount := v.chain.ListGaps().GetHighest().Last, protocol.Height(v.config.Sync.RetainedBlocks)
	return missingHeight == 0 || retainedCount > 0 && missingHeight+retainedCount <= v.chain.Head().Load().Height()
}
