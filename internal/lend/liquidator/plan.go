package liquidator

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
)

const (
	bpsScale = 10_000
	// ratioTolerance exceeds the rounding error of loan.debtRatio.
	ratioTolerance = 1e-9
)

// terms repeats the contract's arithmetic of liquidations at one price.
type terms struct {
	price *big.Int
	risk  contracts.RiskParameters
}

// convertValue returns the market value of satoshis times numerator/denominator, rounded down.
func (t terms) convertValue(satoshis uint64, numerator, denominator int64) *big.Int {
	amount := new(big.Int).SetUint64(satoshis)
	amount.Mul(amount, t.price).Mul(amount, big.NewInt(numerator))
	return amount.Div(amount, big.NewInt(btcutil.SatoshiPerBitcoin*denominator))
}

// computeRepayment returns what the seizure of a whole deposit of satoshis costs, rounded up.
func (t terms) computeRepayment(satoshis uint64) *big.Int {
	denominator := big.NewInt(btcutil.SatoshiPerBitcoin * (bpsScale + int64(t.risk.LiquidationBonusBps)))
	amount := new(big.Int).SetUint64(satoshis)
	amount.Mul(amount, t.price).Mul(amount, big.NewInt(bpsScale)).Add(amount, denominator).Sub(amount, common.Big1)
	return amount.Div(amount, denominator)
}

// selectMin returns a copy of the smallest of amounts.
func selectMin(amounts ...*big.Int) *big.Int {
	return new(big.Int).Set(slices.MinFunc(amounts, (*big.Int).Cmp))
}

func (t terms) isLiquidatable(debt *big.Int, collateral uint64) bool {
	return collateral > 0 && debt.Cmp(t.convertValue(collateral, int64(t.risk.LiquidationThresholdBps), bpsScale)) > 0
}

// computeMinRatio returns a lower bound of the debtRatio of each loan above the liquidation threshold.
func (t terms) computeMinRatio() float64 {
	price, _ := t.price.Float64()
	return price * float64(t.risk.LiquidationThresholdBps) / bpsScale / btcutil.SatoshiPerBitcoin * (1 - ratioTolerance)
}

// listLiquidatableLoans orders its result by descending ratio of debt to collateral.
func (t terms) listLiquidatableLoans(b *book) (loans []*loan) {
	minRatio := t.computeMinRatio()
	for _, l := range b.loanByAccount {
		if l.debtRatio >= minRatio && t.isLiquidatable(l.debt, l.collateral) {
			loans = append(loans, l)
		}
	}
	slices.SortFunc(loans, func(a, b *loan) int { return cmp.Or(cmp.Compare(b.debtRatio, a.debtRatio), a.account.Cmp(b.account)) })
	return loans
}

// findUncoveredAccounts returns the accounts that would have a debt after the seizure of all their deposits.
func (t terms) findUncoveredAccounts(b *book) map[common.Address]bool {
	isUncovered := make(map[common.Address]bool)
	minRatio := t.computeMinRatio()
	for account, l := range b.loanByAccount {
		if l.debtRatio >= minRatio && l.debt.Cmp(t.computeRepayment(l.collateral)) > 0 {
			isUncovered[account] = true
		}
	}
	return isUncovered
}

// plan is a list of seizures that the contract accepts in that order, unless the book or the price changes first.
type plan struct {
	terms
	minRepayment *big.Int
	// budget is what the seizures leave.
	budget   *big.Int
	seizures []contracts.Seizure
	// owners has the account of each of seizures.
	owners []common.Address
	// unfundedCount counts the loans that stay liquidatable although a higher budget could seize more.
	unfundedCount int
}

// addLoan seizes the largest deposits that the budget covers, until l is healthy. A seizure may cost more than planned if the
// price or the debt has risen, but not more than the deposit's market value.
func (p *plan) addLoan(l *loan) {
	debt, collateral, isUnfunded := new(big.Int).Set(l.debt), l.collateral, false
	for _, d := range l.deposits {
		fullRepayment := p.computeRepayment(d.value)
		repayment := selectMin(fullRepayment, debt)
		if repayment.Cmp(p.minRepayment) < 0 {
			break
		}
		if repayment.Cmp(p.budget) > 0 {
			isUnfunded = true
			continue
		}
		marketValue := p.convertValue(d.value, 1, 1)
		maxRepayment := selectMin(marketValue.Add(marketValue, common.Big1), lend.AddInterestMargin(debt), p.budget) // The sum rounds up.
		p.seizures, p.owners = append(p.seizures, contracts.Seizure{OutputId: d.outputID, MaxRepayment: maxRepayment}), append(p.owners, l.account)
		p.budget.Sub(p.budget, repayment)
		debt.Sub(debt, repayment)
		if collateral -= d.value; !p.isLiquidatable(debt, collateral) {
			return
		}
	}
	if isUnfunded {
		p.unfundedCount++
	}
}
