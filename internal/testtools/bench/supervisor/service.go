package supervisor

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/procfs"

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

	suspensionMutex sync.Mutex
	suspensionCount int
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

// Suspend sends SIGSTOP. The process continues once the resume function of every concurrent suspension has been called.
func (s *Service) Suspend() (resume func()) {
	s.suspensionMutex.Lock()
	defer s.suspensionMutex.Unlock()
	s.suspensionCount++
	s.Process().Signal(syscall.SIGSTOP)
	return func() {
		s.suspensionMutex.Lock()
		defer s.suspensionMutex.Unlock()
		s.suspensionCount--
		if s.suspensionCount == 0 {
			s.Process().Signal(syscall.SIGCONT)
		}
	}
}

// IsStopped reports whether the kernel shows the process as stopped by a signal. It is false without /proc.
func (s *Service) IsStopped() bool {
	entry, err := procfs.NewProc(s.Process().PID())
	if err != nil {
		return false
	}
	stat, err := entry.Stat()
	return err == nil && stat.State == "T"
}
