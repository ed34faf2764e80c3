package transactionpath

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/mempool"
)

func TestRetryOfAWaitingSubmissionNeedsNoValidation(t *testing.T) {
	node := newModelNode(t, 1)
	raw := node.newTransaction(1, 5, lightCost)
	first, err := node.path.Submit(mempool.Client{}, raw)
	require.NoError(t, err)
	retried, err := node.path.Submit(mempool.Client{}, raw)
	require.NoError(t, err)
	require.Same(t, first, retried)
	require.True(t, retried.IsRepeated())
	require.Equal(t, 1, node.recoveryCount)
}
