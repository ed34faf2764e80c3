package netchange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestPruningValidatorsDoNotHoldTheHistoryThatAnotherOneFetches(t *testing.T) {
	for _, test := range []struct {
		readyRetention, fetchingRetention uint64
		expected                          error
	}{{0, 0, nil}, {0, 600, nil}, {600, 600, nil}, {600, 700, ErrNoQuorum}, {600, 0, ErrNoQuorum}} {
		ready, fetching := readyState, readyState
		ready.RetainedBlocks, fetching.RetainedBlocks, fetching.MissingBlockCount = test.readyRetention, test.fetchingRetention, 1
		readiness := Readiness{
			change:     &protocol.NetworkChange{Validators: make([]protocol.NamedValidator, 4)},
			validators: []pinapi.ValidatorReadiness{ready, ready, ready, fetching},
		}
		require.NoError(t, readiness.CheckQuorum(), "every validator stays")
		readiness.removesKey = true
		require.ErrorIs(t, readiness.CheckQuorum(), test.expected, "%+v", test)
	}
}
