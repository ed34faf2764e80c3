package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/statesync/history"
	"github.com/pinchain/pinchain/internal/node/statesync/snapshot"
)

func TestRouteSelection(t *testing.T) {
	const fullSnapshotBytes = 4.5e9
	for name, test := range map[string]struct {
		selector routeSelector
		// The rates are blocks a second.
		localLag, localRate, externalLag, externalRate uint64
		expectsSnapshot                                bool
	}{
		"short pause":                      {localLag: 3000, localRate: 300},
		"slow node near the network":       {localLag: snapshot.Interval - 1},
		"long local backlog":               {localLag: 200_000, localRate: 50, expectsSnapshot: true},
		"peers have pruned the payloads":   {localLag: 3000, externalLag: 10, externalRate: 1, expectsSnapshot: true},
		"execution waits for a fast index": {localLag: 200, externalLag: 1000, externalRate: 70},
		"execution waits for a slow index": {localLag: 200, externalLag: 20_000, externalRate: 70, expectsSnapshot: true},
		"headers without bodies":           {localLag: 3000, localRate: 300, externalLag: 20_000},
		"one minute of replay":             {localLag: 3000, localRate: 50, expectsSnapshot: true},
		"the snapshot is known to be large": {
			selector: routeSelector{snapshotBytes: fullSnapshotBytes}, localLag: 3000, localRate: 50,
		},
		"replay is configured":     {selector: routeSelector{route: RouteReplay}, localLag: 200_000},
		"a snapshot is configured": {selector: routeSelector{route: RouteSnapshot}, localLag: 3000, localRate: 300, expectsSnapshot: true},
	} {
		for second := range uint64(6) {
			test.selector.observeReplay(time.Unix(int64(second), 0), replayProgress{
				executed: progress{second * test.localRate, test.localLag}, indexed: progress{second * test.externalRate, test.externalLag},
			})
		}
		require.Equal(t, test.expectsSnapshot, test.selector.prefersSnapshot(manifestDuration), name)
	}
}

func TestIndexIsDownloadedOnlyIfIndexingTakesLong(t *testing.T) {
	for externalLag, expected := range map[uint64]snapshot.Kind{0: snapshot.KindState, 500: snapshot.KindState, 20_000: snapshot.KindIndex} {
		var selector routeSelector
		selector.observeReplay(time.Unix(0, 0), replayProgress{indexed: progress{500, 1000 + externalLag}})
		selector.observeReplay(time.Unix(5, 0), replayProgress{indexed: progress{1000, 1000 + externalLag}})
		require.Equal(t, expected, selector.selectFirstKind(), "external lag %d", externalLag)
	}
}

func TestPreloadDoesNotCountAsSlowReplay(t *testing.T) {
	var selector routeSelector
	for second := range int64(8) {
		selector.observeReplay(time.Unix(second, 0), replayProgress{executed: progress{1000, 1500}, isPreloading: true})
		require.False(t, selector.prefersSnapshot(manifestDuration))
	}
	selector.observeReplay(time.Unix(12, 0), replayProgress{executed: progress{1100, 1500}})
	require.Equal(t, 20*time.Second, selector.replayDuration)
}

func TestStateThatSkipsFewBlocksIsNotInstalled(t *testing.T) {
	var selector routeSelector
	selector.observeReplay(time.Unix(0, 0), replayProgress{executed: progress{7590, 7950}, indexed: progress{9, 9}})
	selector.observeReplay(time.Unix(5, 0), replayProgress{executed: progress{7640, 8000}, indexed: progress{9, 9}})
	require.False(t, selector.shouldInstall(snapshot.KindState, 7680))
	require.True(t, selector.shouldInstall(snapshot.KindState, 7936))
}

func TestPauseDoesNotCountAsSlowReplay(t *testing.T) {
	var selector routeSelector
	selector.observeReplay(time.Unix(0, 0), replayProgress{executed: progress{1000, 1000}})
	selector.observeReplay(time.Unix(600, 0), replayProgress{executed: progress{1000, 4000}})
	require.False(t, selector.prefersSnapshot(manifestDuration))
	selector.observeReplay(time.Unix(605, 0), replayProgress{executed: progress{2000, 4000}})
	require.Equal(t, 10*time.Second, selector.replayDuration)
	require.Equal(t, pinapi.SyncStatus{Stage: pinapi.StageExecuting, Done: 2000, Total: 4000}, selector.status)
}

func TestAnotherSnapshotFollowsOnlyIfTheLagGrows(t *testing.T) {
	var selector routeSelector
	selector.recordInstallation()
	selector.observeReplay(time.Unix(0, 0), replayProgress{executed: progress{1000, 1500}})
	selector.observeReplay(time.Unix(5, 0), replayProgress{executed: progress{1030, 1525}})
	require.Greater(t, selector.replayDuration, time.Minute)
	require.False(t, selector.prefersSnapshot(manifestDuration))
	selector.observeReplay(time.Unix(35, 0), replayProgress{executed: progress{1040, 1675}})
	require.True(t, selector.prefersSnapshot(manifestDuration))
}

func TestInvalidSettingsNameTheirKey(t *testing.T) {
	require.NoError(t, DefaultSettings().Validate())
	for key, settings := range map[string]Settings{
		"sync.route":                {Route: "fast", ServeMiBPerSecond: 1},
		"sync.serve_mib_per_second": {Route: RouteAuto},
		"sync.retained_blocks":      {Route: RouteAuto, ServeMiBPerSecond: 1, RetainedBlocks: RetainedSpan{Count: history.MinRetainedBlocks - 1}},
	} {
		require.ErrorContains(t, settings.Validate(), key)
	}
}

func TestConfiguredRouteYieldsToWhatTheNodeNeeds(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.ExtendSource(1)
	for name, test := range map[string]struct {
		configured, expected Route
		edit                 func(*Config)
	}{
		"a validator that is behind":  {RouteSnapshot, RouteSnapshot, func(*Config) {}},
		"a current validator":         {RouteSnapshot, RouteAuto, func(c *Config) { c.Readiness = h.servers[0].config.Readiness }},
		"a node that keeps all":       {RouteAuto, RouteReplay, func(c *Config) { c.NeedsEveryBlock = true }},
		"a follower with an upstream": {RouteSnapshot, RouteReplay, func(c *Config) { c.Signer, c.HasConfiguredUpstream = nil, true }},
		"a promoted follower":         {RouteAuto, RouteAuto, func(c *Config) { c.HasConfiguredUpstream = true }},
	} {
		config := h.joiner.config
		config.Route = test.configured
		test.edit(&config)
		require.Equal(t, test.expected, config.selectRoute(), name)
	}
}
