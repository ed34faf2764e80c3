package simplex

import (
	"errors"
	"io/fs"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/consensus/continuity"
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
	epoch := e.config.Network.Epoch()
	isFirstRecordDue, err := e.isFirstRecordDue(mark)
	if err == nil && isFirstRecordDue {
		err = e.config.Continuity.Permit(epoch)
	}
	if err != nil {
		return err
	}
	if e.continuity, err = continuity.Open(e.config.Continuity, epoch, mark); err != nil {
		return err
	}
	if isFirstRecordDue { // Unlike a permission, the resulting record also covers later epochs.
		if err := e.commitWrite(WriteLog{HasLostData: hasStoredLoss}); err != nil {
			return err
		}
	}
	if !e.config.HasCompleteLog {
		e.hasLostVotes = e.continuity.GetLossCause() != nil
		e.hasLostData = e.hasLostVotes || hasStoredLoss || e.continuity.HasPermission()
	}
	if e.hasLostData {
		e.config.Recovery.RecordDataLoss()
	}
	e.voting.Store(pinapi.VotingRecovering)
	return nil
}

func (e *Engine) isFirstRecordDue(mark continuity.Mark) (bool, error) {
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
	return e.continuity.Commit(write.HasLostVotes, func(mark continuity.Mark) error { return e.store.writeLog(write, mark) })
}

func (e *Engine) reportLostVotes(cause error) {
	set := e.config.Network.ValidatorSet
	e.voting.Store(pinapi.VotingLostVotes)
	e.config.Logger.Warn(pinapi.VotingLostVotes.Describe(), "cause", cause, "required_validators", countRequiredPeers(set), "other_validators", set.Size()-1)
}

// GetVotingState implements consensus.Engine.
func (e *Engine) GetVotingState() pinapi.VotingState { return e.voting.Load() }

// GetVotingState implements consensus.Engine.
func (*Follower) GetVotingState() pinapi.VotingState { return "" }
