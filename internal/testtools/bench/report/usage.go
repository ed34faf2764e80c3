package report

import (
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

const bytesPerMiB = 1 << 20

// Process holds the resource samples of a validator or a pinbench process, across restarts.
type Process struct {
	Name        string
	IsValidator bool
	Samples     []supervisor.Usage
	// The size of a validator's files before and after the load.
	InitialDiskBytes, FinalDiskBytes int64
}

// Usage summarizes a Process.
type Usage struct {
	Name string `json:"name"`
	// PeakMemoryMiB counts the memory that the kernel cannot reclaim.
	PeakMemoryMiB    Figure `json:"peak_memory_mib"`
	MeanCores        Figure `json:"mean_cores"`
	AllowedCoreCount int    `json:"allowed_core_count"`
	WrittenMiB       Figure `json:"written_mib"`
	InitialDiskMiB   Figure `json:"initial_disk_mib"`
	FinalDiskMiB     Figure `json:"final_disk_mib"`
}

func (in *Input) summarizeUsage(process Process, span interval) Usage {
	usage := Usage{
		Name: process.Name, InitialDiskMiB: Figure(process.InitialDiskBytes) / bytesPerMiB, FinalDiskMiB: Figure(process.FinalDiskBytes) / bytesPerMiB,
	}
	var cpuSeconds float64
	var elapsed time.Duration
	for index, sample := range process.Samples {
		if !span.contains(sample.Time.Sub(in.Start)) {
			continue
		}
		usage.AllowedCoreCount = sample.AllowedCoreCount
		usage.PeakMemoryMiB = max(usage.PeakMemoryMiB, Figure(sample.MemoryBytes)/bytesPerMiB)
		if previous := process.Samples[max(0, index-1)]; previous.PID == sample.PID {
			cpuSeconds, elapsed = cpuSeconds+sample.CPUSeconds-previous.CPUSeconds, elapsed+sample.Time.Sub(previous.Time)
			usage.WrittenMiB += max(0, Figure(sample.WrittenBytes)-Figure(previous.WrittenBytes)) / bytesPerMiB
		}
	}
	if elapsed > 0 {
		usage.MeanCores = Figure(cpuSeconds / elapsed.Seconds())
	}
	return usage
}
