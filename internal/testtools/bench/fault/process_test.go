package fault

import (
	"log/slog"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof/prooftest"
	"github.com/pinchain/pinchain/internal/testtools/bench/load"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

// skewedNode has a clock that is one minute ahead, and a new block in each status.
type skewedNode struct{ status pinapi.NodeStatus }

func (n skewedNode) GetStatus() pinapi.NodeStatus {
	n.status.ClockMs, n.status.CertifiedHeight = time.Now().Add(time.Minute).UnixMilli(), uint64(time.Now().UnixMicro())
	return n.status
}

// GetValidators has the leader order 5, 1, 6, 0, 2, 3, 4.
func (skewedNode) GetValidators() (activities []pinapi.ValidatorActivity) {
	for _, position := range []int{3, 1, 4, 5, 6, 0, 2} {
		activities = append(activities, pinapi.ValidatorActivity{SuccessionIndex: position})
	}
	return activities
}

// injectFaults applies faults to 7 idle processes, for all of which one skewedNode answers with status.
func injectFaults(t *testing.T, faults string, status pinapi.NodeStatus) (results []Result, entries []*record.Fault) {
	schedule, err := parseSchedule(t, faults)
	require.NoError(t, err)
	verifier, err := client.LoadVerifier(prooftest.WriteGenesis(t, protocoltest.NewFixture(t, 7).Network))
	require.NoError(t, err)
	methods := rpc.NewServer()
	status.GenesisHash = verifier.GenesisHash()
	require.NoError(t, methods.RegisterName("pin", skewedNode{status}))
	server := httptest.NewServer(methods)
	defer server.Close()

	config := Config{Schedule: schedule, URLs: slices.Repeat([]string{server.URL}, 7), Verifier: verifier, Logger: slog.New(slog.DiscardHandler)}
	recordPath := filepath.Join(t.TempDir(), "record")
	config.Record, err = record.Create(recordPath)
	require.NoError(t, err)
	for index := range config.URLs {
		path := filepath.Join(t.TempDir(), "node")
		validator := &supervisor.Validator{Index: index, ConfigPath: path + ".toml"}
		validator.Spec = process.Spec{Command: []string{"sleep", "600"}, LogPath: path + ".log"}
		require.NoError(t, validator.Start())
		defer supervisor.Stop(validator)
		config.Validators = append(config.Validators, validator)
	}
	injector, err := NewInjector(config)
	require.NoError(t, err)
	defer injector.Close()
	observations, err := injector.Run(t.Context(), load.Clock{Start: time.Now().Add(time.Second)})
	require.NoError(t, err)
	require.NoError(t, config.Record.Close())
	require.NoError(t, record.Scan([]string{recordPath}, record.Collect(&entries)))
	return schedule.EvaluateFaults(observations), entries
}

func TestSkewedValidatorCountsAsFaultyOnlyWhileItRestarts(t *testing.T) {
	t.Parallel()
	results, entries := injectFaults(t, `{kind="clock_skew", offset="1m", duration="2s", group="last"}`, pinapi.NodeStatus{})
	require.Empty(t, results[0].Failures)
	entries = slices.DeleteFunc(entries, func(entry *record.Fault) bool { return entry.Effect == record.EffectNone })
	require.Len(t, entries, 2)
	for _, entry := range entries {
		require.Equal(t, record.EffectRestart, entry.Effect)
	}
	require.Less(t, entries[0].End, entries[1].Start)
}

func TestFaultTakesTheCurrentLeadersAndKeepsItsSize(t *testing.T) {
	t.Parallel()
	results, entries := injectFaults(t, `{kind="kill", at="1s", duration="2s", group="all", max_validators=3, leaders=2}`,
		pinapi.NodeStatus{Term: 1, Leader: new(5), NextLeader: new(1)})
	require.Equal(t, []int{0, 1, 5}, results[0].Validators)
	require.Len(t, entries, 3)
	require.ElementsMatch(t, []uint{0, 1, 5}, slices.Concat(entries[0].Validators, entries[1].Validators, entries[2].Validators))
}

func TestFaultTakesConsecutiveLeadersBeyondTheSuccessor(t *testing.T) {
	t.Parallel()
	results, _ := injectFaults(t, `{kind="kill", at="1s", duration="2s", group="all", max_validators=3, in_leader_order=true}`,
		pinapi.NodeStatus{Term: 1, Leader: new(5), NextLeader: new(1)})
	require.Equal(t, []int{1, 5, 6}, results[0].Validators)
}

func TestSlowDiskWithoutADelayedSyncHasNotHappened(t *testing.T) {
	t.Parallel()
	results, entries := injectFaults(t, `{kind="slow_disk", sync_delay="80ms", duration="2s", group="two"}`, pinapi.NodeStatus{})
	require.Equal(t, []string{"slowed_count is 0, expected at least 2"}, results[0].Failures)
	require.Empty(t, entries, "a slow disk excuses nothing")
}
