// Package devnet runs a whole network on one machine: the proof-of-work simulator and the
// validators, each a separate process with its own loopback ports and directory.
package devnet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
	"github.com/pinchain/pinchain/internal/operator/setup"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// ChainID is the chain ID of every devnet.
	ChainID = protocol.DevnetChainID
	// anchorWalletSatoshis pays for about 200,000 anchors.
	anchorWalletSatoshis = btcutil.SatoshiPerBitcoin
)

// CreateConfig describes a new devnet.
type CreateConfig struct {
	ValidatorCount int
	History        powsim.HistoryConfig
	// ExternalPeers, if set, lists regtest nodes whose chain replaces History. EditGenesis then gets
	// a nil history, and the anchor wallets start empty.
	ExternalPeers []string
	// EditGenesis adds the accounts. history.PaymentOutpoints starts with those of History.Payments.
	EditGenesis func(genesis *protocol.Genesis, history *powsim.History) error
}

// Exists reports whether Create has completed in directory.
func Exists(directory layout.Directory) bool {
	_, err := os.Stat(directory.GenesisPath())
	return !errors.Is(err, os.ErrNotExist)
}

// Create writes the validator keys, the external history and, last, the genesis file.
func Create(ctx context.Context, directory layout.Directory, config CreateConfig) error {
	if config.ValidatorCount < 1 || config.ValidatorCount > quorum.MaxValidators {
		return fmt.Errorf("validator count %d is outside 1..%d", config.ValidatorCount, quorum.MaxValidators)
	}
	if Exists(directory) {
		return fmt.Errorf("%s already exists", directory.GenesisPath())
	}
	var validators []protocol.Validator
	config.History.Payments = slices.Clone(config.History.Payments)
	for index := range config.ValidatorCount {
		keys, err := loadOrGenerateKeys(directory.ValidatorDirectory(index))
		if err != nil {
			return err
		}
		validators = append(validators, keys.Validator())
		config.History.Payments = append(config.History.Payments,
			wire.TxOut{Value: anchorWalletSatoshis, PkScript: publisher.WalletScript(keys.Anchor.PubKey())})
	}
	genesis := protocol.NewGenesis(ChainID, 0, bitcoin.Regtest, bitcoin.BlockRef{Work: new(big.Int)}, validators)
	history, err := config.prepareExternalChain(ctx, directory, &genesis.External)
	if err != nil {
		return err
	}
	genesis.Timestamp = protocol.Timestamp(time.Now().UnixMilli())
	if err := config.EditGenesis(genesis, history); err != nil {
		return err
	}
	return configfile.WriteJSON(directory.GenesisPath(), genesis, 0o644)
}

// prepareExternalChain sets the network and the genesis pin of rules.
func (c CreateConfig) prepareExternalChain(ctx context.Context, directory layout.Directory, rules *protocol.ExternalRules) (*powsim.History, error) {
	if len(c.ExternalPeers) > 0 {
		pin, err := setup.PinOptions{ExternalPeers: c.ExternalPeers}.ResolvePin(ctx, *rules, slog.New(slog.DiscardHandler))
		if err == nil {
			rules.SetPin(pin)
		}
		return nil, err
	}
	history, err := rebuildHistory(ctx, directory.HistoryDirectory(), c.History)
	if err != nil {
		return nil, fmt.Errorf("build the external history: %w", err)
	}
	rules.Network = history.Network
	rules.SetPin(history.BlockAt(history.Tip().Height - bitcoin.Height(rules.PinLag)))
	return history, nil
}

// loadOrGenerateKeys never replaces a key file.
func loadOrGenerateKeys(validatorDirectory string) (protocol.ValidatorKeys, error) {
	if err := os.MkdirAll(validatorDirectory, 0o700); err != nil {
		return protocol.ValidatorKeys{}, err
	}
	path := filepath.Join(validatorDirectory, node.DefaultConfig().KeyFile)
	keys, err := node.LoadKeyFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return node.GenerateKeyFile(path)
	}
	return keys, err
}

// rebuildHistory replaces the history that an interrupted Create left in historyDirectory.
func rebuildHistory(ctx context.Context, historyDirectory string, config powsim.HistoryConfig) (*powsim.History, error) {
	if _, err := powsim.LoadHistory(historyDirectory); err == nil {
		if err := os.RemoveAll(historyDirectory); err != nil {
			return nil, err
		}
	}
	return powsim.BuildHistory(ctx, historyDirectory, config)
}
