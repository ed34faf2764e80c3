package node

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/node/consensus/continuity"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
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

// PermitVoting lets the stopped validator of config vote in its latest epoch, which it returns, as if its consensus
// store were current. checkHeight receives the height of the last stored block, and can refuse.
func PermitVoting(config Config, logger *slog.Logger, checkHeight func(protocol.Height) error) (_ quorum.Epoch, err error) {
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
	if err := checkHeight(max(v.payloads.Last().Load().Height, network.GetFirstHeight()-1)); err != nil {
		return 0, err
	}
	return network.Epoch(), config.LocateContinuity(keys).Permit(network.Epoch())
}
