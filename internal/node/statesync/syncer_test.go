package statesync

import (
	"flag"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/node/statesync/snapshot"
	"github.com/pinchain/pinchain/internal/node/statesync/statesynctest"
)

var (
	benchmarkRecordCount = flag.Int("snapshot.records", 1_000_000, "index records in BenchmarkSnapshot")
	benchmarkWordCount   = flag.Int("snapshot.words", 100_000, "storage words in BenchmarkSnapshot")
)

func TestStateIsSelectedDuringTheDownloadOfTheIndex(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.ExtendSource(snapshot.Interval)
	h.startSyncers(h.servers...)
	h.joiner.selector.route = RouteSnapshot
	selected, err := h.joiner.selectSnapshot(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, snapshot.Interval, selected.Height)
	h.ExtendSource(snapshot.Interval)
	require.NoError(t, h.joiner.installSnapshot(t.Context(), selected))
	require.Equal(t, h.Source.Chain.Head().Load().Hash(), h.joiner.config.Chain.Head().Load().Hash())
}

func TestReplayContinuesWhenAnInterruptedSnapshotIsGone(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.ExtendSource(snapshot.Interval)
	require.NoError(t, h.joiner.config.Payloads.SkipTo(h.servers[0].config.Payloads.Last().Load()))
	h.startSyncers(h.servers[0], h.joiner) // one signature is not enough
	h.waitForJoiner()
	require.Zero(t, h.joiner.GetStatus().SnapshotHeight)
}

// BenchmarkSnapshot times one catch-up, from the start of the joiner until it is current. Its CPU
// time includes that of the three servers.
func BenchmarkSnapshot(b *testing.B) {
	readCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	h := newHarness(b, *benchmarkRecordCount/outputindex.RangeCount, statesynctest.AddStorage(*benchmarkWordCount))
	h.ExtendSource(snapshot.Interval)
	startCPUTime := readCPUTime()
	b.ResetTimer()
	h.startSyncers(append(h.servers, h.joiner)...)
	h.waitForJoiner()
	b.ReportMetric((readCPUTime() - startCPUTime).Seconds(), "cpu-s")
}
