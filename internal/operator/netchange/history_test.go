package netchange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/protocol"
)

func buildState(retainedBlocks uint64, history pinapi.HistoryReport) validatorState {
	reply := readyState
	reply.RetainedBlocks, reply.History = retainedBlocks, history
	return parseState(protocol.NamedValidator{Name: "v"}, reply)
}

func TestChangeKeepsACopyOfAllThatADepartingValidatorMayHold(t *testing.T) {
	var (
		complete    = buildState(0, pinapi.HistoryReport{})
		stopped     = parseState(protocol.NamedValidator{Name: "v"}, pinapi.ValidatorReadiness{Error: "refused"})
		pruning     = buildState(600, pinapi.HistoryReport{Pruned: "payloads:1-400,bodies:1-50"})
		pruningLate = buildState(600, pinapi.HistoryReport{Pruned: "payloads:1-390,bodies:1-49"})
		pruningLess = buildState(700, pinapi.HistoryReport{Pruned: "payloads:1-300,bodies:1-50"})
		archive     = buildState(600, pinapi.HistoryReport{Pruned: "payloads:1-400"})
		fetching    = buildState(0, pinapi.HistoryReport{Missing: "payloads:1-20,branches:1"})
		incomplete  = buildState(0, pinapi.HistoryReport{GivenUp: "branches:1"})
		invalid     = buildState(0, pinapi.HistoryReport{GivenUp: "everything"})
		syncing     = complete
		// The chain is shorter than what these two retain.
		unpruned     = buildState(600, pinapi.HistoryReport{})
		unprunedLong = buildState(700, pinapi.HistoryReport{})
		// These keep the external blocks, and the others have not yet pruned one.
		earlyArchive, lateArchive = unpruned, archive
	)
	syncing.Current, earlyArchive.ExternalArchive, lateArchive.ExternalArchive = false, true, true
	markJoining := func(state validatorState) validatorState {
		state.isJoining = true
		return state
	}
	for name, test := range map[string]struct {
		// The new set has three times quorumMember.
		quorumMember, lastMember, departing validatorState
		// expectedFlag is the value of --give-up that the refusal names.
		expectedFlag string
	}{
		"the new set holds everything":              {complete, stopped, stopped, ""},
		"a successor holds everything":              {pruning, markJoining(complete), stopped, ""},
		"one claim to hold everything may be false": {pruning, complete, complete, "pruned"},
		"one claim to hold a branch may be false":   {incomplete, complete, stopped, "branches:1"},
		"all prune equally":                         {pruning, pruning, pruningLate, ""},
		"all have given up the same branch":         {incomplete, incomplete, incomplete, ""},
		"a stopped one may hold a branch":           {incomplete, incomplete, stopped, "branches:1"},
		"a running one holds a branch":              {incomplete, incomplete, complete, "branches:1"},
		"a stopped one may be unpruned":             {pruning, pruning, stopped, "pruned"},
		"the only unpruned one leaves":              {pruning, pruning, complete, "pruned"},
		"one that retains more leaves":              {pruning, pruning, pruningLess, "pruned"},
		"the only holder of old bodies leaves":      {pruning, pruning, lateArchive, "pruned"},
		"it leaves before a body is pruned":         {archive, archive, lateArchive, "pruned"},
		"it leaves before a block is pruned":        {unpruned, unpruned, earlyArchive, "pruned"},
		"its successor keeps the bodies":            {unpruned, markJoining(earlyArchive), earlyArchive, ""},
		"all keep the bodies":                       {earlyArchive, earlyArchive, earlyArchive, ""},
		"one that prunes the bodies leaves":         {unpruned, earlyArchive, unpruned, ""},
		"its successor is fetching":                 {pruning, markJoining(fetching), complete, "pruned"},
		"its successor is stopped":                  {pruning, markJoining(stopped), complete, "pruned"},
		"its successor is not current":              {pruning, markJoining(syncing), complete, "pruned"},
		"the last archive leaves a short chain":     {unpruned, unpruned, complete, "pruned"},
		"the one that will retain most leaves":      {unpruned, unpruned, unprunedLong, "pruned"},
		"all will prune equally":                    {unpruned, unpruned, unpruned, ""},
		"the one that will retain least leaves":     {unprunedLong, unprunedLong, unpruned, ""},
		"an archive replaces the last archive":      {unpruned, markJoining(complete), complete, ""},
		"its report is invalid":                     {incomplete, incomplete, invalid, "branches:1"},
	} {
		readiness := Readiness{
			change:     &protocol.NetworkChange{Validators: make([]protocol.NamedValidator, 4)},
			validators: []validatorState{test.quorumMember, test.quorumMember, test.quorumMember, test.lastMember},
		}
		require.NoError(t, readiness.CheckQuorum(), "%s, and every validator stays", name)
		readiness.departing = []validatorState{test.departing}
		if test.expectedFlag != "" {
			require.ErrorIs(t, readiness.CheckQuorum(), ErrHistoryAtRisk, name)
			require.Regexp(t, "--give-up "+test.expectedFlag+"$", readiness.CheckQuorum().Error(), name)
			require.NoError(t, readiness.waiver.ParseGivenUp("payloads:2-20,branches:2"))
			require.ErrorIs(t, readiness.CheckQuorum(), ErrHistoryAtRisk, "%s, and other history is given up", name)
			require.NoError(t, readiness.waiver.ParseGivenUp(test.expectedFlag))
		}
		require.NoError(t, readiness.CheckQuorum(), name)
	}
}

func TestValidatorThatLacksOnlyGivenUpHistoryIsReady(t *testing.T) {
	readiness := Readiness{
		change:     &protocol.NetworkChange{Validators: make([]protocol.NamedValidator, 1)},
		validators: []validatorState{buildState(0, pinapi.HistoryReport{Missing: "receipts:5-9,branches:1"})},
	}
	require.NoError(t, readiness.waiver.ParseGivenUp("pruned, branches:1"))
	require.ErrorIs(t, readiness.CheckQuorum(), ErrNoQuorum)
	require.Contains(t, readiness.DescribeValidators(), "lacks receipts:5-9\n")
	require.NoError(t, readiness.waiver.ParseGivenUp("receipts:1-9,branches:1"))
	require.NoError(t, readiness.CheckQuorum())
}
