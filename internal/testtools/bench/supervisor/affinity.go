package supervisor

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// CoreSet lists CPU numbers. An empty set confines nothing. Its methods need Linux and taskset.
type CoreSet []uint64

// GetAllowedCores returns the cores on which this process may run.
func GetAllowedCores() (CoreSet, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	return status.CpusAllowedList, err
}

func (s CoreSet) String() string {
	numbers := make([]string, len(s))
	for index, core := range s {
		numbers[index] = strconv.FormatUint(core, 10)
	}
	return strings.Join(numbers, ",")
}

// ConfineSelf moves this process, and the children that it starts later, to s.
func (s CoreSet) ConfineSelf() error {
	if len(s) == 0 {
		return nil
	}
	command := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", s.String(), strconv.Itoa(os.Getpid()))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return nil
}

// confineCommand returns a command that runs command on s, with the same process id.
func (s CoreSet) confineCommand(command []string) []string {
	if len(s) == 0 {
		return command
	}
	return slices.Concat([]string{"taskset", "--cpu-list", s.String()}, command)
}
