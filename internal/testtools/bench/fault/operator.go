package fault

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/operator/setup"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

const (
	// AnchorWalletSatoshis pays for about 20,000 anchors.
	AnchorWalletSatoshis = 10_000_000
	// The files that operators exchange for one change.
	validatorFileKind, changeFileKind, signatureFileKind = "validator", "change", "signature"
)

var changeHashPattern = regexp.MustCompile(`Change hash +(0x[0-9a-f]{64})`)

// operator runs the commands of one validator for one change. Operators on different hosts read each other's public files.
type operator struct {
	*faultRun
	change    *networkChange
	validator *supervisor.Validator
}

func formatPublicName(epoch int, kind string, index int) string {
	return fmt.Sprintf("%d-%s-%d.json", epoch, kind, index)
}

func getIdentityDirectory(validator *supervisor.Validator) string {
	return filepath.Join(filepath.Dir(validator.ConfigPath), "identity")
}

// prepareOperators precedes the start of the local validators.
func (i *Injector) prepareOperators() error {
	if len(i.Schedule.epochs) == 1 {
		return nil
	}
	for _, validator := range i.Validators {
		if validator.Index < i.Schedule.scenario.ValidatorCount {
			if err := i.prepareIdentity(validator); err != nil {
				return fmt.Errorf("prepare the key of validator %d: %w", validator.Index, err)
			}
		}
	}
	return os.MkdirAll(i.PublicDirectory, 0o700)
}

// prepareIdentity gives validator a key file in the run's directory, beside which new keys are written, and the
// address at which its peers reach it, because a change lists that.
func (i *Injector) prepareIdentity(validator *supervisor.Validator) error {
	config, directory := &validator.Config, getIdentityDirectory(validator)
	host, _, hostErr := net.SplitHostPort(config.Validators.PeerAddresses[validator.Index])
	_, port, portErr := net.SplitHostPort(config.Validators.ListenAddress)
	if err := cmp.Or(hostErr, portErr, os.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	address, keyPath := net.JoinHostPort(host, port), filepath.Join(directory, filepath.Base(config.KeyFile))
	config.Validators.PeerAddresses[validator.Index] = address
	config.Validators.PeerAddresses = config.Validators.PeerAddresses[:i.Schedule.CountGenesisValidators()]
	if _, err := os.Stat(keyPath); err == nil {
		config.KeyFile = keyPath
		return nil // The host resumes the run.
	}
	if validator.Index >= i.Schedule.CountGenesisValidators() {
		config.KeyFile = keyPath
		_, err := i.runNodeProgram(context.Background(), "init", "--dir", directory, "--name", config.Name, "--address", address,
			"--external-network", string(i.Dataset.Config.Network), "--external-peer", config.External.Peers[0])
		return err
	}
	keys, err := node.LoadKeyFile(config.KeyFile)
	if err == nil {
		_, err = setup.WriteValidatorFile(filepath.Join(directory, setup.ValidatorFileName), config.Name, address, i.Dataset.Config.Network, keys)
	}
	return cmp.Or(err, validator.InstallKey(directory))
}

func (i *Injector) runNodeProgram(ctx context.Context, arguments ...string) ([]byte, error) {
	output, err := exec.CommandContext(ctx, i.NodeExecutable, arguments...).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("pinchain %v: %w: %s", arguments[:2], err, output)
	}
	return output, nil
}

// waitForPublicFile returns the local path of the file of kind that the operator of the node at index writes for epoch.
func (i *Injector) waitForPublicFile(ctx context.Context, epoch int, kind string, index int) (string, error) {
	name := formatPublicName(epoch, kind, index)
	path := filepath.Join(i.PublicDirectory, name)
	return path, retryUntilSuccess(ctx, func() error {
		if i.findLocalValidator(index) == nil {
			return i.DownloadPublicFile(ctx, index, name)
		}
		_, err := os.Stat(path)
		return err
	})
}

func (a *networkChange) fundAnchorWallet(ctx context.Context, run *faultRun, index int) error {
	path, err := run.waitForPublicFile(ctx, a.epoch, validatorFileKind, index)
	if err != nil {
		return err
	}
	file, err := setup.ReadValidatorFile(path)
	if err != nil {
		return err
	}
	script, err := lend.ParseExternalAddress(file.AnchorAddress, &chaincfg.RegressionNetParams)
	if err == nil {
		_, err = run.Simulator.Pay(ctx, []wire.TxOut{{Value: AnchorWalletSatoshis, PkScript: script}})
	}
	return err
}

func (o *operator) getOwnPath(kind string) string {
	return filepath.Join(o.PublicDirectory, formatPublicName(o.change.epoch, kind, o.validator.Index))
}

func (o *operator) runNetworkCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	return o.runNodeProgram(ctx, slices.Concat([]string{"network"}, arguments, []string{"--config", o.validator.ConfigPath})...)
}

func (o *operator) runCommands(ctx context.Context) error {
	switch index := o.validator.Index; {
	case slices.Contains(o.change.added, index):
		return os.Link(filepath.Join(getIdentityDirectory(o.validator), setup.ValidatorFileName), o.getOwnPath(validatorFileKind))
	case slices.Contains(o.change.rekeyed, index):
		if _, err := o.runNetworkCommand(ctx, "new-key", o.getOwnPath(validatorFileKind)); err != nil {
			return err
		}
	}
	if o.validator.Index != o.change.submitter {
		return o.signChange(ctx)
	}
	for _, step := range []func(context.Context) error{o.proposeChange, o.signChange, o.submitChange} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (o *operator) proposeChange(ctx context.Context) error {
	arguments := []string{"propose", o.getOwnPath(changeFileKind)}
	for position, index := range slices.Concat(o.change.added, o.change.rekeyed) {
		path, err := o.waitForPublicFile(ctx, o.change.epoch, validatorFileKind, index)
		if err != nil {
			return err
		}
		if position < len(o.change.added) {
			arguments = append(arguments, "--add", path)
		} else {
			arguments = append(arguments, "--replace", layout.ValidatorName(index)+"="+path)
		}
	}
	for _, index := range o.change.removed {
		arguments = append(arguments, "--remove", layout.ValidatorName(index))
	}
	if count := o.change.TransactionCount; count > 0 {
		arguments = append(arguments, "--transaction-count", strconv.FormatUint(count, 10))
	}
	_, err := o.runNetworkCommand(ctx, arguments...)
	return err
}

// signChange retries until the new validators are ready, or the other operators have applied the change.
// The operators start evenly over the first third of the fault.
func (o *operator) signChange(ctx context.Context) error {
	signers := o.Schedule.epochs[o.change.epoch-1].members
	o.clock.WaitUntil(ctx, o.At.Duration+o.Duration.Duration/3*time.Duration(slices.Index(signers, o.validator.Index))/time.Duration(len(signers)))
	changePath, err := o.waitForPublicFile(ctx, o.change.epoch, changeFileKind, o.change.submitter)
	if err != nil {
		return err
	}
	return retryUntilSuccess(ctx, func() error {
		if status, err := o.getStatus(ctx, o.validator.Index); err != nil || int(status.Epoch) >= o.change.epoch {
			return err
		}
		output, err := o.runNetworkCommand(ctx, "check", changePath)
		match := changeHashPattern.FindSubmatch(output)
		if match == nil {
			concurrency.Sleep(ctx, time.Second)
			return cmp.Or(err, fmt.Errorf("`pinchain network check` printed no change hash: %s", output))
		}
		_, err = o.runNetworkCommand(ctx, "sign", changePath, o.getOwnPath(signatureFileKind), "--hash", string(match[1]))
		return err
	})
}

// submitChange uses the first signatures that form a quorum.
func (o *operator) submitChange(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	status, err := o.waitForStatus(ctx, o.validator.Index, acceptAnyStatus)
	if err != nil {
		return err
	}
	signers := o.Schedule.epochs[o.change.epoch-1].members
	paths := make(chan string, len(signers))
	for _, index := range signers {
		go func() {
			if path, err := o.waitForPublicFile(ctx, o.change.epoch, signatureFileKind, index); err == nil {
				paths <- path
			}
		}()
	}
	arguments := []string{"submit", o.getOwnPath(changeFileKind)}
	for count := range status.Quorum {
		select {
		case path := <-paths:
			arguments = append(arguments, path)
		case <-ctx.Done():
			return fmt.Errorf("%d operators had signed at the end of the run, expected %d", count, status.Quorum)
		}
	}
	if err := o.waitForEnd(ctx); err != nil {
		return err
	}
	_, err = o.runNetworkCommand(ctx, arguments...)
	return err
}
