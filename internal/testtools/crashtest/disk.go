package crashtest

import (
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// workloadTimeout detects a store that retries a failed write for ever.
const workloadTimeout = 2 * time.Minute

// disk is the filesystem of one simulated process. It splits each write in two at a random
// offset, so that a fault between the parts tears it.
type disk struct {
	vfs.FS
	exits     chan error
	hasExited atomic.Bool

	mutex         sync.Mutex
	files         *vfs.MemFS
	random        *rand.Rand
	lastConfirmed image
}

// newDisk returns a disk that calls intercept before each operation, and fails the operation with
// the error that it returns.
func newDisk(files *vfs.MemFS, intercept func(errorfs.Op) error) *disk {
	d := &disk{files: files, random: newRandom(), exits: make(chan error, 1)}
	d.FS = errorfs.Wrap(cloneSafeFS{files, &d.mutex}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if d.hasExited.Load() {
			select {} // The goroutines of a process that has exited do no more I/O.
		}
		if err := intercept(operation); err != nil {
			return &fs.PathError{Op: "access", Path: operation.Path, Err: err}
		}
		return nil
	}))
	return d
}

func isWrite(operation errorfs.Op) bool { return operation.Kind.ReadOrWrite() == errorfs.OpIsWrite }

func needsSpace(operation errorfs.Op) bool {
	return operation.Kind != errorfs.OpRemove && operation.Kind != errorfs.OpRemoveAll
}

func isFileRead(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
}

// runWorkload returns the result of subject.Write, or the cause that was passed to ExitProcess.
func (d *disk) runWorkload(subject Subject) error {
	go func() { d.recordExit(subject.Write(d, d.confirmStep)) }()
	select {
	case err := <-d.exits:
		return err
	case <-time.After(workloadTimeout):
		return fmt.Errorf("the subject did not return within %s", workloadTimeout)
	}
}

func (d *disk) recordExit(cause error) {
	if !d.hasExited.Swap(true) {
		d.exits <- cause
	}
}

// ExitProcess implements kvstore.ProcessExiter.
func (d *disk) ExitProcess(cause error) {
	d.recordExit(cause)
	select {}
}

// errorRecordingDisk implements kvstore.BackgroundErrorRecorder.
type errorRecordingDisk struct {
	*disk
	firstError atomic.Pointer[error]
}

func (d *errorRecordingDisk) RecordBackgroundError(cause error) {
	d.firstError.CompareAndSwap(nil, &cause)
}

func (d *disk) confirmStep(step int) {
	confirmed := d.takeImage(fmt.Sprintf("step %d", step), keepAll)
	confirmed.confirmedStep = step
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastConfirmed = confirmed
}

func (d *disk) takeImage(name string, unsyncedPercent int) image {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return image{
		name:          fmt.Sprintf("%s with %d%% of unsynced data", name, unsyncedPercent),
		files:         d.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: d.random}),
		confirmedStep: d.lastConfirmed.confirmedStep,
	}
}

func (d *disk) drawSplitOffset(length int) int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.random.IntN(length + 1)
}

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrapFile(d.FS.Create(name, category))
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.wrapFile(d.FS.OpenReadWrite(name, category, options...))
}

func (d *disk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// errorfs would not intercept the operations on the file that its ReuseForWrite returns.
	if err := d.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(newName, category)
}

func (d *disk) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return splittingFile{file, d}, nil
}

type splittingFile struct {
	vfs.File
	disk *disk
}

func (f splittingFile) Write(data []byte) (int, error) {
	return f.writeParts(data, func(part []byte, _ int) (int, error) { return f.File.Write(part) })
}

func (f splittingFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writeParts(data, func(part []byte, start int) (int, error) { return f.File.WriteAt(part, offset+int64(start)) })
}

func (f splittingFile) writeParts(data []byte, write func(part []byte, start int) (int, error)) (int, error) {
	split := f.disk.drawSplitOffset(len(data))
	if count, err := write(data[:split], 0); err != nil {
		return count, err
	}
	count, err := write(data[split:], split)
	return split + count, err
}

// cloneSafeFS excludes CrashClone during Link and Lock, which take MemFS's read lock recursively.
type cloneSafeFS struct {
	vfs.FS
	cloneMutex *sync.Mutex
}

func (c cloneSafeFS) Link(oldName, newName string) error {
	c.cloneMutex.Lock()
	defer c.cloneMutex.Unlock()
	return c.FS.Link(oldName, newName)
}

func (c cloneSafeFS) Lock(name string) (io.Closer, error) {
	c.cloneMutex.Lock()
	defer c.cloneMutex.Unlock()
	return c.FS.Lock(name)
}
