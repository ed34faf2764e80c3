package checkpoint

import (
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/testtools/crashtest"
)

func TestDiskFaults(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	var certificates []protocol.CertifiedCheckpoint
	for index := range protocol.Height(5) {
		checkpoint := protocol.Checkpoint{Height: index + 1}
		certificates = append(certificates, protocol.CertifiedCheckpoint{Checkpoint: checkpoint, Certificate: fixture.SignCertificate(checkpoint.Statement(), 2)})
	}
	visitCertificates := func(filesystem vfs.FS, visit func(Store, protocol.CertifiedCheckpoint) error) error {
		store, err := OpenStore("/data/checkpoints", fixture.Network, &pebble.Options{FS: filesystem}, slog.New(slog.DiscardHandler))
		if err != nil {
			return err
		}
		for _, certified := range certificates {
			err = errors.Join(err, visit(store, certified))
		}
		return errors.Join(err, store.Close())
	}
	crashtest.Run(t, crashtest.Subject{
		Write: func(filesystem vfs.FS, confirm func(int)) error {
			err := visitCertificates(filesystem, Store.Put)
			if err == nil {
				confirm(len(certificates)) // Only Close syncs.
			}
			return err
		},
		Verify: func(t *testing.T, filesystem vfs.FS, confirmedStep int) error {
			err := visitCertificates(filesystem, func(store Store, expected protocol.CertifiedCheckpoint) error {
				found, err := store.FindAtOrAbove(expected.Height)
				if errors.Is(err, errkind.ErrUnavailable) && int(expected.Height) > confirmedStep {
					return nil
				}
				if err == nil {
					require.Equal(t, expected, found)
				}
				return err
			})
			require.Equal(t, errors.Is(err, errkind.ErrCorrupt), errors.Is(err, ErrStoreCorrupt))
			return err
		},
	})
}

// Once an epoch has ended, no validator signs its blocks again.
func TestProvableSpansSurviveACrash(t *testing.T) {
	fixture, filesystem := protocoltest.NewFixture(t, 4), vfs.NewCrashableMem()
	tracker := &Tracker{certifiedState: &certifiedState{store: openTestStore(t, fixture, filesystem)}}
	for height := protocol.Height(1); height < 3*SpanBlocks; height += SpanBlocks {
		checkpoint := protocol.Checkpoint{Height: height}
		expected := protocol.CertifiedCheckpoint{Checkpoint: checkpoint, Certificate: fixture.SignCertificate(checkpoint.Statement(), 2)}
		require.NoError(t, tracker.store.Put(expected))
		require.NoError(t, tracker.scanSpans(t.Context(), height))
		found, err := openTestStore(t, fixture, filesystem.CrashClone(vfs.CrashCloneCfg{})).FindAtOrAbove(height)
		require.NoError(t, err)
		require.Equal(t, expected, found)
	}
}

func TestNewCertificateSurvivesACrashWithinItsSpan(t *testing.T) {
	fixture, filesystem := protocoltest.NewFixture(t, 4), vfs.NewCrashableMem()
	tracker := &Tracker{certifiedState: &certifiedState{store: openTestStore(t, fixture, filesystem)}}
	checkpoint := protocol.Checkpoint{Height: 2}
	certified := protocol.CertifiedCheckpoint{Checkpoint: checkpoint, Certificate: fixture.SignCertificate(checkpoint.Statement(), 2)}
	require.NoError(t, tracker.store.Put(certified))
	tracker.certified.Store(certified)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { assert.NoError(t, tracker.syncCertificates(t.Context())) })
	require.Eventually(t, func() bool {
		_, err := openTestStore(t, fixture, filesystem.CrashClone(vfs.CrashCloneCfg{})).FindAtOrAbove(checkpoint.Height)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
}

func openTestStore(t *testing.T, fixture *protocoltest.Fixture, filesystem vfs.FS) Store {
	store, err := OpenStore("/data/checkpoints", fixture.Network, &pebble.Options{FS: filesystem}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}
