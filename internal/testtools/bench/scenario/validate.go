package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// minValidatorCount keeps a single validator from finalizing blocks while a template is built.
	minValidatorCount = 2
	// maxFollowerCount is the number that one validator serves.
	maxFollowerCount = 16
	maxRegionCount   = 16
	maxDuration      = 24 * time.Hour
	maxAccountCount  = 20_000_000
	// maxDepositCount leaves room for the anchor wallets among the 2 million payments of a history.
	maxDepositCount = 1_990_000
	// minPositionCount ensures both a healthy and a liquidatable position.
	minPositionCount = 2
	maxRate          = 1_000_000
	minRateScale     = 0.0001
	maxRateScale     = 100
	// minStepGwei is 1 wei.
	minStepGwei = 1e-9
	maxWeight   = 1_000_000
	maxSkew     = 10
	maxKeyAge   = 1024
	// minLogBlockCount exceeds the number of blocks by which a validator that answers can be behind.
	minLogBlockCount = 32
	maxLogBlockCount = 500_000
)

// windowNamePattern makes a window's name usable in a file name.
var windowNamePattern = regexp.MustCompile(`^\w[\w.-]{0,39}$`)

// CheckRange returns an error that names key unless value is in low..high.
func CheckRange[Value cmp.Ordered](key string, value, low, high Value) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v..%v", key, value, low, high)
}

func checkWeights(key string, weights []float64) error {
	if slices.Min(weights) >= 0 && slices.Max(weights) > 0 && slices.Max(weights) <= maxWeight {
		return nil
	}
	return fmt.Errorf("%s has the weights %v, expected 0..%d and at least one above 0", key, weights, maxWeight)
}

func (s *Scenario) validate() error {
	if err := cmp.Or(
		CheckRange("validators", s.groupScale, minValidatorCount, quorum.MaxValidators),
		CheckRange("--validators", s.ValidatorCount, minValidatorCount, quorum.MaxValidators),
		CheckRange("followers", s.FollowerCount, 0, maxFollowerCount),
		CheckRange("the length of regions", len(s.Regions), 0, maxRegionCount),
		CheckRange("warm_up", s.WarmUp.Duration, 0, maxDuration),
		CheckRange("duration", s.Duration.Duration, time.Second, maxDuration),
		CheckRange("drain", s.Drain.Duration, time.Second, maxDuration),
		CheckRange("rate_scale", s.RateScale, minRateScale, maxRateScale),
		s.Dataset.validate(),
	); err != nil {
		return err
	}
	if s.Transport != "ws" && s.Transport != "http" {
		return fmt.Errorf(`transport is %q, expected "ws" or "http"`, s.Transport)
	}
	for name, group := range s.Groups {
		if name == AllGroup {
			return fmt.Errorf("groups.%s is predefined", name)
		}
		if err := group.validate(s.groupScale); err != nil {
			return fmt.Errorf("groups.%s: %w", name, err)
		}
	}
	if members, err := s.ListMembers(s.ReplayGroup); err != nil {
		return fmt.Errorf("replay_group: %w", err)
	} else if members[0] >= s.ValidatorCount {
		return fmt.Errorf("replay_group %q has no validator", s.ReplayGroup)
	}
	_, err := s.ListRegionMembers()
	return cmp.Or(err, s.validateCoreShares(), s.validateGroupNode())
}

func (d Dataset) validate() error {
	return cmp.Or(
		CheckRange("dataset.accounts", d.AccountCount, minPositionCount+1, maxAccountCount),
		CheckRange("dataset.max_position_deposits", d.MaxPositionDeposits, 1, lend.MaxPositionDeposits),
		CheckRange("dataset.deposits", d.DepositCount, minPositionCount*d.MaxPositionDeposits, maxDepositCount-1),
		CheckRange("dataset.claimable_deposits", d.ClaimableDepositCount, 1, maxDepositCount-d.DepositCount),
		CheckRange("dataset.absence_blocks", d.AbsenceBlockCount, 0, powsim.MaxSteadyBlockCount),
		CheckRange("dataset.watchlists", d.WatchlistCount, 0, d.AccountCount),
		CheckRange("dataset.liquidatable_share", d.LiquidatableShare, 0, 0.5),
	)
}

// validateSenders checks the keys of load that depend on whether its stream has its own accounts.
func (load *Load) validateSenders(keyCount int) error {
	switch {
	case keyCount > 0 && (load.Mix.SetPrice > 0 || load.Mix.Release > 0 || load.Operations.HotLiquidatorCount > 0):
		return fmt.Errorf("keys is %d, but load.mix.set_price, load.mix.release and load.operations.hot_liquidators need the shared accounts", keyCount)
	case load.Clients.DropRefused && keyCount == 0:
		return errors.New("load.clients.drop_refused needs a stream with keys, because its nonce gaps would block other streams")
	case load.Clients.DropRefused && load.Clients.RetryRefused:
		return errors.New("load.clients.drop_refused and load.clients.retry_refused are both true, expected at most one")
	}
	return nil
}

func (s *Scenario) validateLoad(load *Load, keyCount int) error {
	clients, operations, queries := load.Clients, load.Operations, load.Queries
	if policies := []FeePolicy{SuggestedFees, FixedFees, OutbidFees}; !slices.Contains(policies, load.Fees.Policy) {
		return fmt.Errorf("load.fees.policy is %q, expected one of %q", load.Fees.Policy, policies)
	}
	if _, err := s.ListMembers(clients.EntryGroup); err != nil {
		return fmt.Errorf("load.clients.entry_group: %w", err)
	}
	if _, err := s.ListMembers(clients.RetryGroup); err != nil {
		return fmt.Errorf("load.clients.retry_group: %w", err)
	}
	if load.Mix.Plain > 0 && s.Dataset.WatchlistCount == 0 {
		return fmt.Errorf("load.mix.plain is %v, but dataset.watchlists is 0", load.Mix.Plain)
	}
	if load.Reads.Mix.Subscription > 0 && s.Transport != "ws" {
		return fmt.Errorf(`load.reads.mix.subscription needs the transport "ws", not %q`, s.Transport)
	}
	var minOn, minBurstInterval time.Duration
	if load.Off.Duration > 0 {
		minOn = time.Millisecond
	}
	if load.BurstSize > 0 {
		minBurstInterval = time.Millisecond
	}
	return cmp.Or(
		load.validateSenders(keyCount),
		CheckRange("load.rate", load.Rate, 0, maxRate),
		CheckRange("load.on", load.On.Duration, minOn, maxDuration),
		CheckRange("load.off", load.Off.Duration, 0, maxDuration),
		CheckRange("load.burst_size", load.BurstSize, 0, maxRate),
		CheckRange("load.burst_interval", load.BurstInterval.Duration, minBurstInterval, maxDuration),
		checkWeights("load.mix", load.Mix.ListWeights()),
		CheckRange("load.clients.account_skew", clients.AccountSkew, 0, maxSkew),
		CheckRange("load.clients.entry_skew", clients.EntrySkew, 0, maxSkew),
		CheckRange("load.fees.tip_gwei", load.Fees.TipGwei, 0, maxWeight),
		CheckRange("load.fees.step_gwei", load.Fees.StepGwei, minStepGwei, maxWeight),
		CheckRange("load.fees.cap_factor", cmp.Or(load.Fees.CapFactor, 1), 1, maxWeight),
		CheckRange("load.fees.priority_share", load.Fees.PriorityShare, 0, 1),
		CheckRange("load.fees.priority_factor", load.Fees.PriorityFactor, 1, maxWeight),
		CheckRange("load.clients.stock_share", clients.StockShare, 0, 1-load.Fees.PriorityShare),
		CheckRange("load.clients.duplicate_share", clients.DuplicateShare, 0, 1),
		CheckRange("load.clients.invalid_share", clients.InvalidShare, 0, 1),
		CheckRange("load.clients.read_rate", clients.ReadRate, 0, maxRate),
		CheckRange("load.operations.live_claim_share", operations.LiveClaimShare, 0, 1),
		CheckRange("load.operations.early_claim_share", operations.EarlyClaimShare, 0, 1),
		CheckRange("load.operations.duplicate_claim_share", operations.DuplicateClaimShare, 0, 1-operations.EarlyClaimShare),
		CheckRange("load.operations.price_factor", operations.PriceFactor, 0.001, 1000),
		CheckRange("load.operations.liquidators", operations.LiquidatorCount, 1, 1000),
		CheckRange("load.operations.hot_liquidators", operations.HotLiquidatorCount, 0, 1000),
		CheckRange("load.queries.per_transaction", queries.PerTransaction, 0, 10_000),
		CheckRange("load.queries.calldata_share", queries.CalldataShare, 0, 1),
		CheckRange("load.queries.single_share", queries.SingleShare, 0, queries.CalldataShare),
		CheckRange("load.queries.skew", queries.Skew, 0, maxSkew),
		CheckRange("load.queries.working_set", queries.WorkingSet, 0, maxAccountCount),
		CheckRange("load.queries.confirmation_share", queries.ConfirmationShare, 0, 1),
		checkWeights("load.queries.keys", queries.Keys.ListWeights()),
		CheckRange("load.queries.min_age", queries.MinAge, -maxKeyAge, maxKeyAge),
		CheckRange("load.queries.max_age", queries.MaxAge, queries.MinAge, maxKeyAge),
		checkWeights("load.reads.mix", load.Reads.Mix.ListWeights()),
		CheckRange("load.reads.keys", load.Reads.KeyCount, 1, pinapi.MaxQueries),
		CheckRange("load.reads.log_blocks", load.Reads.LogBlockCount, minLogBlockCount, maxLogBlockCount),
	)
}

func (w Window) validate(duration time.Duration) error {
	if !windowNamePattern.MatchString(w.Name) {
		return fmt.Errorf("name is %q, expected a match of %s", w.Name, windowNamePattern)
	}
	return cmp.Or(
		CheckRange("from", w.From.Duration, 0, duration-time.Second),
		CheckRange("to", w.To.Duration, w.From.Duration+time.Second, duration),
		CheckRange("recovered_p99", w.RecoveredP99.Duration, time.Millisecond, maxDuration),
		CheckRange("every", cmp.Or(w.Every.Duration, time.Second), time.Second, maxDuration),
	)
}
