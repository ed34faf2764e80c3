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

// stockRetryDelay is that of the example in docs/rpc.md.
const stockRetryDelay = 200 * time.Millisecond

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

// sendToHome is sendOnRoute for a Stock account: it retries at one node, without hedging or failover.
func (g *generator) sendToHome(ctx context.Context, a arrival, transaction *types.Transaction, options client.SendOptions) (*types.Receipt, error) {
	for _, home := g.Plan.getHome(a); ; {
		receipt, err := g.stockClients[home].SendTransactionVerified(ctx, transaction)
		options.ObserveAttempt(home, receipt, err)
		// The data of an error is the hash of a transaction that the node had accepted.
		refusal, isRefusal := errors.AsType[rpc.DataError](err)
		if err == nil || ctx.Err() != nil || options.ShouldAbandon(err, !isRefusal || refusal.ErrorData() != nil) ||
			!client.IsRetryable(err) || !concurrency.Sleep(ctx, stockRetryDelay) {
			return receipt, err
		}
	}
}
