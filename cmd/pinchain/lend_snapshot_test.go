package main

import (
	"context"
	"errors"
	"math/big"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
)

// runAtNodes returns the standard output of a command whose --rpc nodes are members.
func (f *lendFixture) runAtNodes(commandLine string, members ...lend.Node) (string, error) {
	mutex := new(sync.Mutex)
	defer mutex.Unlock()
	defer mutex.Lock() // waits for a running request
	var serialized []lend.Node
	for _, member := range members {
		serialized = append(serialized, serializedNode{member, mutex})
	}
	command := newLendCommand(func(context.Context, []string, string) (lendNode, error) {
		return groupConnection{lend.NewNodeGroup(serialized...), f}, nil
	})
	var output strings.Builder
	command.SetOut(&output)
	command.SilenceUsage, command.SilenceErrors = true, true
	command.SetArgs(append([]string{"--dir", string(f.directory)}, strings.Fields(commandLine)...))
	err := command.ExecuteContext(f.t.Context())
	return output.String(), err
}

// staleNode answers every read from the block at height. It also reports that height, unless reportedHeight is set.
type staleNode struct {
	lend.Node
	height, reportedHeight *big.Int
}

func (n staleNode) CallContract(ctx context.Context, message ethereum.CallMsg, _ *big.Int) ([]byte, error) {
	return n.Node.CallContract(ctx, message, n.height)
}

func (n staleNode) HeaderByNumber(context.Context, *big.Int) (*types.Header, error) {
	if n.reportedHeight != nil {
		return &types.Header{Number: n.reportedHeight}, nil
	}
	return &types.Header{Number: n.height}, nil
}

func (f *lendFixture) getHeight() *big.Int { return big.NewInt(int64(f.GetHeadPayload().Height)) }

func TestOneNodeCannotChooseTheOutputOfAQuery(t *testing.T) {
	f := newLendFixture(t)
	oldHeight := f.getHeight()
	held := f.creditDeposit()
	f.requireOutput("borrow 100", "Borrowed")
	f.payRelease()
	peerFlags := f.startExternalPeer()
	for _, commandLine := range []string{
		"status", "balance", "position", "positions", "payouts", "keys", "output " + held.String(), "find --blocks 0", "reconcile" + peerFlags,
	} {
		expected, err := f.runAtNodes(commandLine, f)
		require.NoError(t, err)
		for _, reportedHeight := range []*big.Int{nil, f.getHeight(), big.NewInt(1 << 40)} {
			actual, err := f.runAtNodes(commandLine, staleNode{f, oldHeight, reportedHeight}, f, f, f)
			require.NoError(t, err, commandLine)
			require.Equal(t, expected, actual, commandLine)
		}
		output, err := f.runAtNodes(commandLine, staleNode{Node: f, height: oldHeight}, f)
		require.ErrorIs(t, err, lend.ErrUnconfirmed, commandLine)
		require.Empty(t, output, commandLine)
	}
}

func TestQueryOfAContractAddressNeedsEqualDescriptions(t *testing.T) {
	f := newLendFixture(t)
	deployment, err := lend.LoadDeployment(f.directory.LendPath())
	require.NoError(t, err)
	liar := lyingNode{lendFixture: f, viewName: "getToken", word: common.Hash{31: 1}}
	_, err = f.runAtNodes("balance --contract "+deployment.Lend.Hex(), liar, f)
	require.ErrorIs(t, err, lend.ErrUnconfirmed)
}

// advancingNode calls advanceChain after it has answered `paused`, the first view of `lend status`.
type advancingNode struct {
	lend.Node
	advanceChain func()
}

func (n advancingNode) CallContract(ctx context.Context, message ethereum.CallMsg, height *big.Int) ([]byte, error) {
	output, err := n.Node.CallContract(ctx, message, height)
	if string(message.Data) == string(contracts.NewDolmenLend().PackPaused()) {
		n.advanceChain()
	}
	return output, err
}

func TestQueryReadsAtOneHeight(t *testing.T) {
	f := newLendFixture(t)
	output, err := f.runAtNodes("status", advancingNode{f, func() {
		f.requireOutput("pause", "Paused")
		f.requireOutput("withdraw 1", "PoolWithdrawn")
	}})
	require.NoError(t, err)
	require.Regexp(t, `paused: +false\npool: +100000 DUSD`, output)
}

// forgetfulNode has only the state of its latest block, and makes a new block after each page of the loan book.
type forgetfulNode struct{ *lendFixture }

func (n forgetfulNode) checkState(height *big.Int) error {
	if height != nil && height.Cmp(n.getHeight()) < 0 {
		return errors.New("the state is expired")
	}
	return nil
}

func (n forgetfulNode) StorageAt(ctx context.Context, account common.Address, key common.Hash, height *big.Int) ([]byte, error) {
	if err := n.checkState(height); err != nil {
		return nil, err
	}
	return n.lendFixture.StorageAt(ctx, account, key, height)
}

func (n forgetfulNode) CallContract(ctx context.Context, message ethereum.CallMsg, height *big.Int) ([]byte, error) {
	if err := n.checkState(height); err != nil {
		return nil, err
	}
	if strings.HasPrefix(lend.DescribeCall(message.Data), "listPositions") {
		defer n.AdvanceTime(time.Second)
	}
	return n.lendFixture.CallContract(ctx, message, height)
}

// listEmptyPositions lengthens the loan book by count accounts.
func (f *lendFixture) listEmptyPositions(count int) {
	deployment, err := lend.LoadDeployment(f.directory.LendPath())
	require.NoError(f.t, err)
	accounts := make([]common.Address, count)
	for index := range accounts {
		accounts[index] = common.Address{1, byte(index)}
	}
	f.ExecuteCalls(0, &deployment.Lend, contracts.NewDolmenLend().PackAddAccounts(accounts))
}

func TestQueryOfTheLoanBookOutlastsTheStateHistory(t *testing.T) {
	f := newLendFixture(t)
	f.listEmptyPositions(2 * lend.PositionPageLength)
	f.creditDeposit()
	f.requireOutput("borrow 100", "Borrowed")
	f.payRelease()
	for _, commandLine := range []string{"positions", "keys", "reconcile" + f.startExternalPeer()} {
		expected, err := f.runAtNodes(commandLine, f)
		require.NoError(t, err)
		actual, err := f.runAtNodes(commandLine, forgetfulNode{f})
		require.NoError(t, err, commandLine)
		require.Equal(t, expected, actual, commandLine)
	}
}
