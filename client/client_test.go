package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof/prooftest"
)

const (
	validatorCount   = 7
	transactionCount = 20
	// targetIndex selects a successful contract creation with two logs.
	targetIndex = 2
)

type reply struct {
	result any
	err    error
	// barrier, if set, delays the reply until its count of requests is in progress.
	barrier *sync.WaitGroup
	// httpStatus, if set, replaces the JSON-RPC reply.
	httpStatus int
}

// fakeNode answers every request for a proof with a reply that the test chooses.
type fakeNode struct {
	*protocoltest.Fixture
	block           *prooftest.Block
	server          *httptest.Server
	reply           watch.Value[reply]
	connectionCount atomic.Int64
}

func (n *fakeNode) GetStatus() pinapi.NodeStatus {
	return pinapi.NodeStatus{GenesisHash: n.Network.GenesisHash}
}

func (n *fakeNode) GetReceiptProof(common.Hash) (any, error) {
	reply := n.reply.Load()
	if reply.barrier != nil {
		reply.barrier.Done()
		reply.barrier.Wait()
	}
	return reply.result, reply.err
}

func (n *fakeNode) SendRawTransactionWithProof(hexutil.Bytes) (any, error) {
	return n.GetReceiptProof(common.Hash{})
}

func startFakeNode(t *testing.T) *fakeNode {
	node := &fakeNode{Fixture: protocoltest.NewFixture(t, validatorCount)}
	node.block = prooftest.NewBlock(node.Network, transactionCount)
	handler := rpc.NewServer()
	require.NoError(t, handler.RegisterName("pin", node))
	node.server = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if status := node.reply.Load().httpStatus; status != 0 && request.URL.Path == "/" {
			http.Redirect(writer, request, "/redirected", status)
			return
		}
		handler.ServeHTTP(writer, request)
	}))
	node.server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			node.connectionCount.Add(1)
		}
	}
	node.server.Start()
	t.Cleanup(node.server.Close)
	return node
}

func (n *fakeNode) dial(t *testing.T) *client.Client {
	c, err := client.Dial(t.Context(), n.server.URL, prooftest.WriteGenesis(t, n.Network))
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func (n *fakeNode) requireAccepted(t *testing.T, c *client.Client) {
	t.Helper()
	n.reply.Store(reply{result: n.block.NewProver(t).ProveReceipt(n.block.ProveBlock(n.Fixture, 0), targetIndex)})
	receipt, err := c.SendTransactionVerified(t.Context(), n.block.Transactions[targetIndex])
	require.NoError(t, err)
	require.Equal(t, n.block.Receipts[targetIndex], receipt)
}

func TestDialNamesTheCauseOfAFinalError(t *testing.T) {
	node := startFakeNode(t)
	otherGenesisPath := prooftest.WriteGenesis(t, protocoltest.NewFixture(t, 1).Network)

	_, err := client.Dial(t.Context(), node.server.URL, otherGenesisPath)
	require.ErrorIs(t, err, client.ErrWrongNetwork)
	require.False(t, client.IsRetryable(err))

	_, err = client.Dial(t.Context(), node.server.Listener.Addr().String(), otherGenesisPath)
	require.ErrorContains(t, err, "must start with http://")
	require.False(t, client.IsRetryable(err))
}

type codeError int

func (e codeError) Error() string  { return "refused" }
func (e codeError) ErrorCode() int { return int(e) }

func TestRetryableErrorsDifferFromFinalOnes(t *testing.T) {
	node := startFakeNode(t)
	c := node.dial(t)
	for _, test := range []struct {
		name        string
		reply       reply
		isRetryable bool
	}{
		{"syncing", reply{err: codeError(pinapi.CodeSyncing)}, true},
		{"not ready", reply{err: codeError(pinapi.CodeNotReady)}, true},
		{"overloaded", reply{err: codeError(pinapi.CodeOverloaded)}, true},
		{"receipt timeout", reply{err: codeError(pinapi.CodeReceiptTimeout)}, true},
		{"local failure", reply{err: codeError(pinapi.CodeInternal)}, true},
		{"null proof", reply{}, true},
		{"malformed proof", reply{result: 42}, true},
		{"HTTP 503", reply{httpStatus: http.StatusServiceUnavailable}, true},
		{"HTTP 429", reply{httpStatus: http.StatusTooManyRequests}, true},
		{"HTTP 403", reply{httpStatus: http.StatusForbidden}, false},
		{"redirect", reply{httpStatus: http.StatusTemporaryRedirect}, false},
		{"refused transaction", reply{err: errors.New("nonce too low")}, false},
		{"invalid parameters", reply{err: codeError(pinapi.CodeInvalidParams)}, false},
		{"revert", reply{err: codeError(pinapi.CodeReverted)}, false},
	} {
		node.reply.Store(test.reply)
		_, err := c.SendTransactionVerified(t.Context(), node.block.Transactions[0])
		require.Error(t, err, test.name)
		require.Equal(t, test.isRetryable, client.IsRetryable(err), "%s: %v", test.name, err)
	}

	node.reply.Store(reply{})
	_, err := c.GetVerifiedReceipt(t.Context(), common.Hash{})
	require.ErrorIs(t, err, ethereum.NotFound)
	require.False(t, client.IsRetryable(err))
	require.False(t, client.IsRetryable(nil))

	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = c.GetStatus(canceled)
	require.ErrorIs(t, err, context.Canceled)
	require.False(t, client.IsRetryable(err))
}

func TestLostConnectionIsRetryable(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer server.Close()
	genesisPath := prooftest.WriteGenesis(t, protocoltest.NewFixture(t, 1).Network)
	for _, scheme := range []string{"http://", "ws://"} {
		_, err := client.Dial(t.Context(), scheme+server.Listener.Addr().String(), genesisPath)
		require.True(t, client.IsRetryable(err), "%v", err)
	}
}

func TestConcurrentSendsReuseTheirConnections(t *testing.T) {
	const concurrency, roundCount = 50, 5
	node := startFakeNode(t)
	c := node.dial(t)
	proof := node.block.NewProver(t).ProveReceipt(node.block.ProveBlock(node.Fixture, 0), 0)
	for range roundCount {
		var barrier sync.WaitGroup
		barrier.Add(concurrency)
		node.reply.Store(reply{result: proof, barrier: &barrier})
		var group errgroup.Group
		for range concurrency {
			group.Go(func() error {
				_, err := c.SendTransactionVerified(t.Context(), node.block.Transactions[0])
				return err
			})
		}
		require.NoError(t, group.Wait())
	}
	require.EqualValues(t, concurrency, node.connectionCount.Load())
}
