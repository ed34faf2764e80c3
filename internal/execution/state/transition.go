package state

import (
	"github.com/ethereum/go-ethereum/common"
	gethstate "github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/protocol"
)

// Snapshot is one immutable state. It is safe for concurrent use. Once the database drops the
// state, reads fail with ErrPruned.
type Snapshot struct {
	database *Database
	root     common.Hash
	reader   gethstate.Reader
}

// OpenSnapshot returns the state with the given root.
func (d *Database) OpenSnapshot(root common.Hash) (*Snapshot, error) {
	reader, err := d.states.Reader(root)
	if err := d.checkRead(root, err); err != nil {
		return nil, err
	}
	return &Snapshot{database: d, root: root, reader: reader}, nil
}

// Overlay is a private, mutable copy of a Snapshot. It is not safe for concurrent use.
type Overlay struct {
	base    *Snapshot
	stateDB *gethstate.StateDB
}

// NewOverlay returns an unmodified overlay on s.
func (s *Snapshot) NewOverlay() (*Overlay, error) {
	stateDB, err := gethstate.NewWithReader(s.root, s.database.states, s.reader)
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
	return o.base.database.checkRead(o.base.root, o.stateDB.Error())
}

// Transition is the overlay in which one block executes.
type Transition struct {
	*Overlay
	// Parent is the state before the block. Reads from it fill the cache that the transition uses.
	Parent *Snapshot
}

// BeginTransition starts a block on the state at parentRoot. The caller must call Release.
func (d *Database) BeginTransition(parentRoot common.Hash) (*Transition, error) {
	prefetchReader, blockReader, err := d.states.ReadersWithCacheStats(parentRoot)
	if err := d.checkRead(parentRoot, err); err != nil {
		return nil, err
	}
	overlay, err := (&Snapshot{database: d, root: parentRoot, reader: blockReader}).NewOverlay()
	if err != nil {
		return nil, err
	}
	overlay.stateDB.StartPrefetcher("chain", nil)
	return &Transition{Overlay: overlay, Parent: &Snapshot{database: d, root: parentRoot, reader: prefetchReader}}, nil
}

// GetLogs returns the logs that a transaction emitted, without their block fields.
func (t *Transition) GetLogs(transactionHash common.Hash) []*types.Log {
	return t.stateDB.GetLogs(transactionHash, 0, common.Hash{}, 0)
}

// Commit adds the modified state to the database and returns its root, which must differ from
// the root of every ancestor.
func (t *Transition) Commit(rules params.Rules, height protocol.Height) (common.Hash, error) {
	if err := t.CheckReads(); err != nil {
		return common.Hash{}, err
	}
	root, err := t.stateDB.Commit(rules, uint64(height))
	return root, t.base.database.checkRead(t.base.root, err)
}

// Release stops the background work of t.
func (t *Transition) Release() { t.stateDB.StopPrefetcher() }
