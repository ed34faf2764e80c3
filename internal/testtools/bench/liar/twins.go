package liar

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// twinDelay is how much later a twin's message reaches the other twin's half of the peers.
	twinDelay = 100 * time.Millisecond
	// twinTimestampOffset, in milliseconds, makes the twins' proposals differ even without load.
	twinTimestampOffset = 50
)

// installTwins runs a second, otherwise honest node with the same key, on a copy of the data.
func installTwins(l *liar, told *counter) {
	if l.twin == nil {
		l.twin = &twin{told: told}
	}
}

// twin is the second node. It shares the links of the first, because a peer keeps only one link
// for each key. Both nodes receive every message, and each half of the peers hears another one first.
type twin struct {
	told *counter
	// sends holds the first node's p2p.SendFunc for each p2p.ChannelID.
	sends sync.Map

	// mutex is held during each handler call, so that none outlasts the second node's stores.
	mutex sync.RWMutex
	// handlers is nil unless the second node's services run.
	handlers map[p2p.ChannelID]func(quorum.ValidatorIndex, []byte)
}

// startNode starts the second node in group. The first, whose configuration is first, must not run yet.
func (t *twin) startNode(ctx context.Context, group *errgroup.Group, first node.Config, logger *slog.Logger) error {
	addresses, err := process.ReserveAddresses(3)
	if err != nil {
		return err
	}
	second, directory, closedAddress := first, filepath.Clean(first.DataDirectory)+".twin", addresses[0]
	second.DataDirectory, second.DerivedDirectory = filepath.Join(directory, "data"), filepath.Join(directory, "derived")
	second.Validators = node.PeerConfig{ListenAddress: addresses[1], PeerAddresses: slices.Repeat([]string{closedAddress}, len(first.Validators.PeerAddresses))}
	second.RPC.ListenAddress, second.ProfileAddress = addresses[2], ""
	second.KeyFile = filepath.Join(directory, filepath.Base(first.KeyFile))
	if err := errors.Join(os.RemoveAll(directory), copyNodeData(first, second), permitTwin(first, second, logger)); err != nil {
		return errors.Join(fmt.Errorf("copy the node's data for its twin: %w", err), os.RemoveAll(directory))
	}
	group.Go(func() error {
		return errors.Join(node.RunWithHooks(ctx, second, logger, t.buildHooks()), os.RemoveAll(directory))
	})
	return nil
}

func copyNodeData(source, target node.Config) error {
	lock, err := process.LockDirectory(source.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := os.CopyFS(target.DerivedDirectory, os.DirFS(source.DerivedDirectory)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.CopyFS(target.DataDirectory, os.DirFS(source.DataDirectory))
}

// permitTwin makes the copy vote although it is one. It gets its own key files, so that the first node stays the key's latest.
func permitTwin(first, second node.Config, logger *slog.Logger) error {
	keyPaths, err := filepath.Glob(first.KeyFile + ".[0-9]*")
	for _, path := range append(keyPaths, first.KeyFile) {
		err = errors.Join(err, os.Symlink(path, filepath.Join(filepath.Dir(second.KeyFile), filepath.Base(path))))
	}
	if err == nil {
		_, err = node.PermitVoting(second, logger, func(v node.StoppedValidator) ([]quorum.ValidatorIndex, error) {
			return v.FindValidators(v.Names) // It waits for no validator.
		})
	}
	return err
}

func (t *twin) buildHooks() node.Hooks {
	handlers := make(map[p2p.ChannelID]func(quorum.ValidatorIndex, []byte))
	wrapChannel := func(config *p2p.ChannelConfig, _ p2p.SendFunc) p2p.SendFunc {
		handlers[config.ID] = config.Handle
		return delayHalfOfPeers(0, func(to quorum.ValidatorIndex, message []byte) bool {
			send, isOpen := t.sends.Load(config.ID)
			return isOpen && t.told.countIfSent(send.(p2p.SendFunc)(to, message))
		})
	}
	setHandlers := func(handlers map[p2p.ChannelID]func(quorum.ValidatorIndex, []byte)) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.handlers = handlers
	}
	edits := new(proposer)
	edits.addValidEdit(func(p *proposal) { p.Timestamp += twinTimestampOffset })
	newEngine := func(parts node.Parts) (consensus.Engine, error) {
		return newEditingEngine(parts, func() *proposer { return edits })
	}
	return node.Hooks{Mesh: p2p.Hooks{WrapChannel: wrapChannel}, NewEngine: newEngine, RunService: func(ctx context.Context, _ node.Parts) error {
		setHandlers(handlers)
		<-ctx.Done()
		setHandlers(nil)
		return nil
	}}
}

// shareChannel is the first node's p2p.Hooks.WrapChannel.
func (t *twin) shareChannel(config *p2p.ChannelConfig, send p2p.SendFunc) p2p.SendFunc {
	t.sends.Store(config.ID, send)
	handleInFirst := config.Handle
	config.Handle = func(from quorum.ValidatorIndex, message []byte) {
		handleInFirst(from, bytes.Clone(message))
		t.mutex.RLock()
		defer t.mutex.RUnlock()
		if handleInSecond := t.handlers[config.ID]; handleInSecond != nil {
			handleInSecond(from, message)
		}
	}
	return delayHalfOfPeers(1, send)
}

// delayHalfOfPeers delays the messages to each peer whose index has the given parity.
func delayHalfOfPeers(parity quorum.ValidatorIndex, send p2p.SendFunc) p2p.SendFunc {
	return func(to quorum.ValidatorIndex, message []byte) bool {
		if to%2 != parity {
			return send(to, message)
		}
		time.AfterFunc(twinDelay, func() { send(to, message) })
		return true
	}
}
