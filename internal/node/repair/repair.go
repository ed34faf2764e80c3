// Package repair decides what a node does about a corrupt store, or about history that only it could hold.
//
// A corrupt store is moved aside and rebuilt, at most once in a process, and only if its content can be recomputed or
// fetched again. Otherwise the node exits with instructions for the operator. Nothing is deleted before it is replaced.
package repair

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/node/checkpoint"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/shardstore"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// ErrDerivedCorrupt is the kind of store of every errkind.ErrCorrupt that names no other.
var ErrDerivedCorrupt = errors.New("derived data")

// Paths locates the files of a node. ColdDirectory may be empty.
type Paths struct {
	GenesisFile, KeyFile                           string
	DataDirectory, DerivedDirectory, ColdDirectory string
	PayloadDirectory, CheckpointDirectory          string
	ChainDirectory, IndexDirectory                 string
}

// Repairer decides how the node reacts to the error that ended a run. It deletes nothing.
type Repairer struct {
	paths           Paths
	isSoleValidator func() bool
	logger          *slog.Logger
	// isRepaired has the kinds of store that this process has repaired. Damage that recurs indicates failing hardware.
	isRepaired map[error]bool
	// replayError is why the last run's payloads do not allow a recomputation of the chain, or nil.
	replayError error
}

// NewRepairer returns the repairer of one process. It calls isSoleValidator while every store is closed.
func NewRepairer(paths Paths, isSoleValidator func() bool, logger *slog.Logger) *Repairer {
	return &Repairer{paths: paths, isSoleValidator: isSoleValidator, logger: logger, isRepaired: make(map[error]bool)}
}

// InspectHistory records whether the chain can be recomputed from history. Call it when a run has ended
// with errkind.ErrCorrupt, before the payload log is closed.
func (r *Repairer) InspectHistory(history History) {
	if !history.MayHavePeers() {
		r.replayError = history.checkReplay(0)
	}
}

// RepairStore returns nil if the node can run again after cause, and otherwise the error with which it exits.
func (r *Repairer) RepairStore(ctx context.Context, cause error) error {
	storeKind, repair := ErrDerivedCorrupt, r.quarantineDerivedData
	switch {
	case (errors.Is(cause, payloadlog.ErrLogCorrupt) || errors.Is(cause, errkind.ErrIrreplaceable)) && r.isSoleValidator():
		return r.paths.describeSoleRestore(errkind.MarkIrreplaceable(cause))
	case errors.Is(cause, payloadlog.ErrLogCorrupt):
		storeKind, repair = payloadlog.ErrLogCorrupt, r.salvagePayloads
	case errors.Is(cause, errkind.ErrIrreplaceable):
		return fmt.Errorf("%w; check the disk, move %s and %s aside, and restart the node to catch up from its peers; "+
			"if no other validator holds the chain, keep both, and restore a backup instead",
			cause, r.paths.DataDirectory, r.paths.DerivedDirectory)
	case errors.Is(cause, checkpoint.ErrStoreCorrupt):
		storeKind, repair = checkpoint.ErrStoreCorrupt, r.salvageCertificates
	case errors.Is(cause, shardstore.ErrTableCorrupt):
		storeKind, repair = shardstore.ErrTableCorrupt, r.quarantineIndex
	case r.replayError != nil:
		return fmt.Errorf("%w; %w", cause, r.replayError)
	}
	if r.isRepaired[storeKind] {
		return fmt.Errorf("%w; the damage recurred after a repair, so check the disk; if the network was restored from an older backup than this node's data, "+
			"move %s and %s aside instead, and restart the node", cause, r.paths.DataDirectory, r.paths.DerivedDirectory)
	}
	r.isRepaired[storeKind] = true
	network, err := protocol.LoadNetwork(r.paths.GenesisFile)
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

func (r *Repairer) salvagePayloads(ctx context.Context, network *protocol.Network) (string, error) {
	return payloadlog.SalvageLog(ctx, vfs.Default, r.paths.PayloadDirectory, r.paths.ColdDirectory, network, r.logger)
}

func (r *Repairer) salvageCertificates(ctx context.Context, network *protocol.Network) (string, error) {
	return checkpoint.SalvageStore(ctx, vfs.Default, r.paths.CheckpointDirectory, network, r.logger)
}

// quarantineIndex keeps the chain, whose blocks may be the last copy.
func (r *Repairer) quarantineIndex(context.Context, *protocol.Network) (string, error) {
	return durablefs.QuarantineDirectory(vfs.Default, r.paths.IndexDirectory)
}

// quarantineDerivedData also moves the index, which may have caused a wrong result and has no views at old pins.
func (r *Repairer) quarantineDerivedData(context.Context, *protocol.Network) (string, error) {
	damagedDirectory, err := durablefs.QuarantineDirectory(vfs.Default, r.paths.ChainDirectory)
	if err == nil {
		_, err = durablefs.QuarantineDirectory(vfs.Default, r.paths.IndexDirectory)
	}
	return damagedDirectory, err
}
