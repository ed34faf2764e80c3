package process

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"
)

const (
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout = 20 * time.Second
	// logTailBytes bounds the part of a child's log that an error quotes.
	logTailBytes = 2048
	// readinessPollInterval is the time between two probes of WaitReady.
	readinessPollInterval = 50 * time.Millisecond
	// probeTimeout bounds one probe, which may have reached another program on the child's port.
	probeTimeout = 5 * time.Second
	// supervisedVariable tells a child that its standard input is a pipe held open by its parent.
	supervisedVariable = "PINCHAIN_SUPERVISED"
)

// Spec describes a child process.
type Spec struct {
	// Name identifies the child in errors.
	Name string
	// Command is the executable and its arguments.
	Command []string
	// Environment is added to this process's environment.
	Environment []string
	// LogPath is the file to which standard output and standard error are appended.
	LogPath string
}

// Child is a started process. If it uses RunCommand it never outlives its parent, even when the
// parent is killed: the kernel then closes the pipe on the child's standard input.
type Child struct {
	spec    Spec
	command *exec.Cmd
	exited  chan struct{}
}

// Start launches spec in its own process group, so that a terminal's SIGINT reaches only the
// parent, which decides the shutdown order.
func Start(spec Spec) (*Child, error) {
	logFile, err := os.OpenFile(spec.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(spec.Command[0], spec.Command[1:]...)
	command.Env = append(append(os.Environ(), supervisedVariable+"=1"), spec.Environment...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	// command keeps the write end open until Wait returns.
	if _, err := command.StdinPipe(); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", spec.Name, err)
	}
	child := &Child{spec: spec, command: command, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // ExitError reports ProcessState.
		close(child.exited)
	}()
	return child, nil
}

// PID returns the child's process id.
func (c *Child) PID() int { return c.command.Process.Pid }

// Exited returns a channel that is closed once the child has exited.
func (c *Child) Exited() <-chan struct{} { return c.exited }

// ExitError waits for the child to exit, and describes the exit with the end of its log.
func (c *Child) ExitError() error {
	<-c.exited
	log, err := os.ReadFile(c.spec.LogPath)
	tail := bytes.TrimSpace(log[max(0, len(log)-logTailBytes):])
	return errors.Join(fmt.Errorf("%s ended with %s; end of %s:\n%s", c.spec.Name, c.command.ProcessState, c.spec.LogPath, tail), err)
}

// WaitReady polls probe until it succeeds, the child exits or ctx ends.
func (c *Child) WaitReady(ctx context.Context, probe func(context.Context) error) error {
	for {
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		err := probe(probeContext)
		cancel()
		if err == nil {
			return nil
		}
		select {
		case <-time.After(readinessPollInterval):
		case <-c.exited:
			return c.ExitError()
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%w): %w", c.spec.Name, err, context.Cause(ctx))
		}
	}
}

// Signal sends signal to the child. It does nothing if the child has exited.
func (c *Child) Signal(signal syscall.Signal) {
	_ = c.command.Process.Signal(signal) // The only possible error is os.ErrProcessDone.
}

// Kill ends the child with SIGKILL and waits for it.
func (c *Child) Kill() {
	c.Signal(syscall.SIGKILL)
	<-c.exited
}

// Stop ends children with SIGTERM, or with SIGKILL after stopTimeout, and waits for them.
func Stop(children ...*Child) {
	for _, child := range children {
		child.Signal(syscall.SIGTERM)
		child.Signal(syscall.SIGCONT) // A stopped process cannot handle SIGTERM.
	}
	deadline := time.Now().Add(stopTimeout)
	for _, child := range children {
		select {
		case <-child.exited:
		case <-time.After(time.Until(deadline)):
			child.Kill()
		}
	}
}

// watchParent calls onExit when the parent that called Start exits. It does nothing in a process
// that was not launched by Start.
func watchParent(onExit func()) {
	if os.Getenv(supervisedVariable) == "" {
		return
	}
	// A program that this process runs, such as a signer, has its own standard input.
	_ = os.Unsetenv(supervisedVariable)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // Any result means that the pipe is closed.
		onExit()
		time.Sleep(stopTimeout)
		os.Exit(1)
	}()
}
