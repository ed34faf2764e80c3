package hostile

import (
	"context"
	"errors"
	"math/big"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
)

var testWallet = Wallet{
	Key: crypto.ToECDSAUnsafe(crypto.Keccak256(nil)), Signer: types.LatestSignerForChainID(common.Big1), Tip: common.Big1, FeeCap: common.Big1,
}

func TestCodeSpendsItsGasOnWhatItsKindNames(t *testing.T) {
	var multiplicationCount int
	runCreation := func(kind TransactionKind) (logByteCount int, err error) {
		var transaction types.Transaction
		require.NoError(t, transaction.UnmarshalBinary(testWallet.SignTransaction(kind, 0)))
		config := &runtime.Config{ChainConfig: params.MergedTestChainConfig, GasLimit: transaction.Gas()}
		config.EVMConfig.Tracer = &tracing.Hooks{OnExit: func(_ int, output []byte, gasUsed uint64, err error, _ bool) {
			if err == nil && gasUsed == params.Bls12381G1MulGas && new(big.Int).SetBytes(output).Sign() != 0 {
				multiplicationCount++
			}
		}}
		_, _, _, err = runtime.Create(transaction.Data(), config)
		for _, log := range config.State.Logs() {
			logByteCount += len(log.Data)
		}
		return logByteCount, err
	}
	_, err := runCreation(CostlyCode)
	require.ErrorIs(t, err, vm.ErrOutOfGas)
	require.Greater(t, multiplicationCount, 1300)
	logByteCount, err := runCreation(LargeLogs)
	require.NoError(t, err)
	require.InEpsilon(t, 2_000_000, logByteCount, 0.01)
}

// limitedNode accepts three transactions and three subscriptions.
type limitedNode struct{ nextNonce, subscriptionCount atomic.Uint64 }

func (n *limitedNode) GetTransactionCount(common.Address, string) hexutil.Uint64 {
	return hexutil.Uint64(n.nextNonce.Load())
}

func (n *limitedNode) SendRawTransaction(raw hexutil.Bytes) error {
	var transaction types.Transaction
	if transaction.UnmarshalBinary(raw) != nil || transaction.Nonce() >= 3 || !n.nextNonce.CompareAndSwap(transaction.Nonce(), transaction.Nonce()+1) {
		return errors.New("refused")
	}
	return nil
}

func (n *limitedNode) NewHeads(ctx context.Context) (*rpc.Subscription, error) {
	if n.subscriptionCount.Add(1) > 3 {
		return nil, errors.New("refused")
	}
	notifier, _ := rpc.NotifierFromContext(ctx)
	return notifier.CreateSubscription(), nil
}

func TestSourceCountsWhatANodeAcceptsAndRefuses(t *testing.T) {
	methods := rpc.NewServer()
	require.NoError(t, methods.RegisterName("eth", new(limitedNode)))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			methods.WebsocketHandler(nil).ServeHTTP(writer, request)
		} else {
			methods.ServeHTTP(writer, request)
		}
	}))
	defer server.Close()
	wallet, subscriber := NewSource(1, false), NewSource(1, true)
	defer wallet.Close()
	var senders sync.WaitGroup
	defer senders.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	senders.Go(func() { _ = wallet.SendTransactions(ctx, server.URL, testWallet, UnusedGas, 10*time.Millisecond) })
	senders.Go(func() { subscriber.SendRequests(ctx, []string{server.URL}, Subscriptions, 1) })
	require.Eventually(t, func() bool {
		return wallet.ExecutedCount.Load() == 3 && wallet.RefusedCount.Load() > 0 && subscriber.RefusedCount.Load() == subscriptionCount-3
	}, time.Minute, 10*time.Millisecond)
	require.Equal(t, []int64{3, 3}, []int64{wallet.AcceptedCount.Load(), subscriber.AcceptedCount.Load()})
}
