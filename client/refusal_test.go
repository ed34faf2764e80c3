package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
)

var errFalseRefusal = errors.New("insufficient funds")

func TestOneHonestNodeDeliversTheReceiptWhateverTheOthersAnswer(t *testing.T) {
	const nodeCount, seriesLength = 5, 50
	for _, code := range []int{codeRefused, pinapi.CodeHistoryPruned, pinapi.CodeInvalidParams} {
		runSimulation(t, nodeCount, seriesLength, seriesLength, func(t *testing.T, network *simulatedNetwork) {
			for _, node := range network.nodes[1:] {
				node.behavior.Store(nodeBehavior{err: &nodeError{Code: code}})
			}
			require.Equal(t, baseLatency, slices.Max(network.sendSeries(seriesLength, preferNode(1))))
		})
	}
}

func TestRefusalIsNotFinalWhileOnlyFaultyNodesMayHaveGivenIt(t *testing.T) {
	runSimulation(t, 4, 1, 1, func(t *testing.T, network *simulatedNetwork) {
		transaction := network.transactions[0]
		sendTransaction := func(errs ...error) error {
			for index, err := range errs {
				network.nodes[index].behavior.Store(nodeBehavior{err: err, isStalled: err == nil})
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := network.client.SendTransactionVerified(ctx, transaction, preferNode(0))
			require.ErrorIs(t, err, ErrOutcomeUnknown)
			require.ErrorContains(t, err, fmt.Sprintf("%s with nonce 0", transaction.Hash()))
			return err
		}
		syncing, pruned := &nodeError{Code: pinapi.CodeSyncing}, &nodeError{Code: pinapi.CodeHistoryPruned}
		err := sendTransaction(errFalseRefusal, pruned, syncing, syncing)
		require.True(t, IsRetryable(err), err)
		require.ErrorContains(t, err, errFalseRefusal.Error())

		err = sendTransaction(errFalseRefusal, errFalseRefusal, syncing, nil)
		require.False(t, IsRetryable(err), err)
		require.ErrorContains(t, err, errFalseRefusal.Error())
	})
}

func TestPreferredNodeCannotCaptureASenderWithImmediateErrors(t *testing.T) {
	for _, code := range []int{pinapi.CodeReceiptTimeout, pinapi.CodeOverloaded} {
		runSimulation(t, 2, 1, 1, func(t *testing.T, network *simulatedNetwork) {
			for _, node := range network.nodes {
				node.behavior.Store(nodeBehavior{err: &nodeError{Code: code}})
			}
			time.AfterFunc(time.Second, func() { network.nodes[1].behavior.Store(nodeBehavior{}) })
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			_, err := network.client.SendTransactionVerified(ctx, network.transactions[0], preferNode(0))
			require.NoError(t, err, "code %d", code)
		})
	}
}
