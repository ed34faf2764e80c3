package process

import (
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// ReadAvailableMemory returns the bytes to which the page cache can grow, or no limit if they are unknown.
func ReadAvailableMemory() uint64 {
	available := uint64(math.MaxUint64)
	procFS, err := procfs.NewDefaultFS()
	if err != nil {
		return available
	}
	if memory, err := procFS.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
		available = *memory.MemAvailableBytes
	}
	if self, err := procFS.Self(); err == nil {
		groups, _ := self.Cgroups() // A failure leaves no limit, or no usage.
		status, _ := self.NewStatus()
		limit := readCgroupMemoryLimit(os.DirFS("/sys/fs/cgroup"), groups)
		available = min(available, limit-min(limit, status.RssAnon))
	}
	return available
}

// readCgroupMemoryLimit returns the lowest limit of groups and their ancestors, in cgroup version 1 or 2.
func readCgroupMemoryLimit(root fs.FS, groups []procfs.Cgroup) uint64 {
	lowest := uint64(math.MaxUint64)
	for _, group := range groups {
		mount, name := ".", "memory.max"
		if slices.Contains(group.Controllers, "memory") {
			mount, name = "memory", "memory.limit_in_bytes"
		}
		for directory, child := group.Path, ""; directory != child; directory, child = path.Dir(directory), directory {
			content, _ := fs.ReadFile(root, path.Join(mount, directory, name)) // Like "max", a missing file is no limit.
			if limit, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 64); err == nil {
				lowest = min(lowest, limit)
			}
		}
	}
	return lowest
}
