package calibration

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryWorkloadExecutesAndLeavesNoFiles(t *testing.T) {
	directory := t.TempDir()
	measurements, err := MeasureWorkloads(t.Context(), Options{Directory: directory, Duration: 1})
	require.NoError(t, err)
	require.Len(t, measurements, len(listWorkloads()))
	for _, measurement := range measurements {
		require.Positive(t, measurement.Rate, measurement.Workload)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = MeasureWorkloads(ctx, Options{Directory: directory, Duration: 1})
	require.ErrorIs(t, err, context.Canceled)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestBadOptionsNameTheirFlag(t *testing.T) {
	_, err := MeasureWorkloads(t.Context(), Options{Directory: t.TempDir()})
	require.ErrorContains(t, err, "--duration is 0s")
	_, err = MeasureWorkloads(t.Context(), Options{Directory: filepath.Join(t.TempDir(), "absent"), Duration: 1})
	require.ErrorContains(t, err, "--dir")
}

func TestSustainedRateIsAShareOfTheSlowestWorkloadOfItsComponent(t *testing.T) {
	measurements := []Measurement{{"a", Serial, 10}, {"b", Total, 300}, {"c", Total, 200}, {"d", Total, 400}}
	require.EqualValues(t, 160, ComputeSustainedRate(measurements, Total))
}
