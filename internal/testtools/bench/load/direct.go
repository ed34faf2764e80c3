package load

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	// These delays are those of the example in docs/build/sending.md. A bot keeps the first.
	directRetryDelay   = 200 * time.Millisecond
	maxStockRetryDelay = 3 * time.Second
	// directAttemptTimeout moves a transaction away from a node that hangs, if its account can fail over.
	directAttemptTimeout = 5 * time.Second
)

// newStockClients returns go-ethereum's own HTTP client for each of urls. None connects before its first request.
func newStockClients(ctx context.Context, urls []string, transport *http.Transport, verifier *client.Verifier) (clients []*client.Client, err error) {
	for _, url := range urls {
		connection, err := rpc.DialOptions(ctx, strings.Replace(url, "ws://", "http://", 1), rpc.WithHTTPClient(&http.Client{Transport: transport}))
		if err != nil {
			return nil, err
		}
		clients = append(clients, client.NewClient(connection, verifier))
	}
	return clients, nil
}

// sendDirectly is sendOnRoute without the client's hedges, and without its queue for each sender.
func (g *generator) sendDirectly(ctx context.Context, a arrival, transaction *types.Transaction, options client.SendOptions) (receipt *types.Receipt, err error) {
	sendToNode := func(ctx context.Context, nodeIndex int, node *client.Client) (err error) {
		receipt, err = node.SendTransactionVerified(ctx, transaction)
		options.ObserveAttempt(nodeIndex, receipt, err)
		return err
	}
	for delay := directRetryDelay; ; {
		route, _ := g.getRoute(a)
		if _, home := g.Plan.getHome(a); g.Plan.getCohort(a) == Stock {
			err = sendToNode(ctx, home, g.stockClients[home])
		} else {
			attemptContext, cancel := context.WithTimeout(ctx, directAttemptTimeout)
			err = g.getClients(a).nodes.CallNode(attemptContext, route, func(nodeIndex int, node *client.Client) error {
				return sendToNode(attemptContext, nodeIndex, node)
			})
			cancel()
		}
		// The data of an error is the hash of a transaction that the node had accepted.
		refusal, isRefusal := errors.AsType[rpc.DataError](err)
		if err == nil || ctx.Err() != nil || options.ShouldAbandon(err, !isRefusal || refusal.ErrorData() != nil) ||
			!client.IsRetryable(err) || !g.waitForRetry(ctx, a.sender, transaction.Nonce(), delay) {
			return receipt, err
		}
		if g.Plan.getCohort(a) == Stock {
			delay = min(2*delay, maxStockRetryDelay)
		}
	}
}

// waitForRetry also waits while nonce is behind a gap. The gaps of a stream that has ended stay open, and
// retries behind them would be load that the scenario does not schedule. It returns false if ctx has ended.
func (g *generator) waitForRetry(ctx context.Context, account int, nonce uint64, delay time.Duration) bool {
	for ; concurrency.Sleep(ctx, delay); delay = min(2*delay, directAttemptTimeout) {
		if !g.nonces.hasGapBelow(account, nonce) {
			return true
		}
	}
	return false
}
