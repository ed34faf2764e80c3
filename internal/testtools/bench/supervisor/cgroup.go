package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
)

// memoryLimitNames are the files that hold the limit in cgroup versions 2 and 1.
var memoryLimitNames = []string{"memory.max", "memory.limit_in_bytes"}

// MemoryCgroup is the directory of a Linux cgroup whose limit includes the page cache. The empty value confines nothing.
type MemoryCgroup string

// CreateMemoryCgroup creates a child of the cgroup directory parent, which must give its children the memory controller.
func CreateMemoryCgroup(parent string, limitBytes uint64) (MemoryCgroup, error) {
	directory, err := os.MkdirTemp(parent, "pinbench-")
	if err != nil {
		return "", fmt.Errorf("create a cgroup: %w", err)
	}
	err = fmt.Errorf("it has none of the files %q", memoryLimitNames)
	for _, name := range memoryLimitNames {
		path := filepath.Join(directory, name)
		if _, statError := os.Stat(path); !errors.Is(statError, fs.ErrNotExist) {
			err = os.WriteFile(path, strconv.AppendUint(nil, limitBytes, 10), 0)
		}
	}
	if err != nil {
		return "", errors.Join(fmt.Errorf("limit the memory of cgroup %s to %d bytes: %w", directory, limitBytes, err), os.Remove(directory))
	}
	return MemoryCgroup(directory), nil
}

// Remove deletes g, whose processes must have exited.
func (g MemoryCgroup) Remove() error {
	if g == "" {
		return nil
	}
	return os.Remove(string(g))
}

// confineCommand returns a command that runs command in g, with the same process id.
func (g MemoryCgroup) confineCommand(command []string) []string {
	if g == "" {
		return command
	}
	return slices.Concat([]string{"sh", "-c", `echo $$ >"$0" && exec "$@"`, filepath.Join(string(g), "cgroup.procs")}, command)
}
