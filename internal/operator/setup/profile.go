package setup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/statesync/history"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Profile selects how much history a node keeps.
type Profile string

const (
	// ProfileArchive keeps all history. The empty Profile equals it.
	ProfileArchive Profile = "archive"
	// ProfilePruned keeps prunedSpan of it, so its disk use is bounded apart from the state and the output index.
	ProfilePruned Profile = "pruned"

	// prunedSpan lets a validator that was down overnight catch up by replay, and its clients prove the receipts of a day.
	prunedSpan = 24 * time.Hour
)

func (p Profile) validate() error {
	if p != "" && p != ProfileArchive && p != ProfilePruned {
		return fmt.Errorf("--profile is %q, expected %s or %s", p, ProfilePruned, ProfileArchive)
	}
	return nil
}

// applyProfile converts prunedSpan to blocks with o.BlockInterval or, without it, the interval of the genesis file in o.Directory.
func (o NodeOptions) applyProfile(config *node.Config) error {
	if o.Profile != ProfilePruned {
		return nil
	}
	interval := o.BlockInterval
	if interval == 0 {
		network, err := protocol.LoadNetwork(filepath.Join(o.Directory, config.GenesisFile))
		if err == nil {
			interval = config.GetBlockInterval(network)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	config.Sync.RetainedBlocks = max(uint64(prunedSpan/cmp.Or(interval, protocol.DefaultBlockInterval)), history.MinRetainedBlocks)
	return nil
}
