package kvstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// closeTimeout is how long a Monitor's owner may take to close a database whose compactions fail.
// Pebble eventually blocks the writers of such a database, and so can block the shutdown.
const closeTimeout = 30 * time.Second

// Monitor receives the corruption that databases detect, also in a compaction or in a read whose
// caller cannot stop the node.
type Monitor struct{ failures chan error }

// NewMonitor returns a monitor without databases.
func NewMonitor() *Monitor { return &Monitor{failures: make(chan error, 1)} }

// WrapFS returns a filesystem whose databases report to m. Their errors also wrap storeKind.
func (m *Monitor) WrapFS(filesystem vfs.FS, storeKind error) vfs.FS {
	return &monitoredFS{filesystem, m, storeKind}
}

// Run returns the first corruption, or nil when ctx ends. The caller must then close the databases.
func (m *Monitor) Run(ctx context.Context) error {
	select {
	case err := <-m.failures:
		return err
	case <-ctx.Done():
		return nil
	}
}

// ReportCorruption passes damage outside Pebble's own files to the Monitor of filesystem, if it has one.
func ReportCorruption(filesystem vfs.FS, err error) {
	if monitored, isMonitored := filesystem.(*monitoredFS); isMonitored {
		monitored.reportCorruption(err)
	}
}

type monitoredFS struct {
	vfs.FS
	monitor   *Monitor
	storeKind error
}

func (f *monitoredFS) Unwrap() vfs.FS { return f.FS }

func (f *monitoredFS) reportCorruption(err error) {
	select {
	case f.monitor.failures <- fmt.Errorf("%w: %w", f.storeKind, err):
	default:
	}
}

// newBackgroundErrorHandler ends the process unless a Monitor takes the error. Pebble would retry
// the failed flush or compaction at once and without limit. monitored may be nil.
func newBackgroundErrorHandler(monitored *monitoredFS, exitProcess func(cause error)) func(error) {
	getFirstFailureTime := sync.OnceValue(time.Now)
	return func(err error) {
		if errors.Is(err, pebble.ErrCancelledCompaction) {
			return
		}
		err = classifyOpenError(err)
		if monitored != nil && errors.Is(err, errkind.ErrCorrupt) && time.Since(getFirstFailureTime()) < closeTimeout {
			monitored.reportCorruption(err)
			return
		}
		exitProcess(err)
	}
}
