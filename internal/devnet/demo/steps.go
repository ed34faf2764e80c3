package demo

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/powsim"
)

const (
	depositSatoshis = btcutil.SatoshiPerBitcoin
	loanTokens      = 20_000
	pinLag          = 3
	// reorgDepth is the deepest reorg that spares a deposit with exactly 6 confirmations at the pin.
	reorgDepth = pinLag + lend.MinConfirmations - 1
)

func (d *demo) payDeposit(ctx context.Context) error {
	scheme, err := d.borrower.GetDepositScheme()
	if err != nil {
		return err
	}
	script := scheme.BuildOutputScript(d.borrower.Address())
	outpoints, err := d.simulator.Pay(ctx, []wire.TxOut{{Value: depositSatoshis, PkScript: script}})
	if err != nil {
		return err
	}
	d.deposit = outpoints[0]
	d.printResult("paid %s to %s", lend.FormatValue(depositSatoshis), lend.FormatScript(script, d.node.Verifier().ExternalParams()))
	d.printResult("output %s", d.deposit)
	return nil
}

func (d *demo) claimEarly(ctx context.Context) error {
	const confirmations = lend.MinConfirmations - 1
	if err := d.confirmDeposit(ctx, pinLag+confirmations, confirmations); err != nil {
		return err
	}
	return d.expectRefusedClaim(ctx, "InsufficientConfirmations")
}

func (d *demo) claimDeposit(ctx context.Context) error {
	if err := d.confirmDeposit(ctx, 1, lend.MinConfirmations); err != nil {
		return err
	}
	receipt, err := d.submitClaim(ctx)
	if err != nil {
		return err
	}
	d.printResult("credited in block %d; the receipt is verified", receipt.BlockNumber)
	return d.checkCredit(ctx)
}

func (d *demo) claimAgain(ctx context.Context) error {
	if err := d.expectRefusedClaim(ctx, "AlreadyCredited"); err != nil {
		return err
	}
	return d.checkCredit(ctx)
}

func (d *demo) takeLoan(ctx context.Context) (err error) {
	amount := lend.NewAmount(loanTokens)
	if d.loanReceipt, err = d.borrower.Borrow(ctx, amount); err != nil {
		return err
	}
	balance, err := d.borrower.GetBalance(ctx, d.borrower.Address())
	if err != nil {
		return err
	}
	if balance.Cmp(amount) != 0 {
		return fmt.Errorf("the borrower holds %s, expected %s", lend.FormatAmount(balance), lend.FormatAmount(amount))
	}
	d.printResult("the borrower received %s in block %d", lend.FormatAmount(balance), d.loanReceipt.BlockNumber)
	return nil
}

func (d *demo) injectReorg(ctx context.Context) error {
	injected, err := d.simulator.Reorg(ctx, powsim.ReorgRequest{Depth: reorgDepth})
	if err != nil {
		return err
	}
	if err := d.waitForPin(ctx, injected.NewTip); err != nil {
		return err
	}
	binding := contracts.NewIExternalChain()
	logs, err := d.node.FilterLogs(ctx, ethereum.FilterQuery{
		FromBlock: d.loanReceipt.BlockNumber, Addresses: []common.Address{system.Address},
		Topics: [][]common.Hash{{binding.GetABI().Events[contracts.IExternalChainExternalReorgEventName].ID}},
	})
	if err != nil {
		return err
	}
	if len(logs) != 1 {
		return fmt.Errorf("found %d ExternalReorg events, expected 1", len(logs))
	}
	event, err := binding.UnpackExternalReorgEvent(&logs[0])
	if err != nil {
		return err
	}
	reorg := event.Reorg
	if reorg.ForkHash != bitcoin.ToDisplayOrder(injected.ForkPoint.Hash) || reorg.Depth != reorgDepth-pinLag || reorg.Deep {
		return fmt.Errorf("the event is %+v, expected depth %d from fork point %s", reorg, reorgDepth-pinLag, injected.ForkPoint)
	}
	d.printResult("block %d emitted ExternalReorg: the pin moved from height %d to %d on a branch that forks at %d",
		reorg.LocalHeight, reorg.OldPinHeight, reorg.NewPinHeight, reorg.ForkHeight)
	return d.checkCredit(ctx)
}

func (d *demo) waitForSuperfinality(ctx context.Context) error {
	loanHeight := d.loanReceipt.BlockNumber.Uint64()
	readFinality := func() (pinapi.Finality, error) { return d.node.GetFinality(ctx, pinapi.AtHeight(loanHeight)) }
	finality, err := readFinality()
	if err != nil {
		return err
	}
	d.printResult("block %d is %s; the simulator now mines a block every 2 s on average", loanHeight, finality.Level)
	if err := d.simulator.Configure(ctx, powsim.DefaultSettings()); err != nil {
		return err
	}
	if _, err := waitForResult(ctx, readFinality, func(f pinapi.Finality) bool { return f.Level == pinapi.LevelSuperfinal }); err != nil {
		return err
	}
	anchors, err := d.node.GetAnchors(ctx, 0, pinapi.MaxPageLength)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(anchors, func(anchor pinapi.Anchor) bool { return anchor.LocalHeight >= loanHeight })
	if index < 0 {
		return fmt.Errorf("block %d is superfinal, but none of the %d anchors covers it", loanHeight, len(anchors))
	}
	anchor := anchors[index]
	output, err := d.getOutput(ctx, anchor.Outpoint)
	if err != nil {
		return err
	}
	if output.Confirmations < lend.MinConfirmations {
		return fmt.Errorf("block %d is superfinal, but its anchor has %d confirmations", loanHeight, output.Confirmations)
	}
	d.printResult("block %d is superfinal: the anchor of block %d has %d confirmations at the pin", loanHeight, anchor.LocalHeight, output.Confirmations)
	d.printResult("anchor %x:%d", anchor.Txid, anchor.Vout)
	return nil
}

func (d *demo) compareValidators(ctx context.Context) error {
	for index, validator := range d.network.Validators {
		receipt, err := validator.Client.GetVerifiedReceipt(ctx, d.loanReceipt.TxHash)
		if err != nil {
			return fmt.Errorf("validator %d: %w", index, err)
		}
		if receipt.BlockHash != d.loanReceipt.BlockHash {
			return fmt.Errorf("validator %d has the loan in block %s, expected %s", index, receipt.BlockHash, d.loanReceipt.BlockHash)
		}
	}
	d.printResult("all %d prove it in block %s", len(d.network.Validators), d.loanReceipt.BlockHash)
	return nil
}

// confirmDeposit mines blockCount blocks, and checks the deposit's confirmations at the new pin.
func (d *demo) confirmDeposit(ctx context.Context, blockCount int, expectedConfirmations uint32) error {
	tip, err := d.simulator.Mine(ctx, blockCount)
	if err != nil {
		return err
	}
	if err := d.waitForPin(ctx, tip); err != nil {
		return err
	}
	output, err := d.getOutput(ctx, pinapi.Outpoint{Txid: bitcoin.ToDisplayOrder(d.deposit.Hash), Vout: d.deposit.Index})
	if err != nil {
		return err
	}
	if output.Status != pinapi.StatusUnspent || output.Confirmations != expectedConfirmations {
		return fmt.Errorf("the deposit is %s with %d confirmations, expected %d", output.Status, output.Confirmations, expectedConfirmations)
	}
	d.printResult("the external tip is at height %d, the pin at %d: the deposit has %d confirmations", tip.Height, tip.Height-pinLag, output.Confirmations)
	return nil
}

func (d *demo) waitForPin(ctx context.Context, tip bitcoin.BlockRef) error {
	readPin := func() (pinapi.Pin, error) { return d.node.GetPin(ctx, pinapi.AtLatest()) }
	_, err := waitForResult(ctx, readPin, func(pin pinapi.Pin) bool { return bitcoin.Height(pin.Height) == tip.Height-pinLag })
	return err
}

func (d *demo) getOutput(ctx context.Context, outpoint pinapi.Outpoint) (pinapi.Output, error) {
	answer, err := d.node.GetOutputs(ctx, []pinapi.Outpoint{outpoint}, pinapi.AtLatest())
	if err != nil {
		return pinapi.Output{}, err
	}
	return answer.Outputs[0], nil
}

func (d *demo) submitClaim(ctx context.Context) (*types.Receipt, error) {
	const custodianKeyVersion = 0
	return d.borrower.ClaimDeposit(ctx, d.borrower.Address(), custodianKeyVersion, d.deposit)
}

func (d *demo) expectRefusedClaim(ctx context.Context, expectedErrorName string) error {
	_, err := d.submitClaim(ctx)
	if err == nil {
		return fmt.Errorf("the claim succeeded, expected the refusal %s", expectedErrorName)
	}
	refusal, isRefusal := errors.AsType[*lend.RevertError](err)
	if !isRefusal || refusal.Name != expectedErrorName {
		return fmt.Errorf("expected the refusal %s: %w", expectedErrorName, err)
	}
	d.printResult("refused: %s", refusal.Reason)
	return nil
}

func (d *demo) checkCredit(ctx context.Context) error {
	position, err := d.borrower.GetPosition(ctx, d.borrower.Address())
	if err != nil {
		return err
	}
	if len(position.Deposits) != 1 || position.Collateral != depositSatoshis {
		return fmt.Errorf("the position has %d deposits worth %s, expected 1 worth %s",
			len(position.Deposits), lend.FormatValue(position.Collateral), lend.FormatValue(depositSatoshis))
	}
	d.printResult("the position holds one credit: %s of collateral", lend.FormatValue(position.Collateral))
	return nil
}
