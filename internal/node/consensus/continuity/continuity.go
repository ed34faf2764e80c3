// Package continuity proves that a consensus store continues the one that a validator key last wrote.
//
// The proof is one directory for each key, the record:
//
//	name:    KEY.EPOCH.WRITE_COUNT
//	content: a file with the directory's FileID
//
// The node renames the record after each write to the store, before the votes of that write leave. Restoring a
// backup therefore creates a directory with an earlier name, even if it overwrites the other files in place, and no
// new directory has the FileID of the original. A regular file would share its FileID with a backup of hard links.
// Each write also stores a Mark, which exposes a store that was replaced alone.
//
// A link beside the key file holds the FileID of the latest record, which exposes a return to an earlier data
// directory. Until the key is first used, the link holds its own FileID. The link is ignored if it is missing or
// read-only, because keys are often mounted that way.
//
// A snapshot of a block device or a filesystem preserves FileIDs, so it passes as the original.
package continuity

import (
	"errors"
	"fmt"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Mark is what the consensus store keeps of its last write.
type Mark struct {
	// RecordID is empty if the validator had lost votes.
	RecordID FileID
	// WriteCount is 0 in a new store, and in one of a release without records.
	WriteCount uint64
}

// Tracker keeps the record in step with the store of one epoch. It is not safe for concurrent use.
type Tracker struct {
	files Files
	epoch quorum.Epoch
	// record is valid only if lossCause is nil.
	record     record
	lossCause  error
	writeCount uint64
	// isPublished is set once the link and the record's epoch are durable.
	isPublished bool
	absentPeers []quorum.ValidatorIndex
}

// Open compares the record with stored, the mark in the store of epoch.
func Open(files Files, epoch quorum.Epoch, stored Mark) (*Tracker, error) {
	t := &Tracker{files: files, epoch: epoch, writeCount: stored.WriteCount}
	var err error
	switch t.record, err = files.readRecord(); {
	case errors.Is(err, errNoProof):
		t.lossCause = err
	case err != nil:
		return nil, err
	default:
		t.lossCause = t.record.checkStore(epoch, stored)
	}
	if !t.HasPermission() || epoch != t.record.epoch { // The indexes are those of one epoch.
		return t, nil
	}
	t.absentPeers, err = t.record.readAbsentPeers()
	return t, err
}

// checkStore accepts a store that is ahead of the record, because a rename is not synced.
func (r record) checkStore(epoch quorum.Epoch, stored Mark) error {
	switch {
	case r.isPermission() && epoch < r.epoch:
		return fmt.Errorf("%w: the permission applies from epoch %d on, not in %d", errNoProof, r.epoch, epoch)
	case epoch < r.epoch:
		return fmt.Errorf("%w: the key has voted in the later epoch %d", errNoProof, r.epoch)
	case r.isPermission(), epoch > r.epoch:
		return nil
	case stored.RecordID != r.id || stored.WriteCount < r.writeCount:
		return fmt.Errorf("%w: the store lacks write %d of epoch %d", errNoProof, r.writeCount, r.epoch)
	}
	return nil
}

// GetLossCause returns nil if the store has every vote that the key has cast in the epoch, and otherwise why that is unproven.
func (t *Tracker) GetLossCause() error { return t.lossCause }

// HasPermission reports whether the proof is an unused result of Files.Permit.
func (t *Tracker) HasPermission() bool { return t.lossCause == nil && t.record.isPermission() }

// ListAbsentPeers returns the validators that the permission at Open exempts from the wait for all of them.
func (t *Tracker) ListAbsentPeers() []quorum.ValidatorIndex { return t.absentPeers }

// Permit is Files.Permit for an open tracker.
func (t *Tracker) Permit() (err error) {
	if t.record, err = t.files.createPermission(t.epoch, nil); err == nil {
		t.lossCause = nil
	}
	return err
}

// Commit calls writeStore, which must durably store its argument, and then updates the record. With hasLostVotes it
// withdraws the proof. Without, it creates a record if there is none. No vote may leave before it returns.
func (t *Tracker) Commit(hasLostVotes bool, writeStore func(Mark) error) (err error) {
	t.writeCount++
	if hasLostVotes {
		if err := writeStore(Mark{WriteCount: t.writeCount}); err != nil || t.lossCause != nil {
			return err
		}
		t.lossCause = fmt.Errorf("%w: the store lacks a certified vote", errNoProof)
		return t.files.deleteRecords()
	}
	if t.lossCause != nil {
		if t.record, err = t.files.createDraft(); err != nil {
			return err
		}
		t.lossCause, t.isPublished = nil, false
	}
	if err := writeStore(Mark{RecordID: t.record.id, WriteCount: t.writeCount}); err != nil {
		return err
	}
	if t.record, err = t.files.renameRecord(t.record, t.epoch, t.writeCount); err != nil || t.isPublished {
		return err
	}
	t.isPublished = true
	return t.files.publishRecord(t.record)
}
