package process

import (
	"context"
	"math"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestGarbageGetsHalfOfTheMemoryThatTheReservedFilesLeave(t *testing.T) {
	for name, test := range map[string]struct {
		usage                memoryUsage
		maxPercent, expected int
	}{
		"unknown memory":            {memoryUsage{liveBytes: 100, availableBytes: math.MaxUint64, reservedBytes: 900}, 200, 200},
		"before the first cycle":    {memoryUsage{availableBytes: 1000}, 100, 100},
		"ample memory":              {memoryUsage{liveBytes: 100, availableBytes: 1300, reservedBytes: 900}, 200, 200},
		"short memory":              {memoryUsage{liveBytes: 100, availableBytes: 1000, reservedBytes: 900}, 200, 50},
		"the same, with garbage":    {memoryUsage{liveBytes: 100, garbageBytes: 200, availableBytes: 800, reservedBytes: 900}, 200, 50},
		"files exceed memory":       {memoryUsage{liveBytes: 100, availableBytes: 100, reservedBytes: 900}, 200, minGCPercent},
		"no files, and no memory":   {memoryUsage{liveBytes: 100}, 100, minGCPercent},
		"lower GOGC of an operator": {memoryUsage{liveBytes: 100}, 10, 10},
		"GOGC=off":                  {memoryUsage{liveBytes: 100, reservedBytes: 900}, -1, -1},
	} {
		require.Equal(t, test.expected, test.usage.selectGCPercent(test.maxPercent), name)
	}
}

func TestGarbageGetsHalfOfTheUnusedHeapBudget(t *testing.T) {
	for name, test := range map[string]struct {
		usedBytes            int64
		liveBytes            uint64
		maxPercent, expected int
	}{
		"unused":                {0, 5000, 100, 100},
		"a third":               {333, 333, 100, 100},
		"half":                  {500, 500, 200, 50},
		"before the next cycle": {500, 0, 100, 50},
		"full":                  {1000, 1000, 100, minGCPercent},
		"full, in a large heap": {1000, 4000, 100, 75},
		"GOGC=off":              {1000, 4000, -1, -1},
	} {
		budget := HeapBudget{1000, func() int64 { return test.usedBytes }}
		require.Equal(t, test.expected, budget.limitGCPercent(test.maxPercent, test.liveBytes), name)
	}
}

func waitForGCPercent(t *testing.T, expected int) {
	require.Eventually(t, func() bool {
		samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(samples)
		return int(samples[0].Value.Uint64()) == expected
	}, time.Minute, 10*time.Millisecond, "GOGC did not become %d", expected)
}

func TestRelaxedCollectorYieldsToTheReservedPageCache(t *testing.T) {
	initialPercent := getInitialGCPercent()
	if ReadAvailableMemory() == math.MaxUint64 || initialPercent <= minGCPercent {
		t.Skipf("the available memory is unknown, or GOGC is %d", initialPercent)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var pacing errgroup.Group
	const capacityBytes = 1 << 40
	var usedBytes atomic.Int64
	pacing.Go(func() error { return PaceCollector(ctx, HeapBudget{capacityBytes, usedBytes.Load}) })
	SetGCRelaxed(true)
	defer SetGCRelaxed(false)
	waitForGCPercent(t, 2*initialPercent)

	ReservePageCache(math.MaxInt)
	waitForGCPercent(t, minGCPercent)
	ReservePageCache(-math.MaxInt)
	waitForGCPercent(t, 2*initialPercent)

	usedBytes.Store(capacityBytes)
	waitForGCPercent(t, minGCPercent)
	usedBytes.Store(0)
	waitForGCPercent(t, 2*initialPercent)

	cancel()
	require.NoError(t, pacing.Wait())
	waitForGCPercent(t, initialPercent)
}
