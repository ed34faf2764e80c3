package custodian

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/mempool"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

func TestFeeAndDustRules(t *testing.T) {
	key, publicKey := btcec.PrivKeyFromBytes([]byte{1})
	scheme, account := lend.DepositScheme{Keys: lend.NewSingleKeySet(publicKey)}, common.Address{}
	for name, test := range map[string]struct {
		payeeValue, surplusValue uint64
		sendCount                int
		expectedValues           []int64
		expectedFee              int64
	}{
		"first attempt":           {10_000, 5000, 0, []int64{9650, 5000}, 350},
		"maximum fee":             {coin, 0, 1000, []int64{coin - 50_000}, 50_000},
		"half of the payee value": {10_000, 5000, 1000, []int64{5000, 5000}, 5000},
		"payee stays above dust":  {1000, 0, 1000, []int64{546}, 454},
		"dust surplus":            {10_000, 100, 0, []int64{9750}, 350},
		"dust payee value":        {100, 5000, 0, []int64{4750}, 350},
		"dust after the fee":      {895, 5000, 0, []int64{5000}, 895},
		"no output":               {720, 0, 0, nil, 0},
		"below the first fee":     {895, 0, 0, []int64{546}, 349},
		"smallest release":        {721, 0, 1000, []int64{546}, 175},
	} {
		t.Run(name, func(t *testing.T) {
			script := scheme.BuildOutputScript(account)
			order := lend.PayoutOrder{PayeeScript: script, PayeeValue: test.payeeValue, SurplusValue: test.surplusValue}
			terms := paymentTerms{PayoutOrder: order, scheme: scheme, surplusScript: script}
			transaction, fee, err := terms.buildPayment(DefaultFeePolicy(), test.sendCount)
			if test.expectedValues == nil {
				require.ErrorContains(t, err, "does not cover the fee")
				return
			}
			require.NoError(t, err)
			require.NoError(t, terms.signPayment(t.Context(), NewKeySigner(key), transaction))
			var values []int64
			for _, output := range transaction.TxOut {
				values = append(values, output.Value)
			}
			require.Equal(t, test.expectedValues, values)
			require.Equal(t, test.expectedFee, fee)
			require.LessOrEqual(t, blockchain.GetTransactionWeight(btcutil.NewTx(transaction)), int64(blockchain.WitnessScaleFactor*paymentVirtualBytes))
		})
	}
}

func TestEveryPaymentPassesTheRelayPolicy(t *testing.T) {
	key, publicKey := btcec.PrivKeyFromBytes([]byte{1})
	scheme, account := lend.DepositScheme{Keys: lend.NewSingleKeySet(publicKey)}, common.Address{}
	minDeposit := lend.DefaultParameters(publicKey).Risk.MinDepositValue
	propertytest.Check(t, func(r *rapid.T) {
		value := rapid.Uint64Range(minDeposit, coin).Draw(r, "value")
		order := lend.PayoutOrder{PayeeScript: rapid.SampledFrom(lendtest.ListPayeeScripts()).Draw(r, "script")}
		order.SurplusValue = rapid.Uint64Range(0, value).Draw(r, "surplus")
		if order.PayeeValue = value - order.SurplusValue; rapid.Bool().Draw(r, "swap shares") {
			order.PayeeValue, order.SurplusValue = order.SurplusValue, order.PayeeValue
		}
		terms := paymentTerms{PayoutOrder: order, scheme: scheme, surplusScript: scheme.BuildOutputScript(account)}
		transaction, fee, err := terms.buildPayment(DefaultFeePolicy(), rapid.IntRange(0, 12).Draw(r, "send count"))
		require.NoError(r, err)
		require.NoError(r, terms.signPayment(t.Context(), NewKeySigner(key), transaction))
		payment := btcutil.NewTx(transaction)
		require.NoError(r, mempool.CheckTransactionStandard(payment, 1, time.Time{}, mempool.DefaultMinRelayTxFee, 2))
		require.GreaterOrEqual(r, fee, mempool.GetTxVirtualSize(payment))
	})
}

func TestFeeStartsAtThePeersFeeFilter(t *testing.T) {
	terms := paymentTerms{PayoutOrder: lend.PayoutOrder{PayeeScript: payeeScript, PayeeValue: coin}, relayFeeRate: 100_001}
	var p payout
	for sendCount, expectedFee := range []int64{17_501, 35_002, 50_000} {
		_, fee, err := p.buildAttempt(terms, DefaultFeePolicy(), sendCount)
		require.NoError(t, err)
		require.Equal(t, expectedFee, fee)
		p.recordFee(sendCount, fee)
	}
}
