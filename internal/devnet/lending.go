package devnet

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/protocol"
)

// AccountNames lists the funded accounts of a LendingNetwork.
var AccountNames = []string{layout.OperatorAccount, "0", "1", "2", "3"}

// accountBalance is one million native tokens, in wei.
var accountBalance = uint256.MustFromDecimal("1000000000000000000000000")

// LendingConfig describes a devnet for interactive use.
type LendingConfig struct {
	StartConfig
	// ValidatorCount, UnspentOutputCount and Limits apply only to a new devnet. A zero field of Limits has its default.
	ValidatorCount     int
	UnspentOutputCount int
	Limits             protocol.BlockLimits
	// RunsCustodian starts `pinchain custodian` beside the validators. A new deployment then also gets signers.
	RunsCustodian bool
	// RunsPortal starts `pinchain portal` at PortalAddress. An empty address selects a free port.
	RunsPortal    bool
	PortalAddress string
}

// DefaultLendingConfig returns a small network that runs the current executable.
func DefaultLendingConfig() (LendingConfig, error) {
	executable, err := os.Executable()
	return LendingConfig{
		StartConfig:    StartConfig{Executable: executable, SimulatorSeed: 1, Simulator: powsim.DefaultSettings(), KeepsAllStates: true},
		ValidatorCount: 4, UnspentOutputCount: 10_000,
	}, err
}

// LendingNetwork is a devnet with funded accounts and a deployment of Dolmen Lend.
type LendingNetwork struct {
	*Network
	Deployment lend.Deployment
	// Keys holds the key of each of AccountNames.
	Keys map[string]*ecdsa.PrivateKey
	// Custodian is nil unless LendingConfig.RunsCustodian is set.
	Custodian *process.Child
	// Signers serve at SignerURLs. Both are empty without a custodian, or if the deposits have a single key.
	Signers    []*process.Child
	SignerURLs []string
	// FeeWalletScript is the output script that funds the custodian's children.
	FeeWalletScript []byte
	// Portal serves at PortalURL. It is nil unless LendingConfig.RunsPortal is set.
	Portal    *process.Child
	PortalURL string
}

// StartLending resumes the devnet in directory, after creating whatever it still lacks.
func StartLending(ctx context.Context, directory layout.Directory, config LendingConfig) (_ *LendingNetwork, err error) {
	n := &LendingNetwork{Keys: make(map[string]*ecdsa.PrivateKey)}
	for _, name := range AccountNames {
		if n.Keys[name], err = loadOrGenerateKey(directory, directory.AccountKeyPath(name)); err != nil {
			return nil, err
		}
	}
	custodianKey, err := loadOrGenerateKey(directory, directory.CustodianKeyPath())
	if err != nil {
		return nil, err
	}
	_, custodianPublicKey := btcec.PrivKeyFromBytes(crypto.FromECDSA(custodianKey))
	n.FeeWalletScript = publisher.WalletScript(custodianPublicKey)
	if !Exists(directory) {
		if err := n.createDevnet(ctx, directory, config, custodianKey); err != nil {
			return nil, err
		}
	}
	if n.Network, err = Start(ctx, directory, config.StartConfig); err != nil {
		return nil, err
	}
	if n.Deployment, err = n.loadOrDeployLend(ctx, custodianPublicKey, config.RunsCustodian); err != nil {
		n.Stop()
		return nil, fmt.Errorf("deploy Dolmen Lend: %w", err)
	}
	if config.RunsCustodian {
		err = n.startCustodian(config.Executable)
	}
	if err == nil && config.RunsPortal {
		err = n.startPortal(ctx, config.Executable, config.PortalAddress)
	}
	if err != nil {
		n.Stop()
		return nil, err
	}
	return n, nil
}

// ListServices returns the running custodian, portal and signers.
func (n *LendingNetwork) ListServices() []*process.Child {
	services := append([]*process.Child{n.Custodian, n.Portal}, n.Signers...)
	return slices.DeleteFunc(services, func(child *process.Child) bool { return child == nil })
}

// Stop ends the services, then the network.
func (n *LendingNetwork) Stop() {
	process.Stop(n.ListServices()...)
	n.Network.Stop()
}

// createDevnet gives gas to the accounts, custodianKey and the portal's sponsor.
func (n *LendingNetwork) createDevnet(ctx context.Context, directory layout.Directory, config LendingConfig, custodianKey *ecdsa.PrivateKey) error {
	sponsorKey, err := loadOrGenerateKey(directory, directory.SponsorKeyPath())
	if err != nil {
		return err
	}
	accounts := listPredeploys()
	for _, key := range []*ecdsa.PrivateKey{custodianKey, sponsorKey} {
		accounts = append(accounts, protocol.Account{Address: crypto.PubkeyToAddress(key.PublicKey), Balance: accountBalance})
	}
	var registrations strings.Builder
	for _, name := range AccountNames {
		address := crypto.PubkeyToAddress(n.Keys[name].PublicKey)
		accounts = append(accounts, protocol.Account{Address: address, Balance: accountBalance})
		fmt.Fprintf(&registrations, "%s # account %s\n", address, name)
	}
	if err := configfile.Write(directory.RegisteredAccountsPath(), []byte(registrations.String()), 0o644); err != nil {
		return err
	}
	return Create(ctx, directory, CreateConfig{
		ValidatorCount: config.ValidatorCount,
		History:        powsim.HistoryConfig{Seed: config.SimulatorSeed, UnspentOutputCount: config.UnspentOutputCount},
		ExternalPeers:  config.ExternalPeers,
		EditGenesis: func(genesis *protocol.Genesis, _ *powsim.History) error {
			genesis.Accounts = accounts
			genesis.SetLimits(config.Limits)
			return nil
		},
	})
}

func (n *LendingNetwork) startCustodian(executable string) (err error) {
	if err := errors.Join(n.startSigners(executable), os.MkdirAll(n.Directory.CustodianDirectory(), 0o700)); err != nil {
		return err
	}
	n.Custodian, err = process.Start(process.Spec{
		Name: "custodian", Command: []string{executable, "custodian", "--dir", string(n.Directory)},
		LogPath: filepath.Join(n.Directory.CustodianDirectory(), "custodian.log"),
	})
	return err
}

func (n *LendingNetwork) loadOrDeployLend(ctx context.Context, custodianKey *btcec.PublicKey, hasSigners bool) (lend.Deployment, error) {
	deployment, err := lend.LoadDeployment(n.Directory.LendPath())
	if !errors.Is(err, os.ErrNotExist) {
		return deployment, err
	}
	parameters := lend.DefaultParameters(custodianKey)
	if hasSigners {
		if parameters.Keys, err = createKeySet(n.Directory); err != nil {
			return deployment, err
		}
	}
	parameters.Risk.MaxPriceAge = math.MaxUint32 // A devnet has no price feed.
	if deployment, err = lend.Deploy(ctx, n.Validators[0].Client, n.Keys[layout.OperatorAccount], parameters); err != nil {
		return deployment, err
	}
	if err := n.prepareForBorrowers(ctx, deployment); err != nil {
		return deployment, err
	}
	return deployment, deployment.Save(n.Directory.LendPath())
}

// loadOrGenerateKey generates a key only for a devnet that has no genesis yet.
func loadOrGenerateKey(directory layout.Directory, path string) (*ecdsa.PrivateKey, error) {
	key, err := lend.LoadKey(path)
	if !errors.Is(err, os.ErrNotExist) || Exists(directory) {
		return key, err
	}
	return createKeyFile(path)
}

func createKeyFile(path string) (*ecdsa.PrivateKey, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	return lend.CreateKey(path)
}
