package setup

import (
	"fmt"
	"time"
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
