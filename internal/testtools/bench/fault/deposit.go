package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/powsim/ledger"
	"github.com/pinchain/pinchain/internal/testtools/bench/dataset"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// maxSpentDeposits outputs fit in one pin_getOutputs request.
const maxSpentDeposits = 1000

// spendDeposits spends credited deposits of the genesis loan book with the custodian's key, without a release.
type spendDeposits struct {
	Count int `toml:"count"`
}

func (a *spendDeposits) prepareFault(s *scenario.Scenario, fault *Fault) error {
	fault.requireEvidence(spentDepositCount, a.Count)
	return cmp.Or(
		scenario.CheckRange("duration", fault.Duration.Duration, 0, 0),
		scenario.CheckRange("count", a.Count, 1, min(maxSpentDeposits, s.Dataset.DepositCount)))
}

func (a *spendDeposits) applyOnCoordinator(ctx context.Context, run *faultRun) error {
	var deposits []dataset.Deposit
	for _, position := range run.Dataset.Positions {
		deposits = append(deposits, position.Deposits...)
	}
	random := rand.New(rand.NewPCG(run.Schedule.scenario.Seed, uint64(run.At.Duration)))
	var outpoints []pinapi.Outpoint
	for _, index := range random.Perm(len(deposits)) {
		if len(outpoints) == a.Count {
			break
		}
		deposit := deposits[index]
		transaction, err := buildDepositSpend(run.Dataset, deposit)
		if err != nil {
			return err
		}
		run.Record.Write(&record.InjectedSpend{Txid: bitcoin.ToDisplayOrder(transaction.TxHash())})
		if err := run.Simulator.SubmitTransaction(ctx, transaction); run.Custodian != nil && errors.Is(err, errkind.ErrInvalid) {
			continue // The deposit has been paid out.
		} else if err != nil {
			return err
		}
		outpoints = append(outpoints, pinapi.Outpoint{Txid: bitcoin.ToDisplayOrder(deposit.Outpoint.Hash), Vout: deposit.Outpoint.Index})
	}
	return run.queryNetwork(ctx, func(ctx context.Context, node *client.Client, _ pinapi.NodeStatus) error {
		answer, err := node.GetOutputs(ctx, outpoints, pinapi.AtLatest())
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(answer.Outputs, func(output pinapi.Output) bool { return output.Status != pinapi.StatusRecentlySpent }); index >= 0 {
			return fmt.Errorf("deposit %v is %s", outpoints[index], answer.Outputs[index].Status)
		}
		run.addEvidence(spentDepositCount, len(answer.Outputs))
		return nil
	})
}

// buildDepositSpend is deterministic, so two faults that draw the same deposit do not conflict.
func buildDepositSpend(data *dataset.Dataset, deposit dataset.Deposit) (*wire.MsgTx, error) {
	scheme, account := data.GetDepositScheme(), data.Addresses[deposit.AccountIndex]
	transaction := &wire.MsgTx{
		Version: 2,
		TxIn:    []*wire.TxIn{wire.NewTxIn(&deposit.Outpoint, nil, nil)},
		TxOut:   []*wire.TxOut{wire.NewTxOut(deposit.Value-externalFee, ledger.FaucetTag.BuildOutputScript())},
	}
	script := scheme.BuildWitnessScript(account)
	hashes := txscript.NewTxSigHashes(transaction, txscript.NewCannedPrevOutputFetcher(scheme.BuildOutputScript(account), deposit.Value))
	signature, err := txscript.RawTxInWitnessSignature(transaction, hashes, 0, deposit.Value, script, txscript.SigHashAll, data.DeriveCustodianKey())
	transaction.TxIn[0].Witness = wire.TxWitness{signature, script}
	return transaction, err
}
