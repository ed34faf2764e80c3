package crashtest

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestImageDuringLockOrLinkDoesNotDeadlock(t *testing.T) {
	d, result := newDisk(vfs.NewCrashableMem(), func(errorfs.Op) error { return nil }), make(chan error, 1)
	go func() {
		for t.Context().Err() == nil {
			d.takeImage("concurrent", keepAll)
		}
	}()
	go func() {
		var err error
		for index := 0; index < 20_000 && err == nil; index++ {
			var lock io.Closer
			if lock, err = d.Lock("LOCK"); err == nil {
				err = errors.Join(d.Link("LOCK", "link"), d.Remove("link"), lock.Close())
			}
		}
		result <- err
	}()
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(workloadTimeout):
		t.Fatalf("the file operations did not end within %s", workloadTimeout)
	}
}
