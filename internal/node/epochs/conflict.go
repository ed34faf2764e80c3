package epochs

import (
	"bytes"
	"context"
	"slices"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

var errConflictingEnd = errkind.Unavailablef("the end contradicts the blocks of this node")

// conflict is a valid end that contradicts this node's log. Either a restore of the whole network has discarded that end,
// or this node is in a second history beside a network that still runs.
type conflict struct {
	// epochs starts with the one that follows the end, and continues with those that were offered with it.
	epochs []*protocol.Network
	// err is the result of CheckLog.
	err error
}

// newConflict takes the epoch after the end, and the unverified ends that follow it.
func newConflict(next *protocol.Network, laterEnds []*protocol.EpochEnd, err error) *conflict {
	c := &conflict{epochs: []*protocol.Network{next}, err: err}
	for _, end := range laterEnds {
		if next, err = next.VerifyEnd(end); err != nil {
			break
		}
		c.epochs = append(c.epochs, next)
	}
	return c
}

// containsEnds reports whether ends, which are not empty, add nothing to c. c may be nil.
func (c *conflict) containsEnds(ends []*protocol.EpochEnd) bool {
	return c != nil && len(ends) <= len(c.epochs) && slices.EqualFunc(ends, c.epochs[:len(ends)], func(end *protocol.EpochEnd, next *protocol.Network) bool {
		return bytes.Equal(end.Payload, next.PreviousEnd.Payload)
	})
}

// resolveConflicts ends Run at the first conflict, unless this epoch has a running quorum and the conflict's last epoch cannot have one.
func (s *Service) resolveConflicts(ctx context.Context) {
	for resolved := (*conflict)(nil); ; {
		latest, err := s.conflict.WaitUntil(ctx, func(latest *conflict) bool { return latest != resolved })
		if err != nil {
			return
		}
		_, isCurrent := s.config.GetProgress()
		last, running := latest.epochs[len(latest.epochs)-1], s.config.Mesh.ListConnectedPeers()
		if s.config.isValidator() {
			running = append(running, s.config.Self)
		}
		switch hasQuorum := len(running) >= s.config.Network.ValidatorSet.Quorum(); {
		case hasQuorum && s.intersectsEveryQuorum(running, last):
			resolved = latest
			s.config.Logger.Warn("ignoring a change that a restore of the whole network has discarded: stop the node that offers it, "+
				"move its data_directory, derived_directory and key.json.epochs aside, and restart it",
				"discarded_epoch", last.Epoch(), "change_height", latest.epochs[0].GetParentPayload().Height)
		case hasQuorum || isCurrent || !s.config.IsRestored:
			s.reportFailure(latest.err)
			return
		case !concurrency.Sleep(ctx, endPollInterval): // The node answers nothing until more validators connect.
			return
		}
	}
}

// intersectsEveryQuorum reports whether every quorum of other has one of running, which are validators of this node's epoch.
// An honest validator never returns from a later epoch, so more than f of other's validators have then lost their data, or lie.
func (s *Service) intersectsEveryQuorum(running []quorum.ValidatorIndex, other *protocol.Network) bool {
	remainingCount := other.ValidatorSet.Size()
	for _, index := range running {
		if findIdentityKey(other, s.config.Network.Validators[index].IdentityKey) >= 0 {
			remainingCount--
		}
	}
	return remainingCount < other.ValidatorSet.Quorum()
}
