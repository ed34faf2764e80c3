package custodian

import (
	"fmt"
	"math"
	"math/big"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/pinchain/pinchain/internal/lend"
)

const (
	metricPrefix   = "pinchain_custodian_"
	httpTimeout    = 10 * time.Second
	nativeDecimals = 18
)

// newMonitoringServer serves the published status, so a request costs no node anything.
func (c *custodian) newMonitoringServer() *http.Server {
	registry := prometheus.NewRegistry()
	registry.MustRegister(statusCollector{c})
	pages := http.NewServeMux()
	pages.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	pages.HandleFunc("GET /healthz", c.serveHealth)
	return &http.Server{Handler: pages, ReadTimeout: httpTimeout, WriteTimeout: httpTimeout}
}

// listHealthProblems adds to the status's problems that of not knowing them yet.
func (s *status) listHealthProblems() []problem {
	problems := s.listProblems(time.Now())
	if s.totals == nil || s.contract == nil {
		problems = append(problems, problem{"starting", "the loan book has not been read yet"})
	}
	return problems
}

func (c *custodian) serveHealth(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	problems := c.publishedStatus.Load().listHealthProblems()
	if len(problems) == 0 {
		fmt.Fprintln(writer, "healthy")
		return
	}
	writer.WriteHeader(http.StatusServiceUnavailable)
	for _, found := range problems {
		fmt.Fprintf(writer, "%s: %s\n", found.name, found.description)
	}
}

type statusCollector struct{ custodian *custodian }

// Describe sends nothing, because the set of metrics depends on what has been read.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	sendMetric := func(kind prometheus.ValueType, name string, value float64, help string) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), kind, value)
	}
	sendGauge := func(name string, value float64, help string) { sendMetric(prometheus.GaugeValue, name, value, help) }
	s := c.custodian.publishedStatus.Load()
	var failureTime time.Duration
	for _, failure := range s.failures {
		failureTime = max(failureTime, time.Since(failure.startTime))
	}
	sendGauge("problems", float64(len(s.listHealthProblems())), "Problems that /healthz lists.")
	sendGauge("task_failure_seconds", failureTime.Seconds(), "Longest time for which a task has failed at every node.")
	sendGauge("external_tip_height", float64(s.externalHeight), "Height of the last scanned external block.")
	sendGauge("external_tip_age_seconds", s.scanTime.Sub(s.tipTime).Seconds(), "Time from the change of that height to the last scan.")
	sendGauge("max_external_tip_age_seconds", s.maxTipAge.Seconds(), "Age above which the external tip is stale on this network.")
	sendGauge("status_age_seconds", time.Since(s.publishTime).Seconds(), "Time since a round ended and updated these metrics.")
	sendGauge("stolen_deposits", float64(len(s.thefts)), "Unacknowledged spends of deposits that pay no payout.")
	sendGauge("backfill_accounts", float64(s.backfillAccountCount), "Registered accounts whose earlier deposits are still being searched.")
	sendGauge("program_contract_version", lend.ContractVersion, "Version of the contract that this program deploys.")
	sendGauge("open_payouts", float64(s.openPayoutCount), "Payouts whose output is unspent.")
	sendGauge("overdue_payouts", float64(s.overduePayoutCount), "Open payouts that are overdue.")
	sendMetric(prometheus.CounterValue, "sent_payments_total", float64(s.sentPaymentCount), "Payments that this process sent.")
	sendMetric(prometheus.CounterValue, "sent_children_total", float64(s.sentChildCount), "Children that this process sent, including replacements.")
	sendGauge("fee_wallet_satoshis", float64(s.walletValue), "Unspent coins of the fee wallet.")
	sendGauge("max_fee_satoshis", float64(c.custodian.Fees.MaxFee), "Highest fee of one child.")
	sendGauge("daily_fees_satoshis", float64(s.dailyFees), "Fees that the children of the last 24 hours offer.")
	sendGauge("daily_fee_limit_satoshis", float64(c.custodian.Fees.DailyLimit), "The limit of those fees.")
	if contract := s.contract; contract != nil {
		sendGauge("contract_version", float64(contract.version), "Version of the deployed contract.")
		sendGauge("price_tokens", convertUnits(contract.price, lend.TokenDecimals), "Price of one coin.")
		sendGauge("price_age_seconds", time.Since(contract.priceTime).Seconds(), "Time since the price was set.")
		sendGauge("max_price_age_seconds", contract.maxPriceAge.Seconds(), "The contract's max-price-age.")
		sendGauge("pin_age_seconds", contract.pinAge.Seconds(), "Time from the last move of the pin to its last read.")
		sendGauge("max_pin_age_seconds", contract.maxPinAge.Seconds(), "The contract's max-pin-age.")
		sendGauge("pool_tokens", convertUnits(contract.pool, lend.TokenDecimals), "Tokens that can be lent.")
		sendGauge("gas_balance", convertUnits(contract.gasBalance, nativeDecimals), "Native tokens of the gas account.")
	}
	if totals := s.totals; totals != nil {
		sendGauge("borrowers", float64(totals.BorrowerCount), "Positions with a debt.")
		sendGauge("liquidatable_positions", float64(totals.LiquidatableCount), "Positions above the liquidation threshold.")
		sendGauge("collateral_satoshis", float64(totals.Collateral), "Sum of the spendable deposits.")
		sendGauge("debt_tokens", convertUnits(&totals.Debt, lend.TokenDecimals), "Sum of all debts, with interest.")
		sendGauge("bad_debt_tokens", convertUnits(&totals.BadDebt, lend.TokenDecimals), "Sum of the debts above their collateral's market value that are not written off.")
	}
}

// convertUnits returns units / 10^decimals.
func convertUnits(units *big.Int, decimals int) float64 {
	value, _ := units.Float64()
	return value / math.Pow10(decimals)
}
