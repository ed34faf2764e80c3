package bench

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

// createMemoryCgroups gives each validator a cgroup with the limit Options.MemoryMiB, unless that is 0.
func (h *host) createMemoryCgroups() (err error) {
	for _, validator := range h.validators[:h.scenario.ValidatorCount] {
		if h.MemoryMiB > 0 && err == nil {
			validator.Cgroup, err = supervisor.CreateMemoryCgroup(h.CgroupDirectory, h.MemoryMiB<<20)
		}
	}
	return err
}

func (h *host) removeMemoryCgroups() {
	for _, validator := range h.validators {
		if err := validator.Cgroup.Remove(); err != nil {
			h.Logger.Warn("the validator's cgroup remains", "validator", validator.Index, "error", err)
		}
	}
}

// evictFiles removes the files under directory from the page cache. A page counts against the cgroup that
// loaded it, so a validator would otherwise read its template outside its limit.
func evictFiles(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), dropCachedPages(file), file.Close())
	})
}
