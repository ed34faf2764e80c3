package lend_test

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
)

// overlappingNode forges receipts of listPayouts in which two offsets point at one payout.
type overlappingNode struct{ lend.Node }

func (n overlappingNode) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	receipt, err := n.Node.SendTransactionVerified(ctx, transaction)
	if err != nil {
		return nil, err
	}
	output, _ := binding.GetABI().Methods["listPayouts"].Outputs.Pack(make([]contracts.PayoutView, 2))
	copy(output[96:128], output[64:96])
	receipt.Logs[0].Data, err = contracts.NewCallRecorder().GetABI().Events["CallRecorded"].Inputs.Pack(output[:128+(len(output)-128)/2])
	return receipt, err
}

func TestRecordedOutputWithOverlappingValuesIsRefused(t *testing.T) {
	f := newFixture(t)
	_, err := lend.NewClient(overlappingNode{f.Node}, f.deployment, f.Accounts[0].Key).NewVerifiedReader().ListPayouts(t.Context(), 0)
	require.ErrorContains(t, err, "overlap")
}
