package execution_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/senderhint"
)

func TestHintsReplaceRecoveriesAndNeverChangeTheBlock(t *testing.T) {
	t.Parallel()
	const pooledCount = 60
	leader, entries := newHarness(t), [][]byte{{0xff}}
	for index := range pooledCount + 1 {
		raw := leader.SignCall(leader.Accounts[index%len(leader.Accounts)], &common.Address{0xee}, nil)
		if entries = append(entries, raw); index < pooledCount {
			_, err := leader.Config.Transactions.Decode(raw)
			require.NoError(t, err)
		}
	}
	payload := leader.NewPayload(leader.GetHeadPayload(), nil, entries...).Seal()
	hints := slices.Collect(slices.Chunk(leader.Chain.BuildHints(payload.Encoding), senderhint.Size))
	expected := leader.ExecutePayload(payload)
	require.Len(t, expected.Receipts, pooledCount+1)

	for name, test := range map[string]struct {
		hints         [][]byte
		verifiedCount int
	}{
		"honest":                     {hints, pooledCount},
		"hint for a malformed entry": {slices.Concat(hints[1:2], hints[1:]), pooledCount},
		"swapped":                    {slices.Concat(hints[:1], hints[2:3], hints[1:2], hints[3:]), 0},
		"truncated":                  {hints[:pooledCount], 0},
		"absent":                     {nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			voter := newReplica(t, leader.Config.Views)
			voter.Config.Transactions = execution.NewTransactionCache(voter.Network)
			voter.Reopen()
			voter.Chain.AddHints(payload.Hash, slices.Concat(test.hints...))
			actual := voter.ExecutePayload(payload)
			requireEqualBlocks(t, expected, actual)
			require.Equal(t, test.verifiedCount, actual.BatchVerifiedCount)
		})
	}
}
