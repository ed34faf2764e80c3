// Package scenario defines and validates the TOML files that describe a benchmark run.
//
// Every time in a scenario is an offset from the start of the run, which is the end of the warm-up.
package scenario

import (
	"time"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/powsim/traffic"
)

// Duration is a time.Duration with a text form.
type Duration = configfile.Duration

// Scenario is the content of a scenario file.
type Scenario struct {
	// Seed determines the load, the shuffled groups and the simulator's random choices.
	Seed           uint64 `toml:"seed"`
	ValidatorCount int    `toml:"validators"`
	// The coordinator runs FollowerCount followers, whose node indexes follow those of the validators,
	// and with Custodian also `pinchain custodian`.
	FollowerCount int  `toml:"followers"`
	Custodian     bool `toml:"custodian"`
	// The load runs during WarmUp and Duration. Its transactions may complete during Drain.
	WarmUp   Duration `toml:"warm_up"`
	Duration Duration `toml:"duration"`
	Drain    Duration `toml:"drain"`

	Dataset  Dataset  `toml:"dataset"`
	External External `toml:"external"`
	// Node is merged into the configuration file of every validator.
	Node map[string]any `toml:"node"`
	// GroupNode is merged after Node, into the files of the members of each group.
	GroupNode map[string]map[string]any `toml:"group_node"`
	// Transport is the scheme of the clients' RPC URLs: "ws" or "http".
	Transport string `toml:"transport"`
	// Load and Phases describe MainStream, and Streams the further ones.
	Load    Load     `toml:"load"`
	Phases  []Phase  `toml:"phase"`
	Streams []Stream `toml:"stream"`
	// RateScale multiplies the rates and burst sizes of every stream.
	RateScale float64 `toml:"rate_scale"`
	// CoreShares has, by group, the fraction of its cores that a validator may use.
	CoreShares map[string]float64 `toml:"core_shares"`

	Groups  map[string]Group `toml:"groups"`
	Windows []Window         `toml:"window"`
	// Regions names groups that partition the validators. Each account then stays in one region.
	Regions []string `toml:"regions"`
	// Package fault decodes and validates Faults and Links.
	Faults []map[string]any `toml:"fault"`
	Links  []Link           `toml:"link"`
	// RequiredChecks names the promises and other checks that the run must exercise.
	RequiredChecks []string `toml:"required_checks"`
	// Replay makes the first validator of ReplayGroup re-execute the chain after the run.
	Replay      bool   `toml:"replay"`
	ReplayGroup string `toml:"replay_group"`

	// groupScale is the validator count for which Groups were written.
	groupScale int
}

// Dataset determines the external history and the genesis state, together with the validator count.
type Dataset struct {
	Seed    uint64          `toml:"seed"`
	Network bitcoin.Network `toml:"network"`
	// UnspentOutputCount excludes the deposits.
	UnspentOutputCount int `toml:"unspent_outputs"`
	AccountCount       int `toml:"accounts"`
	// DepositCount deposits are credited at genesis, in positions of 1 to MaxPositionDeposits.
	DepositCount        int `toml:"deposits"`
	MaxPositionDeposits int `toml:"max_position_deposits"`
	// ClaimableDepositCount further deposits are in the history, but not credited.
	ClaimableDepositCount int `toml:"claimable_deposits"`
	// LiquidatableShare is the fraction of positions with a debt near or above the liquidation threshold.
	LiquidatableShare float64 `toml:"liquidatable_share"`
	// WatchlistCount accounts have a list of outputs in PlainWatchlist.
	WatchlistCount int `toml:"watchlists"`
	// AbsenceBlockCount full blocks end the history. A validator can rejoin with its disk from before them.
	AbsenceBlockCount int `toml:"absence_blocks"`
	// The remaining fields are limits of the genesis. Zero selects the default.
	BlockInterval  Duration `toml:"block_interval"`
	Window         Duration `toml:"window"`
	TotalWorkRate  uint64   `toml:"total_work_per_ms"`
	SerialWorkRate uint64   `toml:"serial_work_per_ms"`
	BlockGas       uint64   `toml:"block_gas"`
}

// External holds the simulator's settings at the start.
type External struct {
	BlockInterval        Duration            `toml:"block_interval"`
	TransactionsPerBlock int                 `toml:"transactions_per_block"`
	DeliveryDelay        Duration            `toml:"delivery_delay"`
	ForkRate             float64             `toml:"fork_rate"`
	MiningPaused         bool                `toml:"mining_paused"`
	AnchorPolicy         powsim.AnchorPolicy `toml:"anchor_policy"`
	traffic.Profile
}

// ConvertToSettings returns e in the simulator's form.
func (e External) ConvertToSettings() powsim.Settings {
	settings := powsim.DefaultSettings()
	settings.BlockInterval, settings.DeliveryDelay = e.BlockInterval.Duration, e.DeliveryDelay.Duration
	settings.TransactionsPerBlock, settings.ForkRate = e.TransactionsPerBlock, e.ForkRate
	settings.MiningPaused, settings.AnchorPolicy, settings.Traffic = e.MiningPaused, e.AnchorPolicy, e.Profile
	return settings
}

// Link is the latency between the validators of two groups, in a network on one machine.
type Link struct {
	Between   []string `toml:"between"`
	RoundTrip Duration `toml:"round_trip"`
	// Jitter bounds a random addition to the round trip.
	Jitter Duration `toml:"jitter"`
}

// Window is an interval that the report judges by itself. It holds the transactions that are
// scheduled in [From, To).
type Window struct {
	Name string   `toml:"name"`
	From Duration `toml:"from"`
	// To defaults to the scenario's duration.
	To Duration `toml:"to"`
	// Every, if set, divides the window into numbered windows of that length.
	Every Duration `toml:"every"`
	// Peak, if set, names the window in which the peak throughput is measured.
	Peak string `toml:"peak"`
	// RecoveredP99 is the p99 latency up to which the network counts as recovered. It defaults to defaultRecoveredP99.
	RecoveredP99 Duration `toml:"recovered_p99"`
	// Min and Max bound figures of the window, by their names in the JSON report.
	Min map[string]float64 `toml:"min"`
	Max map[string]float64 `toml:"max"`
}

const defaultRecoveredP99 = time.Second

func newDuration(value time.Duration) Duration { return Duration{Duration: value} }

// newDefault returns the values of the keys that a file may omit.
func newDefault() *Scenario {
	simulator := powsim.DefaultSettings()
	return &Scenario{
		Seed: 1, ValidatorCount: 4, Transport: "ws", RateScale: 1, ReplayGroup: AllGroup,
		WarmUp: newDuration(10 * time.Second), Duration: newDuration(time.Minute), Drain: newDuration(20 * time.Second),
		Dataset: Dataset{
			Seed: 1, Network: bitcoin.Regtest, UnspentOutputCount: 100_000, AccountCount: 20_000,
			DepositCount: 20_000, MaxPositionDeposits: 20, ClaimableDepositCount: 20_000, LiquidatableShare: 0.05,
		},
		External: External{
			BlockInterval: newDuration(simulator.BlockInterval), TransactionsPerBlock: simulator.TransactionsPerBlock, ForkRate: simulator.ForkRate,
		},
		Load:           newDefaultLoad(),
		RequiredChecks: []string{"agreement", "no_loss", "pin_monotonic", "credit_once", "superfinal", "query_answers", "contract_outcomes", "pin_freshness"},
	}
}
