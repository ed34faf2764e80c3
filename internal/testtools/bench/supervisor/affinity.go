package supervisor

import (
	"fmt"
	"math"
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

// LimitCores confines v to the fraction share, rounded up, of v.Cores or else of this process's cores. The
// selection begins at a core that depends on v.Index, so that validators on one machine do not all get the same.
func (v *Validator) LimitCores(share float64) (err error) {
	if share == 1 {
		return nil
	}
	if len(v.Cores) == 0 {
		if v.Cores, err = GetAllowedCores(); err != nil {
			return err
		}
	}
	count := int(math.Ceil(share * float64(len(v.Cores))))
	v.Cores = slices.Concat(v.Cores, v.Cores)[v.Index*count%len(v.Cores):][:count]
	return nil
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
