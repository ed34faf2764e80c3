package hostile

import (
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"
)

// nonceInterval is the time between two reads of a wallet's nonces. They close the gaps that evictions leave.
const nonceInterval = time.Second

// SendTransactions submits one transaction of wallet in each interval to the node at url, until ctx ends.
// It waits for no receipt, and repeats the nonce of a refused transaction.
func (s *Source) SendTransactions(ctx context.Context, url string, wallet Wallet, kind TransactionKind, interval time.Duration) error {
	connection, err := rpc.DialOptions(ctx, url, rpc.WithHTTPClient(s.client))
	if err != nil {
		return err
	}
	node := ethclient.NewClient(connection)
	defer node.Close()
	var nextNonce, executedNonce uint64
	var nonceTime time.Time
	repeatUntilDone(ctx, interval, func() {
		if time.Since(nonceTime) > nonceInterval {
			executed, executedErr := node.NonceAt(ctx, wallet.GetAddress(), nil)
			if pending, err := node.PendingNonceAt(ctx, wallet.GetAddress()); err == nil && executedErr == nil {
				if !nonceTime.IsZero() {
					s.ExecutedCount.Add(int64(executed - executedNonce))
				}
				nextNonce, executedNonce, nonceTime = pending, executed, time.Now()
			}
		}
		err := connection.CallContext(ctx, nil, "eth_sendRawTransaction", hexutil.Bytes(wallet.SignTransaction(kind, nextNonce)))
		if err == nil {
			nextNonce++
		}
		if err == nil || isRefusal(err) {
			s.countReply(err == nil)
		}
	})
	return nil
}

func isRefusal(err error) bool {
	return errors.As(err, new(rpc.Error)) || errors.As(err, new(rpc.HTTPError))
}
