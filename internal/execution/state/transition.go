package state

import (
	"github.com/ethereum/go-ethereum/common"
	gethstate "github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
)

// Snapshot is one immutable state. It is safe for concurrent use. Once the database drops the
// state, reads fail with ErrPruned.
type Snapshot struct {
	database *Database
	version  Version
	reader   gethstate.Reader
}

// OpenSnapshot returns the state at version.
func (d *Database) OpenSnapshot(version Version) (*Snapshot, error) {
	reader, err := d.states.Reader(version.Root)
	if err := d.checkRead(version, err); err != nil {
		return nil, err
	}
	return &Snapshot{database: d, version: version, reader: reader}, nil
}

// Overlay is a private, mutable copy of a Snapshot. It is not safe for concurrent use.
type Overlay struct {
	base    *Snapshot
	stateDB *gethstate.StateDB
}

// NewOverlay returns an unmodified overlay on s.
func (s *Snapshot) NewOverlay() (*Overlay, error) {
	stateDB, err := gethstate.NewWithReader(s.version.Root, s.database.states, s.reader)
	if err != nil {
		return nil, err
	}
	return &Overlay{base: s, stateDB: stateDB}, nil
}

// StateDB returns the accessors of o. A failed read yields a zero value, so the caller must call
// CheckReads before it uses any result.
func (o *Overlay) StateDB() vm.StateDB { return o.stateDB }

// CheckReads returns an error if any read so far has failed.
func (o *Overlay) CheckReads() error {
	return o.base.database.checkRead(o.base.version, o.stateDB.Error())
}

// Transition is the overlay in which one block executes.
type Transition struct {
	*Overlay
	// Parent is the state before the block. Reads from it fill the cache that the transition uses.
	Parent *Snapshot
}

// BeginTransition starts a block on the state at parent. The caller must call Release.
func (d *Database) BeginTransition(parent Version) (*Transition, error) {
	prefetchReader, blockReader, err := d.states.ReadersWithCacheStats(parent.Root)
	if err := d.checkRead(parent, err); err != nil {
		return nil, err
	}
	overlay, err := (&Snapshot{database: d, version: parent, reader: blockReader}).NewOverlay()
	if err != nil {
		return nil, err
	}
	overlay.stateDB.StartPrefetcher("chain", nil)
	return &Transition{Overlay: overlay, Parent: &Snapshot{database: d, version: parent, reader: prefetchReader}}, nil
}

// GetLogs returns the logs that a transaction emitted, without their block fields.
func (t *Transition) GetLogs(transactionHash common.Hash) []*types.Log {
	return t.stateDB.GetLogs(transactionHash, 0, common.Hash{}, 0)
}

// Commit adds the modified state to the database and returns its root, which must differ from
// the root of every ancestor.
func (t *Transition) Commit(rules params.Rules) (common.Hash, error) {
	if err := t.CheckReads(); err != nil {
		return common.Hash{}, err
	}
	height := t.base.version.Height + 1
	t.base.database.recordCommit(height)
	root, err := t.stateDB.Commit(rules, uint64(height))
	return root, t.base.database.checkRead(t.base.version, err)
}

// Release stops the background work of t.
func (t *Transition) Release() { t.stateDB.StopPrefetcher() }
