// Package crashtest checks a store against disk faults, on an in-memory vfs.FS.
//
//	Fault                                                  The store must
//	power loss or kill at a write point, torn writes too   recover every confirmed step
//	power loss during that recovery                        recover every confirmed step
//	full disk from a write point on                        report it; then recover once there is space
//	one flipped bit in any file                            answer correctly or return errkind.ErrCorrupt
//	one failed read                                        answer correctly or return an error
//
// The faults are drawn from a fixed seed. A store's background goroutines may still reorder its
// write points between runs.
package crashtest

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const defaultMaxCaseCount = 300

// Subject is a store and a workload of numbered steps, from 1.
type Subject struct {
	// Write creates the store on an empty filesystem, runs the workload and closes the store. It
	// calls confirm once the store has reported all steps up to step as durable. It returns the
	// store's first error and makes no assertion, since it runs on a goroutine of its own.
	Write func(filesystem vfs.FS, confirm func(step int)) error
	// Verify opens the store, reads all of it and closes it. It returns the store's first error.
	// It asserts that every answer is correct and that no step up to confirmedStep is missing.
	// It may continue the workload, to show that the store accepts writes again.
	Verify func(t *testing.T, filesystem vfs.FS, confirmedStep int) error
	// MaxCaseCount bounds the write points, bits and reads that are tried for each kind of fault;
	// beyond it they are sampled. 0 means 300.
	MaxCaseCount int
}

// Run applies every kind of fault to subject, each in a subtest that ends at its first failure.
func Run(t *testing.T, subject Subject) {
	subject.MaxCaseCount = cmp.Or(subject.MaxCaseCount, defaultMaxCaseCount)
	recorder := newRecorder(vfs.NewCrashableMem(), subject.MaxCaseCount)
	require.NoError(t, recorder.disk.runWorkload(subject))
	closed := recorder.disk.takeImage("after close", keepAll)
	require.Positive(t, closed.confirmedStep, "Subject.Write confirmed no step")
	images := slices.Concat(recorder.listImages(), []image{recorder.disk.takeImage("after close", keepNone), closed})

	// A store that was killed before it closed still depends on its logs.
	killed := recorder.disk.lastConfirmed
	t.Run("power loss", func(t *testing.T) { subject.verifyImages(t, images) })
	t.Run("power loss during recovery", func(t *testing.T) { subject.interruptRecovery(t, killed) })
	t.Run("full disk", func(t *testing.T) { subject.fillDisk(t, recorder.writePointCount) })
	t.Run("flipped bit after kill", func(t *testing.T) { subject.flipBits(t, killed) })
	t.Run("flipped bit after close", func(t *testing.T) { subject.flipBits(t, closed) })
	t.Run("failed read", func(t *testing.T) { subject.failReads(t, killed) })
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 1)) }

// sampleIndexes returns at most maxCount distinct numbers below count, in ascending order.
func sampleIndexes(count, maxCount int) []int {
	return slices.Sorted(slices.Values(newRandom().Perm(count)[:min(count, maxCount)]))
}

func runCase(t *testing.T, name string, check func(t *testing.T)) {
	if !t.Run(name, check) {
		t.FailNow()
	}
}

func (s Subject) verifyImages(t *testing.T, images []image) {
	for _, image := range images {
		runCase(t, image.name, func(t *testing.T) {
			require.NoError(t, s.Verify(t, image.cloneFiles(), image.confirmedStep))
		})
	}
}

func (s Subject) interruptRecovery(t *testing.T, start image) {
	recorder := newRecorder(start.cloneFiles(), s.MaxCaseCount)
	recorder.disk.confirmStep(start.confirmedStep)
	require.NoError(t, s.Verify(t, recorder.disk, start.confirmedStep))
	s.verifyImages(t, recorder.listImages())
}

func (s Subject) fillDisk(t *testing.T, writePointCount int) {
	for _, fullIndex := range sampleIndexes(writePointCount, s.MaxCaseCount) {
		runCase(t, fmt.Sprintf("from write point %d", fullIndex), func(t *testing.T) {
			var count atomic.Int64
			disk := newDisk(vfs.NewCrashableMem(), func(operation errorfs.Op) error {
				if isWrite(operation) && count.Add(1) > int64(fullIndex) && needsSpace(operation) {
					return syscall.ENOSPC
				}
				return nil
			})
			// A workload may succeed if only writes that it does not depend on failed.
			if err := disk.runWorkload(s); err != nil {
				require.ErrorContains(t, err, syscall.ENOSPC.Error())
				require.NotErrorIs(t, err, errkind.ErrCorrupt)
			}
			s.verifyImages(t, []image{disk.takeImage("restart", keepAll), disk.takeImage("restart", keepNone)})
		})
	}
}

// verifyOnDisk returns the error of Verify and the first error of a background job, without nil values.
// Verify runs on the calling goroutine, so that it cannot outlive t.
func (s Subject) verifyOnDisk(t *testing.T, disk *disk, confirmedStep int) (failures []error) {
	recording := &errorRecordingDisk{disk: disk}
	if err := s.Verify(t, recording, confirmedStep); err != nil {
		failures = append(failures, err)
	}
	if cause := recording.firstError.Load(); cause != nil {
		failures = append(failures, *cause)
	}
	return failures
}

func (s Subject) flipBits(t *testing.T, start image) {
	paths, random := listNonEmptyFiles(t, start.files, "/"), newRandom()
	for _, path := range paths {
		size := len(getContent(t, start.files, path))
		for _, offset := range append(sampleIndexes(size, s.MaxCaseCount/len(paths)), 0, size-1) {
			bit := random.IntN(8)
			runCase(t, fmt.Sprintf("%s byte %d bit %d", path, offset, bit), func(t *testing.T) {
				files := start.cloneFiles()
				getContent(t, files, path)[offset] ^= 1 << bit
				for _, err := range s.verifyOnDisk(t, newDisk(files, func(errorfs.Op) error { return nil }), start.confirmedStep) {
					require.ErrorIs(t, err, errkind.ErrCorrupt)
				}
			})
		}
	}
}

func (s Subject) failReads(t *testing.T, start image) {
	verifyWithFailure := func(t *testing.T, failedIndex int) (readCount int, failures []error) {
		var count atomic.Int64
		failures = s.verifyOnDisk(t, newDisk(start.cloneFiles(), func(operation errorfs.Op) error {
			if isFileRead(operation) && count.Add(1)-1 == int64(failedIndex) {
				return syscall.EIO
			}
			return nil
		}), start.confirmedStep)
		return int(count.Load()), failures
	}
	readCount, failures := verifyWithFailure(t, -1)
	require.Empty(t, failures)
	for _, failedIndex := range sampleIndexes(readCount, s.MaxCaseCount) {
		runCase(t, fmt.Sprintf("read %d", failedIndex), func(t *testing.T) {
			_, failures := verifyWithFailure(t, failedIndex)
			for _, err := range failures {
				require.ErrorContains(t, err, syscall.EIO.Error())
			}
		})
	}
}
