package fault

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/bench/dataset"
	"github.com/pinchain/pinchain/internal/testtools/bench/hostile"
	"github.com/pinchain/pinchain/internal/testtools/bench/load"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

const (
	minHostileRate          = 0.1
	maxHostileRate          = 100_000
	maxHostileConnections   = 10_000
	defaultHostileTipFactor = 10
	maxHostileTipFactor     = 1e9
)

// hostileTransactions spreads its wallets over the nodes. It excuses nothing.
type hostileTransactions struct {
	Transactions hostile.TransactionKind `toml:"transactions"`
	// Rate is in transactions a second. Overload is its alternative: the declared gas as a multiple of the work budget.
	Rate        float64 `toml:"rate"`
	Overload    float64 `toml:"overload"`
	WalletCount int     `toml:"wallets"`
	// TipFactor multiplies the tip that an idle node suggests.
	TipFactor float64 `toml:"tip_factor"`
}

func (a *hostileTransactions) prepareFault(_ *scenario.Scenario, fault *Fault) error {
	fault.requireEvidence(acceptedCount, 1)
	if (a.Rate == 0) == (a.Overload == 0) {
		return errors.New("rate or overload is required, but not both")
	}
	rules, _ := protocol.GetRules(2)
	a.Rate = cmp.Or(a.Rate, a.Overload*float64(rules.WorkPerMillisecond.Total*1000)/float64(a.Transactions.GetGasLimit()))
	a.WalletCount, a.TipFactor = cmp.Or(a.WalletCount, 1), cmp.Or(a.TipFactor, defaultHostileTipFactor)
	return cmp.Or(checkChoice("transactions", a.Transactions, hostile.TransactionKinds...), scenario.CheckRange("rate", a.Rate, minHostileRate, maxHostileRate),
		scenario.CheckRange("wallets", a.WalletCount, 1, dataset.HostileWalletCount), scenario.CheckRange("tip_factor", a.TipFactor, 0, maxHostileTipFactor))
}

func (a *hostileTransactions) applyOnCoordinator(ctx context.Context, run *faultRun) error {
	if err := run.Dataset.CheckServiceAccounts(); err != nil {
		return err
	}
	fees, interval := load.IdleSuggestion.ComputeFees(a.TipFactor, 0), time.Duration(float64(a.WalletCount)/a.Rate*float64(time.Second))
	return run.sendHostileTraffic(ctx, hostile.NewSource(a.WalletCount, false), func(ctx context.Context, source *hostile.Source) error {
		var wallets errgroup.Group
		for index := range a.WalletCount {
			key := run.Dataset.DeriveHostileKey((run.countEarlierWallets() + index) % dataset.HostileWalletCount)
			wallet := hostile.Wallet{Key: key, Signer: run.Verifier.Signer(), Tip: fees.Tip, FeeCap: fees.Cap}
			wallets.Go(func() error {
				return source.SendTransactions(ctx, run.URLs[index%len(run.URLs)], wallet, a.Transactions, interval)
			})
		}
		return wallets.Wait()
	})
}

// countEarlierWallets lets a fault take other wallets than its predecessors, whose transactions may still be pooled.
func (r *faultRun) countEarlierWallets() (count int) {
	for _, fault := range r.Schedule.faults[:slices.Index(r.Schedule.faults, r.Fault)] {
		if earlier, hasWallets := fault.action.(*hostileTransactions); hasWallets {
			count += earlier.WalletCount
		}
	}
	return count
}

// hostileClients opens ConnectionCount connections to each node. It excuses nothing.
type hostileClients struct {
	Requests        hostile.RequestKind `toml:"requests"`
	ConnectionCount int                 `toml:"connections"`
	SharesAddress   bool                `toml:"shares_address"`
}

func (a *hostileClients) prepareFault(s *scenario.Scenario, fault *Fault) error {
	a.ConnectionCount = cmp.Or(a.ConnectionCount, 1)
	fault.requireEvidence(sentCount, a.ConnectionCount*s.CountNodes())
	return cmp.Or(checkChoice("requests", a.Requests, hostile.RequestKinds...), scenario.CheckRange("connections", a.ConnectionCount, 1, maxHostileConnections))
}

func (a *hostileClients) applyOnCoordinator(ctx context.Context, run *faultRun) error {
	return run.sendHostileTraffic(ctx, hostile.NewSource(a.ConnectionCount, a.SharesAddress), func(ctx context.Context, source *hostile.Source) error {
		source.SendRequests(ctx, run.URLs, a.Requests, a.ConnectionCount)
		return nil
	})
}

// sendHostileTraffic runs send until the end of the fault, and adds the counts of source to the evidence.
func (r *faultRun) sendHostileTraffic(ctx context.Context, source *hostile.Source, send func(context.Context, *hostile.Source) error) error {
	ctx, cancel := context.WithDeadline(ctx, r.clock.Start.Add(r.getEnd()))
	defer cancel()
	defer source.Close()
	err := send(ctx, source)
	r.addEvidence(sentCount, int(source.SentCount.Load()))
	r.addEvidence(acceptedCount, int(source.AcceptedCount.Load()))
	r.addEvidence(refusedCount, int(source.RefusedCount.Load()))
	r.addEvidence(executedCount, int(source.ExecutedCount.Load()))
	return err
}
