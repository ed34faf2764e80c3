package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

func TestReplacedLeaderIsHonestUnlessItHadAFaultOrItsEndWasPlanned(t *testing.T) {
	const leader, otherValidator = 2, 3
	for name, test := range map[string]struct {
		faultyValidators []uint
		nextTerm         uint64
		isPlanned        bool
		expectedCount    int
	}{
		"no fault":                    {nil, 5, false, 1},
		"planned":                     {nil, 5, true, 0},
		"faulty leader":               {[]uint{leader}, 5, false, 0},
		"faulty voter":                {[]uint{otherValidator}, 5, false, 1},
		"unseen terms":                {nil, 7, false, 3},
		"unseen terms beside a fault": {[]uint{otherValidator}, 7, false, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := runScript(t)
			first, next := s.history.Statuses[0][0], s.history.Statuses[s.loan][0]
			first.Term, first.Leader, first.HasLeader = 4, leader, true
			next.Term, next.FollowsPlannedEnd = test.nextTerm, test.isPlanned
			s.history.addFault(record.EffectUnreachable, s.loan, time.Millisecond, test.faultyValidators...)
			result, _ := s.requirePass(t, s.history)
			require.Len(t, result.HonestLeaderReplacements, test.expectedCount)
		})
	}
}
