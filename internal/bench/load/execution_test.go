package load

import (
	"cmp"
	"context"
	"crypto/sha256"
	"flag"
	"iter"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/bench/dataset"
	"github.com/pinchain/pinchain/internal/bench/scenario"
	"github.com/pinchain/pinchain/internal/execution"
	"github.com/pinchain/pinchain/internal/execution/executiontest"
	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/protocol"
)

var datasetDirectory = flag.String("dataset", "", "directory that keeps the dataset of BenchmarkExecuteMission between runs")

// mapView answers from a hash table of a dataset's deposits and sampled outputs.
type mapView struct {
	// View is nil: the load makes no other query.
	external.View
	pin     external.BlockRef
	outputs map[external.OutputID]external.Output
}

func newMapView(data *dataset.Dataset, pin external.BlockRef) *mapView {
	view := &mapView{pin: pin, outputs: make(map[external.OutputID]external.Output)}
	addOutput := func(outpoint wire.OutPoint, output wire.TxOut) {
		id := external.NewOutputID(outpoint)
		view.outputs[id] = external.Output{
			ID: id, Status: external.StatusUnspent, Value: uint64(output.Value), ScriptHash: sha256.Sum256(output.PkScript),
			Height: 1, Confirmations: pin.CountConfirmations(1),
		}
	}
	for index := range data.UnspentSample.Len() {
		addOutput(data.UnspentSample.Get(index), wire.TxOut{Value: 1})
	}
	for _, position := range append(data.Positions, dataset.Position{Deposits: data.Claimable}) {
		for index, payment := range data.BuildPayments(position.Deposits) {
			addOutput(position.Deposits[index].Outpoint, payment)
		}
	}
	return view
}

func (v *mapView) WaitView(context.Context, chainhash.Hash) (external.View, error) { return v, nil }
func (v *mapView) GetView(chainhash.Hash) (external.View, error)                   { return v, nil }
func (v *mapView) GetHeader(external.Height) (wire.BlockHeader, bool) {
	return wire.BlockHeader{}, true
}
func (v *mapView) Pin() external.BlockRef { return v.pin }
func (v *mapView) Release()               {}

func (v *mapView) GetOutput(outpoint wire.OutPoint) (external.Output, error) {
	return v.outputs[external.NewOutputID(outpoint)], nil
}

func (v *mapView) GetConfirmations(txid chainhash.Hash) (uint32, error) {
	return v.outputs[external.NewOutputID(wire.OutPoint{Hash: txid})].Confirmations, nil
}

func (v *mapView) GetOutputsByID(ids []external.OutputID, outputs []external.Output) error {
	for index, id := range ids {
		outputs[index] = v.outputs[id]
	}
	return nil
}

// payloadSource signs consecutive payloads with the transactions of plans.
type payloadSource struct {
	parent *protocol.SealedPayload
	supply *supply
	nonces map[int]uint64
}

func (s *payloadSource) buildPayloads(b *testing.B, plan *Plan, blockCount, transactionCount int) (payloads []*protocol.SealedPayload) {
	// The pin never moves, so all blocks must fit within Dolmen Lend's limit on its age.
	const blockIntervalMilliseconds = 10
	getNextArrival, stop := iter.Pull(plan.listTransactions)
	defer stop()
	for range blockCount {
		payload := s.parent.NewChild(s.parent.Timestamp + blockIntervalMilliseconds)
		payload.Transactions = make([][]byte, transactionCount)
		var signers errgroup.Group
		signers.SetLimit(runtime.GOMAXPROCS(0))
		for index := range transactionCount {
			next, _ := getNextArrival()
			nonce := s.nonces[next.sender]
			s.nonces[next.sender]++
			signers.Go(func() error {
				transaction, err := (&request{next, plan, s.supply, rand.New(rand.NewPCG(next.seed, 0))}).buildTransaction(nonce)
				if err == nil {
					payload.Transactions[index], err = transaction.MarshalBinary()
				}
				return err
			})
		}
		require.NoError(b, signers.Wait())
		s.parent = payload.Seal()
		payloads = append(payloads, s.parent)
	}
	return payloads
}

// BenchmarkExecuteMission times execution alone on the mission's state and transactions. One
// iteration is one block.
func BenchmarkExecuteMission(b *testing.B) {
	logger := slog.New(slog.DiscardHandler)
	mission, err := scenario.ReadFile("../../../scenarios/mission.toml", scenario.Overrides{})
	require.NoError(b, err)
	mission.Dataset.UnspentOutputCount, mission.Duration.Duration = 400_000, time.Hour
	data, err := dataset.Open(b.Context(), cmp.Or(*datasetDirectory, b.TempDir()), dataset.Config{Dataset: mission.Dataset, ValidatorCount: 1}, logger)
	require.NoError(b, err)
	network, err := protocol.LoadNetwork(data.Directory().GenesisPath())
	require.NoError(b, err)
	config := execution.Config{
		Network: network, Directory: b.TempDir(), Logger: logger,
		Transactions: execution.NewTransactionCache(network), Views: newMapView(data, network.External.Pin()),
	}
	source := payloadSource{
		parent: network.GenesisPayload(),
		supply: newSupply(data, &Feed{}, func(int) bool { return true }),
		nonces: map[int]uint64{data.OperatorIndex(): data.OperatorNonce},
	}
	var chain *execution.Chain
	closeChain := func(b *testing.B) {
		if chain != nil {
			require.NoError(b, chain.Close())
		}
	}
	defer closeChain(b)

	for _, workload := range []struct {
		name             string
		transactionCount int
		cacheBytes       int64
		editLoad         func(*scenario.Load)
	}{
		{"Mix", 750, 2 << 30, func(*scenario.Load) {}},
		{"SkewedAudits", 750, 2 << 30, func(load *scenario.Load) { load.Queries.Skew = 1 }},
		{"UniformSenders", 750, 2 << 30, func(load *scenario.Load) { load.Clients.AccountSkew = 0 }},
		{"NoAudits", 3000, 2 << 30, func(load *scenario.Load) { load.Mix.Audit = 0 }},
		{"SmallCache", 750, 64 << 20, func(*scenario.Load) {}},
	} {
		b.Run(workload.name, func(b *testing.B) {
			if config.CacheBytes != workload.cacheBytes {
				closeChain(b)
				config.CacheBytes = workload.cacheBytes
				start := time.Now()
				chain, err = execution.Open(config)
				require.NoError(b, err)
				b.Logf("opening the chain took %v", time.Since(start))
			}
			mission.Seed++
			edited := *mission
			edited.Load.Queries.PerTransaction = 50_000.0 / 750
			workload.editLoad(&edited.Load)
			plan, err := NewPlan(&edited, data)
			require.NoError(b, err)
			executiontest.MeasureExecution(b, chain, source.buildPayloads(b, plan, b.N, workload.transactionCount))
		})
	}
}
