package supervisor

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/process"
)

func TestProcessContinuesOnlyAfterItsLastSuspension(t *testing.T) {
	service := &Service{Spec: process.Spec{Name: "sleep", Command: []string{"sleep", "600"}, LogPath: filepath.Join(t.TempDir(), "log")}}
	require.NoError(t, service.Start())
	defer service.Process().Kill()
	resumeFirst, resumeSecond := service.Suspend(), service.Suspend()
	require.Eventually(t, service.IsStopped, time.Minute, time.Millisecond)
	resumeFirst()
	require.True(t, service.IsStopped())
	resumeSecond()
	require.False(t, service.IsStopped())
}

func TestLimitedValidatorsGetDifferentCores(t *testing.T) {
	for index, expected := range []CoreSet{{4, 5}, {6, 4}, {5, 6}} {
		validator := &Validator{Index: index, Service: Service{Cores: CoreSet{4, 5, 6}}}
		require.NoError(t, validator.LimitCores(0.5))
		require.Equal(t, expected, validator.Cores)
	}
}
