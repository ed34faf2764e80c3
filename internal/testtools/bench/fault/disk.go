package fault

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pinchain/pinchain/internal/testtools/bench/record"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

const backupSuffix = ".backup"

func (r *faultRun) killAndRestore(ctx context.Context, validator *supervisor.Validator) error {
	if err := r.killValidator(ctx, validator); err != nil {
		return err
	}
	return r.restoreBackups(validator.ListStoreDirectories()...)
}

// restoreBackups replaces the directories of a stopped process with their backups. One without a
// backup becomes empty.
func (r *faultRun) restoreBackups(directories ...string) error {
	for _, directory := range directories {
		backup := directory + backupSuffix
		byteCount, err := countMissingBytes(directory, backup)
		if err := errors.Join(err, os.MkdirAll(backup, 0o700), os.RemoveAll(directory), os.Rename(backup, directory)); err != nil {
			return err
		}
		r.addEvidence(lostByteCount, byteCount)
	}
	return nil
}

// countMissingBytes sums the lengths by which the files in directory exceed their copies in backup.
func countMissingBytes(directory, backup string) (byteCount int, err error) {
	err = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.IsDir() {
			return err
		}
		byteCount += int(info.Size())
		if copied, err := os.Stat(backup + path[len(directory):]); err == nil {
			byteCount -= int(min(copied.Size(), info.Size()))
		}
		return nil
	})
	return byteCount, err
}

// emptyDisk is kill with the loss of everything but the key and the configuration.
type emptyDisk struct{}

func (*emptyDisk) prepareFault(_ *scenario.Scenario, fault *Fault) error {
	fault.requireOfEachValidator(unreachableCount)
	fault.requireEvidence(lostByteCount, 1)
	return nil
}

func (*emptyDisk) applyToProcess(ctx context.Context, run *faultRun, validator *supervisor.Validator) error {
	if err := run.killAndRestore(ctx, validator); err != nil {
		return err
	}
	return run.startAtEnd(ctx, validator)
}

// oldDisk takes a crash-consistent backup and lets the validator continue. At the end it kills the
// validator and starts it on the backup.
type oldDisk struct{ emptyDisk }

func (*oldDisk) applyToProcess(ctx context.Context, run *faultRun, validator *supervisor.Validator) error {
	if err := cmp.Or(run.createBackup(ctx, validator), run.waitForEnd(ctx)); err != nil {
		return err
	}
	defer run.writeRecord(record.EffectUnavailable, record.Now(), validator.Index)
	if err := run.killAndRestore(ctx, validator); err != nil {
		return err
	}
	return validator.Start()
}

func (r *faultRun) createBackup(ctx context.Context, validator *supervisor.Validator) (err error) {
	defer r.writeRecord(record.EffectUnreachable, record.Now(), validator.Index)
	resume := validator.Suspend()
	defer resume()
	r.waitUntilUnreachable(ctx, validator)
	for _, directory := range validator.ListStoreDirectories() {
		err = errors.Join(err, os.CopyFS(directory+backupSuffix, os.DirFS(directory)))
	}
	return err
}

// fullDisk fails every write of the process to a file. At the end it replaces the process, which
// may have exited by then.
type fullDisk struct{ manual }

func (*fullDisk) applyToProcess(ctx context.Context, run *faultRun, validator *supervisor.Validator) error {
	if err := validator.CheckRunning(); err != nil {
		return err
	}
	if err := forbidFileWrites(validator.Process().PID()); err != nil {
		return err
	}
	if err := run.observeStall(ctx, validator.Index); err != nil {
		return err
	}
	validator.Process().Kill()
	return validator.Start()
}
