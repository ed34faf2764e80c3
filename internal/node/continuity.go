package node

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/node/consensus/continuity"
	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/node/epochs"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/node/quarantine"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// ReadContinuityStatus returns the highest status among the records of the node's keys.
func (c Config) ReadContinuityStatus(isDevnet bool) (highest continuity.Status, err error) {
	loaded, _ := LoadNodeKeys(c, isDevnet) // The node cannot vote with an unreadable key.
	for _, keys := range loaded {
		status, err := c.LocateContinuity(keys).ReadStatus()
		if err != nil {
			return status, err
		}
		highest = max(highest, status)
	}
	return highest, nil
}

// isDiskContinuous reports whether the data directory is the one that the node last wrote.
// A follower needs no proof: a copy of it signs nothing, so it cannot help to resume an ended epoch.
func (v *validator) isDiskContinuous() (bool, error) {
	keys, signer, err := v.keyring.selectKeys(v.network.Epochs.Latest().Load())
	if err != nil || signer == nil {
		return err == nil, err
	}
	status, err := v.config.LocateContinuity(keys).ReadStatus()
	return status == continuity.StatusOriginal, err
}

func (v *validator) wireQuarantine(e *epoch) (err error) {
	if !e.isFollower() {
		e.quarantine, err = quarantine.Open(quarantine.Config{
			Network: e.network, Self: e.self, Names: e.roster.Names, Locator: v.locator, Mesh: e.mesh, Payloads: v.payloads,
			File: quarantine.LocateFile(vfs.Default, v.config.DataDirectory), Logger: v.getLogger("consensus"),
		})
	}
	return err
}

// findRestore returns nil unless `pinchain recover` has permitted the validator to vote in e, or in an earlier epoch after e began.
func (e *epoch) findRestore() *epochs.Restore {
	if e.isFollower() || e.quarantine.GetRecord() == nil {
		return nil
	}
	record := e.quarantine.GetRecord()
	return &epochs.Restore{Time: record.Time, AbsentPeers: record.Peers}
}

// StoppedValidator describes the data of a validator in its latest epoch, while PermitVoting has locked it.
type StoppedValidator struct {
	Network *protocol.Network
	// Names is in the order of Network.Validators.
	Names []string
	// Height is that of the last block that the node knows of, which the copy of an epoch's end beside its key may prove.
	Height protocol.Height
	// HasBlocks is false if the data directory is empty, but for what a start takes from that copy.
	HasBlocks bool

	config   Config
	payloads *payloadlog.Log
	logger   *slog.Logger
}

// FindValidators returns the indexes of the validators with names.
func (v StoppedValidator) FindValidators(names []string) (indexes []quorum.ValidatorIndex, err error) {
	for _, name := range names {
		index := slices.Index(v.Names, strings.TrimSpace(name))
		if index < 0 {
			return nil, fmt.Errorf("epoch %d has no validator named %q, expected one of %s", v.Network.Epoch(), name, strings.Join(v.Names, ", "))
		}
		indexes = append(indexes, quorum.ValidatorIndex(index))
	}
	return indexes, nil
}

// PrepareResumption fails unless a network in which every validator has this data could extend its chain.
func (v StoppedValidator) PrepareResumption() error {
	executedHeight, err := execution.ReadLastHeight(v.config.BuildExecutionConfig(v.Network.Epochs.List()[0], nil, v.logger))
	if err != nil {
		return err
	}
	if missing := findMissingPayloads(v.payloads, executedHeight, v.Height); !missing.IsEmpty() {
		return fmt.Errorf("the chain reaches block %d, but this node has executed %d blocks and lacks the payloads %d to %d, so it could give no receipt: "+
			"if other validators hold them, start the node and let it catch up first; otherwise restore data_directory, derived_directory and %s "+
			"from one backup of a node that was current; then repeat this command", v.Height, executedHeight, missing.First, missing.Last, v.config.getEpochCopyDirectory())
	}
	directory := v.config.getConsensusDirectory(v.Network.Epoch())
	err = simplex.PrepareResumption(vfs.Default, directory, v.Network, v.Height+1-v.Network.GetFirstHeight(), v.logger)
	if errors.Is(err, simplex.ErrNotResumable) {
		return fmt.Errorf("%s: %w, %d, so no block could follow it; the store is missing or older than the payload log, or the backup is of a node "+
			"that was catching up, or of a follower of release 0.2.0 or earlier: do not start this node, but restore all of its directories "+
			"from the newest backup of another validator or an earlier one of its own, and repeat this command", directory, err, v.Height)
	}
	return err
}

// QuarantinePeers makes the validator ignore exactly absentPeers, until each proves that it has no discarded block.
func (v StoppedValidator) QuarantinePeers(absentPeers []quorum.ValidatorIndex) error {
	return quarantine.LocateFile(vfs.Default, v.config.DataDirectory).Write(quarantine.Record{
		Epoch: v.Network.Epoch(), Peers: absentPeers, Time: protocol.Timestamp(v.config.readClock().UnixMilli()),
	})
}

// PermitVoting lets the stopped validator of config vote in its latest epoch, which it returns, without a proof that its consensus
// store is current. The validator first waits for every other one, except those that prepare returns. prepare can also refuse.
func PermitVoting(config Config, logger *slog.Logger, prepare func(StoppedValidator) (absentPeers []quorum.ValidatorIndex, err error)) (_ quorum.Epoch, err error) {
	v := &validator{config: config, logger: logger}
	if err := v.loadIdentity(); err != nil {
		return 0, err
	}
	lock, err := process.LockDirectory(config.DataDirectory)
	if err != nil {
		return 0, fmt.Errorf("%w; stop the node first", err)
	}
	defer lock.Close()
	if v.payloads, err = payloadlog.Open(vfs.Default, config.GetPayloadDirectory(), config.Sync.ColdDirectory, v.network, logger); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, v.payloads.Close()) }()
	if err := v.loadEpochs(); err != nil {
		return 0, err
	}
	network := v.network.Epochs.Latest().Load()
	keys, signer, err := v.keyring.selectKeys(network)
	if err != nil {
		return 0, err
	}
	if signer == nil {
		return 0, fmt.Errorf("%s is not a validator key of epoch %d, and a follower needs no permission", config.KeyFile, network.Epoch())
	}
	absentPeers, err := prepare(StoppedValidator{
		Network: network, Names: v.locator.GetRoster(network).Names, Height: max(v.payloads.Last().Load().Height, network.GetFirstHeight()-1),
		HasBlocks: hasOwnPayloads(v.payloads, network.GetFirstHeight()-1), config: config, payloads: v.payloads, logger: logger,
	})
	if err != nil {
		return 0, err
	}
	return network.Epoch(), config.LocateContinuity(keys).Permit(network.Epoch(), absentPeers...)
}

// hasOwnPayloads does not count the payload at parentHeight if the log has skipped to it from the genesis.
func hasOwnPayloads(payloads *payloadlog.Log, parentHeight protocol.Height) bool {
	lastHeight, missingCount := payloads.Last().Load().Height, payloads.ListGaps().CountHeights()
	isOnlyParent := lastHeight == parentHeight && missingCount > 0 && missingCount == uint64(lastHeight)-1
	return lastHeight > 0 && !isOnlyParent
}

// findMissingPayloads returns the highest range above executedHeight and up to lastHeight that payloads lacks, which may be empty.
func findMissingPayloads(payloads *payloadlog.Log, executedHeight, lastHeight protocol.Height) gaps.Range {
	missing := payloads.ListGaps().AddRange(gaps.Range{First: payloads.Last().Load().Height + 1, Last: lastHeight}).GetHighest()
	return gaps.Range{First: max(missing.First, executedHeight+1), Last: missing.Last}
}
