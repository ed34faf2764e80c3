package syncdelay

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func countListeners(t *testing.T) int {
	self, err := procfs.Self()
	require.NoError(t, err)
	targets, err := self.FileDescriptorTargets()
	require.NoError(t, err)
	return len(slices.DeleteFunc(targets, func(target string) bool { return target != "anon_inode:seccomp notify" }))
}

func TestOnlySyncsOfStartedProcessesAreDelayed(t *testing.T) {
	const delay = 200 * time.Millisecond
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	var delayer Delayer
	measureSync := func(arguments ...string) time.Duration {
		command, start := exec.Command("sync", arguments...), time.Now()
		require.NoError(t, delayer.StartProcess(command.Start))
		require.NoError(t, command.Wait())
		return time.Since(start)
	}

	measureSync(path)
	delayer.SetDelay(delay)
	require.NoError(t, exec.Command("sync", path).Run())
	require.GreaterOrEqual(t, measureSync(path), delay, "fsync")
	require.GreaterOrEqual(t, measureSync("--data", path), delay, "fdatasync")
	require.Eventually(t, func() bool { return countListeners(t) == 0 }, time.Minute, time.Millisecond)
	require.Equal(t, 2, delayer.CountDelayedSyncs())
}

func TestListenerOfAKilledProcessIsClosed(t *testing.T) {
	command := exec.Command("sleep", "600")
	require.NoError(t, new(Delayer).StartProcess(command.Start))
	listenerCount := countListeners(t)
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	require.Equal(t, 1, listenerCount)
	require.Eventually(t, func() bool { return countListeners(t) == 0 }, time.Minute, time.Millisecond)
}
