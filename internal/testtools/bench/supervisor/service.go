package supervisor

import (
	"fmt"
	"sync/atomic"

	"github.com/pinchain/pinchain/internal/platform/process"
)

// Service is a process that can be started repeatedly. A change of its fields takes effect at the
// next Start. Process and IsRunning are safe for concurrent use.
type Service struct {
	Spec process.Spec
	// Cores, unless empty, confines the process.
	Cores CoreSet
	// Cgroup, unless empty, limits its memory.
	Cgroup MemoryCgroup

	child atomic.Pointer[process.Child]
}

// Start launches the process.
func (s *Service) Start() error {
	if s.IsRunning() {
		return fmt.Errorf("%s is already running", s.Spec.Name)
	}
	spec := s.Spec
	spec.Command = s.Cgroup.confineCommand(s.Cores.confineCommand(spec.Command))
	child, err := process.Start(spec)
	if err == nil {
		s.child.Store(child)
	}
	return err
}

// Process returns the process of the last Start, which may have exited, or nil before the first.
func (s *Service) Process() *process.Child { return s.child.Load() }

// IsRunning reports whether s has a process that has not exited.
func (s *Service) IsRunning() bool {
	child := s.Process()
	if child == nil {
		return false
	}
	select {
	case <-child.Exited():
		return false
	default:
		return true
	}
}

// CheckRunning returns the cause if the process of the last Start has exited.
func (s *Service) CheckRunning() error {
	if s.IsRunning() {
		return nil
	}
	return s.Process().ExitError()
}
