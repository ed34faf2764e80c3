package fault

import "golang.org/x/sys/unix"

// forbidFileWrites makes every write of process pid to a regular file fail with EFBIG.
func forbidFileWrites(pid int) error {
	return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil)
}
