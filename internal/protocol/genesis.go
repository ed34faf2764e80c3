package protocol

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	genesisFormatVersion = 1
	// EVMForkOsaka is the only EVM fork of rules version 1.
	EVMForkOsaka = "osaka"
	// DevnetChainID is reserved for devnets and benchmarks.
	DevnetChainID = 1337
)

// Genesis is the content of a genesis file. The genesis hash covers every field.
type Genesis struct {
	FormatVersion uint32    `json:"format_version"`
	ChainID       uint64    `json:"chain_id"`
	Timestamp     Timestamp `json:"timestamp_ms"`
	EVMFork       string    `json:"evm_fork"`

	External   ExternalRules `json:"external"`
	Limits     BlockLimits   `json:"limits"`
	Validators []Validator   `json:"validators"`

	Accounts []Account `json:"accounts"`
	// AccountFile holds further accounts, for a state that is too large for JSON.
	AccountFile *AccountFile `json:"account_file,omitempty" rlp:"nil"`
	// InitialRulesVersion is the rules version of epoch 0. Zero, which the genesis hash omits, selects RulesVersion.
	InitialRulesVersion uint32 `json:"rules_version,omitempty" rlp:"optional"`
}

// ExternalRules fixes how the network reads the external chain.
type ExternalRules struct {
	Network bitcoin.Network `json:"network"`
	// PinHash (in display order), PinHeight and PinWork give the pin of the genesis block.
	PinHash   common.Hash    `json:"pin_hash"`
	PinHeight bitcoin.Height `json:"pin_height"`
	PinWork   *uint256.Int   `json:"pin_work"`
	// PinLag is the least number of descendants that a pinned header has.
	PinLag uint32 `json:"pin_lag"`
	// ConfirmationDepth is the confirmations at the pin that make an anchor count.
	ConfirmationDepth uint32 `json:"confirmation_depth"`
	// SpentWindow is the number of blocks for which a spent or unspendable output stays visible.
	SpentWindow uint32 `json:"spent_window"`
}

// SetPin makes block the pin of the genesis block.
func (r *ExternalRules) SetPin(block bitcoin.BlockRef) {
	r.PinHash, r.PinHeight, r.PinWork = bitcoin.ToDisplayOrder(block.Hash), block.Height, uint256.MustFromBig(block.Work)
}

// Pin returns the pin of the genesis block.
func (r *ExternalRules) Pin() bitcoin.BlockRef {
	return bitcoin.BlockRef{Hash: bitcoin.FromDisplayOrder(r.PinHash), Height: r.PinHeight, Work: r.PinWork.ToBig()}
}

// SuperfinalDepth returns the confirmations at an external tip that give ConfirmationDepth at the
// highest pin below it.
func (r *ExternalRules) SuperfinalDepth() uint32 { return r.ConfirmationDepth + r.PinLag }

// Validator holds the public keys of one validator.
type Validator struct {
	quorum.Member
	// IdentityKey is the Ed25519 key that authenticates the validator's connections.
	IdentityKey hexutil.Bytes `json:"identity_key"`
}

// NewGenesis returns a genesis with the default rules and no accounts.
func NewGenesis(chainID uint64, timestamp Timestamp, network bitcoin.Network, pin bitcoin.BlockRef, validators []Validator) *Genesis {
	genesis := &Genesis{
		FormatVersion: genesisFormatVersion,
		ChainID:       chainID,
		Timestamp:     timestamp,
		EVMFork:       EVMForkOsaka,
		External:      ExternalRules{Network: network, PinLag: 3, ConfirmationDepth: 6, SpentWindow: 1024},
		Limits:        BlockLimits{Gas: 1_200_000_000, TransactionCount: 16384, TransactionBytes: defaultTransactionBytes},
		Validators:    validators,

		InitialRulesVersion: CurrentRulesVersion,
	}
	genesis.External.SetPin(pin)
	return genesis
}

// SetLimits applies edits to the default limits. A longer block interval leaves relays more time, so the default limit on bytes grows with it.
func (g *Genesis) SetLimits(edits BlockLimits) {
	scaledBytes := defaultTransactionBytes * edits.BlockIntervalMilliseconds / uint64(DefaultBlockInterval.Milliseconds())
	g.Limits.TransactionBytes = min(max(scaledBytes, defaultTransactionBytes), maxDefaultTransactionBytes)
	g.Limits = g.Limits.ApplyEdits(edits)
}

// IsDevnet reports whether keys that are not secret may be used on the network.
func (g *Genesis) IsDevnet() bool {
	return g.ChainID == DevnetChainID && g.External.Network != bitcoin.Mainnet
}

func (g *Genesis) validate() error {
	if g.FormatVersion != genesisFormatVersion {
		return fmt.Errorf("format_version is %d, expected %d", g.FormatVersion, genesisFormatVersion)
	}
	if g.EVMFork != EVMForkOsaka {
		return fmt.Errorf("evm_fork is %q, expected %q", g.EVMFork, EVMForkOsaka)
	}
	if g.InitialRulesVersion != 0 && g.InitialRulesVersion < RulesVersion {
		return fmt.Errorf("rules_version is %d, expected at least %d", g.InitialRulesVersion, RulesVersion)
	}
	if g.External.PinHash == (common.Hash{}) {
		return errors.New("external.pin_hash is missing or zero")
	}
	if index := slices.IndexFunc(g.Accounts, func(account Account) bool { return account.Address == common.Address{} }); index >= 0 {
		return fmt.Errorf("account %d: address is missing or zero", index)
	}
	if g.External.PinWork == nil || g.External.PinWork.IsZero() {
		return errors.New("external.pin_work is missing or zero")
	}
	return cmp.Or(
		checkRange("chain_id", g.ChainID, 1, 1<<52-1),
		checkRange("timestamp_ms", uint64(g.Timestamp), 1, 1<<52-1),
		checkRange("external.pin_lag", uint64(g.External.PinLag), 1, 1024),
		checkRange("external.confirmation_depth", uint64(g.External.ConfirmationDepth), 1, 1024),
		checkRange("external.spent_window", uint64(g.External.SpentWindow), uint64(g.External.ConfirmationDepth)+1, 1<<20),
		g.Limits.validate(max(g.InitialRulesVersion, RulesVersion)), checkIdentityKeys(g.Validators),
	)
}

func checkRange(name string, value, low, high uint64) error {
	if value < low || value > high {
		return fmt.Errorf("%s is %d, expected %d..%d", name, value, low, high)
	}
	return nil
}

func listMembers(validators []Validator) []quorum.Member {
	members := make([]quorum.Member, len(validators))
	for index, validator := range validators {
		members[index] = validator.Member
	}
	return members
}

func checkIdentityKeys(validators []Validator) error {
	indexByKey := make(map[string]int)
	for index, validator := range validators {
		if len(validator.IdentityKey) != ed25519.PublicKeySize {
			return fmt.Errorf("validator %d: identity_key has %d bytes, expected %d", index, len(validator.IdentityKey), ed25519.PublicKeySize)
		}
		if first, exists := indexByKey[string(validator.IdentityKey)]; exists {
			return fmt.Errorf("validators %d and %d have the same identity_key", first, index)
		}
		indexByKey[string(validator.IdentityKey)] = index
	}
	return nil
}
