// Package dataset builds the starting point of a benchmark: the validators' keys, the external
// history, and a genesis with the accounts and the loan book.
//
// A dataset is a function of its Config alone, so every host of a run can build its own copy. Its
// keys derive from a public seed and protect nothing. Runs only read it.
package dataset

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

const (
	formatVersion = 1
	// The manifest is the gob encoding of a Dataset. It is written last.
	manifestName = "dataset.gob"
	// The marker is written first, so that an interrupted build is distinct from a user's devnet.
	markerName       = "pinbench-dataset"
	emptyGenesisName = "empty-genesis.json"

	// AccountTokenBalance is the loan tokens of every account at genesis, in base units, apart from
	// the principal that it has borrowed.
	AccountTokenBalance = 100_000_000_000_000
	// Deposit values are in satoshis. Two million of them fit the faucet of a history.
	minDepositValue = 100_000
	maxDepositValue = 500_000
)

// genesisTime is the time of the genesis block and of the history's tip.
var genesisTime = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// Config determines a dataset.
type Config struct {
	scenario.Dataset
	ValidatorCount int
}

// Deposit is an external output that pays the deposit address of an account.
type Deposit struct {
	Outpoint     wire.OutPoint
	Value        int64
	AccountIndex int
}

// Position is a loan at genesis.
type Position struct {
	Deposits  []Deposit
	Principal int64
}

// Dataset describes the content of a dataset directory.
type Dataset struct {
	FormatVersion int
	Config        Config
	Deployment    lend.Deployment
	// Probe is the address of the QueryProbe contract.
	Probe common.Address
	// Watchlist is the address of the PlainWatchlist contract. It is zero if Config.WatchlistCount is.
	Watchlist common.Address
	// HasServiceAccounts is false in a dataset of release 0.1.0.
	HasServiceAccounts bool
	// HasEpochInterval is false in a dataset below rules version 4, whose validators take the block interval from their files.
	HasEpochInterval bool
	// Addresses has the accounts by index, and then the operator.
	Addresses []common.Address
	// OperatorNonce is the operator's nonce at genesis. All other nonces are 0.
	OperatorNonce uint64
	// Positions[i] belongs to account i, which has approved Deployment.Lend without limit. Those
	// from HealthyCount on have a debt near or above the liquidation threshold.
	Positions    []Position
	HealthyCount int
	// Claimable deposits are confirmed, but not credited.
	Claimable []Deposit

	HistoryTip         bitcoin.BlockRef
	GenesisPinHeight   bitcoin.Height
	UnspentOutputCount int
	// UnspentSample and SpentSample are uniform samples of the unspent outputs at the history's tip, and of those
	// that its last sampleWindowBlocks blocks spend. The former includes unspendable outputs.
	UnspentSample, SpentSample OutpointList

	directory layout.Directory
}

// Open returns the dataset in directory, after building it if there is none. It calls onHistoryReady
// once the history exists. Until Open returns, only Config, HistoryTip, the history, the validators'
// keys and the empty genesis of that dataset may be read.
func Open(ctx context.Context, directory string, config Config, logger *slog.Logger, onHistoryReady func(*Dataset)) (*Dataset, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	d := &Dataset{directory: layout.Directory(directory)}
	if err = d.readManifest(config); err == nil {
		onHistoryReady(d)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return d, err
	}
	lock, err := process.LockDirectory(directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := d.resetDirectory(); err != nil {
		return nil, err
	}
	d.FormatVersion, d.Config = formatVersion, config
	if err := d.buildFiles(ctx, logger, onHistoryReady); err != nil {
		return nil, err
	}
	var manifest bytes.Buffer
	if err := gob.NewEncoder(&manifest).Encode(d); err != nil {
		return nil, err
	}
	return d, configfile.Write(d.joinPath(manifestName), manifest.Bytes(), 0o644)
}

func (d *Dataset) readManifest(expected Config) error {
	file, err := os.Open(d.joinPath(manifestName))
	if err != nil {
		return err
	}
	defer file.Close()
	err = gob.NewDecoder(file).Decode(d)
	if !d.HasEpochInterval {
		expected.BlockInterval = d.Config.BlockInterval
	}
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", file.Name(), err)
	case d.FormatVersion != formatVersion:
		return fmt.Errorf("%s has format version %d, expected %d: choose another --dir", file.Name(), d.FormatVersion, formatVersion)
	case d.Config != expected:
		return fmt.Errorf("%s holds the dataset %+v, but the scenario needs %+v: choose another --dir", d.directory, d.Config, expected)
	}
	return nil
}

// resetDirectory discards the genesis of an interrupted build. It refuses any other network.
func (d *Dataset) resetDirectory() error {
	if _, err := os.Stat(d.joinPath(markerName)); err == nil {
		return os.RemoveAll(d.directory.GenesisPath())
	}
	for _, path := range []string{d.directory.GenesisPath(), d.directory.HistoryDirectory(), d.directory.ValidatorDirectory(0)} {
		if _, err := os.Stat(path); err == nil {
			return fmt.Errorf("%s exists, and pinbench did not create it: choose another --dir", path)
		}
	}
	return configfile.Write(d.joinPath(markerName), nil, 0o644)
}

func (d *Dataset) joinPath(elements ...string) string {
	return filepath.Join(string(d.directory), filepath.Join(elements...))
}

// Directory returns the absolute path of the dataset.
func (d *Dataset) Directory() layout.Directory { return d.directory }

// GetEmptyGenesisPath returns the path of a genesis file that differs from the dataset's only by having no accounts.
func (d *Dataset) GetEmptyGenesisPath() string { return d.joinPath(emptyGenesisName) }

// OperatorIndex returns the account index of the operator of Dolmen Lend.
func (d *Dataset) OperatorIndex() int { return d.Config.AccountCount }

// DeriveAccountKey returns the private key of the account at index. The keys are consecutive
// integers, so that each public key costs one point addition.
func (d *Dataset) DeriveAccountKey(index int) []byte {
	var key btcec.PrivateKey
	key.Key.SetByteSlice(d.deriveSecret("account", 0))
	key.Key.Add(new(btcec.ModNScalar).SetInt(uint32(index)))
	return key.Serialize()
}

// GetParameters returns the parameters of the deployment at genesis.
func (d *Dataset) GetParameters() lend.Parameters {
	parameters := lend.DefaultParameters(d.DeriveCustodianKey().PubKey())
	parameters.MaxPriceChangeBps = lend.UnboundedPriceChangeBps // A stage's price_factor can be 0.001.
	return parameters
}

// DeriveCustodianKey returns the key that can spend every deposit.
func (d *Dataset) DeriveCustodianKey() *btcec.PrivateKey {
	key, _ := btcec.PrivKeyFromBytes(d.deriveSecret("custodian", 0))
	return key
}

// GetDepositScheme returns the scheme of every deposit.
func (d *Dataset) GetDepositScheme() lend.DepositScheme {
	return lend.DepositScheme{ChainID: devnet.ChainID, Contract: d.Deployment.Lend, Keys: lend.NewSingleKeySet(d.DeriveCustodianKey().PubKey())}
}

// NewDeposit returns the unpaid deposit that follows serial others outside the genesis loan book.
// These go in turn to the accounts that have no position at genesis.
func (d *Dataset) NewDeposit(serial int, random *rand.Rand) Deposit {
	return newDeposit(len(d.Positions)+serial%(d.Config.AccountCount-len(d.Positions)), random)
}

// BuildPayments returns the output that pays each of deposits.
func (d *Dataset) BuildPayments(deposits []Deposit) []wire.TxOut {
	scheme := d.GetDepositScheme()
	payments := make([]wire.TxOut, len(deposits))
	for index, deposit := range deposits {
		payments[index] = wire.TxOut{Value: deposit.Value, PkScript: scheme.BuildOutputScript(d.Addresses[deposit.AccountIndex])}
	}
	return payments
}

func newDeposit(accountIndex int, random *rand.Rand) Deposit {
	return Deposit{AccountIndex: accountIndex, Value: minDepositValue + random.Int64N(maxDepositValue-minDepositValue)}
}

func (d *Dataset) deriveSecret(purpose string, index int) []byte {
	secret := sha256.Sum256(fmt.Appendf(nil, "pinbench/%s/%d/%d", purpose, d.Config.Seed, index))
	return secret[:]
}
