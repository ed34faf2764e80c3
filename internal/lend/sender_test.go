package lend_test

import (
	"context"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/lend"
)

// faultyNode answers the first submission with the result of failSubmission.
type faultyNode struct {
	lend.Node
	failSubmission  func() error
	submittedHashes []common.Hash
}

func (n *faultyNode) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	if n.submittedHashes = append(n.submittedHashes, transaction.Hash()); len(n.submittedHashes) == 1 {
		return nil, n.failSubmission()
	}
	return n.Node.SendTransactionVerified(ctx, transaction)
}

func TestRetryResendsTheSameTransaction(t *testing.T) {
	f := newFixture(t)
	node := &faultyNode{Node: f.Node, failSubmission: func() error { return client.ErrInvalidProof }}
	receipt := f.requireSuccess(lend.NewClient(node, f.deployment, f.Accounts[0].Key).Pause(t.Context()))
	require.Equal(t, []common.Hash{receipt.TxHash, receipt.TxHash}, node.submittedHashes)
}

func TestCanceledSubmissionReportsAnUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	node := &faultyNode{Node: f.Node, failSubmission: func() error { cancel(); return ctx.Err() }}
	_, err := lend.NewClient(node, f.deployment, f.Accounts[0].Key).Pause(ctx)
	require.ErrorContains(t, err, node.submittedHashes[0].Hex()+" has no receipt, and may still execute")
}

// unconfirmedRefusalNode answers as client.MultiClient does when a send ends beside one refusing and one dead node.
type unconfirmedRefusalNode struct {
	lend.Node
	t *testing.T
}

func (n unconfirmedRefusalNode) SendTransactionVerified(ctx context.Context, _ *types.Transaction) (*types.Receipt, error) {
	_, hasDeadline := ctx.Deadline()
	require.True(n.t, hasDeadline, "the send would never end")
	return nil, errors.Join(context.DeadlineExceeded, client.ErrUnconfirmedRefusal)
}

func TestUnconfirmedRefusalEndsAnOperationWithoutADeadline(t *testing.T) {
	f := newFixture(t)
	_, err := lend.NewClient(unconfirmedRefusalNode{f.Node, t}, f.deployment, f.Accounts[0].Key).Pause(t.Context())
	require.ErrorContains(t, err, "may still execute")
	require.False(t, client.IsRetryable(err))
}
