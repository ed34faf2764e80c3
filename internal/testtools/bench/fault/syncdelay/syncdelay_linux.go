package syncdelay

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// notification is struct seccomp_notif.
type notification struct {
	id uint64
	_  [72]byte
}

// response is struct seccomp_notif_resp.
type response struct {
	id    uint64
	_     [12]byte
	flags uint32
}

// StartProcess calls start, and intercepts the syncs of the process that start forks on the calling goroutine.
// start itself must not sync. The error wraps errors.ErrUnsupported if the kernel refuses the filter.
func (d *Delayer) StartProcess(start func() error) error {
	result := make(chan error)
	go d.startOnFilteredThread(start, result)
	return <-result
}

// startOnFilteredThread never unlocks its thread, so the runtime discards the thread and its filter.
func (d *Delayer) startOnFilteredThread(start func() error, result chan<- error) {
	runtime.LockOSThread()
	if unix.Gettid() == unix.Getpid() {
		// The main thread cannot exit, and would keep the listener open. The lock excludes it from the nested call.
		defer runtime.UnlockOSThread()
		result <- d.StartProcess(start)
		return
	}
	listener, err := installFilter()
	if err != nil {
		result <- fmt.Errorf("install the seccomp filter for a sync delay: %w: %w", err, errors.ErrUnsupported)
		return
	}
	go d.serveNotifications(listener)
	result <- start()
}

// installFilter affects only the calling thread and its future children. It returns the listener's descriptor.
func installFilter() (int, error) {
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // The system call number is at offset 0.
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	// Without SPEC_ALLOW, some kernels enable speculation mitigations that slow the whole process.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return int(listener), nil
}

// serveNotifications closes listener once no thread has its filter.
func (d *Delayer) serveNotifications(listener int) {
	defer func() { _ = unix.Close(listener) }()
	var responses sync.WaitGroup
	defer responses.Wait()
	for {
		descriptors := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(descriptors, -1); errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil || descriptors[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var request notification
		// POLLERR and a failed receive mean that a signal has interrupted this thread or the caller.
		if descriptors[0].Revents&unix.POLLIN != 0 && callIoctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&request)) == 0 {
			responses.Go(func() { d.resumeAfterDelay(listener, request.id) })
		}
	}
}

func (d *Delayer) resumeAfterDelay(listener int, id uint64) {
	delay := time.Duration(d.delay.Load())
	time.Sleep(delay)
	reply, errno := response{id: id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}, unix.EINTR
	for errno == unix.EINTR {
		errno = callIoctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&reply))
	}
	// ENOENT means that the caller was killed, or that it restarts the call after a signal.
	if errno == 0 && delay > 0 {
		d.delayedCount.Add(1)
	}
}

func callIoctl(descriptor int, operation uintptr, argument unsafe.Pointer) unix.Errno {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), operation, uintptr(argument))
	return errno
}
