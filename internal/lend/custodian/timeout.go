package custodian

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
)

var errReceiptTimeout = fmt.Errorf("no verified receipt for %s: %w", taskTimeout, context.DeadlineExceeded)

// receiptTimerKey is the context key of the *time.Timer of extendTimeoutOnReceipts.
type receiptTimerKey struct{}

// extendTimeoutOnReceipts makes task time out taskTimeout after its last verified receipt, or when roundCtx ends. It serves
// a task whose items each take many transactions and save no progress. Only verified data may determine the number of
// an item's transactions, and task must start no item after taskTimeout, so that no node can extend it without bound.
func extendTimeoutOnReceipts(roundCtx context.Context, task func(context.Context, session) error) func(context.Context, session) error {
	return func(_ context.Context, s session) error {
		ctx, cancel := context.WithCancelCause(roundCtx)
		defer cancel(nil)
		timer := time.AfterFunc(taskTimeout, func() { cancel(errReceiptTimeout) })
		defer timer.Stop()
		err := task(context.WithValue(ctx, receiptTimerKey{}, timer), s)
		if err != nil && errors.Is(context.Cause(ctx), errReceiptTimeout) && !errors.Is(err, errReceiptTimeout) {
			return fmt.Errorf("%w: %w", errReceiptTimeout, err)
		}
		return err
	}
}

// timerResettingNode resets the timer of extendTimeoutOnReceipts at each verified receipt.
type timerResettingNode struct{ Node }

func (n timerResettingNode) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	receipt, err := n.Node.SendTransactionVerified(ctx, transaction)
	if timer, hasTimer := ctx.Value(receiptTimerKey{}).(*time.Timer); hasTimer && err == nil {
		timer.Reset(taskTimeout)
	}
	return receipt, err
}
