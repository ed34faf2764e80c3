package supervisor

import (
	"io/fs"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is the resource use of a process. CPUSeconds and WrittenBytes count from its start.
type Usage struct {
	Time       time.Time
	PID        int
	CPUSeconds float64
	// MemoryBytes is the memory that the kernel cannot reclaim: anonymous, shared and swapped pages.
	MemoryBytes  uint64
	WrittenBytes uint64
	// AllowedCoreCount is the number of cores on which the process may run.
	AllowedCoreCount int
}

// ReadUsage measures the process pid. It fails if the process has exited, or if there is no /proc.
func ReadUsage(pid int) (Usage, error) {
	entry, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err := entry.Stat()
	if err != nil {
		return Usage{}, err
	}
	status, err := entry.NewStatus()
	if err != nil {
		return Usage{}, err
	}
	transfers, _ := entry.IO() // It stays zero on a kernel without I/O accounting.
	return Usage{time.Now(), pid, stat.CPUTime(), status.RssAnon + status.RssShmem + status.VmSwap, transfers.WriteBytes, len(status.CpusAllowedList)}, nil
}

// MeasureDiskBytes returns the size of the validator's data and derived files.
func (v *Validator) MeasureDiskBytes() (byteCount int64) {
	for _, directory := range v.ListStoreDirectories() {
		// Errors are skipped: the node deletes files during the walk.
		_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() {
				byteCount += info.Size()
			}
			return nil
		})
	}
	return byteCount
}
