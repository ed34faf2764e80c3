// Package supervisor runs and measures the validator processes on one benchmark host.
package supervisor

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/bench/dataset"
	"github.com/pinchain/pinchain/internal/testtools/bench/fault/syncdelay"
)

// Program is a binary with a node command.
type Program struct {
	Path string
	// UsesCometBFT is set for the baseline and for the node in experiments/.
	UsesCometBFT bool
}

// Validator is the Service of a validator or follower.
type Validator struct {
	Index  int
	Config node.Config
	// Overrides is merged into the configuration file. It may hold keys that only the node binary knows.
	Overrides map[string]any
	// CometBFT holds the addresses of that engine's own transport. It is nil unless Program.UsesCometBFT.
	CometBFT *node.PeerConfig
	// ConfigPath is the file that Spec.Command names.
	ConfigPath string
	// SyncDelayer, unless nil, intercepts the syncs of each process that Start launches.
	SyncDelayer *syncdelay.Delayer
	Service
}

// NewValidator returns the validator at index of data, with its files under directory.
func NewValidator(program Program, data *dataset.Dataset, directory layout.Directory, topology devnet.Topology, index int) *Validator {
	v := &Validator{Index: index, Config: topology.ConfigureValidator(index)}
	v.Spec, v.ConfigPath = devnet.NewValidatorSpec(program.Path, directory, index)
	if program.UsesCometBFT {
		v.CometBFT = &node.PeerConfig{ListenAddress: topology.ConsensusAddresses[index], PeerAddresses: slices.Clone(topology.ConsensusAddresses)}
	}
	v.Config.GenesisFile, v.Config.KeyFile = data.Directory().GenesisPath(), data.GetKeyPath(index)
	v.Config.DataDirectory = filepath.Join(directory.ValidatorDirectory(index), v.Config.DataDirectory)
	v.Config.DerivedDirectory = filepath.Join(directory.ValidatorDirectory(index), v.Config.DerivedDirectory)
	return v
}

// InstallKey copies the key file into directory as an unused key, and makes v use the copy. All runs of a dataset
// share the original, and each starts a new chain. It keeps the copy of a resumed run.
func (v *Validator) InstallKey(directory string) error {
	sourcePath := v.Config.KeyFile
	v.Config.KeyFile = filepath.Join(directory, filepath.Base(sourcePath))
	if _, err := os.Stat(v.Config.KeyFile); err == nil {
		return nil
	}
	keys, err := node.LoadKeyFile(sourcePath)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	if err := v.Config.LocateContinuity(keys).MarkKeyUnused(); err != nil {
		return err
	}
	return configfile.Write(v.Config.KeyFile, content, 0o600)
}

// upstreamCount is the number of validators that a follower follows.
const upstreamCount = 3

// NewFollower returns the follower with the node index, which is at least the validator count.
func NewFollower(program Program, data *dataset.Dataset, directory layout.Directory, topology devnet.Topology, index int, rpcAddress string) (*Validator, error) {
	validatorCount := len(topology.MeshAddresses)
	name := fmt.Sprintf("follower-%d", index-validatorCount)
	home := filepath.Join(string(directory), name)
	v := &Validator{Index: index, Config: node.DefaultConfig(), ConfigPath: filepath.Join(home, "node.toml")}
	v.Spec = process.Spec{Name: name, Command: []string{program.Path, "node", "--config", v.ConfigPath}, LogPath: filepath.Join(home, "node.log")}
	v.Config.Name, v.Config.GenesisFile, v.Config.RPC.ListenAddress = name, data.Directory().GenesisPath(), rpcAddress
	v.Config.Validators.PeerAddresses, v.Config.External.Peers = topology.MeshAddresses, topology.ExternalPeers
	for _, path := range []*string{&v.Config.KeyFile, &v.Config.DataDirectory, &v.Config.DerivedDirectory} {
		*path = filepath.Join(home, *path)
	}
	for offset := range min(upstreamCount, validatorCount) {
		v.Config.Follower.Upstream = append(v.Config.Follower.Upstream, layout.ValidatorName((index*upstreamCount+offset)%validatorCount))
	}
	if err := os.MkdirAll(home, 0o700); err != nil {
		return nil, err
	}
	_, err := node.WriteKeyFile(v.Config.KeyFile, data.DeriveFollowerSeed(index))
	return v, err
}

// AllowFollower makes v serve the follower with the node index.
func (v *Validator) AllowFollower(data *dataset.Dataset, index int) {
	key := protocol.DeriveValidatorKeys(data.DeriveFollowerSeed(index)).Identity.Public().(ed25519.PublicKey)
	v.Config.Follower.AllowedKeys = append(v.Config.Follower.AllowedKeys, []byte(key))
}

// SetOverrides merges tables into a new Overrides. A key of a later table replaces that of an earlier one.
func (v *Validator) SetOverrides(tables ...map[string]any) {
	v.Overrides = map[string]any{}
	for _, table := range tables {
		mergeTables(v.Overrides, table)
	}
}

// Start writes the configuration file and launches the process.
func (v *Validator) Start() error {
	if err := v.writeConfig(); err != nil {
		return err
	}
	if v.SyncDelayer != nil {
		return v.SyncDelayer.StartProcess(v.Service.Start)
	}
	return v.Service.Start()
}

// ListStoreDirectories returns the data directory and the derived directory.
func (v *Validator) ListStoreDirectories() []string {
	return []string{v.Config.DataDirectory, v.Config.DerivedDirectory}
}

// WaitForStatus polls the validator until checkStatus succeeds, its process exits or ctx ends.
func (v *Validator) WaitForStatus(ctx context.Context, verifier *client.Verifier, checkStatus func(pinapi.NodeStatus) error) error {
	return v.Process().WaitReady(ctx, func(ctx context.Context) error {
		connection, err := client.DialWithVerifier(ctx, "http://"+v.Config.RPC.ListenAddress, verifier)
		if err != nil {
			return err
		}
		defer connection.Close()
		status, err := connection.GetStatus(ctx)
		if err != nil {
			return err
		}
		return checkStatus(status)
	})
}

// Stop ends the processes of validators, and waits for them.
func Stop(validators ...*Validator) {
	var children []*process.Child
	for _, validator := range validators {
		if validator.IsRunning() {
			children = append(children, validator.Process())
		}
	}
	process.Stop(children...)
}

// writeConfig omits the keys that have their default value. So a node binary of another version
// runs on its own defaults, and sees no key that was added after it.
func (v *Validator) writeConfig() error {
	document, err := convertToDocument(v.Config)
	if err != nil {
		return err
	}
	defaults, err := convertToDocument(node.DefaultConfig())
	if err != nil {
		return err
	}
	removeEqualValues(document, defaults)
	if v.CometBFT != nil {
		addresses, err := convertToDocument(v.CometBFT)
		if err != nil {
			return err
		}
		mergeTables(document, map[string]any{"consensus": addresses})
	}
	mergeTables(document, v.Overrides)
	if err := os.MkdirAll(filepath.Dir(v.ConfigPath), 0o700); err != nil {
		return err
	}
	return configfile.WriteTOML(v.ConfigPath, document, 0o644)
}

func convertToDocument(config any) (document map[string]any, err error) {
	text, err := toml.Marshal(config)
	if err == nil {
		err = toml.Unmarshal(text, &document)
	}
	return document, err
}

// removeEqualValues deletes the values that table shares with reference, and the tables that become empty.
func removeEqualValues(table, reference map[string]any) {
	for key, value := range table {
		if reflect.DeepEqual(value, reference[key]) {
			delete(table, key)
		} else if child, isTable := value.(map[string]any); isTable {
			referenceChild, _ := reference[key].(map[string]any)
			removeEqualValues(child, referenceChild)
		}
	}
}

// mergeTables copies the tables of source, so that a later merge into target does not modify them.
func mergeTables(target, source map[string]any) {
	for key, value := range source {
		if sourceChild, isTable := value.(map[string]any); isTable {
			targetChild, isTargetTable := target[key].(map[string]any)
			if !isTargetTable {
				targetChild = map[string]any{}
			}
			mergeTables(targetChild, sourceChild)
			value = targetChild
		}
		target[key] = value
	}
}
