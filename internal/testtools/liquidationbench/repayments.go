package liquidationbench

import (
	"context"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	repaymentGas     = 200_000
	repaymentTimeout = time.Minute
	feePollInterval  = 250 * time.Millisecond
)

var lendBinding = contracts.NewDolmenLend()

// repayment is the only transaction of one borrower. It repays one token.
type repayment struct {
	accountIndex  int
	scheduledTime time.Time
	latency       time.Duration
	// receipt is verified, or nil with err. It shows a failure if a liquidation has cleared the debt.
	receipt *types.Receipt
	err     error
}

// repaymentLoad is an open loop: it sends each repayment at its scheduled time, whatever happened to the others.
type repaymentLoad struct {
	*environment
	nodes *client.MultiClient
	// fees holds the current GasTipCap and GasFeeCap.
	fees       atomic.Pointer[types.DynamicFeeTx]
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	repayments []*repayment
}

func (b *benchmark) startRepayments(ctx context.Context) (_ *repaymentLoad, err error) {
	l := &repaymentLoad{environment: b.environment}
	if err := l.updateFees(ctx); err != nil {
		return nil, err
	}
	var urls []string
	for _, validator := range b.network.Validators {
		urls = append(urls, strings.Replace(validator.RPCURL, "http", "ws", 1))
	}
	if l.nodes, err = client.NewMultiClient(urls, b.getArchiveValidator().Client.Verifier(), 1); err != nil {
		return nil, err
	}
	scheduleContext, cancel := context.WithCancel(ctx)
	l.cancel = cancel
	l.goroutines.Go(func() {
		for concurrency.Sleep(scheduleContext, feePollInterval) {
			_ = l.updateFees(scheduleContext) // The previous fees stay.
		}
	})
	l.goroutines.Go(func() {
		random, scheduledTime := rand.New(rand.NewPCG(b.Seed, 1)), time.Now()
		for _, accountIndex := range random.Perm(len(b.dataset.Positions)) {
			scheduledTime = scheduledTime.Add(time.Duration(random.ExpFloat64() / float64(b.RepaymentsPerSecond) * float64(time.Second)))
			if !concurrency.Sleep(scheduleContext, time.Until(scheduledTime)) {
				return
			}
			r := &repayment{accountIndex: accountIndex, scheduledTime: scheduledTime}
			l.repayments = append(l.repayments, r)
			l.goroutines.Go(func() {
				r.receipt, r.err = l.sendRepayment(ctx, accountIndex)
				r.latency = time.Since(r.scheduledTime)
			})
		}
	})
	return l, nil
}

// stop waits for the outcome of every repayment that was sent.
func (l *repaymentLoad) stop() []*repayment {
	l.cancel()
	l.goroutines.Wait()
	l.nodes.Close()
	return l.repayments
}

// updateFees follows the node's suggestion, like a wallet.
func (l *repaymentLoad) updateFees(ctx context.Context) error {
	node := l.getArchiveValidator().Client
	tip, err := node.SuggestGasTipCap(ctx)
	if err != nil {
		return err
	}
	feeCap, err := node.SuggestGasPrice(ctx)
	if err == nil {
		l.fees.Store(&types.DynamicFeeTx{GasTipCap: tip, GasFeeCap: new(big.Int).Add(feeCap, tip)})
	}
	return err
}

func (l *repaymentLoad) sendRepayment(ctx context.Context, accountIndex int) (*types.Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, repaymentTimeout)
	defer cancel()
	account, fields := l.dataset.Addresses[accountIndex], *l.fees.Load()
	fields.Gas, fields.To, fields.Data = repaymentGas, &l.dataset.Deployment.Lend, lendBinding.PackRepay(account, lend.NewAmount(1))
	transaction, err := types.SignNewTx(crypto.ToECDSAUnsafe(l.dataset.DeriveAccountKey(accountIndex)), l.getArchiveValidator().Client.Verifier().Signer(), &fields)
	if err != nil {
		return nil, err
	}
	return l.nodes.SendTransactionVerified(ctx, transaction, client.SendOptions{Sender: account})
}

// Latency describes the time from the scheduled submission to the verified receipt. A repayment without one counts as repaymentTimeout.
type Latency struct {
	Count        int   `json:"count"`
	FailureCount int   `json:"without_receipt"`
	P50Ms        int64 `json:"p50_ms"`
	P99Ms        int64 `json:"p99_ms"`
	MaxMs        int64 `json:"max_ms"`
}

func summarizeLatency(repayments []*repayment, startTime, endTime time.Time) (result Latency) {
	var latencies []time.Duration
	for _, r := range repayments {
		switch {
		case r.scheduledTime.Before(startTime) || !r.scheduledTime.Before(endTime):
		case r.err != nil:
			result.FailureCount++
			latencies = append(latencies, repaymentTimeout)
		default:
			latencies = append(latencies, r.latency)
		}
	}
	if result.Count = len(latencies); result.Count > 0 {
		slices.Sort(latencies)
		getPercentile := func(percent int) int64 { return latencies[(result.Count*percent-1)/100].Milliseconds() }
		result.P50Ms, result.P99Ms, result.MaxMs = getPercentile(50), getPercentile(99), getPercentile(100)
	}
	return result
}
