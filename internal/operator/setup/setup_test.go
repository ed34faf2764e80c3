package setup

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/statesync"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

const testAccount = "0x00000000000000000000000000000000000000aa"

func newNodeOptions(t *testing.T, index int) NodeOptions {
	return NodeOptions{
		Directory: filepath.Join(t.TempDir(), "node"), Name: fmt.Sprintf("party-%d", index), Address: fmt.Sprintf("party-%d.invalid:7400", index),
		RPCAddress: node.DefaultConfig().RPC.ListenAddress, ExternalNetwork: bitcoin.Regtest, ExternalPeers: []string{"bitcoin.invalid:18444"},
	}
}

func newNetworkOptions(t *testing.T) NetworkOptions {
	options := NetworkOptions{
		Directory: filepath.Join(t.TempDir(), "network"), ChainID: 4711, Funds: []string{testAccount + " = 1.5"}, Logger: slog.New(slog.DiscardHandler),
		Pin: PinOptions{Hash: " 0X" + strings.Repeat("0", 62) + "AB", Height: new(bitcoin.Height(7)), Work: "0010"},
	}
	for index := range 2 {
		nodeOptions := newNodeOptions(t, index)
		_, err := InitializeNode(nodeOptions)
		require.NoError(t, err)
		options.ValidatorPaths = append(options.ValidatorPaths, filepath.Join(nodeOptions.Directory, ValidatorFileName))
	}
	return options
}

func readFile(t *testing.T, elements ...string) string {
	content, err := os.ReadFile(filepath.Join(elements...))
	require.NoError(t, err)
	return string(content)
}

func TestInitializeNodeKeepsTheSeedPrivate(t *testing.T) {
	options := newNodeOptions(t, 0)
	_, err := InitializeNode(options)
	require.NoError(t, err)
	config, err := node.LoadConfig(filepath.Join(options.Directory, ConfigFileName))
	require.NoError(t, err)
	require.Equal(t, ":7400", config.Validators.ListenAddress)
	for path, expectedMode := range map[string]os.FileMode{options.Directory: 0o700, config.KeyFile: 0o600} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, expectedMode, info.Mode().Perm())
	}
	seed := regexp.MustCompile(`[0-9a-f]{64}`).FindString(readFile(t, config.KeyFile))
	require.NotContains(t, readFile(t, options.Directory, ValidatorFileName)+readFile(t, options.Directory, ConfigFileName), seed)
}

func TestInitializeNodeReplacesNoKeyOrConfiguration(t *testing.T) {
	options := newNodeOptions(t, 0)
	first, err := InitializeNode(options)
	require.NoError(t, err)
	_, err = InitializeNode(options)
	require.ErrorContains(t, err, "node.toml already exists")
	require.NoError(t, os.Remove(filepath.Join(options.Directory, ConfigFileName)))
	second, err := InitializeNode(options)
	require.NoError(t, err)
	require.Equal(t, first, second)
}

func TestProfileSetsTheRetainedBlocks(t *testing.T) {
	for profile, expected := range map[Profile]statesync.RetainedSpan{ProfileArchive: {}, ProfilePruned: {Duration: 24 * time.Hour}} {
		options := newNodeOptions(t, 0)
		options.Profile = profile
		_, err := InitializeNode(options)
		require.NoError(t, err)
		config, err := node.LoadConfig(filepath.Join(options.Directory, ConfigFileName))
		require.NoError(t, err)
		require.Equal(t, expected, config.Sync.RetainedBlocks, profile)
	}
	options := newNodeOptions(t, 0)
	options.Profile = "full"
	_, err := InitializeNode(options)
	require.EqualError(t, err, `--profile is "full", expected pruned or archive`)
	require.NoDirExists(t, options.Directory)
}

func TestInitializeNodeRefusesADevnetKey(t *testing.T) {
	options := newNodeOptions(t, 0)
	options.Directory = t.TempDir()
	_, err := node.GenerateKeyFile(filepath.Join(options.Directory, node.DefaultConfig().KeyFile))
	require.NoError(t, err)
	_, err = InitializeNode(options)
	require.ErrorContains(t, err, "is a devnet or benchmark key")
}

func TestInitializeNodeNamesTheMistypedFlagAndWritesNothing(t *testing.T) {
	for expected, edit := range map[string]func(*NodeOptions){
		`--name is "a (b)"`:                               func(o *NodeOptions) { o.Name = "a (b)" },
		`--address is "a.invalid", expected host:port`:    func(o *NodeOptions) { o.Address = "a.invalid" },
		`"0.0.0.0:7400", expected a specific host`:        func(o *NodeOptions) { o.Address = "0.0.0.0:7400" },
		`"127.0.0" is neither an IP address nor a host`:   func(o *NodeOptions) { o.Address = "127.0.0:7400" },
		`--listen is ":74000"`:                            func(o *NodeOptions) { o.ListenAddress = ":74000" },
		`--rpc is "http://localhost:8545"`:                func(o *NodeOptions) { o.RPCAddress = "http://localhost:8545" },
		`--external-peer is "18444"`:                      func(o *NodeOptions) { o.ExternalPeers = []string{"18444"} },
		`--external-network: unknown external network "x`: func(o *NodeOptions) { o.ExternalNetwork = "x" },
	} {
		options := newNodeOptions(t, 0)
		edit(&options)
		_, err := InitializeNode(options)
		require.ErrorContains(t, err, expected)
		require.NoDirExists(t, options.Directory)
	}
}

func TestCreateNetworkFromPinFlags(t *testing.T) {
	options := newNetworkOptions(t)
	created, files, err := CreateNetwork(t.Context(), options)
	require.NoError(t, err)
	_, _, err = CreateNetwork(t.Context(), options)
	require.ErrorContains(t, err, "genesis.json already exists")

	network, err := protocol.LoadNetwork(options.GetGenesisPath())
	require.NoError(t, err)
	require.Equal(t, created.GenesisHash, network.GenesisHash)
	require.Equal(t, []protocol.Validator{files[0].Validator, files[1].Validator}, network.Validators)
	require.Equal(t, "7:"+strings.Repeat("0", 62)+"ab", network.External.Pin().String())
	require.EqualValues(t, 16, network.External.PinWork.Uint64())
	require.Equal(t, "1500000000000000000", network.Accounts[0].Balance.Dec())
}

func TestGenesisPinFromAnExternalPeer(t *testing.T) {
	chain := bitcointest.NewChain(1024)
	deepBlock := chain.MineEmptyBlocks(chain.Genesis, 5)
	tip := chain.MineEmptyBlocks(deepBlock, 9)
	peer := peerstest.StartPeer(t, chain, tip)
	createNetwork := func(height *bitcoin.Height) (*protocol.Network, error) {
		options := newNetworkOptions(t)
		options.Pin = PinOptions{ExternalPeers: []string{peer.Address()}, Height: height}
		network, _, err := CreateNetwork(t.Context(), options)
		return network, err
	}
	for height, expected := range map[*bitcoin.Height]bitcoin.BlockRef{nil: deepBlock.Ref, new(tip.Ref.Height): tip.Ref} {
		network, err := createNetwork(height)
		require.NoError(t, err)
		require.True(t, expected.Equal(network.External.Pin()), "the pin is %s, expected %s", network.External.Pin(), expected)
	}
	_, err := createNetwork(new(tip.Ref.Height + 1))
	require.ErrorContains(t, err, "--pin-height is 15, but the external tip has height 14")
}

func TestCreateNetworkNamesTheCauseAndWritesNothing(t *testing.T) {
	editValidator := func(edit func(*ValidatorFile)) func(*NetworkOptions) {
		return func(o *NetworkOptions) {
			file, err := ReadValidatorFile(o.ValidatorPaths[1])
			require.NoError(t, err)
			edit(&file)
			require.NoError(t, configfile.WriteJSON(o.ValidatorPaths[1], file, 0o644))
		}
	}
	for expected, edit := range map[string]func(*NetworkOptions){
		"of each validator as arguments":       func(o *NetworkOptions) { o.ValidatorPaths = nil },
		"reserved for devnets":                 func(o *NetworkOptions) { o.ChainID = protocol.DevnetChainID },
		"chain_id is 0":                        func(o *NetworkOptions) { o.ChainID = 0 },
		"--fund is missing":                    func(o *NetworkOptions) { o.Funds = nil },
		"expected ADDRESS=TOKENS":              func(o *NetworkOptions) { o.Funds = []string{testAccount} },
		`--fund: invalid address "0xaa"`:       func(o *NetworkOptions) { o.Funds = []string{"0xaa=1"} },
		`--fund: invalid number "1,000"`:       func(o *NetworkOptions) { o.Funds = []string{testAccount + "=1,000"} },
		"twice":                                func(o *NetworkOptions) { o.Funds = append(o.Funds, o.Funds...) },
		"needs either --external-peer, or all": func(o *NetworkOptions) { o.Pin.Height = nil },
		`--pin-hash is "ab"`:                   func(o *NetworkOptions) { o.Pin.Hash = "ab" },
		`--pin-work is "0"`:                    func(o *NetworkOptions) { o.Pin.Work = "0" },
		"have the same identity_key":           func(o *NetworkOptions) { o.ValidatorPaths[1] = o.ValidatorPaths[0] },
		"expected the validator.json of `":     func(o *NetworkOptions) { o.ValidatorPaths[1] = filepath.Join(o.ValidatorPaths[1], "../key.json") },
		"have the same name":                   editValidator(func(file *ValidatorFile) { file.Name = "party-0" }),
		"have the same address":                editValidator(func(file *ValidatorFile) { file.Address = "party-0.invalid:7400" }),
		`has external_network "mainnet"`:       editValidator(func(file *ValidatorFile) { file.ExternalNetwork = bitcoin.Mainnet }),
		"validator.json: bls_possession_proof": editValidator(func(file *ValidatorFile) { file.PossessionProof[9]++ }),
	} {
		options := newNetworkOptions(t)
		edit(&options)
		_, _, err := CreateNetwork(t.Context(), options)
		require.ErrorContains(t, err, expected)
		require.NoDirExists(t, options.Directory)
	}
}

func TestGenesisRefusesAMainnetPeerThatIsStillSyncing(t *testing.T) {
	chain := bitcointest.NewChain(1024)
	chain.Params = &chaincfg.MainNetParams
	options := PinOptions{ExternalPeers: []string{peerstest.StartPeer(t, chain, chain.Genesis).Address()}}
	_, err := options.ResolvePin(t.Context(), protocol.ExternalRules{Network: bitcoin.Mainnet}, slog.New(slog.DiscardHandler))
	require.ErrorIs(t, err, errkind.ErrUnavailable)
	require.ErrorContains(t, err, "still syncing")
}

func TestInitializeNodeMarksOnlyANewKeyAsUnused(t *testing.T) {
	options := newNodeOptions(t, 0)
	for _, isKeyNew := range []bool{true, false} {
		_, err := InitializeNode(options)
		require.NoError(t, err)
		config, err := node.LoadConfig(filepath.Join(options.Directory, ConfigFileName))
		require.NoError(t, err)
		keys, err := node.LoadKeyFile(config.KeyFile)
		require.NoError(t, err)
		isUnused, err := config.LocateContinuity(keys).MaySkipPermission(false)
		require.NoError(t, err)
		require.Equal(t, isKeyNew, isUnused)
		require.NoError(t, os.RemoveAll(config.KeyFile+".continuity"))
		require.NoError(t, os.Remove(filepath.Join(options.Directory, ConfigFileName)))
	}
}
