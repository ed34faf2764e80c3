package dataset

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/contracts/queryprobe"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/protocol"
)

// shardAccountCount is the number of accounts in one unit of parallel work.
const shardAccountCount = 512

// debtRange bounds the principal of a position, in percent of its collateral's value.
type debtRange struct{ minPercent, maxPercent int64 }

// The loan-to-value limit is 70%, and the liquidation threshold is 80%.
var (
	healthyDebt      = debtRange{20, 40}
	liquidatableDebt = debtRange{75, 120}
)

func (d *Dataset) buildFiles(ctx context.Context, logger *slog.Logger, onHistoryReady func(*Dataset)) error {
	logger.Info("deriving the accounts", "count", d.Config.AccountCount, "directory", d.directory)
	deposits, err := d.planDeposits()
	if err != nil {
		return err
	}
	if err := d.deriveAddresses(ctx); err != nil {
		return err
	}
	if err := d.writeValidatorKeys(); err != nil {
		return err
	}
	deployment := d.planDeployment()
	payments := d.BuildPayments(deposits)
	logger.Info("building the external history", "unspent_outputs", d.Config.UnspentOutputCount, "deposits", len(deposits))
	if err := devnet.Create(ctx, d.directory, devnet.CreateConfig{
		ValidatorCount: d.Config.ValidatorCount,
		History: powsim.HistoryConfig{
			Network: d.Config.Network, Seed: d.Config.Seed, UnspentOutputCount: d.Config.UnspentOutputCount, EndTime: genesisTime, Payments: payments,
			SteadyBlockCount: d.Config.AbsenceBlockCount,
		},
		EditGenesis: func(genesis *protocol.Genesis, history *powsim.History) error {
			d.HistoryTip, d.GenesisPinHeight, d.UnspentOutputCount = history.Tip(), genesis.External.PinHeight, history.UnspentOutputCount
			for index := range deposits {
				deposits[index].Outpoint = history.PaymentOutpoints[index].Outpoint
			}
			genesis.Timestamp = protocol.Timestamp(genesisTime.UnixMilli())
			genesis.SetLimits(protocol.BlockLimits{
				BlockIntervalMilliseconds: uint64(d.Config.BlockInterval.Milliseconds()), WindowMilliseconds: uint64(d.Config.Window.Milliseconds()),
				TotalWorkRate: d.Config.TotalWorkRate, SerialWorkRate: d.Config.SerialWorkRate, Gas: d.Config.BlockGas,
			})
			d.HasEpochInterval = true
			if err := d.writeEmptyGeneses(*genesis, history); err != nil {
				return err
			}
			onHistoryReady(d)
			logger.Info("sampling the external outputs and executing the loan book", "positions", len(d.Positions))
			group, ctx := errgroup.WithContext(ctx)
			if d.Config.WatchlistCount > 0 {
				group.SetLimit(1) // The watchlists need the sample.
			}
			group.Go(func() error { return d.sampleOutputs(ctx, history) })
			group.Go(func() error {
				return d.writeGenesisAccounts(ctx, genesis, deployment, newPaymentView(genesis.External.Pin(), payments, history))
			})
			return group.Wait()
		},
	}); err != nil {
		return err
	}
	return d.Deployment.Save(d.directory.LendPath())
}

func (d *Dataset) writeEmptyGeneses(genesis protocol.Genesis, history *powsim.History) error {
	if err := configfile.WriteJSON(d.GetEmptyGenesisPath(), &genesis, 0o644); err != nil || d.Config.AbsenceBlockCount == 0 {
		return err
	}
	genesis.External.SetPin(history.BlockAt(d.GenesisPinHeight - bitcoin.Height(d.Config.AbsenceBlockCount)))
	return configfile.WriteJSON(d.GetAbsenceGenesisPath(), &genesis, 0o644)
}

// GetAbsenceGenesisPath is GetEmptyGenesisPath with a pin before the last Config.AbsenceBlockCount blocks.
func (d *Dataset) GetAbsenceGenesisPath() string { return d.joinPath("absence-genesis.json") }

// planDeposits sets Positions and Claimable. Their deposits are slices of the result.
func (d *Dataset) planDeposits() ([]Deposit, error) {
	random := rand.New(rand.NewPCG(d.Config.Seed, 0))
	deposits := make([]Deposit, d.Config.DepositCount+d.Config.ClaimableDepositCount)
	for unassigned := deposits[:d.Config.DepositCount]; len(unassigned) > 0; {
		count := min(1+random.IntN(d.Config.MaxPositionDeposits), len(unassigned))
		for index := range count {
			unassigned[index] = newDeposit(len(d.Positions), random)
		}
		d.Positions, unassigned = append(d.Positions, Position{Deposits: unassigned[:count]}), unassigned[count:]
	}
	claimantCount := (d.Config.ClaimableDepositCount-1)/d.Config.MaxPositionDeposits + 1
	if required := len(d.Positions) + claimantCount; d.Config.AccountCount < required {
		return nil, fmt.Errorf("dataset.accounts is %d, but deposits and claimable_deposits need at least %d", d.Config.AccountCount, required)
	}
	d.HealthyCount = len(d.Positions) - max(1, int(d.Config.LiquidatableShare*float64(len(d.Positions))))
	d.planDebts(d.Positions[:d.HealthyCount], healthyDebt, random)
	d.planDebts(d.Positions[d.HealthyCount:], liquidatableDebt, random)
	d.Claimable = deposits[d.Config.DepositCount:]
	for serial := range d.Claimable {
		d.Claimable[serial] = d.NewDeposit(serial, random)
	}
	return deposits, nil
}

func (d *Dataset) planDebts(positions []Position, debt debtRange, random *rand.Rand) {
	pricePerSatoshi := d.GetParameters().Price.Int64() / btcutil.SatoshiPerBitcoin
	for index := range positions {
		percent := debt.minPercent + random.Int64N(debt.maxPercent-debt.minPercent+1)
		for _, deposit := range positions[index].Deposits {
			positions[index].Principal += deposit.Value * pricePerSatoshi * percent / 100
		}
	}
}

func (d *Dataset) deriveAddresses(ctx context.Context) error {
	d.Addresses = make([]common.Address, d.OperatorIndex()+1)
	return concurrency.RunParallel(ctx, countShards(len(d.Addresses)), runtime.GOMAXPROCS(0), func(_ context.Context, shard int) error {
		var point, generator btcec.JacobianPoint
		btcec.GeneratorJacobian(&generator)
		_, firstKey := btcec.PrivKeyFromBytes(d.DeriveAccountKey(shard * shardAccountCount))
		firstKey.AsJacobian(&point)
		for index := shard * shardAccountCount; index < min((shard+1)*shardAccountCount, len(d.Addresses)); index++ {
			point.ToAffine()
			d.Addresses[index] = common.BytesToAddress(crypto.Keccak256(point.X.Bytes()[:], point.Y.Bytes()[:]))
			previous := point
			btcec.AddNonConst(&previous, &generator, &point)
		}
		return nil
	})
}

// GetKeyPath returns the path of the key file of the validator at index.
func (d *Dataset) GetKeyPath(index int) string {
	return filepath.Join(d.directory.ValidatorDirectory(index), node.DefaultConfig().KeyFile)
}

func (d *Dataset) writeValidatorKeys() error {
	for index := range d.Config.ValidatorCount {
		if err := os.MkdirAll(d.directory.ValidatorDirectory(index), 0o700); err != nil {
			return err
		}
		if _, err := node.WriteKeyFile(d.GetKeyPath(index), [32]byte(d.deriveSecret("validator", index))); err != nil {
			return err
		}
	}
	return nil
}

// planDeployment sets the contracts' addresses, and returns the operator's calls that create them.
func (d *Dataset) planDeployment() (calls []lend.Call) {
	operator := d.Addresses[d.OperatorIndex()]
	calls, d.Deployment = lend.PlanDeployment(operator, 0, d.GetParameters())
	d.Probe = crypto.CreateAddress(operator, uint64(len(calls)))
	calls = append(calls, lend.Call{Data: common.FromHex(queryprobe.QueryProbeMetaData.Bin)})
	if d.Config.WatchlistCount > 0 {
		d.Watchlist = crypto.CreateAddress(operator, uint64(len(calls)))
		calls = append(calls, lend.Call{Data: common.FromHex(queryprobe.PlainWatchlistMetaData.Bin)})
	}
	d.OperatorNonce = uint64(len(calls))
	return calls
}

func countShards(accountCount int) int { return (accountCount-1)/shardAccountCount + 1 }
