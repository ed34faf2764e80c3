package powsim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strconv"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
)

const (
	// clusterFormatVersion covers the manifest and the background files.
	clusterFormatVersion = 2
	clusterManifestName  = "cluster.json"
	defaultNodeCount     = 3
	maxNodeCount         = 16
)

// ClusterConfig describes a cluster.
type ClusterConfig struct {
	// Executable is the pinchain binary.
	Executable string
	// Directory holds the nodes' blocks and logs.
	Directory string
	// HistoryDirectory holds the result of BuildHistory. The cluster only reads it.
	HistoryDirectory string
	// OmittedBlockCount is the number of blocks at the end of the history that the nodes do not announce.
	OmittedBlockCount int
	// NodeCount is also the most groups in a split. 0 selects the count of the previous start, or 3.
	NodeCount int
	Seed      uint64
	Settings  Settings
	// PeerAddresses, unless empty, has the address on which each node listens for peers.
	PeerAddresses []string
}

// clusterManifest is written at each start, for the nodes and for OpenController.
type clusterManifest struct {
	FormatVersion     int            `json:"format_version"`
	HistoryDirectory  string         `json:"history_directory"`
	HistoryTipHash    chainhash.Hash `json:"history_tip_hash"`
	OmittedBlockCount int            `json:"omitted_block_count,omitempty"`
	Seed              uint64         `json:"seed"`
	Settings          Settings       `json:"settings"`
	PeerAddresses     []string       `json:"peer_addresses"`
	ControlAddresses  []string       `json:"control_addresses"`
}

// Cluster is a set of running node processes.
type Cluster struct {
	manifest   clusterManifest
	lock       io.Closer
	children   []*process.Child
	controller *Controller
}

// StartCluster starts the nodes on fresh loopback ports by default, and returns once all of them answer.
// It resumes the chain in config.Directory, with config.Settings and without faults.
// ctx bounds only the start.
func StartCluster(ctx context.Context, config ClusterConfig) (*Cluster, error) {
	lock, err := process.LockDirectory(config.Directory)
	if err != nil {
		return nil, err
	}
	manifest, err := writeClusterManifest(config)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	cluster := &Cluster{manifest: manifest, lock: lock, controller: NewController(manifest.ControlAddresses)}
	if err := cluster.startNodes(ctx, config); err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) startNodes(ctx context.Context, config ClusterConfig) error {
	for index := range c.manifest.PeerAddresses {
		child, err := process.Start(process.Spec{
			Name:    fmt.Sprintf("simulator node %d", index),
			Command: []string{config.Executable, "sim", "node", config.Directory, strconv.Itoa(index)},
			LogPath: getNodeDirectory(config.Directory, index) + ".log",
		})
		if err != nil {
			return err
		}
		c.children = append(c.children, child)
	}
	for index, child := range c.children {
		if err := child.WaitReady(ctx, func(ctx context.Context) error {
			_, err := statusEndpoint.call(ctx, c.controller.nodes[index], empty{})
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// PeerAddresses returns the nodes' Bitcoin peer addresses. An observer connects to all of them.
func (c *Cluster) PeerAddresses() []string { return c.manifest.PeerAddresses }

// Children returns the node processes in index order.
func (c *Cluster) Children() []*process.Child { return c.children }

// Controller returns a controller of c.
func (c *Cluster) Controller() *Controller { return c.controller }

// Stop ends the nodes and waits for them.
func (c *Cluster) Stop() {
	defer c.lock.Close()
	process.Stop(c.children...)
}

func writeClusterManifest(config ClusterConfig) (clusterManifest, error) {
	history, err := readHistoryManifest(config.HistoryDirectory)
	if err != nil {
		return clusterManifest{}, err
	}
	previous, err := readClusterManifest(config.Directory)
	if err == nil && previous.HistoryTipHash != history.TipHash {
		err = fmt.Errorf("the chain in %q was not built on the history in %q", config.Directory, config.HistoryDirectory)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return clusterManifest{}, err
	}
	// The count cannot fall: a removed node may hold the only copy of a block.
	previousCount := len(previous.PeerAddresses)
	nodeCount := cmp.Or(config.NodeCount, previousCount, defaultNodeCount)
	if err := cmp.Or(checkRange("node count", nodeCount, max(1, previousCount), maxNodeCount), config.Settings.Normalize()); err != nil {
		return clusterManifest{}, err
	}
	historyDirectory, err := filepath.Abs(config.HistoryDirectory)
	if err != nil {
		return clusterManifest{}, err
	}
	addresses, err := process.ReserveAddresses(2 * nodeCount)
	if err != nil {
		return clusterManifest{}, err
	}
	copy(addresses[:nodeCount], config.PeerAddresses)
	manifest := clusterManifest{
		FormatVersion:     clusterFormatVersion,
		HistoryDirectory:  historyDirectory,
		HistoryTipHash:    history.TipHash,
		OmittedBlockCount: config.OmittedBlockCount,
		Seed:              config.Seed,
		Settings:          config.Settings,
		PeerAddresses:     addresses[:nodeCount:nodeCount],
		ControlAddresses:  addresses[nodeCount:],
	}
	return manifest, configfile.WriteJSON(filepath.Join(config.Directory, clusterManifestName), manifest, 0o644)
}

func readClusterManifest(directory string) (clusterManifest, error) {
	var manifest clusterManifest
	path := filepath.Join(directory, clusterManifestName)
	if err := configfile.ReadJSON(path, &manifest); err != nil {
		return manifest, err
	}
	if err := manifest.validate(); err != nil {
		return manifest, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, nil
}

func (m *clusterManifest) validate() error {
	if m.FormatVersion != clusterFormatVersion {
		return fmt.Errorf("format_version is %d, expected %d", m.FormatVersion, clusterFormatVersion)
	}
	if len(m.ControlAddresses) != len(m.PeerAddresses) {
		return fmt.Errorf("control_addresses has %d entries, expected %d as in peer_addresses", len(m.ControlAddresses), len(m.PeerAddresses))
	}
	for _, address := range m.ControlAddresses {
		if err := checkLoopback(address); err != nil {
			return err
		}
	}
	return cmp.Or(checkRange("node count", len(m.PeerAddresses), 1, maxNodeCount), m.Settings.Normalize())
}

func getNodeDirectory(clusterDirectory string, index int) string {
	return filepath.Join(clusterDirectory, fmt.Sprintf("node-%d", index))
}
