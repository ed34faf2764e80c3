package epochs

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

var (
	errConflictingEnd = errkind.Unavailablef("the end contradicts the blocks of this node")
	errDiscardedEnd   = errkind.Unavailablef("no restored validator has supplied the end")
	errForeignEnd     = errkind.Unavailablef("the end is older than the epoch that it would end")
)

// Restore describes an operator's permission to vote from a backup.
type Restore struct {
	// Time is that of the command.
	Time protocol.Timestamp
	// AbsentPeers are the validators that take no part.
	AbsentPeers []quorum.ValidatorIndex
}

// conflict is a valid end that contradicts this node's log. Either a restore of the whole network has discarded that end,
// or this node is in a second history beside a network that still runs.
type conflict struct {
	// epochs starts with the one that follows the end, and continues with those that were offered with it.
	epochs []*protocol.Network
	// err is the result of CheckLog.
	err error
}

// offer is the state of one call of appendEndsFrom.
type offer struct {
	// isUntrusted is set while the source may have kept its disk through a restore, and nothing else confirms its last epoch.
	isUntrusted bool
	claims      survey
	// epochs is the last result of listEpochs, so each end is verified there only once.
	epochs []*protocol.Network
}

// listEpochs returns first, and the epochs that follow it up to the first invalid one of laterEnds.
func (o *offer) listEpochs(first *protocol.Network, laterEnds []*protocol.EpochEnd) []*protocol.Network {
	if index := slices.IndexFunc(o.epochs, func(epoch *protocol.Network) bool { return epoch.PreviousEnd == first.PreviousEnd }); index >= 0 {
		return o.epochs[index:]
	}
	epochs := []*protocol.Network{first}
	for _, end := range laterEnds {
		next, err := epochs[len(epochs)-1].VerifyEnd(end)
		if err != nil {
			break
		}
		epochs = append(epochs, next)
	}
	o.epochs = epochs
	return epochs
}

// listParticipants returns the validators that the operator has not named as absent.
func (s *Service) listParticipants() []quorum.ValidatorIndex {
	return slices.DeleteFunc(listValidators(s.config.Network), func(index quorum.ValidatorIndex) bool {
		return s.config.Restore != nil && slices.Contains(s.config.Restore.AbsentPeers, index)
	})
}

func (s *Service) isParticipantAddress(address string) bool {
	return slices.ContainsFunc(s.listParticipants(), func(index quorum.ValidatorIndex) bool { return s.config.Addresses[index] == address })
}

func (s *Service) awaitsFirstBlockAfterRestore() bool {
	return s.config.Restore != nil && s.config.Finalized.Load().Timestamp < s.config.Restore.Time
}

// isDiscardedByRestore covers the time before the first block after a restore, in which no end contradicts the log. If the last
// offered epoch has no quorum without the participants, it continues only from the backup of a validator that takes part in the restore.
// That is a participant, which then supplies the ends, or a validator that those ends have added, moved or given a new key.
func (s *Service) isDiscardedByRestore(current *offer, next *protocol.Network, laterEnds []*protocol.EpochEnd) bool {
	if !current.isUntrusted || !s.awaitsFirstBlockAfterRestore() || s.config.Finalized.Load().Hash == next.GetParentPayload().Hash {
		return false
	}
	epochs := current.listEpochs(next, laterEnds)
	last := epochs[len(epochs)-1]
	current.isUntrusted = intersectsEveryQuorum(s.config.Network, s.listParticipants(), last) && !s.hasRunningValidator(last)
	return current.isUntrusted
}

// hasRunningValidator asks the validators of an offered epoch at their signed addresses, except those that the operator has named as absent.
func (s *Service) hasRunningValidator(offered *protocol.Network) bool {
	var addresses []string
	for _, validator := range offered.GetParentPayload().Change.Validators {
		addresses = append(addresses, validator.Address)
	}
	// An absent validator's name may belong to a successor with the newest backup, so only its key excludes it.
	indexes := slices.DeleteFunc(listValidators(offered), func(index quorum.ValidatorIndex) bool {
		ownIndex := findIdentityKey(s.config.Network, offered.Validators[index].IdentityKey)
		return ownIndex >= 0 && s.config.Restore != nil && slices.Contains(s.config.Restore.AbsentPeers, quorum.ValidatorIndex(ownIndex))
	})
	for _, claim := range s.surveyValidators(offered, addresses, indexes) {
		if claim.runsEpoch(offered) {
			return true
		}
	}
	return false
}

// containsEnds reports whether ends, which are not empty, add nothing to c. c may be nil.
func (c *conflict) containsEnds(ends []*protocol.EpochEnd) bool {
	return c != nil && len(ends) <= len(c.epochs) && slices.EqualFunc(ends, c.epochs[:len(ends)], func(end *protocol.EpochEnd, next *protocol.Network) bool {
		return bytes.Equal(end.Payload, next.PreviousEnd.Payload)
	})
}

// resolveConflicts ends Run at the first conflict, unless this epoch has a running quorum and the conflict's last epoch cannot have one.
// A node that is not current answers nothing, so it waits for its validators while only they can decide that.
func (s *Service) resolveConflicts(ctx context.Context) {
	var (
		resolved, surveyed *conflict
		surveyTime         time.Time
	)
	for {
		latest, err := s.conflict.WaitUntil(ctx, func(latest *conflict) bool { return latest != resolved })
		if err != nil {
			return
		}
		_, isCurrent := s.config.GetProgress()
		network, last, running := s.config.Network, latest.epochs[len(latest.epochs)-1], s.config.Mesh.ListConnectedPeers()
		if s.config.isValidator() {
			running = append(running, s.config.Self)
		}
		hasQuorum := len(running) >= network.ValidatorSet.Quorum()
		isDiscarded, isFatal := hasQuorum && intersectsEveryQuorum(network, running, last), hasQuorum || isCurrent
		// A follower is connected only to its upstreams, and a node without a restore may itself hold the discarded blocks.
		if !isDiscarded && s.config.Restore == nil && (isFatal || latest != surveyed || time.Since(surveyTime) >= denialValidity) {
			isDiscarded = s.isDenied(make(survey), latest.epochs)
			isFatal = isFatal || !intersectsEveryQuorum(network, listValidators(network), last) || !isDiscarded && s.hasRunningValidator(last)
			surveyed, surveyTime = latest, time.Now()
			if !isDiscarded && !isFatal {
				s.denialWarnings.Do(func() {
					s.config.Logger.Warn("waiting for a quorum of validators, because an offered change contradicts the blocks of this node", "error", latest.err)
				})
			}
		}
		switch {
		case isDiscarded:
			resolved = latest
			s.warnOfDiscardedChange(latest.epochs)
		case isFatal:
			s.reportFailure(latest.err)
			return
		case !concurrency.Sleep(ctx, endPollInterval):
			return
		}
	}
}

// warnOfDiscardedChange takes the epochs that follow the discarded end.
func (s *Service) warnOfDiscardedChange(epochs []*protocol.Network) {
	s.config.Logger.Warn("ignoring a change that a restore of the whole network has discarded: stop the node that offers it, "+
		"move its data_directory, derived_directory and key.json.epochs aside, and restart it",
		"discarded_epoch", epochs[len(epochs)-1].Epoch(), "change_height", epochs[0].GetParentPayload().Height)
}

// intersectsEveryQuorum reports whether every quorum of other has one of running, which are validators of network.
// An honest validator never returns from a later epoch, so more than f of other's validators have then lost their data, or lie.
func intersectsEveryQuorum(network *protocol.Network, running []quorum.ValidatorIndex, other *protocol.Network) bool {
	remainingCount := other.ValidatorSet.Size()
	for _, index := range running {
		if findIdentityKey(other, network.Validators[index].IdentityKey) >= 0 {
			remainingCount--
		}
	}
	return remainingCount < other.ValidatorSet.Quorum()
}
