package simplex

import (
	"errors"
	"io/fs"
	"strings"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/consensus/continuity"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// checkContinuity decides whether the validator starts with lost votes or lost data.
func (e *Engine) checkContinuity() error {
	mark, err := e.store.loadMark()
	if err != nil {
		return err
	}
	hasStoredLoss, err := e.store.loadLostData()
	if err != nil {
		return err
	}
	if e.isFirstRecordDue, err = e.maySkipPermission(mark); err != nil {
		return err
	}
	if e.continuity, err = continuity.Open(e.config.Continuity, e.config.Network.Epoch(), mark); err != nil {
		return err
	}
	isKeyUnused, err := e.config.Continuity.MaySkipPermission(false)
	if err != nil {
		return err
	}
	switch {
	case e.config.HasCompleteLog:
		e.logStatus = LogComplete
	case e.isFirstRecordDue && isKeyUnused:
		e.logStatus, e.hasLostData = LogUnused, hasStoredLoss
	case e.isFirstRecordDue:
		e.logStatus, e.hasLostData = LogUnverified, hasStoredLoss
	case e.continuity.GetLossCause() != nil:
		e.logStatus, e.hasLostData = LogLost, true
	case e.continuity.HasPermission():
		e.logStatus, e.hasLostData = LogPermitted, true
	default:
		e.logStatus, e.hasLostData = LogCurrent, hasStoredLoss
	}
	if e.hasLostData {
		e.config.Recovery.RecordDataLoss()
	}
	e.voting.Store(pinapi.VotingRecovering)
	return nil
}

func (e *Engine) maySkipPermission(mark continuity.Mark) (bool, error) {
	if status, err := e.config.Continuity.ReadStatus(); err != nil || status != continuity.StatusMissing || mark.WriteCount > 0 {
		return false, err
	}
	isLegacy, err := e.store.isLegacy()
	if err == nil && !isLegacy {
		isLegacy, err = e.endsInLegacyEpoch()
	}
	if err != nil {
		return false, err
	}
	return e.config.Continuity.MaySkipPermission(isLegacy)
}

// endsInLegacyEpoch reports whether a release without marks stopped between the previous epoch and this one,
// as it does if it lacks the rules version.
func (e *Engine) endsInLegacyEpoch() (isLegacy bool, err error) {
	if height, _ := e.config.Application.LastDelivered(); height > 0 || e.config.PreviousDirectory == "" {
		return false, nil
	}
	if _, err := e.config.FS.Stat(e.config.PreviousDirectory); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	previous, err := openStore(e.config.FS, e.config.PreviousDirectory, e.config.Network, e.config.Logger)
	if err != nil {
		return false, err
	}
	isLegacy, err = previous.isLegacy()
	return isLegacy, errors.Join(err, previous.Close())
}

func (e *Engine) commitWrite(write WriteLog) error {
	// With a permission, a crash between the write and the new record needs no operator.
	if e.isFirstRecordDue && !write.HasLostVotes {
		if err := e.continuity.Permit(); err != nil {
			return err
		}
	}
	e.isFirstRecordDue = false
	return e.continuity.Commit(write.HasLostVotes, func(mark continuity.Mark) error { return e.store.writeLog(write, mark) })
}

func (e *Engine) reportLostVotes(cause error) {
	set := e.config.Network.ValidatorSet
	e.voting.Store(pinapi.VotingLostVotes)
	e.config.Logger.Warn(pinapi.VotingLostVotes.Describe(), "cause", cause, "required_validators", countRequiredPeers(set), "other_validators", set.Size()-1)
}

// reportCensus tells the operator why the validator does not vote, and what ends the wait.
func (e *Engine) reportCensus(report ReportCensus) {
	e.voting.Store(pinapi.VotingLostVotes)
	epochParentHeight := e.config.Network.GetFirstHeight() - 1
	if len(report.SilentPeers) > 0 {
		var names []string
		for _, peer := range report.SilentPeers {
			names = append(names, e.getValidatorName(peer))
		}
		command := "resume-from-backup"
		if height, _ := e.config.Application.LastDelivered(); epochParentHeight+height == 0 {
			command = "start-new-chain"
		}
		e.config.Logger.Warn("this validator waits for every other one, because any of them may hold later blocks: start them, or, if their blocks may be lost, "+
			"stop this node and run `pinchain recover "+command+" --absent NAME,...`", "silent_validators", strings.Join(names, ","))
	}
	if len(report.PeersAhead) > 0 {
		newest := report.FindNewestPeer()
		e.config.Logger.Warn("this validator waits for the blocks of a newer backup: if its height does not rise, because that backup is pruned, "+
			"restore this node from the backup of newest_validator, and run `pinchain recover resume-from-backup` again",
			"height", epochParentHeight+report.Height, "newest_validator", e.getValidatorName(newest.Peer), "newest_height", epochParentHeight+newest.Height)
	}
}

func (e *Engine) getValidatorName(index quorum.ValidatorIndex) string {
	if e.config.ValidatorNames == nil {
		return protocol.FormatValidatorName(int(index))
	}
	return e.config.ValidatorNames[index]
}

// GetVotingState implements consensus.Engine.
func (e *Engine) GetVotingState() pinapi.VotingState { return e.voting.Load() }

// GetVotingState implements consensus.Engine.
func (*Follower) GetVotingState() pinapi.VotingState { return "" }
