package repair

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/protocol"
)

// History is the payload log of a node, with the other nodes that could supply what it lacks.
type History struct {
	Paths    Paths
	Payloads *payloadlog.Log
	// IsSoleValidator reports whether the latest epoch has no other validator.
	IsSoleValidator func() bool
	// MayHavePeers reports whether a node outside the validator set can connect and supply payloads.
	MayHavePeers func() bool
	Logger       *slog.Logger
}

func (p Paths) describeSoleRestore(cause error) error {
	return fmt.Errorf("%w; the network has no other validator, so restore %s, %s, %s.epochs and any sync.cold_directory from one backup, which loses the later blocks; "+
		"keep the current ones, which may be the only copy, and then run `pinchain recover resume-from-backup`",
		cause, p.DataDirectory, p.DerivedDirectory, p.KeyFile)
}

// CheckLog refuses a partial restore, after which no peer could supply the missing payloads.
func (h History) CheckLog(executedHeight protocol.Height) error {
	logHeight := h.Payloads.Last().Load().Height
	if executedHeight > logHeight && h.IsSoleValidator() {
		return h.Paths.describeSoleRestore(fmt.Errorf("the payload log ends at height %d, below the executed block %d", logHeight, executedHeight))
	}
	err := h.checkReplay(executedHeight)
	if err != nil && h.MayHavePeers() {
		h.Logger.Warn("this node catches up only if a follower or former validator supplies payloads", "otherwise", err)
		return nil
	}
	return err
}

// checkReplay fails if this node is the only validator, and lacks a payload above executedHeight in its log and its cold files.
// The services must not be running.
func (h History) checkReplay(executedHeight protocol.Height) error {
	if !h.IsSoleValidator() {
		return nil
	}
	if err := h.Payloads.CheckColdFiles(); err != nil {
		return err
	}
	for _, gap := range h.Payloads.ListGaps().AddSet(h.Payloads.GetColdLoss().Heights).RemoveRange(gaps.Range{First: 1, Last: executedHeight}) {
		if !h.hasColdPayloads(gap) {
			return h.Paths.describeMissingPayloads(gap)
		}
	}
	return nil
}

// CheckColdRead replaces a failed read of a cold file, which the syncer would retry, by a fatal error if no peer can supply the payloads.
func (h History) CheckColdRead(err error) error {
	if unreadable, isUnreadable := errors.AsType[*coldstore.UnreadableError](err); isUnreadable && h.IsSoleValidator() && !h.MayHavePeers() {
		return h.Paths.describeMissingPayloads(unreadable.Heights)
	}
	return err
}

// describeMissingPayloads names the cold files first, because an unmounted disk cannot be distinguished from deleted files.
func (p Paths) describeMissingPayloads(heights gaps.Range) error {
	return p.describeSoleRestore(fmt.Errorf("the chain cannot be recomputed without the pruned or lost payloads %d to %d; "+
		"if sync.cold_directory (%q) had them, mount its disk or copy its files from a backup, and restart the node, which loses no block; "+
		"continue only if no cold file has them", heights.First, heights.Last, p.ColdDirectory))
}

func (h History) hasColdPayloads(gap gaps.Range) bool {
	for height := gap.First; height <= gap.Last; height++ {
		if foundHeight, _ := h.Payloads.FindColdPayload(gaps.Range{First: height, Last: height}); foundHeight != height {
			return false
		}
	}
	return true
}
