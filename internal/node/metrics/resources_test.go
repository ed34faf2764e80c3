package metrics

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// newTestResources describes a disk of 1,000 GiB, whose 60 free GiB fall by 1 GiB a minute.
func newTestResources(logger *slog.Logger) Resources {
	startTime := time.Now()
	return Resources{
		DirectoryByKey: map[string]string{"data_directory": "data"}, GetRPCMemory: func() int64 { return 7 }, Logger: logger,
		GetDiskUsage: func(string) (vfs.DiskUsage, error) {
			return vfs.DiskUsage{AvailBytes: uint64(60-time.Since(startTime)/time.Minute) << 30, TotalBytes: 1000 << 30}, nil
		},
	}
}

func TestFillingDiskIsExportedAndLoggedOncePerInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		recorder := NewRecorder(time.Now, slog.Default())
		monitor := recorder.NewResourceMonitor(newTestResources(slog.New(slog.NewTextHandler(&log, nil))))
		for expectedCount := range 3 {
			ctx, cancel := context.WithTimeout(t.Context(), diskWarningInterval+time.Second)
			require.NoError(t, monitor.Run(ctx))
			cancel()
			require.Equal(t, expectedCount, strings.Count(log.String(), "level=WARN"))
		}
		requireSamples(t, NewHandler(recorder, &fakeNode{}, "test"), `disk_free_bytes{directory="data_directory"} 3.221225472e+10`, "rpc_memory_bytes 7")
	})
}
