// Package demo takes one deposit to a superfinal loan on a temporary devnet, and checks each step.
//
// It reads and writes the validators only through their public RPC. It steers the simulator block
// by block, so that each step happens at an exact number of confirmations.
package demo

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/powsim"
)

const (
	// timeout bounds the whole demo, with a margin for a slow, busy machine.
	timeout      = 10 * time.Minute
	pollInterval = 100 * time.Millisecond
)

type demo struct {
	output    io.Writer
	network   *devnet.LendingNetwork
	simulator *powsim.Controller
	node      *client.Client
	borrower  *lend.Client

	deposit     wire.OutPoint
	loanReceipt *types.Receipt
}

// Run writes the steps to output, and returns an error at the first one with an unexpected result.
func Run(ctx context.Context, output io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "pinchain-demo-")
	if err != nil {
		return err
	}
	if err := runSteps(ctx, layout.Directory(directory), output); err != nil {
		return fmt.Errorf("%w (the logs are in %s)", err, directory)
	}
	return os.RemoveAll(directory)
}

func runSteps(ctx context.Context, directory layout.Directory, output io.Writer) error {
	startTime := time.Now()
	config, err := devnet.DefaultLendingConfig()
	if err != nil {
		return err
	}
	config.Simulator.MiningPaused, config.Simulator.ForkRate = true, 0
	fmt.Fprintf(output, "Starting the proof-of-work simulator and %d validators, and deploying Dolmen Lend\n", config.ValidatorCount)
	network, err := devnet.StartLending(ctx, directory, config)
	if err != nil {
		return err
	}
	defer network.Stop()

	d := &demo{output: output, network: network, simulator: network.Simulator.Controller(), node: network.Validators[0].Client}
	d.borrower = lend.NewClient(d.node, network.Deployment, network.Keys["0"])
	for index, step := range []struct {
		title string
		run   func(context.Context) error
	}{
		{"Deposit on the external chain", d.payDeposit},
		{"Claim it too early", d.claimEarly},
		{"Claim it at 6 confirmations", d.claimDeposit},
		{"Claim it again", d.claimAgain},
		{"Borrow against it", d.takeLoan},
		{"Replace the last 8 external blocks", d.injectReorg},
		{"Wait until the loan is superfinal", d.waitForSuperfinality},
		{"Ask every validator for the loan's receipt", d.compareValidators},
	} {
		fmt.Fprintf(output, "\n%d. %s\n", index+1, step.title)
		if err := step.run(ctx); err != nil {
			return fmt.Errorf("step %d failed: %w", index+1, err)
		}
	}
	fmt.Fprintf(output, "\nEvery step passed, in %s.\n", time.Since(startTime).Round(time.Second))
	return nil
}

func (d *demo) printResult(format string, args ...any) {
	fmt.Fprintf(d.output, "   "+format+"\n", args...)
}

// waitForResult returns the first result of read that satisfies condition, or its first error that is not retryable.
func waitForResult[T any](ctx context.Context, read func() (T, error), condition func(T) bool) (value T, err error) {
	if !concurrency.PollUntil(ctx, pollInterval, func() bool {
		value, err = read()
		return err == nil && condition(value) || err != nil && !client.IsRetryable(err)
	}) {
		return value, fmt.Errorf("last result %+v: %w", value, ctx.Err())
	}
	return value, err
}
