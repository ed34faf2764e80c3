package setup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

const nativeTokenDecimals = 18

// NetworkOptions holds the arguments and flags of `pinchain genesis`.
type NetworkOptions struct {
	Directory string
	// ValidatorPaths lists the validator files, in the order of the validator indexes.
	ValidatorPaths []string
	ChainID        uint64
	// Funds holds one ADDRESS=TOKENS for each account.
	Funds []string
	Pin   PinOptions
	// A zero field of Limits has its default.
	Limits protocol.BlockLimits
	// Logger reports the connections to the external peers.
	Logger *slog.Logger
}

// GetGenesisPath returns the path of the genesis file that CreateNetwork writes.
func (o NetworkOptions) GetGenesisPath() string {
	return filepath.Join(o.Directory, node.DefaultConfig().GenesisFile)
}

// CreateNetwork writes the peer file and, last, the genesis file.
func CreateNetwork(ctx context.Context, options NetworkOptions) (*protocol.Network, []ValidatorFile, error) {
	genesisPath := options.GetGenesisPath()
	accounts, err := parseFunds(options.Funds)
	if err := cmp.Or(err, options.validate(), CheckAbsent(genesisPath)); err != nil {
		return nil, nil, err
	}
	files, err := readValidatorFiles(options.ValidatorPaths)
	if err != nil {
		return nil, nil, err
	}
	var validators []protocol.Validator
	var peers []node.Peer
	for _, file := range files {
		validators = append(validators, file.Validator)
		peers = append(peers, node.Peer{Name: file.Name, Address: file.Address, IdentityKey: file.IdentityKey})
	}
	timestamp, unsetPin := protocol.Timestamp(time.Now().UnixMilli()), bitcoin.BlockRef{Work: new(big.Int)}
	genesis := protocol.NewGenesis(options.ChainID, timestamp, files[0].ExternalNetwork, unsetPin, validators)
	pin, err := options.Pin.ResolvePin(ctx, genesis.External, options.Logger)
	if err != nil {
		return nil, nil, err
	}
	genesis.External.SetPin(pin)
	genesis.Accounts = accounts
	genesis.SetLimits(options.Limits)
	network, err := protocol.NewNetwork(genesis)
	if err != nil {
		return nil, nil, err
	}
	if err := os.MkdirAll(options.Directory, 0o755); err != nil {
		return nil, nil, err
	}
	if err := node.WritePeerFile(node.GetPeerFilePath(genesisPath), peers); err != nil {
		return nil, nil, err
	}
	return network, files, configfile.WriteJSON(genesisPath, genesis, 0o644)
}

func (o NetworkOptions) validate() error {
	if len(o.ValidatorPaths) == 0 {
		return fmt.Errorf("expected the %s of each validator as arguments", ValidatorFileName)
	}
	if o.ChainID == protocol.DevnetChainID {
		return fmt.Errorf("--chain-id %d is reserved for devnets, whose transactions would be valid on this network", o.ChainID)
	}
	if len(o.Funds) == 0 {
		return errors.New("--fund is missing: without a funded account, no transaction can pay for gas")
	}
	return nil
}

func parseFunds(funds []string) ([]protocol.Account, error) {
	var accounts []protocol.Account
	for _, fund := range funds {
		addressText, amountText, hasAmount := strings.Cut(fund, "=")
		if !hasAmount {
			return nil, fmt.Errorf("--fund is %q, expected ADDRESS=TOKENS", fund)
		}
		address, addressErr := lend.ParseAddress(addressText)
		balance, amountErr := lend.ParseDecimal(amountText, nativeTokenDecimals)
		if err := cmp.Or(addressErr, amountErr); err != nil {
			return nil, fmt.Errorf("--fund: %w", err)
		}
		if slices.ContainsFunc(accounts, func(account protocol.Account) bool { return account.Address == address }) {
			return nil, fmt.Errorf("--fund lists %s twice", address)
		}
		accounts = append(accounts, protocol.Account{Address: address, Balance: uint256.MustFromBig(balance)})
	}
	return accounts, nil
}
