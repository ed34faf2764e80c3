package metrics

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	diskPollInterval    = 10 * time.Second
	diskWarningInterval = 10 * time.Minute
	// A disk is almost full if its free space is below lowDiskBytes or 1/lowDiskDivisor of its size.
	// deploy/alerts.yml has the same condition.
	lowDiskBytes   = 5 << 30
	lowDiskDivisor = 20
)

// Resources names the resources of a node that can be exhausted.
type Resources struct {
	// DirectoryByKey maps each configuration key to its directory.
	DirectoryByKey map[string]string
	GetDiskUsage   func(directory string) (vfs.DiskUsage, error)
	GetRPCMemory   func() int64
	Logger         *slog.Logger
}

// ResourceMonitor exports the usage of Resources, and warns of a disk that is almost full.
type ResourceMonitor struct {
	Resources
	freeBytes, sizeBytes *prometheus.GaugeVec
	warningTimeByKey     map[string]time.Time
}

// NewResourceMonitor adds the metrics of resources to r.
func (r *Recorder) NewResourceMonitor(resources Resources) *ResourceMonitor {
	factory := promauto.With(r.registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Namespace: namespace, Name: "rpc_memory_bytes", Help: "Used part of the memory budget of RPC connections, requests and replies."},
		func() float64 { return float64(resources.GetRPCMemory()) })
	newDiskGauge := func(name, help string) *prometheus.GaugeVec {
		return factory.NewGaugeVec(prometheus.GaugeOpts{Namespace: namespace, Name: name, Help: help}, []string{"directory"})
	}
	m := &ResourceMonitor{
		Resources:        resources,
		freeBytes:        newDiskGauge("disk_free_bytes", "Space that the node can still use on the filesystem of the directory."),
		sizeBytes:        newDiskGauge("disk_size_bytes", "Size of the filesystem of the directory."),
		warningTimeByKey: make(map[string]time.Time),
	}
	m.checkDisks()
	return m
}

// Run checks the disks until ctx ends.
func (m *ResourceMonitor) Run(ctx context.Context) error {
	for concurrency.Sleep(ctx, diskPollInterval) {
		m.checkDisks()
	}
	return nil
}

// checkDisks reports a disk that cannot be queried as full.
func (m *ResourceMonitor) checkDisks() {
	for key, directory := range m.DirectoryByKey {
		usage, err := m.GetDiskUsage(directory)
		m.freeBytes.WithLabelValues(key).Set(float64(usage.AvailBytes))
		m.sizeBytes.WithLabelValues(key).Set(float64(usage.TotalBytes))
		if usage.AvailBytes >= max(lowDiskBytes, usage.TotalBytes/lowDiskDivisor) || time.Since(m.warningTimeByKey[key]) < diskWarningInterval {
			continue
		}
		if m.warningTimeByKey[key] = time.Now(); err != nil {
			m.Logger.Warn("the free disk space is unknown", key, directory, "error", err)
		} else {
			m.Logger.Warn("the disk is almost full; the node exits when a write fails", key, directory, "free_mib", usage.AvailBytes>>20)
		}
	}
}
