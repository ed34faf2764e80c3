package liquidationbench

import (
	"context"
	"encoding/hex"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/testtools/bench/dataset"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

const (
	// riskyShare of the positions have a debt ratio of 49 to 79% before the fall, which makes three quarters of them liquidatable.
	riskyShare = 0.14
	// positionMargin covers the random lengths of the positions.
	positionMargin = 1.01
	payeeAddress   = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
)

// environment holds the processes of a run.
type environment struct {
	dataset  *dataset.Dataset
	network  *devnet.Network
	services []*process.Child
	source   priceSource
	// reader uses the last validator, which alone keeps the state of every block.
	reader     *lend.Reader
	finalPrice *big.Int
}

// priceSource stands for the ticker of an exchange.
type priceSource struct {
	server           *httptest.Server
	price, readCount atomic.Int64
}

func (s *priceSource) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	fmt.Fprintf(writer, `{"price": %d}`, s.price.Load())
	s.readCount.Add(1)
}

func (e *environment) stopProcesses() {
	process.Stop(e.services...)
	if e.network != nil {
		e.network.Stop()
	}
	if e.source.server != nil {
		e.source.server.Close()
	}
}

func (e *environment) getArchiveValidator() *devnet.Validator {
	return e.network.Validators[len(e.network.Validators)-1]
}

// getLiquidatorIndex returns an account without a position.
func (e *environment) getLiquidatorIndex() int { return e.dataset.Config.AccountCount - 1 }

func (b *benchmark) startNetwork(ctx context.Context) (err error) {
	positionCount := float64(b.PositionCount) * positionMargin
	b.dataset, err = dataset.Open(ctx, b.Directory, dataset.Config{ValidatorCount: b.ValidatorCount, Dataset: scenario.Dataset{
		Seed: b.Seed, Network: bitcoin.Regtest, UnspentOutputCount: 10_000, AccountCount: int(positionCount*positionMargin) + 100,
		DepositCount: int(positionCount * float64(1+b.MaxPositionDeposits) / 2), MaxPositionDeposits: b.MaxPositionDeposits, LiquidatableShare: riskyShare,
	}}, b.Logger, func(*dataset.Dataset) {})
	if err != nil {
		return err
	}
	if err := b.markKeysUnused(); err != nil {
		return err
	}
	b.Logger.Info("starting the validators")
	startContext, cancel := context.WithTimeout(ctx, b.Timeout)
	defer cancel()
	if b.network, err = devnet.Start(startContext, b.dataset.Directory(), devnet.StartConfig{
		Executable: b.Executable, SimulatorSeed: b.Seed, Simulator: powsim.DefaultSettings(),
		EditValidator: func(index int, config *node.Config, _ *process.Spec) {
			if index == b.ValidatorCount-1 {
				config.State.History = node.FullHistory
			}
		},
	}); err != nil {
		return err
	}
	b.reader = lend.NewReader(b.getArchiveValidator().Client, b.dataset.Deployment)
	// The pin is stale until it moves, and liquidations then wait for a grace period.
	return b.waitUntil(ctx, "the pin", func() (bool, error) {
		pin, err := b.getArchiveValidator().Client.GetPin(ctx, pinapi.AtLatest())
		return pin.Height > uint32(b.dataset.GenesisPinHeight), err
	})
}

// markKeysUnused lets the validators of the new dataset start a chain.
func (b *benchmark) markKeysUnused() error {
	for index := range b.ValidatorCount {
		config := node.Config{KeyFile: b.dataset.GetKeyPath(index)}
		keys, err := node.LoadKeyFile(config.KeyFile)
		if err != nil {
			return err
		}
		if err := config.LocateContinuity(keys).MarkKeyUnused(); err != nil {
			return err
		}
	}
	return nil
}

// startServices runs the price feed, the liquidator and the custodian with their default settings.
func (b *benchmark) startServices(ctx context.Context, price int64) error {
	b.source.price.Store(price)
	b.source.server = httptest.NewServer(&b.source)
	if _, err := b.startLendService(b.dataset.OperatorIndex(), "price-feed", "--source", b.source.server.URL+"#price"); err != nil {
		return err
	}
	if err := b.waitForPrice(ctx, price); err != nil {
		return err
	}
	if err := b.waitUntil(ctx, "the end of the grace period", func() (bool, error) { return true, b.reader.CheckLiquidationsResumed(ctx) }); err != nil {
		return err
	}
	startTime := time.Now()
	healthURL, err := b.startLendService(b.getLiquidatorIndex(), "liquidator", payeeAddress)
	if err != nil {
		return err
	}
	if err := b.waitUntil(ctx, "the liquidator's first round", func() (bool, error) { return checkHealth(healthURL) }); err != nil {
		return err
	}
	b.report.LiquidatorStartSeconds = time.Since(startTime).Seconds()
	endpoints, err := b.dataset.Directory().ReadEndpoints()
	if err != nil {
		return err
	}
	custodian, err := supervisor.NewCustodian(supervisor.Program{Path: b.Executable}, b.dataset, b.dataset.Directory(), endpoints.RPCURLs, endpoints.ExternalPeers)
	if err != nil {
		return err
	}
	return b.startService(custodian.Spec)
}

func checkHealth(url string) (bool, error) {
	response, err := http.Get(url)
	if err != nil {
		return false, err
	}
	return response.StatusCode == http.StatusOK, response.Body.Close()
}

func (b *benchmark) startLendService(accountIndex int, verb string, args ...string) (healthURL string, _ error) {
	keyPath := filepath.Join(b.Directory, verb+".key")
	if err := os.WriteFile(keyPath, hex.AppendEncode(nil, b.dataset.DeriveAccountKey(accountIndex)), 0o600); err != nil {
		return "", err
	}
	addresses, err := process.ReserveAddresses(1)
	if err != nil {
		return "", err
	}
	return "http://" + addresses[0] + "/healthz", b.startService(process.Spec{
		Name: verb, LogPath: filepath.Join(b.Directory, verb+".log"),
		Command: slices.Concat([]string{b.Executable, "lend", verb, "--dir", b.Directory, "--key-file", keyPath, "--metrics-address", addresses[0]}, args),
	})
}

func (e *environment) startService(spec process.Spec) error {
	child, err := process.Start(spec)
	if err == nil {
		e.services = append(e.services, child)
	}
	return err
}
