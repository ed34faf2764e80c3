// Package liquidator seizes the deposits of liquidatable positions, with the tokens of one account.
//
// Each round reads the whole loan book, so a restart loses nothing. The reads are not verified: the contract checks
// every seizure, so a lying node can cost only gas and time.
package liquidator

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/service"
)

// batchLength keeps the seizures of full positions within the gas limit of a transaction.
const batchLength = 16

var satoshisPerCoin = big.NewInt(1e8)

// Liquidator spends at most the token balance of its client's account.
type Liquidator struct {
	Client      *lend.Client
	PayeeScript []byte
	// MinRepayment excludes the seizures whose bonus would not cover the external fee.
	MinRepayment *big.Int
	Logger       *slog.Logger

	seizureCount int
}

// RunRound implements service.Loop.RunRound. It seizes one deposit of each liquidatable position, the worst first.
func (l *Liquidator) RunRound(ctx context.Context) (report service.Report, _ error) {
	startTime := time.Now()
	var positions []lend.Position
	if err := l.Client.VisitListedPositions(ctx, func(position lend.Position) {
		if position.Liquidatable && position.Collateral > 0 {
			positions = append(positions, position)
		}
	}); err != nil {
		return report, err
	}
	scanTime := time.Since(startTime)
	balance, err := l.Client.GetBalance(ctx, l.Client.Address())
	if err != nil {
		return report, err
	}
	price, err := l.Client.GetPrice(ctx)
	if err != nil {
		return report, err
	}
	seizures, unfundedCount := l.planSeizures(positions, price.Price, new(big.Int).Set(balance))
	if unfundedCount > 0 {
		report.Problems = []string{fmt.Sprintf("the balance of %s is too low for %d positions", lend.FormatAmount(balance), unfundedCount)}
	}
	err = l.sendSeizures(ctx, seizures, balance)
	balanceUnits, _ := balance.Float64()
	report.Metrics = []service.Metric{
		{Name: "liquidatable_positions", Value: float64(len(positions)), Help: "Liquidatable positions with collateral at the start of the last round."},
		{Name: "balance_tokens", Value: balanceUnits / math.Pow10(lend.TokenDecimals), Help: "Tokens of the account at the start of the last round."},
		{Name: "scan_seconds", Value: scanTime.Seconds(), Help: "Time of the last read of the loan book."},
		{Name: "seizures_total", Value: float64(l.seizureCount), Help: "Deposits that this process seized."},
	}
	return report, err
}

// planSeizures takes from each position the largest deposit that budget still covers, by descending ratio of debt to collateral.
// unfundedCount counts the positions for which only budget is too low.
func (l *Liquidator) planSeizures(positions []lend.Position, price, budget *big.Int) (seizures []contracts.Seizure, unfundedCount int) {
	computeRatio := func(position lend.Position) float64 {
		debt, _ := position.Debt.Float64()
		return debt / float64(position.Collateral)
	}
	slices.SortStableFunc(positions, func(a, b lend.Position) int { return cmp.Compare(computeRatio(b), computeRatio(a)) })
	for _, position := range positions {
		candidates := l.listSeizures(position, price)
		if index := slices.IndexFunc(candidates, func(seizure contracts.Seizure) bool { return seizure.MaxRepayment.Cmp(budget) <= 0 }); index >= 0 {
			seizures = append(seizures, candidates[index])
			budget.Sub(budget, candidates[index].MaxRepayment)
		} else if len(candidates) > 0 {
			unfundedCount++
		}
	}
	return seizures, unfundedCount
}

// listSeizures returns the seizures of position, largest first. None costs more than the debt or the deposit's market value.
func (l *Liquidator) listSeizures(position lend.Position, price *big.Int) (seizures []contracts.Seizure) {
	for _, deposit := range position.Deposits {
		marketValue := new(big.Int).Mul(new(big.Int).SetUint64(deposit.Value), price)
		maxRepayment := slices.MinFunc([]*big.Int{marketValue.Div(marketValue, satoshisPerCoin), lend.AddInterestMargin(position.Debt)}, (*big.Int).Cmp)
		if deposit.Spendable && maxRepayment.Cmp(l.MinRepayment) >= 0 {
			seizures = append(seizures, contracts.Seizure{OutputId: deposit.OutputId, MaxRepayment: maxRepayment})
		}
	}
	slices.SortStableFunc(seizures, func(a, b contracts.Seizure) int { return b.MaxRepayment.Cmp(a.MaxRepayment) })
	return seizures
}

func (l *Liquidator) sendSeizures(ctx context.Context, seizures []contracts.Seizure, balance *big.Int) error {
	for batch := range slices.Chunk(seizures, batchLength) {
		// A batch costs gas even if the contract refuses every item.
		if err := l.Client.CheckLiquidationsResumed(ctx); err != nil {
			return err
		}
		receipt, err := l.Client.LiquidateDeposits(ctx, batch, balance, l.PayeeScript)
		if err != nil {
			return err
		}
		refusals := l.Client.ListBatchRefusals(receipt)
		l.seizureCount += len(batch) - len(refusals)
		l.Logger.Info("sent a batch", "transaction", receipt.TxHash, "seized", len(batch)-len(refusals), "refusals", refusals)
	}
	return nil
}
