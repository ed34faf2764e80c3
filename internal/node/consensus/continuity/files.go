package continuity

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	recordNameFormat = "%d.%d"
	draftSuffix      = "-draft"
	// A record has the file idFileName. A permission also has absentFileName, with a JSON list of validator indexes.
	idFileName     = "id"
	absentFileName = "absent"
	// keyNameBytes is the length of the identity key's prefix in a file name.
	keyNameBytes = 8
)

var errNoProof = errors.New("no proof that the consensus store is current")

// Files locates the record and the link of one key.
type Files struct {
	// recordPrefix is the path of the record without its epoch and write count.
	recordPrefix, linkPath string
}

// Locate returns the files of identityKey on a node with the given key_file and data_directory.
func Locate(keyFile, dataDirectory string, identityKey []byte) Files {
	name := fmt.Sprintf("%x", identityKey[:keyNameBytes])
	return Files{recordPrefix: filepath.Join(dataDirectory, "continuity", name), linkPath: filepath.Join(keyFile+".continuity", name)}
}

type record struct {
	path       string
	id         FileID
	epoch      quorum.Epoch
	writeCount uint64
}

func (r record) isPermission() bool { return r.writeCount == 0 }

// MarkKeyUnused states that the key, which the caller has just generated, has cast no vote. It writes only the link.
func (f Files) MarkKeyUnused() error {
	if _, err := writeID(f.linkPath+draftSuffix, f.linkPath+draftSuffix); err != nil {
		return err
	}
	if err := os.Rename(f.linkPath+draftSuffix, f.linkPath); err != nil {
		return err
	}
	return durablefs.SyncDirectory(vfs.Default, filepath.Dir(f.linkPath))
}

// Permit makes each Open from epoch on accept any store, until the first Commit: the newest backup may be of a later epoch.
// No copy of the permission is valid. absentPeers is the result of Tracker.ListAbsentPeers in epoch.
func (f Files) Permit(epoch quorum.Epoch, absentPeers ...quorum.ValidatorIndex) error {
	_, err := f.createPermission(epoch, absentPeers)
	return err
}

func (f Files) createPermission(epoch quorum.Epoch, absentPeers []quorum.ValidatorIndex) (record, error) {
	permission, err := f.createDraft()
	if err != nil {
		return permission, err
	}
	content, _ := json.Marshal(absentPeers) // Numbers cannot fail.
	path := filepath.Join(permission.path, absentFileName)
	if err := errors.Join(durablefs.ReplaceFile(vfs.Default, path, path+draftSuffix, content), durablefs.SyncDirectory(vfs.Default, permission.path)); err != nil {
		return permission, err
	}
	if permission, err = f.renameRecord(permission, epoch, 0); err != nil {
		return permission, err
	}
	return permission, f.publishRecord(permission)
}

// RecordNoLaterVotes states that the key has cast no vote above epoch, in which it is no validator. It keeps a valid record.
func (f Files) RecordNoLaterVotes(epoch quorum.Epoch) error {
	if status, err := f.ReadStatus(); err != nil || status == StatusOriginal {
		return err
	}
	draft, err := f.createDraft()
	if err != nil {
		return err
	}
	created, err := f.renameRecord(draft, epoch, 1)
	if err != nil {
		return err
	}
	return f.publishRecord(created)
}

// readAbsentPeers returns none for a permission of release 0.2.0, which lacks the file.
func (r record) readAbsentPeers() (absentPeers []quorum.ValidatorIndex, err error) {
	path := filepath.Join(r.path, absentFileName)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &absentPeers)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w; repeat the `pinchain recover` command that wrote it", path, err)
	}
	return absentPeers, nil
}

// MaySkipPermission reports whether a key without a record needs no operator to get its first: it is unused, or it
// has no link and hasLegacyStore states that a release without records wrote its store.
func (f Files) MaySkipPermission(hasLegacyStore bool) (bool, error) {
	linkedID, isUnused, err := f.readLink()
	return isUnused || linkedID == "" && hasLegacyStore, err
}

// Status describes the record of a key, without regard to any store.
type Status int

// The values of Status, in ascending order of trust.
const (
	StatusMissing Status = iota
	// StatusCopied means that the record is not the key's latest original.
	StatusCopied
	// StatusPermitted means that the record is an unused result of Permit.
	StatusPermitted
	StatusOriginal
)

// ReadStatus changes no file.
func (f Files) ReadStatus() (Status, error) {
	if paths, err := f.listRecords(); err != nil || len(paths) == 0 {
		return StatusMissing, err
	}
	switch r, err := f.readRecord(); {
	case errors.Is(err, errNoProof):
		return StatusCopied, nil
	case err != nil:
		return StatusMissing, err
	case r.isPermission():
		return StatusPermitted, nil
	default:
		return StatusOriginal, nil
	}
}

func (f Files) listRecords() (paths []string, err error) {
	directory, keyName := filepath.Split(f.recordPrefix)
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), keyName+".") {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, err
}

// readRecord returns an error that wraps errNoProof unless there is exactly one record, which is the latest original.
func (f Files) readRecord() (r record, err error) {
	paths, err := f.listRecords()
	if err != nil {
		return r, err
	}
	if len(paths) != 1 {
		return r, fmt.Errorf("%w: %s has %d records of this key, expected 1", errNoProof, filepath.Dir(f.recordPrefix), len(paths))
	}
	r.path = paths[0]
	var isOriginal bool
	r.id, isOriginal, err = readStoredID(filepath.Join(r.path, idFileName), r.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ENOTDIR) {
		return r, err
	}
	_, suffix, _ := strings.Cut(filepath.Base(r.path), ".")
	if _, err := fmt.Sscanf(suffix, recordNameFormat, &r.epoch, &r.writeCount); err != nil || !isOriginal {
		return r, fmt.Errorf("%w: %s was copied or restored", errNoProof, r.path)
	}
	linkedID, isUnused, err := f.readLink()
	if err == nil && linkedID != "" && linkedID != r.id && !isUnused {
		err = fmt.Errorf("%w: %s names another data directory, or was restored", errNoProof, f.linkPath)
	}
	return r, err
}

// createDraft deletes the records, and creates a directory that becomes one through renameRecord.
func (f Files) createDraft() (draft record, err error) {
	draft.path = f.recordPrefix + draftSuffix
	if err := os.RemoveAll(draft.path); err != nil {
		return draft, err
	}
	if draft.id, err = writeID(filepath.Join(draft.path, idFileName), draft.path); err != nil {
		return draft, err
	}
	if err := durablefs.SyncDirectory(vfs.Default, draft.path); err != nil {
		return draft, err
	}
	return draft, f.deleteRecords()
}

func (f Files) deleteRecords() error {
	paths, err := f.listRecords()
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return errors.Join(err, durablefs.SyncDirectory(vfs.Default, filepath.Dir(f.recordPrefix)))
}

func (f Files) renameRecord(r record, epoch quorum.Epoch, writeCount uint64) (record, error) {
	renamed := record{path: f.recordPrefix + "." + fmt.Sprintf(recordNameFormat, epoch, writeCount), id: r.id, epoch: epoch, writeCount: writeCount}
	return renamed, os.Rename(r.path, renamed.path)
}

// publishRecord makes the name of r durable, and then points the link at r.
func (f Files) publishRecord(r record) error {
	if err := durablefs.SyncDirectory(vfs.Default, filepath.Dir(r.path)); err != nil || !f.isLinkWritable() {
		return err
	}
	linkedID, isUnused, err := f.readLink()
	if err != nil || linkedID == r.id {
		return err
	}
	// A replacement alone would leave the proof of an unused key in a backup of hard links.
	if isUnused {
		if err := eraseStoredID(f.linkPath); err != nil {
			return err
		}
	}
	directory := filepath.Dir(f.linkPath)
	if err := durablefs.CreateDirectory(vfs.Default, directory, 0o700); err != nil {
		return err
	}
	if err := durablefs.ReplaceFile(vfs.Default, f.linkPath, f.linkPath+draftSuffix, []byte(r.id)); err != nil {
		return err
	}
	return durablefs.SyncDirectory(vfs.Default, directory)
}

// readLink returns no ID if the link is missing, or if a use of the key could not have updated it.
func (f Files) readLink() (linkedID FileID, isUnused bool, err error) {
	if !f.isLinkWritable() {
		return "", false, nil
	}
	if linkedID, isUnused, err = readStoredID(f.linkPath, f.linkPath); errors.Is(err, fs.ErrNotExist) {
		return "", false, nil
	}
	return linkedID, isUnused, err
}

func (f Files) isLinkWritable() bool {
	directory := filepath.Dir(f.linkPath)
	err := unix.Access(directory, unix.W_OK)
	if errors.Is(err, fs.ErrNotExist) {
		err = unix.Access(filepath.Dir(directory), unix.W_OK)
	}
	return err == nil
}
