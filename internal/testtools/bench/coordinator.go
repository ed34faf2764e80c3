package bench

import (
	"context"
	"math/big"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/testtools/bench/check"
	"github.com/pinchain/pinchain/internal/testtools/bench/dataset"
	"github.com/pinchain/pinchain/internal/testtools/bench/fault"
	"github.com/pinchain/pinchain/internal/testtools/bench/hosts"
	"github.com/pinchain/pinchain/internal/testtools/bench/monitor"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
	"github.com/pinchain/pinchain/internal/testtools/bench/report"
)

func (h *host) startSimulator(ctx context.Context, peerAddresses []string) (err error) {
	h.simulator, err = powsim.StartCluster(ctx, powsim.ClusterConfig{
		Executable: h.SimulatorExecutable, Directory: h.runDirectory.SimulatorDirectory(), HistoryDirectory: h.dataset.Directory().HistoryDirectory(),
		Seed: h.scenario.Seed, Settings: h.scenario.External.ConvertToSettings(), NodeCount: hosts.SimulatorNodeCount, PeerAddresses: peerAddresses,
	})
	if err == nil && h.scenario.Dataset.AbsenceBlockCount > 0 {
		if err = h.fundAnchorWallets(ctx); err != nil {
			h.simulator.Stop()
		}
	}
	return err
}

// fundAnchorWallets pays the genesis validators again. The history pays them before the absence, which is
// further below the genesis pin than a wallet scans.
func (h *host) fundAnchorWallets(ctx context.Context) error {
	var outputs []wire.TxOut
	for index := range h.dataset.Config.ValidatorCount {
		keys, err := node.LoadKeyFile(h.dataset.GetKeyPath(index))
		if err != nil {
			return err
		}
		outputs = append(outputs, wire.TxOut{Value: fault.AnchorWalletSatoshis, PkScript: publisher.WalletScript(keys.Anchor.PubKey())})
	}
	_, err := h.simulator.Controller().Pay(ctx, outputs)
	return err
}

// observeRun records the validators and the simulator during runLoad, and then the finalized blocks.
func (h *host) observeRun(ctx context.Context, runLoad func(context.Context) error) error {
	observer, err := monitor.New(monitor.Config{
		GenesisPath: h.dataset.Directory().GenesisPath(), URLs: h.listURLs("http"), GetSimulatorStatus: h.getSimulatorStatus, Writer: h.record,
		FollowerCount: h.scenario.FollowerCount, HasCustodian: h.scenario.Custodian, ExternalBlocks: h.simulator.Controller(),
		ChecksReceiptProofs: slices.Contains(h.scenario.RequiredChecks, check.ReceiptProofs),
	})
	if err != nil {
		return err
	}
	defer observer.Close()
	if err := runWithBackgroundTask(ctx, func(ctx context.Context) error { return h.runWithCustodian(ctx, runLoad) }, observer.Run); err != nil {
		return err
	}
	h.Logger.Info("collecting the finalized blocks")
	h.record.Write(describeLoanBook(h.dataset))
	h.finalHeight, err = observer.CollectBlocks(ctx, h.lostValidators)
	return err
}

func (h *host) getSimulatorStatus(ctx context.Context) (record.SimulatorStatus, error) {
	status, err := h.simulator.Controller().GetStatus(ctx)
	converted := record.SimulatorStatus{
		IsSplit: len(status.SplitGroups) > 0, IsWithholding: status.Withholding, DeliveryDelayMs: uint64(status.Settings.DeliveryDelay.Milliseconds()),
	}
	for _, node := range status.Nodes {
		converted.Tips = append(converted.Tips, bitcoin.ToDisplayOrder(node.Tip.Hash))
	}
	return converted, err
}

func describeLoanBook(data *dataset.Dataset) *record.LoanBook {
	parameters := data.GetParameters()
	book := &record.LoanBook{
		Lend: data.Deployment.Lend, Token: data.Deployment.Token, Probe: data.Probe, Watchlist: data.Watchlist, Operator: data.Addresses[data.OperatorIndex()],
		CustodianKey: parameters.Keys.Encode(), Parameters: parameters.Risk, Price: parameters.Price,
		PoolBalance: parameters.PoolAmount, Accounts: make([]record.Account, data.Config.AccountCount),
	}
	for index := range book.Accounts {
		book.Accounts[index] = record.Account{Address: data.Addresses[index], TokenBalance: dataset.AccountTokenBalance, WatchedOutputs: data.ListWatchedOutputs(index)}
	}
	for index, position := range data.Positions {
		account := &book.Accounts[index]
		account.HasApproved, account.Principal = true, uint64(position.Principal)
		account.TokenBalance += account.Principal
		book.PoolBalance.Sub(book.PoolBalance, big.NewInt(position.Principal))
		for _, deposit := range position.Deposits {
			account.Deposits = append(account.Deposits, pinapi.Outpoint{Txid: bitcoin.ToDisplayOrder(deposit.Outpoint.Hash), Vout: deposit.Outpoint.Index})
		}
	}
	return book
}

// buildReport checks the complete record in recordPaths. The simulator must still run.
func (h *host) buildReport(ctx context.Context, recordPaths ...string) (*report.Report, error) {
	h.Logger.Info("checking the record")
	result, err := check.Run(ctx, recordPaths, h.simulator.Controller())
	if err != nil {
		return nil, err
	}
	return report.Build(&report.Input{
		Scenario: h.scenario, Start: h.clock.Start, UnspentOutputCount: h.dataset.UnspentOutputCount, Measurement: h.measurement, Check: result,
		Faults: h.schedule.EvaluateFaults(h.measurement.FaultObservations),
	}), nil
}
