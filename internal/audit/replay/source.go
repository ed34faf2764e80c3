package replay

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/checkpoint"
	"github.com/pinchain/pinchain/internal/node/epochs"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
)

// source holds the read-only stores of a stopped node.
type source struct {
	network      *protocol.Network
	payloads     *payloadlog.Log
	certificates checkpoint.Store
	headers      execution.HeaderReader
	// headerCount is the number of stored headers, from height 0. It is 0 without derived data.
	headerCount protocol.Height

	opened []io.Closer
}

func openSource(config node.Config, logger *slog.Logger) (*source, error) {
	network, err := protocol.LoadNetwork(config.GenesisFile)
	if err != nil {
		return nil, err
	}
	// LockDirectory would create a missing directory.
	if _, err := os.Stat(config.GetPayloadDirectory()); err != nil {
		return nil, fmt.Errorf("data_directory has no payload log: %w", err)
	}
	lock, err := process.LockDirectory(config.DataDirectory)
	if err != nil {
		return nil, fmt.Errorf("replay needs a stopped node: %w", err)
	}
	s := &source{network: network, opened: []io.Closer{lock}}
	if err := s.openStores(config, logger); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *source) openStores(config node.Config, logger *slog.Logger) (err error) {
	if s.payloads, err = payloadlog.OpenReadOnly(config.GetPayloadDirectory(), config.Sync.ColdDirectory, s.network, logger); err != nil {
		return err
	}
	s.opened = append(s.opened, s.payloads)
	if err := epochs.LoadEnds(config.GetEpochDirectory(), s.network); err != nil {
		return err
	}
	if s.certificates, err = checkpoint.OpenStore(config.GetCheckpointDirectory(), s.network, &pebble.Options{ReadOnly: true}, logger); err != nil {
		return err
	}
	s.opened = append(s.opened, s.certificates)

	s.headers, err = execution.OpenHeaderReader(config.BuildExecutionConfig(s.network, nil, logger))
	if errors.Is(err, fs.ErrNotExist) {
		logger.Warn("the node has no stored blocks; comparing with its certificates only", "derived_directory", config.DerivedDirectory)
		return nil
	}
	if err != nil {
		return err
	}
	s.opened = append(s.opened, s.headers)
	lastHeight, found, err := s.headers.GetLastHeight()
	if found {
		s.headerCount = lastHeight + 1
	}
	return err
}

// Close releases the stores, then the lock.
func (s *source) Close() (err error) {
	for _, closer := range slices.Backward(s.opened) {
		err = errors.Join(err, closer.Close())
	}
	return err
}
