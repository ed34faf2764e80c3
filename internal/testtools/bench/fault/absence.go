package fault

import (
	"errors"
	"fmt"
	"os"

	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

// AbsenceSuffix turns the path of a validator's store directory into that of its copy from before dataset.absence_blocks.
const AbsenceSuffix = ".before-absence"

// ListAbsentValidators returns the validators that need the directories with AbsenceSuffix.
func (s *Schedule) ListAbsentValidators() (indexes []int) {
	for _, fault := range s.faults {
		if action, isRejoin := fault.action.(*rejoin); isRejoin && action.Disk == diskBeforeAbsence {
			indexes = append(indexes, fault.validators...)
		}
	}
	return indexes
}

func (a *rejoin) checkAbsence(s *scenario.Scenario, fault *Fault) error {
	if a.Disk == diskBeforeAbsence && (s.Dataset.AbsenceBlockCount == 0 || fault.LeaderCount > 0 || fault.InLeaderOrder) {
		return fmt.Errorf("disk is %q, which needs a positive dataset.absence_blocks, and excludes leaders and in_leader_order", a.Disk)
	}
	return nil
}

func (r *faultRun) restoreDiskBeforeAbsence(validator *supervisor.Validator) (err error) {
	for _, directory := range validator.ListStoreDirectories() {
		err = errors.Join(err, os.Rename(directory+AbsenceSuffix, directory+backupSuffix))
	}
	if err != nil {
		return fmt.Errorf("a validator can use disk %q only once: %w", diskBeforeAbsence, err)
	}
	return r.restoreBackups(validator.ListStoreDirectories()...)
}
