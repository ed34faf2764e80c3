package scenario

// Load describes the traffic of a Stream. A Phase can change every field.
type Load struct {
	// Rate is the mean of the Poisson arrivals, in transactions a second.
	Rate float64 `toml:"rate"`
	// If Off is set, arrivals alternate between Rate for On and none for Off, from the start of the phase.
	On  Duration `toml:"on"`
	Off Duration `toml:"off"`
	// BurstSize further transactions arrive at once every BurstInterval, from the start of the phase.
	BurstSize     int      `toml:"burst_size"`
	BurstInterval Duration `toml:"burst_interval"`

	Mix        Mix        `toml:"mix"`
	Clients    Clients    `toml:"clients"`
	Fees       Fees       `toml:"fees"`
	Operations Operations `toml:"operations"`
	Queries    Queries    `toml:"queries"`
	Reads      Reads      `toml:"reads"`
}

// Mix holds the relative weights of the operations.
type Mix struct {
	CheckCollateral float64 `toml:"check_collateral"`
	Borrow          float64 `toml:"borrow"`
	Repay           float64 `toml:"repay"`
	Claim           float64 `toml:"claim"`
	Transfer        float64 `toml:"transfer"`
	Audit           float64 `toml:"audit"`
	Liquidate       float64 `toml:"liquidate"`
	SetPrice        float64 `toml:"set_price"`
	Release         float64 `toml:"release"`
	// Plain calls PlainWatchlist, which makes one query for each key in a mapping.
	Plain float64 `toml:"plain"`
}

// ListWeights returns the fields of m in order.
func (m Mix) ListWeights() []float64 {
	return []float64{m.CheckCollateral, m.Borrow, m.Repay, m.Claim, m.Transfer, m.Audit, m.Liquidate, m.SetPrice, m.Release, m.Plain}
}

// Clients describes who sends, to which validator, and how. A skew is a Zipf exponent; 0 is uniform.
type Clients struct {
	AccountSkew float64 `toml:"account_skew"`
	// Each account has one entry validator, drawn from EntryGroup with EntrySkew.
	EntryGroup string  `toml:"entry_group"`
	EntrySkew  float64 `toml:"entry_skew"`
	// Failover moves a transaction to another validator after a failed attempt.
	Failover bool `toml:"failover"`
	// RetryRefused resends every refused transaction, not only those that a later nonce waits for.
	RetryRefused bool `toml:"retry_refused"`
	// RetryGroup limits RetryRefused to the accounts whose entry validator is a member.
	RetryGroup string `toml:"retry_group"`
	// DropRefused sends as a bot does: no transaction is held back, and a refused one is not resent. The
	// sender's next transaction takes its nonce.
	DropRefused bool `toml:"drop_refused"`
	// LatencyRouting prefers the validators that deliver receipts soonest to the account's own one. It
	// needs Failover and no EntrySkew.
	LatencyRouting bool `toml:"latency_routing"`
	// Hedging also sends a late transaction to a second validator, within the client's budget.
	Hedging bool `toml:"hedging"`
	// StockShare is the fraction of accounts that use a client.Client with one HTTP endpoint.
	StockShare float64 `toml:"stock_share"`
	// DuplicateShare is the fraction of transactions that are also sent to a second validator.
	DuplicateShare float64 `toml:"duplicate_share"`
	// InvalidShare is the number of invalid submissions for each transaction.
	InvalidShare float64 `toml:"invalid_share"`
	// ReadRate is the mean number of read-only requests a second.
	ReadRate float64 `toml:"read_rate"`
}

// FeePolicy selects the tip of a transaction.
type FeePolicy string

// The fee policies.
const (
	// SuggestedFees tips what a node suggests when the transaction is signed.
	SuggestedFees FeePolicy = "suggested"
	// FixedFees tips Fees.TipGwei.
	FixedFees FeePolicy = "fixed"
	// OutbidFees tips Fees.StepGwei more than the suggestion, and than every earlier transaction of any stream.
	OutbidFees FeePolicy = "outbid"
)

// Fees describes what a transaction offers.
type Fees struct {
	Policy   FeePolicy `toml:"policy"`
	TipGwei  float64   `toml:"tip_gwei"`
	StepGwei float64   `toml:"step_gwei"`
	// CapFactor, unless 0, makes the fee cap this multiple of the suggested gas price, plus the tip.
	// Otherwise the cap is so high that it never applies.
	CapFactor float64 `toml:"cap_factor"`
	// PriorityShare is the fraction of accounts that tip PriorityFactor times the suggested or fixed tip.
	PriorityShare  float64 `toml:"priority_share"`
	PriorityFactor float64 `toml:"priority_factor"`
}

// Operations varies claims and liquidations.
type Operations struct {
	// LiveClaimShare is the fraction of claims whose deposit the faucet pays during the run.
	LiveClaimShare float64 `toml:"live_claim_share"`
	// EarlyClaimShare is the fraction of claims that name a deposit with too few confirmations.
	EarlyClaimShare float64 `toml:"early_claim_share"`
	// DuplicateClaimShare is the fraction of claims that repeat the previous claim.
	DuplicateClaimShare float64 `toml:"duplicate_claim_share"`
	// PriceFactor scales the price that updates set.
	PriceFactor float64 `toml:"price_factor"`
	// LiquidatorCount accounts try to seize each deposit at the same time.
	LiquidatorCount int `toml:"liquidators"`
	// HotLiquidatorCount, unless 0, is the number of accounts that send all liquidations. They tip
	// Fees.PriorityFactor times the suggestion.
	HotLiquidatorCount int `toml:"hot_liquidators"`
}

// Queries describes the external queries of contracts.
type Queries struct {
	// PerTransaction is the mean over all transactions. Audits are sized to reach it.
	PerTransaction float64 `toml:"per_transaction"`
	// CalldataShare and SingleShare are the fractions of all queries that have their key in
	// calldata, and that are not batched.
	CalldataShare float64 `toml:"calldata_share"`
	SingleShare   float64 `toml:"single_share"`
	// Skew and WorkingSet apply to the positions that audits read, and to the unspent and spent keys
	// in calldata. WorkingSet limits the size of each set; 0 is no limit.
	Skew       float64 `toml:"skew"`
	WorkingSet int     `toml:"working_set"`

	// ConfirmationShare is the fraction of calldata queries that ask for confirmations, not an output.
	ConfirmationShare float64 `toml:"confirmation_share"`
	Keys              KeyMix  `toml:"keys"`
	// MinAge and MaxAge bound the distance from the pin down to the block of a recent key. A block
	// above the pin has a negative age.
	MinAge int `toml:"min_age"`
	MaxAge int `toml:"max_age"`
}

// KeyMix holds the relative weights of the sources of calldata keys.
type KeyMix struct {
	// Unspent and Spent are the states at the end of the prebuilt history.
	Unspent float64 `toml:"unspent"`
	Spent   float64 `toml:"spent"`
	// Absent keys never existed.
	Absent float64 `toml:"absent"`
	// RecentlyCreated and RecentlySpent keys come from blocks that are mined during the run.
	RecentlyCreated float64 `toml:"recently_created"`
	RecentlySpent   float64 `toml:"recently_spent"`
}

// ListWeights returns the fields of m in order.
func (m KeyMix) ListWeights() []float64 {
	return []float64{m.Unspent, m.Spent, m.Absent, m.RecentlyCreated, m.RecentlySpent}
}

// Reads describes the requests of Clients.ReadRate. Queries describes their keys and accounts.
type Reads struct {
	Mix ReadMix `toml:"mix"`
	// KeyCount is the number of keys in a lookup, or in a call that queries outputs.
	KeyCount int `toml:"keys"`
	// LogBlockCount is the length of the range of eth_getLogs, which ends at the latest block.
	LogBlockCount uint64 `toml:"log_blocks"`
}

// ReadMix holds the relative weights of the kinds of read.
type ReadMix struct {
	// Position is an eth_call of a position, and Lookup a call of pin_getOutputs or pin_getConfirmations.
	Position float64 `toml:"position"`
	Lookup   float64 `toml:"lookup"`
	// BatchedCall and SingleCalls are an eth_call of a contract that queries outputs in one batch, or singly.
	BatchedCall float64 `toml:"batched_call"`
	SingleCalls float64 `toml:"single_calls"`
	// Logs is an eth_getLogs of one borrower's events.
	Logs float64 `toml:"logs"`
	// EstimateGas is an eth_estimateGas of a collateral check.
	EstimateGas float64 `toml:"estimate_gas"`
	// Subscription is an eth_subscribe to new heads, which is canceled at once.
	Subscription float64 `toml:"subscription"`
}

// ListWeights returns the fields of m in order.
func (m ReadMix) ListWeights() []float64 {
	return []float64{m.Position, m.Lookup, m.BatchedCall, m.SingleCalls, m.Logs, m.EstimateGas, m.Subscription}
}

// newDefaultLoad returns the mission's mix at 500 transactions and 10,500 queries a second.
func newDefaultLoad() Load {
	return Load{
		Rate: 500,
		Mix:  Mix{CheckCollateral: 30, Borrow: 25, Repay: 20, Claim: 10, Transfer: 10, Audit: 4, Liquidate: 0.8, SetPrice: 0.2},
		Clients: Clients{
			AccountSkew: 1, EntryGroup: AllGroup, RetryGroup: nodeGroup, Failover: true, LatencyRouting: true, Hedging: true,
		},
		Fees:       Fees{Policy: SuggestedFees, TipGwei: 1, StepGwei: 0.001, PriorityFactor: 100},
		Operations: Operations{LiveClaimShare: 0.3, PriceFactor: 1, LiquidatorCount: 1},
		Queries: Queries{
			PerTransaction: 21, CalldataShare: 0.1, SingleShare: 0.055, ConfirmationShare: 0.3, MinAge: -3, MaxAge: 12,
			Keys: KeyMix{Unspent: 50, Spent: 20, Absent: 20, RecentlyCreated: 5, RecentlySpent: 5},
		},
		Reads: Reads{Mix: ReadMix{Position: 1, Lookup: 1}, KeyCount: 16, LogBlockCount: 1000},
	}
}
