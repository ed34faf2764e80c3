package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/rpc"
	"github.com/pinchain/pinchain/internal/node/statesync"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Config is the content of a node's TOML file.
type Config struct {
	Name             string     `toml:"name"              comment:"The node's name, which its external peers see in the user agent."`
	GenesisFile      string     `toml:"genesis_file"      comment:"The network's genesis file. Every relative path starts at the directory of the configuration file."`
	KeyFile          string     `toml:"key_file"          comment:"The file with the node's only secret. Its mode must be 0600."`
	DataDirectory    string     `toml:"data_directory"    comment:"Holds the votes, the payloads, the external (Bitcoin) blocks and the anchor wallet."`
	DerivedDirectory string     `toml:"derived_directory" comment:"Holds the output index, the EVM state and the receipts, which the node can recompute."`
	LogLevel         slog.Level `toml:"log_level"         comment:"DEBUG, INFO, WARN or ERROR."`
	LogFormat        string     `toml:"log_format"        comment:"text or json."`
	MetricsAddress   string     `toml:"metrics_address"   comment:"A host:port that serves /metrics, /healthz and /readyz without authentication. If it is empty, the RPC address serves /metrics."`
	ProfileAddress   string     `toml:"profile_address"   comment:"A host:port that serves /debug/pprof without authentication. If it is empty, the profiler is off."`

	ClockOffset configfile.Duration `toml:"clock_offset" comment:"Added to the system clock for block timestamps. Fault tests use it to skew the clock."`

	Validators PeerConfig         `toml:"validators" comment:"The connections to the validators, which carry votes, blocks and transactions."`
	Follower   FollowerConfig     `toml:"follower"   comment:"A follower is a node without a validator key. It downloads blocks from validators that allow it."`
	Consensus  ConsensusConfig    `toml:"consensus"  comment:"The timing of blocks and leaders."`
	External   ExternalConfig     `toml:"external"   comment:"The connections to the external chain, which is Bitcoin or a chain in its format."`
	RPC        RPCConfig          `toml:"rpc"        comment:"JSON-RPC and the dashboard, without authentication."`
	State      StateConfig        `toml:"state"      comment:"The EVM state of earlier blocks."`
	Cache      CacheConfig        `toml:"cache"      comment:"Limits of the memory for caches, which grow on demand."`
	Sync       statesync.Settings `toml:"sync"       comment:"Catching up, and the retention of local history."`
	Anchor     publisher.Settings `toml:"anchor"     comment:"An anchor is a Bitcoin transaction with a signed block hash of this network. Validators take turns to publish one."`
}

// PeerConfig locates this validator and the others.
type PeerConfig struct {
	ListenAddress string   `toml:"listen_address" comment:"The host:port on which this node accepts connections from its peers. A validator requires it."`
	PeerAddresses []string `toml:"peer_addresses" comment:"One host:port for each validator, in genesis order. An entry applies until a change moves that validator or replaces its key. Empty reads peers.json beside the genesis file."`
	SeedAddresses []string `toml:"seed_addresses" comment:"The host:port of any current validators, for a node that knows only validators that have left."`
}

// ConsensusConfig configures the consensus engine.
type ConsensusConfig struct {
	BlockInterval configfile.Duration `toml:"block_interval" comment:"The time between two blocks under rules versions 1 to 3. Use one value on all validators. From version 4 on, the epoch's limit applies instead."`
	TermDuration  configfile.Duration `toml:"term_duration"  comment:"The time after which a working leader is replaced. Use one value on all validators."`
}

// ExternalConfig configures the observer.
type ExternalConfig struct {
	Peers   []string `toml:"peers"   comment:"The host:port of each trusted full node. At least one is required. The node dials no other address on that chain."`
	Archive bool     `toml:"archive" comment:"Keep every external block, including those of forks. The node then catches up by replay, unless sync.route is 'snapshot'."`
}

// RPCConfig configures the JSON-RPC server.
type RPCConfig struct {
	ListenAddress  string   `toml:"listen_address"  comment:"The host:port of the server."`
	AllowedHosts   []string `toml:"allowed_hosts"   comment:"Host header names to accept besides localhost and IP addresses, or '*' for all. The check stops DNS rebinding."`
	AllowedOrigins []string `toml:"allowed_origins" comment:"Web origins whose pages may call the server, such as 'https://app.example', or '*' for all."`
	TrustedProxies []string `toml:"trusted_proxies" comment:"IP addresses or CIDR prefixes of the portals and reverse proxies in front of the server. Each must append its client's address to X-Forwarded-For. Their clients then get separate shares of the server."`
}

// GetLocalURL returns the URL at which this machine reaches the server of a validated configuration.
func (c RPCConfig) GetLocalURL() string {
	host, port, _ := net.SplitHostPort(cmp.Or(c.ListenAddress, rpc.DefaultListenAddress))
	return "http://" + net.JoinHostPort(cmp.Or(host, "localhost"), port)
}

// CacheConfig caps the database caches. They grow on demand.
type CacheConfig struct {
	StateMiB uint32 `toml:"state_mib" comment:"The most memory, in MiB, for cached EVM state."`
	IndexMiB uint32 `toml:"index_mib" comment:"The most memory, in MiB, for the files of the output index. 0 lets them use all available memory."`
}

// DefaultConfig returns the values of the keys that a file may omit.
func DefaultConfig() Config {
	settings := leadership.DefaultSettings()
	return Config{
		GenesisFile:      "genesis.json",
		KeyFile:          "key.json",
		DataDirectory:    "data",
		DerivedDirectory: "derived",
		LogFormat:        logFormatText,
		Consensus: ConsensusConfig{
			BlockInterval: configfile.Duration{Duration: settings.BlockInterval}, TermDuration: configfile.Duration{Duration: settings.TermDuration},
		},
		RPC:    RPCConfig{ListenAddress: rpc.DefaultListenAddress},
		State:  StateConfig{History: HistorySpan{100 * time.Second}},
		Cache:  CacheConfig{StateMiB: 2048},
		Sync:   statesync.DefaultSettings(),
		Anchor: publisher.DefaultSettings(),
	}
}

// LoadConfig reads the file at path, and resolves the paths in it.
func LoadConfig(path string) (Config, error) {
	config := DefaultConfig()
	if err := configfile.ReadTOML(path, &config); err != nil {
		return config, err
	}
	return config.Resolve(path)
}

// Resolve validates c, which was read from the file at path, and resolves the paths in it.
func (c Config) Resolve(path string) (Config, error) {
	if err := c.validate(); err != nil {
		return c, fmt.Errorf("%s: %w", path, err)
	}
	for _, field := range []*string{&c.GenesisFile, &c.KeyFile, &c.DataDirectory, &c.DerivedDirectory, &c.Sync.ColdDirectory} {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(filepath.Dir(path), *field)
		}
	}
	return c, nil
}

func (c Config) validate() error {
	switch {
	case c.Validators.ListenAddress == "" && !c.isFollower():
		return errors.New("validators.listen_address is missing")
	case c.Consensus.BlockInterval.Duration <= 0:
		return fmt.Errorf("consensus.block_interval is %s, expected a positive duration", c.Consensus.BlockInterval)
	case c.Consensus.TermDuration.Duration <= 0:
		return fmt.Errorf("consensus.term_duration is %s, expected a positive duration", c.Consensus.TermDuration)
	case c.isFollower() && c.Sync.Route == statesync.RouteSnapshot:
		return errors.New(`sync.route is "snapshot", but a follower can only replay`)
	case len(c.External.Peers) == 0:
		return errors.New("external.peers is empty: the observer needs at least one full node")
	}
	if err := c.Anchor.Validate(); err != nil {
		return fmt.Errorf("anchor.%w", err)
	}
	return cmp.Or(c.Sync.Validate(), c.Follower.checkRefusedKeys(), c.checkPaths(), c.checkAddresses(), c.checkLogFormat())
}

// readClock is the only source of wall-clock time for the local chain.
func (c Config) readClock() time.Time { return time.Now().Add(c.ClockOffset.Duration) }

// GetBlockInterval returns the time between two proposals in the epoch of network.
func (c Config) GetBlockInterval(network *protocol.Network) time.Duration {
	return network.GetCapacity(c.Consensus.BlockInterval.Duration).BlockInterval
}
