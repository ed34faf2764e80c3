package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

func TestMissingBlocksAreRetryableOnlyIfBackfillCanAnswer(t *testing.T) {
	pruned, backfilling := gaps.Set{{First: 1, Last: 99}}, gaps.Set{{First: 1, Last: 150}}
	for name, test := range map[string]struct {
		err                 error
		firstRetainedHeight uint64
		isPermanent         bool
	}{
		"pruned block":                   {pruned.CheckStored(99, 99), 100, true},
		"unknown hash":                   {pruned.CheckEmpty(), 100, true},
		"pruned block during backfill":   {backfilling.CheckStored(99, 99), 100, true},
		"partly pruned range":            {backfilling.CheckStored(99, 200), 100, true},
		"retained block during backfill": {backfilling.CheckStored(100, 100), 100, false},
		"unknown hash during backfill":   {backfilling.CheckEmpty(), 100, false},
		"node that keeps all history":    {pruned.CheckStored(1, 1), 0, false},
		"cold file that no peer holds":   {&coldstore.UnreadableError{NeededHeight: 99}, 100, true},
		"cold file during backfill":      {&coldstore.UnreadableError{NeededHeight: 100}, 100, false},
		"another cause":                  {errkind.ErrUnavailable, 100, false},
	} {
		err := convertUnavailable(test.err, pinapi.SyncStatus{FirstRetainedHeight: test.firstRetainedHeight})
		require.Equal(t, test.isPermanent, client.IsPruned(err), name)
		require.Equal(t, !test.isPermanent, client.IsRetryable(err), name)
	}
}

// The most recent states outlast their blocks, but not the external views at their pins.
func TestMissingViewOfAPrunedBlockIsPermanent(t *testing.T) {
	const firstRetainedHeight = 2
	node := startNode(t, func(config *Config) {
		config.GetSyncStatus = func() pinapi.SyncStatus { return pinapi.SyncStatus{FirstRetainedHeight: firstRetainedHeight} }
	})
	for range firstRetainedHeight + 1 {
		node.commitBlock()
	}
	node.viewError.Store(errkind.Unavailablef("the spent window has expired"))
	getOutputs := func(height uint64) error {
		return getError(node.client.GetOutputs(t.Context(), []pinapi.Outpoint{{}}, pinapi.AtHeight(height)))
	}
	requireCode(t, pinapi.CodeHistoryPruned, "pruned history", getOutputs(firstRetainedHeight-1))
	requireCode(t, pinapi.CodeSyncing, "has not restored", getOutputs(firstRetainedHeight))
}

func TestReadThatTheNodeWillNeverAnswerIsNotRetryable(t *testing.T) {
	node := startNode(t)
	node.commitBlock()
	node.commitBlock()
	node.viewError.Store(errkind.NotRetainedf("too far"))
	requireCode(t, codeRefused, "too far", getError(node.client.GetOutputs(t.Context(), []pinapi.Outpoint{{}}, pinapi.AtHeight(1))))
}
