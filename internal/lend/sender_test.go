package lend_test

import (
	"context"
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
