package custodian

import (
	"context"
	"errors"
	"math/big"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/keystore"
)

// pausingNode times out in BalanceAt. If pausesAtTimeout is set, so does every later request.
type pausingNode struct {
	Node
	pausesAtTimeout, isPaused bool
	// pausedReadCount counts the reads while isPaused. Each would take taskTimeout.
	pausedReadCount int
}

func (n *pausingNode) BalanceAt(context.Context, common.Address, *big.Int) (*big.Int, error) {
	n.isPaused = n.pausesAtTimeout
	return nil, context.DeadlineExceeded
}

func (n *pausingNode) checkPause() error {
	if !n.isPaused {
		return nil
	}
	n.pausedReadCount++
	return context.DeadlineExceeded
}

func (n *pausingNode) CallContract(ctx context.Context, message ethereum.CallMsg, height *big.Int) ([]byte, error) {
	output, err := n.Node.CallContract(ctx, message, height)
	return output, errors.Join(err, n.checkPause())
}

func (n *pausingNode) HeaderByNumber(ctx context.Context, height *big.Int) (*types.Header, error) {
	header, err := n.Node.HeaderByNumber(ctx, height)
	return header, errors.Join(err, n.checkPause())
}

// usePausingNode restarts the custodian with node first, and then otherURLs. Dial fails for a URL without a node.
func (f *fixture) usePausingNode(node *pausingNode, otherURLs ...string) {
	node.Node = f.Node
	f.nodeByURL["pausing"], f.config.RPCURLs = node, append([]string{"pausing"}, otherURLs...)
	f.config.Dial = func(_ context.Context, url string) (Node, error) {
		if f.nodeByURL[url] == nil || (url == "pausing" && node.isPaused) {
			return nil, context.DeadlineExceeded
		}
		return f.nodeByURL[url], nil
	}
	f.restartCustodian()
}

func TestRoundEndsAtANodeThatStopsAnswering(t *testing.T) {
	f, node := newFixture(t), &pausingNode{pausesAtTimeout: true}
	f.usePausingNode(node, "honest")
	f.creditDeposit()
	require.True(t, node.isPaused)
	require.Zero(t, node.pausedReadCount)
}

func TestTaskThatTimesOutAtAResponsiveNodeSkipsNoLaterTask(t *testing.T) {
	f := newFixture(t)
	f.usePausingNode(new(pausingNode))
	_, outpoint := f.mineDeposit(f.borrower, coin, lend.MinConfirmations)
	f.runRounds()
	f.requireState(lend.DepositCredited, outpoint)
}

func TestFailedTaskIsAProblemOnlyAfterARoundWithEveryNode(t *testing.T) {
	f := newFixture(t)
	f.usePausingNode(new(pausingNode), "unreachable")
	require.NoError(t, f.custodian.runRound(t.Context()))
	require.NotContains(t, f.listProblemNames(2*maxTaskFailureTime), "cannot read the contract")
	require.NoError(t, f.custodian.runRound(t.Context()))
	require.Contains(t, f.listProblemNames(2*maxTaskFailureTime), "cannot read the contract")
	require.NotContains(t, f.listProblemNames(2*maxTaskFailureTime), "cannot connect")
}

// balancelessNode fails BalanceAt without a timeout.
type balancelessNode struct{ Node }

func (balancelessNode) BalanceAt(context.Context, common.Address, *big.Int) (*big.Int, error) {
	return nil, ethereum.NotFound
}

func TestTaskThatFailsWithoutATimeoutSkipsNoLaterTask(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.mineDeposit(f.borrower, coin, lend.MinConfirmations)
	dialedRound := -1
	f.custodian.Dial = func(context.Context, string) (Node, error) {
		if dialedRound == f.custodian.roundCount { // Every probe would fail.
			return nil, context.DeadlineExceeded
		}
		dialedRound = f.custodian.roundCount
		return balancelessNode{f.Node}, nil
	}
	f.runRounds()
	f.requireState(lend.DepositCredited, outpoint)
}

func TestTimeoutOfASignerCausesNoProbeOfTheNode(t *testing.T) {
	f, signCount, dialCount := newFixture(t), 0, 0
	_, outpoint := f.creditDeposit()
	f.config.SingleKeys = []keystore.Store{newApprovingSigner(f.config.Key, func(wire.OutPoint) error { signCount++; return context.DeadlineExceeded })}
	f.config.Dial = func(context.Context, string) (Node, error) { dialCount++; return f.Node, nil }
	f.restartCustodian()
	f.liquidateDeposit(outpoint)
	f.runRounds()
	require.Positive(t, signCount)
	require.Equal(t, f.custodian.roundCount, dialCount)
}
