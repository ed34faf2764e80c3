package protocol_test

import (
	"crypto/sha256"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func newFullPayload(t testing.TB) *protocol.Payload {
	// The payload covers the genesis hash, which must not follow the default limits and rules version.
	fixture := protocoltest.NewFixture(t, 4, func(genesis *protocol.Genesis) {
		genesis.Limits.Gas, genesis.Limits.TransactionBytes, genesis.InitialRulesVersion = 1_500_000_000, 4<<20, 0
	})
	payload := fixture.Network.GenesisPayload().NewChild(fixture.Network.Timestamp + 1)
	payload.PinProof = &protocol.PinProof{Slot: 7, Certificate: fixture.SignCertificate(protocol.PinAttestation{}.Statement(), 3)}
	payload.PinProof.AppendHeader(chaincfg.MainNetParams.GenesisBlock.Header)
	payload.AnchorClaim = &protocol.AnchorClaim{Outpoint: wire.OutPoint{Index: 2}, Script: []byte{0x6a}}
	payload.Transactions = [][]byte{{1, 2}, {3}}
	return payload
}

func TestPayloadRoundTrip(t *testing.T) {
	sealed := newFullPayload(t).Seal()
	decoded, err := protocol.DecodePayload(sealed.Encoding)
	require.NoError(t, err)
	require.Equal(t, sealed, decoded)
	require.Equal(t, *chaincfg.MainNetParams.GenesisHash, decoded.PinProof.DecodeHeaders()[0].BlockHash())
}

// The hash covers the genesis encoding, key derivation and signed statements. If it changes,
// stored data needs a new format version and a migration.
func TestPayloadEncodingIsStable(t *testing.T) {
	payload := newFullPayload(t)
	payload.RulesVersion = 1
	require.Equal(t, "0x9a80598395b316496f7a7e5aaa2fe4dc2569946bdd58974fd240225bade8b668", payload.Seal().Hash.Hex())
}

// loadEditedGenesis writes the genesis of network, applies edit to the text and loads it.
func loadEditedGenesis(t *testing.T, network *protocol.Network, edit func(string) string) (*protocol.Network, error) {
	path := filepath.Join(t.TempDir(), "genesis.json")
	require.NoError(t, configfile.WriteJSON(path, network.Genesis, 0o600))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(edit(string(text))), 0o600))
	return protocol.LoadNetwork(path)
}

func TestGenesisSelectsTheRulesOfEpochZero(t *testing.T) {
	current := protocoltest.NewFixture(t, 4).Network
	released, err := loadEditedGenesis(t, current, func(text string) string {
		return regexp.MustCompile(`,\s*"rules_version": \d+`).ReplaceAllString(text, "")
	})
	require.NoError(t, err)
	require.NotEqual(t, current.GenesisHash, released.GenesisHash)
	for expectedVersion, network := range map[uint32]*protocol.Network{2: released, protocol.CurrentRulesVersion: current} {
		require.Equal(t, expectedVersion, network.GetRulesVersion())
		require.Equal(t, expectedVersion, network.GenesisPayload().NewChild(1).RulesVersion)
	}
}

func TestGenesisHashIgnoresFormatting(t *testing.T) {
	network := protocoltest.NewFixture(t, 4).Network
	pinHex := network.External.PinHash.Hex()[2:]
	loaded, err := loadEditedGenesis(t, network, func(text string) string {
		return "\ufeff" + strings.NewReplacer("\n", " \r\n\r\n", pinHex, strings.ToUpper(pinHex)).Replace(text)
	})
	require.NoError(t, err)
	require.Equal(t, network.GenesisHash, loaded.GenesisHash)
}

func TestLoadNetworkNamesTheBadField(t *testing.T) {
	network := protocoltest.NewFixture(t, 2).Network
	firstKey, secondKey := network.Validators[0].IdentityKey.String(), network.Validators[1].IdentityKey.String()
	for _, test := range []struct{ original, replacement, expectedError string }{
		{`"pin_lag": 3`, `"pin_lag": 0`, "external.pin_lag is 0"},
		{`"pin_lag"`, `"pin_lagg"`, `unknown field "pin_lagg"`},
		{`"format_version": 1`, `"format_version": 2`, "format_version is 2"},
		{`"osaka"`, `"london"`, `evm_fork is "london"`},
		{`"accounts": null`, `"accounts": [{"balance": "1"}]`, "account 0: address is missing"},
		{network.External.PinHash.Hex(), common.Hash{}.Hex(), "external.pin_hash is missing"},
		{`"regtest"`, `"testnet"`, `unknown external network "testnet"`},
		{secondKey, firstKey, "validators 0 and 1 have the same identity_key"},
		{secondKey, "0x00", "validator 1: identity_key has 1 bytes"},
	} {
		_, err := loadEditedGenesis(t, network, strings.NewReplacer(test.original, test.replacement).Replace)
		require.ErrorContains(t, err, test.expectedError)
	}
}

func TestVisitAccounts(t *testing.T) {
	accounts := []protocol.Account{
		{Address: common.Address{1}, Balance: uint256.NewInt(1)},
		{Address: common.Address{2}, Balance: uint256.NewInt(2), Nonce: 3, Code: []byte{4}, Storage: []protocol.StorageSlot{{Value: common.Hash{5}}}},
	}
	directory := t.TempDir()
	accountPath, genesisPath := filepath.Join(directory, "accounts.rlp"), filepath.Join(directory, "genesis.json")
	genesis := protocoltest.NewFixture(t, 1).Network.Genesis
	reference, err := protocol.WriteAccountFile(accountPath, slices.Values(accounts[1:]))
	require.NoError(t, err)
	genesis.Accounts, genesis.AccountFile = accounts[:1], reference
	require.NoError(t, configfile.WriteJSON(genesisPath, genesis, 0o600))
	network, err := protocol.LoadNetwork(genesisPath)
	require.NoError(t, err)

	var visited []protocol.Account
	visit := func(account protocol.Account) error {
		visited = append(visited, account)
		return nil
	}
	require.NoError(t, network.VisitAccounts(visit))
	require.Equal(t, accounts, visited)

	network.Accounts = accounts
	require.ErrorContains(t, network.VisitAccounts(visit), "twice")

	require.NoError(t, os.WriteFile(accountPath, []byte{1}, 0o600))
	require.ErrorContains(t, network.VisitAccounts(visit), "the genesis file expects")
}

func FuzzLoadNetwork(f *testing.F) {
	seed, err := json.Marshal(protocoltest.NewFixture(f, 1).Network.Genesis)
	require.NoError(f, err)
	f.Add(seed)
	path := filepath.Join(f.TempDir(), "genesis.json")
	f.Fuzz(func(t *testing.T, text []byte) {
		require.NoError(t, os.WriteFile(path, text, 0o600))
		network, err := protocol.LoadNetwork(path)
		if err != nil {
			require.ErrorContains(t, err, path)
			return
		}
		rewritten, err := loadEditedGenesis(t, network, strings.Clone)
		require.NoError(t, err)
		require.Equal(t, network.GenesisHash, rewritten.GenesisHash)
		require.Positive(t, network.MaxPayloadBytes())
	})
}

func FuzzAccountFile(f *testing.F) {
	f.Add(append([]byte{1}, protocol.MustEncodeRLP(&protocol.Account{Code: []byte{4}, Storage: []protocol.StorageSlot{{}}})...))
	path := filepath.Join(f.TempDir(), "accounts.rlp")
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		network := protocol.Network{Genesis: protocol.Genesis{AccountFile: &protocol.AccountFile{Name: path, SHA256: sha256.Sum256(content)}}}
		encoding := []byte{1}
		if network.VisitAccounts(func(account protocol.Account) error {
			encoding = append(encoding, protocol.MustEncodeRLP(&account)...)
			return nil
		}) == nil {
			require.Equal(t, content, encoding)
		}
	})
}
